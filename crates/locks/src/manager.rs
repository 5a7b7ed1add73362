//! The lock manager of one epoch: the table, and a channel to each registered member.

use std::collections::BTreeMap;

use interlock_certifier::{Certifier, Epoch, Roster, RosterCommand};
use interlock_changes::keys;
use interlock_link::{Lock, LockMode, LockRelease, LockRequest, WaitPolicy};
use interlock_writeset::{Claim, Key, MemberId, Position, Registration};

use crate::channel::ReliableChannel;
use crate::deadlock::WaitGraph;
use crate::protocol::{CycleBreak, Note, NoteBody, ToManager, ToProxy};
use crate::table::{GlobalOwner, LockTable, RequestResult};

/// A member is evicted if it takes this many ticks to declare its locks, which all others wait for.
const DECLARATION_TICKS_MAX: u32 = 14;

/// Or this many to acknowledge anything, although it is known to be up.
const STALLED_TICKS_MAX: u32 = 100;

/// Ticks between searches for cycles that pass through waits within members.
const PROBE_TICKS: u32 = 8;

/// The longest that a late report puts the next search off.
const PROBE_DELAY_TICKS_MAX: u32 = 100;

/// A transaction that waits for its workers is a victim once this many searches in a row have found
/// it in a cycle. Members break most such cycles by themselves, within PostgreSQL's one second.
const CYCLES_SEEN_MIN: u32 = 4;

/// The rows of a listing, and of each of its messages.
const LISTING_ROWS_MAX: usize = 16 << 10;
const LISTING_PART_ROWS: usize = 128;

/// The manager's view of one registered member.
struct MemberLink {
    registration: Registration,
    channel: ReliableChannel<ToProxy>,
    applied: Position,
    /// The ticks since it was last heard, until it has declared what earlier managers granted it.
    undeclared_ticks: Option<u32>,
    /// Whether it has been told of this epoch since the last tick.
    is_told: bool,
    is_evicting: bool,
}

/// Grants the group's locks, for one epoch.
pub struct Manager {
    epoch: Position,
    links: BTreeMap<MemberId, MemberLink>,
    table: LockTable,
    /// Requests that wait for the last declaration, or for commits that their owners have seen. Each
    /// owner has one at most.
    deferred: Vec<(MemberId, LockRequest)>,
    has_opened: bool,
    ticks: u32,
    /// The tick of the last time to probe, which also names that probe.
    probe_tick: u32,
    /// The table's count of waits at that tick.
    waits_at_probe: u64,
    ticks_to_probe: u32,
    /// The waits that members have reported for that probe.
    graph: WaitGraph,
    /// The keys that were held as `Running` then, and in how many searches in a row each was in a cycle.
    running: BTreeMap<Key, u32>,
}

impl Manager {
    /// Makes the manager of an epoch. The log must have been read exactly up to the command that
    /// began it.
    pub fn new(epoch: Position, roster: &Roster) -> Self {
        let mut manager = Self {
            epoch,
            links: BTreeMap::new(),
            table: LockTable::default(),
            deferred: Vec::new(),
            has_opened: false,
            ticks: 0,
            probe_tick: 0,
            waits_at_probe: 0,
            ticks_to_probe: PROBE_TICKS,
            graph: WaitGraph::new(0),
            running: BTreeMap::new(),
        };
        manager.follow(roster);
        manager
    }

    /// The position at which its epoch began.
    pub fn epoch(&self) -> Position {
        self.epoch
    }

    /// Takes in the roster as it now stands.
    pub fn follow(&mut self, roster: &Roster) {
        let has_ended =
            |_: &_, link: &mut MemberLink| roster.member_with(link.registration).is_none();
        for (member, _) in self.links.extract_if(.., has_ended) {
            self.table.evict(member);
            self.table.decisions.retain(|it| it.party.member != member);
            self.deferred.retain(|it| it.0 != member);
        }
        for (member, registration) in roster.registrations() {
            self.links.entry(member).or_insert_with(|| MemberLink {
                registration,
                channel: ReliableChannel::default(),
                applied: Position::default(),
                // One that registered in this epoch has never heard from another manager.
                undeclared_ticks: (registration.0 < self.epoch).then_some(0),
                is_told: false,
                is_evicting: false,
            });
        }
        self.start_deferred();
    }

    /// Takes in a release that the log holds. The member's own would come only after it has applied
    /// that far.
    pub fn release(&mut self, registration: Registration, release: &LockRelease) {
        if let Some((&member, _)) = self.links.iter().find(|it| it.1.registration == registration) {
            self.table.release(member, release);
        }
    }

    /// Takes in a note from a member's proxy. One of another epoch or registration is ignored.
    pub fn hear(&mut self, member: MemberId, note: Note) {
        let Some(link) = self.links.get_mut(&member) else { return };
        let NoteBody::ToManager { applied, packet } = note.body else { return };
        if (note.epoch, note.registration) != (self.epoch, link.registration) {
            return;
        }
        link.applied = link.applied.max(applied);
        for message in link.channel.receive(packet) {
            self.take(member, message);
        }
    }

    fn take(&mut self, member: MemberId, message: ToManager) {
        let link = self.links.get_mut(&member).expect("messages come over a link");
        match message {
            ToManager::Declare(owner, holding) => {
                link.undeclared_ticks = link.undeclared_ticks.map(|_| 0);
                self.table.declare(GlobalOwner { member, owner }, holding);
            }
            ToManager::Declared => link.undeclared_ticks = None,
            // Two holders of a turn cost one abort, which is less than waiting for a dead member.
            ToManager::Acquire(request)
                if request.locks.iter().all(|it| it.mode == LockMode::Turn) =>
            {
                self.table.acquire(member, request);
            }
            ToManager::Acquire(request) => self.deferred.push((member, request)),
            ToManager::Release(release) => {
                self.deferred.retain(|(from, it)| {
                    (*from, it.owner) != (member, release.owner)
                        || !release.covers(it.scope, it.number)
                });
                self.table.release(member, &release);
            }
            ToManager::Confirm => link.channel.send(ToProxy::Confirmed),
            ToManager::List => {
                let rows: Vec<_> = self.table.list().take(LISTING_ROWS_MAX).collect();
                for part in rows.chunks(LISTING_PART_ROWS) {
                    link.channel.send(ToProxy::Listed(part.to_vec()));
                }
                link.channel.send(ToProxy::Confirmed);
            }
            ToManager::Waits(probe, waits) if probe == u64::from(self.probe_tick) => {
                waits.into_iter().for_each(|wait| self.graph.add(&self.table, member, wait));
                self.graph.break_all_cycles(&mut self.table);
                self.send_breaks();
            }
            // It is too late to count. Its member gets that much time for the present probe, or a
            // deadlock through a slow member would never be found.
            ToManager::Waits(probe, _) => {
                let delay = self.ticks.wrapping_sub(probe as u32).min(PROBE_DELAY_TICKS_MAX);
                self.ticks_to_probe = self.ticks_to_probe.max(delay + PROBE_TICKS);
            }
        }
        self.start_deferred();
    }

    fn start_deferred(&mut self) {
        if self.links.values().all(|link| link.undeclared_ticks.is_none()) {
            if !std::mem::replace(&mut self.has_opened, true) {
                self.table.releases.record_all();
            }
            let blocks = |it: &mut (_, LockRequest)| it.1.policy == WaitPolicy::Block;
            for (member, request) in self.deferred.extract_if(.., blocks) {
                self.table.acquire(member, request);
            }
        }
    }

    /// Starts the requests that skip, once the log has been read as far as their owners have seen.
    fn start_skipping(&mut self, certifier: &Certifier) {
        let is_due = |(_, request): &mut (_, LockRequest)| match request.policy {
            WaitPolicy::Skip { seen, .. } => self.has_opened && seen <= certifier.position(),
            WaitPolicy::Block => false,
        };
        for (member, request) in self.deferred.extract_if(.., is_due) {
            let WaitPolicy::Skip { snapshot, .. } = request.policy else { continue };
            let last_write = |lock: Lock| certifier.last_rival(Claim::shared(lock.key), snapshot);
            let is_unchanged =
                |lock| snapshot >= certifier.position() || last_write(lock) <= Some(snapshot);
            self.table.acquire_preferring(member, request, is_unchanged);
        }
    }

    /// Whether to take a read index now. [`date_releases`](Self::date_releases) must then follow.
    pub fn wants_read_index(&mut self) -> bool {
        self.table.releases.close_round()
    }

    /// Lets the grants go on that waited for that read index. The log has been read up to it, and
    /// `last_commit` is the last commit there.
    pub fn date_releases(&mut self, last_commit: Position) {
        self.table.releases.date(last_commit);
    }

    /// Returns the evictions to propose. `is_up` says whether a member is known to serve.
    pub fn tick(&mut self, is_up: impl Fn(MemberId) -> bool) -> Vec<RosterCommand> {
        self.ticks = self.ticks.wrapping_add(1);
        self.table.expire_turns();
        self.ticks_to_probe -= 1;
        if self.ticks_to_probe == 0 {
            self.ticks_to_probe = PROBE_TICKS;
            self.probe();
        }
        let mut evictions = Vec::new();
        for (&member, link) in &mut self.links {
            link.channel.tick();
            link.is_told = false;
            link.undeclared_ticks = link.undeclared_ticks.map(|ticks| ticks + 1);
            let is_lost = !is_up(member)
                || link.undeclared_ticks > Some(DECLARATION_TICKS_MAX)
                || link.channel.stalled_ticks() > STALLED_TICKS_MAX;
            if is_lost && !std::mem::replace(&mut link.is_evicting, true) {
                evictions.push(RosterCommand::Evict(link.registration));
            }
        }
        evictions
    }

    /// Asks each member for its waits, if anybody has been waiting since the last call.
    fn probe(&mut self) {
        self.probe_tick = self.ticks;
        let waits_then = std::mem::replace(&mut self.waits_at_probe, self.table.waits());
        let has_lasting_workers =
            self.table.running().iter().any(|it| self.running.contains_key(it));
        self.search_among_workers();
        self.graph = WaitGraph::new(self.table.waits());
        if has_lasting_workers || self.table.waiters_since(waits_then).next().is_some() {
            self.graph.break_all_cycles(&mut self.table);
            for link in self.links.values_mut() {
                link.channel.send(ToProxy::Probe(self.ticks.into()));
            }
        }
    }

    /// Looks in the last probe's reports for cycles in which nobody waits in the table.
    fn search_among_workers(&mut self) {
        let before = std::mem::take(&mut self.running);
        let mut has_victim = false;
        for &key in self.table.running() {
            let Some(party) = self.table.runner(key) else { continue };
            let cycle = self.graph.deadlock_of(&self.table, party);
            let mut seen = if cycle.is_some() { before.get(&key).unwrap_or(&0) + 1 } else { 0 };
            // One at a time, since they may be in one cycle.
            if let Some(cycle) = cycle.filter(|_| seen >= CYCLES_SEEN_MIN && !has_victim) {
                self.graph.breaks.push((party.member, CycleBreak::Fail { key, cycle }));
                seen = 0;
                has_victim = true;
            }
            self.running.insert(key, seen);
        }
        self.send_breaks();
    }

    fn send_breaks(&mut self) {
        for (member, order) in self.graph.breaks.drain(..) {
            if let Some(link) = self.links.get_mut(&member) {
                link.channel.send(ToProxy::Break(order));
            }
        }
    }

    /// Passes on the notes that are due. `certifier` must be the one that the log has been read into.
    pub fn flush(&mut self, certifier: &Certifier, mut send: impl FnMut(MemberId, Note)) {
        self.start_skipping(certifier);
        while let Some(party) = self.table.unchecked.pop() {
            WaitGraph::new(u64::MAX).break_cycles_through(&mut self.table, party);
        }
        // A member may have applied a commit, and released its locks, before it is certified here.
        let latest =
            self.links.values().map(|it| it.applied).fold(certifier.position(), Position::max);
        for decision in std::mem::take(&mut self.table.decisions) {
            let Some(released) = self.last_release(&decision) else {
                self.table.decisions.push(decision);
                continue;
            };
            let RequestResult { party, request, has_waited, outcome } = decision;
            let link = self.links.get_mut(&party.member).expect("parties go with their link");
            let (owner, number) = (party.owner, request.number);
            link.channel.send(match outcome {
                Ok(granted) => {
                    let is_known = !has_waited && latest == certifier.position();
                    let after = granted.iter().map(|&index| {
                        let lock = request.locks[index as usize];
                        let known = is_known.then(|| last_commit(certifier, lock, link.applied));
                        known.flatten().unwrap_or(latest)
                    });
                    let least = if request.locks.is_empty() { latest } else { released };
                    let after = after.fold(least, Position::max);
                    let last_conflict = match request.locks[..] {
                        [lock] if lock.mode.is_advisory() => released,
                        _ => after,
                    };
                    ToProxy::Granted { owner, number, granted, has_waited, after, last_conflict }
                }
                Err(cycle) => ToProxy::Deadlock { owner, number, cycle },
            });
        }
        for (&member, link) in &mut self.links {
            let (epoch, registration) = (self.epoch, link.registration);
            if link.undeclared_ticks.is_some()
                && !std::mem::replace(&mut link.is_told, true)
                && let Some(Epoch { manager, .. }) = certifier.roster().epoch()
            {
                send(member, Note { epoch, registration, body: NoteBody::NewManager(manager) });
            }
            while let Some(packet) = link.channel.next_packet() {
                send(member, Note { epoch, registration, body: NoteBody::ToProxy(packet) });
            }
        }
    }

    /// A position that covers all that was acknowledged before the granted locks were last
    /// released. The grant must wait while there is none.
    fn last_release(
        &self,
        RequestResult { party, request, outcome, .. }: &RequestResult,
    ) -> Option<Position> {
        outcome.iter().flatten().try_fold(Position::default(), |latest, &index| {
            let lock = request.locks[index as usize];
            Some(latest.max(self.table.releases.last_conflict(*party, lock)?))
        })
    }
}

/// A position after which no commit conflicts with a lock on a row, if the certifier can tell. It
/// need not be exact up to `applied`.
fn last_commit(certifier: &Certifier, lock: Lock, applied: Position) -> Option<Position> {
    // The rows of a very large job are not remembered one by one.
    if certifier.escalations_after(applied).next().is_some() {
        return None;
    }
    let last = |claim| certifier.last_rival(claim, applied);
    let row = lock.key;
    let reference = || keys::reference(lock.key);
    match lock.mode.without_write() {
        LockMode::KeyShare => last(Claim::shared(reference())),
        LockMode::Share | LockMode::TableShared => last(Claim::shared(row)),
        LockMode::NoKeyUpdate | LockMode::Turn => last(Claim::exclusive(row)),
        LockMode::Update => {
            Some(last(Claim::exclusive(row))?.max(last(Claim::exclusive(reference()))?))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use interlock_link::LockScope;
    use interlock_writeset::{Key, LockOwner, WriteSet};

    use super::*;

    #[test]
    fn a_request_that_skips_waits_for_the_commits_that_its_owner_has_seen() {
        let (member, mut certifier) = (MemberId(1), Certifier::default());
        certifier.change_roster(member, RosterCommand::Register { start_id: 1 });
        let mut manager = Manager::new(certifier.position(), certifier.roster());
        let request = LockRequest {
            owner: LockOwner { pid: 1, serial: 1 },
            number: 1,
            scope: LockScope::Transaction,
            policy: WaitPolicy::Skip {
                granted_max: 1,
                seen: Position(certifier.position().0 + 1),
                snapshot: Position::FUTURE,
            },
            locks: vec![Lock { key: Key::from_hash(2), mode: LockMode::Update }],
        };
        manager.take(member, ToManager::Acquire(request));
        manager.flush(&certifier, |_, _| {});
        assert_eq!(manager.table.list().count(), 0);

        certifier.change_roster(MemberId(2), RosterCommand::Register { start_id: 1 });
        manager.flush(&certifier, |_, _| {});
        assert_eq!(manager.table.list().count(), 1);
    }

    #[test]
    fn a_row_that_was_written_after_the_snapshot_is_granted_only_for_want_of_others() {
        let (member, mut certifier) = (MemberId(1), Certifier::default());
        certifier.change_roster(member, RosterCommand::Register { start_id: 1 });
        let snapshot = certifier.position();
        let mut manager = Manager::new(snapshot, certifier.roster());
        let [sold, free] = [2, 4].map(Key::from_hash);
        let sale =
            WriteSet { snapshot, claims: vec![Claim::exclusive(sold)], ..WriteSet::default() };
        certifier.certify(&sale);
        for (pid, expected) in [(1, free), (2, sold)] {
            let request = LockRequest {
                owner: LockOwner { pid, serial: 1 },
                number: 1,
                scope: LockScope::Transaction,
                policy: WaitPolicy::Skip { granted_max: 1, seen: snapshot, snapshot },
                locks: [sold, free].map(|key| Lock { key, mode: LockMode::Update }).into(),
            };
            manager.take(member, ToManager::Acquire(request));
            manager.flush(&certifier, |_, _| {});
            assert!(manager.table.list().any(|it| (it.pid, it.lock.key) == (pid, expected)));
        }
    }
}
