//! The ranges of values that this member keeps of sequences with `CACHE n`. On PostgreSQL each session has
//! such a range. Here a member's sessions share one, since they share its backends.
//!
//! They are kept in shared memory only, so no crash, old disk or copied directory can bring back a
//! value that was already used.

use std::time::Duration;

use interlock_changes::sequence::Values;
use interlock_link::{Answer, Ask};
use pgrx::pg_sys::{self, Oid};
use pgrx::{PGRXSharedMemory, PgLwLock, PgRelation, PgSharedMemoryInitialization};

use super::{Reserved, batches, class_of, counter, draws, names};
use crate::pg::backend::now;
use crate::pg::lifetime::PerTransaction;
use crate::pg::link;

/// Sequences in use at once, in sets of [`WAYS`]. Past it the oldest range goes, leaving a gap.
const SETS: usize = 256;
const WAYS: usize = 8;

#[derive(Clone, Copy, Default)]
struct Slot {
    sequence: Oid,
    /// `ALTER SEQUENCE` gives the sequence a new file, and so ends its ranges.
    file: Oid,
    values: Values,
    granted_at: Duration,
}

struct Ranges([[Slot; WAYS]; SETS]);

// SAFETY: plain data.
unsafe impl PGRXSharedMemory for Ranges {}

// SAFETY: the name is ours alone.
static RANGES: PgLwLock<Ranges> = unsafe { PgLwLock::new(c"interlock_ranges") };

/// The [message](batches::message) in which the transaction last passed a barrier for the ranges' sake.
static SYNCHRONIZED_IN: PerTransaction<Option<batches::Message>> = PerTransaction::new(None);

pub fn request_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe { RANGES.on_shmem_request() };
}

pub fn attach_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe { RANGES.on_shmem_startup(Ranges([[Slot::default(); WAYS]; SETS])) };
}

impl Ranges {
    fn set(&mut self, sequence: Oid) -> &mut [Slot; WAYS] {
        &mut self.0[sequence.to_u32() as usize % SETS]
    }

    fn find(&mut self, sequence: Oid) -> Option<&mut Slot> {
        self.set(sequence).iter_mut().find(|it| it.sequence == sequence)
    }

    /// Gives the sequence an empty slot, and returns what tells that from any later one.
    fn reserve(&mut self, sequence: Oid, file: Oid) -> Duration {
        let slots = self.set(sequence).iter_mut();
        let slot = slots.min_by_key(|it| (it.sequence != sequence, it.granted_at));
        let granted_at = now();
        *slot.expect("WAYS > 0") = Slot { sequence, file, granted_at, values: Values::default() };
        granted_at
    }
}

/// The next value of this member's range, which is renewed with `size` values when it is used up.
pub(super) fn draw(sequence: &PgRelation, size: u64) -> Result<i64, Reserved> {
    // A `setval` that has been answered may have yet to end the range here.
    if SYNCHRONIZED_IN.get() != Some(batches::message()) {
        link::ask(&Ask::Synchronize);
        // A member that has lost its vote may have values left, and is refused new ones.
        if matches!(link::ask(&Ask::IsReplica), Answer::IsReplica(true)) {
            return renew(sequence, size);
        }
        SYNCHRONIZED_IN.set(Some(batches::message()));
    }
    if let Some(value) = pop(sequence) {
        return Ok(value);
    }
    // One backend asks, and the others wait here for what it gets. So a session's values still rise.
    let mode = pg_sys::ExclusiveLock as _;
    // SAFETY: the sequence is open. After an error, the abort releases the lock.
    unsafe {
        pg_sys::LockDatabaseObject(pg_sys::RelationRelationId, sequence.oid(), 0, mode);
        let value = pop(sequence).map_or_else(|| renew(sequence, size), Ok);
        pg_sys::UnlockDatabaseObject(pg_sys::RelationRelationId, sequence.oid(), 0, mode);
        value
    }
}

fn pop(sequence: &PgRelation) -> Option<i64> {
    let (oid, file) = (sequence.oid(), class_of(sequence).0.relfilenode);
    let value = RANGES.exclusive().find(oid).filter(|it| it.file == file)?.values.pop_front()?;
    draws::note(oid, || names::committed(sequence));
    Some(value)
}

/// The slot is reserved first, so that a range which is granted just before a `setval` is not kept after it.
fn renew(sequence: &PgRelation, size: u64) -> Result<i64, Reserved> {
    let (oid, file) = (sequence.oid(), class_of(sequence).0.relfilenode);
    let reserved_at = RANGES.exclusive().reserve(oid, file);
    let mut values = counter::draw(sequence, size, None)?.batch.values;
    let value = values.pop_front().expect("no batch is empty");
    if let Some(slot) = RANGES.exclusive().find(oid).filter(|it| it.granted_at == reserved_at) {
        slot.values = values;
    }
    Ok(value)
}

/// Gives up this member's range, since the sequence has been set.
pub(super) fn void(sequence: Oid) {
    if let Some(slot) = RANGES.exclusive().find(sequence) {
        *slot = Slot::default();
    }
}
