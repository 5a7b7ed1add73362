//! Keeps one entry from ruining an index whose keys unite the values of several rows.
//!
//! An entry outlives the rollback of its row, and so do the inner keys that it widened. So a value
//! that is too large ([`Bounds`](crate::data::table::bounds::Bounds)) must be refused before it gets in, and not
//! only at the hand-off. Where two inner keys no longer fit a page, GiST splits pages almost without
//! end, and looks for no interrupt meanwhile. In case that comes about in another way, the splits
//! that one entry may cause are limited too.

use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::panic::ErrorReport;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, Relation};
use pgrx::{PgSqlErrorCode, pg_guard};
use rustc_hash::{FxBuildHasher, FxHashSet};

use super::gist;
use crate::data::table::Table;
use crate::data::values::is_founding;
use crate::pg::backend::{Local, text};
use crate::pg::compat;
use crate::pg::error::raise;
use crate::pg::settings::is_client;

/// Calls of an operator class's `picksplit` for one entry. With the longest values that we allow,
/// an entry has added 16 pages at most.
const SPLITS_MAX: u32 = 500;

type Handler = unsafe fn(FunctionCallInfo) -> Datum;

/// The handlers of GiST, SP-GiST and BRIN, by their OIDs.
const HANDLERS: [(u32, Handler); 3] = [
    (pg_sys::F_GISTHANDLER, pg_sys::gisthandler),
    (pg_sys::F_SPGHANDLER, pg_sys::spghandler),
    (pg_sys::F_BRINHANDLER, pg_sys::brinhandler),
];

const METHODS: [pg_sys::Oid; 3] = [pg_sys::GIST_AM_OID, pg_sys::SPGIST_AM_OID, pg_sys::BRIN_AM_OID];

/// PostgreSQL's own `aminsert`, for each of those.
static INSERTS: Local<[pg_sys::aminsert_function; 3]> = Local::new([None; 3]);

/// PostgreSQL's own `ambuild` for GiST.
static BUILD: Local<pg_sys::ambuild_function> = Local::new(None);

/// The GiST index that is taking an entry, and how many more splits that may cause.
static ALLOWANCE: Local<Option<(Relation, u32)>> = Local::new(None);

/// The files of indexes in which an entry has passed the limit. This backend splits no more of
/// their pages, or each further row could waste as many.
static RUINED: Local<FxHashSet<u32>> = Local::new(FxHashSet::with_hasher(FxBuildHasher));

/// Wraps the three handlers in the postmaster, from which every backend inherits that.
pub fn install() {
    for (wrapper, (function, _)) in [handler::<0>, handler::<1>, handler::<2>].iter().zip(HANDLERS)
    {
        // SAFETY: the wrapper takes and returns what the handler does.
        if let Err(error) = unsafe { compat::replace_builtin(function, *wrapper) } {
            pgrx::error!("could not intercept inserts into indexes: {error}");
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn handler<const METHOD: usize>(call: FunctionCallInfo) -> Datum {
    // SAFETY: a handler returns a new table of methods, which is its caller's to change.
    unsafe {
        let methods = HANDLERS[METHOD].1(call);
        let routine = &mut *methods.cast_mut_ptr::<pg_sys::IndexAmRoutine>();
        INSERTS.with(|inserts| inserts[METHOD] = routine.aminsert.replace(insert::<METHOD>));
        if HANDLERS[METHOD].0 == pg_sys::F_GISTHANDLER {
            BUILD.set(routine.ambuild.replace(build));
            routine.amrescan = Some(compat::restart_gist_scan);
        }
        crate::schema::replay::unbuilt::intercept(METHODS[METHOD], routine);
        methods
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn build(
    table: Relation,
    index: Relation,
    info: *mut pg_sys::IndexInfo,
) -> *mut pg_sys::IndexBuildResult {
    let next = BUILD.get().expect("the handler has run");
    // SAFETY: both relations are open and locked, and PostgreSQL's method gets its arguments.
    unsafe {
        let build = |table| pg_guard_ffi_boundary(|| next(table, index, info));
        if (*(*table).rd_rel).relpersistence as u8 == pg_sys::RELPERSISTENCE_TEMP {
            return build(table);
        }
        stand_in_for_support(index);
        gist::within_bounds(table, index, build)
    }
}

/// # Safety
/// `index` is an open GiST index.
unsafe fn stand_in_for_support(index: Relation) {
    // SAFETY: as the caller promises. Every operator class has both functions.
    unsafe {
        for column in 1..=(*(*index).rd_index).indnkeyatts {
            let support = |number: u32| pg_sys::index_getprocinfo(index, column, number as _);
            (*support(pg_sys::GIST_PICKSPLIT_PROC)).fn_addr = Some(count_split);
            // Finding another's address again for each call would be slow.
            let penalty = &mut *support(pg_sys::GIST_PENALTY_PROC);
            if is_founding(penalty.fn_oid) {
                penalty.fn_addr = Some(gist::penalty);
            }
        }
    }
}

#[pg_guard]
#[allow(clippy::too_many_arguments)]
unsafe extern "C-unwind" fn insert<const METHOD: usize>(
    index: Relation,
    values: *mut Datum,
    nulls: *mut bool,
    place: pg_sys::ItemPointer,
    table: Relation,
    check: pg_sys::IndexUniqueCheck::Type,
    is_unchanged: bool,
    info: *mut pg_sys::IndexInfo,
) -> bool {
    let next = INSERTS.get()[METHOD].expect("the handler has run");
    // SAFETY: both relations are open, there is a value for each of the index's columns, and
    // PostgreSQL's method gets the arguments that were meant for it.
    unsafe {
        let insert = || {
            pg_guard_ffi_boundary(|| {
                next(index, values, nulls, place, table, check, is_unchanged, info)
            })
        };
        if (*(*table).rd_rel).relpersistence as u8 == pg_sys::RELPERSISTENCE_TEMP {
            return insert();
        }
        crate::capture::rows::kept_values::note_entry(table, index, place);
        if is_client()
            && let Some(known) = Table::of(table).indexes.iter().find(|it| it.oid == (*index).rd_id)
        {
            known.check_bounds(index, |at| (!*nulls.add(at)).then(|| *values.add(at)));
        }
        if HANDLERS[METHOD].0 != pg_sys::F_GISTHANDLER {
            return insert();
        }
        stand_in_for_support(index);
        let is_ruined = RUINED.with(|files| files.contains(&compat::file_number(index)));
        ALLOWANCE.during(Some((index, if is_ruined { 0 } else { SPLITS_MAX })), insert)
    }
}

/// Stands in for `picksplit`, which GiST calls before it changes a page, and which may fail.
#[pg_guard]
unsafe extern "C-unwind" fn count_split(call: FunctionCallInfo) -> Datum {
    // SAFETY: the index is open while it has an allowance.
    unsafe {
        match ALLOWANCE.get() {
            Some((index, 0)) => give_up(index),
            Some((index, left)) => ALLOWANCE.set(Some((index, left - 1))),
            None => {}
        }
        gist::pick_split(call)
    }
}

/// # Safety
/// The index is open.
unsafe fn give_up(index: Relation) -> ! {
    // SAFETY: as the caller promises.
    let (file, name) =
        unsafe { (compat::file_number(index), text((*(*index).rd_rel).relname.data.as_ptr())) };
    RUINED.with(|files| files.insert(file));
    let message = format!("index \"{name}\" splits too many pages for one entry");
    let report =
        ErrorReport::new(PgSqlErrorCode::ERRCODE_PROGRAM_LIMIT_EXCEEDED, message, "interlock");
    raise(report.set_hint("Its keys are too large. Delete any long values, and REINDEX it."))
}
