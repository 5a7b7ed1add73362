//! The pool's limits on lanes, and on the transactions that enter them.
//!
//! A lane's backend is leased like any other. A transaction needs none there, but waits in its role's queue
//! for a *pass*, which it keeps until its first statement has been answered.

use std::time::Duration;

use super::{Grant, LeaseId, Pool, Purpose, Role, RoleId};

/// Lanes of one loop, of which one role may have eight.
const LANES_MAX: usize = 9;

/// Passes for each statement that may run on a backend. A lane gains from a batch, where backends lose.
const PASSES_PER_RUNNING: usize = 16;

impl LeaseId {
    /// Is granted to a user that [enters a lane](super::User::enters_lane), who ends it by [`Pool::return_pass`].
    pub const PASS: Self = Self(usize::MAX);
}

impl<B, C> Pool<B, C> {
    /// With half the pool pinned, this leaves a quarter to transactions that fall back.
    pub fn lanes_max(&self) -> usize {
        LANES_MAX.min(self.limits.backends_max / 4)
    }

    /// The rules are those for statements on backends, in `admission`.
    pub(super) fn has_pass(&self, role: &Role<C>, purpose: Purpose, now: Duration) -> bool {
        let passes_max = PASSES_PER_RUNNING * self.limits.running_max;
        (self.passes.running() < passes_max || role.passes.running() < passes_max / 2)
            && self.may_commit(role)
            && !(role.is_behind_regulars(purpose, now)
                && role.passes.mean(now) >= self.limits.running_max as f64)
    }

    pub(super) fn grant_pass(&mut self, role: RoleId, now: Duration) -> Grant<B> {
        self.count_passes(role, 1, now);
        Grant { lease: LeaseId::PASS, backend: None }
    }

    pub fn return_pass(&mut self, role: RoleId, now: Duration) {
        self.count_passes(role, -1, now);
    }

    fn count_passes(&mut self, role: RoleId, change: isize, now: Duration) {
        let role = self.roles.get_mut(&role).expect("a role with a pass is known");
        for passes in [&mut self.passes, &mut role.passes] {
            passes.set_running(passes.running().strict_add_signed(change), now);
        }
    }
}
