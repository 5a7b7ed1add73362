//! The requests for table locks that concern every member.
//!
//! The manager sends each to all members, and grants it once they have answered. A member's *deputy* holds
//! the locks in its PostgreSQL. The transactions there that are in a request's way, or that wait for the
//! deputy, enter the group's table through *stand-ins*, so waits and deadlocks need no code of their own.

use std::collections::{BTreeMap, BTreeSet};

use interlock_link::{
    LocalTransaction, Lock, LockMode, LockRelease, LockRequest, LockScope, TableMode, TablePurpose,
    TableRequest, WaitPolicy, ticket,
};
use interlock_writeset::{Key, LockOwner};

use crate::channel::Channel;
use crate::protocol::{Holding, LocalWait, ToManager, ToProxy};
use crate::table::Party;

/// The manager's list, by ticket.
#[derive(Default)]
pub struct Requests {
    all: BTreeMap<Key, TableRequest>,
    version: u64,
}

/// What one member knows of that list.
#[derive(Default)]
pub struct Progress {
    /// The version that it has been told.
    version: Option<u64>,
    /// Whether it has answered each request.
    told: BTreeMap<Key, bool>,
}

/// The mode in which a lock concerns every member, if it does.
fn mode_everywhere(lock: Lock) -> Option<TableMode> {
    match lock.mode {
        LockMode::Table(mode, TablePurpose::Hold) | LockMode::Table(mode, TablePurpose::Survey)
            if mode >= TableMode::Share =>
        {
            Some(mode)
        }
        _ => None,
    }
}

impl Requests {
    /// A party's request has got these locks.
    pub fn add(&mut self, Party { member, owner }: Party, number: u64, locks: &[Lock]) {
        let tables = locks.iter().filter_map(|&it| Some((it.key, mode_everywhere(it)?)));
        let tables: Vec<_> = tables.collect();
        if !tables.is_empty() {
            let is_survey = matches!(locks[0].mode, LockMode::Table(_, TablePurpose::Survey));
            let ticket = ticket(owner, number);
            self.all.insert(ticket, TableRequest { ticket, member, owner, is_survey, tables });
            self.version += 1;
        }
    }

    /// That request has released this lock, and so all of its locks.
    pub fn remove(&mut self, party: Party, number: u64, lock: Lock) {
        if mode_everywhere(lock).is_some()
            && self.all.remove(&ticket(party.owner, number)).is_some()
        {
            self.version += 1;
        }
    }

    /// Whether any table is closed, or about to be.
    pub fn has_locks(&self) -> bool {
        self.all.values().any(|it| !it.is_survey)
    }

    /// Whether the grant of a request must wait for this member.
    pub fn awaits(&self, member: &Progress, request: &LockRequest) -> bool {
        let ticket = || ticket(request.owner, request.number);
        !self.all.is_empty()
            && self.all.contains_key(&ticket())
            && member.told.get(&ticket()) != Some(&true)
    }

    pub fn tell(&self, member: &mut Progress, channel: &mut Channel<ToProxy>) {
        let before = member.version.replace(self.version);
        if before == Some(self.version) {
            return;
        }
        for (ticket, _) in member.told.extract_if(.., |it, _| !self.all.contains_key(it)) {
            channel.send(ToProxy::TablesReleased(ticket));
        }
        for (&ticket, request) in &self.all {
            member.told.entry(ticket).or_insert_with(|| {
                channel.send(ToProxy::TablesWanted(request.clone()));
                false
            });
        }
        if before.is_none() {
            channel.send(ToProxy::AllTablesTold);
        }
    }
}

impl Progress {
    pub fn note_answer(&mut self, ticket: Key) {
        self.told.entry(ticket).and_modify(|is_answered| *is_answered = true);
    }

    pub fn owes_answer(&self) -> bool {
        self.told.values().any(|is_answered| !is_answered)
    }
}

/// What a member has found in its PostgreSQL.
#[derive(Default)]
pub struct Findings {
    /// For each request that the deputy has carried out, by its ticket, those who are in its way.
    pub users: BTreeMap<Key, Vec<LocalTransaction>>,
    /// Those who wait for the deputy, each with the table and the mode that it wants.
    pub waiters: Vec<(LocalTransaction, Key, TableMode)>,
    /// The users that stand for jobs, each with the key that such a job holds as `Running`.
    pub jobs: Vec<(LocalTransaction, Key)>,
    /// The users that stay until another has left, each with that other.
    pub outlasting: Vec<(LocalTransaction, LocalTransaction)>,
}

/// How far a member has got with the manager's list.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Unknown,
    Told,
    /// The deputy has held all of it, and so the member may serve.
    Held,
}

/// A member's side: its list, and the stand-ins that it has entered.
#[derive(Default)]
pub struct Duties {
    requests: BTreeMap<Key, TableRequest>,
    /// Grows with each change to `requests` or `victims`, and whenever an answer is due.
    serial: u64,
    stage: Stage,
    /// The requests that only an earlier manager has told of.
    unconfirmed: BTreeSet<Key>,
    unanswered: BTreeSet<Key>,
    /// For each ticket and user, the number under which its stand-in holds that.
    users: BTreeMap<(Key, LocalTransaction), u64>,
    waiters: BTreeMap<(LocalTransaction, Key, TableMode), u64>,
    jobs: Vec<(LocalTransaction, Key)>,
    outlasting: Vec<(LocalTransaction, LocalTransaction)>,
    victims: Vec<LocalTransaction>,
    last_number: u64,
}

#[derive(Clone, Copy)]
enum Role {
    User = 1,
    Waiter = 2,
}

/// No backend has a negative process id, and a crowd has no serial.
fn stand_in(transaction: LocalTransaction, role: Role) -> LockOwner {
    LockOwner { pid: -transaction.pid, serial: u64::from(transaction.number) << 2 | role as u64 }
}

/// A stand-in for the job that holds `key` as `Running`, and the edge that ties it to that job. It takes a
/// worker's place in the graph, whether or not the job has a worker on this member.
pub(crate) fn stand_in_for_job(key: Key) -> (LockOwner, LocalWait<LockOwner>) {
    let worker = LockOwner { pid: i32::MIN, serial: key.bits() };
    (worker, LocalWait::Worker { key, worker })
}

fn declare_user((ticket, user): (Key, LocalTransaction), number: u64) -> ToManager {
    let locks = vec![Lock { key: ticket, mode: LockMode::TABLE_USER }];
    let holding =
        Holding { number, scope: LockScope::Transaction, locks, table: None, folds: Vec::new() };
    ToManager::Declare(stand_in(user, Role::User), holding)
}

fn enter_waiter((waiter, key, mode): (LocalTransaction, Key, TableMode), number: u64) -> ToManager {
    let (owner, scope) = (stand_in(waiter, Role::Waiter), LockScope::Transaction);
    let locks = vec![Lock { key, mode: LockMode::Table(mode, TablePurpose::AwaitHolders) }];
    ToManager::Acquire(LockRequest::new(owner, number, scope, WaitPolicy::Block, locks))
}

fn release(owner: LockOwner, number: u64) -> ToManager {
    let (scope, requests) = (LockScope::Transaction, number..=number);
    ToManager::Release(LockRelease { owner, scope, requests, is_barrier: false })
}

impl Duties {
    pub fn requests(&self) -> impl Iterator<Item = &TableRequest> {
        self.requests.values()
    }

    /// Changes whenever the deputy has something new to do.
    pub fn serial(&self) -> u64 {
        self.serial
    }

    /// Whether the member holds every table lock that was granted before it registered.
    pub fn is_current(&self) -> bool {
        self.stage == Stage::Held
    }

    /// The waiters that are the victims of deadlocks.
    pub fn take_victims(&mut self) -> Vec<LocalTransaction> {
        std::mem::take(&mut self.victims)
    }

    pub(crate) fn add(&mut self, request: TableRequest) {
        self.unconfirmed.remove(&request.ticket);
        self.unanswered.insert(request.ticket);
        self.requests.insert(request.ticket, request);
        self.serial += 1;
    }

    pub(crate) fn remove(&mut self, ticket: Key) {
        self.requests.remove(&ticket);
        self.unanswered.remove(&ticket);
        self.serial += 1;
        self.advance();
    }

    /// The manager has told of all its requests.
    pub(crate) fn complete(&mut self) {
        std::mem::take(&mut self.unconfirmed).into_iter().for_each(|ticket| self.remove(ticket));
        self.stage = if self.is_current() { Stage::Held } else { Stage::Told };
        self.advance();
    }

    fn advance(&mut self) {
        if self.stage == Stage::Told && self.unanswered.is_empty() {
            self.stage = Stage::Held;
        }
    }

    /// Tells a new manager. Locks may have been granted without this member unless it `has_stayed`
    /// registered.
    pub(crate) fn declare(&mut self, has_stayed: bool, channel: &mut Channel<ToManager>) {
        if !(has_stayed && self.is_current()) {
            self.stage = Stage::Unknown;
        }
        self.unconfirmed = self.requests.keys().copied().collect();
        self.unanswered.clear();
        self.waiters.clear();
        self.users.iter().for_each(|(&user, &number)| channel.send(declare_user(user, number)));
    }

    /// Brings the stand-ins into line with what the deputy has found, and then answers the manager.
    pub(crate) fn report(&mut self, found: &Findings, channel: &mut Channel<ToManager>) {
        let standing = found.users.iter().filter(|it| self.requests.contains_key(it.0));
        let users = standing.flat_map(|(&ticket, users)| users.iter().map(move |&it| (ticket, it)));
        let users: BTreeSet<_> = users.collect();
        for &user in &users {
            self.users.entry(user).or_insert_with(|| {
                self.last_number += 1;
                channel.send(declare_user(user, self.last_number));
                self.last_number
            });
        }
        for ((_, user), number) in self.users.extract_if(.., |it, _| !users.contains(it)) {
            channel.send(release(stand_in(user, Role::User), number));
        }

        self.jobs.clone_from(&found.jobs);
        self.outlasting.clone_from(&found.outlasting);

        let waiters: BTreeSet<_> = found.waiters.iter().copied().collect();
        for ((waiter, ..), number) in self.waiters.extract_if(.., |it, _| !waiters.contains(it)) {
            channel.send(release(stand_in(waiter, Role::Waiter), number));
        }
        for waiter in waiters {
            self.waiters.entry(waiter).or_insert_with(|| {
                self.last_number += 1;
                channel.send(enter_waiter(waiter, self.last_number));
                self.last_number
            });
        }

        for ticket in self.unanswered.extract_if(.., |it| found.users.contains_key(it)) {
            channel.send(ToManager::TablesTaken(ticket));
        }
        self.advance();
    }

    /// The manager has ended a wait. If that was a stand-in's, and its transaction goes on waiting, it is
    /// entered again.
    pub(crate) fn end_wait(&mut self, owner: LockOwner, number: u64, is_victim: bool) {
        let is_it = |key: &(LocalTransaction, _, _), it: &mut u64| {
            (stand_in(key.0, Role::Waiter), *it) == (owner, number)
        };
        if owner.pid < 0
            && let Some(((waiter, ..), _)) = self.waiters.extract_if(.., is_it).next()
            && is_victim
        {
            self.victims.push(waiter);
            self.serial += 1;
        }
    }

    /// The waits between the stand-ins and their jobs or backends, which `owner_of` names by their process ids.
    pub(crate) fn waits(&self, owner_of: impl Fn(i32) -> LockOwner) -> Vec<LocalWait<LockOwner>> {
        let users = self.users.keys().map(|it| (stand_in(it.1, Role::User), owner_of(it.1.pid)));
        let waiters =
            self.waiters.keys().map(|it| (owner_of(it.0.pid), stand_in(it.0, Role::Waiter)));
        let outlasting = self
            .outlasting
            .iter()
            .map(|it| (stand_in(it.0, Role::User), stand_in(it.1, Role::User)));
        let edges = users.chain(waiters).chain(outlasting);
        let edges = edges.map(|(waiter, blocker)| LocalWait::Backend { waiter, blocker });
        let jobs = self.jobs.iter().flat_map(|&(user, key)| {
            let (blocker, tie) = stand_in_for_job(key);
            [tie, LocalWait::Backend { waiter: stand_in(user, Role::User), blocker }]
        });
        edges.chain(jobs).collect()
    }
}

#[cfg(test)]
mod tests {
    use interlock_writeset::MemberId;

    use super::*;

    const PARTY: Party = Party { member: MemberId(1), owner: LockOwner { pid: 7, serial: 1 } };
    const LOCK: Lock = Lock {
        key: Key::from_hash(2),
        mode: LockMode::Table(TableMode::Share, TablePurpose::Hold),
    };

    /// Passes on to a member what the manager has to tell it.
    fn tell(requests: &Requests, progress: &mut Progress, duties: &mut Duties) {
        let (mut sender, mut receiver) = (Channel::default(), Channel::<ToManager>::default());
        requests.tell(progress, &mut sender);
        for message in sender.next_packet().into_iter().flat_map(|it| receiver.receive(it)) {
            match message {
                ToProxy::TablesWanted(request) => duties.add(request),
                ToProxy::TablesReleased(ticket) => duties.remove(ticket),
                _ => duties.complete(),
            }
        }
    }

    fn report(duties: &mut Duties, users: &[LocalTransaction]) -> Vec<ToManager> {
        let users = duties.requests().map(|it| (it.ticket, users.to_vec())).collect();
        let (mut sender, mut receiver) = (Channel::default(), Channel::<ToProxy>::default());
        duties.report(&Findings { users, ..Findings::default() }, &mut sender);
        sender.next_packet().map(|it| receiver.receive(it)).unwrap_or_default()
    }

    #[test]
    fn a_member_enters_the_users_before_it_answers_and_serves_only_then() {
        let (mut requests, mut duties) = (Requests::default(), Duties::default());
        requests.add(PARTY, 1, &[LOCK]);
        tell(&requests, &mut Progress::default(), &mut duties);
        assert!(!duties.is_current());
        let sent = report(&mut duties, &[LocalTransaction { pid: 8, number: 1 }]);
        assert!(
            matches!(sent[..], [ToManager::Declare(..), ToManager::TablesTaken(_)]),
            "{sent:?}"
        );
        assert!(duties.is_current());
        assert!(matches!(report(&mut duties, &[])[..], [ToManager::Release(_)]));
    }

    #[test]
    fn a_member_keeps_its_tables_until_a_new_manager_has_told_of_all() {
        for has_stayed in [true, false] {
            let (mut requests, mut duties) = (Requests::default(), Duties::default());
            [1, 2].into_iter().for_each(|number| requests.add(PARTY, number, &[LOCK]));
            tell(&requests, &mut Progress::default(), &mut duties);
            report(&mut duties, &[]);

            duties.declare(has_stayed, &mut Channel::default());
            assert_eq!((duties.requests().count(), duties.is_current()), (2, has_stayed));
            requests.remove(PARTY, 1, LOCK);
            tell(&requests, &mut Progress::default(), &mut duties);
            assert_eq!(report(&mut duties, &[]).len(), 1);
            assert_eq!((duties.requests().count(), duties.is_current()), (1, true));
        }
    }
}
