//! The writes of an optimistic transaction take no locks in the group, and so yield to the holders
//! of locks. See `README.md`.

use std::time::Duration;

use interlock_link::{Ask, Report, Writes};
use pgrx::pg_sys;

use crate::capture::convoy;
use crate::pg::lifetime::PerClient;
use crate::pg::settings::{YIELD_TO_LOCKS, is_client};
use crate::pg::{link, lock_timeout};

static HAS_WRITTEN: PerClient<bool> = PerClient::new(false);

/// An optimistic transaction is about to write a row, or to lock one on behalf of a write.
pub fn note_write() {
    HAS_WRITTEN.set(true);
}

pub fn writes() -> Writes {
    if HAS_WRITTEN.get() && YIELD_TO_LOCKS.get() { Writes::Unlocked } else { Writes::Locked }
}

pub fn end() {
    HAS_WRITTEN.set(false);
}

/// Something is about to be done that no rollback undoes, so the gateway must not run the transaction again.
pub fn before_outside_effect() {
    if is_client() {
        convoy::refuse_at_once();
        link::tell_gateway(&Report::Unrepeatable);
        link::flush();
    }
}

/// Has the transactions rolled back that these processes were running at that time.
pub fn roll_back(pids: Vec<i32>, seen_at: Duration) {
    link::ask(&Ask::RollBack { pids, seen_at_nanos: seen_at.as_nanos() as u64 });
}

/// Ends a transaction that was just seen with a row or a value, whose lock in the group this one has.
/// A convoy ends by itself.
pub fn displace(xid: pg_sys::TransactionId, seen_at: Duration) {
    // SAFETY: it was running a moment ago, so its parent is still known. The wait names no row.
    unsafe {
        if !super::owed::is_convoy(xid) {
            let pid = pg_sys::BackendXidGetPid(pg_sys::SubTransGetTopmostTransaction(xid));
            roll_back(vec![pid], seen_at);
        }
        let (relation, tid) = (std::ptr::null_mut(), std::ptr::null_mut());
        lock_timeout::during(0, || {
            pg_sys::XactLockTableWait(xid, relation, tid, pg_sys::XLTW_Oper::XLTW_None)
        });
    }
}
