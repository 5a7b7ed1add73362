//! Writes that take no locks in the group: those of an optimistic transaction, and those of one that
//! has arrived whole. Both yield to the holders of locks. See `README.md`.

use interlock_link::{Report, Writes};
use pgrx::PgSqlErrorCode::ERRCODE_QUERY_CANCELED;
use pgrx::pg_sys::SubTransactionId;

use crate::capture::convoy;
use crate::pg::backend::Local;
use crate::pg::error::fail;
use crate::pg::link;
use crate::pg::settings::YIELD_TO_LOCKS;

/// A whole transaction takes its locks after all if its replies pass this size before its first write.
/// It is well below what the gateway holds back for a transaction that may be run again.
const REPLY_BYTES_MAX: usize = 32 << 10;

/// Whether the running transaction has written as an optimistic one, and as a whole one.
static HAS_WRITTEN: Local<bool> = Local::new(false);
static HAS_SKIPPED: Local<bool> = Local::new(false);
static HAS_SKIPPED_OLD_ROW: Local<bool> = Local::new(false);

/// The youngest subtransaction that has skipped the lock of an old row, and whether such a one was
/// rolled back. That drops its claims, by which it would have yielded, and keeps what it has read.
static SKIPPED_IN: Local<SubTransactionId> = Local::new(0);
static HAS_DROPPED_CLAIMS: Local<bool> = Local::new(false);

/// The size of the replies since the backend was last idle. It is the most once the gateway may have
/// shown any, or anything else has ruled out a second run.
static REPLY_BYTES: Local<usize> = Local::new(0);

/// An optimistic transaction is about to write a row, or to lock one on behalf of a write.
pub fn note_write() {
    HAS_WRITTEN.set(true);
}

/// This subtransaction has been rolled back, and all younger ones with it.
pub fn after_savepoint_rollback(id: SubTransactionId) {
    HAS_DROPPED_CLAIMS.set(HAS_DROPPED_CLAIMS.get() || SKIPPED_IN.get() >= id);
}

/// Has a whole transaction run again if its claims no longer show all the locks that it has skipped.
pub fn before_commit() {
    if HAS_DROPPED_CLAIMS.get() {
        convoy::refuse_at_once();
        before_lasting_effect();
    }
}

pub fn writes() -> Writes {
    if HAS_SKIPPED.get() {
        Writes::Skipped { of_old_rows: HAS_SKIPPED_OLD_ROW.get() }
    } else if HAS_WRITTEN.get() && YIELD_TO_LOCKS.get() {
        Writes::Unlocked
    } else {
        Writes::Locked
    }
}

/// A message of this type is on its way to the gateway, which may pass a notice on at once. It
/// raises no error.
pub fn note_reply(kind: u8, body: &[u8]) {
    REPLY_BYTES.with(|bytes| match (kind, body) {
        (b'Z', b"I") => *bytes = 0,
        (b'Z' | b'E' | b'N', _) => *bytes = REPLY_BYTES_MAX,
        _ => *bytes = bytes.saturating_add(5 + body.len()),
    });
}

/// Something is about to be done that no rollback undoes, so the transaction must not lose at its
/// commit. One that has skipped locks is first run again with them. No `WHEN OTHERS` catches its error.
pub fn before_lasting_effect() {
    REPLY_BYTES.set(REPLY_BYTES_MAX);
    if HAS_SKIPPED.get() && !convoy::is_running() {
        link::report(&Report::NeedsLocks);
        fail(ERRCODE_QUERY_CANCELED, "canceling statement to run it again with locks");
    }
}

pub fn end() {
    HAS_WRITTEN.set(false);
    HAS_SKIPPED.set(false);
    SKIPPED_IN.set(0);
    HAS_DROPPED_CLAIMS.set(false);
    HAS_SKIPPED_OLD_ROW.set(false);
}
