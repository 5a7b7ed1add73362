//! Knows through which of its ancestors a transaction has used a table.
//!
//! A query of a parent says something of every table below it, also of one that was pruned or attached only later.
//! A schema change can part a table from its ancestors, so they are noted before that.

use interlock_changes::schema::Name;
use interlock_writeset::Position;
use pgrx::pg_sys::{self, Oid};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::capture::transaction::snapshot;
use crate::data::{last_change, position};
use crate::pg::catalog::{self, Class};
use crate::pg::lifetime::PerTransaction;
use crate::pg::{compat, isolation, tree};

/// A table and all its ancestors, with their names.
pub type Lineage = Vec<(Oid, Name)>;

/// From before the transaction's schema changes could move them.
static FIRST: PerTransaction<FxHashMap<Oid, Lineage>> =
    PerTransaction::cleared_by(FxHashMap::with_hasher(FxBuildHasher), |all| *all = <_>::default());

/// For each partitioned table that a statement has named, whether any did more than insert into it.
static IS_READ: PerTransaction<FxHashMap<Oid, bool>> =
    PerTransaction::cleared_by(FxHashMap::with_hasher(FxBuildHasher), |all| *all = <_>::default());

/// With locking on, the tables whose rows it has only locked, without reading a column. Each has the
/// position at which the first such query ended.
static ONLY_LOCKED: PerTransaction<Vec<(Oid, Option<Position>)>> =
    PerTransaction::cleared_by(Vec::new(), Vec::clear);

/// Such a query has learned no value that the writers for which it waited could have outdated.
pub fn only_locked_at(table: Oid) -> Option<Position> {
    ONLY_LOCKED.with(|all| all.iter().find(|it| it.0 == table)?.1)
}

pub fn note_read(table: Oid) {
    ONLY_LOCKED.with(|all| all.retain(|it| it.0 != table));
}

pub fn after_query() {
    ONLY_LOCKED
        .with(|all| all.iter_mut().for_each(|it| _ = it.1.get_or_insert_with(position::newest)));
}

/// Comes before the plan's relations count as used.
pub fn note_plan(plan: &pg_sys::PlannedStmt) {
    if isolation::second_writer_commits() {
        let entries = || tree::all::<pg_sys::RangeTblEntry>(plan.rtable);
        let only_locks = |entry: &&pg_sys::RangeTblEntry| {
            plan.commandType == pg_sys::CmdType::CMD_SELECT
                && !plan.hasModifyingCTE
                && entry.rellockmode == pg_sys::RowShareLock as i32
                && compat::has_rights_check(entry)
                && compat::selected_columns(plan, entry).is_null()
        };
        let first = entries().filter(only_locks).filter(|it| !snapshot::has_planned(it.relid));
        ONLY_LOCKED.with(|all| all.extend(first.map(|it| (it.relid, None))));
        entries().filter(|it| !only_locks(it)).for_each(|it| note_read(it.relid));
    }
    let entries = tree::all::<pg_sys::RangeTblEntry>(plan.rtable);
    for entry in entries.filter(|it| it.relkind as u8 == pg_sys::RELKIND_PARTITIONED_TABLE) {
        let is_read = compat::required_rights(plan, entry) != pg_sys::ACL_INSERT as pg_sys::AclMode;
        IS_READ.with(|all| *all.entry(entry.relid).or_default() |= is_read);
    }
}

pub fn present(table: Oid) -> Lineage {
    let (mut lineage, mut unvisited) = (Lineage::new(), vec![table]);
    while let Some(next) = unvisited.pop() {
        if let Some(class) = Class::of(next).filter(|_| lineage.iter().all(|it| it.0 != next)) {
            lineage.push((next, class.name()));
            unvisited.extend(compat::parents_of(next));
        }
    }
    lineage
}

/// The lineage that was noted, or else the present one.
pub fn first(table: Oid) -> Lineage {
    FIRST.with(|all| all.get(&table).cloned()).unwrap_or_else(|| present(table))
}

pub fn note(table: Oid) {
    if !FIRST.with(|all| all.contains_key(&table)) {
        let lineage = present(table);
        FIRST.with(|all| all.insert(table, lineage));
    }
}

/// The relations that the transaction has used, and all that are below them now.
pub fn used_families() -> Vec<Oid> {
    let has_children = |&table: &Oid| Class::of(table).is_some_and(|it| it.0.relhassubclass);
    let mut tables = snapshot::used();
    tables.extend(snapshot::used().into_iter().filter(has_children).flat_map(catalog::family));
    tables
}

/// Those of a table and its ancestors that a statement has used.
pub fn used_through(table: Oid) -> Vec<Oid> {
    let ancestors = first(table).into_iter().map(|it| it.0).filter(|&it| it != table);
    // An insert learns nothing of the partitions that it has no row for.
    let ancestors = ancestors.filter(|it| IS_READ.with(|all| all.get(it) != Some(&false)));
    ancestors.chain([table]).filter(|&it| snapshot::has_planned(it)).collect()
}

/// The last commit that may have given the table rows which a use of it has missed.
pub fn last_change(table: Oid) -> Position {
    // To attach a table brings all its rows, and locks it as a redefinition does.
    let has_used_ancestor = used_through(table).iter().any(|&it| it != table);
    let attached = has_used_ancestor.then(|| last_change::of_definition(table));
    last_change::of_rows(table).max(attached.unwrap_or_default())
}
