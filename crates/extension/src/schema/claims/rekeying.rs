//! Has a schema change wait for the holders of locks whose keys it changes.
//!
//! The group knows a lock by a hash of its table's name and its row's key. PostgreSQL lets some changes
//! to those pass the holders, and afterwards nobody would find their locks.

use std::rc::Rc;

use interlock_changes::schema::Name;
use interlock_writeset::{Claim, Position};
use pgrx::pg_sys::{self, Oid};

use super::table_locks;
use crate::data::table::{LockKeys, Table, stage};
use crate::locks::tables::{self, Purpose, TableLock};
use crate::pg::catalog::{self, Class};
use crate::pg::tree::Tree;

/// The mode that keeps out whoever locks rows.
pub const ROWS_LOCK: u32 = pg_sys::ExclusiveLock;

/// The values of these tables will be written, checked or indexed otherwise, or they have left a schema's `former` name.
pub fn before_new_values(tables: &[Class], former: impl Fn(&Name) -> Option<Name>) {
    let is_shared =
        |it: &&Class| !it.is(pg_sys::RELKIND_SEQUENCE) && !table_locks::has_created(it.0.oid);
    let lock = |table: &Class| match former(&table.name()) {
        Some(name) => {
            Some(TableLock::known_as(table.0.oid, name.key(), pg_sys::AccessExclusiveLock))
        }
        // A row gets its values before it is routed to a partition.
        None => (!table.is(pg_sys::RELKIND_VIEW)).then(|| TableLock::on(table, ROWS_LOCK)),
    };
    let locks: Vec<_> = tables.iter().filter(is_shared).filter_map(lock).collect();
    tables::lock(&locks, Purpose::Guard, true);
}

/// Has every member keep out those who would write or lock rows of these tables. A migration tool may be
/// holding one in `SHARE UPDATE EXCLUSIVE` mode, through another connection.
pub fn lock_rows<'a>(tables: impl Iterator<Item = &'a Class>, purpose: Purpose) {
    let shared = tables.filter(|it| !table_locks::has_created(it.0.oid));
    tables::lock(&shared.map(lock_on_rows).collect::<Vec<_>>(), purpose, true);
}

fn lock_on_rows(table: &Class) -> TableLock {
    TableLock::on(table, ROWS_LOCK).for_rows()
}

pub fn has_locked_rows(table: &Class) -> bool {
    tables::has(lock_on_rows(table))
}

/// These tables gain or lose a unique index. Without a primary key, the columns of all of those make a row's key.
pub fn before_new_unique_columns(tables: impl IntoIterator<Item = Oid>) {
    let mut tables = catalog::replicated(tables);
    tables.retain(is_keyed_by_unique_columns);
    before_new_values(&tables, |_| None);
}

/// Whether others may have locked this table's rows by such keys.
fn is_keyed_by_unique_columns(table: &Class) -> bool {
    table.is(pg_sys::RELKIND_RELATION)
        && !table_locks::has_created(table.0.oid)
        && describe(table).row_index().is_none()
}

fn describe(table: &Class) -> Rc<Table> {
    let relation = catalog::open(table.0.oid, pg_sys::AccessShareLock);
    // SAFETY: the table is open and locked.
    unsafe { Table::of(relation.as_ptr()) }
}

/// Claims [`ROWS_LOCK`] on the tables whose rows get other keys from an index among these new relations.
/// So whoever has locked one by its old key loses, even if the group did not wait for them.
pub fn claim_new_unique_columns(created: &[Oid]) {
    let unique = created.iter().filter(|&&it| stage::flags(it).is_some_and(|it| it.indisunique));
    let tables = catalog::replicated(unique.map(|&it| catalog::table_of(it)));
    for table in tables.iter().filter(|it| is_keyed_by_unique_columns(it)) {
        if describe(table).indexes.iter().any(|it| it.is_referable() && created.contains(&it.oid)) {
            table_locks::note(table.0.oid, &LockKeys::named(&table.name()), ROWS_LOCK);
        }
    }
}

/// The same claim, for a `CONCURRENTLY` step by which this table gains or loses a unique index.
pub fn claim_of_step(table: &Name) -> Option<(Position, Claim)> {
    catalog::find(table).and_then(Class::of).filter(is_keyed_by_unique_columns)?;
    Some((Position::FUTURE, Claim::exclusive(LockKeys::named(table).row_lockers)))
}

/// Whether the statement is a `CREATE INDEX` that may do so.
pub fn adds_unique_columns(tree: Tree) -> bool {
    tree.get::<pg_sys::IndexStmt>().is_some_and(|it| it.unique && it.whereClause.is_null())
}

/// Those of `tables` whose rows the statement will probably give other keys. It takes no lock.
pub fn expected(tree: Tree, tables: &[Class]) -> Vec<Oid> {
    let sql = c"SELECT it FROM unnest($1) it
                WHERE NOT EXISTS (SELECT FROM pg_index WHERE indrelid = it AND indisprimary AND NOT indisexclusion)";
    match adds_unique_columns(tree) {
        true => catalog::query_oids(sql, &tables.iter().map(|it| it.0.oid).collect::<Vec<_>>()),
        false => Vec::new(),
    }
}
