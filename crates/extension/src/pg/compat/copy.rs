//! The inside of `COPY FROM`.

use std::ffi::{c_char, c_int, c_void};
use std::ptr::null_mut;

use pgrx::PgRelation;
use pgrx::pg_sys::{self, Oid};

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
    /// The start of PostgreSQL 15's `CopyFromStateData`. From 16 on, `defaults` is by column.
    #[repr(C)]
    struct State {
        source: c_int,
        input: [*mut c_void; 2],
        line_ending: c_int,
        encoding: c_int,
        needs_transcoding: bool,
        conversion: Oid,
        table: pg_sys::Relation,
        columns_and_file: [*mut c_void; 2],
        is_program: bool,
        callback: *mut c_void,
        options: pg_sys::CopyFormatOptions,
        filters: [*mut c_void; 2],
        table_name: *const c_char,
        line_number: u64,
        column_and_value: [*const c_char; 2],
        memory: pg_sys::MemoryContext,
        default_count: i16,
        inputs_and_map: [*mut c_void; 3],
        defaults: *mut *mut pg_sys::ExprState,
    }
    // SAFETY: as the caller promises; the assertion catches a layout that has moved.
    unsafe {
        let state = &*state.cast::<State>();
        let name = (*(*state.table).rd_rel).relname.data.as_ptr();
        assert_eq!(state.table_name, name, "COPY's state is not laid out as expected");
        std::slice::from_raw_parts_mut(state.defaults, state.default_count as usize)
    }
}
