//! A commit that waits for its verdict, so that the backend can go on afterwards.
//!
//! An ordinary hand-off ends in an error, which would end a running procedure too, and leave
//! nobody to keep what the transaction did to temporary objects. Here the transaction
//! is instead aborted from within PostgreSQL's pre-commit callback, just as a
//! procedure's `ROLLBACK` aborts it. The backend waits with no transaction, and so with no lock and
//! no snapshot. Then it starts another, restores in it what the session keeps, and returns to
//! PostgreSQL, which commits that one in place of the first.

use interlock_link::Waiter;
use pgrx::pg_sys;

use super::hand_off;
use crate::capture::transaction::statement::{IS_COMMITTING_IN_PLACE, is_in_procedure};
use crate::pg::backend::Local;
use crate::pg::error::fail_with;
use crate::pg::link::{self, VerdictSocket};
use crate::{schema, session};

/// The session's own `exit_on_error`, while [`forbid_failure`] overrides it.
static EXITS_ON_ERROR: Local<bool> = Local::new(false);

/// Whether the running transaction stands in for one that the group has committed.
static IS_FINISHING: Local<bool> = Local::new(false);

/// Has the group commit the transaction, or raises an error. Either way another, local transaction
/// is then running. Must be called from the pre-commit callback.
pub fn commit() {
    IS_COMMITTING_IN_PLACE.during(true, hand_off_and_wait);
}

fn hand_off_and_wait() {
    let socket = VerdictSocket::bind();
    let kept = session::Kept::save();
    let waiter = Waiter { socket: socket.path(), is_procedure: is_in_procedure() };
    let report = hand_off::encode(None, Some(waiter));
    schema::claims::fences::on_hand_off();
    crate::locks::handed_off();
    kept.before_rollback();
    // SAFETY: nothing of the commit has happened yet, and no subtransaction is open. PostgreSQL
    // reads the transaction's state afresh after the callback, and does so itself when a commit fails.
    unsafe { pg_sys::AbortCurrentTransaction() };

    forbid_failure();
    kept.after_rollback();
    link::send_report(&report);
    drop(report);
    let verdict = socket.wait();
    if verdict != Waiter::COMMITTED {
        kept.discard();
        allow_failure();
        fail_with(&verdict, "could not commit the transaction in the group");
    }
    kept.restore();
    session::before_local_commit();
    IS_FINISHING.set(true);
}

/// The transaction that has committed here may be the one that [`commit`] left running.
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
        (pg_sys::ExitOnAnyError, pg_sys::QueryCancelHoldoffCount) = (true, 1);
    }
}

fn allow_failure() {
    // SAFETY: plain globals.
    unsafe {
        (pg_sys::ExitOnAnyError, pg_sys::QueryCancelHoldoffCount) = (EXITS_ON_ERROR.get(), 0)
    };
}
