//! Keeps a function's query with its plan, if that lists a table's partitions.
//!
//! Its snapshot may move past a new one, and it has no text from which it could be planned again.
//! The query rides in an entry of the plan's range table that nothing refers to, and so is copied with the plan.

use std::ffi::{CStr, c_char, c_int};

use pgrx::pg_sys::{self, List, PlannedStmt, Query, QueryDesc, RangeTblEntry};

use crate::pg::catalog::{Class, null};
use crate::pg::tree::{self, Tree};

const ALIAS: &CStr = c"*QUERY*";

/// A copy of a query that is about to be planned, if it must be kept. `named` are the entries for its relations.
pub fn copy(query: *mut Query, source: *const c_char, named: *mut List) -> Option<Tree> {
    let is_parent = |it: &RangeTblEntry| {
        it.inh
            && Class::of(it.relid)
                .is_some_and(|it| it.0.relhassubclass || it.is(pg_sys::RELKIND_PARTITIONED_TABLE))
    };
    // SAFETY: a plain global.
    let is_clients = source == unsafe { pg_sys::debug_query_string };
    (!is_clients && tree::all(named).any(is_parent)).then(|| Tree::of(query).copy())
}

/// `options` are those that the planner was given.
pub fn keep(plan: &mut PlannedStmt, query: Tree, options: c_int) {
    let entry = tree::make::<RangeTblEntry>(|it| {
        (it.rtekind, it.subquery) = (pg_sys::RTEKind::RTE_SUBQUERY, query.0.cast());
        // Only a join has any other use for this field.
        it.joinmergedcols = options;
        // SAFETY: it copies the name.
        it.eref = unsafe { pg_sys::makeAlias(ALIAS.as_ptr(), null()) };
    });
    plan.rtable = tree::append(plan.rtable, entry);
}

/// A new plan, in the current memory context, if the query has been kept. The planner leaves no other in a plan.
///
/// # Safety
/// `query` is about to be started.
pub unsafe fn plan_again(query: &QueryDesc) -> Option<*mut PlannedStmt> {
    // SAFETY: as the caller promises, and so its relations are locked.
    unsafe {
        let kept = tree::all::<RangeTblEntry>((*query.plannedstmt).rtable)
            .find(|it| !it.subquery.is_null())?;
        let copy = Tree::of(kept.subquery).copy().0.cast();
        Some(pg_sys::pg_plan_query(copy, query.sourceText, kept.joinmergedcols, query.params))
    }
}
