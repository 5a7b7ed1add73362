//! One member's side of the lock manager. It remembers what its owners hold and want, so that it
//! can tell a new manager, and it holds each grant back until the commits before it are visible.

use std::collections::VecDeque;

use interlock_certifier::{Epoch, Roster, RosterCommand};
use interlock_link::{
    Lock, LockGrant, LockListing, LockMode, LockRefusal, LockRelease, LockReply, LockRequest,
    LockScope,
};
use interlock_writeset::{HeldLocks, Key, LockOwner, MemberId, Position, Registration};
use rustc_hash::FxHashMap;

use crate::channel::ReliableChannel;
use crate::modes::{LockKind, kind};
use crate::protocol::{CycleBreak, Holding, LocalWait, Note, NoteBody, ToManager, ToProxy};

/// Locks of one owner, and of one member, past which requests for row locks are refused. Other
/// kinds are bounded by PostgreSQL's own lock table and by the number of clients.
const LOCKS_PER_OWNER_MAX: usize = 1 << 16;
const LOCKS_PER_MEMBER_MAX: usize = 1 << 18;

/// Waits within a member that it reports for one probe.
const WAITS_REPORTED_MAX: usize = 16 << 10;

/// What a tick needs to know about the group.
#[derive(Clone, Copy)]
pub struct ProxyObservation {
    pub is_online: bool,
    pub is_leader: bool,
    /// Whether the manager's member is known to serve.
    pub is_manager_up: bool,
}

/// What one owner holds and wants.
struct OwnerState<W> {
    holdings: Vec<Holding>,
    lock_count: usize,
    /// The request that the manager has not decided.
    open: Option<(LockRequest, W)>,
    /// How many keep its locks for a write set, even if its backend exits.
    keepers: u32,
    /// The last request whose locks they keep.
    last_kept: u64,
    has_exited: bool,
}

impl<W> Default for OwnerState<W> {
    fn default() -> Self {
        Self {
            holdings: Vec::new(),
            lock_count: 0,
            open: None,
            keepers: 0,
            last_kept: 0,
            has_exited: false,
        }
    }
}

/// A grant that is held back until its position `visible` is applied here.
struct PendingGrant<W> {
    grant: LockGrant,
    waiter: W,
}

/// Requests locks for one member's owners, and remembers what they hold. `W` stands for whoever
/// waits for an answer.
pub struct Proxy<W> {
    member: MemberId,
    start_id: u64,
    registration: Option<Registration>,
    epoch: Option<Epoch>,
    /// When the latest epoch that it knows of began, even if that has ended.
    last_epoch: Position,
    /// Its manager has told of `epoch`, and the log has not been read that far.
    is_ahead_of_log: bool,
    channel: ReliableChannel<ToManager>,
    applied: Position,
    owners: FxHashMap<LockOwner, OwnerState<W>>,
    lock_count: usize,
    pending: Vec<PendingGrant<W>>,
    /// Those who wait for [`ToProxy::Confirmed`], in order, and for a listing what has come of it.
    confirmations: VecDeque<(W, Option<Vec<LockListing>>)>,
    /// The command that was proposed since the roster last changed for this member.
    proposed: Option<RosterCommand>,
    probe: Option<u64>,
    breaks: Vec<CycleBreak>,
    answers: Vec<(W, LockReply)>,
}

impl<W> Proxy<W> {
    /// Makes a proxy that is not registered yet. `start_id` must be drawn at random.
    pub fn new(member: MemberId, start_id: u64) -> Self {
        Self {
            member,
            start_id,
            registration: None,
            epoch: None,
            last_epoch: Position::default(),
            is_ahead_of_log: false,
            channel: ReliableChannel::default(),
            applied: Position::default(),
            owners: FxHashMap::default(),
            lock_count: 0,
            pending: Vec::new(),
            confirmations: VecDeque::new(),
            proposed: None,
            probe: None,
            breaks: Vec::new(),
            answers: Vec::new(),
        }
    }

    /// This member's registration, once the log has one for this start.
    pub fn registration(&self) -> Option<Registration> {
        self.registration
    }

    /// The epoch, if this very process is its manager.
    pub fn managed_epoch(&self) -> Option<Position> {
        let is_ours = |epoch: &Epoch| epoch.manager == self.member && self.registration.is_some();
        self.epoch.filter(is_ours).map(|epoch| epoch.began_at)
    }

    /// Takes in the roster. It must see every change before any later position is applied.
    pub fn follow(&mut self, roster: &Roster) {
        if roster.epoch() == self.epoch {
            self.is_ahead_of_log = false;
        }
        let epoch = if self.is_ahead_of_log { self.epoch } else { roster.epoch() };
        self.switch_to(roster.registration_of(self.member, self.start_id), epoch);
    }

    /// Opens the channel of this registration and epoch, and tells its manager all that is held and wanted.
    fn switch_to(&mut self, registration: Option<Registration>, epoch: Option<Epoch>) {
        if registration == self.registration && epoch == self.epoch {
            return;
        }
        if self.registration.is_some() && self.registration != registration {
            self.lose_all();
        }
        self.registration = registration;
        self.epoch = epoch;
        self.last_epoch = self.epoch.map_or(self.last_epoch, |epoch| epoch.began_at);
        self.channel = ReliableChannel::default();
        self.proposed = None;
        self.probe = None;
        for (&owner, state) in &self.owners {
            for holding in &state.holdings {
                self.channel.send(ToManager::Declare(owner, holding.clone()));
            }
        }
        self.channel.send(ToManager::Declared);
        for (request, _) in self.owners.values().filter_map(|it| it.open.as_ref()) {
            self.channel.send(ToManager::Acquire(request.clone()));
        }
        for (waiter, listing) in std::mem::take(&mut self.confirmations) {
            if listing.is_some() { self.list(waiter) } else { self.confirm(waiter) }
        }
    }

    /// Forgets all holdings and their keepers. A request of an owner that had neither is simply made again.
    fn lose_all(&mut self) {
        let lost = self.owners.extract_if(|_, it| !it.holdings.is_empty() || it.keepers > 0);
        let waiters = lost.filter_map(|(_, state)| state.open).map(|(_, waiter)| waiter);
        for waiter in waiters.chain(self.pending.drain(..).map(|it| it.waiter)) {
            self.answers.push((waiter, LockReply::Refused(LockRefusal::Lost)));
        }
        self.lock_count = 0;
    }

    /// Returns a command to propose. The leader is the best manager, since it hears of commits first.
    pub fn tick(&mut self, seen: ProxyObservation) -> Option<RosterCommand> {
        self.channel.tick();
        let command = match self.registration {
            None => RosterCommand::Register { start_id: self.start_id },
            Some(_) if self.managed_epoch().is_some() => return None,
            Some(_) if !seen.is_leader && seen.is_manager_up => return None,
            Some(registration) => RosterCommand::TakeOver { registration, from: self.epoch },
        };
        (seen.is_online && self.proposed.replace(command) != Some(command)).then_some(command)
    }

    /// Sends a request to the manager. Its answer comes from [`take_answers`](Self::take_answers),
    /// with `waiter`.
    pub fn acquire(&mut self, request: LockRequest, waiter: W) {
        let own = self.owners.get(&request.owner).map_or(0, |it| it.lock_count);
        let is_full = own >= LOCKS_PER_OWNER_MAX || self.lock_count >= LOCKS_PER_MEMBER_MAX;
        if is_full && request.locks.iter().any(|lock| kind(lock.mode) == LockKind::Row) {
            return self.answers.push((waiter, LockReply::Refused(LockRefusal::TableFull)));
        }
        self.channel.send(ToManager::Acquire(request.clone()));
        let owner = request.owner;
        self.owners.entry(owner).or_default().open = Some((request, waiter));
    }

    /// The owners whose requests the manager has not decided.
    pub fn waiters(&self) -> impl Iterator<Item = LockOwner> {
        self.owners.iter().filter(|(_, state)| state.open.is_some()).map(|(&owner, _)| owner)
    }

    /// Marks a row as written, for an owner that has kept other writers out of it already. Nobody is
    /// waited for: whoever holds its key as a unique value is about to find the row there.
    pub fn note_write(&mut self, owner: LockOwner, number: u64, key: Key) {
        let Some(state) = self.owners.get_mut(&owner) else { return };
        let mut held = state.holdings.iter().rev().flat_map(|it| &it.locks);
        if held
            .any(|it| it.key == key && matches!(it.mode, LockMode::NoKeyUpdate | LockMode::Update))
        {
            let locks = vec![Lock { key, mode: LockMode::WriteNoKey }];
            let holding = Holding { number, scope: LockScope::Transaction, locks };
            self.channel.send(ToManager::Declare(owner, holding.clone()));
            state.holdings.push(holding);
            state.lock_count += 1;
            self.lock_count += 1;
        }
    }

    /// Releases locks and withdraws a request that still waits. The manager is told unless there
    /// were none.
    pub fn release(&mut self, release: LockRelease) {
        let Some(state) = self.owners.get_mut(&release.owner) else { return };
        let withdrawn = state.open.take_if(|(it, _)| release.covers(it.scope, it.number));
        let ended = state.holdings.extract_if(.., |it| release.covers(it.scope, it.number));
        let count: usize = ended.map(|it| it.locks.len()).sum();
        state.lock_count -= count;
        self.lock_count -= count;
        self.forget_if_idle(release.owner);
        if withdrawn.is_some() || count > 0 {
            self.channel.send(ToManager::Release(release));
        }
    }

    /// Releases the row locks of all running transactions, which go on under their claims alone.
    /// For a member that refuses their commits anyway, and whose backends may be frozen.
    pub fn give_up_row_locks(&mut self) {
        self.give_up(&[LockKind::Row, LockKind::Table]);
    }

    /// Releases the strong table locks of all running transactions. For a member whose PostgreSQL
    /// hangs.
    pub fn give_up_table_locks(&mut self) {
        self.give_up(&[LockKind::StrongTable]);
    }

    fn give_up(&mut self, kinds: &[LockKind]) {
        let is_given_up =
            |it: &Holding| it.locks.iter().any(|lock| kinds.contains(&kind(lock.mode)));
        let mut releases = Vec::new();
        for (&owner, state) in self.owners.iter().filter(|(_, it)| it.keepers == 0) {
            // Runs of requests, so that a bulk statement's need not be released one by one.
            let runs = state.holdings.split(|it| !is_given_up(it));
            let ends = runs.filter_map(|run| Some(run.first()?.number..=run.last()?.number));
            releases.extend(ends.map(|requests| LockRelease {
                owner,
                scope: LockScope::Transaction,
                requests,
                is_barrier: true,
            }));
        }
        releases.into_iter().for_each(|release| self.release(release));
    }

    fn forget_if_idle(&mut self, owner: LockOwner) {
        let is_idle =
            |it: &OwnerState<W>| it.holdings.is_empty() && it.open.is_none() && it.keepers == 0;
        if self.owners.get(&owner).is_some_and(is_idle) {
            self.owners.remove(&owner);
        }
    }

    /// Answers once the manager has done all that came before.
    pub fn confirm(&mut self, waiter: W) {
        self.channel.send(ToManager::Confirm);
        self.confirmations.push_back((waiter, None));
    }

    /// Answers with all locks in the group.
    pub fn list(&mut self, waiter: W) {
        self.channel.send(ToManager::List);
        self.confirmations.push_back((waiter, Some(Vec::new())));
    }

    /// Keeps a write set's locks until [`let_go`](Self::let_go), unless they are lost.
    pub fn keep(&mut self, held: &HeldLocks) -> bool {
        // Row locks may have been given back, since claims stand in for them. Not so advisory locks.
        let has_holdings = self.owners.get(&held.owner).is_some_and(|it| !it.holdings.is_empty());
        if self.registration != Some(held.registration) || held.includes_advisory && !has_holdings {
            return false;
        }
        let state = self.owners.entry(held.owner).or_default();
        state.keepers += 1;
        state.last_kept = state.last_kept.max(held.last_request);
        true
    }

    /// Undoes a [`keep`](Self::keep) that succeeded. The last one releases the transaction's locks.
    pub fn let_go(&mut self, held: &HeldLocks) {
        let Some(state) = self.state_of(held) else { return };
        state.keepers -= 1;
        let kept = HeldLocks { last_request: state.last_kept, ..*held };
        match (state.keepers, state.has_exited) {
            (0, false) => self.release(LockRelease::of_write_set(&kept, false)),
            (0, true) => self.release_all(held.owner),
            _ => {}
        }
    }

    fn state_of(&mut self, held: &HeldLocks) -> Option<&mut OwnerState<W>> {
        self.owners.get_mut(&held.owner).filter(|_| self.registration == Some(held.registration))
    }

    /// Ends the locks of a backend that has exited, but for those that are kept for a write set.
    pub fn exited(&mut self, pid: i32) {
        let mut ended = Vec::new();
        for (&owner, state) in self.owners.iter_mut().filter(|(owner, _)| owner.pid == pid) {
            state.has_exited = true;
            ended.extend((state.keepers == 0).then_some(owner));
        }
        ended.into_iter().for_each(|owner| self.release_all(owner));
    }

    fn release_all(&mut self, owner: LockOwner) {
        for scope in [LockScope::Transaction, LockScope::Session] {
            self.release(LockRelease { owner, scope, requests: 0..=u64::MAX, is_barrier: true });
        }
    }

    /// Takes in a note from the manager.
    pub fn hear(&mut self, note: Note) {
        if let NoteBody::NewManager(manager) = note.body
            && self.registration == Some(note.registration)
            && note.epoch > self.last_epoch
        {
            self.is_ahead_of_log = true;
            self.switch_to(self.registration, Some(Epoch { manager, began_at: note.epoch }));
        }
        let NoteBody::ToProxy(packet) = note.body else { return };
        if self.address() != Some((note.epoch, note.registration)) {
            return;
        }
        for message in self.channel.receive(packet) {
            match message {
                ToProxy::Granted { owner, number, granted, has_waited, after, last_conflict } => {
                    let grant = LockGrant {
                        granted,
                        visible: after,
                        last_conflict,
                        has_waited,
                        registration: note.registration,
                    };
                    self.granted(owner, number, grant);
                }
                ToProxy::Deadlock { owner, number, cycle } => {
                    let Some((request, waiter)) = self.close(owner, number) else { continue };
                    let release = LockRelease {
                        owner,
                        scope: request.scope,
                        requests: number..=number,
                        is_barrier: false,
                    };
                    self.channel.send(ToManager::Release(release));
                    self.forget_if_idle(owner);
                    self.answers.push((waiter, LockReply::Refused(LockRefusal::Deadlock(cycle))));
                }
                ToProxy::Listed(part) => {
                    let listing = self.confirmations.front_mut().and_then(|it| it.1.as_mut());
                    listing.into_iter().for_each(|rows| rows.extend_from_slice(&part));
                }
                ToProxy::Confirmed => {
                    let Some((waiter, listing)) = self.confirmations.pop_front() else { continue };
                    self.answers
                        .push((waiter, listing.map_or(LockReply::Released, LockReply::Listing)));
                }
                ToProxy::Probe(probe) => self.probe = Some(probe),
                ToProxy::Break(order) => self.breaks.push(order),
            }
        }
        self.set_applied(self.applied);
    }

    /// The open request with this number. If it has been withdrawn, the manager will hear of that.
    fn close(&mut self, owner: LockOwner, number: u64) -> Option<(LockRequest, W)> {
        self.owners.get_mut(&owner)?.open.take_if(|(request, _)| request.number == number)
    }

    fn granted(&mut self, owner: LockOwner, number: u64, grant: LockGrant) {
        let Some((request, waiter)) = self.close(owner, number) else { return };
        let locks = grant.granted.iter().filter_map(|&index| request.locks.get(index as usize));
        let locks: Vec<_> = locks.copied().collect();
        if let Some(state) = self.owners.get_mut(&owner).filter(|_| !locks.is_empty()) {
            state.lock_count += locks.len();
            self.lock_count += locks.len();
            state.holdings.push(Holding { number, scope: request.scope, locks });
        }
        self.forget_if_idle(owner);
        self.pending.push(PendingGrant { grant, waiter });
    }

    /// Notes that every commit up to this position is visible, and answers the grants that waited
    /// for that.
    pub fn set_applied(&mut self, applied: Position) {
        self.applied = applied;
        for PendingGrant { grant, waiter } in
            self.pending.extract_if(.., |it| it.grant.visible <= applied)
        {
            self.answers
                .push((waiter, LockReply::Granted(LockGrant { visible: applied, ..grant })));
        }
    }

    /// The probe that the manager wants answered with [`report_waits`](Self::report_waits).
    pub fn take_probe(&mut self) -> Option<u64> {
        self.probe.take()
    }

    /// Returns the manager's orders to break cycles, since the last call.
    pub fn take_breaks(&mut self) -> Vec<CycleBreak> {
        std::mem::take(&mut self.breaks)
    }

    /// Answers a probe. `waits` name backends by their process ids, and must be from after the
    /// probe was taken.
    pub fn report_waits(&mut self, probe: u64, waits: &[LocalWait<i32>]) {
        // An owner that was handed off has left its backend, unless it has locks for the session.
        let stays =
            |it: &OwnerState<W>| it.holdings.iter().any(|it| it.scope == LockScope::Session);
        let running = self.owners.iter().filter(|(_, it)| it.keepers == 0 || stays(it));
        let by_pid: FxHashMap<_, _> = running.map(|(&owner, _)| (owner.pid, owner)).collect();
        let owner = |pid| by_pid.get(&pid).copied().unwrap_or(LockOwner { pid, serial: 0 });
        for part in waits[..waits.len().min(WAITS_REPORTED_MAX)].chunks(1024) {
            let named = part.iter().map(|&wait| match wait {
                LocalWait::Backend { waiter, blocker } => {
                    LocalWait::Backend { waiter: owner(waiter), blocker: owner(blocker) }
                }
                LocalWait::Worker { key, worker, is_gate } => {
                    LocalWait::Worker { key, worker: owner(worker), is_gate }
                }
                LocalWait::Job { key, other } => LocalWait::Job { key, other },
            });
            self.channel.send(ToManager::Waits(probe, named.collect()));
        }
    }

    fn address(&self) -> Option<(Position, Registration)> {
        Some((self.epoch?.began_at, self.registration?))
    }

    /// The member that the log names as the manager.
    pub fn manager(&self) -> Option<MemberId> {
        self.epoch.map(|epoch| epoch.manager)
    }

    /// The next note that is due, and whom it is for.
    pub fn next_note(&mut self) -> Option<(MemberId, Note)> {
        let (epoch, registration) = self.address()?;
        let body =
            NoteBody::ToManager { applied: self.applied, packet: self.channel.next_packet()? };
        Some((self.manager()?, Note { epoch, registration, body }))
    }

    /// Returns the answers that have become due since the last call, each with its waiter.
    pub fn take_answers(&mut self) -> Vec<(W, LockReply)> {
        std::mem::take(&mut self.answers)
    }
}

#[cfg(test)]
mod tests {
    use interlock_certifier::Certifier;

    use super::*;

    /// As when its backend has exited between the hand-off and the gateway's reading of it.
    #[test]
    fn a_write_set_whose_advisory_locks_are_gone_is_not_taken_over() {
        let (member, mut certifier) = (MemberId(1), Certifier::default());
        certifier.change_roster(member, RosterCommand::Register { start_id: 1 });
        let mut proxy = Proxy::<()>::new(member, 1);
        proxy.follow(certifier.roster());
        let held = HeldLocks {
            registration: proxy.registration().unwrap(),
            owner: LockOwner { pid: 1, serial: 1 },
            last_request: 1,
            confirms_release: true,
            includes_advisory: true,
        };
        assert!(!proxy.keep(&held));
        assert!(proxy.keep(&HeldLocks { includes_advisory: false, ..held }));
    }
}
