//! Under snapshot isolation PostgreSQL routes rows to a partition that is being detached, although
//! queries of its parent no longer see it. This gives the error of `READ COMMITTED` instead.

use pgrx::{PgSqlErrorCode, pg_sys};

use crate::data::table::Table;
use crate::pg::backend::{Local, pointers};
use crate::pg::catalog::{self, Class};
use crate::pg::error::fail;
use crate::pg::sys;

/// The table that the innermost `COPY` is filling, if it is partitioned.
static COPY_TARGET: Local<Option<pg_sys::Oid>> = Local::new(None);

/// Gives an executor the list of partitions that it would make for itself under `READ COMMITTED`.
///
/// # Safety
/// The executor has started `query`, and has not yet run it.
pub unsafe fn omit_detaching(query: &pg_sys::QueryDesc) {
    // SAFETY: a started query has its plan and its state, which frees the directory.
    unsafe {
        let (plan, state) = (&*query.plannedstmt, &mut *query.estate);
        let routes = |entry: *mut pg_sys::RangeTblEntry| {
            (*entry).relkind as u8 == pg_sys::RELKIND_PARTITIONED_TABLE
                && (*entry).rellockmode == pg_sys::RowExclusiveLock as i32
        };
        if !pointers(plan.rtable).any(routes) {
            return;
        }
        // What pruning has taken from the old one lasts while the executor has the tables open.
        let directory = pg_sys::CreatePartitionDirectory(state.es_query_cxt, true);
        let old = std::mem::replace(&mut state.es_partition_directory, directory);
        if !old.is_null() {
            pg_sys::DestroyPartitionDirectory(old);
        }
        let outer = pg_sys::MemoryContextSwitchTo(state.es_query_cxt);
        for node in pointers(state.es_auxmodifytables).chain([query.planstate]) {
            if (*node).type_ == pg_sys::NodeTag::T_ModifyTableState {
                route_afresh(node.cast());
            }
        }
        pg_sys::MemoryContextSwitchTo(outer);
    }
}

/// An `INSERT` or a `MERGE` has looked up its table's partitions already.
///
/// # Safety
/// The node has been initialized, and has routed no row.
unsafe fn route_afresh(node: *mut pg_sys::ModifyTableState) {
    // SAFETY: as the caller promises. The old routing has opened nothing, and is only memory.
    unsafe {
        if !(*node).mt_partition_tuple_routing.is_null() {
            let (state, table) = ((*node).ps.state, (*(*node).rootResultRelInfo).ri_RelationDesc);
            (*node).mt_partition_tuple_routing = sys::ExecSetupPartitionTupleRouting(state, table);
        }
    }
}

/// Runs a `COPY`, whose executor no hook sees. So its rows are checked once they are written.
pub fn around_copy(copy: Option<&pg_sys::CopyStmt>, run: impl FnOnce()) {
    let name = copy.filter(|it| it.is_from).map(|it| crate::pg::tree::Tree::of(it.relation));
    let table = name.and_then(catalog::resolve).and_then(Class::of);
    let target = table.filter(|it| it.is(pg_sys::RELKIND_PARTITIONED_TABLE));
    COPY_TARGET.during(target.map(|it| it.0.oid), run);
}

/// # Safety
/// `partition` is open and locked.
pub unsafe fn check_copied_row(partition: pg_sys::Relation) {
    let Some(target) = COPY_TARGET.get() else { return };
    // SAFETY: as the caller promises.
    let parent = unsafe { Table::of(partition) }.detaching_from;
    let parent = parent.filter(|it| catalog::family(target).contains(it));
    if let Some(name) = parent.and_then(Class::of).map(|it| it.name().relation) {
        let message = format!("no partition of relation \"{name}\" found for row");
        fail(PgSqlErrorCode::ERRCODE_CHECK_VIOLATION, message);
    }
}
