//! Lists this backend's locks on relations. PostgreSQL's own list has every backend's, and stops them all.

use std::mem::offset_of;

use pgrx::pg_sys::{self, LWLockMode::LW_SHARED, LockTagType, Oid, PROCLOCK};

/// A fast-path slot has a bit for each of the modes 1 to 3. From 18 on, the slots come in groups.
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
        for (slot, relation) in (*me).fpRelId.into_iter().enumerate() {
            add(relation.to_u32(), (*me).fpLockBits >> (slot * SLOT_BITS));
        }
        pg_sys::LWLockRelease(&raw mut (*me).fpInfoLock);

        for partition in 0..pg_sys::NUM_LOCK_PARTITIONS as usize {
            let head = &raw mut (*me).myProcLocks[partition];
            if (&raw const (*head).next).read_volatile() == head {
                continue;
            }
            let offset = pg_sys::LOCK_MANAGER_LWLOCK_OFFSET as usize + partition;
            let guard = &raw mut (*pg_sys::MainLWLockArray.add(offset)).lock;
            pg_sys::LWLockAcquire(guard, LW_SHARED);
            let mut link = (*head).next;
            while link != head {
                let held = link.byte_sub(offset_of!(PROCLOCK, procLink)).cast::<PROCLOCK>();
                let tag = (*(*held).tag.myLock).tag;
                if tag.locktag_type == LockTagType::LOCKTAG_RELATION as u8 {
                    add(tag.locktag_field2, (*held).holdMask as u64 >> 1);
                }
                link = (*link).next;
            }
            pg_sys::LWLockRelease(guard);
        }
    }
    found
}
