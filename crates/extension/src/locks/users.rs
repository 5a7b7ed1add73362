//! The table locks that plain statements hold on their own member alone, as long as no `LOCK TABLE`
//! watches for them. `README.md` has the argument.
//!
//! A backend lists a key and then looks whether it is watched. The member has it watched and then looks
//! who has listed it. So at least one of them sees the other.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicI32, AtomicU64, AtomicUsize};

use indexmap::IndexMap;
use interlock_writeset::Key;
use pgrx::pg_sys::{self, Datum, Oid, SubTransactionId};
use pgrx::{FromDatum, IntoDatum};
use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::pg::backend::Local;
use crate::pg::settings::require_applier;
use crate::sql_function;

sql_function!("interlock_watch", watch);

/// The keys that a transaction can list. It asks the group for further tables.
const LISTED_MAX: usize = 2048;

/// Watched keys are a bitmap of so many words. A key that shares its bit is asked for needlessly.
const WATCHED_WORDS: usize = 4096;

type Watched = [AtomicU64; WATCHED_WORDS];

#[repr(C, align(64))]
struct Slot {
    pid: AtomicI32,
    count: AtomicUsize,
    keys: [AtomicU64; LISTED_MAX],
}

static WATCHED: Local<*const Watched> = Local::new(std::ptr::null());

/// One for each backend.
static SLOTS: Local<*const Slot> = Local::new(std::ptr::null());

/// The tables and modes in this backend's slot, in its order, each with the subtransaction that locked it.
static LISTED: Local<IndexMap<(Oid, u32), SubTransactionId, FxBuildHasher>> =
    Local::new(IndexMap::with_hasher(FxBuildHasher));

fn slot_count() -> usize {
    // SAFETY: a plain global, which is set before shared memory is requested.
    unsafe { pg_sys::MaxBackends as usize }
}

pub fn request_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe {
        pg_sys::RequestAddinShmemSpace(size_of::<Watched>() + slot_count() * size_of::<Slot>())
    };
}

pub fn attach_memory() {
    let (size, mut found) = (slot_count() * size_of::<Slot>(), false);
    // SAFETY: only the postmaster runs this. Both are aligned to a cache line, and any bytes are valid.
    unsafe {
        let (name, users) =
            (c"interlock watched tables".as_ptr(), c"interlock table users".as_ptr());
        let watched =
            pg_sys::ShmemInitStruct(name, size_of::<Watched>(), &mut found).cast::<Watched>();
        WATCHED.set(watched);
        SLOTS.set(pg_sys::ShmemInitStruct(users, size, &mut found).cast());
        if !found {
            watched.write_bytes(0, 1);
            slots().iter().for_each(|slot| slot.count.store(0, Relaxed));
        }
    }
}

fn watched() -> &'static Watched {
    // SAFETY: `attach_memory` ran in the postmaster, and shared memory outlives every backend.
    unsafe { &*WATCHED.get() }
}

fn slots() -> &'static [Slot] {
    // SAFETY: as for `watched`.
    unsafe { std::slice::from_raw_parts(SLOTS.get(), slot_count()) }
}

fn own_slot() -> &'static Slot {
    // SAFETY: a plain global. A client's backend has an id, and they count from 1.
    &slots()[unsafe { pg_sys::MyBackendId } as usize - 1]
}

/// A key's word in the bitmap, and its bit there.
fn place_of(key: u64) -> (usize, u64) {
    ((key >> 7) as usize % WATCHED_WORDS, 1 << ((key >> 1) % 64))
}

pub fn is_watched(key: Key) -> bool {
    let (word, bit) = place_of(key.bits());
    watched()[word].load(SeqCst) & bit != 0
}

pub fn is_listed(used: (Oid, u32)) -> bool {
    LISTED.with(|listed| listed.contains_key(&used))
}

/// Lists a table in a mode that is not yet listed. Returns false if the group must be asked for it instead.
pub fn list(used: (Oid, u32), key: Key) -> bool {
    let (slot, count) = (own_slot(), LISTED.with(|listed| listed.len()));
    let Some(place) = slot.keys.get(count) else { return false };
    // SAFETY: a plain global, and a transaction is running.
    let (pid, subtransaction) =
        unsafe { (pg_sys::MyProcPid, pg_sys::GetCurrentSubTransactionId()) };
    slot.pid.store(pid, Relaxed);
    place.store(key.bits(), Relaxed);
    slot.count.store(count + 1, SeqCst);
    if is_watched(key) {
        slot.count.store(count, SeqCst);
        return false;
    }
    LISTED.with(|listed| listed.insert(used, subtransaction));
    true
}

/// Forgets the locks that end with this subtransaction, or with the transaction if it is 0.
pub fn roll_back_to(subtransaction: SubTransactionId) {
    LISTED.with(|listed| {
        let kept = listed.partition_point(|_, &locker| locker < subtransaction);
        if kept < listed.len() {
            listed.truncate(kept);
            own_slot().count.store(kept, SeqCst);
        }
    });
}

/// `interlock.watch(keys)` watches these keys and no others. It gives two numbers for each that a backend
/// has listed: the process id, and the key.
unsafe fn watch(call: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.watch()");
    // SAFETY: the function is strict, and takes one `int8[]`.
    let keys = unsafe { Vec::<i64>::from_datum((*call).args.as_slice(1)[0].value, false) };
    let keys: FxHashSet<u64> = keys.expect("STRICT").into_iter().map(|it| it as u64).collect();
    let mut bitmap = vec![0; WATCHED_WORDS];
    keys.iter().map(|&key| place_of(key)).for_each(|(word, bit)| bitmap[word] |= bit);
    let changed = watched().iter().zip(bitmap).filter(|(word, bits)| word.load(SeqCst) != *bits);
    changed.for_each(|(word, bits)| word.store(bits, SeqCst));
    let mut users = Vec::new();
    for slot in slots() {
        let listed = slot.keys[..slot.count.load(SeqCst)].iter().map(|key| key.load(Relaxed));
        let wanted = listed.filter(|key| keys.contains(key));
        users.extend(wanted.flat_map(|key| [slot.pid.load(Relaxed).into(), key as i64]));
    }
    users.into_datum().expect("an array is never NULL")
}
