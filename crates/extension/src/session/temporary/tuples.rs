//! Revives the tuples that a rolled-back transaction wrote in a temporary table.
//!
//! A rollback changes no page. The tuples, their TOAST values and their index entries are all still
//! there, and only this backend could prune them. So it is enough to put another transaction's id
//! wherever the first one's stands.

use pgrx::PgRelation;
use pgrx::pg_sys::{self, HeapTupleHeaderData, Oid, TransactionId};
use rustc_hash::FxHashSet;

use crate::pg::catalog;

/// The ids of a transaction and of its subtransactions that were not rolled back.
pub struct Writers(FxHashSet<u32>);

impl Writers {
    /// No subtransaction may be open.
    pub fn current() -> Self {
        let mut children = std::ptr::null_mut();
        // SAFETY: PostgreSQL points `children` at as many ids as it says.
        unsafe {
            let count = pg_sys::xactGetCommittedChildren(&mut children) as usize;
            let children = (0..count).map(|at| *children.add(at));
            Self(
                children.chain([pg_sys::GetTopTransactionId()]).map(|it| it.into_inner()).collect(),
            )
        }
    }

    /// Makes all their work in a temporary table that of the running transaction.
    pub fn take_over(&self, table: Oid) {
        let table = catalog::open(table, pg_sys::RowExclusiveLock);
        assert!(table.rd_islocaltemp, "only this session's own tuples may be edited");
        // SAFETY: a page of a temporary table is private to this backend and not logged, so a pin
        // is all that it takes to change it. A normal line pointer leads to a tuple.
        unsafe {
            let heir = pg_sys::GetTopTransactionId();
            for block in 0..page_count(&table) {
                let buffer = pg_sys::ReadBuffer(table.as_ptr(), block);
                let (page, mut is_changed) = (pg_sys::BufferGetPage(buffer), false);
                for offset in 1..=pg_sys::PageGetMaxOffsetNumber(page) {
                    let item = pg_sys::PageGetItemId(page, offset);
                    if (*item).lp_flags() == pg_sys::LP_NORMAL {
                        is_changed |=
                            self.restamp(&mut *pg_sys::PageGetItem(page, item).cast(), heir);
                    }
                }
                if is_changed {
                    pg_sys::MarkBufferDirty(buffer);
                }
                pg_sys::ReleaseBuffer(buffer);
            }
        }
    }

    /// Returns whether they had inserted or deleted the tuple. Their row locks stay released.
    fn restamp(&self, tuple: &mut HeapTupleHeaderData, heir: TransactionId) -> bool {
        let has = |bits: u32| u32::from(tuple.t_infomask) & bits != 0;
        let has_deleter = !has(pg_sys::HEAP_XMAX_INVALID | pg_sys::HEAP_XMAX_LOCK_ONLY);
        // SAFETY: a stored tuple has the heap's form of the header.
        let mut stamps = unsafe { tuple.t_choice.t_heap };
        let deleter = match has_deleter && has(pg_sys::HEAP_XMAX_IS_MULTI) {
            // SAFETY: that is what it asks of the tuple.
            true => unsafe { pg_sys::HeapTupleGetUpdateXid(tuple) },
            false => stamps.t_xmax,
        };
        let is_inserted = self.0.contains(&stamps.t_xmin.into_inner());
        let is_deleted = has_deleter && self.0.contains(&deleter.into_inner());
        if is_inserted {
            stamps.t_xmin = heir;
        }
        if is_deleted {
            stamps.t_xmax = heir;
            tuple.t_infomask &= !(pg_sys::HEAP_XMAX_BITS as u16);
        }
        if is_inserted || is_deleted {
            stamps.t_field3.t_cid = 0;
            tuple.t_infomask &= !(pg_sys::HEAP_COMBOCID as u16);
            tuple.t_choice.t_heap = stamps;
        }
        is_inserted || is_deleted
    }
}

pub fn page_count(table: &PgRelation) -> u32 {
    // SAFETY: the table is open.
    unsafe {
        pg_sys::RelationGetNumberOfBlocksInFork(table.as_ptr(), pg_sys::ForkNumber::MAIN_FORKNUM)
    }
}
