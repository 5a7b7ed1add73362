//! Where the running statement's read barrier stands. One that is due goes with the next request
//! for locks, and so costs no round trip of its own. `locks/barrier.rs` decides when it is needed.

use interlock_link::BackendRpc;
use interlock_writeset::Position;
use pgrx::pg_sys;

use crate::data::position;
use crate::pg::backend::Local;
use crate::pg::link;

/// Whether this transaction asked for synchronized reads, and has not yet waited for the group.
pub static IS_REQUESTED: Local<bool> = Local::new(false);

/// Where a statement's read barrier stands.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Barrier {
    /// Needed only by a query that its locks do not cover.
    Owed,
    /// Needed before the next row is written or locked. It may run beside a request for locks.
    Due,
    /// The statement's snapshots must see this position.
    Passed(Position),
}

/// The start of the last statement that ran a query, and where its barrier stands.
static STATE: Local<(pg_sys::TimestampTz, Barrier)> = Local::new((0, Barrier::Passed(Position(0))));

/// When the client's running statement began, which is how statements are told apart.
pub fn statement_start() -> pg_sys::TimestampTz {
    // SAFETY: it only reads a global.
    unsafe { pg_sys::GetCurrentStatementStartTimestamp() }
}

/// Where the running statement's barrier stands.
pub fn state() -> Barrier {
    let (start, barrier) = STATE.get();
    if start == statement_start() { barrier } else { Barrier::Passed(Position(0)) }
}

/// Records where the running statement's barrier stands.
pub fn set(barrier: Barrier) {
    STATE.set((statement_start(), barrier));
}

/// Makes an owed barrier due, because the statement's locks do not cover what it is about to look
/// at.
pub fn require() {
    if state() == Barrier::Owed {
        set(Barrier::Due);
    }
}

/// Whether the running statement neither owes a barrier nor needs one.
pub fn is_passed() -> bool {
    matches!(state(), Barrier::Passed(_))
}

/// Whether the barrier must be passed before the next row is written or locked.
pub fn is_due() -> bool {
    state() == Barrier::Due
}

/// Notes that a barrier that was due has been passed.
pub fn passed() {
    if is_due() {
        set(Barrier::Passed(position::visible()));
    }
}

/// Passes the barrier now, if it is due.
pub fn pass_if_due() {
    if is_due() {
        super::confirm_writes();
    }
    if is_due() {
        pass();
        passed();
    }
}

/// Waits until every commit that the group has acknowledged is visible on this member.
pub fn pass() {
    link::call(&BackendRpc::Synchronize);
    IS_REQUESTED.set(false);
}
