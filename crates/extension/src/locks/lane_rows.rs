//! Tells a bulk statement or a follower which rows a transaction in a lane may hold, since the heap does not show that.
//!
//! If it [owed](super::owed) the lock of such a row, it would have the row in the heap while it waits for the holder.
//! A holder that left its lane would then wait for it in turn. This is only advice: a note that is wrong costs a
//! round trip, and after one that is lost the holder has the statement rolled back.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use interlock_changes::net::PackedTid;
use pgrx::pg_sys::{self, Oid};
use rustc_hash::FxBuildHasher;

use crate::data::lasting_snapshots;
use crate::pg::backend::{Local, now};
use crate::pg::shared_memory::attach_zeroed;

/// They take 1 MB. A note lasts until another row needs its slot, on average for as many notes.
const SLOTS: usize = 1 << 17;

/// A note has milliseconds of [`now`] in these bits, and a part of its row's hash in the others.
const TIME_MASK: u64 = (1 << 42) - 1;

static NOTES: Local<&[AtomicU64]> = Local::new(&[]);

pub fn request_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe { pg_sys::RequestAddinShmemSpace(SLOTS * size_of::<AtomicU64>()) };
}

pub fn attach_memory() {
    // SAFETY: only the postmaster runs this, after `request_memory`, and zeroes are valid.
    NOTES.set(unsafe { attach_zeroed(c"interlock rows of lanes", SLOTS) });
}

fn slot_and_tag(table: Oid, place: PackedTid) -> (&'static AtomicU64, u64) {
    let hash = FxBuildHasher.hash_one((table.to_u32(), place));
    (&NOTES.get()[hash as usize % SLOTS], hash & !TIME_MASK)
}

/// A statement in this lane is about to write or lock this version.
pub fn note(table: Oid, place: PackedTid) {
    let (slot, tag) = slot_and_tag(table, place);
    slot.store(tag | (now().as_millis() as u64 + 1), SeqCst);
}

/// Whether a lane has noted this version, and still has a transaction that had begun by then.
pub fn may_be_held(table: Oid, place: PackedTid) -> bool {
    let (slot, tag) = slot_and_tag(table, place);
    let note = slot.load(SeqCst);
    note & !TIME_MASK == tag
        && lasting_snapshots::is_any_from(Duration::from_millis(note & TIME_MASK))
}
