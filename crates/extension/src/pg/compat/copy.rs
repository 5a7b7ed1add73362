//! The inside of `COPY FROM`.

use std::ptr::null_mut;

use pgrx::PgRelation;
use pgrx::pg_sys::{self};

use crate::pg::sys;

/// Enters a table in `COPY`'s range table, and checks the right to insert these columns. From 16
/// on, the rights are in an `RTEPermissionInfo`.
///
/// # Safety
/// `parser` is a parse state, and `columns` a list of the table's column numbers.
pub unsafe fn require_insert_rights(
    parser: *mut pg_sys::ParseState,
    table: &PgRelation,
    columns: *mut pg_sys::List,
) {
    // SAFETY: as the caller promises.
    unsafe {
        let (table, lock) = (table.as_ptr(), pg_sys::RowExclusiveLock as _);
        let item =
            pg_sys::addRangeTableEntryForRelation(parser, table, lock, null_mut(), false, false);
        let entry = &mut *(*item).p_rte;
        entry.requiredPerms = pg_sys::ACL_INSERT;
        for column in crate::pg::backend::cells(columns) {
            let bit = column.int_value - pg_sys::FirstLowInvalidHeapAttributeNumber;
            entry.insertedCols = pg_sys::bms_add_member(entry.insertedCols, bit);
        }
        pg_sys::ExecCheckRTPerms((*parser).p_rtable, true);
    }
}

/// The defaults that `COPY` will evaluate for each row.
///
/// # Safety
/// `state` came from `BeginCopyFrom`, and outlives the result.
pub unsafe fn copy_defaults<'a>(state: pg_sys::CopyFromState) -> &'a mut [*mut pg_sys::ExprState] {
    // SAFETY: as the caller promises. From 16 on, `defexprs` is by column.
    unsafe {
        let state = &*state.cast::<sys::CopyFromStateData>();
        std::slice::from_raw_parts_mut(state.defexprs, state.num_defaults as usize)
    }
}
