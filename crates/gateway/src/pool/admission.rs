//! Whether a transaction may have a backend now.
//!
//! Every limit here leaves something to a role that has little, whatever the other roles have taken.

use std::time::Duration;

use super::{Pool, Purpose, Role, Usage, User};

/// Starting a backend costs milliseconds of CPU, so a burst must not start dozens at once.
const CONNECTING_MAX: usize = 2;

/// Backends that each loop may start beyond its limit, for superusers.
pub const RESERVED_BACKENDS: usize = 2;

impl<B, C> Pool<B, C> {
    pub(super) fn admits(
        &self,
        role: &Role<C>,
        user: User,
        purpose: Purpose,
        now: Duration,
    ) -> bool {
        if user.enters_lane {
            return self.has_pass(role, purpose, now);
        }
        user.is_superuser && self.has_reserved_room(role)
            || self.has_room(role, user, purpose, now) && !self.must_yield(role, purpose, now)
    }

    /// Backends that the role has, and that all have. Those that are exiting count, idle ones do not.
    pub(super) fn backends(&self, role: &Role<C>) -> Usage {
        let total = self.leases.len() + self.exiting;
        Usage { own: role.backends, total, limit: self.limits.backends_max }
    }

    /// Lets an operator in to look. A superuser who runs an application queues like anyone else.
    fn has_reserved_room(&self, role: &Role<C>) -> bool {
        let backends = self.backends(role);
        role.backends + role.committing < RESERVED_BACKENDS
            && backends.total < backends.limit + RESERVED_BACKENDS
    }

    fn has_room(&self, role: &Role<C>, user: User, purpose: Purpose, now: Duration) -> bool {
        let running_max = self.limits.running_max;
        let may_run = self.load.running() < running_max
            || role.load.running() < running_max.div_ceil(2)
            || now < role.blocked_until;
        let may_connect = self.connecting < CONNECTING_MAX || role.connecting == 0;
        let mut backends = self.backends(role);
        // The role's other backends may be waiting for it, so it may have half of what its role must leave to others.
        if matches!(purpose, Purpose::Prepare | Purpose::Holder) {
            backends.own /= 2;
        }
        may_run
            && self.may_commit(role)
            && backends.may_grow()
            && (may_connect || self.idle.iter().any(|idle| idle.user.key == user.key))
    }

    pub(super) fn may_commit(&self, role: &Role<C>) -> bool {
        let commits = Usage {
            own: role.committing,
            total: self.committing,
            limit: self.limits.committing_max,
        };
        commits.may_grow() || commits.is_small()
    }

    /// In an overload, new clients are admitted only while the mean concurrency is under half of
    /// `running_max`, so that established clients keep their latency.
    fn must_yield(&self, role: &Role<C>, purpose: Purpose, now: Duration) -> bool {
        role.is_behind_regulars(purpose, now)
            && role.load.mean(now) >= self.limits.running_max as f64 / 2.0
    }
}

impl<C> Role<C> {
    /// Whether a transaction is of the crowd in an overload, and it is not the crowd's turn.
    fn is_behind_regulars(&self, purpose: Purpose, now: Duration) -> bool {
        self.queue.shedding.is_overloaded(now)
            && purpose == Purpose::Transaction
            && self.queue.may_pass_over()
    }
}
