//! PostgreSQL's own counts of the rows that a transaction has written.

use interlock_changes::net::Write;
use pgrx::pg_sys;

use crate::pg::sys;

/// Calls `visit` once for each relation that the transaction has written, with its counts.
pub fn written_tables(mut visit: impl FnMut(pg_sys::Oid, Counts)) {
    // SAFETY: these records live until their subtransaction ends, and `visit` writes no row.
    unsafe {
        let innermost = pg_sys::GetCurrentTransactionNestLevel();
        let innermost = sys::pgstat_get_xact_stack_level(innermost);
        for level in std::iter::successors(innermost.as_ref(), |level| level.prev.as_ref()) {
            for table in std::iter::successors(level.first.as_ref(), |table| table.next.as_ref()) {
                if !std::ptr::eq((*table.parent).trans, table) {
                    continue;
                }
                // A truncation wipes out what outer levels counted.
                let levels = std::iter::successors(Some(table), |it| {
                    it.upper.as_ref().filter(|_| !it.truncdropped)
                });
                let counts = levels.fold(Counts::default(), |sum, it| Counts {
                    inserted: sum.inserted + it.tuples_inserted,
                    updated: sum.updated + it.tuples_updated,
                    deleted: sum.deleted + it.tuples_deleted,
                });
                let id = cfg_select! {
                    pg_before = "16" => (*table.parent).t_id,
                    _ => (*table.parent).id,
                };
                visit(id, counts);
            }
        }
    }
}

/// Counts a scan of an index in its statistics.
///
/// # Safety
/// `index` is open.
pub unsafe fn count_scan(index: pg_sys::Relation) {
    // SAFETY: as the caller promises.
    let Some(statistics) = (unsafe { (*index).pgstat_info.as_mut() }) else { return };
    cfg_select! {
        pg_before = "16" => statistics.t_counts.t_numscans += 1,
        _ => statistics.counts.numscans += 1,
    }
}

/// How many rows of one table were written in each way. Each only grows, so no write can hide another.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Counts {
    pub inserted: i64,
    pub updated: i64,
    pub deleted: i64,
}

impl Counts {
    pub fn add(&mut self, write: Write) {
        self.inserted += i64::from(write.old.is_none());
        self.deleted += i64::from(write.new.is_none());
        self.updated += i64::from(write.old.is_some() && write.new.is_some());
    }
}

impl std::ops::Sub for Counts {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            inserted: self.inserted - other.inserted,
            updated: self.updated - other.updated,
            deleted: self.deleted - other.deleted,
        }
    }
}
