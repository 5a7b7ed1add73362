//! Tells the member whom an applier is about to wait for, so that it can roll them back.
//!
//! A report is advice. A lock taken just after the look is missed, and the member finds that by
//! watching appliers that take long.

use std::time::Duration;

use interlock_link::Report;
use pgrx::pg_sys::{self, MultiXactStatus, Oid, Relation, TransactionId};

use crate::backend::{now, text};
use crate::settings::is_applier;
use crate::table::Version;
use crate::{compat, link};

/// Opens a table or an index. An applier first reports who holds a lock in its way.
///
/// # Safety
/// A transaction is running.
pub unsafe fn open_relation(oid: Oid, lock: u32) -> Relation {
    // SAFETY: the list of conflicts has as many items as it counts.
    unsafe {
        if !is_applier() {
            return pg_sys::relation_open(oid, lock as _);
        }
        if !pg_sys::ConditionalLockRelationOid(oid, lock as _) {
            let tag = pg_sys::LOCKTAG {
                locktag_field1: pg_sys::MyDatabaseId.to_u32(),
                locktag_field2: oid.to_u32(),
                locktag_type: pg_sys::LockTagType::LOCKTAG_RELATION as _,
                locktag_lockmethodid: pg_sys::DEFAULT_LOCKMETHOD as _,
                ..pg_sys::LOCKTAG::default()
            };
            let (seen_at, mut count) = (now(), 0);
            let holders = pg_sys::GetLockConflicts(&tag, lock as _, &mut count);
            for at in 0..count as usize {
                report(compat::pid_of(*holders.add(at)), seen_at, text(pg_sys::get_rel_name(oid)));
            }
            pg_sys::LockRelationOid(oid, lock as _);
        }
        pg_sys::relation_open(oid, pg_sys::NoLock as _)
    }
}

/// Reports the transactions that have written or locked a version. Those that only check a foreign
/// key are in the way only if the row goes or its key changes.
pub fn report_holders(version: &Version, table: &str, changes_key: bool) {
    let Some((holder, mask)) = version.last_holder() else { return };
    // SAFETY: the mask says what kind of id the holder is, and the members are as many as counted.
    unsafe {
        if mask & pg_sys::HEAP_XMAX_IS_MULTI == 0 {
            if changes_key || mask & pg_sys::HEAP_LOCK_MASK != pg_sys::HEAP_XMAX_KEYSHR_LOCK {
                report_transaction(holder, table);
            }
            return;
        }
        let mut members = std::ptr::null_mut();
        let only_locked = mask & pg_sys::HEAP_XMAX_LOCK_ONLY != 0;
        for at in 0..pg_sys::GetMultiXactIdMembers(holder, &mut members, false, only_locked) {
            let member = *members.add(at as usize);
            if changes_key || member.status != MultiXactStatus::MultiXactStatusForKeyShare {
                report_transaction(member.xid, table);
            }
        }
    }
}

fn report_transaction(xid: TransactionId, table: &str) {
    // SAFETY: the parent of a subtransaction is known while it is in progress.
    unsafe {
        if !pg_sys::TransactionIdIsCurrentTransactionId(xid)
            && pg_sys::TransactionIdIsInProgress(xid)
        {
            let seen_at = now();
            report(
                pg_sys::BackendXidGetPid(pg_sys::SubTransGetTopmostTransaction(xid)),
                seen_at,
                table,
            );
        }
    }
}

/// A `pid` of 0 is one that has finished meanwhile.
fn report(pid: i32, seen_at: Duration, table: &str) {
    if pid != 0 {
        let seen_at_nanos = seen_at.as_nanos() as u64;
        link::report(&Report::Blocked { pid, seen_at_nanos, table: Some(table) });
        link::flush();
    }
}
