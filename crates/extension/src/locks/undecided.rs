//! Keeps the rows of a transaction that has been handed off taken until its verdict is visible.
//!
//! The hand-off rolls back, so PostgreSQL sees those rows as free. But each still has the
//! transaction's id as its `xmax`. So a writer that meets an aborted `xmax` looks it up here, and
//! if it was handed off, waits for the verdict as it would have waited for the commit. That needs
//! no other member, and costs a transaction that meets nobody one store. It is only advice.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use interlock_link::{LockAnswer, LockAsk};
use interlock_writeset::Key;
use pgrx::pg_sys::{self, TransactionId};

use crate::locks;
use crate::pg::backend::Local;
use crate::pg::shared_memory::attach_zeroed;

/// How many of the latest transaction ids are remembered.
const SLOTS: usize = 1 << 14;

/// Each id that was handed off, in the upper half of its slot, with its top-level transaction's.
type Shared = [AtomicU64; SLOTS];

static SHARED: Local<*const Shared> = Local::new(std::ptr::null());

fn slot(xid: u32) -> &'static AtomicU64 {
    // SAFETY: `attach_memory` ran in the postmaster, and shared memory outlives every backend.
    let slots = unsafe { &*SHARED.get() };
    &slots[xid as usize % SLOTS]
}

pub fn request_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe { pg_sys::RequestAddinShmemSpace(size_of::<Shared>()) };
}

pub fn attach_memory() {
    // SAFETY: only the postmaster runs this, after `request_memory`, and zeroes are valid.
    SHARED.set(unsafe { attach_zeroed(c"interlock hand-offs", 1) }.as_ptr());
}

/// Marks the running transaction as handed off, and returns its id, if it has one. The rows of a job
/// are left free, since it may wait for the locks of the very transactions that would wait for it.
pub fn mark(is_job: bool) -> Option<u32> {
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
    for xid in children.iter().map(|&child| child.into()).chain([top]).filter(|_| !is_job) {
        slot(xid).store(u64::from(xid) << 32 | u64::from(top), SeqCst);
    }
    crate::pg::deputy::note_hand_off(top);
    Some(top)
}

/// If the transaction or subtransaction `xid` was handed off, waits until its verdict is visible.
/// `xid` must have ended. `row` is the key of the row that the caller wants, which tells the gateway
/// that it is contended. It serves interrupts, and raises the error for `lock_timeout`.
pub fn wait(xid: TransactionId, row: impl FnOnce() -> Key) {
    if let Some(top) = top_of(xid.into()) {
        super::spare::give_back();
        let ask = LockAsk::AwaitVerdict { xid: top, timeout: locks::timeout() };
        if locks::ask(&ask) == LockAnswer::Decided(false) {
            locks::report_contention(row);
        }
        forget(xid.into(), top);
    }
}

/// Whether [`wait`] would have to wait.
pub fn is_undecided(xid: TransactionId) -> bool {
    let Some(top) = top_of(xid.into()) else { return false };
    let is_decided = locks::ask(&LockAsk::IsDecided { xid: top }) == LockAnswer::Decided(true);
    if is_decided {
        forget(xid.into(), top);
    }
    !is_decided
}

fn top_of(xid: u32) -> Option<u32> {
    let entry = slot(xid).load(SeqCst);
    (xid != 0 && (entry >> 32) as u32 == xid).then_some(entry as u32)
}

/// Spares the next writer the question.
fn forget(xid: u32, top: u32) {
    let _ = slot(xid).compare_exchange(u64::from(xid) << 32 | u64::from(top), 0, SeqCst, SeqCst);
}
