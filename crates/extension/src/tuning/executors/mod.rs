//! Keeps a prepared statement's executor from one run to the next.
//!
//! PostgreSQL caches a statement's plan, but builds its executor anew each time: it compiles the
//! expressions, describes the rows and opens the indexes. For a statement that touches one row,
//! that costs nearly as much as running it. So at its end a simple executor is *parked*: it lets go
//! of all that it holds, and its memory moves under its plan's. The next run *resumes* it.
//!
//! - A parked executor is only memory. It goes when its plan does, with nothing to release.
//! - A resumed executor holds what a new one would. An error, or PostgreSQL's own end, cleans it up.
//! - It points into the catalog caches, so any invalidation makes all executors stale.
//!
//! An error may jump over these frames. They own nothing, and call PostgreSQL unguarded.

mod nodes;
mod version;

use std::ffi::{CStr, c_int, c_void};
use std::iter::successors;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, CmdType, MemoryContext, Oid, QueryDesc, SysCacheIdentifier};

use self::nodes::OpenRelations;
pub use self::version::{attach_memory, is_enabled, request_memory};
use crate::pg::backend::{Local, pointers};
use crate::pg::compat;
use crate::pg::sys::unguarded::{
    AfterTriggerBeginQuery, GetCurrentCommandId, GetUserId, MemoryContextAlloc,
    MemoryContextDelete, MemoryContextMemAllocated, MemoryContextRegisterResetCallback,
    MemoryContextSetParent, RegisterSnapshot, UnregisterSnapshot,
};

/// Executors that one backend keeps, and the most that each may have grown to. Others are built
/// for each run, as usual.
const KEPT_MAX: usize = 64;
const BYTES_MAX: usize = 128 << 10;

static KEPT: Local<usize> = Local::new(0);

/// Counts changes to the catalog that an executor could have built in.
static CATALOG_VERSION: Local<u64> = Local::new(0);

/// Counts uses of functions that must be seen by our hooks in every statement, or that may keep
/// something for the length of a statement.
static UNCACHEABLE_CALLS: Local<u64> = Local::new(0);

/// What an executor has built in, besides its plan.
#[derive(Clone, Copy, PartialEq, Eq)]
struct BuildConditions {
    catalog_version: u64,
    /// Whose right to call its functions was checked.
    role: Oid,
    /// The address of the function that compiled its parameters, which PL/pgSQL has.
    parameter_compiler: Option<usize>,
}

/// Lives in the memory of an executor that may be kept, and is found among its callbacks.
#[repr(C)]
struct KeptExecutor {
    callback: pg_sys::MemoryContextCallback,
    conditions: BuildConditions,
    uncacheable_calls_at_start: u64,
    /// One cached plan may have several statements.
    planned: *mut pg_sys::PlannedStmt,
    state: *mut pg_sys::EState,
    root: *mut pg_sys::PlanState,
    columns: pg_sys::TupleDesc,
    relations: OpenRelations,
}

/// Decides whether executors are kept, and watches the catalog for them. Call it in the postmaster.
pub fn install() {
    version::define();
    watch_catalog();
}

/// Has each invalidation that could concern an executor make all of them stale.
fn watch_catalog() {
    use SysCacheIdentifier::{AUTHMEMROLEMEM, AUTHOID, CONSTROID, DATABASEOID, PROCOID, TYPEOID};
    extern "C-unwind" fn on_relation(_: pg_sys::Datum, _: Oid) {
        CATALOG_VERSION.with(|version| *version += 1);
    }
    extern "C-unwind" fn on_row(_: pg_sys::Datum, _: c_int, _: u32) {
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

/// Notes a function that is being compiled into an expression, or inlined in one. An executor that
/// calls a user's function, `set_config` or `setseed` is not kept.
pub fn before_function(function: Oid) {
    let function = function.to_u32();
    if function >= pg_sys::FirstNormalObjectId
        || [pg_sys::F_SET_CONFIG, pg_sys::F_SETSEED].contains(&function)
    {
        UNCACHEABLE_CALLS.with(|calls| *calls += 1);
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
        let Some(plan_memory) = plan_memory_of(query).filter(|_| is_plain) else {
            return build(query);
        };
        if parked(plan_memory, query).is_some_and(|kept| resume(kept, query)) {
            return;
        }
        let conditions = BuildConditions::of(query);
        let uncacheable_calls_at_start = UNCACHEABLE_CALLS.get();
        build(query);
        if KEPT.get() == KEPT_MAX || !nodes::are_simple(query) {
            return;
        }
        let memory = (*query.estate).es_query_cxt;
        let kept = MemoryContextAlloc(memory, size_of::<KeptExecutor>()).cast::<KeptExecutor>();
        kept.write(KeptExecutor {
            callback: pg_sys::MemoryContextCallback { func: Some(on_delete), ..Default::default() },
            conditions,
            uncacheable_calls_at_start,
            planned: query.plannedstmt,
            state: query.estate,
            root: query.planstate,
            columns: query.tupDesc,
            relations: OpenRelations::default(),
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
        let (Some(kept), Some(plan_memory)) = (kept_in(state.es_query_cxt), plan_memory_of(query))
        else {
            return false;
        };
        if kept.conditions.catalog_version != CATALOG_VERSION.get()
            || kept.uncacheable_calls_at_start != UNCACHEABLE_CALLS.get()
            || MemoryContextMemAllocated(state.es_query_cxt, true) > BYTES_MAX
            || parked(plan_memory, query).is_some()
            || !kept.relations.list(query)
        {
            return false;
        }
        kept.relations.release(query);
        UnregisterSnapshot(state.es_snapshot);
        UnregisterSnapshot(state.es_crosscheck_snapshot);
        MemoryContextSetParent(state.es_query_cxt, plan_memory);
        query.estate = null_mut();
        query.planstate = null_mut();
        query.tupDesc = null_mut();
        query.totaltime = null_mut();
        true
    }
}

/// Does what `standard_ExecutorStart` does, but for the building. Returns false if the executor
/// cannot be used, and has then deleted it if it is stale.
///
/// # Safety
/// `kept` is parked under the plan of `query`, which is being started. It may be gone afterwards,
/// unless the result is true.
unsafe fn resume(kept: &mut KeptExecutor, query: &mut QueryDesc) -> bool {
    // SAFETY: while the catalog is unchanged, all that the executor points to is still there.
    unsafe {
        let state = &mut *kept.state;
        let planned = &*query.plannedstmt;
        let writes = query.operation != CmdType::CMD_SELECT || !planned.rowMarks.is_null();
        if writes && (pg_sys::XactReadOnly || pg_sys::IsInParallelMode()) {
            // PostgreSQL has the error for that.
            return false;
        }
        if kept.conditions == BuildConditions::of(query) {
            compat::require_rights_of(planned);
            // Taking a lock processes invalidations.
            kept.relations.lock();
        }
        if kept.conditions != BuildConditions::of(query) {
            MemoryContextDelete(state.es_query_cxt);
            return false;
        }
        MemoryContextSetParent(state.es_query_cxt, pg_sys::CurrentMemoryContext);
        query.estate = kept.state;
        query.planstate = kept.root;
        query.tupDesc = kept.columns;
        kept.uncacheable_calls_at_start = UNCACHEABLE_CALLS.get();
        kept.relations.reopen(state);
        for context in pointers::<pg_sys::ExprContext>(state.es_exprcontexts) {
            (*context).ecxt_param_list_info = query.params;
        }
        state.es_param_list_info = query.params;
        state.es_sourceText = query.sourceText;
        state.es_snapshot = RegisterSnapshot(query.snapshot);
        state.es_crosscheck_snapshot = RegisterSnapshot(query.crosscheck_snapshot);
        compat::reset_row_counts(state);
        state.es_finished = false;
        if writes {
            state.es_output_cid = GetCurrentCommandId(true);
        }
        if state.es_top_eflags & pg_sys::EXEC_FLAG_SKIP_TRIGGERS as c_int == 0 {
            AfterTriggerBeginQuery();
        }
        true
    }
}

impl BuildConditions {
    /// The conditions under which `query` would be built now.
    ///
    /// # Safety
    /// `query` is being started.
    unsafe fn of(query: &QueryDesc) -> Self {
        // SAFETY: a query's parameters, if it has any, outlive it.
        let (role, parameters) = unsafe { (GetUserId(), query.params.as_ref()) };
        let parameter_compiler = parameters.and_then(|it| it.paramCompile).map(|it| it as usize);
        Self { catalog_version: CATALOG_VERSION.get(), role, parameter_compiler }
    }
}

/// The memory of the query's plan, if that is a cached one.
///
/// # Safety
/// The query's plan is alive.
unsafe fn plan_memory_of(query: &QueryDesc) -> Option<MemoryContext> {
    // SAFETY: plans are allocated by PostgreSQL, and every context has a name.
    unsafe {
        let context = pg_sys::GetMemoryChunkContext(query.plannedstmt.cast());
        (CStr::from_ptr((*context).name) == c"CachedPlan").then_some(context)
    }
}

/// The executor that is parked for the query's statement, if there is one.
///
/// # Safety
/// `plan_memory` is that of the query's plan, and outlives the result.
unsafe fn parked<'a>(
    plan_memory: MemoryContext,
    query: &QueryDesc,
) -> Option<&'a mut KeptExecutor> {
    // SAFETY: the links between contexts are null or valid.
    unsafe {
        successors((*plan_memory).firstchild.as_mut(), |child| child.nextchild.as_mut())
            .find_map(|child| kept_in(child).filter(|kept| kept.planned == query.plannedstmt))
    }
}

/// The record in an executor's memory, if the executor may be kept.
///
/// # Safety
/// `memory` is a context that outlives the result.
unsafe fn kept_in<'a>(memory: MemoryContext) -> Option<&'a mut KeptExecutor> {
    let ours = on_delete as unsafe extern "C-unwind" fn(_);
    // SAFETY: a callback with our function is the first field of a `KeptExecutor`.
    unsafe {
        let present =
            |callback: *mut pg_sys::MemoryContextCallback| callback.as_mut().map(|_| callback);
        successors(present((*memory).reset_cbs), |&callback| present((*callback).next))
            .find(|&callback| (*callback).func.is_some_and(|it| std::ptr::fn_addr_eq(it, ours)))
            .map(|callback| &mut *callback.cast::<KeptExecutor>())
    }
}

/// Counts an executor out when its memory is deleted.
extern "C-unwind" fn on_delete(_: *mut c_void) {
    KEPT.with(|count| *count -= 1);
}
