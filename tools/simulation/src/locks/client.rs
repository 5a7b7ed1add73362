//! A backend that locks some counters, reads them and raises them, as under READ COMMITTED. One
//! on each member writes without locks instead.

use std::time::Duration;

use interlock_changes::keys;
use interlock_link::{
    Lock, LockAnswer, LockMode, LockRefusal, LockRelease, LockRequest, LockScope, Sharing,
    WaitPolicy,
};
use interlock_locks::Proxy;
use interlock_writeset::{
    Claim, HeldLocks, Key, LockOwner, Position, Registration, Verdict, WriteSet, codec,
};

use super::member::{Command, Decided, Waiter};
use super::{LockBug, Rules};
use crate::World;

/// The first two are guarded by advisory locks, and the others by row locks.
pub const ROWS: usize = 8;
const ADVISORY_ROWS: usize = 2;

/// A transaction's changes: its name, and each row that it raises with the value that it read.
pub type Increments = (u64, Vec<(usize, u64)>);

/// What a client acts on.
pub struct Surface<'a> {
    pub world: &'a mut World,
    pub member: u64,
    pub proxy: &'a mut Proxy<Waiter>,
    pub local_holder: &'a mut Option<usize>,
    pub rows: &'a [u64; ROWS],
    pub visible: Position,
    pub rules: Rules,
}

#[derive(Debug)]
enum Step {
    Lock(Vec<Lock>, WaitPolicy),
    LocalLock,
}

#[derive(Debug, Default)]
enum State {
    #[default]
    Idle,
    Running,
    Asking(Vec<Lock>),
    HandedOff {
        name: u64,
        held: Option<HeldLocks>,
        /// Some member has read its verdict, so its locks may have passed on.
        is_decided: bool,
    },
}

#[derive(Debug, Default)]
pub struct Client {
    index: usize,
    /// Otherwise it locks one row at most, as by `SELECT ... FOR`, and writes others too.
    locks_writes: bool,
    /// The command that it has handed off, in case it must be submitted again.
    command: Vec<u8>,
    serial: u64,
    last_request: u64,
    state: State,
    busy_until: Duration,
    /// What is left of the transaction, last step first.
    steps: Vec<Step>,
    /// Each lock with the position and the value that were visible at its grant.
    granted: Vec<(Lock, Position, u64)>,
    registration: Option<Registration>,
    pub commits: u64,
}

fn row_of(key: Key) -> usize {
    (key.bits() >> 32) as usize
}

fn key_of(row: usize) -> Key {
    Key::from_hash((row as u64) << 32)
}

impl Client {
    pub fn new(index: usize, locks_writes: bool) -> Self {
        Self { index, locks_writes, serial: 1, ..Self::default() }
    }

    pub fn pid(&self) -> i32 {
        self.index as i32 + 1
    }

    fn owner(&self) -> LockOwner {
        LockOwner { pid: self.pid(), serial: self.serial }
    }

    /// The registration of the locks that it relies on.
    pub fn holds_under(&self) -> Option<Registration> {
        self.registration
            .filter(|_| !matches!(self.state, State::HandedOff { is_decided: true, .. }))
    }

    pub fn locks(&self) -> impl Iterator<Item = Lock> {
        self.granted.iter().map(|it| it.0)
    }

    pub fn wants_local_lock(&self) -> bool {
        matches!((&self.state, self.steps.last()), (State::Running, Some(Step::LocalLock)))
    }

    pub fn step(&mut self, at: &mut Surface) {
        if at.world.now() < self.busy_until {
            return;
        }
        match self.state {
            State::Idle if at.rules.is_open && !self.locks_writes => self.begin_unlocked(at),
            State::Idle if at.rules.is_open && at.world.now() >= at.rules.lockless_until => {
                self.begin(at)
            }
            State::Running => self.run(at),
            State::Asking(_) if at.rules.is_impatient && at.world.dice.below(200) == 0 => {
                at.world.tally.add("canceled waits", 1);
                self.roll_back(at);
            }
            _ => {}
        }
    }

    fn begin(&mut self, at: &mut Surface) {
        let dice = &mut at.world.dice;
        let mut rows: Vec<_> = (0..dice.within(1..=4)).map(|_| dice.below(ROWS)).collect();
        if at.rules.is_ordered {
            rows.sort_unstable();
            rows.dedup();
        }
        let mut rest = &rows[..];
        while !rest.is_empty() {
            let (some, more) = rest.split_at(dice.below(rest.len()) + 1);
            let lock = |&row: &usize| {
                let mode = match row < ADVISORY_ROWS {
                    true => dice.pick(&[
                        LockMode::Advisory(Sharing::Shared),
                        LockMode::Advisory(Sharing::Exclusive),
                    ]),
                    false => dice.pick(&[
                        LockMode::FOR_KEY_SHARE,
                        LockMode::FOR_SHARE,
                        LockMode::FOR_NO_KEY_UPDATE,
                        LockMode::FOR_UPDATE,
                    ]),
                };
                Lock { key: key_of(row), mode }
            };
            let (locks, skip) =
                (some.iter().map(lock).collect(), WaitPolicy::Skip { granted_max: 2 });
            self.steps
                .push(Step::Lock(locks, if dice.percent(20) { skip } else { WaitPolicy::Block }));
            rest = more;
        }
        if dice.percent(10) {
            let place = if at.rules.is_ordered { 0 } else { dice.below(self.steps.len() + 1) };
            self.steps.insert(place, Step::LocalLock);
        }
        self.steps.reverse();
        self.state = State::Running;
    }

    fn begin_unlocked(&mut self, at: &mut Surface) {
        if at.world.now() >= at.rules.lockless_until && at.world.dice.percent(20) {
            let row = ADVISORY_ROWS + at.world.dice.below(ROWS - ADVISORY_ROWS);
            let mode = at.world.dice.pick(&[LockMode::FOR_SHARE, LockMode::FOR_UPDATE]);
            self.steps.push(Step::Lock(vec![Lock { key: key_of(row), mode }], WaitPolicy::Block));
        }
        self.state = State::Running;
    }

    /// The claims and increments of writes without locks. Half the time they are on a row of its own.
    fn write_unlocked(&self, at: &mut Surface, increments: &mut Vec<(usize, u64)>) -> Vec<Claim> {
        let dice = &mut at.world.dice;
        if dice.percent(50) {
            return vec![Claim::exclusive(key_of(ROWS + at.member as usize))];
        }
        let row = ADVISORY_ROWS + dice.below(ROWS - ADVISORY_ROWS);
        let (key, reference) = (key_of(row), keys::reference(key_of(row)));
        if dice.percent(25) {
            return vec![Claim::shared(reference)];
        }
        if increments.iter().all(|it| it.0 != row) {
            increments.push((row, at.rows[row]));
        }
        let changes_key = dice.percent(30).then_some(reference);
        [key].into_iter().chain(changes_key).map(Claim::exclusive).collect()
    }

    fn run(&mut self, at: &mut Surface) {
        match self.steps.pop() {
            Some(Step::LocalLock) if at.local_holder.is_some() => self.steps.push(Step::LocalLock),
            Some(Step::LocalLock) => *at.local_holder = Some(self.index),
            Some(Step::Lock(locks, policy)) => {
                self.last_request += 1;
                let (owner, number, scope) =
                    (self.owner(), self.last_request, LockScope::Transaction);
                let request = LockRequest::new(owner, number, scope, policy, locks.clone());
                at.proxy.acquire(request, Some((self.index, number)));
                self.state = State::Asking(locks);
            }
            None if !self.locks_writes => self.hand_off(at),
            None if self.registration.is_some() && at.world.dice.percent(85) => self.hand_off(at),
            None => self.roll_back(at),
        }
    }

    pub fn hear(&mut self, at: &mut Surface, number: u64, answer: LockAnswer) {
        let State::Asking(locks) = &self.state else { return };
        match answer {
            _ if number != self.last_request => {}
            LockAnswer::Granted(grant)
                if self.registration.is_none_or(|it| it == grant.registration) =>
            {
                at.world.tally.add("grants after a wait", grant.has_waited.into());
                for lock in grant.granted.iter().map(|&index| locks[index as usize]) {
                    self.granted.push((lock, grant.visible, at.rows[row_of(lock.key)]));
                    self.registration = Some(grant.registration);
                }
                self.state = State::Running;
                self.busy_until = at.world.now() + at.world.dice.up_to(Duration::from_millis(6));
            }
            LockAnswer::Refused(LockRefusal::Deadlock(cycle)) => {
                assert!(!at.rules.is_ordered, "a deadlock was found where there is none: {cycle}");
                let is_local = cycle.contains("local");
                at.world
                    .tally
                    .add(if is_local { "deadlocks through local locks" } else { "deadlocks" }, 1);
                self.roll_back(at);
            }
            _ => {
                at.world.tally.add("transactions that heard of lost locks", 1);
                self.roll_back(at);
            }
        }
    }

    fn roll_back(&mut self, at: &mut Surface) {
        if at.world.dice.percent(20) {
            at.proxy.exited(self.pid());
            self.serial += 1;
        } else {
            let (owner, scope) = (self.owner(), LockScope::Transaction);
            at.proxy.release(LockRelease {
                owner,
                scope,
                requests: 0..=self.last_request,
                is_barrier: true,
            });
        }
        at.local_holder.take_if(|holder| *holder == self.index);
        self.end(at.world);
    }

    fn end(&mut self, world: &mut World) {
        (self.state, self.registration) = (State::Idle, None);
        self.steps.clear();
        self.granted.clear();
        self.busy_until = world.now() + world.dice.up_to(Duration::from_millis(150));
    }

    fn hand_off(&mut self, at: &mut Surface) {
        let (owner, last_request) = (self.owner(), self.last_request);
        let held = self.registration.map(|registration| HeldLocks {
            registration,
            owner,
            last_request,
            has_advisory_locks: false,
            guards_work: false,
        });
        if held.is_some_and(|held| !at.proxy.keep(&held)) {
            return self.roll_back(at);
        }
        let (mut increments, mut late_claims) = (Vec::new(), Vec::new());
        for &(Lock { key, mode }, visible, value) in &self.granted {
            let claims = match mode {
                LockMode::FOR_KEY_SHARE => vec![Claim::shared(keys::reference(key))],
                LockMode::FOR_SHARE | LockMode::Advisory(Sharing::Shared) => {
                    vec![Claim::shared(key)]
                }
                LockMode::FOR_UPDATE => {
                    vec![Claim::exclusive(key), Claim::exclusive(keys::reference(key))]
                }
                _ => vec![Claim::exclusive(key)],
            };
            if claims[0] == Claim::exclusive(key) && !increments.contains(&(row_of(key), value)) {
                increments.push((row_of(key), value));
            }
            late_claims.extend(claims.into_iter().map(|claim| (visible, claim)));
        }
        let name = at.world.dice.roll();
        let claims =
            if self.locks_writes { Vec::new() } else { self.write_unlocked(at, &mut increments) };
        let set = WriteSet {
            snapshot: at.visible,
            claims,
            late_claims,
            locks: held.filter(|_| at.rules.bug != Some(LockBug::NoFencing)),
            changes: &codec::encode(&(name, increments)),
            ..WriteSet::default()
        };
        let command = if self.locks_writes { Command::Write } else { Command::UnlockedWrite };
        self.command = codec::encode(&command(Box::new(set)));
        at.world.propose_lock_command(at.member, &self.command);
        if let Some(held) = held.filter(|_| at.rules.bug == Some(LockBug::EarlyRelease)) {
            at.proxy.release(LockRelease::of_write_set(&held, true));
        } else if at.world.dice.percent(10) {
            at.proxy.exited(self.pid());
        }
        at.local_holder.take_if(|holder| *holder == self.index);
        self.serial += 1;
        self.state = State::HandedOff { name, held, is_decided: false };
    }

    pub fn note_decided(&mut self, names: &[u64]) {
        if let State::HandedOff { name, is_decided, .. } = &mut self.state {
            *is_decided |= names.contains(name);
        }
    }

    pub fn hear_verdict(
        &mut self,
        world: &mut World,
        member: u64,
        proxy: &mut Proxy<Waiter>,
        outcome: Decided,
    ) {
        if let State::HandedOff { name, held, .. } = self.state
            && name == outcome.0
        {
            let what = match outcome.1 {
                Verdict::Commit if self.locks_writes => "commits under locks",
                Verdict::Commit => "commits without locks",
                Verdict::LocksLost => "write sets that lost their locks",
                Verdict::Yielded { .. } => "write sets that yielded",
                Verdict::Unscreened => "write sets that were not screened",
                _ if self.locks_writes => "holders that lost for want of screening",
                _ => "conflicts without locks",
            };
            world.tally.add(what, 1);
            if outcome.1 == Verdict::Unscreened {
                return world.propose_lock_command(member, &self.command);
            }
            held.inspect(|held| proxy.let_go(held));
            self.commits += u64::from(outcome.1 == Verdict::Commit);
            self.end(world);
        }
    }
}
