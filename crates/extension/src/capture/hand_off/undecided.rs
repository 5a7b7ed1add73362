//! Keeps the rows of a transaction that has been handed off taken until its verdict is visible.
//!
//! The hand-off rolls back, so PostgreSQL sees those rows as free. But each still has the
//! transaction's id as its `xmax`. So a writer that meets an aborted `xmax` looks it up here, and
//! if it was handed off, waits for the verdict as it would have waited for the commit. That needs
//! no other member, and costs a transaction that meets nobody one store. It is only advice.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use interlock_link::{LockReply, LockRpc};
use interlock_writeset::Key;
use pgrx::IntoDatum;
use pgrx::pg_sys::{self, TransactionId};

use crate::capture::lock_client;
use crate::pg::settings::require_applier;
use crate::pg::shared_memory::SharedMemory;
use crate::sql_function;

sql_function!("interlock_hand_offs", list);

/// How many of the latest transaction ids are remembered.
const SLOTS: usize = 1 << 14;

/// Each id that was handed off, in the upper half of its slot, with its top-level transaction's.
type HandedOffXids = [AtomicU64; SLOTS];

// SAFETY: zeroes are valid for every field.
static SHARED: SharedMemory<HandedOffXids> =
    unsafe { SharedMemory::zeroed(c"interlock hand-offs") };

fn slot(xid: u32) -> &'static AtomicU64 {
    &SHARED.get()[xid as usize % SLOTS]
}

/// Asks for this module's shared memory.
pub fn request_memory() {
    SHARED.request();
}

/// Creates this module's shared memory.
pub fn attach_memory() {
    SHARED.attach();
}

/// Marks the running transaction as handed off, and returns its id, if it has one.
pub fn mark() -> Option<u32> {
    let mut children = std::ptr::null_mut();
    // SAFETY: a transaction is running, and the array of its children lasts until it ends.
    let (top, children): (u32, &[TransactionId]) = unsafe {
        let count = pg_sys::xactGetCommittedChildren(&mut children) as usize;
        let children = if count == 0 { &[] } else { std::slice::from_raw_parts(children, count) };
        (pg_sys::GetTopTransactionIdIfAny().into(), children)
    };
    if top == 0 {
        return None;
    }
    for xid in children.iter().map(|&child| child.into()).chain([top]) {
        slot(xid).store(u64::from(xid) << 32 | u64::from(top), SeqCst);
    }
    Some(top)
}

/// If the transaction or subtransaction `xid` was handed off, waits until its verdict is visible.
/// `xid` must have ended. `row` is the key of the row that the caller wants, which tells the gateway
/// that it is contended. It serves interrupts, and raises the error for `lock_timeout`.
pub fn wait(xid: TransactionId, row: impl FnOnce() -> Key) {
    if let Some(top) = top_of(xid.into()) {
        let ask = LockRpc::AwaitVerdict { xid: top, timeout: lock_client::timeout() };
        if lock_client::call(&ask) == LockReply::Decided(false) {
            lock_client::report_contention(row);
        }
        forget(xid.into(), top);
    }
}

/// Whether [`wait`] would have to wait.
pub fn is_undecided(xid: TransactionId) -> bool {
    let Some(top) = top_of(xid.into()) else { return false };
    let is_decided =
        lock_client::call(&LockRpc::IsDecided { xid: top }) == LockReply::Decided(true);
    if is_decided {
        forget(xid.into(), top);
    }
    !is_decided
}

/// `interlock.hand_offs()` lists the transactions that are remembered. Most have long been decided.
fn list(_: pg_sys::FunctionCallInfo) -> pg_sys::Datum {
    require_applier("interlock.hand_offs()");
    let tops = (0..SLOTS as u32).map(|at| slot(at).load(SeqCst) as u32).filter(|&top| top != 0);
    Vec::from_iter(tops.map(i64::from)).into_datum().expect("an array is never NULL")
}

/// The top-level transaction of `xid`, if that was handed off.
fn top_of(xid: u32) -> Option<u32> {
    let entry = slot(xid).load(SeqCst);
    (xid != 0 && (entry >> 32) as u32 == xid).then_some(entry as u32)
}

/// Removes an id whose verdict is visible, so that the next writer need not ask.
fn forget(xid: u32, top: u32) {
    let _ = slot(xid).compare_exchange(u64::from(xid) << 32 | u64::from(top), 0, SeqCst, SeqCst);
}
