//! Takes backends back for a role that is short of them.
//!
//! A role can only evict its own transactions, or slow ones of a role that has more than its share.
//! It evicts its own only where waiting would not help. If each newcomer took the place of a transaction
//! that thinks, and then thought as long, none would ever finish.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::{Activity, Lease, Pool, RESERVED_BACKENDS, Role, RoleId, SLOW_AFTER, User};

/// Evictions begin once a role has been short of backends for this long.
const STARVED_AFTER: Duration = Duration::from_millis(100);

/// A transaction that has waited this long for its client is stalled.
const STALLED_AFTER: Duration = Duration::from_secs(1);

/// One that has waited this long may have been forgotten. Such transactions may keep half of their
/// role's backends, so the oldest finish however long they think.
const DORMANT_AFTER: Duration = Duration::from_secs(5);

/// If a role has had nobody admitted for this long, those who have its backends may be waiting for those who
/// queue. One that is stalled is evicted, or else the youngest whatever it is doing. It has the least to lose.
const STUCK_AFTER: Duration = Duration::from_secs(5);

/// After lock waiters were displaced, their role is admitted without regard to running statements for
/// this long. More waiters are probably queued, and those behind them wait until each has been found.
const BLOCKED_FOR: Duration = Duration::from_millis(100);

/// A client whose transaction is to make way because it waits for `lock`.
#[derive(Debug, PartialEq, Eq)]
pub struct Displaced<C, T> {
    pub client: C,
    pub lock: T,
}

impl<C> Lease<C> {
    pub(super) fn evict_for(&mut self, role: RoleId, now: Duration) {
        self.leaving_since = Some(now);
        self.evicted_for = Some(role);
        // A cancel is lost if it comes between two statements. Lingering anew repeats it.
        self.lingering = false;
    }

    fn is_evictable(&self) -> bool {
        matches!(self.activity, Activity::Executing | Activity::AwaitingClient | Activity::Standby)
            && !self.pinned
            && self.leaving_since.is_none()
    }

    fn is_slow(&self, now: Duration) -> bool {
        self.is_evictable() && now.saturating_sub(self.granted) >= SLOW_AFTER
    }

    fn has_idled(&self, time: Duration, now: Duration) -> bool {
        matches!(self.activity, Activity::AwaitingClient | Activity::Standby)
            && now.saturating_sub(self.since) >= time
    }
}

impl<C> Role<C> {
    /// Otherwise its backends may all be waiting for one holder of a lock, which is no overload.
    pub(super) fn is_moving(&self, now: Duration) -> bool {
        self.stuck_for(now) < STALLED_AFTER
    }

    fn stuck_for(&self, now: Duration) -> Duration {
        self.short_since.map_or(Duration::ZERO, |it| now.saturating_sub(it.max(self.last_progress)))
    }
}

impl<B, C: Clone> Pool<B, C> {
    /// Whether any role has been short of backends for long enough to evict.
    pub(super) fn is_starved(&self, now: Duration) -> bool {
        let mut shortages = self.waiting.iter().filter_map(|id| self.roles[id].short_since);
        shortages.any(|since| now.saturating_sub(since) >= STARVED_AFTER)
    }

    /// The lease to evict now for the sake of this role's queue, if any.
    pub(super) fn victim(&self, id: RoleId, now: Duration) -> Option<usize> {
        let role = &self.roles[&id];
        let short_for = now.saturating_sub(role.short_since?);
        let leaving = || self.leases.iter().filter(|(_, it)| it.evicted_for == Some(id)).count();
        if short_for < STARVED_AFTER || leaving() >= role.queue.len() {
            return None;
        }
        if let Some(greedy) = self.greediest(id, now) {
            let youngest = || self.youngest(greedy, |lease| lease.is_slow(now));
            return self.longest_stalled(greedy, now).or_else(youngest);
        }
        let has_not_begun =
            |it: &Lease<C>| it.activity == Activity::Standby && it.has_idled(STALLED_AFTER, now);
        let is_dormant = |it: &Lease<C>| it.has_idled(DORMANT_AFTER, now);
        if let Some(standby) = self.youngest(id, has_not_begun) {
            Some(standby)
        } else if 2 * self.evictable(id).filter(|it| is_dormant(it.1)).count() > role.backends {
            self.youngest(id, is_dormant)
        } else if role.stuck_for(now) >= STUCK_AFTER {
            let stalled = self.longest_stalled(id, now).or_else(|| self.stalled_lane(now));
            stalled.or_else(|| self.youngest(id, |_| true))
        } else {
            None
        }
    }

    /// The role with the most slow transactions, among those that should give way to `needy`.
    fn greediest(&self, needy: RoleId, now: Duration) -> Option<RoleId> {
        let mut slow = FxHashMap::<RoleId, usize>::default();
        let is_operator =
            |user: User| user.is_superuser && self.roles[&user.role].backends <= RESERVED_BACKENDS;
        for (_, lease) in
            self.leases.iter().filter(|(_, it)| it.is_slow(now) && !is_operator(it.user))
        {
            *slow.entry(lease.user.role).or_default() += 1;
        }
        let own_slow = slow.remove(&needy).unwrap_or(0);
        let own = &self.roles[&needy];
        let has_waited_long =
            own.short_since.is_some_and(|it| now.saturating_sub(it) >= STUCK_AFTER);
        let is_starved = own.backends == 0 && has_waited_long;
        let gives_way = |(id, count): &(RoleId, usize)| {
            let other = &self.roles[id];
            *count > own_slow && (is_starved || other.backends > own.backends + 1)
        };
        let by_count = |&(id, count): &(RoleId, usize)| (count, self.roles[&id].last_progress);
        slow.into_iter().filter(gives_way).max_by_key(by_count).map(|(id, _)| id)
    }

    fn evictable(&self, role: RoleId) -> impl Iterator<Item = (usize, &Lease<C>)> {
        self.leases.iter().filter(move |(_, it)| it.user.role == role && it.is_evictable())
    }

    fn longest_stalled(&self, role: RoleId, now: Duration) -> Option<usize> {
        let stalled = self.evictable(role).filter(|(_, lease)| lease.has_idled(STALLED_AFTER, now));
        stalled.min_by_key(|(_, lease)| lease.since).map(|(key, _)| key)
    }

    /// It takes all of its transactions with it, so nothing short of a stuck role is worth that.
    fn stalled_lane(&self, now: Duration) -> Option<usize> {
        let is_stalled = |(_, it): &(_, &Lease<C>)| {
            it.activity == Activity::SilentLane
                && it.leaving_since.is_none()
                && now.saturating_sub(it.since) >= STALLED_AFTER
        };
        self.leases.iter().find(is_stalled).map(|(key, _)| key)
    }

    fn youngest(&self, role: RoleId, qualifies: impl Fn(&Lease<C>) -> bool) -> Option<usize> {
        let candidates = self.evictable(role).filter(|(_, lease)| qualifies(lease));
        candidates.max_by_key(|(_, lease)| lease.granted).map(|(key, _)| key)
    }

    /// How many backends may go on waiting for table locks while others are short of one.
    fn lock_waiters_max(&self) -> usize {
        (self.limits.backends_max / 4).max(1)
    }

    /// Whether a role is short of backends, and enough statements are long for locks to be the cause.
    pub fn suspects_lock_waits(&self) -> bool {
        let is_long = |(_, it): &(_, &Lease<C>)| it.lingering && it.activity == Activity::Executing;
        self.waiting.iter().any(|id| self.roles[id].short_since.is_some())
            && self.leases.iter().filter(is_long).count() >= self.lock_waiters_max()
    }

    /// Evicts all but the oldest of the transactions that wait for table locks, from roles that are
    /// short of backends. `awaited` says which lock a client's backend waited for at `seen_at`.
    pub fn displace_lock_waiters<T>(
        &mut self,
        awaited: impl Fn(&C) -> Option<T>,
        seen_at: Duration,
        now: Duration,
    ) -> Vec<Displaced<C, T>> {
        let kept = self.lock_waiters_max();
        let mut waiters: Vec<_> = (self.leases.iter_mut().map(|(_, lease)| lease))
            .filter(|lease| lease.is_evictable() && lease.activity == Activity::Executing)
            .filter(|lease| lease.since <= seen_at)
            .filter(|lease| self.roles[&lease.user.role].short_since.is_some())
            .filter_map(|lease| Some((awaited(&lease.client)?, lease)))
            .collect();
        waiters.sort_by_key(|(_, lease)| lease.since);
        let displace = |(lock, lease): (T, &mut Lease<C>)| {
            lease.evict_for(lease.user.role, now);
            let role = self.roles.get_mut(&lease.user.role).expect("a role with a lease is known");
            role.blocked_until = now + BLOCKED_FOR;
            Displaced { client: lease.client.clone(), lock }
        };
        waiters.into_iter().skip(kept).map(displace).collect()
    }
}
