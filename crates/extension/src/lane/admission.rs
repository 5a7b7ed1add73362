//! Decides from the plan and the catalog what may run in a lane.

use std::ffi::c_void;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Node, NodeTag, Oid};

use crate::capture::rows::is_replicated;
use crate::pg::backend::{pointers, walk};
use crate::pg::{compat, isolation};
use crate::tuning::executors;

/// Whether the values of this type name nothing in the catalog, and run no user's code.
pub fn is_plain_type(oid: Oid) -> bool {
    use pg_sys::*;
    let numbers = [BOOLOID, INT2OID, INT4OID, INT8OID, FLOAT4OID, FLOAT8OID, NUMERICOID];
    let strings = [TEXTOID, VARCHAROID, BPCHAROID, BYTEAOID, UUIDOID, JSONOID, JSONBOID];
    numbers.contains(&oid) || strings.contains(&oid) || is_time(oid)
}

/// Whether the text of such a value may stand for the present.
pub fn is_time(oid: Oid) -> bool {
    [pg_sys::DATEOID, pg_sys::TIMESTAMPOID, pg_sys::TIMESTAMPTZOID].contains(&oid)
}

/// Whether an expression may depend on more than its rows, the settings and the transaction's time.
/// `context` is the query around it, if there is one.
#[pg_guard]
unsafe extern "C-unwind" fn may_vary(node: *mut Node, context: *mut c_void) -> bool {
    use pg_sys::SQLValueFunctionOp::SVFOP_LOCALTIMESTAMP_N;
    // SAFETY: a node's tag says what it is.
    unsafe {
        match node.as_ref().map(|it| it.type_) {
            None => false,
            Some(NodeTag::T_Query) => {
                let query = &*node.cast::<pg_sys::Query>();
                // Another plan could pass other rows through a subquery's limit, and so write others.
                let is_limited = !query.limitCount.is_null() || !query.limitOffset.is_null();
                let is_nested = !context.is_null();
                !query.rowMarks.is_null()
                    || is_limited && is_nested
                    || pg_sys::query_tree_walker(node.cast(), Some(may_vary), node.cast(), 0)
            }
            Some(
                NodeTag::T_NextValueExpr | NodeTag::T_CoerceToDomain | NodeTag::T_CurrentOfExpr,
            ) => true,
            // Those for the time come first.
            Some(NodeTag::T_SQLValueFunction) => {
                (*node.cast::<pg_sys::SQLValueFunction>()).op > SVFOP_LOCALTIMESTAMP_N
            }
            _ => {
                pg_sys::check_functions_in_node(node, Some(function_may_vary), context)
                    || pg_sys::expression_tree_walker(node, Some(may_vary), context)
            }
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn function_may_vary(function: Oid, _context: *mut c_void) -> bool {
    use pg_sys::*;
    const OF_TIME: [u32; 7] = [
        F_NOW,
        F_TRANSACTION_TIMESTAMP,
        F_TIMESTAMPTZ_PL_INTERVAL,
        F_TIMESTAMPTZ_MI_INTERVAL,
        F_TIMESTAMP_TIMESTAMPTZ,
        F_TIMESTAMPTZ_TIMESTAMP,
        F_DATE_TIMESTAMPTZ,
    ];
    // SAFETY: an expression names only functions that exist.
    let is_immutable = unsafe { func_volatile(function) } as u8 == PROVOLATILE_IMMUTABLE;
    function.to_u32() >= FirstGenbkiObjectId
        || !(is_immutable || OF_TIME.contains(&function.to_u32()))
}

unsafe fn has_repeatable_checks(relation: pg_sys::Relation) -> bool {
    // SAFETY: the caller passes an open table, which has as many checks as it says.
    unsafe {
        (*(*relation).rd_att).constr.as_ref().is_none_or(|rules| {
            let mut checks = (0..rules.num_check as usize).map(|at| (*rules.check.add(at)).ccbin);
            !checks.any(|it| walk(may_vary, pg_sys::stringToNode(it).cast()))
        })
    }
}

/// Whether the statement gives the same result whenever it is run with one snapshot.
///
/// # Safety
/// The source is valid.
pub unsafe fn is_repeatable(source: &pg_sys::CachedPlanSource) -> bool {
    // SAFETY: the list is of queries.
    unsafe {
        let fits = |query: *mut pg_sys::Query| {
            (*query).utilityStmt.is_null()
                && (*query).onConflict.is_null()
                && !walk(may_vary, query.cast())
        };
        isolation::is_optimistic()
            && pg_sys::pg_get_client_encoding() == pg_sys::GetDatabaseEncoding()
            && !source.dependsOnRLS
            // It lists the functions and domains that are not built in.
            && source.invalItems.is_null()
            && pointers(source.query_list).map(fits).eq([true])
    }
}

/// Whether the plan is simple, and uses only the ordinary columns of ordinary tables.
///
/// # Safety
/// The executor has just started `query`.
pub unsafe fn is_simple(query: &pg_sys::QueryDesc) -> bool {
    // SAFETY: the plan's relations are locked.
    unsafe {
        let fits = |entry: &pg_sys::RangeTblEntry| {
            let relation = pg_sys::relation_open(entry.relid, pg_sys::NoLock as _);
            let (class, columns) = (&*(*relation).rd_rel, compat::attributes((*relation).rd_att));
            let fits = is_replicated(relation)
                && !(class.relispartition || class.relhassubclass || class.relhasrules)
                && !(*relation).trigdesc.is_null()
                && (entry.rellockmode == pg_sys::AccessShareLock as i32
                    || has_repeatable_checks(relation))
                && columns.iter().all(|it| it.attisdropped || is_plain_type(it.atttypid));
            pg_sys::relation_close(relation, pg_sys::NoLock as _);
            fits
        };
        let planned = &*query.plannedstmt;
        executors::are_simple(query)
            && !compat::reads_system_columns(planned)
            && pointers::<pg_sys::RangeTblEntry>(planned.rtable)
                .all(|it| (*it).rtekind != pg_sys::RTEKind::RTE_RELATION || fits(&*it))
    }
}
