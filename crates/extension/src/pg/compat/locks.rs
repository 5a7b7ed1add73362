//! Finds who holds a lock in PostgreSQL's lock manager, and takes locks over.

use std::ffi::c_int;

use pgrx::pg_sys::{self, Oid};

use crate::pg::constant;
use crate::pg::lock_queue::relation_tag;

/// A transaction that holds a lock.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct LockHolder {
    backend: c_int,
    transaction: u32,
    pub pid: i32,
}

impl LockHolder {
    /// Waits for the transaction's end as for a lock, so timeouts and the search for deadlocks apply.
    pub fn await_end(self) {
        let id = pg_sys::VirtualTransactionId {
            #[cfg(pg_before = "17")]
            backendId: self.backend,
            #[cfg(not(pg_before = "17"))]
            procNumber: self.backend,
            localTransactionId: self.transaction,
        };
        // SAFETY: a transaction is running, and the other may have ended.
        unsafe { pg_sys::VirtualXactLock(id, true) };
    }
}

/// The other transactions that hold a lock on a relation which conflicts with `mode`. It leaves out
/// autovacuum, which gives way to whoever queues behind it.
pub fn lock_holders(relation: Oid, mode: u32) -> Vec<LockHolder> {
    holders_of(relation_tag(relation), mode)
}

/// As [`lock_holders`], for a lock of any kind.
pub fn holders_of(tag: pg_sys::LOCKTAG, mode: u32) -> Vec<LockHolder> {
    let mut count = 0;
    // SAFETY: the list has `count` items, and is ours to free. Process records are in shared memory.
    unsafe {
        let ids = pg_sys::GetLockConflicts(&tag, mode as _, &mut count);
        let holders = std::slice::from_raw_parts(ids, count as usize).iter().filter_map(|id| {
            let backend = cfg_select! {
                pg_before = "17" => id.backendId,
                _ => id.procNumber,
            };
            let process = super::process_numbered(backend)?;
            let is_client = u32::from(process.statusFlags) & pg_sys::PROC_IS_AUTOVACUUM == 0;
            is_client.then_some(LockHolder {
                backend,
                transaction: id.localTransactionId,
                pid: process.pid,
            })
        });
        let holders = holders.collect();
        pg_sys::pfree(ids.cast());
        holders
    }
}

/// Takes locks on relations whoever holds or wants them. The caller must wait for the other holders
/// before it relies on any.
pub fn lock_regardless(locks: &[(Oid, u32)]) {
    /// Puts this process's table of conflicts back, even after an error.
    struct Restore(*const *const pg_sys::LOCKMASK, *const pg_sys::LOCKMASK);
    impl Drop for Restore {
        fn drop(&mut self) {
            // SAFETY: it is what was there.
            if unsafe { constant::replace(self.0, self.1) }.is_err() {
                std::process::abort();
            }
        }
    }
    static NO_CONFLICTS: [pg_sys::LOCKMASK; pg_sys::MAX_LOCKMODES as usize] = [0; _];
    // SAFETY: the table of methods is this process's own. A request that does not wait reads its
    // conflicts only for itself: it wakes nobody, and serves no interrupt.
    unsafe {
        let methods = pg_sys::GetLockTagsMethodTable(&relation_tag(Oid::INVALID));
        let place = &raw const (*methods).conflictTab;
        let conflicts = constant::replace(place, NO_CONFLICTS.as_ptr())
            .unwrap_or_else(|error| pgrx::error!("could not take over locks: {error}"));
        let _restore = Restore(place, conflicts);
        for &(relation, mode) in locks {
            pg_sys::LockAcquire(&relation_tag(relation), mode as _, false, true);
        }
    }
}

/// Whether this backend holds the lock in exactly this mode.
pub fn is_lock_held(tag: &pg_sys::LOCKTAG, mode: pg_sys::LOCKMODE) -> bool {
    // SAFETY: a look-up in this backend's own lock table.
    unsafe {
        pg_sys::LockHeldByMe(
            tag,
            mode,
            #[cfg(not(pg_before = "17"))]
            false,
        )
    }
}

/// The head of one of the lock manager's lists.
#[cfg(pg_before = "16")]
type Head = pg_sys::SHM_QUEUE;
/// The head of one of the lock manager's lists.
#[cfg(not(pg_before = "16"))]
type Head = pg_sys::dlist_head;

/// The items of one of the lock manager's lists, whose links lie at this offset in them.
///
/// # Safety
/// `head` is such a list, and it does not change while the result is used.
pub unsafe fn linked_locks(
    head: *mut Head,
    offset: usize,
) -> impl Iterator<Item = *mut pg_sys::PROCLOCK> {
    #[cfg(not(pg_before = "16"))]
    let head = head.cast::<pg_sys::dlist_node>();
    // SAFETY: as the caller promises.
    let mut link = unsafe { (*head).next };
    std::iter::from_fn(move || {
        let item = (link != head).then(|| link.wrapping_byte_sub(offset).cast())?;
        // SAFETY: as the caller promises.
        link = unsafe { (*link).next };
        Some(item)
    })
}
