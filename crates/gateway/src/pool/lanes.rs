//! The pool's limits on lanes, and on the transactions that enter them.
//!
//! A lane's backend is leased like any other. A transaction needs none there, but waits in its role's queue
//! for a *pass*, which it keeps until the lane has answered its first statement.

use std::time::Duration;

use super::{Grant, LeaseId, Pool, Purpose, Role, RoleId, Usage};

/// Lanes of one loop, of which one role may have eight.
const LANES_MAX: usize = 9;

/// A lane that has gone unused for this long is closed.
const UNUSED_MAX: Duration = Duration::from_secs(30);

/// The same while a role is starved of backends. The next transaction that wants it starts it again.
const UNUSED_MAX_IN_A_SHORTAGE: Duration = Duration::from_millis(100);

/// Passes for each statement that may run on a backend. A lane gains from a batch, where backends lose.
const PASSES_PER_RUNNING: usize = 16;

/// With so many later statements under way on average, the loop and its lanes have all the batch that they gain
/// from. More would only make every step of every transaction wait longer.
const LATER_STATEMENTS_PER_RUNNING: f64 = 6.0;

/// The same for all statements, while a crowd waits beside regulars. With fewer, batches are too small to keep the rate.
const CROWDS_STATEMENTS_PER_RUNNING: f64 = 1.5;

impl LeaseId {
    /// Is granted to a user that [enters a lane](super::User::enters_lane), who ends it by [`Pool::return_pass`].
    pub const PASS: Self = Self(usize::MAX);
}

impl<B, C: Clone> Pool<B, C> {
    /// Whether a role that has `own` of the loop's `total` lanes may start another, as [`Purpose::Lane`].
    /// A shortage of backends does not count: without a lane it might never end.
    pub fn may_start_lane(&self, own: usize, total: usize) -> bool {
        // With half the pool pinned, this leaves a quarter to transactions that fall back.
        let limit = LANES_MAX.min(self.limits.backends_max / 4);
        Usage { own, total, limit }.may_grow()
    }

    /// Whether a lane of this role cannot start until a backend is freed.
    pub fn lacks_room_for_lane(&self, role: RoleId) -> bool {
        let is_queued = |it: &Role<C>| it.queue.oldest(Purpose::Lane).is_some();
        self.is_short(role) && self.roles.get(&role).is_some_and(is_queued)
    }

    /// Whether a lane without a transaction keeps its backend.
    pub fn keeps_lane(&self, unused_for: Duration, now: Duration) -> bool {
        unused_for < if self.is_starved(now) { UNUSED_MAX_IN_A_SHORTAGE } else { UNUSED_MAX }
    }
}

impl<B, C> Pool<B, C> {
    /// A transaction's later statements do not queue, so newcomers must leave room for them.
    pub(super) fn has_pass(&self, role: &Role<C>, purpose: Purpose, now: Duration) -> bool {
        let (running_max, own) = (self.limits.running_max, role.passes.running());
        let later = self.later_statements.mean(now);
        let has_room = if role.leaves_lanes_to_regulars(purpose, now) {
            own < running_max
                && role.passes.mean(now) + later
                    < CROWDS_STATEMENTS_PER_RUNNING * running_max as f64
        } else if later < LATER_STATEMENTS_PER_RUNNING * running_max as f64 {
            let passes_max = PASSES_PER_RUNNING * running_max;
            self.passes.running() < passes_max || own < passes_max / 2
        } else {
            own == 0
        };
        has_room && self.may_commit(role)
    }

    /// Counts a later statement of a transaction that has been sent to its lane, or has been answered.
    pub fn count_later_statements(&mut self, change: isize, now: Duration) {
        let later = &mut self.later_statements;
        later.set_running(later.running().strict_add_signed(change), now);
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

impl<C> Role<C> {
    /// Whether a transaction is of a crowd that has regulars beside it, and it is not the crowd's turn.
    fn leaves_lanes_to_regulars(&self, purpose: Purpose, now: Duration) -> bool {
        purpose == Purpose::Transaction
            && self.queue.shedding.has_crowd(now)
            && now < self.has_regulars_until
            && self.queue.may_pass_over()
    }
}
