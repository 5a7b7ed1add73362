//! Which transactions go to a lane, and how they find their way back after something has driven them out.
//!
//! A client that thinks keeps a backend meanwhile, so backends serve a small part of what a lane does. Nothing here may
//! therefore wait for backends to work something off: neither a penalty, nor the queue that has formed meanwhile.

use std::time::Duration;

use interlock_link::lane::Reason;

use super::{Pool, Purpose, Role, RoleId, Ticket};
use crate::lane::Opening;
use crate::stats::Fallback;

/// While a role is short of backends, a fallback keeps others out of the lane for no longer than this.
const PENALTY_MAX_IN_A_SHORTAGE: Duration = Duration::from_secs(1);

/// One that has begun in a lane is rolled back if a shortage has kept it from a backend for this long. Those who have the
/// backends may be waiting for its locks, which no search for deadlocks sees. It is longer than an eviction takes to come.
const TAKE_OVER_WAIT_MAX: Duration = Duration::from_secs(6);

/// What a fallback says about the next transaction that begins alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Blame {
    /// The next will probably send the same, and fall back too.
    Statements,
    /// Likewise, and it will hold the lane up first.
    Slowness,
    /// Nothing, since the next comes at another time and has other values.
    Circumstances,
}

impl Blame {
    pub fn of(reason: Fallback) -> Self {
        match reason {
            Fallback::Refused(Reason::NotAdmitted | Reason::OwnWrites)
            | Fallback::Message
            | Fallback::Size => Self::Statements,
            Fallback::Refused(Reason::Slow) => Self::Slowness,
            Fallback::Refused(Reason::Error | Reason::Rival | Reason::SchemaChange)
            | Fallback::Refused(Reason::NeedsBarrier | Reason::Draws)
            | Fallback::NewSlot
            | Fallback::LaneStalled
            | Fallback::LaneEnded => Self::Circumstances,
        }
    }
}

impl<B, C: Clone> Pool<B, C> {
    /// Whether this was asked of the same opening lately.
    pub fn is_repeated(&mut self, opening: Opening) -> bool {
        self.predictor.is_repeated(opening)
    }

    /// Whether a transaction that fits a lane should try it.
    pub fn sends_to_lane(&mut self, role: RoleId, opening: Opening, now: Duration) -> bool {
        if self.predictor.distrusts(opening) && self.is_short(role) {
            self.predictor.forgive_up_to(opening, now.saturating_sub(PENALTY_MAX_IN_A_SHORTAGE));
        }
        self.predictor.admits(opening)
    }

    pub fn note_fallback(&mut self, opening: Opening, blame: Blame, now: Duration) {
        match blame {
            Blame::Statements => self.predictor.fell_back(opening, false, now),
            Blame::Slowness => self.predictor.fell_back(opening, true, now),
            Blame::Circumstances => {}
        }
    }

    /// A transaction that has just queued for a backend could begin in a lane too. It may be granted a pass instead.
    pub fn note_hope_for_lane(&mut self, ticket: Ticket, opening: Opening) {
        if matches!(ticket.position.purpose, Purpose::Regular | Purpose::Transaction) {
            self.role(ticket.role).queue.note_hope(ticket.position, opening);
        }
    }

    /// A lane has run a transaction's first statement. Returns whether any who queue are to follow it there.
    pub fn note_lane_serves(&mut self, role: RoleId, opening: Opening) -> bool {
        !self.waiting.is_empty()
            && !self.predictor.distrusts(opening)
            && self.role(role).queue.divert(opening)
    }

    /// A lane of this role answers again, or at last, after it has had to let clients go.
    pub fn note_lane_is_back(&mut self, role: RoleId) {
        for opening in self.role(role).queue.hoped_openings() {
            self.note_lane_serves(role, opening);
        }
    }
}

impl<C> Role<C> {
    /// Removes and returns those that have left a lane, and have waited too long for a backend.
    pub(super) fn take_overdue_from_lanes(&mut self, now: Duration) -> Vec<C> {
        let mut overdue = Vec::new();
        let Some(short_since) = self.short_since else { return overdue };
        for purpose in [Purpose::Holder, Purpose::TakeOver] {
            while let Some((&position, oldest)) = self.queue.oldest(purpose)
                && now >= oldest.since.max(short_since) + TAKE_OVER_WAIT_MAX
            {
                overdue.extend(self.queue.remove(position).map(|it| it.client));
            }
        }
        overdue
    }
}
