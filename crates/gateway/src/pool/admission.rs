//! Whether a transaction may have a backend now.
//!
//! Every limit here leaves something to a role that has little, whatever the other roles have
//! taken.

use std::time::Duration;

use super::{LeasePurpose, Pool, RoleId, RoleState, RoleUsage, User};

/// Starting a backend costs milliseconds of CPU, so a burst must not start dozens at once.
const CONNECTING_MAX: usize = 2;

/// Backends that each loop may start beyond its limit, for superusers.
pub const RESERVED_BACKENDS: usize = 2;

impl<B, C> Pool<B, C> {
    /// Whether a request of this role may be granted now.
    pub(super) fn admits(
        &self,
        role: &RoleState<C>,
        user: User,
        purpose: LeasePurpose,
        now: Duration,
    ) -> bool {
        user.is_superuser && self.has_reserved_room(role)
            || self.has_room(role, user, purpose, now) && !self.must_yield(role, purpose, now)
    }

    /// Whether the role has a queue, or can have no further backend.
    pub fn is_saturated(&self, id: RoleId) -> bool {
        self.roles
            .get(&id)
            .is_some_and(|role| !role.queue.is_empty() || !self.backends(role).may_grow())
    }

    /// Backends that the role has, and that all have. Those that are exiting count, idle ones do
    /// not.
    pub(super) fn backends(&self, role: &RoleState<C>) -> RoleUsage {
        let total = self.leases.len() + self.exiting;
        RoleUsage { own: role.backends, total, limit: self.limits.backends_max }
    }

    /// Whether a superuser may have one of the reserved backends, which let an operator in to look.
    /// A superuser who runs an application queues like anyone else.
    fn has_reserved_room(&self, role: &RoleState<C>) -> bool {
        let backends = self.backends(role);
        role.backends + role.committing < RESERVED_BACKENDS
            && backends.total < backends.limit + RESERVED_BACKENDS
    }

    fn has_room(
        &self,
        role: &RoleState<C>,
        user: User,
        purpose: LeasePurpose,
        now: Duration,
    ) -> bool {
        let RoleUsage { own, total, limit } = self.backends(role);
        let spare = usize::from(purpose == LeasePurpose::Preparation && own > 0 && total < limit);
        let running_max = self.limits.running_max;
        let commits = RoleUsage {
            own: role.committing,
            total: self.committing,
            limit: self.limits.committing_max,
        };
        let may_run = self.load.running() < running_max
            || role.load.running() < running_max.div_ceil(2)
            || now < role.blocked_until;
        let may_connect = self.connecting < CONNECTING_MAX || role.connecting == 0;
        may_run
            && (commits.may_grow() || commits.is_small())
            && RoleUsage { own: own - spare, total: total - spare, limit }.may_grow()
            && (may_connect || self.idle.iter().any(|idle| idle.user.key == user.key))
    }

    /// In an overload, new clients are admitted only while the mean concurrency is under half of
    /// `running_max`, so that established clients keep their latency.
    fn must_yield(&self, role: &RoleState<C>, purpose: LeasePurpose, now: Duration) -> bool {
        role.queue.shedding.is_overloaded(now)
            && purpose == LeasePurpose::Transaction
            && role.queue.may_pass_over()
            && role.load.mean(now) >= self.limits.running_max as f64 / 2.0
    }
}
