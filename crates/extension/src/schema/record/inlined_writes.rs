//! Refuses a write that reaches a plan only because the planner has inlined a function.
//!
//! PostgreSQL lets no `STABLE` function write. But it inlines one in `FROM` without looking at its
//! `WITH`. Such a write has passed none of our hooks, and its plan may still say that it only reads.

use pgrx::pg_sys::{CmdType, CommonTableExpr, NodeTag, PlannedStmt, Query};

use crate::pg::error::refuse;
use crate::pg::tree::{Tree, all, each};

/// The writes in a query's `WITH`. Only the outermost may have any, and each becomes one subplan.
pub fn declared(query: &Query) -> usize {
    let queries = all::<CommonTableExpr>(query.cteList).filter_map(|it| Tree(it.ctequery).get());
    queries.filter(|it: &&Query| it.commandType != CmdType::CMD_SELECT).count()
}

pub fn check(plan: &PlannedStmt, declared: usize) {
    if each(plan.subplans).filter(|it| it.tag() == NodeTag::T_ModifyTable).count() > declared {
        refuse(
            "a data-modifying statement in WITH is not allowed in a non-volatile function",
            "Declare the function VOLATILE.",
        );
    }
}
