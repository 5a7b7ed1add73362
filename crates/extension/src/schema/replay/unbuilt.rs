//! Builds of indexes that leave out the table's rows, which are added afterwards, or only its deleted ones.

use std::ffi::c_void;

use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::panic::pgrx_extern_c_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, IndexBuildResult, Oid, Relation};
use pgrx::{PgRelation, pg_guard};

use crate::capture::build_reserve;
use crate::data::table::stage::Stage;
use crate::pg::backend::Local;
use crate::pg::catalog::{self, Class, null};
use crate::pg::settings::is_applier;
use crate::pg::{compat, rethrow};

/// The indexes that have been left empty, while that is wanted.
static SKIPPED: Local<Option<Vec<Oid>>> = Local::new(None);

/// The access methods whose builds pass through here, by their OIDs.
const METHODS: [Oid; 6] = [
    pg_sys::BTREE_AM_OID,
    pg_sys::HASH_AM_OID,
    pg_sys::GIST_AM_OID,
    pg_sys::GIN_AM_OID,
    pg_sys::SPGIST_AM_OID,
    pg_sys::BRIN_AM_OID,
];

/// The `ambuild` that each of those had.
static BUILDS: Local<[pg_sys::ambuild_function; METHODS.len()]> = Local::new([None; METHODS.len()]);

/// Wraps, in the postmaster, the handlers that no other module does.
pub fn install() {
    #[pg_guard]
    unsafe extern "C-unwind" fn handler<const IS_GIN: bool>(call: FunctionCallInfo) -> Datum {
        // SAFETY: a handler returns a new table of methods, which is its caller's to change.
        unsafe {
            let (methods, method) = match IS_GIN {
                true => (pg_sys::ginhandler(call), pg_sys::GIN_AM_OID),
                false => (pg_sys::hashhandler(call), pg_sys::HASH_AM_OID),
            };
            intercept(method, &mut *methods.cast_mut_ptr());
            if !IS_GIN {
                crate::capture::rows::kept_values::watch_hash_entries(&mut *methods.cast_mut_ptr());
            }
            methods
        }
    }
    let wrappers: [unsafe extern "C-unwind" fn(_) -> _; 2] = [handler::<true>, handler::<false>];
    for (function, wrapper) in
        [pg_sys::F_GINHANDLER, pg_sys::F_HASHHANDLER].into_iter().zip(wrappers)
    {
        // SAFETY: the wrapper takes and returns what the handler does.
        if let Err(error) = unsafe { compat::replace_builtin(function, wrapper) } {
            pgrx::error!("could not intercept builds of indexes: {error}");
        }
    }
}

/// Has the builds of one of PostgreSQL's own access methods pass through here.
pub fn intercept(method: Oid, routine: &mut pg_sys::IndexAmRoutine) {
    let wrappers = [build::<0>, build::<1>, build::<2>, build::<3>, build::<4>, build::<5>];
    let at = METHODS.iter().position(|&it| it == method).expect("it is PostgreSQL's own");
    BUILDS.with(|all| all[at] = routine.ambuild.replace(wrappers[at]));
}

/// Not guarded itself, since an error would lose the names of its table and constraint.
unsafe extern "C-unwind" fn build<const METHOD: usize>(
    table: Relation,
    index: Relation,
    info: *mut pg_sys::IndexInfo,
) -> *mut IndexBuildResult {
    let next = BUILDS.get()[METHOD].expect("the handler has run");
    // SAFETY: both relations are open and locked, and the real method gets its arguments. This
    // frame owns nothing, so an error may jump over it.
    unsafe {
        if SKIPPED.with(|it| it.is_none()) || !pgrx_extern_c_guard(|| is_dispensable(&*index)) {
            let build = || match pgrx_extern_c_guard(|| follows_refresh(table, index)) {
                true => over_visible_rows(table, info, || next(table, index, info)),
                false => next(table, index, info),
            };
            return rethrow::hook(|| build_reserve::watch(|| rethrow::call(build)));
        }
        SKIPPED.with(|all| all.iter_mut().for_each(|all| all.push((*index).rd_id)));
        // A worker would scan the real table.
        (*info).ii_ParallelWorkers = 0;
        let build = |table| pg_guard_ffi_boundary(|| next(table, index, info));
        let result = pgrx_extern_c_guard(|| without_rows(table, build));
        // That leaves the table's statistics as they are.
        (*result).heap_tuples = -1.0;
        result
    }
}

/// Whether a replay is creating an index on a view that it has refreshed. It has deleted the former rows,
/// where its origin has left them behind in another file.
///
/// # Safety
/// Both relations are open.
unsafe fn follows_refresh(table: Relation, index: Relation) -> bool {
    // SAFETY: as the caller promises.
    let (table, index) = unsafe { (PgRelation::from_pg(table), PgRelation::from_pg(index)) };
    // SAFETY: an open index has this row.
    let is_withheld = unsafe { (*index.rd_index).indcheckxmin };
    is_applier()
        && table.is_matview()
        && catalog::holds_lock(table.oid(), pg_sys::ExclusiveLock)
        && compat::is_created_by_this_transaction(&index)
        // PostgreSQL withholds a rebuilt index from older snapshots only if it did before.
        && (!compat::has_replaced_file(&index) || is_withheld || compat::is_created_by_this_transaction(&table))
}

/// Has a build leave out deleted rows. Its index is withheld from the snapshots that may see them.
///
/// # Safety
/// `build` builds a new index on this open table by `info`. An error may jump over this frame.
unsafe fn over_visible_rows(
    table: Relation,
    info: *mut pg_sys::IndexInfo,
    build: impl FnOnce() -> *mut IndexBuildResult,
) -> *mut IndexBuildResult {
    // SAFETY: as the caller promises.
    unsafe {
        ((*info).ii_Concurrent, (*info).ii_ParallelWorkers) = (true, 0);
        let result = build();
        (*info).ii_Concurrent = false;
        (*info).ii_BrokenHotChain =
            !compat::is_created_by_this_transaction(&PgRelation::from_pg(table));
        result
    }
}

/// # Safety
/// The index is open.
unsafe fn is_dispensable(index: &pg_sys::RelationData) -> bool {
    // SAFETY: as the caller promises.
    let flags = unsafe { &*index.rd_index };
    !flags.indisunique
        && !flags.indisexclusion
        && Stage::of(index.rd_id) == Stage::Settled
        && Class::of(flags.indrelid).is_some_and(|it| it.is_replicated())
}

/// Runs a statement that leaves empty all indexes which it builds and no constraint needs. Returns
/// them, for they still pass for valid.
pub fn skipping_builds(run: impl FnOnce()) -> Vec<Oid> {
    struct Stop;
    impl Drop for Stop {
        fn drop(&mut self) {
            SKIPPED.set(None);
        }
    }
    SKIPPED.set(Some(Vec::new()));
    let _stop = Stop;
    run();
    SKIPPED.with(Option::take).unwrap_or_default()
}

/// Runs `build` with a stand-in for the table that shows no rows.
///
/// # Safety
/// The table is open and locked.
pub unsafe fn without_rows<R>(table: Relation, build: impl FnOnce(Relation) -> R) -> R {
    #[allow(clippy::too_many_arguments)]
    extern "C-unwind" fn scan_nothing(
        _: Relation,
        _: Relation,
        _: *mut pg_sys::IndexInfo,
        _: bool,
        _: bool,
        _: bool,
        _: pg_sys::BlockNumber,
        _: pg_sys::BlockNumber,
        _: pg_sys::IndexBuildCallback,
        _: *mut c_void,
        _: pg_sys::TableScanDesc,
    ) -> f64 {
        0.0
    }
    struct Close(Relation);
    impl Drop for Close {
        fn drop(&mut self) {
            // SAFETY: the stand-in outlives this guard.
            unsafe { compat::close_files(self.0) }
        }
    }
    // SAFETY: the stand-in lives only for the call, while the real table is open and locked. It
    // gets no file handle, which belongs to one owner, and any that it opens is closed.
    unsafe {
        let methods = pg_sys::TableAmRoutine {
            index_build_range_scan: Some(scan_nothing),
            ..*(*table).rd_tableam
        };
        let mut stand_in = pg_sys::RelationData { rd_tableam: &methods, rd_smgr: null(), ..*table };
        let stand_in = Close(&raw mut stand_in);
        build(stand_in.0)
    }
}
