//! Operations on PostgreSQL's lock manager for which it has no function.

use std::mem::offset_of;

use pgrx::pg_sys::{self, LOCKMASK, LOCKMODE, LockTagType, Oid, PGPROC, PROCLOCK};

use crate::pg::backend::Local;
use crate::pg::constant;
use crate::pg::lock_queue::relation_tag;

/// For each mode, the modes that it conflicts with.
type Conflicts = [LOCKMASK; pg_sys::AccessExclusiveLock as usize + 1];

/// This process's own copy of that table, once PostgreSQL uses it.
static CONFLICTS: Local<Option<*mut Conflicts>> = Local::new(None);

/// Takes a relation's lock at once, whoever holds it or waits for it. Whoever asks later conflicts with it
/// as usual. Returns false if PostgreSQL's lock table is full.
pub fn seize_lock(relation: Oid, mode: u32, for_session: bool) -> bool {
    struct Restore(*mut Conflicts, Conflicts);
    impl Drop for Restore {
        fn drop(&mut self) {
            // SAFETY: the copy is never freed.
            unsafe { self.0.write(self.1) };
        }
    }
    let tag = relation_tag(relation);
    // SAFETY: the table has a row for each mode, and only this process reads its copy. With no conflicts
    // the call cannot wait, so it serves no interrupt and wakes nobody meanwhile.
    unsafe {
        let conflicts = CONFLICTS.get().unwrap_or_else(|| {
            let place = &raw const (*pg_sys::GetLockTagsMethodTable(&tag)).conflictTab;
            let copy = Box::into_raw(Box::new((*place).cast::<Conflicts>().read()));
            constant::replace(place, copy.cast()).expect("the table of conflicts can be replaced");
            copy
        });
        CONFLICTS.set(Some(conflicts));
        let _restore = Restore(conflicts, conflicts.replace(Conflicts::default()));
        let unused = std::ptr::null_mut();
        pg_sys::LockAcquireExtended(
            &tag,
            mode as _,
            for_session,
            true,
            false,
            unused,
            #[cfg(not(pg_before = "18"))]
            false,
        ) != pg_sys::LockAcquireResult::LOCKACQUIRE_NOT_AVAIL
    }
}

/// Runs `run` while no lock is taken or released, other than by the fast path. It must raise no error.
fn frozen<R>(run: impl FnOnce() -> R) -> R {
    // SAFETY: the partitions of the lock table are locked in their order.
    unsafe {
        let first = pg_sys::MainLWLockArray.add(pg_sys::LOCK_MANAGER_LWLOCK_OFFSET as usize);
        let partitions =
            (0..pg_sys::NUM_LOCK_PARTITIONS).map(|at| &raw mut (*first.add(at as _)).lock);
        for partition in partitions.clone() {
            pg_sys::LWLockAcquire(partition, pg_sys::LWLockMode::LW_EXCLUSIVE);
        }
        let result = run();
        partitions.rev().for_each(|partition| pg_sys::LWLockRelease(partition));
        result
    }
}

/// A link in one of the lock table's lists, which are rings. A list's head is one too.
pub(super) type Link = cfg_select! {
    pg_before = "16" => pg_sys::SHM_QUEUE,
    _ => pg_sys::dlist_node,
};

/// The items of one of the lock table's lists, whose links lie at `offset`.
///
/// # Safety
/// The list's partition of the lock table is locked.
pub(super) unsafe fn listed(head: *mut Link, offset: usize) -> impl Iterator<Item = *mut PROCLOCK> {
    // SAFETY: as the caller promises.
    let next = move |link: &*mut Link| Some(unsafe { (**link).next });
    let links = std::iter::successors(next(&head), next).take_while(move |&link| link != head);
    links.map(move |link| link.wrapping_byte_sub(offset).cast())
}

/// The processes that wait for a lock. Unless the lock table is [`frozen`], that is only a hint.
fn waiters() -> impl Iterator<Item = *mut PGPROC> {
    // SAFETY: process records are in shared memory. One is in a queue exactly while it names a lock there.
    unsafe {
        let all = &*pg_sys::ProcGlobal;
        let processes = (0..all.allProcCount).map(|at| all.allProcs.add(at as usize));
        processes.filter(|&it| !(&raw const (*it).waitLock).read_volatile().is_null())
    }
}

/// What another process waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Awaited {
    Relation(Oid, LOCKMODE),
    /// The end of this process's transaction.
    OwnTransaction,
}

/// It takes no lock, so a wait that begins or ends just now may be wrongly listed or left out.
pub fn awaited_locks() -> Vec<Awaited> {
    // SAFETY: the records of processes and locks stay in shared memory.
    let awaited = |process: *mut PGPROC| unsafe {
        let tag = (&raw const (*process).waitLock).read_volatile().as_ref()?.tag;
        match tag.locktag_type.into() {
            LockTagType::LOCKTAG_RELATION => {
                Some(Awaited::Relation(tag.locktag_field2.into(), (*process).waitLockMode))
            }
            LockTagType::LOCKTAG_VIRTUALTRANSACTION => {
                (tag.locktag_field1 == own_number_in_tags()).then_some(Awaited::OwnTransaction)
            }
            _ => None,
        }
    };
    waiters().filter_map(awaited).collect()
}

/// What stands for this backend in the tag of its transaction's lock.
fn own_number_in_tags() -> u32 {
    // SAFETY: every backend has a process record.
    let me = unsafe { &*pg_sys::MyProc };
    cfg_select! {
        pg_before = "17" => me.backendId as u32,
        _ => me.vxid.procNumber as u32,
    }
}

pub fn has_lock_waiters() -> bool {
    waiters().next().is_some()
}

/// The user's relation that a lock is on.
///
/// # Safety
/// The lock table is [`frozen`].
unsafe fn relation_of(hold: *mut PROCLOCK) -> Option<Oid> {
    // SAFETY: as the caller promises.
    let tag = unsafe { (*(*hold).tag.myLock).tag };
    let is_users = tag.locktag_type == LockTagType::LOCKTAG_RELATION as u8
        && tag.locktag_field2 >= pg_sys::FirstNormalObjectId;
    is_users.then(|| tag.locktag_field2.into())
}

/// Grants a backend and its parallel workers the locks that they wait for, where only the order of a
/// queue is in their way. PostgreSQL's own search for deadlocks does the like.
pub fn grant_ahead_of_queue(pid: i32) {
    grant_past(pid, None, |_| true);
}

/// The same, for a lock on a relation that `is_chosen` and that `holder` has. That is in nobody's way.
pub fn grant_past_holder(pid: i32, holder: *mut PGPROC, is_chosen: impl Fn(Oid) -> bool) {
    grant_past(pid, Some(holder), |relation| relation.is_some_and(&is_chosen));
}

fn grant_past(pid: i32, holder: Option<*mut PGPROC>, is_chosen: impl Fn(Option<Oid>) -> bool) {
    // SAFETY: the lock table is frozen, and these are the steps of `ProcLockWakeup`.
    frozen(|| unsafe {
        for process in waiters() {
            let (lock, request) = ((*process).waitLock, (*process).waitProcLock);
            let (leader, mode): (_, LOCKMODE) = ((*request).groupLeader, (*process).waitLockMode);
            if (*leader).pid != pid || !is_chosen(relation_of(request)) {
                continue;
            }
            let conflicts = *(*pg_sys::GetLocksMethodTable(lock)).conflictTab.add(mode as usize);
            let holds =
                || listed((&raw mut (*lock).procLocks).cast(), offset_of!(PROCLOCK, lockLink));
            let is_holders = |it: *mut PROCLOCK| Some((*it).tag.myProc) == holder;
            let is_in_the_way = |it: *mut PROCLOCK| {
                (*it).holdMask & conflicts != 0 && (*it).groupLeader != leader && !is_holders(it)
            };
            if (holder.is_none() || holds().any(is_holders)) && !holds().any(is_in_the_way) {
                pg_sys::GrantLock(lock, request, mode);
                pg_sys::ProcWakeup(process, pg_sys::ProcWaitStatus::PROC_WAIT_STATUS_OK);
            }
        }
    });
}

/// Lets the chosen ones among those who wait for this transaction's end go on as if it had come.
/// `is_chosen` gets their process ids, and must raise no error.
pub fn release_own_waiters(is_chosen: impl Fn(i32) -> bool) {
    // SAFETY: a transaction's own lock leaves the fast path when anybody waits for it. Then the lock
    // table is frozen, and these are the steps of `ProcLockWakeup`.
    unsafe {
        let me = pg_sys::MyProc;
        if (&raw const (*me).fpVXIDLock).read_volatile()
            || !waiters().any(|it| is_chosen((*it).pid))
        {
            return;
        }
        let own = (
            LockTagType::LOCKTAG_VIRTUALTRANSACTION as u8,
            own_number_in_tags(),
            super::local_transaction_id(),
        );
        frozen(|| {
            for process in waiters() {
                let (lock, tag) = ((*process).waitLock, (*(*process).waitLock).tag);
                if (tag.locktag_type, tag.locktag_field1, tag.locktag_field2) == own
                    && is_chosen((*process).pid)
                {
                    pg_sys::GrantLock(lock, (*process).waitProcLock, (*process).waitLockMode);
                    pg_sys::ProcWakeup(process, pg_sys::ProcWaitStatus::PROC_WAIT_STATUS_OK);
                }
            }
        });
    }
}

/// Ends a transaction's wait for a relation with `40P01`, as PostgreSQL's search for deadlocks would.
pub fn fail_lock_wait(pid: i32, transaction: u32) {
    // SAFETY: the lock table is frozen, and these are the steps of `CheckDeadLock`.
    frozen(|| unsafe {
        for process in
            waiters().filter(|&it| ((*it).pid, super::transaction_of(&*it)) == (pid, transaction))
        {
            if relation_of((*process).waitProcLock).is_some() {
                let hash = pg_sys::LockTagHashCode(&(*(*process).waitLock).tag);
                pg_sys::RemoveFromWaitQueue(process, hash);
                pg_sys::SetLatch(&raw mut (*process).procLatch);
            }
        }
    });
}

/// Puts each of `holder`'s locks on users' relations into the lock group that `choose` gives for its
/// relation and its present group. The leader of a group never waits for the locks in it.
pub fn regroup_locks(holder: *mut PGPROC, choose: impl Fn(Oid, *mut PGPROC) -> *mut PGPROC) {
    // SAFETY: the lock table is frozen, and `holder` is a process record.
    frozen(|| unsafe {
        for partition in 0..pg_sys::NUM_LOCK_PARTITIONS as usize {
            let head = (&raw mut (*holder).myProcLocks[partition]).cast();
            for hold in listed(head, offset_of!(PROCLOCK, procLink)) {
                if let Some(relation) = relation_of(hold) {
                    (*hold).groupLeader = choose(relation, (*hold).groupLeader);
                }
            }
        }
    });
}
