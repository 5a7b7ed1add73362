//! The inside of `COPY FROM`.

use std::ptr::null_mut;

use pgrx::PgRelation;
use pgrx::pg_sys;

use crate::pg::sys;

/// Enters a table in `COPY`'s range table, and checks the right to insert these columns.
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
        let entry = cfg_select! {
            pg_before = "16" => &mut *(*item).p_rte,
            _ => &mut *(*item).p_perminfo,
        };
        entry.requiredPerms = pg_sys::ACL_INSERT as _;
        for column in crate::pg::backend::cells(columns) {
            let bit = column.int_value - pg_sys::FirstLowInvalidHeapAttributeNumber;
            entry.insertedCols = pg_sys::bms_add_member(entry.insertedCols, bit);
        }
        #[cfg(pg_before = "16")]
        pg_sys::ExecCheckRTPerms((*parser).p_rtable, true);
        #[cfg(not(pg_before = "16"))]
        pg_sys::ExecCheckPermissions((*parser).p_rtable, (*parser).p_rteperminfos, true);
    }
}

/// The defaults that `COPY` may evaluate for a row.
///
/// # Safety
/// `state` came from `BeginCopyFrom`, and outlives the result.
pub unsafe fn copy_defaults<'a>(
    state: pg_sys::CopyFromState,
) -> impl Iterator<Item = &'a mut *mut pg_sys::ExprState> {
    // SAFETY: as the caller promises. From 16 on, each column has a place, which is left unset if the
    // column has been dropped.
    unsafe {
        let state = &*state.cast::<sys::CopyFromStateData>();
        #[cfg(pg_before = "16")]
        let places = 0..state.num_defaults as usize;
        #[cfg(not(pg_before = "16"))]
        let places = {
            let columns = super::attributes((*state.rel).rd_att);
            (0..columns.len()).filter(move |&at| !columns[at].attisdropped)
        };
        places.map(move |at| &mut *state.defexprs.add(at)).filter(|it| !it.is_null())
    }
}
