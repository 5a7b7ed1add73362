//! A commit that waits for its verdict, so that the backend can go on afterwards.
//!
//! An ordinary hand-off ends in an error, which would end a running procedure too. Here the
//! transaction is instead aborted from within PostgreSQL's pre-commit callback, just as a
//! procedure's `ROLLBACK` aborts it. The backend waits with no transaction, and so with no lock and
//! no snapshot. Then it starts another, restores in it what the session keeps, and returns to
//! PostgreSQL, which commits that one in place of the first.

use interlock_link::Waiter;
use pgrx::pg_sys;

use super::hand_off;
use crate::backend::Local;
use crate::error::fail_with;
use crate::link::{self, VerdictSocket};
use crate::{schema, session};

/// The session's own `exit_on_error`, while [`forbid_failure`] overrides it.
static EXITS_ON_ERROR: Local<Option<bool>> = Local::new(None);

/// Whether the transaction that is committing is ended by a procedure or a `DO` block.
pub fn is_in_procedure() -> bool {
    // SAFETY: it only reads SPI's stack.
    unsafe { pg_sys::SPI_inside_nonatomic_context() }
}

/// Has the group commit the transaction, or raises an error. Either way another, local transaction
/// is then running. Must be called from the pre-commit callback.
pub fn commit() {
    let socket = VerdictSocket::bind();
    let kept = session::Kept::save();
    let waiter = Waiter { socket: socket.path(), is_procedure: is_in_procedure() };
    let report = hand_off::encode(None, Some(waiter));
    schema::fences::on_hand_off();
    // SAFETY: nothing of the commit has happened yet, and no subtransaction is open. PostgreSQL
    // reads the transaction's state afresh after the callback, and does so itself when a commit fails.
    unsafe { pg_sys::AbortCurrentTransaction() };

    forbid_failure();
    link::send_report(&report);
    drop(report);
    let verdict = socket.wait();
    // SAFETY: no transaction is running.
    unsafe { pg_sys::StartTransactionCommand() };
    if verdict != Waiter::COMMITTED {
        allow_failure();
        fail_with(&verdict, "could not commit the transaction in the group");
    }
    kept.restore();
    session::before_local_commit();
}

/// Puts cancels off, and has any error end the session. An error would tell the client that its
/// transaction was rolled back, which is not for this backend to say.
fn forbid_failure() {
    // SAFETY: plain globals. No message is being read, so nobody else holds cancels off.
    unsafe {
        EXITS_ON_ERROR.set(Some(pg_sys::ExitOnAnyError));
        (pg_sys::ExitOnAnyError, pg_sys::QueryCancelHoldoffCount) = (true, 1);
    }
}

/// Ends [`forbid_failure`], if that is in force.
pub fn allow_failure() {
    if let Some(before) = EXITS_ON_ERROR.with(Option::take) {
        // SAFETY: plain globals.
        unsafe { (pg_sys::ExitOnAnyError, pg_sys::QueryCancelHoldoffCount) = (before, 0) };
    }
}
