//! Waits for the transactions on this member that have a row without having locked it in the group,
//! as every writer has while `interlock.locking` is off.

use interlock_writeset::Key;
use pgrx::pg_sys::{self, ItemPointerData, MultiXactStatus, Relation, TransactionId, XLTW_Oper};

use super::rows::newest_version;
use crate::capture::convoy;
use crate::data::blockers;
use crate::data::keys::{Precision, Strength};
use crate::data::table::{OpenIndexes, Table, Tuple, Version, place_of};
use crate::locks::{owed, spare, undecided, unlocked};
use crate::pg::backend::{Local, now};
use crate::pg::{lock_queue, lock_timeout};
use crate::write_set::claimant::Claimant;

/// Waits for the running transactions that keep a row from being locked so strongly.
///
/// # Safety
/// `relation` is open, and has a version at `tid`.
pub unsafe fn wait_for_holders(relation: Relation, tid: ItemPointerData, strength: Strength) {
    // SAFETY: as the caller promises.
    unsafe {
        match DISPLACES.get() {
            Some(own) if displace_unlocked(relation, tid, own) => {}
            // The caller looks again. A wait might be for one who has only just got the row.
            Some(_) if LOOKS_LEFT.get() > 0 => {
                LOOKS_LEFT.set(LOOKS_LEFT.get() - 1);
                std::thread::sleep(std::time::Duration::from_millis(1));
                pgrx::check_for_interrupts!();
            }
            // Unlike a look, a wait has an edge in the search for deadlocks, and a timeout.
            _ => _ = wait_for_holders_if(relation, tid, strength, |_| true),
        }
    }
}

/// Likewise, if they are all convoys. Returns whether it has waited.
///
/// The caller has the row's lock in the group, so they only owe it. They will be refused it, and wait for nobody.
///
/// # Safety
/// As for [`wait_for_holders`].
pub unsafe fn wait_for_convoys(
    relation: Relation,
    tid: ItemPointerData,
    strength: Strength,
) -> bool {
    // SAFETY: as the caller promises.
    unsafe { wait_for_holders_if(relation, tid, strength, owed::is_convoy) }
}

/// How strong a lock the transaction has from its lane on the row that it is about to take here.
static DISPLACES: Local<Option<Strength>> = Local::new(None);

/// How often it may yet find that row taken, and nobody to displace.
static LOOKS_LEFT: Local<u32> = Local::new(0);

const EMPTY_LOOKS_MAX: u32 = 100;

/// Has `take` write or lock a row whose lock the transaction got in a lane. Whoever is in its way lacks
/// that lock, being optimistic or only [owing](owed) it, and so is displaced and not waited for.
///
/// # Safety
/// As for [`wait_for_holders`].
pub unsafe fn displacing<R>(
    (relation, tid): (Relation, ItemPointerData),
    strength: Strength,
    take: impl FnOnce() -> R,
) -> R {
    // SAFETY: as the caller promises.
    unsafe { displace_unlocked(relation, tid, strength) };
    LOOKS_LEFT.set(EMPTY_LOOKS_MAX);
    DISPLACES.during(Some(strength), take)
}

pub fn is_displacing() -> bool {
    DISPLACES.get().is_some()
}

/// Returns whether there was anybody to displace.
unsafe fn displace_unlocked(relation: Relation, tid: ItemPointerData, strength: Strength) -> bool {
    let mut has_displaced = false;
    loop {
        // SAFETY: as the caller promises.
        let (tid, seen_at, holders) = unsafe {
            let (tid, seen_at) = (newest_version(relation, tid), now());
            let (mut next, mut holders) = (Some(Version::pin(relation, place_of(tid))), Vec::new());
            // The heap also locks the versions of a running writer that is not in the way.
            while let Some(version) = next {
                holders = blockers::holders_against(&version, strength);
                next = holders.is_empty().then(|| version.successor(relation)).flatten();
                version.release();
            }
            (tid, seen_at, holders)
        };
        if holders.is_empty() {
            return has_displaced;
        }
        has_displaced = true;
        // Those who queue for the row would get it first. Beside a weak lock, they may have their own.
        let queue_mode = match strength {
            Strength::Update => Some(pg_sys::AccessExclusiveLock),
            Strength::NoKeyUpdate => Some(pg_sys::ExclusiveLock),
            Strength::Share | Strength::KeyShare => None,
        };
        // SAFETY: as the caller promises.
        let queue = lock_queue::tuple_tag(unsafe { (*relation).rd_id }, tid);
        if let Some(mode) = queue_mode.filter(|_| lock_queue::is_held(&queue))
            && !holders.iter().copied().any(owed::is_convoy)
        {
            unlocked::roll_back(lock_queue::ahead_of_request(&queue, mode as _), seen_at);
        }
        holders.into_iter().for_each(|xid| unlocked::displace(xid, seen_at));
    }
}

unsafe fn wait_for_holders_if(
    relation: Relation,
    tid: ItemPointerData,
    strength: Strength,
    may_wait_for: fn(TransactionId) -> bool,
) -> bool {
    // SAFETY: as the callers promise.
    unsafe {
        let tid = newest_version(relation, tid);
        let version = Version::pin(relation, place_of(tid));
        let holders = blockers::holders(&version, strength == Strength::Update);
        version.release();
        if !holders.iter().copied().all(may_wait_for) {
            return false;
        }
        for &xid in &holders {
            spare::give_back();
            wait_for_end(xid, relation, tid, XLTW_Oper::XLTW_Lock);
        }
        !holders.is_empty()
    }
}

/// A convoy may have the row only because a follower has gone past a lock, and is soon cut off. So `lock_timeout`
/// does not count that wait, except for another follower, who must never wait.
///
/// # Safety
/// `relation` is open.
unsafe fn wait_for_end(
    xid: TransactionId,
    relation: Relation,
    mut tid: ItemPointerData,
    what: XLTW_Oper::Type,
) {
    // SAFETY: as the caller promises.
    let mut wait = || unsafe { pg_sys::XactLockTableWait(xid, relation, &mut tid, what) };
    if !convoy::is_following() && owed::is_convoy(xid) {
        lock_timeout::during(0, wait);
    } else {
        wait();
    }
}

/// Calls `write` once the last writer of this version has ended, and has its verdict if it was
/// handed off. PostgreSQL's own wait would end at the hand-off, which is a rollback to it.
///
/// # Safety
/// `relation` is an open, replicated table, and has a version at `tid`. The caller owns nothing.
pub unsafe fn after_writer<R>(
    relation: Relation,
    mut tid: ItemPointerData,
    what: XLTW_Oper::Type,
    write: impl FnOnce() -> R,
) -> R {
    const QUEUE: pg_sys::LOCKMODE = pg_sys::ExclusiveLock as _;
    let (mut awaited, mut is_queued) = (None, false);
    // SAFETY: as the caller promises. After an error, the abort releases the tuple's lock.
    unsafe {
        pg_sys::panic::pgrx_extern_c_guard(|| {
            while let Some((xid, is_alone)) =
                last_writer(relation, tid).filter(|&(xid, _)| Some(xid) != awaited)
            {
                if pg_sys::TransactionIdIsInProgress(xid) {
                    if DISPLACES.get().is_some_and(|it| displace_unlocked(relation, tid, it)) {
                        continue;
                    }
                    spare::give_back();
                    // Waiters queue as in PostgreSQL, where an applier finds them. One that may
                    // share the row already must not wait behind those that wait for it.
                    if is_alone && !std::mem::replace(&mut is_queued, true) {
                        crate::locks::report_contention(|| row_key(relation, tid));
                        pg_sys::LockTuple(relation, &mut tid, QUEUE);
                        continue;
                    }
                    wait_for_end(xid, relation, tid, what);
                }
                undecided::wait(xid, || row_key(relation, tid));
                awaited = Some(xid);
            }
        });
        let result = write();
        if is_queued {
            pg_sys::panic::pgrx_extern_c_guard(|| pg_sys::UnlockTuple(relation, &mut tid, QUEUE));
        }
        result
    }
}

/// The newest version of the row at `tid`, if another transaction that is still running has written it.
///
/// # Safety
/// As for [`after_writer`].
pub unsafe fn being_written(relation: Relation, tid: ItemPointerData) -> Option<ItemPointerData> {
    // SAFETY: as the caller promises, and the statement's snapshot keeps newer versions.
    unsafe {
        let newest = newest_version(relation, tid);
        let (writer, _) = last_writer(relation, newest)?;
        pg_sys::TransactionIdIsInProgress(writer).then_some(newest)
    }
}

/// Waits for the verdict on a writer of this version that has been handed off. Returns false
/// instead, if it must not wait.
///
/// # Safety
/// As for [`after_writer`].
pub unsafe fn wait_for_verdict(relation: Relation, tid: ItemPointerData, may_wait: bool) -> bool {
    // SAFETY: as the caller promises.
    unsafe {
        match last_writer(relation, tid)
            .map(|it| it.0)
            .filter(|&xid| !pg_sys::TransactionIdIsInProgress(xid))
        {
            Some(xid) if may_wait => undecided::wait(xid, || row_key(relation, tid)),
            Some(xid) => return !undecided::is_undecided(xid),
            None => {}
        }
    }
    true
}

/// The strongest lock that this transaction has on a version which it has not written.
pub fn own_lock(version: &Version) -> Option<Strength> {
    let (holder, mask) = version.last_holder()?;
    // SAFETY: the mask says what kind of id the holder is, and the members are as many as counted.
    unsafe {
        let is_own = |xid| pg_sys::TransactionIdIsCurrentTransactionId(xid);
        if mask & pg_sys::HEAP_XMAX_IS_MULTI == 0 {
            return is_own(holder).then_some(match mask & pg_sys::HEAP_LOCK_MASK {
                pg_sys::HEAP_XMAX_KEYSHR_LOCK => Strength::KeyShare,
                pg_sys::HEAP_XMAX_EXCL_LOCK => Strength::NoKeyUpdate,
                _ => Strength::Share,
            });
        }
        let mut members = std::ptr::null_mut();
        let only_locked = mask & pg_sys::HEAP_XMAX_LOCK_ONLY != 0;
        let count = pg_sys::GetMultiXactIdMembers(holder, &mut members, false, only_locked);
        let own = (0..count).map(|at| *members.add(at as usize)).filter(|it| is_own(it.xid));
        let strength = |member: pg_sys::MultiXactMember| match member.status {
            MultiXactStatus::MultiXactStatusForKeyShare => Strength::KeyShare,
            MultiXactStatus::MultiXactStatusForShare => Strength::Share,
            _ => Strength::NoKeyUpdate,
        };
        own.map(strength).max()
    }
}

/// Another transaction that wrote this version, and whether it has the version to itself.
///
/// # Safety
/// As for [`after_writer`].
unsafe fn last_writer(relation: Relation, tid: ItemPointerData) -> Option<(TransactionId, bool)> {
    // SAFETY: as the caller promises.
    unsafe {
        let version = Version::pin(relation, place_of(tid));
        let is_alone = |xid| version.last_holder().is_some_and(|(holder, _)| holder == xid);
        let writer = version.last_writer().map(|xid| (xid, is_alone(xid)));
        version.release();
        writer.filter(|&(xid, _)| !pg_sys::TransactionIdIsCurrentTransactionId(xid))
    }
}

/// # Safety
/// As for [`after_writer`].
pub unsafe fn row_key(relation: Relation, tid: ItemPointerData) -> Key {
    // SAFETY: as the caller promises. A row key needs no index to be opened.
    unsafe {
        let (table, mut row) = (&*Table::of(relation), Tuple::default());
        let version = Version::read(relation, place_of(tid), &mut row);
        let indexes = &mut OpenIndexes::new(relation, pg_sys::AccessShareLock);
        let (claims, scratch, precision) = (&mut Vec::new(), &mut Vec::new(), Precision::ByOverlap);
        let key =
            Claimant { table, precision, is_at_cut: false, indexes, claims, scratch }.row_key(&row);
        version.release();
        key
    }
}
