//! Reads PostgreSQL's lock queues, to find everybody who is ahead of an applier, and lets a waiter
//! pass the workers that only hold locks for others.

use std::mem::offset_of;

use pgrx::pg_sys::{
    self, Datum, LOCKMODE, LOCKTAG, LockInstanceData, LockTagType, Oid, PGPROC, PROCLOCK,
};
use pgrx::{FromDatum, IntoDatum};

use crate::pg::compat::linked_locks;
use crate::pg::settings::require_applier;
use crate::sql_function;

sql_function!("interlock_rivals", rivals);
sql_function!("interlock_admit", admit);

/// Locks that are held for one step, such as adding a page to a file, and not until a transaction
/// ends. Their holder does not count as a blocker, since rolling it back would free them no sooner.
const BRIEF_LOCKS: [LockTagType::Type; 4] = [
    LockTagType::LOCKTAG_RELATION_EXTEND,
    LockTagType::LOCKTAG_DATABASE_FROZEN_IDS,
    LockTagType::LOCKTAG_PAGE,
    LockTagType::LOCKTAG_SPECULATIVE_TOKEN,
];

/// The tag of the lock on a table or an index.
pub fn relation_tag(relation: Oid) -> LOCKTAG {
    LOCKTAG {
        // SAFETY: a plain global.
        locktag_field1: unsafe { pg_sys::MyDatabaseId }.to_u32(),
        locktag_field2: relation.to_u32(),
        locktag_type: LockTagType::LOCKTAG_RELATION as _,
        locktag_lockmethodid: pg_sys::DEFAULT_LOCKMETHOD as _,
        ..LOCKTAG::default()
    }
}

/// The tag of the lock that orders those who wait for one version of a row.
pub fn tuple_tag(relation: Oid, tid: pg_sys::ItemPointerData) -> LOCKTAG {
    let (block, offset) = pgrx::itemptr::item_pointer_get_both(tid);
    LOCKTAG {
        locktag_field3: block,
        locktag_field4: offset,
        locktag_type: LockTagType::LOCKTAG_TUPLE as _,
        ..relation_tag(relation)
    }
}

/// Whether any other backend holds this lock. It looks at no other lock, so it is cheap.
pub fn is_held(tag: &LOCKTAG) -> bool {
    let mut count = 0;
    // SAFETY: the tag is whole, and the list that is returned is freed with the current context.
    unsafe { pg_sys::GetLockConflicts(tag, pg_sys::AccessExclusiveLock as _, &mut count) };
    count > 0
}

/// The other backends that would get this lock before a request in `mode` that is made now.
pub fn ahead_of_request(tag: &LOCKTAG, mode: LOCKMODE) -> Vec<i32> {
    // SAFETY: the copy has as many items as it counts, and lives in the current context.
    let (locks, me) = unsafe {
        let all = &*pg_sys::GetLockStatusData();
        (std::slice::from_raw_parts(all.locks, all.nelements as usize), pg_sys::MyProcPid)
    };
    let queue = locks.iter().filter(|it| is_same(&it.locktag, tag) && it.leaderPid != me);
    queue.filter(|it| holds_against(it, mode) || awaits_against(it, mode)).map(leader).collect()
}

/// `interlock.rivals(pid)` is like `pg_blocking_pids`, but leaves out the holders of brief locks.
/// It learns the kind of lock and its holders in one look, so it cannot mix up two waits.
///
/// # Safety
/// `call` is PostgreSQL's call of that function.
unsafe fn rivals(call: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.rivals()");
    let mut blockers = Vec::new();
    // SAFETY: the function is strict, and takes one `int4`. Each blocked process names a range of
    // the locks and a range of the waiters.
    unsafe {
        let pid = i32::from_datum((*call).args.as_slice(1)[0].value, false).expect("STRICT");
        let found = &*pg_sys::GetBlockerStatusData(pid);
        for blocked in std::slice::from_raw_parts(found.procs, found.nprocs as usize) {
            let queue = found.locks.add(blocked.first_lock as usize);
            let queue = std::slice::from_raw_parts(queue, blocked.num_locks as usize);
            let earlier = found.waiter_pids.add(blocked.first_waiter as usize);
            let earlier = std::slice::from_raw_parts(earlier, blocked.num_waiters as usize);
            blockers.extend(blockers_in(queue, blocked.pid, earlier));
        }
    }
    blockers.into_datum().expect("an array is never NULL")
}

/// The tag of a lock that marks a worker as idle. It shares that lock for as long as it has done nothing
/// under its table locks.
pub fn idle_tag() -> LOCKTAG {
    LOCKTAG {
        locktag_field2: pg_sys::ExtensionRelationId.to_u32(),
        locktag_field4: 1,
        locktag_type: LockTagType::LOCKTAG_OBJECT as _,
        ..relation_tag(Oid::INVALID)
    }
}

/// `interlock.admit(pid, idle, client)` grants a process the table lock that it waits for, ahead of
/// the queue, and says whether it has. The only holders that may be in its way are `client`, and those
/// of the workers `idle` that still are.
///
/// # Safety
/// `call` is PostgreSQL's call of that function.
unsafe fn admit(call: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.admit()");
    // SAFETY: the function is strict, and takes those types. With the locks of all partitions, as the
    // search for deadlocks takes them, no queue can change. The grant is that of `ProcLockWakeup`.
    unsafe {
        let arguments = (*call).args.as_slice(3);
        let [pid, client] = [0, 2].map(|at| arguments[at].value.value() as i32);
        let idle = Vec::<i32>::from_datum(arguments[1].value, false).expect("STRICT");
        let waiter = pg_sys::BackendPidGetProc(pid);
        let first = pg_sys::MainLWLockArray.add(pg_sys::LOCK_MANAGER_LWLOCK_OFFSET as usize);
        let partitions =
            (0..pg_sys::NUM_LOCK_PARTITIONS as usize).map(|at| &raw mut (*first.add(at)).lock);
        partitions
            .clone()
            .for_each(|it| _ = pg_sys::LWLockAcquire(it, pg_sys::LWLockMode::LW_EXCLUSIVE));
        let may_be_passed = |holder: *mut PGPROC| {
            let is_mark = |it: *mut PROCLOCK| is_same(&(*(*it).tag.myLock).tag, &idle_tag());
            let mut held = (0..pg_sys::NUM_LOCK_PARTITIONS as usize).flat_map(|at| {
                linked_locks(&raw mut (*holder).myProcLocks[at], offset_of!(PROCLOCK, procLink))
            });
            (*holder).pid == client || idle.contains(&(*holder).pid) && held.any(is_mark)
        };
        let is_free = |lock: *mut pg_sys::LOCK| {
            let mode = (*waiter).waitLockMode;
            (*lock).tag.locktag_type == LockTagType::LOCKTAG_RELATION as u8
                && linked_locks(&raw mut (*lock).procLocks, offset_of!(PROCLOCK, lockLink)).all(
                    |it| {
                        let holder = (*it).tag.myProc;
                        holder == waiter
                            || !is_against((*it).holdMask, mode)
                            || may_be_passed(holder)
                    },
                )
        };
        let lock = waiter.as_ref().filter(|it| it.pid == pid).map(|it| it.waitLock);
        let granted = lock.filter(|&lock| !lock.is_null() && is_free(lock));
        if let Some(lock) = granted {
            pg_sys::GrantLock(lock, (*waiter).waitProcLock, (*waiter).waitLockMode);
            pg_sys::ProcWakeup(waiter, pg_sys::ProcWaitStatus::PROC_WAIT_STATUS_OK);
        }
        partitions.rev().for_each(|it| pg_sys::LWLockRelease(it));
        granted.is_some().into()
    }
}

/// Those in `queue` whom the process `blocked` waits for. `earlier` began to wait before it.
fn blockers_in(queue: &[LockInstanceData], blocked: i32, earlier: &[i32]) -> Vec<i32> {
    let request = queue.iter().find(|it| it.pid == blocked);
    let is_lasting =
        |it: &&LockInstanceData| !BRIEF_LOCKS.contains(&it.locktag.locktag_type.into());
    let Some(request) = request.filter(is_lasting) else { return Vec::new() };
    let mode = request.waitLockMode;
    let others = queue.iter().filter(|it| it.leaderPid != request.leaderPid);
    others
        .filter(|it| {
            holds_against(it, mode) || earlier.contains(&it.pid) && awaits_against(it, mode)
        })
        .map(leader)
        .collect()
}

/// The backend that holds a lock, or that started the parallel worker which does. Only that one can be
/// rolled back.
fn leader(lock: &LockInstanceData) -> i32 {
    lock.leaderPid
}

fn holds_against(lock: &LockInstanceData, mode: LOCKMODE) -> bool {
    is_against(lock.holdMask, mode)
}

fn is_against(held_modes: pg_sys::LOCKMASK, mode: LOCKMODE) -> bool {
    let modes = 1..=pg_sys::AccessExclusiveLock as LOCKMODE;
    modes.filter(|held| held_modes & (1 << held) != 0).any(|held| conflict(held, mode))
}

fn awaits_against(lock: &LockInstanceData, mode: LOCKMODE) -> bool {
    conflict(lock.waitLockMode, mode)
}

fn conflict(one: LOCKMODE, other: LOCKMODE) -> bool {
    // SAFETY: both come from PostgreSQL, whose table of conflicts also has a row for "no lock".
    unsafe { pg_sys::DoLockModesConflict(one, other) }
}

fn is_same(a: &LOCKTAG, b: &LOCKTAG) -> bool {
    a.locktag_type == b.locktag_type
        && a.locktag_field1 == b.locktag_field1
        && a.locktag_field2 == b.locktag_field2
        && a.locktag_field3 == b.locktag_field3
        && a.locktag_field4 == b.locktag_field4
}
