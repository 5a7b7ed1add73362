//! Lists this backend's locks on relations. PostgreSQL's own list has every backend's, and stops them all.

use std::mem::offset_of;

use pgrx::pg_sys::{self, LWLockMode::LW_SHARED, LockTagType, Oid, PROCLOCK};

use super::lock_manager::{Link, listed};

/// So many fast-path slots share one word of bits.
const GROUP_SLOTS: usize = 16;

/// A fast-path slot has a bit for each of the modes 1 to 3.
const SLOT_BITS: usize = 3;
const SLOT_MASK: u64 = (1 << SLOT_BITS) - 1;

/// The users' relations that are locked in `ROW EXCLUSIVE` mode or a weaker one, each with bit `1 << mode`
/// set for those modes. A relation may come twice.
pub fn weakly_locked() -> Vec<(Oid, u8)> {
    let mut found = Vec::with_capacity(16);
    let mut add = |relation: u32, modes: u64| {
        if relation >= pg_sys::FirstNormalObjectId && modes & SLOT_MASK != 0 {
            found.push((relation.into(), ((modes & SLOT_MASK) << 1) as u8));
        }
    };
    // SAFETY: each part is read under the lock that guards it. Another backend may move a lock from a
    // slot to a list, but only that way and under the slots' lock, so none is missed in this order.
    unsafe {
        let me = pg_sys::MyProc;
        pg_sys::LWLockAcquire(&raw mut (*me).fpInfoLock, LW_SHARED);
        let (words, groups) = fast_path_slots(&*me);
        for (bits, group) in words.iter().zip(groups).filter(|it| *it.0 != 0) {
            for (slot, relation) in group.iter().enumerate() {
                add(relation.to_u32(), bits >> (slot * SLOT_BITS));
            }
        }
        pg_sys::LWLockRelease(&raw mut (*me).fpInfoLock);

        for partition in 0..pg_sys::NUM_LOCK_PARTITIONS as usize {
            let head = (&raw mut (*me).myProcLocks[partition]).cast::<Link>();
            if (&raw const (*head).next).read_volatile() == head {
                continue;
            }
            let offset = pg_sys::LOCK_MANAGER_LWLOCK_OFFSET as usize + partition;
            let guard = &raw mut (*pg_sys::MainLWLockArray.add(offset)).lock;
            pg_sys::LWLockAcquire(guard, LW_SHARED);
            for held in listed(head, offset_of!(PROCLOCK, procLink)) {
                let tag = (*(*held).tag.myLock).tag;
                if tag.locktag_type == LockTagType::LOCKTAG_RELATION as u8 {
                    add(tag.locktag_field2, (*held).holdMask as u64 >> 1);
                }
            }
            pg_sys::LWLockRelease(guard);
        }
    }
    found
}

/// The bits and the relations of each group of a process's fast-path slots. Before 18 there is one group.
fn fast_path_slots(process: &pg_sys::PGPROC) -> (&[u64], &[[Oid; GROUP_SLOTS]]) {
    use std::slice;
    #[cfg(pg_before = "18")]
    return (slice::from_ref(&process.fpLockBits), slice::from_ref(&process.fpRelId));
    // SAFETY: every process has that many groups.
    #[cfg(not(pg_before = "18"))]
    unsafe {
        const { assert!(pg_sys::FP_LOCK_SLOTS_PER_GROUP as usize == GROUP_SLOTS) };
        let count = pg_sys::FastPathLockGroupsPerBackend as usize;
        (
            slice::from_raw_parts(process.fpLockBits, count),
            slice::from_raw_parts(process.fpRelId.cast(), count),
        )
    }
}
