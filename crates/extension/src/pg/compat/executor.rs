//! Calls into the executor and PL/pgSQL.

use pgrx::pg_sys::{self, QueryDesc, ScanDirection};

use crate::pg::sys::unguarded;

/// The newest release of this major version whose executor `tuning/executors/` has been checked against,
/// as in `server_version_num`. `tuning/README.md` says how to check another.
pub const EXECUTOR_CHECKED_UP_TO: i32 = cfg_select! {
    pg_before = "16" => 15_0020,
    pg_before = "17" => 16_0015,
    pg_before = "18" => 17_0012,
    _ => 18_0006,
};

/// The arguments of `ExecutorRun`, beside the query.
#[derive(Clone, Copy)]
pub struct Fetch {
    pub direction: ScanDirection::Type,
    /// How many rows are wanted. Zero means all.
    pub count: u64,
    /// The caller will not run the query again.
    is_only: bool,
}

impl Fetch {
    /// Whether no rows will be fetched after these.
    pub fn is_last(self) -> bool {
        self.is_only || self.count == 0
    }

    /// Passes the call on to the hook that was there before ours, or else to PostgreSQL. It is unguarded.
    ///
    /// # Safety
    /// As for `ExecutorRun`, and the caller owns nothing.
    pub unsafe fn run(self, next: pg_sys::ExecutorRun_hook_type, query: *mut QueryDesc) {
        // SAFETY: as the caller promises.
        unsafe {
            next.unwrap_or(unguarded::standard_ExecutorRun)(
                query,
                self.direction,
                self.count,
                #[cfg(pg_before = "18")]
                self.is_only,
            )
        }
    }
}

/// What handles `ExecutorRun`, with the same arguments on every version.
pub trait RunHook {
    /// # Safety
    /// The arguments are those of `ExecutorRun`, and an error may jump over the caller.
    unsafe fn run(query: *mut QueryDesc, fetch: Fetch);
}

/// The function to install as `ExecutorRun_hook`.
///
/// # Safety
/// The arguments are those of `ExecutorRun`.
pub unsafe extern "C-unwind" fn run_hook<H: RunHook>(
    query: *mut QueryDesc,
    direction: ScanDirection::Type,
    count: u64,
    #[cfg(pg_before = "18")] is_only: bool,
) {
    // SAFETY: as the caller promises.
    unsafe {
        // 18 no longer says. Only a portal, or a function in SQL, ever comes back for more rows.
        #[cfg(not(pg_before = "18"))]
        let is_only = pg_sys::ActivePortal.as_ref().is_none_or(|it| it.queryDesc != query)
            && (*(*query).dest).mydest != pg_sys::CommandDest::DestSQLFunction;
        H::run(query, Fetch { direction, count, is_only })
    }
}

/// Raises an error unless the user has the rights that a plan needs. It is unguarded.
///
/// # Safety
/// The plan is PostgreSQL's, and the caller owns nothing.
pub unsafe fn require_rights_of(plan: &pg_sys::PlannedStmt) {
    // SAFETY: as the caller promises.
    unsafe {
        #[cfg(pg_before = "16")]
        unguarded::ExecCheckRTPerms(plan.rtable, true);
        #[cfg(not(pg_before = "16"))]
        unguarded::ExecCheckPermissions(plan.rtable, plan.permInfos, true);
    }
}

/// Sets an executor's counts of processed rows to zero.
pub fn reset_row_counts(executor: &mut pg_sys::EState) {
    executor.es_processed = 0;
    #[cfg(not(pg_before = "16"))]
    {
        executor.es_total_processed = 0;
    }
}

/// Readies the target of a write for another run, once all its slots have been cleared. It is unguarded.
///
/// # Safety
/// The target's indexes are open, and the caller owns nothing.
#[cfg_attr(pg_before = "17", expect(unused_variables))]
pub unsafe fn rewind_target(target: &pg_sys::ResultRelInfo) {
    // BRIN keeps pages pinned from one entry to the next.
    #[cfg(not(pg_before = "17"))]
    for at in 0..target.ri_NumIndices as usize {
        // SAFETY: as the caller promises.
        unsafe {
            unguarded::index_insert_cleanup(
                *target.ri_IndexRelationDescs.add(at),
                *target.ri_IndexRelationInfo.add(at),
            )
        };
    }
    // It was filled once, to stand for an `OLD` or `NEW` that does not exist.
    #[cfg(not(pg_before = "18"))]
    if !target.ri_AllNullSlot.is_null() {
        // SAFETY: it is a slot.
        unsafe { unguarded::ExecStoreAllNullTuple(target.ri_AllNullSlot) };
    }
}

/// Whether a row that is about to be inserted would conflict in one of its target's arbiter indexes.
///
/// # Safety
/// The executor is inserting `row` into `target`, with `ON CONFLICT`.
pub unsafe fn conflicts_in_arbiters(
    executor: *mut pg_sys::EState,
    target: *mut pg_sys::ResultRelInfo,
    row: *mut pg_sys::TupleTableSlot,
) -> bool {
    // SAFETY: as the caller promises. An invalid TID says that the row is not in the table yet.
    unsafe {
        !pg_sys::ExecCheckIndexConstraints(
            target,
            row,
            executor,
            &mut Default::default(),
            #[cfg(not(pg_before = "18"))]
            &mut Default::default(),
            (*target).ri_onConflictArbiterIndexes,
        )
    }
}

/// The version of a function that PL/pgSQL compares with the catalog's at each call. There is none if
/// PL/pgSQL has thrown the compiled function away, or has failed to compile it again.
pub fn compiled_version(
    function: &mut pg_sys::PLpgSQL_function,
) -> Option<&mut pg_sys::TransactionId> {
    #[cfg(not(pg_before = "18"))]
    let function = &mut function.cfunc;
    (!function.fn_hashkey.is_null()).then_some(&mut function.fn_xmin)
}
