//! Keeps a client's query away from parallel workers if it calls a function that may run queries.
//!
//! The rules for a snapshot go by the tables that the transaction has used, and the leader would
//! never hear of those that such a function reads in a worker.

use pgrx::pg_sys::{self, Oid};

use crate::pg::backend::{Local, pointers};
use crate::pg::catalog::{self, C_LANGUAGE};
use crate::pg::error::refuse;
use crate::pg::settings::is_applier;

/// How often the executor has readied a function that may run queries.
static READIED: Local<u64> = Local::new(0);

/// Whether this backend has ever started a parallel plan. Until then nothing is counted.
static IS_COUNTING: Local<bool> = Local::new(false);

/// PostgreSQL's own functions that run queries are not parallel safe.
pub fn before_function(function: Oid) {
    let only_computes = || {
        catalog::function(function).is_some_and(|it| {
            it.prolang == C_LANGUAGE && it.provolatile as u8 == pg_sys::PROVOLATILE_IMMUTABLE
        })
    };
    // Those that we have replaced, such as the advisory locks, are no longer `internal`.
    let is_built_in = || {
        function.to_u32() < pg_sys::FirstNormalObjectId
            && catalog::function(function).is_some_and(|it| it.prolang != C_LANGUAGE)
    };
    if IS_COUNTING.get() && !is_built_in() && !only_computes() {
        READIED.with(|count| *count += 1);
    }
}

/// The executor has readied a built-in function of whose calls the leader must know.
pub fn keep_in_leader() {
    READIED.with(|count| *count += 1);
}

/// Returns the count so far, if the plan has workers.
pub fn before_start(plan: &pg_sys::PlannedStmt) -> Option<u64> {
    plan.parallelModeNeeded.then(|| {
        IS_COUNTING.set(true);
        READIED.get()
    })
}

/// # Safety
/// The executor has just started `query`, for which [`before_start`] returned `before`.
pub unsafe fn after_start(query: &mut pg_sys::QueryDesc, before: u64) {
    // SAFETY: a query has its plan.
    if READIED.get() == before && !unsafe { may_ready_later(&*query.plannedstmt) } {
        return;
    }
    // SAFETY: the plan may be a cached one, so the query gets its own head of it, which lives as long as
    // the query. Without parallel mode, the leader runs the whole plan itself.
    unsafe {
        let home = pgrx::PgMemoryContexts::of(std::ptr::from_mut(query).cast());
        let home = home.expect("PostgreSQL has allocated the query").value();
        let serial = pg_sys::MemoryContextAlloc(home, size_of::<pg_sys::PlannedStmt>()).cast();
        std::ptr::write(
            serial,
            pg_sys::PlannedStmt { parallelModeNeeded: false, ..*query.plannedstmt },
        );
        query.plannedstmt = serial;
    }
}

/// The rows of a `VALUES` list are readied one by one, as they are reached.
///
/// # Safety
/// The plan is whole.
unsafe fn may_ready_later(plan: &pg_sys::PlannedStmt) -> bool {
    const FUNCTIONS: i32 = pg_sys::SysCacheIdentifier::PROCOID as i32;
    // SAFETY: that is what these lists hold. Only users' functions are among a plan's dependencies.
    unsafe {
        pointers::<pg_sys::PlanInvalItem>(plan.invalItems).any(|it| (*it).cacheId == FUNCTIONS)
            && pointers::<pg_sys::RangeTblEntry>(plan.rtable)
                .any(|it| (*it).rtekind == pg_sys::RTEKind::RTE_VALUES)
    }
}

/// Refuses the query of a function that has reached a worker all the same, as through a domain's check.
///
/// # Safety
/// `query` is about to be started.
pub unsafe fn refuse_nested(query: &pg_sys::QueryDesc) {
    // An extension's immutable functions rely on its own tables not to change, as PostGIS's do.
    let is_users = |table: Oid| {
        // SAFETY: it only reads a catalog.
        let extension =
            || unsafe { pg_sys::getExtensionOfObject(pg_sys::RelationRelationId, table) };
        table.to_u32() >= pg_sys::FirstNormalObjectId && extension() == Oid::INVALID
    };
    // SAFETY: a plain global, and a query has its plan and its receiver.
    let reads_unseen = unsafe {
        pg_sys::ParallelWorkerNumber >= 0
            && (*query.dest).mydest != pg_sys::CommandDest::DestTupleQueue
            && pointers::<pg_sys::RangeTblEntry>((*query.plannedstmt).rtable)
                .any(|it| is_users((*it).relid))
    };
    if reads_unseen && !is_applier() {
        refuse(
            "cannot read a table from a function in a parallel worker",
            "Set max_parallel_workers_per_gather to 0.",
        );
    }
}
