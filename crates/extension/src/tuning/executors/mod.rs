//! Keeps a prepared statement's executor from one run to the next.
//!
//! PostgreSQL caches a statement's plan, but builds its executor anew each time: it compiles the
//! expressions, describes the rows and opens the indexes. For a statement that touches one row,
//! that costs nearly as much as running it. So at its end a simple executor is *parked*: it lets go
//! of all that it holds, and its memory moves under its plan's. The next run *resumes* it.
//!
//! - A parked executor is only memory. It goes when its plan does, with nothing to release.
//! - A resumed executor holds what a new one would. An error, or PostgreSQL's own end, cleans it up.
//! - It points into the catalog caches, so any news of the catalog makes all executors stale.
//!
//! An error may jump over these frames. They own nothing, and call PostgreSQL unguarded.

mod nodes;

use std::ffi::{CStr, c_int, c_void};
use std::iter::successors;

use pgrx::pg_sys::{self, CmdType, MemoryContext, Oid, QueryDesc, SysCacheIdentifier};

use self::nodes::Holdings;
use crate::pg::backend::{Local, pointers};
use crate::pg::sys::unguarded::{
    AfterTriggerBeginQuery, GetCurrentCommandId, GetUserId, MemoryContextAlloc,
    MemoryContextDelete, MemoryContextMemAllocated, MemoryContextRegisterResetCallback,
    MemoryContextSetParent, RegisterSnapshot, UnregisterSnapshot,
};
use crate::pg::tree::word;
use crate::pg::{catalog, compat};

/// Executors that one backend keeps, and the most that each may have grown to. Others are built
/// for each run, as usual.
const KEPT_MAX: usize = 64;
const BYTES_MAX: usize = 128 << 10;

static KEPT: Local<usize> = Local::new(0);

/// Counts changes to the catalog that an executor could have built in.
static CATALOG_VERSION: Local<u64> = Local::new(0);

/// Counts uses of functions that must be seen by our hooks in every statement, or that may keep
/// something for the length of a statement.
static UNFIT_CALLS: Local<u64> = Local::new(0);

/// What an executor has built in, besides its plan.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Conditions {
    catalog_version: u64,
    /// Whose right to call its functions was checked.
    role: Oid,
    /// The address of the function that compiled its parameters, which PL/pgSQL has.
    parameter_compiler: Option<usize>,
}

/// Lives in the memory of an executor that may be kept, and is found among its callbacks.
#[repr(C)]
struct Kept {
    callback: pg_sys::MemoryContextCallback,
    conditions: Conditions,
    unfit_calls_at_start: u64,
    /// One cached plan may have several statements.
    planned: *mut pg_sys::PlannedStmt,
    state: *mut pg_sys::EState,
    root: *mut pg_sys::PlanState,
    columns: pg_sys::TupleDesc,
    holdings: Holdings,
}

/// A number that rises with any news of the catalog.
pub fn catalog_version() -> u64 {
    CATALOG_VERSION.get()
}

pub fn watch_catalog() {
    use SysCacheIdentifier::{AUTHMEMROLEMEM, AUTHOID, CONSTROID, DATABASEOID, PROCOID, TYPEOID};
    unsafe extern "C-unwind" fn on_relation(_: pg_sys::Datum, _: Oid) {
        CATALOG_VERSION.with(|version| *version += 1);
    }
    unsafe extern "C-unwind" fn on_row(_: pg_sys::Datum, _: c_int, _: u32) {
        CATALOG_VERSION.with(|version| *version += 1);
    }
    // SAFETY: the callbacks live as long as the process.
    unsafe {
        pg_sys::CacheRegisterRelcacheCallback(Some(on_relation), 0.into());
        for cache in [PROCOID, TYPEOID, CONSTROID, AUTHOID, AUTHMEMROLEMEM, DATABASEOID] {
            pg_sys::CacheRegisterSyscacheCallback(cache as _, Some(on_row), 0.into());
        }
    }
}

/// A function is being compiled into an expression, or its body is being inlined in one.
pub fn before_function(function: Oid) {
    // Those that tell of the system, such as `pg_input_is_valid`, may take a parameter for a constant.
    let tells_of_system = |it: pg_sys::FormData_pg_proc| {
        it.provolatile as u8 == pg_sys::PROVOLATILE_STABLE
            && word(it.proname.data.as_ptr()).starts_with("pg_")
    };
    let number = function.to_u32();
    // The last carries the checks of a `ctid`, which remember that a parameter has passed.
    if number >= pg_sys::FirstNormalObjectId
        || [pg_sys::F_SET_CONFIG, pg_sys::F_SETSEED, pg_sys::F_PG_TRIGGER_DEPTH].contains(&number)
        || catalog::function(function).is_some_and(tells_of_system)
    {
        UNFIT_CALLS.with(|calls| *calls += 1);
    }
}

/// Gives `query` the executor that its plan has parked, or else one from `build`.
///
/// # Safety
/// The arguments are those of `ExecutorStart`, and `build` is PostgreSQL's own.
pub unsafe fn start(query: &mut QueryDesc, flags: c_int, build: impl FnOnce(&mut QueryDesc)) {
    // SAFETY: a query that is starting has a plan, which outlives it.
    unsafe {
        let is_plain = flags == 0 && query.instrument_options == 0 && query.queryEnv.is_null();
        let Some(home) = home_of(query).filter(|_| is_plain) else { return build(query) };
        if parked(home, query).is_some_and(|kept| resume(kept, query)) {
            return;
        }
        let (conditions, unfit_calls_at_start) = (Conditions::of(query), UNFIT_CALLS.get());
        build(query);
        if KEPT.get() == KEPT_MAX || !nodes::are_simple(query) {
            return;
        }
        let memory = (*query.estate).es_query_cxt;
        let kept = MemoryContextAlloc(memory, size_of::<Kept>()).cast::<Kept>();
        kept.write(Kept {
            callback: pg_sys::MemoryContextCallback { func: Some(on_delete), ..Default::default() },
            conditions,
            unfit_calls_at_start,
            planned: query.plannedstmt,
            state: query.estate,
            root: query.planstate,
            columns: query.tupDesc,
            holdings: Holdings::default(),
        });
        MemoryContextRegisterResetCallback(memory, kept.cast());
        KEPT.with(|count| *count += 1);
    }
}

/// Parks the executor of `query` in place of ending it, and says whether it did.
///
/// # Safety
/// The argument is that of `ExecutorEnd`.
pub unsafe fn park(query: &mut QueryDesc) -> bool {
    // SAFETY: the executor has finished, and what it holds belongs to the current resource owner.
    unsafe {
        let state = &mut *query.estate;
        let (Some(kept), Some(home)) = (kept_in(state.es_query_cxt), home_of(query)) else {
            return false;
        };
        if kept.conditions.catalog_version != CATALOG_VERSION.get()
            || kept.unfit_calls_at_start != UNFIT_CALLS.get()
            || MemoryContextMemAllocated(state.es_query_cxt, true) > BYTES_MAX
            || parked(home, query).is_some()
            || !kept.holdings.list(query)
        {
            return false;
        }
        kept.holdings.release(query);
        UnregisterSnapshot(state.es_snapshot);
        UnregisterSnapshot(state.es_crosscheck_snapshot);
        MemoryContextSetParent(state.es_query_cxt, home);
        (query.estate, query.planstate, query.tupDesc, query.totaltime) = Default::default();
        true
    }
}

/// Does what `standard_ExecutorStart` does, but for the building.
unsafe fn resume(kept: &mut Kept, query: &mut QueryDesc) -> bool {
    // SAFETY: while the catalog is unchanged, all that the executor points to is still there.
    unsafe {
        let (state, planned) = (&mut *kept.state, &*query.plannedstmt);
        let writes = query.operation != CmdType::CMD_SELECT || !planned.rowMarks.is_null();
        if writes && (pg_sys::XactReadOnly || pg_sys::IsInParallelMode()) {
            // PostgreSQL has the error for that.
            return false;
        }
        if kept.conditions == Conditions::of(query) {
            compat::require_rights_of(planned);
            // Waiting for a lock brings news of the catalog.
            kept.holdings.lock();
        }
        if kept.conditions != Conditions::of(query) {
            MemoryContextDelete(state.es_query_cxt);
            return false;
        }
        MemoryContextSetParent(state.es_query_cxt, pg_sys::CurrentMemoryContext);
        (query.estate, query.planstate, query.tupDesc) = (kept.state, kept.root, kept.columns);
        kept.unfit_calls_at_start = UNFIT_CALLS.get();
        kept.holdings.take_again(state);
        for context in pointers::<pg_sys::ExprContext>(state.es_exprcontexts) {
            (*context).ecxt_param_list_info = query.params;
        }
        state.es_param_list_info = query.params;
        state.es_sourceText = query.sourceText;
        state.es_snapshot = RegisterSnapshot(query.snapshot);
        state.es_crosscheck_snapshot = RegisterSnapshot(query.crosscheck_snapshot);
        state.es_finished = false;
        compat::reset_row_counts(state);
        if writes {
            state.es_output_cid = GetCurrentCommandId(true);
        }
        if state.es_top_eflags & pg_sys::EXEC_FLAG_SKIP_TRIGGERS as c_int == 0 {
            AfterTriggerBeginQuery();
        }
        true
    }
}

impl Conditions {
    unsafe fn of(query: &QueryDesc) -> Self {
        // SAFETY: a query's parameters, if it has any, outlive it.
        let (role, parameters) = unsafe { (GetUserId(), query.params.as_ref()) };
        let parameter_compiler = parameters.and_then(|it| it.paramCompile).map(|it| it as usize);
        Self { catalog_version: CATALOG_VERSION.get(), role, parameter_compiler }
    }
}

/// The memory of the query's plan, if that is a cached one.
unsafe fn home_of(query: &QueryDesc) -> Option<MemoryContext> {
    // SAFETY: plans are allocated by PostgreSQL, and every context has a name.
    unsafe {
        let context = pg_sys::GetMemoryChunkContext(query.plannedstmt.cast());
        (CStr::from_ptr((*context).name) == c"CachedPlan").then_some(context)
    }
}

unsafe fn parked<'a>(home: MemoryContext, query: &QueryDesc) -> Option<&'a mut Kept> {
    // SAFETY: the links between contexts are null or valid.
    unsafe {
        successors((*home).firstchild.as_mut(), |child| child.nextchild.as_mut())
            .find_map(|child| kept_in(child).filter(|kept| kept.planned == query.plannedstmt))
    }
}

unsafe fn kept_in<'a>(memory: MemoryContext) -> Option<&'a mut Kept> {
    let ours = on_delete as unsafe extern "C-unwind" fn(_);
    // SAFETY: a callback with our function is the first field of a `Kept`.
    unsafe {
        let present =
            |callback: *mut pg_sys::MemoryContextCallback| callback.as_mut().map(|_| callback);
        successors(present((*memory).reset_cbs), |&callback| present((*callback).next))
            .find(|&callback| (*callback).func.is_some_and(|it| std::ptr::fn_addr_eq(it, ours)))
            .map(|callback| &mut *callback.cast::<Kept>())
    }
}

unsafe extern "C-unwind" fn on_delete(_: *mut c_void) {
    KEPT.with(|count| *count -= 1);
}
