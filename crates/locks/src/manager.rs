//! The lock manager of one epoch: the table, and a channel to each registered member.

use std::collections::BTreeMap;
use std::ops::DerefMut;

use interlock_certifier::{Certifier, Roster, RosterCommand, ScreeningSwitch};
use interlock_changes::keys;
use interlock_link::{
    Lock, LockMode, LockRelease, LockRequest, Sharing, TableMode, TablePurpose, Thresholds,
    WaitPolicy,
};
use interlock_writeset::{Claim, MemberId, Position, Registration};

use crate::absences::Absences;
use crate::channel::Channel;
use crate::conditional::{ConditionalRequests, is_conditional};
use crate::deadlock::Graph;
use crate::everywhere::Progress;
use crate::lost::lost_registration;
use crate::modes::claims_of;
use crate::protocol::{Body, Note, ToManager, ToProxy};
use crate::reports::Reports;
use crate::screen::Screen;
use crate::screener::{Log, Screener};
use crate::table::{Decision, Party, Table};

/// A member is evicted if it takes this many ticks to declare its locks, which all others wait for.
const DECLARATION_TICKS_MAX: u32 = 14;

/// Or this many to acknowledge anything, although it is known to be up.
const STALLED_TICKS_MAX: u32 = 100;

/// Or this many to answer a request for tables, which takes a query of its PostgreSQL.
const TABLES_TICKS_MAX: u32 = 60;

/// Those three limits grow by twice what a majority has lately taken, since it may be the manager that
/// is slow. But by no more than this.
const ALLOWANCE_TICKS_MAX: u32 = 200;

/// A manager that does not hear a majority may itself be at fault. It evicts a member only after
/// this many ticks, which outlast its consensus if it is cut off.
const DOUBT_TICKS: u32 = 50;

/// Ticks between searches for cycles that pass through waits within members.
const PROBE_TICKS: u32 = 8;

/// A job is a victim once it has been in a cycle for so many ticks. Its trials also wait for writers
/// and for other trials, and their members end those waits by themselves.
const JOB_CYCLE_TICKS: u32 = 5 * PROBE_TICKS;

/// It starts anew if no search has found it in one for so many.
const JOB_CYCLE_GAP_TICKS: u32 = 3 * PROBE_TICKS;

/// The rows of a listing, and of each of its messages.
const LISTING_ROWS_MAX: usize = 16 << 10;
const LISTING_PART_ROWS: usize = 128;

/// What the group knows of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Up,
    /// It speaks but makes no progress, so its locks may never be released.
    Stalled,
    Down,
}

/// The manager's view of one registered member.
struct Link {
    registration: Registration,
    channel: Channel<ToProxy>,
    applied: Position,
    /// The ticks since it was last heard, until it has declared what earlier managers granted it.
    undeclared_ticks: Option<u32>,
    /// Whether to tell it of this epoch. Most members read of it before that is due.
    must_tell: bool,
    /// Whether it was in another member's way at the last probe.
    is_in_the_way: bool,
    tables: Progress,
    /// For how many ticks a request for tables has waited for its next answer.
    unanswered_ticks: u32,
    /// For how many ticks there has been reason to evict it.
    lost_ticks: u32,
    is_evicting: bool,
}

impl Link {
    /// For how many ticks it has owed each kind of answer, with the limit for that kind.
    fn debts(&self) -> [(u32, u32); 3] {
        [
            (self.undeclared_ticks.unwrap_or(0), DECLARATION_TICKS_MAX),
            (self.unanswered_ticks, TABLES_TICKS_MAX),
            (self.channel.stalled_ticks(), STALLED_TICKS_MAX),
        ]
    }
}

pub struct Manager {
    epoch: Position,
    links: BTreeMap<MemberId, Link>,
    absences: Absences,
    table: Table,
    screener: Screener,
    /// Requests that wait for the last declaration, for the certifier, for commits that their owners have seen, or for
    /// an eviction. Each owner has one at most.
    deferred: Vec<(MemberId, LockRequest)>,
    conditional: ConditionalRequests,
    /// How far the log had been read at the last flush.
    certified: Position,
    /// How far the log was committed at the last tick.
    commit_index: u64,
    has_opened: bool,
    ticks: u32,
    /// What is added to the limits for answers at present.
    allowance_ticks: u32,
    /// The table's count of waits at the last time to probe.
    waits_at_probe: u64,
    reports: Reports,
    /// Whether a job was open at the last flush. Its transaction waits, but not in the table.
    has_open_jobs: bool,
    /// The first and the last tick at which each job was found in a cycle.
    jobs_in_cycles: BTreeMap<Party, (u32, u32)>,
}

impl Manager {
    /// Must be made when the log has been read exactly up to the command that began the epoch.
    pub fn new(epoch: Position, roster: &Roster) -> Self {
        let mut manager = Self {
            epoch,
            links: BTreeMap::new(),
            absences: Absences::default(),
            table: Table::default(),
            screener: Screener::default(),
            deferred: Vec::new(),
            conditional: ConditionalRequests::default(),
            certified: epoch,
            commit_index: 0,
            has_opened: false,
            ticks: 0,
            allowance_ticks: 0,
            waits_at_probe: 0,
            reports: Reports::default(),
            has_open_jobs: false,
            jobs_in_cycles: BTreeMap::new(),
        };
        manager.follow(roster);
        manager
    }

    pub fn with_thresholds(mut self, thresholds: Thresholds) -> Self {
        self.table.folds.thresholds = thresholds;
        self
    }

    pub fn epoch(&self) -> Position {
        self.epoch
    }

    /// Takes in the roster as it now stands.
    pub fn follow(&mut self, roster: &Roster) {
        let has_ended = |_: &_, link: &mut Link| roster.member_with(link.registration).is_none();
        for (member, link) in self.links.extract_if(.., has_ended) {
            self.absences.begin(member, link.registration);
            self.table.evict(member);
            self.reports.forget(member);
            self.table.decisions.retain(|it| it.party.member != member);
            self.deferred.retain(|it| it.0 != member);
            self.conditional.evict(member);
        }
        for (member, registration) in roster.registrations() {
            self.links.entry(member).or_insert_with(|| Link {
                registration,
                channel: Channel::default(),
                applied: Position::default(),
                // One that registered in this epoch has never heard from another manager.
                undeclared_ticks: (registration.0 < self.epoch).then_some(0),
                must_tell: false,
                is_in_the_way: false,
                tables: Progress::default(),
                unanswered_ticks: 0,
                lost_ticks: 0,
                is_evicting: false,
            });
        }
        self.start_deferred(None);
    }

    /// Takes in a release that the log holds. The member's own would come only after it has applied
    /// that far, and is not needed if this one's news is there by then.
    pub fn release(&mut self, registration: Registration, release: &LockRelease) {
        let holder = self.links.iter_mut().find(|it| it.1.registration == registration);
        let Some((&member, link)) = holder else { return };
        self.table.release(member, release);
        // No client waits for the end of a turn, whose owner has no process.
        if release.owner.pid != 0 {
            link.channel.send(ToProxy::Released(release.clone()));
        }
    }

    pub fn hear(&mut self, member: MemberId, note: Note) {
        let Some(link) = self.links.get_mut(&member) else { return };
        let Body::ToManager { applied, packet } = note.body else { return };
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
                self.table.declare(Party { member, owner }, holding);
            }
            ToManager::Declared => link.undeclared_ticks = None,
            // Two holders of a turn cost one abort, which is less than waiting for a dead member.
            ToManager::Acquire(request)
                if request.locks.iter().all(|it| it.mode == LockMode::Turn) =>
            {
                self.table.acquire(member, request);
            }
            ToManager::Acquire(request) if is_conditional(&request) => {
                return self.conditional.add(self.last_applied(), member, request);
            }
            ToManager::Acquire(mut request) => {
                let lost = lost_registration(&request).filter(|&it| it != link.registration);
                if lost.is_some_and(|it| !self.absences.has_missed_none_since(member, it)) {
                    request.locks.clear();
                }
                self.deferred.push((member, request));
            }
            ToManager::Release(release) => {
                self.deferred.retain(|(from, it)| {
                    (*from, it.owner) != (member, release.owner)
                        || !release.covers(it.scope, it.number)
                });
                self.conditional.withdraw(member, &release);
                self.table.release(member, &release);
            }
            ToManager::Return(unused) => self.table.give_back(member, &unused),
            ToManager::TablesTaken(ticket) => {
                link.tables.note_answer(ticket);
                link.unanswered_ticks = 0;
            }
            ToManager::Lend(owner, pid) => self.table.lend(Party { member, owner }, pid),
            ToManager::Fold(owner, folding) => self.table.fold(Party { member, owner }, folding),
            ToManager::Confirm => link.channel.send(ToProxy::Confirmed),
            ToManager::List => {
                let rows: Vec<_> = self.table.list().take(LISTING_ROWS_MAX).collect();
                for part in rows.chunks(LISTING_PART_ROWS) {
                    link.channel.send(ToProxy::Listed(part.to_vec()));
                }
                link.channel.send(ToProxy::Confirmed);
            }
            ToManager::Waits(probe, waits) => {
                let graph = self.reports.add(&self.table, member, probe, waits);
                graph.into_iter().for_each(|graph| self.break_cycles(graph));
            }
        }
        self.start_deferred(None);
    }

    fn start_deferred(&mut self, certifier: Option<&Certifier>) {
        if self.links.values().all(|link| link.undeclared_ticks.is_none()) {
            if !std::mem::replace(&mut self.has_opened, true) {
                self.table.releases.record_all();
            }
            let behind_eviction = self.parties_behind_eviction();
            let is_due = |(member, request): &mut (_, LockRequest)| match request.policy {
                _ if behind_eviction.contains(&Party { member: *member, owner: request.owner }) => {
                    false
                }
                WaitPolicy::FirstFree { seen } => seen <= self.certified,
                WaitPolicy::SkipUnseen { .. } => certifier.is_some(),
                _ => true,
            };
            for (member, request) in self.deferred.extract_if(.., is_due) {
                match (request.policy, certifier) {
                    (WaitPolicy::SkipUnseen { seen, .. }, Some(certifier)) => {
                        let is_unseen = |claim| certifier.last_rival(claim, seen) > Some(seen);
                        self.table
                            .acquire_unless(member, request, |it| claims_of(it).any(is_unseen));
                    }
                    _ => self.table.acquire(member, request),
                }
            }
        }
    }

    /// Those whose deferred requests would not wait for a lock of a member that is lost. That member may have told
    /// its client that the lock is free, so they wait for its eviction.
    fn parties_behind_eviction(&self) -> Vec<Party> {
        let lost = self.links.iter().filter(|(_, link)| link.is_evicting || link.lost_ticks > 0);
        let behind = lost.flat_map(|(&lost, _)| {
            self.deferred.iter().filter_map(move |(member, request)| {
                let party = Party { member: *member, owner: request.owner };
                let waits = matches!(
                    request.policy,
                    WaitPolicy::Block | WaitPolicy::WhileFree { waited_for: 1.. }
                );
                (!waits && self.table.is_kept_out_by(lost, party, request)).then_some(party)
            })
        });
        behind.collect()
    }

    /// The last position that any member is known to have applied.
    fn last_applied(&self) -> Position {
        self.links.values().map(|it| it.applied).max().unwrap_or_default()
    }

    /// Whether to take a read index now. [`date_releases`](Self::date_releases) must then follow.
    pub fn wants_read_index(&mut self) -> bool {
        self.table.releases.close_round()
    }

    /// The log has been read up to that index, and this is its last commit.
    pub fn date_releases(&mut self, last_commit: Position) {
        self.table.releases.date(last_commit);
    }

    /// Takes in the log's indexes before a tick. A majority commits, so no one member can stall it.
    pub fn see_log(&mut self, commit_index: u64, last_index: u64) {
        let has_moved = std::mem::replace(&mut self.commit_index, commit_index) != commit_index;
        self.table.is_log_stalled = commit_index < last_index && !has_moved;
    }

    /// Takes in, before a tick, whether this member leads. Returns whether it is to ask for the lead.
    pub fn see_lead(&mut self, is_leader: bool) -> bool {
        self.screener.tick(is_leader);
        self.screener.wants_lead()
    }

    /// Returns the evictions to propose. `hears_majority` says whether one has spoken just now.
    pub fn tick(
        &mut self,
        health: impl Fn(MemberId) -> Health,
        hears_majority: bool,
    ) -> Vec<RosterCommand> {
        self.ticks = self.ticks.wrapping_add(1);
        self.table.expire_turns();
        if self.ticks.is_multiple_of(PROBE_TICKS) {
            self.probe();
            self.tell_blockers();
        }
        for link in self.links.values_mut() {
            link.channel.tick();
            link.undeclared_ticks = link.undeclared_ticks.map(|ticks| ticks + 1);
            link.must_tell = link.undeclared_ticks > Some(1);
            link.unanswered_ticks =
                if link.tables.owes_answer() { link.unanswered_ticks + 1 } else { 0 };
        }
        self.update_allowance(&health);
        let mut evictions = Vec::new();
        for (&member, link) in &mut self.links {
            let health = health(member);
            let is_lost = health == Health::Down
                || health == Health::Stalled && link.is_in_the_way
                || link.debts().iter().any(|&(ticks, max)| ticks > max + self.allowance_ticks);
            link.lost_ticks = if is_lost { link.lost_ticks + 1 } else { 0 };
            let is_sure = link.lost_ticks > if hears_majority { 0 } else { DOUBT_TICKS };
            if is_sure && !std::mem::replace(&mut link.is_evicting, true) {
                let (registration, epoch) = (link.registration, self.epoch);
                evictions.push(RosterCommand::Evict { registration, epoch });
            }
        }
        evictions
    }

    /// A member is slow only in comparison with most of those that are up. The allowance falls a tick
    /// at a time, so that the first answer to a far manager does not doom those that are just behind it.
    fn update_allowance(&mut self, health: impl Fn(MemberId) -> Health) {
        let up = self.links.iter().filter(|(member, _)| health(**member) == Health::Up);
        let mut owed: Vec<_> = up.filter_map(|(_, it)| Some(it.debts().iter().max()?.0)).collect();
        owed.sort_unstable();
        let by_majority = owed.get(owed.len() / 2).copied().unwrap_or(0);
        let needed = by_majority.saturating_mul(2).min(ALLOWANCE_TICKS_MAX);
        self.allowance_ticks = needed.max(self.allowance_ticks.saturating_sub(1));
    }

    /// Tells each member whose locks another wants, so that it steps aside sooner if it is slow.
    fn tell_blockers(&mut self) {
        let blockers = self.table.take_members_in_the_way();
        for (member, link) in &mut self.links {
            link.is_in_the_way = blockers.contains(member);
            if link.is_in_the_way {
                link.channel.send(ToProxy::Wanted);
            }
        }
    }

    /// Asks each member for its waits, if a job is open or anybody has been waiting since the last call.
    fn probe(&mut self) {
        let waits_then = std::mem::replace(&mut self.waits_at_probe, self.table.waits());
        if self.table.waiters_since(waits_then).next().is_none() && !self.has_open_jobs {
            self.reports = Reports::default();
            return;
        }
        self.reports.expect(self.ticks.into(), &self.table);
        self.break_cycles(Graph::new(self.table.waits()));
        for link in self.links.values_mut() {
            link.channel.send(ToProxy::Probe(self.ticks.into()));
        }
    }

    fn break_cycles(&mut self, mut graph: Graph) {
        graph.break_all_cycles(&mut self.table);
        self.break_cycle_of_jobs(&graph);
        for Party { member, owner } in graph.passes {
            if let Some(link) = self.links.get_mut(&member) {
                link.channel.send(ToProxy::LetPass(owner.pid));
            }
        }
    }

    /// Names one victim at most, since its end may be all that the other jobs need.
    fn break_cycle_of_jobs(&mut self, graph: &Graph) {
        let now = self.ticks;
        self.jobs_in_cycles.retain(|_, (_, last)| now.wrapping_sub(*last) <= JOB_CYCLE_GAP_TICKS);
        for (job, key) in graph.jobs_in_cycles(&self.table) {
            let (first, last) = self.jobs_in_cycles.entry(job).or_insert((now, now));
            *last = now;
            if now.wrapping_sub(*first) >= JOB_CYCLE_TICKS
                && let Some(link) = self.links.get_mut(&job.member)
            {
                link.channel.send(ToProxy::AbortJob(key));
                return self.jobs_in_cycles.clear();
            }
        }
    }

    /// Passes on the notes that are due, and returns the switch to propose. `screen` gives this
    /// member's screen, which was new when this manager was.
    pub fn flush<S: DerefMut<Target = Screen>>(
        &mut self,
        log: &Log,
        screen: impl FnMut() -> S,
        mut send: impl FnMut(MemberId, Note),
    ) -> Option<ScreeningSwitch> {
        let certifier = log.certifier;
        (self.certified, self.has_open_jobs) = (certifier.position(), certifier.has_open_jobs());
        self.start_deferred(Some(certifier));
        while let Some(party) = self.table.unchecked.pop() {
            Graph::new(u64::MAX).break_cycles_through(&mut self.table, party);
        }
        // These come last, so that no other request meets a lock that is taken back below.
        if self.has_opened {
            self.conditional.offer_due(&mut self.table, certifier);
        }
        // Until all have declared, nothing is stamped, since the screen would miss some holders.
        let update = || self.screener.update(self.epoch, &mut self.table, log, screen);
        let switch = self.has_opened.then(update).flatten();
        // A member may have applied a commit, and released its locks, before it is certified here.
        let latest = self.last_applied().max(certifier.position());
        if self.table.everywhere.has_locks() {
            self.absences.note_table_lock(|member| self.links.contains_key(member));
        }
        for mut decision in std::mem::take(&mut self.table.decisions) {
            let is_due = decision.is_screened() && self.all_have_answered(&decision);
            let released = is_due.then(|| self.last_release(&decision)).flatten();
            let is_visible = |it| it <= self.links[&decision.party.member].applied;
            let released = match released {
                // The commit that it would wait for may be one that makes it needless.
                _ if is_conditional(&decision.request) && !released.is_some_and(is_visible) => {
                    let LockRequest { owner, scope, number, .. } = decision.request;
                    let (requests, is_barrier) = (number..=number, false);
                    let release = LockRelease { owner, scope, requests, is_barrier };
                    self.table.release(decision.party.member, &release);
                    decision.outcome = Ok(Vec::new());
                    Position::default()
                }
                Some(released) => released,
                None => {
                    self.table.decisions.push(decision);
                    continue;
                }
            };
            let Decision { party, request, has_waited, outcome, .. } = decision;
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
                    let after = after.fold(released, Position::max);
                    ToProxy::Granted { owner, number, granted, has_waited, after, released }
                }
                Err(cycle) => ToProxy::Deadlock { owner, number, cycle },
            });
        }
        for (&member, link) in &mut self.links {
            let (epoch, registration) = (self.epoch, link.registration);
            if std::mem::take(&mut link.must_tell)
                && let Some(manager) = certifier.roster().epoch().map(|it| it.manager)
            {
                send(member, Note { epoch, registration, body: Body::NewManager(manager) });
            }
            // Until all have declared, the list may lack a request that is still held.
            if self.has_opened {
                self.table.everywhere.tell(&mut link.tables, &mut link.channel);
            }
            while let Some(packet) = link.channel.next_packet() {
                send(member, Note { epoch, registration, body: Body::ToProxy(packet) });
            }
        }
        switch
    }

    /// Whether every member has answered a request that concerns them all.
    fn all_have_answered(&self, decision: &Decision) -> bool {
        !self
            .links
            .values()
            .any(|link| self.table.everywhere.awaits(&link.tables, &decision.request))
    }

    /// A position that covers all that was acknowledged before the granted locks were last
    /// released. The grant must wait while there is none.
    fn last_release(
        &self,
        Decision { party, request, outcome, .. }: &Decision,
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
    // Nor are those of any job that the member has applied looked up.
    let last_job = certifier.last_job().min(applied);
    let last = |claim| Some(certifier.last_rival(claim, applied)?.max(last_job));
    let (row, reference) = (lock.key, || keys::reference(lock.key));
    match lock.mode.without_write() {
        LockMode::FOR_KEY_SHARE => last(Claim::shared(reference())),
        LockMode::FOR_SHARE | LockMode::AllRows(Sharing::Shared) => last(Claim::shared(row)),
        LockMode::FOR_NO_KEY_UPDATE | LockMode::Turn => last(Claim::exclusive(row)),
        // Every release that conflicts with these is dated.
        LockMode::Table(mode, TablePurpose::Hold) if mode <= TableMode::RowExclusive => {
            Some(Position::default())
        }
        LockMode::FOR_UPDATE => {
            Some(last(Claim::exclusive(row))?.max(last(Claim::exclusive(reference()))?))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use interlock_certifier::{Screening, ScreeningState};
    use interlock_link::{LockAnswer, LockScope, WaitPolicy};
    use interlock_writeset::{HeldLocks, Key, LockOwner, WriteSet};

    use super::*;
    use crate::Proxy;
    use crate::protocol::LocalWait;

    const MEMBER: MemberId = MemberId(1);

    /// Flushes with screening on, and no write set under way.
    fn flush(
        manager: &mut Manager,
        certifier: &Certifier,
        send: impl FnMut(MemberId, Note),
    ) -> Option<ScreeningSwitch> {
        let screening = Screening { state: ScreeningState::On, since: manager.epoch };
        let log =
            Log { certifier, screening, last_entry: <_>::default(), jobs_behind_readers: &[] };
        SCREEN.with(|screen| manager.flush(&log, || screen.borrow_mut(), send))
    }

    thread_local!(static SCREEN: RefCell<Screen> = RefCell::default());

    /// Passes notes both ways until there are none, and returns the answers.
    fn exchange(proxy: &mut Proxy<()>, manager: &mut Manager, log: &Certifier) -> Vec<LockAnswer> {
        flush(manager, log, |_, note| proxy.hear(note));
        while let Some((_, note)) = proxy.next_note() {
            manager.hear(MEMBER, note);
            flush(manager, log, |_, note| proxy.hear(note));
        }
        proxy.take_answers().into_iter().map(|((), answer)| answer).collect()
    }

    /// The manager may be behind, so what it has certified is not enough.
    #[test]
    fn a_grant_waits_for_all_that_was_acknowledged_before_the_last_release() {
        for mode in [
            LockMode::Advisory(Sharing::Exclusive),
            LockMode::FOR_UPDATE,
            LockMode::WRITE_KEY,
            LockMode::TableQueue,
        ] {
            let (mut log, mut proxy) = (Certifier::default(), Proxy::new(MEMBER, 1));
            log.change_roster(MEMBER, RosterCommand::Register { life: 1 });
            let registration = log.roster().registration_of(MEMBER, 1).unwrap();
            log.change_roster(MEMBER, RosterCommand::TakeOver { registration, from: None });
            proxy.follow(log.roster());
            proxy.set_applied(log.position());
            let mut manager = Manager::new(log.position(), log.roster());
            let (scope, policy) = (LockScope::Transaction, WaitPolicy::Block);
            let [first, next] = [1, 2].map(|pid| LockOwner { pid, serial: 1 });
            for owner in [first, next] {
                let locks = vec![Lock { key: Key::from_hash(2), mode }];
                proxy.acquire(LockRequest::new(owner, 1, scope, policy, locks), ());
            }
            let mut answers = exchange(&mut proxy, &mut manager, &log);
            assert!(manager.wants_read_index());
            manager.date_releases(log.position());
            answers.extend(exchange(&mut proxy, &mut manager, &log));
            assert_eq!(answers.len(), 1);

            proxy.release(LockRelease { owner: first, scope, requests: 1..=1, is_barrier: true });
            assert_eq!(exchange(&mut proxy, &mut manager, &log), []);
            assert!(manager.wants_read_index());
            manager.date_releases(Position(9));
            assert_eq!(exchange(&mut proxy, &mut manager, &log), []);
            proxy.set_applied(Position(9));
            assert!(matches!(proxy.take_answers()[..], [((), LockAnswer::Granted(_))]));
        }
    }

    /// A manager, and a proxy whose first owner holds a row.
    fn holding_a_row() -> (Proxy<()>, Manager, Certifier, HeldLocks) {
        let (mut log, mut proxy) = (Certifier::default(), Proxy::new(MEMBER, 1));
        log.change_roster(MEMBER, RosterCommand::Register { life: 1 });
        let registration = log.roster().registration_of(MEMBER, 1).unwrap();
        log.change_roster(MEMBER, RosterCommand::TakeOver { registration, from: None });
        proxy.follow(log.roster());
        proxy.set_applied(log.position());
        let mut manager = Manager::new(log.position(), log.roster());
        exchange(&mut proxy, &mut manager, &log);
        assert!(manager.wants_read_index());
        manager.date_releases(log.position());
        let locks = vec![Lock { key: Key::from_hash(2), mode: LockMode::FOR_UPDATE }];
        let (owner, scope, policy) = (owner(1), LockScope::Transaction, WaitPolicy::Block);
        proxy.acquire(LockRequest::new(owner, 1, scope, policy, locks), ());
        assert!(matches!(exchange(&mut proxy, &mut manager, &log)[..], [LockAnswer::Granted(_)]));
        let (has_advisory_locks, guards_work) = (false, true);
        let held =
            HeldLocks { registration, owner, last_request: 1, has_advisory_locks, guards_work };
        (proxy, manager, log, held)
    }

    #[test]
    fn a_release_needs_no_message_once_the_manager_has_told_of_reading_it() {
        let (mut proxy, mut manager, log, held) = holding_a_row();
        let release = LockRelease::of_write_set(&held, true);
        manager.release(held.registration, &release);
        assert!(!proxy.is_confirmed(&release));

        exchange(&mut proxy, &mut manager, &log);
        assert!(proxy.is_confirmed(&release));
        proxy.release(release);
        assert!(proxy.next_note().is_none() && !proxy.knows(held.owner));
        assert_eq!(manager.table.list().count(), 0);
    }

    #[test]
    fn locks_whose_declaration_comes_after_their_commit_are_still_released() {
        let (mut proxy, mut manager, log, held) = holding_a_row();
        let inherited = HeldLocks { owner: owner(2), ..held };
        proxy.pass_on(&held, inherited.owner, inherited.last_request).unwrap();
        let release = LockRelease::of_write_set(&inherited, true);
        manager.release(held.registration, &release);
        exchange(&mut proxy, &mut manager, &log);
        assert_eq!(manager.table.list().count(), 1);

        assert!(!proxy.is_confirmed(&release));
        proxy.release(release);
        exchange(&mut proxy, &mut manager, &log);
        assert_eq!(manager.table.list().count(), 0);
    }

    /// Asks for the row with this key, on the condition that row 4 is unchanged since `seen`. Says whether
    /// that is granted, if it is answered.
    fn offer(
        it: &mut (Proxy<()>, Manager, Certifier, HeldLocks),
        key: u64,
        seen: Position,
    ) -> Option<bool> {
        let (proxy, manager, log, _) = it;
        let locks = vec![Lock { key: Key::from_hash(key), mode: LockMode::WRITE_NO_KEY }];
        let (scope, policy) = (LockScope::Transaction, WaitPolicy::IfUnchanged { seen });
        let request = LockRequest::new(owner(2), 1, scope, policy, locks);
        proxy
            .acquire(LockRequest { checks: vec![Claim::shared(Key::from_hash(4))], ..request }, ());
        let is_whole = |it| matches!(it, LockAnswer::Granted(grant) if !grant.granted.is_empty());
        exchange(proxy, manager, log).pop().map(is_whole)
    }

    fn commit_row_4(log: &mut Certifier) {
        let claims = vec![Claim::exclusive(Key::from_hash(4))];
        log.certify(&WriteSet { snapshot: log.position(), claims, ..WriteSet::default() });
    }

    #[test]
    fn a_conditional_request_gets_only_a_free_row_and_only_if_its_checks_hold() {
        let mut stage = holding_a_row();
        let seen = stage.2.position();
        assert_eq!(offer(&mut stage, 2, seen), Some(false));

        commit_row_4(&mut stage.2);
        assert_eq!(offer(&mut stage, 6, seen), Some(false));
        assert_eq!(stage.1.table.list().count(), 1);

        let seen = stage.2.position();
        assert_eq!(offer(&mut stage, 6, seen), Some(true));
    }

    #[test]
    fn a_conditional_request_waits_for_the_commits_that_a_member_has_applied() {
        let mut stage = holding_a_row();
        let seen = stage.2.position();
        stage.0.set_applied(seen.next());
        assert_eq!(offer(&mut stage, 6, seen), None);

        let (mut proxy, mut manager, mut log, _) = stage;
        commit_row_4(&mut log);
        let answers = exchange(&mut proxy, &mut manager, &log);
        assert!(matches!(&answers[..], [LockAnswer::Granted(it)] if it.granted.is_empty()));
    }

    #[test]
    fn a_conditional_request_holds_nothing_while_its_grant_would_have_to_wait() {
        let mut stage = holding_a_row();
        let seen = stage.2.position();
        stage.0.release(LockRelease::of_write_set(&stage.3, false));
        assert_eq!(offer(&mut stage, 2, seen), Some(false));
        assert_eq!(stage.1.table.list().count(), 0);

        assert!(stage.1.wants_read_index());
        stage.1.date_releases(seen.next());
        assert_eq!(offer(&mut stage, 2, seen), Some(false));
        assert_eq!(stage.1.table.list().count(), 0);
    }

    /// At which tick member 1 first evicts member 2.
    fn first_eviction(health: Health, hears_majority: bool) -> Option<u32> {
        let mut certifier = Certifier::default();
        certifier.change_roster(MemberId(2), RosterCommand::Register { life: 1 });
        let mut manager = Manager::new(Position(0), certifier.roster());
        (0..1000).find(|_| !manager.tick(|_| health, hears_majority).is_empty())
    }

    #[test]
    fn a_manager_that_hears_no_majority_doubts_itself_first() {
        assert_eq!(first_eviction(Health::Down, true), Some(0));
        assert_eq!(first_eviction(Health::Down, false), Some(DOUBT_TICKS));
    }

    /// Members 1 to 3 declare their locks to a new manager at these ticks. When is the first evicted?
    fn first_eviction_for_lateness(declared_at: [u32; 3]) -> Option<u32> {
        let (mut log, members) = (Certifier::default(), [1, 2, 3].map(MemberId));
        for member in members {
            log.change_roster(member, RosterCommand::Register { life: 1 });
        }
        let mut manager = Manager::new(log.position().next(), log.roster());
        (0..1000).find(|&tick| {
            for (member, _) in members.into_iter().zip(declared_at).filter(|it| it.1 == tick) {
                manager.take(member, ToManager::Declared);
            }
            !manager.tick(|_| Health::Up, true).is_empty()
        })
    }

    #[test]
    fn a_member_is_evicted_for_being_late_only_if_the_majority_is_not() {
        for round_trip in 0..200 {
            assert_eq!(first_eviction_for_lateness([0, round_trip, round_trip + 5]), None);
        }
        assert_eq!(first_eviction_for_lateness([0, 1, 36]), Some(DECLARATION_TICKS_MAX));
        let longest = DECLARATION_TICKS_MAX + ALLOWANCE_TICKS_MAX;
        assert_eq!(first_eviction_for_lateness([0, 999, 999]), Some(longest));
    }

    #[test]
    fn a_stalled_member_keeps_locks_that_nobody_wants() {
        assert_eq!(first_eviction(Health::Stalled, true), None);
    }

    fn start() -> (Manager, Certifier) {
        let mut certifier = Certifier::default();
        certifier.change_roster(MEMBER, RosterCommand::Register { life: 1 });
        (Manager::new(certifier.position(), certifier.roster()), certifier)
    }

    fn owner(pid: i32) -> LockOwner {
        LockOwner { pid, serial: 1 }
    }

    fn ask(manager: &mut Manager, pid: i32, policy: WaitPolicy) {
        let locks = vec![Lock { key: Key::from_hash(2), mode: LockMode::FOR_UPDATE }];
        let (owner, scope) = (owner(pid), LockScope::Transaction);
        let request = LockRequest::new(owner, 1, scope, policy, locks);
        manager.take(MEMBER, ToManager::Acquire(request));
    }

    #[test]
    fn a_request_that_would_skip_the_lock_of_a_lost_member_waits_for_its_eviction() {
        const LOST: MemberId = MemberId(2);
        let (_, mut certifier) = start();
        let registration = certifier.roster().registration_of(MEMBER, 1).unwrap();
        certifier.change_roster(MEMBER, RosterCommand::TakeOver { registration, from: None });
        let mut manager = Manager::new(certifier.position(), certifier.roster());
        certifier.change_roster(LOST, RosterCommand::Register { life: 1 });
        manager.follow(certifier.roster());
        manager.take(MEMBER, ToManager::Declared);
        let skip = |manager: &mut Manager, member, pid, row| {
            let locks = vec![Lock { key: Key::from_hash(row), mode: LockMode::FOR_UPDATE }];
            let (scope, policy) = (LockScope::Transaction, WaitPolicy::Skip { granted_max: 1 });
            manager.take(
                member,
                ToManager::Acquire(LockRequest::new(owner(pid), 1, scope, policy, locks)),
            );
        };
        let granted = |manager: &mut Manager| -> Vec<_> {
            manager.table.decisions.drain(..).map(|it| it.granted().count()).collect()
        };
        skip(&mut manager, LOST, 1, 2);
        skip(&mut manager, MEMBER, 2, 2);
        assert_eq!(granted(&mut manager), [1, 0]);

        let evictions = manager.tick(|it| if it == LOST { Health::Down } else { Health::Up }, true);
        skip(&mut manager, MEMBER, 3, 2);
        skip(&mut manager, MEMBER, 4, 4);
        skip(&mut manager, MEMBER, 5, 4);
        assert_eq!(granted(&mut manager), [1, 0], "other rows are answered for at once");

        for eviction in evictions {
            certifier.change_roster(MEMBER, eviction);
        }
        manager.follow(certifier.roster());
        assert_eq!(granted(&mut manager), [1]);
    }

    #[test]
    fn screening_stays_on_while_a_row_is_held_however_long_another_member_leads() {
        let (mut manager, certifier) = start();
        ask(&mut manager, 1, WaitPolicy::Block);
        for _ in 0..1000 {
            manager.see_lead(false);
            assert_eq!(flush(&mut manager, &certifier, |_, _| {}), None);
        }
    }

    #[test]
    fn a_search_for_a_free_lock_waits_for_the_commits_that_its_owner_has_seen() {
        let (mut manager, mut certifier) = start();
        ask(&mut manager, 1, WaitPolicy::FirstFree { seen: Position(certifier.position().0 + 1) });
        flush(&mut manager, &certifier, |_, _| {});
        assert_eq!(manager.table.list().count(), 0);

        certifier.change_roster(MemberId(2), RosterCommand::Register { life: 1 });
        flush(&mut manager, &certifier, |_, _| {});
        assert_eq!(manager.table.list().count(), 1);
    }

    /// Jobs 2 and 3 have the workers `n1` and `n2`, of which the first waits for a reader that
    /// waits for the other job. Job 1 only waits for the end of job 2.
    #[test]
    fn a_job_that_waits_behind_a_deadlock_is_not_its_victim() {
        let (mut manager, _) = start();
        let key = |job: i32| Key::from_hash(2 * job as u64);
        for job in 1..=3 {
            let locks = vec![Lock { key: key(job), mode: LockMode::Job(Sharing::Exclusive) }];
            let (owner, scope, policy) = (owner(job), LockScope::Transaction, WaitPolicy::Block);
            let request = LockRequest::new(owner, 1, scope, policy, locks);
            manager.take(MEMBER, ToManager::Acquire(request));
        }
        let mut graph = Graph::new(0);
        let mut add = |wait| graph.add(&manager.table, MEMBER, wait);
        for worker in [21, 22, 31, 32] {
            add(LocalWait::Worker { key: key(worker / 10), worker: owner(worker) });
        }
        for (waiter, blocker) in [(21, 8), (8, 32), (31, 9), (9, 22)] {
            add(LocalWait::Backend { waiter: owner(waiter), blocker: owner(blocker) });
        }
        for worker in [21, 22] {
            add(LocalWait::Behind { key: key(1), worker: owner(worker) });
        }
        let victims = graph.jobs_in_cycles(&manager.table).into_iter().map(|it| it.1);
        assert_eq!(victims.collect::<Vec<_>>(), [key(2), key(3)]);
    }

    #[test]
    fn the_log_is_stalled_only_while_it_has_entries_and_commits_none() {
        let (mut manager, _) = start();
        let stalls = [(5, 5), (5, 5), (5, 7), (7, 9), (7, 9), (9, 9)].map(|(commit, last)| {
            manager.see_log(commit, last);
            manager.table.is_log_stalled
        });
        assert_eq!(stalls, [false, false, true, false, true, false]);
    }

    #[test]
    fn a_deadlock_is_found_by_a_report_that_comes_after_the_next_probe() {
        let (mut manager, _) = start();
        [1, 2].into_iter().for_each(|pid| ask(&mut manager, pid, WaitPolicy::Block));
        (0..4 * PROBE_TICKS).for_each(|_| drop(manager.tick(|_| Health::Up, true)));
        let wait = LocalWait::Backend { waiter: owner(1), blocker: owner(2) };
        manager.take(MEMBER, ToManager::Waits((2 * PROBE_TICKS).into(), vec![wait]));
        assert!(manager.table.decisions.last().is_some_and(|it| it.outcome.is_err()));
    }

    /// Two owners take so many rows each, and the manager changes. Returns which of the next requests are
    /// granted: each owner's for a further row, and a third's for a free row and for the first owner's first.
    fn grants_after_take_over(rows: [u64; 2]) -> [bool; 4] {
        let (proxy, manager, mut log, held) = holding_a_row();
        // A transaction's locks are folded from 128 on, and a member keeps 2,048 keys.
        let thresholds = Thresholds { halvings: 10 };
        let mut proxy = proxy.with_thresholds(thresholds);
        let (mut manager, mut number) = (manager.with_thresholds(thresholds), 0);
        let mut ask = |proxy: &mut Proxy<()>, manager: &mut Manager, log: &_, pid, row: u64| {
            number += 1;
            let locks = vec![Lock { key: Key::from_hash(2 * row), mode: LockMode::UNIQUE_VALUE }];
            let (scope, policy) = (LockScope::Transaction, WaitPolicy::Block);
            let request = LockRequest::new(owner(pid), number, scope, policy, locks);
            proxy.acquire(LockRequest { table: Some(Key::from_hash(1 << 40)), ..request }, ());
            matches!(exchange(proxy, manager, log)[..], [LockAnswer::Granted(_)])
        };
        for (pid, first, count) in [(2, 10_000, rows[0]), (3, 20_000, rows[1])] {
            assert!((first..first + count).all(|row| ask(
                &mut proxy,
                &mut manager,
                &log,
                pid,
                row
            )));
        }
        let (registration, from) = (held.registration, log.roster().epoch());
        log.change_roster(MEMBER, RosterCommand::TakeOver { registration, from });
        proxy.follow(log.roster());
        proxy.set_applied(log.position());
        SCREEN.take();
        let mut manager = Manager::new(log.position(), log.roster()).with_thresholds(thresholds);
        exchange(&mut proxy, &mut manager, &log);
        assert!(manager.wants_read_index());
        manager.date_releases(log.position());
        [(2, 19_999), (3, 29_999), (4, 39_999), (5, 10_000)]
            .map(|(pid, row)| ask(&mut proxy, &mut manager, &log, pid, row))
    }

    #[test]
    fn under_a_new_manager_a_fold_keeps_out_just_whom_it_did() {
        assert_eq!(grants_after_take_over([900, 900]), [true, true, true, false]);
    }

    #[test]
    fn under_a_new_manager_loads_that_are_too_large_for_their_member_take_turns() {
        assert_eq!(grants_after_take_over([1_900, 1_500]), [true, false, false, false]);
    }
}
