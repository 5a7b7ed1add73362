//! Keeps values of a row type that has just gained a field out of indexes that outlast a rollback.
//!
//! PostgreSQL stamps a composite value with its type's version, and refuses to read one whose version
//! the type does not have. An index keeps the entries of a transaction that rolled back, and every
//! schema change is rolled back at its origin. Comparing with such an entry would fail from then on.
//! So before a transaction writes a table whose index holds a type that it has widened, the index is
//! built again in a file of the transaction's own. The origin and every replay do so alike.
//! That is refused if the index calls a user's function: no one search path gives every row its key.

use pgrx::pg_sys::{self, Oid};

use super::resend;
use crate::data::table::Table;
use crate::pg::backend::cells;
use crate::pg::catalog::{self, Class};
use crate::pg::compat;
use crate::pg::error::refuse;
use crate::pg::lifetime::PerTransaction;
use crate::pg::settings::is_client;
use crate::write_set;

/// The row types that this transaction has widened.
static TYPES: PerTransaction<Vec<Oid>> = PerTransaction::cleared_by(Vec::new(), Vec::clear);

/// The tables that have been prepared since it last widened one.
static PREPARED: PerTransaction<Vec<Oid>> = PerTransaction::cleared_by(Vec::new(), Vec::clear);

/// Notes that a table or a composite type is gaining a column.
pub fn note(relation: Oid) {
    let row_type = Class::of(relation).map(|it| it.0.reltype);
    TYPES.with(|types| types.extend(row_type.filter(|it| !types.contains(it))));
    PREPARED.with(Vec::clear);
}

/// The new files may have gone with the savepoint.
pub fn on_savepoint_rollback() {
    PREPARED.with(Vec::clear);
}

/// Prepares the tables that a plan writes. The executor has yet to open their indexes.
pub fn before_plan(plan: &pg_sys::PlannedStmt) {
    // SAFETY: result relations are indexes into the range table, counting from 1.
    unsafe {
        for result in cells(plan.resultRelations) {
            let entry = cells(plan.rtable)[result.int_value as usize - 1].ptr_value;
            before_writing((*entry.cast::<pg_sys::RangeTblEntry>()).relid);
        }
    }
}

/// Prepares a table that is locked for writing, and its partitions.
pub fn before_writing(table: Oid) {
    prepare(table, is_client());
}

/// As [`before_writing`]. A trial also refuses the rows of a statement that added the field on its way.
pub fn before_applying(table: Oid, is_trial: bool) {
    prepare(table, is_trial);
}

fn prepare(table: Oid, may_refuse: bool) {
    if TYPES.with(|types| types.is_empty()) || PREPARED.with(|all| all.contains(&table)) {
        return;
    }
    let types = TYPES.with(|types| types.clone());
    let is_partitioned =
        Class::of(table).is_some_and(|it| it.is(pg_sys::RELKIND_PARTITIONED_TABLE));
    let family = if is_partitioned { catalog::family(table) } else { vec![table] };
    for leaf in
        family.into_iter().filter_map(Class::of).filter(|it| it.is(pg_sys::RELKIND_RELATION))
    {
        let relation = catalog::open(leaf.0.oid, pg_sys::RowExclusiveLock);
        // SAFETY: it is open and locked.
        let described = unsafe { Table::of(relation.as_ptr()) };
        for index in described.indexes.iter().filter(|it| it.holds_any(&types)) {
            if may_refuse && index.runs_user_code {
                refuse(
                    "cannot write a table whose index calls a user's function, in a transaction \
                     that has added a field to a type which that index holds",
                    "Commit the new field first.",
                );
            }
            // SAFETY: as above.
            let run =
                || unsafe { described.as_owner(relation.as_ptr(), || rebuild(leaf, index.oid)) };
            if is_client() { write_set::excused(run) } else { run() }
        }
    }
    PREPARED.with(|all| all.push(table));
}

fn rebuild(table: Class, index: Oid) {
    let table = catalog::open(table.0.oid, pg_sys::ShareLock);
    let index = catalog::open(index, pg_sys::AccessExclusiveLock);
    // SAFETY: both are locked, and the first call fails if a statement is using the index.
    unsafe {
        pg_sys::CheckTableNotInUse(index.as_ptr(), c"REINDEX".as_ptr());
        resend::forget_folded(vec![index.oid()]);
        compat::build_in_new_file(&table, &index);
        resend::forget_folded(vec![index.oid()]);
    }
}
