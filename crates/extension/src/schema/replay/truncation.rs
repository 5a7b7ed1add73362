//! Empties a table or a materialized view on a member. The rows that the origin left in it follow
//! in the write set, so no trigger or query runs here.

use interlock_changes::schema::Name;
use pgrx::PgRelation;
use pgrx::pg_sys::{self, Oid};

use super::resend;
use crate::pg::catalog::{self, null};
use crate::pg::compat;
use crate::schema::online::index;

/// Empties a table.
pub fn apply_truncate(name: &Name) {
    discard_storage(&catalog::open_named(name, pg_sys::AccessExclusiveLock));
}

/// Gives a table, its TOAST table and its indexes new and empty files.
fn discard_storage(table: &PgRelation) {
    compat::set_new_file(table);
    // SAFETY: the table is open and locked exclusively; these are the steps of `TRUNCATE`.
    unsafe {
        let toast = (*table.rd_rel).reltoastrelid;
        if toast != Oid::INVALID {
            compat::set_new_file(&catalog::open(toast, pg_sys::AccessExclusiveLock));
        }
        index::as_for_rows(table, || resend::without_calls(|| compat::reindex(table)));
        pg_sys::pgstat_count_truncate(table.as_ptr());
    }
}

/// Empties a materialized view, and sets whether it counts as populated. Rows are deleted one by
/// one, so that readers are not disturbed and never find the view empty.
pub fn apply_refresh(name: &Name, populated: bool) {
    let view = catalog::open_named(name, pg_sys::ExclusiveLock);
    // SAFETY: the view is open and locked against other writers, and stored as a heap.
    unsafe {
        let scan = pg_sys::table_beginscan(view.as_ptr(), pg_sys::GetActiveSnapshot(), 0, null());
        let forward = pg_sys::ScanDirection::ForwardScanDirection;
        while let Some(row) = pg_sys::heap_getnext(scan, forward).as_mut() {
            pg_sys::simple_heap_delete(view.as_ptr(), &mut row.t_self);
        }
        pg_sys::table_endscan(scan);
        if (*view.rd_rel).relispopulated != populated {
            // An older snapshot would find it empty, where it should be unreadable or full.
            pg_sys::LockRelationOid(view.oid(), pg_sys::AccessExclusiveLock as _);
            compat::set_populated(&view, populated);
        }
    }
}
