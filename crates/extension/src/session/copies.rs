//! Synchronizes a statement that copies rows, although its client accepts stale reads.
//!
//! A later transaction may discard the source, and with it whatever the copy has missed.

use pgrx::pg_sys::{CmdType, CommandDest, Oid, QueryDesc, RangeTblEntry};

use super::consistency;
use crate::locks::running;
use crate::pg::backend::{cells, pointers};
use crate::pg::catalog;
use crate::pg::settings::is_client;

/// # Safety
/// The executor is about to start `query`.
pub unsafe fn before_start(query: &QueryDesc) {
    if !is_client() || catalog::is_querying() || !consistency::may_take_stale_snapshot() {
        return;
    }
    // SAFETY: a query has a plan and a destination. Result relations count from 1.
    let (named, results, destination, has_function_for_source) = unsafe {
        let plan = &*query.plannedstmt;
        let named: Vec<Oid> =
            pointers::<RangeTblEntry>(plan.rtable).map(|it| (*it).relid).collect();
        let results = cells(plan.resultRelations).iter().map(|it| named[it.int_value as usize - 1]);
        let results: Vec<Oid> = results.collect();
        let has_function_for_source = running::calls_users_function(plan)
            && !matches!(plan.commandType, CmdType::CMD_UPDATE | CmdType::CMD_DELETE);
        (named, results, query.dest.as_ref().map(|it| it.mydest), has_function_for_source)
    };
    let is_exported =
        matches!(destination, Some(CommandDest::DestIntoRel | CommandDest::DestCopyOut));
    if results.is_empty() && !is_exported {
        return;
    }
    let sources = named.into_iter().filter(|it| *it != Oid::INVALID && !results.contains(it));
    if has_function_for_source || !catalog::replicated(sources).is_empty() {
        consistency::before_copy(!catalog::replicated(results).is_empty());
    }
}
