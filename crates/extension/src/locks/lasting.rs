//! Tells the deputy since when a lane has had each of its tables.
//!
//! A lane's locks outlast PostgreSQL's transactions, by which the deputy knows any other user. On a busy
//! table they never end, so a survey must know when the transactions that it found there have gone.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use pgrx::pg_sys::{self, Oid, PGPROC};

use crate::pg::backend::Local;
use crate::pg::shared_memory::attach_zeroed;

/// Locks that share a slot can only prolong a wait.
const SLOTS: usize = 251;

/// For each process record and slot, nanoseconds of the monotonic clock, or zero.
static HELD_SINCE: Local<&[[AtomicU64; SLOTS]]> = Local::new(&[]);

fn backends_max() -> usize {
    // SAFETY: a plain global.
    unsafe { pg_sys::MaxBackends as usize }
}

pub fn request_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe { pg_sys::RequestAddinShmemSpace(backends_max() * size_of::<[u64; SLOTS]>()) };
}

pub fn attach_memory() {
    // SAFETY: only the postmaster runs this, after `request_memory`, and zeroes are valid.
    HELD_SINCE.set(unsafe { attach_zeroed(c"interlock lasting locks", backends_max()) });
}

fn slot((relation, mode): (Oid, u32)) -> usize {
    (3 * relation.to_u32() as usize + mode as usize) % SLOTS
}

fn slots_of(process: *const PGPROC) -> Option<&'static [AtomicU64; SLOTS]> {
    // SAFETY: a process's record is in that array.
    HELD_SINCE.get().get(unsafe { process.offset_from((*pg_sys::ProcGlobal).allProcs) } as usize)
}

/// This backend is about to end its transaction and keep these locks, each of a holder that began at that time.
pub fn publish(locks: impl Iterator<Item = ((Oid, u32), Duration)>) {
    let mut oldest = [0; SLOTS];
    for (lock, began) in locks {
        let (oldest, began) = (&mut oldest[slot(lock)], began.as_nanos() as u64);
        *oldest = if *oldest == 0 { began } else { began.min(*oldest) };
    }
    // SAFETY: a plain global.
    let slots = slots_of(unsafe { pg_sys::MyProc }).expect("it is a backend");
    slots.iter().zip(oldest).for_each(|(slot, since)| slot.store(since, SeqCst));
}

/// Whether that process has kept this lock for a transaction that had begun by `time`.
pub fn is_kept_from(process: &PGPROC, lock: (Oid, u32), time: Duration) -> bool {
    let by_then = 1..=time.as_nanos() as u64;
    slots_of(process).is_some_and(|it| by_then.contains(&it[slot(lock)].load(SeqCst)))
}
