//! The hand-off: at a client's commit, the write set goes to the member and the transaction rolls
//! back. An applier makes its changes, here as on every other member. `hooks/commit.rs` calls these
//! steps in order.

pub mod in_place;
pub mod undecided;

use interlock_link::{HAND_OFF_SQLSTATE, HandOff, Report, Resume, Session, VerdictWaiter};
use interlock_writeset::{JobSpec, Position, codec};
use pgrx::pg_sys;

use crate::capture::transaction::guard::{self, Occasion};
use crate::capture::transaction::statement::{IN_UTILITY, LAST};
use crate::capture::transaction::write_set::EncodedWriteSet;
use crate::capture::transaction::{self, snapshot};
use crate::pg::error::{self, refuse};
use crate::pg::{compat, isolation};

/// Who goes on with the client's session once the verdict is in.
pub enum Continuation<'a> {
    /// The backend is free at once. `session` is the state that the commit leaves, if that has changed.
    Gateway { session: Option<Session> },
    /// The backend [waits](in_place) for the verdict.
    InPlace(VerdictWaiter<'a>),
}

/// Whether the transaction that is about to commit must be certified. Refuses it if it can be
/// neither certified nor committed here.
pub fn is_needed() -> bool {
    // SAFETY: a transaction is running. Without an id it has written nothing.
    let has_written = unsafe { pg_sys::GetTopTransactionIdIfAny() } != pg_sys::InvalidTransactionId;
    if has_written {
        guard::check(Occasion::Commit { ran_ddl: transaction::has_run_ddl() });
    }
    let is_needed = transaction::has_changes() || transaction::name().is_some();
    if is_needed && IN_UTILITY.get() && !in_place::is_in_procedure() {
        refuse(
            "cannot commit replicated changes from within a maintenance command",
            "Make those changes in a transaction of their own.",
        );
    }
    is_needed
}

/// Raises the error for `PREPARE TRANSACTION`.
pub fn refuse_to_prepare() -> ! {
    refuse(
        "cannot prepare a transaction in a group",
        "Use COMMIT, which is atomic across all members.",
    )
}

/// Adds the transaction's rows to its write set, and returns the position to certify it from.
pub fn materialize_rows() -> Position {
    transaction::check_late_locks();
    let position = snapshot::certified_from();
    assert!(
        isolation::holds() || isolation::is_locking(),
        "a client's transaction escaped snapshot isolation"
    );
    // Names in the write set must be no older than that position.
    // SAFETY: a transaction is running.
    unsafe { pg_sys::AcceptInvalidationMessages() };
    transaction::materialize_unchecked();
    position
}

/// Adds to a job's description how long its transaction took, and the key of its workers. Even a
/// job that is merely large may wait, with its locks, for another that waits for readers.
pub fn complete_job(spec: JobSpec) -> JobSpec {
    // SAFETY: they only read clocks.
    let micros =
        unsafe { pg_sys::GetCurrentTimestamp() - pg_sys::GetCurrentTransactionStartTimestamp() };
    let took_ms = u64::try_from(micros / 1000).ok();
    JobSpec { running: transaction::begin_wait_for_workers(), took_ms, ..spec }
}

/// Encodes the report that hands a write set off.
pub fn report(set: &EncodedWriteSet, continuation: Continuation) -> Vec<u8> {
    let (session, waiter) = match continuation {
        Continuation::Gateway { session } => (session, None),
        Continuation::InPlace(waiter) => (None, Some(waiter)),
    };
    transaction::abandoned::forget();
    let last = LAST.get();
    let tag = last.tag();
    let chain = last.chain.map(|chain| chain.begin());
    codec::encode(&Report::HandOff(HandOff {
        write_set: &set.bytes,
        is_job: set.is_job,
        fence: transaction::fence(),
        locks: set.locks,
        // A job may wait for the locks of the very transactions that would wait for it.
        xid: if set.is_job { None } else { undecided::mark() },
        tables: set.tables.iter().map(|(length, table)| (*length, &**table)).collect(),
        resume: Resume { tag: &tag, rest_at: last.rest_at, chain: chain.as_deref() },
        session,
        waiter,
    }))
}

/// Raises the error that rolls the transaction back. It is never logged. Nor is it sent, when
/// ReadyForQuery is sure to follow: an error is flushed on its own, which wakes the gateway twice.
///
/// # Safety
/// As for [`error::jump`].
pub unsafe fn roll_back() {
    // SAFETY: as the caller promises. No query string means a Sync or a FunctionCall.
    unsafe {
        let is_ready_next = pg_sys::debug_query_string.is_null()
            || LAST.get().is_simple
            || compat::next_message() == Some(b'S');
        let audience =
            if is_ready_next { error::Audience::Nobody } else { error::Audience::Client };
        error::jump(error::sqlstate(HAND_OFF_SQLSTATE), c"transaction was handed off", audience);
    }
}
