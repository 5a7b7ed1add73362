//! Lets others wait for the snapshots of lanes, which outlast PostgreSQL's transactions.
//!
//! PostgreSQL waits for an old snapshot by waiting for the transaction that has it. So each lane also
//! says here when its oldest was taken.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use pgrx::pg_sys;

use crate::pg::backend::{Local, now};
use crate::pg::compat::LockHolder;
use crate::pg::shared_memory::attach_zeroed;

/// For each process record, nanoseconds of [`now`], or zero.
static TAKEN_AT: Local<&[AtomicU64]> = Local::new(&[]);

fn backends_max() -> usize {
    // SAFETY: a plain global.
    unsafe { pg_sys::MaxBackends as usize }
}

pub fn request_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe { pg_sys::RequestAddinShmemSpace(backends_max() * size_of::<AtomicU64>()) };
}

pub fn attach_memory() {
    // SAFETY: only the postmaster runs this, after `request_memory`, and zeroes are valid.
    TAKEN_AT.set(unsafe { attach_zeroed(c"interlock lasting snapshots", backends_max()) });
}

/// Says when this backend's oldest snapshot was taken, if it has any.
pub fn publish(taken_at: Option<Duration>) {
    // SAFETY: a backend's record is one of the first in that array.
    let number = unsafe { pg_sys::MyProc.offset_from((*pg_sys::ProcGlobal).allProcs) };
    TAKEN_AT.get()[number as usize].store(taken_at.map_or(0, |it| it.as_nanos() as u64), SeqCst);
}

/// Whether any lane has a snapshot that was taken by this time.
pub fn is_any_from(time: Duration) -> bool {
    let by_then = 1..=time.as_nanos() as u64;
    TAKEN_AT.get().iter().any(|it| by_then.contains(&it.load(SeqCst)))
}

/// Like `WaitForOlderSnapshots`. Lanes come first, since a transaction may move from one to an ordinary backend.
pub fn wait_for_older_than(limit: pg_sys::TransactionId) {
    let until_now = 1..=now().as_nanos() as u64;
    for (number, taken_at) in TAKEN_AT.get().iter().enumerate() {
        while until_now.contains(&taken_at.load(SeqCst)) {
            match LockHolder::of_process(number) {
                // The member sees this wait, and rolls back whatever keeps an applier in it.
                lane if lane.is_running() => lane.await_end(),
                _ => std::thread::sleep(Duration::from_millis(1)),
            }
            pgrx::check_for_interrupts!();
        }
    }
    // SAFETY: a transaction is running, and the function leaves out its own snapshot.
    unsafe { pg_sys::WaitForOlderSnapshots(limit, false) };
}
