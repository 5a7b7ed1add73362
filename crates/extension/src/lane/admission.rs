//! Decides from the plan and the catalog what may run in a lane.

use pgrx::pg_sys::{self, Oid};

use crate::capture::rows::is_replicated;
use crate::pg::backend::pointers;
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

/// Whether the statement gives the same result whenever it is run with one snapshot.
///
/// # Safety
/// The source is valid.
pub unsafe fn is_repeatable(source: &pg_sys::CachedPlanSource) -> bool {
    // SAFETY: the list is of queries.
    unsafe {
        let fits = |query: *mut pg_sys::Query| {
            (*query).utilityStmt.is_null()
                && (*query).rowMarks.is_null()
                && (*query).returningList.is_null()
                && (*query).onConflict.is_null()
                && !pg_sys::contain_mutable_functions(query.cast())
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
