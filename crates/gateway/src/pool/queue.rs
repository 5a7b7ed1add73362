//! One role's transactions that wait for a backend. Each role has its own order, deadlines and login
//! throttle, so one role's crowd never gets another role's clients shed.
//!
//! A short queue is served in order, and shed only if its clients keep leaving. When a crowd comes, the clients that were there
//! before it keep that service. If the others wait too long, the oldest are shed and the newest
//! are served, so that what gets through does so without waiting.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::login_throttle::LoginThrottle;
use super::shedding::Shedding;
use super::{PoolLimits, Purpose, QUEUE_LENGTH_MIN, User};
use crate::Overload;
use crate::lane::Opening;

/// A crowd gets a turn after being passed over this many times, so that nobody is shut out.
const PASSED_OVER_MAX: usize = 7;

/// A place in the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub purpose: Purpose,
    /// In order of arrival.
    number: u64,
}

pub struct Waiter<C> {
    pub user: User,
    pub client: C,
    pub since: Duration,
}

pub struct Queue<C> {
    pub login_throttle: LoginThrottle,
    pub shedding: Shedding,
    pub waiters: BTreeMap<Position, Waiter<C>>,
    /// Those of them that ask only for a pass.
    for_lanes: BTreeSet<Position>,
    /// Those that would take a pass in place of a backend, by how they begin, and the reverse.
    hopefuls: BTreeMap<Opening, BTreeSet<Position>>,
    openings: BTreeMap<Position, Opening>,
    spared: usize,
    next_number: u64,
    regulars: usize,
    passed_over: usize,
}

impl<C> Queue<C> {
    pub fn new(limits: &PoolLimits) -> Self {
        Self {
            login_throttle: LoginThrottle::default(),
            shedding: Shedding::new(limits.queue_wait_max, limits.queue_spared),
            waiters: BTreeMap::new(),
            for_lanes: BTreeSet::new(),
            hopefuls: BTreeMap::new(),
            openings: BTreeMap::new(),
            spared: limits.queue_spared,
            next_number: 0,
            regulars: 0,
            passed_over: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.waiters.len()
    }

    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    pub fn push(&mut self, purpose: Purpose, waiter: Waiter<C>) -> Position {
        let position = Position { purpose, number: self.next_number };
        self.next_number += 1;
        self.regulars += usize::from(purpose == Purpose::Regular);
        self.for_lanes.extend(waiter.user.enters_lane.then_some(position));
        self.waiters.insert(position, waiter);
        position
    }

    pub fn remove(&mut self, position: Position) -> Option<Waiter<C>> {
        let waiter = self.waiters.remove(&position)?;
        self.regulars -= usize::from(position.purpose == Purpose::Regular);
        self.for_lanes.remove(&position);
        if let Some(opening) = self.openings.remove(&position)
            && let Entry::Occupied(mut alike) = self.hopefuls.entry(opening)
            && alike.get_mut().remove(&position)
            && alike.get().is_empty()
        {
            alike.remove();
        }
        Some(waiter)
    }

    pub fn note_hope(&mut self, position: Position, opening: Opening) {
        self.openings.insert(position, opening);
        self.hopefuls.entry(opening).or_default().insert(position);
    }

    pub fn hoped_openings(&self) -> Vec<Opening> {
        self.hopefuls.keys().copied().collect()
    }

    /// Has the hopefuls that begin so wait for a pass, each in the place that it has. Returns whether there were any.
    pub fn divert(&mut self, opening: Opening) -> bool {
        let Some(alike) = self.hopefuls.remove(&opening) else { return false };
        for position in alike {
            self.openings.remove(&position);
            self.waiters.get_mut(&position).expect("a hopeful waits").user.enters_lane = true;
            self.for_lanes.insert(position);
        }
        true
    }

    /// Removes a waiter that is getting its backend.
    pub fn serve(&mut self, position: Position) -> Option<Waiter<C>> {
        self.passed_over = match position.purpose {
            Purpose::Transaction => 0,
            _ => self.passed_over + 1,
        };
        self.remove(position)
    }

    /// The waiter that should be served next.
    pub fn next(&self, now: Duration) -> Option<(&Position, &Waiter<C>)> {
        let first @ (&Position { purpose, number }, _) = self.waiters.first_key_value()?;
        let Some(other) = self.oldest(Purpose::Transaction) else { return Some(first) };
        let goes_first = match purpose {
            Purpose::Lane
            | Purpose::Prepare
            | Purpose::Holder
            | Purpose::Login
            | Purpose::Turn
            | Purpose::TakeOver => true,
            Purpose::Regular if self.favors_regulars(now) => self.may_pass_over(),
            Purpose::Regular | Purpose::Transaction => number < other.0.number,
        };
        if goes_first {
            Some(first)
        } else if self.shedding.serves_newest(now.saturating_sub(other.1.since), now) {
            self.waiters.last_key_value()
        } else {
            Some(other)
        }
    }

    pub fn next_for_lane(&self) -> Option<(&Position, &Waiter<C>)> {
        self.waiters.get_key_value(self.for_lanes.first()?)
    }

    /// Whether the crowd may be made to wait once more.
    pub fn may_pass_over(&self) -> bool {
        self.passed_over < PASSED_OVER_MAX
    }

    /// Removes and returns the clients that are shed now.
    pub fn tick(&mut self, is_moving: bool, now: Duration) -> Vec<(C, Overload)> {
        let mut shed =
            Vec::from_iter(std::iter::from_fn(|| self.shed(now)).map(|it| (it, Overload::Crowd)));
        if is_moving {
            shed.extend(
                std::iter::from_fn(|| self.shed_latecomer(now))
                    .map(|it| (it, Overload::Departures)),
            );
        }
        if self.len() > self.spared {
            self.shedding.note_crowd(now);
        }
        if self.len() > self.spared / 2 {
            self.login_throttle.hold(now);
        }
        shed
    }

    pub fn oldest(&self, purpose: Purpose) -> Option<(&Position, &Waiter<C>)> {
        let at = |number| Position { purpose, number };
        self.waiters.range(at(0)..=at(u64::MAX)).next()
    }

    /// A crowd may stand just short of the deadline, so this does not wait for one to be missed.
    fn favors_regulars(&self, now: Duration) -> bool {
        let has_crowd = self.len() > self.spared || self.shedding.has_crowd(now);
        self.shedding.is_overloaded(now) || has_crowd && self.regulars <= self.spared
    }

    /// The oldest transaction, if its client is likely to leave before it is served.
    fn shed_latecomer(&mut self, now: Duration) -> Option<C> {
        let oldest = [Purpose::Regular, Purpose::Transaction].map(|it| self.oldest(it));
        let (&position, oldest) = oldest.into_iter().flatten().min_by_key(|it| it.0.number)?;
        let is_due = self.len() > QUEUE_LENGTH_MIN
            && self.shedding.is_too_late(now.saturating_sub(oldest.since), now);
        is_due.then(|| self.remove(position))?.map(|waiter| waiter.client)
    }

    /// The oldest transaction, if it is past its deadline in a crowd. Regulars count only if they
    /// are a crowd by themselves.
    fn shed(&mut self, now: Duration) -> Option<C> {
        // Clients that reconnect when shed are dear to refuse, so as few of them as possible are.
        let is_crowd = self.len() > self.spared
            || self.shedding.is_mobbed(now) && !self.login_throttle.is_narrow(now);
        let regular = self.oldest(Purpose::Regular).filter(|_| self.regulars > self.spared);
        let other = self.oldest(Purpose::Transaction).filter(|_| is_crowd);
        let (&position, oldest) = regular.into_iter().chain(other).min_by_key(|it| it.0.number)?;
        if !self.shedding.sheds(now.saturating_sub(oldest.since), now) {
            return None;
        }
        self.remove(position).map(|waiter| waiter.client)
    }
}
