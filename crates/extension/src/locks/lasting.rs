//! Tells the deputy since when a lane has had each of its tables.
//!
//! A lane's locks outlast PostgreSQL's transactions, by which the deputy knows any other user. On a busy
//! table they never end, so a survey must know when the transactions that it found there have gone.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use pgrx::pg_sys::{self, Oid, PGPROC};
use rustc_hash::FxHashMap;

use crate::pg::backend::Local;
use crate::pg::shared_memory::attach_zeroed;

/// A lane with more locks than this counts as having had the others since the oldest of them.
const SLOTS: usize = 256;

/// A lock keeps its slot for as long as it is held, so a reader cannot miss it.
#[repr(C)]
struct Slot {
    /// Its [key](key_of), or zero.
    lock: AtomicU64,
    /// Nanoseconds of the monotonic clock.
    since: AtomicU64,
}

#[repr(C)]
struct Holds {
    slots: [Slot; SLOTS],
    /// For the locks that have no slot, or zero.
    others_since: AtomicU64,
}

/// One for each process record.
static HOLDS: Local<&[Holds]> = Local::new(&[]);

fn backends_max() -> usize {
    // SAFETY: a plain global.
    unsafe { pg_sys::MaxBackends as usize }
}

pub fn request_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe { pg_sys::RequestAddinShmemSpace(backends_max() * size_of::<Holds>()) };
}

pub fn attach_memory() {
    // SAFETY: only the postmaster runs this, after `request_memory`, and zeroes are valid.
    HOLDS.set(unsafe { attach_zeroed(c"interlock lasting locks", backends_max()) });
}

fn key_of((relation, mode): (Oid, u32)) -> u64 {
    u64::from(relation.to_u32()) << 32 | u64::from(mode)
}

fn holds_of(process: *const PGPROC) -> Option<&'static Holds> {
    // SAFETY: a process's record is in that array.
    HOLDS.get().get(unsafe { process.offset_from((*pg_sys::ProcGlobal).allProcs) } as usize)
}

/// This backend is about to end its transaction and keep these locks, each of a holder that began at that time.
pub fn publish(locks: impl Iterator<Item = ((Oid, u32), Duration)>) {
    let mut oldest = FxHashMap::<u64, u64>::default();
    for (lock, began) in locks {
        let began = began.as_nanos() as u64;
        oldest.entry(key_of(lock)).and_modify(|it| *it = began.min(*it)).or_insert(began);
    }
    // SAFETY: a plain global.
    let holds = holds_of(unsafe { pg_sys::MyProc }).expect("it is a backend");
    for slot in holds.slots.iter().filter(|it| it.lock.load(SeqCst) != 0) {
        match oldest.remove(&slot.lock.load(SeqCst)) {
            Some(since) => slot.since.store(since, SeqCst),
            None => slot.lock.store(0, SeqCst),
        }
    }
    let mut new: Vec<_> = oldest.into_iter().map(|(lock, since)| (since, lock)).collect();
    new.sort_unstable();
    let mut oldest_first = new.into_iter();
    let free = holds.slots.iter().filter(|it| it.lock.load(SeqCst) == 0);
    for (slot, (since, lock)) in free.zip(&mut oldest_first) {
        slot.since.store(since, SeqCst);
        slot.lock.store(lock, SeqCst);
    }
    holds.others_since.store(oldest_first.next().map_or(0, |it| it.0), SeqCst);
}

/// Whether that process has kept this lock for a transaction that had begun by `time`.
pub fn is_kept_from(process: &PGPROC, lock: (Oid, u32), time: Duration) -> bool {
    let Some(holds) = holds_of(process) else { return false };
    // This comes first, since a lock may move from there to a slot.
    let others_since = holds.others_since.load(SeqCst);
    let slot = holds.slots.iter().find(|it| it.lock.load(SeqCst) == key_of(lock));
    let since = slot.map_or(others_since, |it| it.since.load(SeqCst));
    (1..=time.as_nanos() as u64).contains(&since)
}
