//! Calls into the executor and PL/pgSQL.

use pgrx::pg_sys::{self, QueryDesc, ScanDirection};

use crate::pg::sys::unguarded;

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

    /// Whether all rows that are left are wanted.
    pub fn is_exhaustive(self) -> bool {
        self.count == 0 && self.direction == ScanDirection::ForwardScanDirection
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
    const RUN: unsafe fn(*mut QueryDesc, Fetch);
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
        H::RUN(query, Fetch { direction, count, is_only })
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

/// Has functions in SQL be parsed again at their next call, unless they are running. Before 18 they always are.
pub fn forget_sql_functions() {
    // SAFETY: an entry is a key and a pointer, and PostgreSQL compares `fn_xmin` at each call.
    #[cfg(not(pg_before = "18"))]
    unsafe {
        use super::private_tables;
        #[repr(C)]
        struct Entry(pg_sys::CachedFunctionHashKey, *mut pg_sys::CachedFunction);
        let table = private_tables::find(pg_sys::TopMemoryContext, c"Cached function hash");
        for entry in table.into_iter().flat_map(|it| private_tables::entries::<Entry>(it)) {
            let Entry(key, function) = &*entry;
            if key.cacheEntrySize != size_of::<pg_sys::PLpgSQL_function>()
                && (**function).use_count == 0
            {
                (**function).fn_xmin = pg_sys::InvalidTransactionId;
            }
        }
    }
}

/// Runs a query through all the hooks, until it has no more rows.
///
/// # Safety
/// The executor has started `query`.
pub unsafe fn run_to_end(query: *mut QueryDesc) {
    // SAFETY: as the caller promises.
    unsafe {
        pg_sys::ExecutorRun(
            query,
            ScanDirection::ForwardScanDirection,
            0,
            #[cfg(pg_before = "18")]
            true,
        )
    }
}
