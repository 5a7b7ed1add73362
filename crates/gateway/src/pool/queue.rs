//! One role's transactions that wait for a backend. Each role has its own order, deadlines and
//! login throttle, so one role's load never gets another role's clients shed.
//!
//! A short queue is served in order and never shed. A queue longer than `queue_spared` is a
//! *surge*. The clients that were there before it are *established*, and go first. If the others
//! wait too long, the oldest are shed and the newest are served, so that what gets through does so
//! without waiting.

use std::collections::BTreeMap;
use std::time::Duration;

use super::login_throttle::LoginThrottle;
use super::shedding::Shedding;
use super::{LeasePurpose, PoolLimits, User};

/// A new client is served after being passed over this many times, so that nobody is shut out.
const PASSED_OVER_MAX: usize = 7;

/// A place in the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueuePosition {
    pub purpose: LeasePurpose,
    /// In order of arrival.
    number: u64,
}

/// A request that waits for a backend.
pub struct QueuedClient<C> {
    pub user: User,
    pub client: C,
    pub since: Duration,
}

/// One role's waiting requests, by purpose and then by age.
pub struct RoleQueue<C> {
    pub login_throttle: LoginThrottle,
    pub shedding: Shedding,
    pub waiters: BTreeMap<QueuePosition, QueuedClient<C>>,
    spared: usize,
    next_number: u64,
    established: usize,
    passed_over: usize,
}

impl<C> RoleQueue<C> {
    pub fn new(limits: &PoolLimits) -> Self {
        Self {
            login_throttle: LoginThrottle::default(),
            shedding: Shedding::new(limits.queue_wait_max, limits.queue_spared),
            waiters: BTreeMap::new(),
            spared: limits.queue_spared,
            next_number: 0,
            established: 0,
            passed_over: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.waiters.len()
    }

    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    /// Adds a request behind the others of its purpose.
    pub fn push(&mut self, purpose: LeasePurpose, waiter: QueuedClient<C>) -> QueuePosition {
        let position = QueuePosition { purpose, number: self.next_number };
        self.next_number += 1;
        self.established += usize::from(purpose == LeasePurpose::Established);
        self.waiters.insert(position, waiter);
        position
    }

    /// Removes a request, if it is still here.
    pub fn remove(&mut self, position: QueuePosition) -> Option<QueuedClient<C>> {
        let waiter = self.waiters.remove(&position)?;
        self.established -= usize::from(position.purpose == LeasePurpose::Established);
        Some(waiter)
    }

    /// Removes a waiter that is getting its backend.
    pub fn serve(&mut self, position: QueuePosition) -> Option<QueuedClient<C>> {
        self.passed_over = match position.purpose {
            LeasePurpose::Transaction => 0,
            _ => self.passed_over + 1,
        };
        self.remove(position)
    }

    /// The waiter that should be served next.
    pub fn next(&self, now: Duration) -> Option<(&QueuePosition, &QueuedClient<C>)> {
        let first @ (&QueuePosition { purpose, number }, _) = self.waiters.first_key_value()?;
        let Some(other @ (other_position, other_waiter)) = self.oldest(LeasePurpose::Transaction)
        else {
            return Some(first);
        };
        let goes_first = match purpose {
            LeasePurpose::Login | LeasePurpose::Turn | LeasePurpose::Preparation => true,
            LeasePurpose::Established if self.favors_established(now) => self.may_pass_over(),
            LeasePurpose::Established | LeasePurpose::Transaction => number < other_position.number,
        };
        if goes_first {
            Some(first)
        } else if self.shedding.serves_newest(now.saturating_sub(other_waiter.since), now) {
            self.waiters.last_key_value()
        } else {
            Some(other)
        }
    }

    /// Whether clients that are not established may be made to wait once more.
    pub fn may_pass_over(&self) -> bool {
        self.passed_over < PASSED_OVER_MAX
    }

    /// Removes and returns the clients that are shed now.
    pub fn tick(&mut self, now: Duration) -> Vec<C> {
        let shed = std::iter::from_fn(|| self.shed(now)).collect();
        if self.len() > self.spared {
            self.shedding.note_surge(now);
        }
        if self.len() > self.spared / 2 {
            self.login_throttle.extend(now);
        }
        shed
    }

    fn oldest(&self, purpose: LeasePurpose) -> Option<(&QueuePosition, &QueuedClient<C>)> {
        let at = |number| QueuePosition { purpose, number };
        self.waiters.range(at(0)..=at(u64::MAX)).next()
    }

    /// Whether established clients go first. A surge may stay just short of the deadline, so this
    /// does not wait for one to be missed.
    fn favors_established(&self, now: Duration) -> bool {
        self.shedding.is_overloaded(now)
            || self.len() > self.spared && self.established <= self.spared
    }

    /// The oldest transaction, if it is past its deadline in a surge. Established clients count
    /// only if they are a surge by themselves.
    fn shed(&mut self, now: Duration) -> Option<C> {
        // Clients that reconnect when shed are dear to refuse, so as few of them as possible are.
        let is_surge = self.len() > self.spared
            || self.shedding.is_shedding_widely(now) && !self.login_throttle.is_engaged(now);
        let established =
            self.oldest(LeasePurpose::Established).filter(|_| self.established > self.spared);
        let other = self.oldest(LeasePurpose::Transaction).filter(|_| is_surge);
        let (&position, oldest) =
            established.into_iter().chain(other).min_by_key(|it| it.0.number)?;
        if !self.shedding.sheds(now.saturating_sub(oldest.since), now) {
            return None;
        }
        self.remove(position).map(|waiter| waiter.client)
    }
}
