//! Tells the member whom an applier is about to wait for, so that it can roll them back.
//!
//! A report names a lock's holders and all who queue for it, since each of those would get it before
//! the applier. It is only advice. A lock taken just after the look is missed, and the member finds
//! that by watching appliers that take long.

use std::time::Duration;

use interlock_link::Report;
use pgrx::pg_sys::{self, MultiXactStatus, Oid, Relation, TransactionId};

use crate::data::keys::Strength;
use crate::data::table::Version;
use crate::pg::backend::{now, text};
use crate::pg::settings::is_applier;
use crate::pg::{deputy, link, lock_queue};

/// Opens a table or an index. An applier first reports who holds or awaits a lock in its way.
///
/// # Safety
/// A transaction is running.
pub unsafe fn open_relation(oid: Oid, lock: u32) -> Relation {
    // SAFETY: as the caller promises.
    unsafe {
        if !is_applier() {
            return pg_sys::relation_open(oid, lock as _);
        }
        if !pg_sys::ConditionalLockRelationOid(oid, lock as _) && !deputy::lock_past(oid, lock) {
            report_queue(&lock_queue::relation_tag(oid), lock, text(pg_sys::get_rel_name(oid)));
            pg_sys::LockRelationOid(oid, lock as _);
        }
        pg_sys::relation_open(oid, pg_sys::NoLock as _)
    }
}

/// Reports the transactions that have written or locked a version, and those that wait for it.
/// Those that only check a foreign key are in the way only if the row goes or its key changes.
pub fn report_holders(version: &Version, table: &str, changes_key: bool) {
    let holders = holders(version, changes_key);
    if holders.is_empty() {
        return;
    }
    // The waiters go first, so that none is left to inherit the row.
    let queue = lock_queue::tuple_tag(version.table, version.tid);
    if lock_queue::is_held(&queue) {
        let mode = if changes_key { pg_sys::AccessExclusiveLock } else { pg_sys::ExclusiveLock };
        report_queue(&queue, mode, table);
    }
    holders.into_iter().for_each(|xid| report_transaction(xid, table));
}

/// The other running transactions whose hold on a version is in the way.
pub fn holders(version: &Version, changes_key: bool) -> Vec<TransactionId> {
    holders_against(version, if changes_key { Strength::Update } else { Strength::NoKeyUpdate })
}

/// The other running transactions whose hold on a version conflicts with a lock of this strength.
pub fn holders_against(version: &Version, wanted: Strength) -> Vec<TransactionId> {
    let Some((holder, mask)) = version.last_holder() else { return Vec::new() };
    let mut holders = Vec::new();
    // SAFETY: the mask says what kind of id the holder is, and the members are as many as counted.
    unsafe {
        let mut consider = |xid, held: Strength| {
            if held.conflicts_with(wanted)
                && !pg_sys::TransactionIdIsCurrentTransactionId(xid)
                && pg_sys::TransactionIdIsInProgress(xid)
            {
                holders.push(xid);
            }
        };
        if mask & pg_sys::HEAP_XMAX_IS_MULTI == 0 {
            let held = match mask & pg_sys::HEAP_LOCK_MASK {
                pg_sys::HEAP_XMAX_KEYSHR_LOCK => Strength::KeyShare,
                pg_sys::HEAP_XMAX_SHR_LOCK => Strength::Share,
                // Only the weakest lock tells the two kinds of writer apart.
                _ if wanted == Strength::KeyShare && version.replacement().0 => Strength::Update,
                _ => Strength::NoKeyUpdate,
            };
            consider(holder, held);
        } else {
            let mut members = std::ptr::null_mut();
            let only_locked = mask & pg_sys::HEAP_XMAX_LOCK_ONLY != 0;
            for at in 0..pg_sys::GetMultiXactIdMembers(holder, &mut members, false, only_locked) {
                let member = *members.add(at as usize);
                consider(member.xid, strength_of(member.status));
            }
        }
    }
    holders
}

fn strength_of(status: MultiXactStatus::Type) -> Strength {
    match status {
        MultiXactStatus::MultiXactStatusForKeyShare => Strength::KeyShare,
        MultiXactStatus::MultiXactStatusForShare => Strength::Share,
        MultiXactStatus::MultiXactStatusForNoKeyUpdate
        | MultiXactStatus::MultiXactStatusNoKeyUpdate => Strength::NoKeyUpdate,
        _ => Strength::Update,
    }
}

fn report_queue(tag: &pg_sys::LOCKTAG, mode: u32, table: &str) {
    let seen_at = now();
    for pid in lock_queue::ahead_of_request(tag, mode as _) {
        report(pid, seen_at, table);
    }
}

fn report_transaction(xid: TransactionId, table: &str) {
    let seen_at = now();
    // SAFETY: the transaction was running a moment ago, so its parent is still known.
    let pid = unsafe { pg_sys::BackendXidGetPid(pg_sys::SubTransGetTopmostTransaction(xid)) };
    report(pid, seen_at, table);
}

/// A `pid` of 0 is one that has finished meanwhile.
fn report(pid: i32, seen_at: Duration, table: &str) {
    if pid != 0 {
        let seen_at_nanos = seen_at.as_nanos() as u64;
        link::report(&Report::Blocked { pid, seen_at_nanos, table: Some(table) });
        link::flush();
    }
}
