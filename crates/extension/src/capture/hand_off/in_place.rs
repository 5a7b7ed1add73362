//! A commit that waits for its verdict, so that the backend can go on afterwards.
//!
//! An ordinary hand-off ends in an error, which would end a running procedure too, and leave
//! nobody to keep what the transaction did to temporary objects. Here the transaction
//! is instead aborted from within PostgreSQL's pre-commit callback, just as a
//! procedure's `ROLLBACK` aborts it. The backend waits with no transaction, and so with no lock and
//! no snapshot. Then it starts another, restores in it what the session keeps, and returns to
//! PostgreSQL, which commits that one in place of the first.

use pgrx::pg_sys;

use crate::pg::backend::Local;
use crate::pg::error::fail_with;

/// The session's own `exit_on_error`, while [`forbid_failure`] overrides it.
static EXITS_ON_ERROR: Local<bool> = Local::new(false);

static IS_UNDER_WAY: Local<bool> = Local::new(false);

/// Whether the running transaction stands in for one that the group has committed.
static IS_FINISHING: Local<bool> = Local::new(false);

/// Whether the transaction that is committing is ended by a procedure or a `DO` block.
pub fn is_in_procedure() -> bool {
    // SAFETY: it only reads SPI's stack.
    unsafe { pg_sys::SPI_inside_nonatomic_context() }
}

/// Whether the transaction that is ending is the one that [`commit`] rolls back, or one that it
/// runs before the verdict.
pub fn is_under_way() -> bool {
    IS_UNDER_WAY.get()
}

/// Runs the steps of a commit in place, from the pre-commit callback. They end with a new, local
/// transaction running, unless they raise an error.
pub fn commit(steps: impl FnOnce()) {
    IS_UNDER_WAY.during(true, steps);
    IS_FINISHING.set(true);
}

/// Rolls the transaction back without an error. Until its verdict, a failure ends the session.
///
/// # Safety
/// It is called within [`commit`], so nothing of PostgreSQL's commit has happened yet, and no
/// subtransaction is open.
pub unsafe fn roll_back() {
    // SAFETY: as the caller promises. PostgreSQL reads the transaction's state afresh after the
    // callback, and does so itself when a commit fails.
    unsafe { pg_sys::AbortCurrentTransaction() };
    forbid_failure();
}

/// Raises the error of a verdict other than a commit.
pub fn raise_abort(sqlstate: &str) -> ! {
    allow_failure();
    fail_with(sqlstate, "could not commit the transaction in the group")
}

/// Allows errors and cancels again, if the transaction that has committed is the one that
/// [`commit`] left running.
pub fn at_commit() {
    if IS_FINISHING.with(std::mem::take) {
        allow_failure();
    }
}

/// Puts cancels off, and has any error end the session. An error would tell the client that its
/// transaction was rolled back, which is not for this backend to say.
fn forbid_failure() {
    // SAFETY: plain globals. No message is being read, so nobody else holds cancels off.
    unsafe {
        EXITS_ON_ERROR.set(pg_sys::ExitOnAnyError);
        pg_sys::ExitOnAnyError = true;
        pg_sys::QueryCancelHoldoffCount = 1;
    }
}

fn allow_failure() {
    // SAFETY: plain globals.
    unsafe {
        pg_sys::ExitOnAnyError = EXITS_ON_ERROR.get();
        pg_sys::QueryCancelHoldoffCount = 0;
    }
}
