//! Keeps GiST from failing over what only one member has: the order of its rows, the entries of
//! rows that were rolled back there, and the deleted rows that its old snapshots can still see.

use std::ffi::c_void;
use std::mem::MaybeUninit;
use std::panic::AssertUnwindSafe;

use interlock_writeset::Key;
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, Relation};
use pgrx::{PgSqlErrorCode, PgTryBuilder, pg_guard};

use crate::data::table::Index;
use crate::data::values::is_founding;
use crate::pg::compat;
use crate::pg::settings::is_client;

/// Calls the support function that `call` names, whichever stands in for it.
///
/// GiST asks `penalty` and `picksplit` only for advice on where to put an entry. Their arithmetic can
/// overflow on two distant keys, and which keys meet differs between members. So PostgreSQL's own,
/// which hold nothing that an error would leak, may overflow. The result is then `None`.
///
/// # Safety
/// `call` is a call of such a function.
pub unsafe fn advice(call: FunctionCallInfo) -> Option<Datum> {
    // SAFETY: the call record still names the real function, whose address `fmgr_info` finds. The
    // rest are plain globals.
    unsafe {
        let (function, mut real) = ((*(*call).flinfo).fn_oid, MaybeUninit::uninit());
        pg_sys::fmgr_info(function, real.as_mut_ptr());
        let real = real.assume_init().fn_addr.expect("every function has an address");
        let ask = || Some(pg_guard_ffi_boundary(|| real(call)));
        if !is_founding(function) {
            return ask();
        }
        // An error resets these, and GiST has a page locked.
        let before = (pg_sys::InterruptHoldoffCount, pg_sys::QueryCancelHoldoffCount);
        let answer = PgTryBuilder::new(AssertUnwindSafe(ask))
            .catch_when(PgSqlErrorCode::ERRCODE_NUMERIC_VALUE_OUT_OF_RANGE, |_| None)
            .execute();
        (pg_sys::InterruptHoldoffCount, pg_sys::QueryCancelHoldoffCount) = before;
        answer
    }
}

/// Stands in for `penalty`. One that overflows is the greatest there is.
#[pg_guard]
pub unsafe extern "C-unwind" fn penalty(call: FunctionCallInfo) -> Datum {
    // SAFETY: the third argument points to the result.
    unsafe {
        advice(call).unwrap_or_else(|| {
            let result = pgrx::pg_getarg_datum_raw(call, 2);
            *result.cast_mut_ptr::<f32>() = f32::MAX;
            result
        })
    }
}

/// Calls `picksplit`. If that overflows, one side is left empty, and GiST then splits by itself.
///
/// # Safety
/// `call` is a call of that function.
pub unsafe fn pick_split(call: FunctionCallInfo) -> Datum {
    // SAFETY: the second argument points to the result.
    unsafe {
        advice(call).unwrap_or_else(|| {
            let result = pgrx::pg_getarg_datum_raw(call, 1);
            (*result.cast_mut_ptr::<pg_sys::GIST_SPLITVEC>()).spl_nleft = 0;
            result
        })
    }
}

/// A table whose scan for a build leaves out the deleted rows that are too long for the index.
#[repr(C)]
struct StandIn {
    relation: pg_sys::RelationData,
    real: Relation,
    index: Index,
}

/// Runs `build` with a table that shows it no value which is too long. Such values can make GiST
/// split pages without end.
///
/// # Safety
/// Both relations are open and locked.
pub unsafe fn within_bounds<R>(
    table: Relation,
    index: Relation,
    build: impl FnOnce(Relation) -> R,
) -> R {
    // SAFETY: as the caller promises. The stand-in lives only for the call, and GiST does nothing
    // with it but scan.
    unsafe {
        let columns = compat::attributes((*table).rd_att);
        let described = Index::describe((*index).rd_id, Key::from_hash(0), columns);
        let Some(index) = described.filter(Index::is_bounded) else { return build(table) };
        let methods =
            pg_sys::TableAmRoutine { index_build_range_scan: Some(scan), ..*(*table).rd_tableam };
        let relation = pg_sys::RelationData { rd_tableam: &methods, ..*table };
        let mut stand_in = StandIn { relation, real: table, index };
        build((&raw mut stand_in).cast())
    }
}

/// What [`pass_on`] needs to know of a scan.
struct Scan<'a> {
    index: &'a Index,
    info: *mut pg_sys::IndexInfo,
    callback: pg_sys::IndexBuildCallback,
    state: *mut c_void,
}

#[pg_guard]
#[allow(clippy::too_many_arguments)]
unsafe extern "C-unwind" fn scan(
    table: Relation,
    index: Relation,
    info: *mut pg_sys::IndexInfo,
    allows_sync: bool,
    any_visible: bool,
    reports: bool,
    start: pg_sys::BlockNumber,
    blocks: pg_sys::BlockNumber,
    callback: pg_sys::IndexBuildCallback,
    state: *mut c_void,
    begun: pg_sys::TableScanDesc,
) -> f64 {
    // SAFETY: only a stand-in has this method. The real one gets the arguments meant for it.
    unsafe {
        let stand_in = &*table.cast::<StandIn>();
        let mut scan = Scan { index: &stand_in.index, info, callback, state };
        let (table, state) = (stand_in.real, (&raw mut scan).cast());
        let real = (*(*table).rd_tableam).index_build_range_scan.expect("every table has one");
        pg_guard_ffi_boundary(|| {
            let pass_on = Some(pass_on as _);
            real(
                table,
                index,
                info,
                allows_sync,
                any_visible,
                reports,
                start,
                blocks,
                pass_on,
                state,
                begun,
            )
        })
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn pass_on(
    index: Relation,
    place: pg_sys::ItemPointer,
    values: *mut Datum,
    nulls: *mut bool,
    is_alive: bool,
    scan: *mut c_void,
) {
    // SAFETY: `scan` is the one above, and there is a value for each of the index's columns.
    unsafe {
        let scan = &*scan.cast::<Scan>();
        let value = |at| (!*nulls.add(at)).then(|| *values.add(at));
        if !is_alive && scan.index.excess(value).is_some() {
            // PostgreSQL then keeps the index from the snapshots that could see this row.
            (*scan.info).ii_BrokenHotChain = true;
            return;
        }
        if is_client() {
            scan.index.check_bounds(index, value);
        }
        let callback = scan.callback.expect("a build wants its rows");
        pg_guard_ffi_boundary(|| callback(index, place, values, nulls, is_alive, scan.state));
    }
}
