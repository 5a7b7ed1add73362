//! One member's side of the lock manager. It remembers what its owners hold and want, so that it
//! can tell a new manager, and it holds each grant back until the commits before it are visible.

use std::collections::VecDeque;

use interlock_certifier::{Epoch, Roster, RosterCommand};
use interlock_link::{
    ClientPid, Grant, Lock, LockAnswer, LockListing, LockMode, LockRefusal, LockRelease,
    LockRequest, LockReturn, LockScope, Thresholds, WaitPolicy,
};
use interlock_writeset::{HeldLocks, Key, LockOwner, MemberId, Position, Registration};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::channel::Channel;
use crate::everywhere::{Duties, Findings, stand_in_for_job};
use crate::folds::{KEPT_KEYS_MAX, KeptFold, fold_half};
use crate::lost::Losses;
use crate::protocol::{Body, Holding, LocalWait, Note, ToManager, ToProxy};

/// Locks of one owner, and of one member, past which an owner's row locks are [folded](crate::folds). Other
/// kinds are bounded by PostgreSQL's own lock table and by the number of clients.
const LOCKS_PER_OWNER_MAX: usize = 1 << 17;
const LOCKS_PER_MEMBER_MAX: usize = 1 << 19;

/// An owner keeps so many even if others have taken its member's share.
const LOCKS_PER_OWNER_MIN: usize = 256;

/// One with fewer than so many has a further half of that share, which bulk statements cannot use up.
const LOCKS_PER_LARGE_OWNER_MIN: usize = 32 << 10;

/// An owner's last requests are not folded, since it may yet give back one of them by itself.
const UNFOLDED_REQUESTS: usize = 2;

/// What a tick needs to know about the group.
#[derive(Clone, Copy)]
pub struct Surroundings {
    pub is_online: bool,
    pub is_leader: bool,
    /// Whether the manager's member is known to serve.
    pub is_manager_up: bool,
}

/// A writer's wait for its row. Its statement has seen no commit after `since`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct AwaitedWrite {
    pub row: Key,
    pub table: Key,
    pub since: Position,
}

/// What one owner holds and wants.
struct Account<W> {
    holdings: Vec<Holding>,
    folds: Vec<KeptFold>,
    lock_count: usize,
    /// How many of those the last folding left. The next waits for a quarter more, so that it is worth its search.
    left_unfolded: usize,
    /// The request that the manager has not decided.
    open: Option<(LockRequest, W)>,
    /// See [`Proxy::date_request`].
    open_since: Position,
    /// How many keep its locks for a write set, even if its backend exits.
    keepers: u32,
    /// The last request whose locks they keep.
    last_kept: u64,
    has_exited: bool,
    /// A request whose locks were given up without its owner's knowing, until it ends that request.
    given_up: Option<u64>,
    /// What the log has released, though this member may not have applied that far.
    logged_release: Option<LockRelease>,
    /// What the present manager says that it has released.
    confirmed_release: Option<LockRelease>,
    /// Some of its locks were declared, and that may reach the manager after the log's release does.
    has_declared: bool,
}

impl<W> Default for Account<W> {
    fn default() -> Self {
        Self {
            holdings: Vec::new(),
            folds: Vec::new(),
            lock_count: 0,
            left_unfolded: 0,
            open: None,
            open_since: Position::default(),
            keepers: 0,
            last_kept: 0,
            has_exited: false,
            given_up: None,
            logged_release: None,
            confirmed_release: None,
            has_declared: false,
        }
    }
}

impl<W> Account<W> {
    /// Whether it has locks, and all that its owner believes it has.
    fn is_whole(&self) -> bool {
        !self.holdings.is_empty() && self.given_up.is_none()
    }
}

/// A grant that waits for a position to be visible.
struct Pending<W> {
    after: Position,
    grant: Grant,
    waiter: W,
}

/// `W` stands for whoever waits for an answer.
pub struct Proxy<W> {
    member: MemberId,
    life: u64,
    registration: Option<Registration>,
    epoch: Option<Epoch>,
    /// The start of the latest epoch that it has known of.
    last_epoch: Position,
    /// It has been told of `epoch`, and has yet to read of it in the log.
    is_ahead_of_log: bool,
    channel: Channel<ToManager>,
    applied: Position,
    accounts: FxHashMap<LockOwner, Account<W>>,
    /// For each process, which of the accounts last asked to wait for a row. Every waiter is looked up many times a second.
    writers: FxHashMap<i32, LockOwner>,
    lock_count: usize,
    pending: Vec<Pending<W>>,
    /// Those who wait for [`ToProxy::Confirmed`], in order, and for a listing what has come of it.
    confirmations: VecDeque<(W, Option<Vec<LockListing>>)>,
    /// The command that was proposed since the roster last changed for this member.
    proposed: Option<RosterCommand>,
    probe: Option<u64>,
    is_wanted: bool,
    /// The backends that are to pass their queues. Each is named once.
    passes: Vec<i32>,
    victim: Option<Key>,
    /// The table locks that this member is to hold for the group.
    pub duties: Duties,
    pub losses: Losses,
    answers: Vec<(W, LockAnswer)>,
    thresholds: Thresholds,
}

impl<W> Proxy<W> {
    /// `life` must be drawn at random.
    pub fn new(member: MemberId, life: u64) -> Self {
        Self {
            member,
            life,
            registration: None,
            epoch: None,
            last_epoch: Position::default(),
            is_ahead_of_log: false,
            channel: Channel::default(),
            applied: Position::default(),
            accounts: FxHashMap::default(),
            writers: FxHashMap::default(),
            lock_count: 0,
            pending: Vec::new(),
            confirmations: VecDeque::new(),
            proposed: None,
            probe: None,
            is_wanted: false,
            passes: Vec::new(),
            victim: None,
            duties: Duties::default(),
            losses: Losses::default(),
            answers: Vec::new(),
            thresholds: Thresholds::default(),
        }
    }

    pub fn with_thresholds(self, thresholds: Thresholds) -> Self {
        Self { thresholds, ..self }
    }

    pub fn registration(&self) -> Option<Registration> {
        self.registration
    }

    /// Whether an owner believes that it has locks which were given up.
    pub fn has_given_up(&self, owner: LockOwner) -> bool {
        self.accounts.get(&owner).is_some_and(|it| it.given_up.is_some())
    }

    /// The epoch, if this very process is its manager.
    pub fn managed_epoch(&self) -> Option<Position> {
        let is_ours = |epoch: &Epoch| epoch.manager == self.member && self.registration.is_some();
        self.epoch.filter(is_ours).map(|epoch| epoch.began_at)
    }

    /// Takes in the roster. It must see every change before any later position is applied.
    pub fn follow(&mut self, roster: &Roster) {
        self.is_ahead_of_log &= roster.epoch() != self.epoch;
        let epoch = if self.is_ahead_of_log { self.epoch } else { roster.epoch() };
        self.switch_to((roster.registration_of(self.member, self.life), epoch));
    }

    /// Opens the channel of a registration and an epoch, and tells its manager all that is held and wanted.
    fn switch_to(&mut self, now: (Option<Registration>, Option<Epoch>)) {
        if now == (self.registration, self.epoch) {
            return;
        }
        let has_stayed = self.registration == now.0;
        if self.registration.is_some() && !has_stayed {
            self.lose_all();
        }
        (self.registration, self.epoch) = now;
        self.last_epoch = self.epoch.map_or(self.last_epoch, |epoch| epoch.began_at);
        (self.channel, self.proposed, self.probe) = (Channel::default(), None, None);
        for (&owner, account) in &mut self.accounts {
            (account.confirmed_release, account.has_declared) = (None, true);
            let release = account.logged_release.as_ref();
            let has_ended = |scope, number| release.is_some_and(|by| by.covers(scope, number));
            let folds =
                account.folds.iter().filter(|it| !has_ended(LockScope::Transaction, it.number));
            folds.flat_map(|it| it.declaration(owner)).for_each(|it| self.channel.send(it));
            let stands = |it: &&Holding| !has_ended(it.scope, it.number);
            // The new manager would not know whom a place is lent to, or whether that has used it.
            let is_place = |it: &Holding| it.locks.iter().any(|it| it.mode == LockMode::PLACE);
            for holding in account.holdings.iter().filter(stands).filter(|it| !is_place(it)) {
                self.channel.send(ToManager::Declare(owner, holding.clone()));
            }
        }
        self.duties.declare(has_stayed, &mut self.channel);
        self.channel.send(ToManager::Declared);
        for (request, _) in self.accounts.values().filter_map(|it| it.open.as_ref()) {
            self.channel.send(ToManager::Acquire(request.clone()));
        }
        for (waiter, listing) in std::mem::take(&mut self.confirmations) {
            if listing.is_some() { self.list(waiter) } else { self.confirm(waiter) }
        }
    }

    /// Takes in a release that the log holds. A later manager has read it too, so it must not be
    /// told of those locks.
    pub fn follow_release(&mut self, registration: Registration, release: &LockRelease) {
        if self.registration == Some(registration)
            && let Some(account) = self.accounts.get_mut(&release.owner)
        {
            account.logged_release = Some(release.clone());
        }
    }

    /// Forgets all holdings and their keepers. A request of an owner that had neither is simply made again.
    fn lose_all(&mut self) {
        for (&owner, account) in self.accounts.iter().filter(|(_, it)| it.is_whole()) {
            self.losses.record((owner, self.registration), &account.holdings, None);
        }
        let lost = self
            .accounts
            .extract_if(|_, it| !it.holdings.is_empty() || it.keepers > 0 || it.given_up.is_some());
        let waiters = lost.filter_map(|(_, account)| account.open).map(|(_, waiter)| waiter);
        for waiter in waiters.chain(self.pending.drain(..).map(|it| it.waiter)) {
            self.answers.push((waiter, LockAnswer::Refused(LockRefusal::Lost)));
        }
        self.writers.retain(|_, owner| self.accounts.contains_key(owner));
        self.lock_count = 0;
    }

    /// Returns [`next_command`](Self::next_command).
    pub fn tick(&mut self, seen: Surroundings) -> Option<RosterCommand> {
        self.channel.tick();
        self.next_command(seen)
    }

    /// A command to propose. The leader is the best manager, since only it can screen write sets.
    pub fn next_command(&mut self, seen: Surroundings) -> Option<RosterCommand> {
        let command = match self.registration {
            None => RosterCommand::Register { life: self.life },
            Some(_) if self.managed_epoch().is_some() => return None,
            Some(_) if !seen.is_leader && seen.is_manager_up => return None,
            Some(registration) => RosterCommand::TakeOver { registration, from: self.epoch },
        };
        (seen.is_online && self.proposed.replace(command) != Some(command)).then_some(command)
    }

    pub fn acquire(&mut self, request: LockRequest, waiter: W) {
        if request.table.is_some() {
            self.make_room(request.owner);
        }
        self.channel.send(ToManager::Acquire(request.clone()));
        let owner = request.owner;
        self.losses.forget(owner);
        if request.policy == WaitPolicy::Block && request.table.is_some() {
            self.writers.insert(owner.pid, owner);
        }
        self.accounts.entry(owner).or_default().open = Some((request, waiter));
    }

    /// Has the places that `owner` holds give way to the backend with this process id.
    pub fn lend(&mut self, owner: LockOwner, pid: i32) {
        self.channel.send(ToManager::Lend(owner, pid));
    }

    /// Folds some of an owner's row locks if it has too many.
    fn make_room(&mut self, owner: LockOwner) {
        let Some(account) = self.accounts.get_mut(&owner) else { return };
        let (own, limit) = (account.lock_count, |usual| self.thresholds.of(usual));
        let reserve =
            if own < limit(LOCKS_PER_LARGE_OWNER_MIN) { LOCKS_PER_MEMBER_MAX / 2 } else { 0 };
        let is_full = own >= limit(LOCKS_PER_OWNER_MAX)
            || own >= limit(LOCKS_PER_OWNER_MIN)
                && self.lock_count >= limit(LOCKS_PER_MEMBER_MAX + reserve);
        if !is_full || own <= account.left_unfolded * 5 / 4 {
            return;
        }
        // Those of a write set end before the running transaction's.
        let from = account.holdings.partition_point(|it| it.number <= account.last_kept);
        let to = account.holdings.len().saturating_sub(UNFOLDED_REQUESTS).max(from);
        let (foldings, count) = fold_half(&mut account.holdings[from..to], &mut account.folds);
        account.holdings.retain(|it| !it.locks.is_empty() || !it.folds.is_empty());
        (account.lock_count, account.left_unfolded) = (own - count, own - count);
        self.lock_count -= count;
        foldings.into_iter().for_each(|it| self.channel.send(ToManager::Fold(owner, it)));
        self.bound_kept_folds();
    }

    fn bound_kept_folds(&mut self) {
        let sizes = self.accounts.iter().flat_map(|(&owner, account)| {
            account.folds.iter().map(move |it| (it.keys.len(), owner))
        });
        let mut sizes = Vec::from_iter(sizes);
        sizes.sort_unstable();
        while sizes.iter().map(|it| it.0).sum::<usize>() > self.thresholds.of(KEPT_KEYS_MAX)
            && let Some((size, owner)) = sizes.pop()
            && let Some(account) = self.accounts.get_mut(&owner)
        {
            account.folds.extract_if(.., |it| it.keys.len() == size).next();
        }
    }

    /// Whether an owner holds or wants any lock.
    pub fn knows(&self, owner: LockOwner) -> bool {
        self.accounts.contains_key(&owner)
    }

    /// Gives all locks of one owner to another, as if its request `number` had got them, unless they are lost.
    /// The manager enters the new holder before it drops the old, so no waiter gets in between.
    pub fn pass_on(&mut self, from: &HeldLocks, to: LockOwner, number: u64) -> Option<Vec<Lock>> {
        let account = self.account_of(from).filter(|it| it.given_up.is_none())?;
        // One holding for each table, since a fold is named by its table and its request.
        let mut holdings = Vec::<Holding>::new();
        for holding in &account.holdings {
            match holdings.iter_mut().find(|it| it.table == holding.table) {
                Some(same) => {
                    same.locks.extend(&holding.locks);
                    same.folds.extend(&holding.folds);
                    same.folds.sort_unstable();
                    same.folds.dedup();
                }
                None => holdings.push(Holding { number, ..holding.clone() }),
            }
        }
        let locks: Vec<_> = holdings.iter().flat_map(|it| &it.locks).copied().collect();
        holdings.iter().for_each(|it| self.channel.send(ToManager::Declare(to, it.clone())));
        let heir = self.accounts.entry(to).or_default();
        heir.holdings.extend(holdings);
        heir.lock_count += locks.len();
        heir.has_declared = true;
        self.lock_count += locks.len();
        let (owner, scope) = (from.owner, LockScope::Transaction);
        self.release(LockRelease { owner, scope, requests: 0..=u64::MAX, is_barrier: false });
        Some(locks)
    }

    /// Notes that the open request of this owner came when no commit after `since` had been certified here.
    pub fn date_request(&mut self, owner: LockOwner, since: Position) {
        self.accounts.entry(owner).and_modify(|it| it.open_since = since);
    }

    /// The request of this process, if it waits to update or delete just one row, and not at its commit.
    pub fn awaited_write(&self, pid: i32) -> Option<AwaitedWrite> {
        let account = self.accounts.get(self.writers.get(&pid)?)?;
        let (request, _) = account.open.as_ref()?;
        let writes = |it: &&Lock| it.mode.is_row_write();
        let mut rows = request.locks.iter().filter(writes);
        let (row, table) = (rows.next()?.key, request.table?);
        (rows.next().is_none() && request.policy == WaitPolicy::Block && !request.is_for_commit)
            .then_some(AwaitedWrite { row, table, since: account.open_since })
    }

    /// Turns away the request of this process if that is still its wait, and says whether it was.
    pub fn refuse_write(&mut self, pid: i32, awaited: AwaitedWrite, refusal: &LockRefusal) -> bool {
        let waits = self.awaited_write(pid) == Some(awaited);
        if waits {
            self.refuse(self.writers[&pid], refusal);
        }
        waits
    }

    /// Turns away the open requests of transactions in lanes, whose owners have their clients' process ids.
    pub fn refuse_waits_in_lanes(&mut self) {
        self.refuse_waits(|pid| ClientPid::parse(pid).is_some(), &LockRefusal::LeaveLane);
    }

    /// Turns away the open requests of the processes that are meant.
    pub fn refuse_waits(&mut self, is_meant: impl Fn(i32) -> bool, refusal: &LockRefusal) {
        let meant = self.accounts.keys().copied().filter(|it| is_meant(it.pid));
        meant.collect::<Vec<_>>().into_iter().for_each(|owner| self.refuse(owner, refusal));
    }

    fn refuse(&mut self, owner: LockOwner, refusal: &LockRefusal) {
        let open = self.accounts.get_mut(&owner).and_then(|it| it.open.take());
        let Some((LockRequest { scope, number, .. }, waiter)) = open else { return };
        let release = LockRelease { owner, scope, requests: number..=number, is_barrier: false };
        self.channel.send(ToManager::Release(release));
        self.forget_if_idle(owner);
        self.answers.push((waiter, LockAnswer::Refused(refusal.clone())));
    }

    /// Whether the manager is known to have made this release already, so that nobody need wait for its word.
    pub fn is_confirmed(&self, release: &LockRelease) -> bool {
        let account = self.accounts.get(&release.owner);
        account.is_some_and(|it| it.confirmed_release.as_ref() == Some(release))
    }

    pub fn release(&mut self, release: LockRelease) {
        let is_confirmed = self.is_confirmed(&release);
        let Some(account) = self.accounts.get_mut(&release.owner) else { return };
        account.given_up.take_if(|number| release.covers(LockScope::Transaction, *number));
        let withdrawn = account.open.take_if(|(it, _)| release.covers(it.scope, it.number));
        account.folds.retain(|it| !release.covers(LockScope::Transaction, it.number));
        let ended = account.holdings.extract_if(.., |it| release.covers(it.scope, it.number));
        let (has_ended_any, count) =
            ended.fold((false, 0), |(_, sum), it| (true, sum + it.locks.len()));
        account.lock_count -= count;
        account.left_unfolded = account.left_unfolded.min(account.lock_count);
        self.lock_count -= count;
        self.forget_if_idle(release.owner);
        if withdrawn.is_some() || has_ended_any && !is_confirmed {
            self.channel.send(ToManager::Release(release));
        }
    }

    pub fn give_back(&mut self, unused: LockReturn) {
        let Some(account) = self.accounts.get_mut(&unused.owner) else { return };
        // A request that was passed on has a holding for each table.
        let first = account.holdings.partition_point(|it| it.number < unused.request);
        let end = account.holdings.partition_point(|it| it.number <= unused.request);
        if first == end {
            return;
        }
        let (goes, mut count) = (FxHashSet::from_iter(&unused.locks), 0);
        let emptied = account.holdings.extract_if(first..end, |it| {
            count += it.locks.extract_if(.., |lock| goes.contains(&*lock)).count();
            it.locks.is_empty() && it.folds.is_empty()
        });
        emptied.for_each(drop);
        account.lock_count -= count;
        self.lock_count -= count;
        self.forget_if_idle(unused.owner);
        self.channel.send(ToManager::Return(unused));
    }

    /// Releases the row locks of all running transactions, which fail at their next statement.
    /// For a member that refuses their commits anyway, and whose backends may be frozen.
    pub fn give_up_row_locks(&mut self) {
        let running = self.accounts.iter().filter(|(_, it)| it.keepers == 0);
        let owners: Vec<_> = running.map(|(&owner, _)| owner).collect();
        owners.into_iter().for_each(|owner| self.give_up_rows_of(owner));
    }

    /// Likewise for one owner. If that has a write set, it must not be on its way into the log.
    pub fn give_up_rows_of(&mut self, owner: LockOwner) {
        let Some(account) = self.accounts.get(&owner) else { return };
        // Runs of requests, so that a bulk statement's need not be released one by one.
        let runs = account.holdings.split(|it| !it.is_on_rows());
        let ends = runs.filter_map(|run| Some(run.first()?.number..=run.last()?.number));
        let scope = LockScope::Transaction;
        let releases: Vec<_> =
            ends.map(|requests| LockRelease { owner, scope, requests, is_barrier: true }).collect();
        if account.is_whole() && !releases.is_empty() {
            self.losses.record((owner, self.registration), &account.holdings, Some(self.applied));
        }
        for release in releases {
            let first = *release.requests.start();
            let earlier = self.accounts.get(&owner).and_then(|it| it.given_up);
            self.release(release);
            self.accounts.entry(owner).or_default().given_up = earlier.or(Some(first));
        }
    }

    fn forget_if_idle(&mut self, owner: LockOwner) {
        let is_idle = |it: &Account<W>| {
            it.holdings.is_empty() && it.open.is_none() && it.keepers == 0 && it.given_up.is_none()
        };
        if self.accounts.get(&owner).is_some_and(is_idle) {
            self.accounts.remove(&owner);
            if self.writers.get(&owner.pid) == Some(&owner) {
                self.writers.remove(&owner.pid);
            }
        }
    }

    /// Answers once the manager has done all that came before. A member that is not registered holds nothing.
    pub fn confirm(&mut self, waiter: W) {
        if self.registration.is_none() {
            return self.answers.push((waiter, LockAnswer::Released));
        }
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
        if self.registration == Some(held.registration) && self.has_given_up(held.owner) {
            // Its backend has left the rest of them to the write set.
            self.release(LockRelease::of_write_set(held, false));
            self.losses.refuse(held);
        }
        if self.losses.has_refused(held) {
            return false;
        }
        // It may have given back all that it was granted. Otherwise they must still be there.
        let has_holdings = self.accounts.get(&held.owner).is_some_and(|it| !it.holdings.is_empty());
        if self.registration != Some(held.registration) || held.guards_work && !has_holdings {
            return false;
        }
        let account = self.accounts.entry(held.owner).or_default();
        account.keepers += 1;
        account.last_kept = account.last_kept.max(held.last_request);
        true
    }

    /// Whether a write set's owner has locked any row or table.
    pub fn has_rows(&self, held: &HeldLocks) -> bool {
        self.accounts.get(&held.owner).is_some_and(|it| it.holdings.iter().any(Holding::is_on_rows))
    }

    /// Undoes a [`keep`](Self::keep) that succeeded. The last one releases the transaction's locks.
    pub fn let_go(&mut self, held: &HeldLocks) {
        let Some(account) = self.account_of(held) else { return };
        account.keepers -= 1;
        let kept = HeldLocks { last_request: account.last_kept, ..*held };
        match (account.keepers, account.has_exited) {
            (0, false) => self.release(LockRelease::of_write_set(&kept, false)),
            (0, true) => self.release_all(held.owner),
            _ => {}
        }
    }

    fn account_of(&mut self, held: &HeldLocks) -> Option<&mut Account<W>> {
        self.accounts.get_mut(&held.owner).filter(|_| self.registration == Some(held.registration))
    }

    /// Ends the locks of a backend that has exited, but for those that are kept for a write set.
    pub fn exited(&mut self, pid: i32) {
        let mut ended = Vec::new();
        for (&owner, account) in self.accounts.iter_mut().filter(|(owner, _)| owner.pid == pid) {
            account.has_exited = true;
            ended.extend((account.keepers == 0).then_some(owner));
        }
        ended.into_iter().for_each(|owner| self.release_all(owner));
    }

    fn release_all(&mut self, owner: LockOwner) {
        for scope in [LockScope::Transaction, LockScope::Session] {
            self.release(LockRelease { owner, scope, requests: 0..=u64::MAX, is_barrier: true });
        }
    }

    pub fn hear(&mut self, note: Note) {
        if let Body::NewManager(manager) = note.body
            && self.registration == Some(note.registration)
            && note.epoch > self.last_epoch
        {
            self.is_ahead_of_log = true;
            self.switch_to((self.registration, Some(Epoch { manager, began_at: note.epoch })));
        }
        let Body::ToProxy(packet) = note.body else { return };
        if self.address() != Some((note.epoch, note.registration)) {
            return;
        }
        for message in self.channel.receive(packet) {
            match message {
                ToProxy::Granted { owner, number, granted, has_waited, after, released } => {
                    let grant = Grant {
                        granted,
                        visible: after,
                        last_conflict: after,
                        released,
                        has_waited,
                        registration: note.registration,
                    };
                    self.duties.end_wait(owner, number, false);
                    self.granted(owner, number, grant);
                }
                ToProxy::Deadlock { owner, number, cycle } => {
                    self.duties.end_wait(owner, number, true);
                    let Some((request, waiter)) = self.close(owner, number) else { continue };
                    let release = LockRelease {
                        owner,
                        scope: request.scope,
                        requests: number..=number,
                        is_barrier: false,
                    };
                    self.channel.send(ToManager::Release(release));
                    self.forget_if_idle(owner);
                    self.answers.push((waiter, LockAnswer::Refused(LockRefusal::Deadlock(cycle))));
                }
                ToProxy::Listed(part) => {
                    let listing = self.confirmations.front_mut().and_then(|it| it.1.as_mut());
                    listing.into_iter().for_each(|rows| rows.extend_from_slice(&part));
                }
                ToProxy::Confirmed => {
                    let Some((waiter, listing)) = self.confirmations.pop_front() else { continue };
                    self.answers
                        .push((waiter, listing.map_or(LockAnswer::Released, LockAnswer::Listing)));
                }
                ToProxy::Probe(probe) => self.probe = Some(probe),
                ToProxy::Wanted => self.is_wanted = true,
                ToProxy::LetPass(pid) if self.passes.contains(&pid) => {}
                ToProxy::LetPass(pid) => self.passes.push(pid),
                ToProxy::AbortJob(key) => self.victim = Some(key),
                ToProxy::TablesWanted(request) => self.duties.add(request),
                ToProxy::TablesReleased(ticket) => self.duties.remove(ticket),
                ToProxy::AllTablesTold => self.duties.complete(),
                ToProxy::Released(release) => {
                    let account = self.accounts.get_mut(&release.owner);
                    if let Some(account) = account.filter(|it| !it.has_declared) {
                        account.confirmed_release = Some(release);
                    }
                }
            }
        }
        self.set_applied(self.applied);
    }

    /// The open request with this number. If it has been withdrawn, the manager will hear of that.
    fn close(&mut self, owner: LockOwner, number: u64) -> Option<(LockRequest, W)> {
        self.accounts.get_mut(&owner)?.open.take_if(|(request, _)| request.number == number)
    }

    fn granted(&mut self, owner: LockOwner, number: u64, grant: Grant) {
        let Some((request, waiter)) = self.close(owner, number) else { return };
        let locks = grant.granted.iter().filter_map(|&index| request.locks.get(index as usize));
        let locks: Vec<_> = locks.copied().collect();
        if let Some(account) = self.accounts.get_mut(&owner).filter(|_| !locks.is_empty()) {
            account.lock_count += locks.len();
            self.lock_count += locks.len();
            let LockRequest { scope, table, .. } = request;
            account.holdings.push(Holding { number, scope, locks, table, folds: Vec::new() });
        }
        self.forget_if_idle(owner);
        self.pending.push(Pending { after: grant.visible, grant, waiter });
    }

    /// Every commit up to this position is visible.
    pub fn set_applied(&mut self, applied: Position) {
        self.applied = applied;
        for Pending { grant, waiter, .. } in self.pending.extract_if(.., |it| it.after <= applied) {
            self.answers.push((waiter, LockAnswer::Granted(Grant { visible: applied, ..grant })));
        }
    }

    /// Whether the manager has said, since the last call, that others want this member's locks.
    pub fn take_wanted(&mut self) -> bool {
        std::mem::take(&mut self.is_wanted)
    }

    /// The probe that the manager wants answered with [`report_waits`](Self::report_waits).
    pub fn take_probe(&mut self) -> Option<u64> {
        self.probe.take()
    }

    /// The `Running` key of the job that is the victim of a deadlock. If it is not aborted, it is named again.
    pub fn take_victim(&mut self) -> Option<Key> {
        self.victim.take()
    }

    /// The backends that are to go first in the queues in which they wait within this member.
    pub fn take_passes(&mut self) -> Vec<i32> {
        std::mem::take(&mut self.passes)
    }

    /// Takes in what the deputy has found while it held or surveyed the tables of [`Self::duties`].
    pub fn report_tables(&mut self, found: &Findings) {
        self.duties.report(found, &mut self.channel);
    }

    /// `waits` name backends by their process ids, and must be from after the probe was taken.
    ///
    /// `jobs` has each job that waits for the end of another, both by the keys that they hold as `Running`.
    pub fn report_waits(&mut self, probe: u64, waits: &[LocalWait<i32>], jobs: &[(Key, Key)]) {
        // A report is whole however long it is, so it must not pile up behind the last.
        if self.channel.is_window_full() {
            return;
        }
        // An owner that was handed off has left its backend, unless it has locks for the session.
        let stays = |it: &Account<W>| it.holdings.iter().any(|it| it.scope == LockScope::Session);
        let running = self.accounts.iter().filter(|(_, it)| it.keepers == 0 || stays(it));
        let owners: FxHashMap<_, _> = running.map(|(&owner, _)| (owner.pid, owner)).collect();
        let owner = |pid| owners.get(&pid).copied().unwrap_or(LockOwner { pid, serial: 0 });
        let of_stand_ins = self.duties.waits(owner).into_iter();
        let named = waits.iter().map(|&wait| match wait {
            LocalWait::Backend { waiter, blocker } => {
                LocalWait::Backend { waiter: owner(waiter), blocker: owner(blocker) }
            }
            LocalWait::Queued { waiter, blocker } => {
                LocalWait::Queued { waiter: owner(waiter), blocker: owner(blocker) }
            }
            LocalWait::Worker { key, worker } => LocalWait::Worker { key, worker: owner(worker) },
            LocalWait::Behind { key, worker } => LocalWait::Behind { key, worker: owner(worker) },
        });
        let of_jobs = jobs.iter().flat_map(|&(key, other)| {
            let (worker, tie) = stand_in_for_job(other);
            [tie, LocalWait::Behind { key, worker }]
        });
        let waits: Vec<_> = of_stand_ins.chain(named).chain(of_jobs).collect();
        // Even an empty report replaces the last.
        for part in waits.chunks(1024).chain(waits.is_empty().then_some(&waits[..])) {
            self.channel.send(ToManager::Waits(probe, part.to_vec()));
        }
    }

    fn address(&self) -> Option<(Position, Registration)> {
        Some((self.epoch?.began_at, self.registration?))
    }

    /// The member that the log names as the manager.
    pub fn manager(&self) -> Option<MemberId> {
        self.epoch.map(|epoch| epoch.manager)
    }

    /// Whether a note may be due.
    pub fn has_note(&self) -> bool {
        self.channel.has_packet()
    }

    /// The next note that is due, and whom it is for.
    pub fn next_note(&mut self) -> Option<(MemberId, Note)> {
        let (epoch, registration) = self.address()?;
        let body = Body::ToManager { applied: self.applied, packet: self.channel.next_packet()? };
        Some((self.manager()?, Note { epoch, registration, body }))
    }

    pub fn take_answers(&mut self) -> Vec<(W, LockAnswer)> {
        std::mem::take(&mut self.answers)
    }
}

#[cfg(test)]
mod tests {
    use interlock_certifier::Certifier;
    use interlock_link::Sharing;
    use interlock_link::WaitPolicy;

    use super::*;

    /// Member 1 with a lock that `mode` names, and the log that it has read.
    fn holding(mode: LockMode) -> (Proxy<()>, Certifier, LockRelease) {
        let (member, mut certifier) = (MemberId(1), Certifier::default());
        certifier.change_roster(member, RosterCommand::Register { life: 1 });
        let mut proxy = Proxy::new(member, 1);
        proxy.follow(certifier.roster());
        let (owner, scope) = (LockOwner { pid: 1, serial: 1 }, LockScope::Transaction);
        let locks = vec![Lock { key: Key::from_hash(1), mode }];
        let holding = Holding { number: 1, scope, locks, table: None, folds: Vec::new() };
        proxy.accounts.entry(owner).or_default().holdings.push(holding);
        (proxy.lock_count, proxy.accounts.get_mut(&owner).unwrap().lock_count) = (1, 1);
        (proxy, certifier, LockRelease { owner, scope, requests: 0..=1, is_barrier: false })
    }

    #[test]
    fn a_report_is_whole_and_has_the_jobs_that_have_no_worker_here() {
        let (mut proxy, mut manager) =
            (Proxy::<()>::new(MemberId(1), 1), Channel::<ToProxy>::default());
        let waits = (1..=20_000).map(|waiter| LocalWait::Backend { waiter, blocker: waiter + 1 });
        let (waits, [job, other]) = (waits.collect::<Vec<_>>(), [2, 4].map(Key::from_hash));
        proxy.report_waits(1, &waits, &[(job, other)]);
        let mut heard = Vec::new();
        while let Some(packet) = proxy.channel.next_packet() {
            for message in manager.receive(packet) {
                let ToManager::Waits(1, part) = message else { panic!("{message:?}") };
                heard.extend(part);
            }
            manager.next_packet().map(|it| proxy.channel.receive(it));
        }
        let (worker, tie) = stand_in_for_job(other);
        assert_eq!(heard[waits.len()..], [tie, LocalWait::Behind { key: job, worker }]);
    }

    #[test]
    fn a_member_that_lags_gives_up_a_lock_on_all_rows_of_a_table() {
        let (mut proxy, ..) = holding(LockMode::AllRows(Sharing::Exclusive));
        proxy.give_up_row_locks();
        assert_eq!(proxy.lock_count, 0);
    }

    #[test]
    fn a_write_set_whose_locks_were_given_up_is_refused_each_time() {
        let (mut proxy, _, LockRelease { owner, .. }) =
            holding(LockMode::AllRows(Sharing::Exclusive));
        proxy.give_up_row_locks();
        let registration = proxy.registration().unwrap();
        let held = HeldLocks {
            registration,
            owner,
            last_request: 1,
            has_advisory_locks: false,
            guards_work: false,
        };
        assert_eq!([proxy.keep(&held), proxy.keep(&held)], [false; 2]);
        assert!(proxy.accounts.is_empty());
    }

    #[test]
    fn locks_that_are_passed_on_keep_their_tables_and_their_folds() {
        let (mut proxy, _, LockRelease { owner, .. }) = holding(LockMode::FOR_UPDATE);
        let [seats, sales] = [4, 6].map(|it| Some(Key::from_hash(it)));
        let account = proxy.accounts.get_mut(&owner).unwrap();
        let first = account.holdings.remove(0);
        account.holdings = vec![
            Holding { table: seats, ..first.clone() },
            Holding { number: 2, table: sales, ..first.clone() },
            Holding { number: 3, table: seats, folds: vec![LockMode::FOR_SHARE], ..first },
        ];
        (proxy.lock_count, account.lock_count) = (3, 3);
        let held = HeldLocks {
            registration: proxy.registration().unwrap(),
            owner,
            last_request: 3,
            has_advisory_locks: false,
            guards_work: true,
        };
        let heir = LockOwner { pid: 2, serial: 1 };
        assert_eq!(proxy.pass_on(&held, heir, 7).map(|it| it.len()), Some(3));

        let sent = Channel::<ToProxy>::default().receive(proxy.channel.next_packet().unwrap());
        let declared = sent.iter().filter_map(|message| match message {
            ToManager::Declare(to, it) => {
                Some((*to, it.number, it.table, it.locks.len(), it.folds.len()))
            }
            _ => None,
        });
        assert_eq!(Vec::from_iter(declared), [(heir, 7, seats, 2, 1), (heir, 7, sales, 1, 0)]);
        assert!(matches!(sent.last(), Some(ToManager::Release(it)) if it.owner == owner));
        assert_eq!((proxy.knows(owner), proxy.lock_count), (false, 3));

        // They go back from every table, and the fold stays.
        let locks = proxy.accounts[&heir].holdings[0].locks.clone();
        proxy.give_back(LockReturn { owner: heir, request: 7, locks });
        assert_eq!((proxy.accounts[&heir].holdings.len(), proxy.lock_count), (1, 0));
    }

    #[test]
    fn a_small_transaction_is_not_folded_on_a_member_whose_share_is_taken() {
        let (share, with_reserve) = (LOCKS_PER_MEMBER_MAX, LOCKS_PER_MEMBER_MAX * 3 / 2);
        for (all, own, is_folded) in [
            (with_reserve, 3, false),
            (with_reserve, LOCKS_PER_OWNER_MIN, true),
            (share, LOCKS_PER_OWNER_MIN, false),
            (share, LOCKS_PER_LARGE_OWNER_MIN, true),
        ] {
            let (mut proxy, _, LockRelease { owner, scope, .. }) = holding(LockMode::FOR_UPDATE);
            let (account, table) =
                (proxy.accounts.get_mut(&owner).unwrap(), Some(Key::from_hash(4)));
            let first = account.holdings.remove(0);
            account.holdings.extend((1..4).map(|number| Holding {
                number,
                table,
                ..first.clone()
            }));
            (proxy.lock_count, account.lock_count) = (all, own);
            let request = LockRequest::new(owner, 4, scope, WaitPolicy::Block, first.locks);
            proxy.acquire(LockRequest { table, ..request }, ());
            assert!(proxy.take_answers().is_empty());
            assert_eq!(proxy.lock_count < all, is_folded);
        }
    }

    #[test]
    fn a_new_manager_is_not_told_of_locks_that_the_log_has_released() {
        let (mut proxy, mut certifier, release) = holding(LockMode::FOR_UPDATE);
        let registration = proxy.registration().unwrap();
        proxy.follow_release(registration, &release);
        certifier.change_roster(MemberId(1), RosterCommand::TakeOver { registration, from: None });
        proxy.follow(certifier.roster());
        let sent = Channel::<ToProxy>::default().receive(proxy.channel.next_packet().unwrap());
        assert!(matches!(sent[..], [ToManager::Declared]), "{sent:?}");
    }

    /// As when its backend has exited between the hand-off and the gateway's reading of it.
    #[test]
    fn a_write_set_whose_advisory_locks_are_gone_is_not_taken_over() {
        let (member, mut certifier) = (MemberId(1), Certifier::default());
        certifier.change_roster(member, RosterCommand::Register { life: 1 });
        let mut proxy = Proxy::<()>::new(member, 1);
        proxy.follow(certifier.roster());
        let held = HeldLocks {
            registration: proxy.registration().unwrap(),
            owner: LockOwner { pid: 1, serial: 1 },
            last_request: 1,
            has_advisory_locks: true,
            guards_work: true,
        };
        assert!(!proxy.keep(&held));
        assert!(proxy.keep(&HeldLocks { guards_work: false, ..held }));
    }

    #[test]
    fn a_write_set_from_before_an_eviction_keeps_no_later_lock_of_its_backend() {
        let (member, mut certifier) = (MemberId(1), Certifier::default());
        certifier.change_roster(member, RosterCommand::Register { life: 1 });
        let mut proxy = Proxy::<()>::new(member, 1);
        proxy.follow(certifier.roster());
        let (registration, owner) =
            (proxy.registration().unwrap(), LockOwner { pid: 1, serial: 1 });
        let held = HeldLocks {
            registration,
            owner,
            last_request: 1,
            has_advisory_locks: false,
            guards_work: false,
        };
        assert!(proxy.keep(&held));
        let (scope, policy) = (LockScope::Session, interlock_link::WaitPolicy::Block);
        proxy.acquire(LockRequest::new(owner, 2, scope, policy, Vec::new()), ());
        certifier.change_roster(member, RosterCommand::EvictUnchecked(registration));
        proxy.follow(certifier.roster());
        proxy.let_go(&held);
        proxy.exited(owner.pid);
        assert!(proxy.accounts.is_empty());
    }
}
