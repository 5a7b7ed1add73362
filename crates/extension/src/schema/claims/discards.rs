//! Fails a transaction that would discard rows which it has missed.
//!
//! It copies a table, or finds it empty, and then truncates or drops it. The query goes by the snapshot,
//! and the other statement takes all that is there. A row that came in between would be lost, even one
//! that was acknowledged before the query was sent. So would one that a swap leaves under another name.
//!
//! No other schema change is checked so, since it would never commit on a busy table that it has read.

use interlock_changes::schema::Name;
use interlock_writeset::{Claim, Position};
use pgrx::pg_sys::{self, AlterTableType, Oid};

use super::{snapshots, table_locks};
use crate::capture::transaction::{self, snapshot, start};
use crate::locks::{lineage, refills};
use crate::pg::catalog::{self, Class, null};
use crate::pg::tree::Tree;
use crate::pg::{barriers, isolation};
use crate::schema::record::effects::Effects;
use crate::schema::record::targets::Targets;
use crate::schema::subcommands;

/// The rows of these tables have just been discarded, in whole or in part, or are no longer found where
/// they were. Each comes with the name that its writers know it by.
pub fn check(tables: impl IntoIterator<Item = (Oid, Name)>) {
    let mut overtaken = Vec::new();
    for (table, name) in tables {
        let Some(seen) = read_at(table) else { continue };
        // The claim comes first. It meets the writers that are not yet visible, and the others are recorded.
        transaction::claim_late(Claim::exclusive(name.key()), &name.relation);
        if lineage::last_change(table) > seen {
            overtaken.push((table, name));
        }
    }
    if let Some((_, name)) = overtaken.first() {
        transaction::abandoned::note_overtaken(&overtaken);
        snapshots::lose_to_change_of(&name.relation);
    }
}

/// The same for tables that have kept their names.
pub fn check_in_place(tables: &[Class]) {
    check(tables.iter().map(|table| (table.0.oid, table.name())));
}

/// The position at which the transaction has used a table, if that may lack an acknowledged commit.
pub fn read_at(table: Oid) -> Option<Position> {
    // A sequence is read at its newest, whatever the snapshot.
    let is_sequence = || Class::of(table).is_some_and(|it| it.is(pg_sys::RELKIND_SEQUENCE));
    if lineage::used_through(table).is_empty() || table_locks::has_created(table) || is_sequence() {
        return None;
    }
    match isolation::is_read_committed() {
        // Each statement has passed a barrier, unless the client has asked for fewer.
        true => first_use(table).filter(|_| !barriers::is_each_statement_synchronized()),
        false => lineage::used_through(table).into_iter().map(snapshot::position_of_use).min(),
    }
}

fn first_use(table: Oid) -> Option<Position> {
    let users = lineage::used_through(table).into_iter();
    users.filter_map(|it| table_locks::first_use(it, pg_sys::NoLock)).min()
}

/// The running statement has truncated or dropped this table.
pub fn note_emptied(table: Oid) {
    let is_used = !lineage::used_through(table).is_empty();
    // The start may have moved past commits to partitions that no plan has named.
    let start = (is_used && isolation::first_writer_wins()).then(start::position);
    let used_at = start.into_iter().chain(first_use(table)).min();
    let locked_at =
        lineage::only_locked_at(table).filter(|_| lineage::used_through(table) == [table]);
    refills::note_emptied(table, locked_at.or(used_at));
}

/// Checks the tables that a statement has dropped, renamed or parted from a parent, or in which it has
/// dropped a column or a field, or changed a column's type.
pub fn check_statement(tree: Tree, targets: &Targets, effects: &Effects) {
    let (mut discarded, mut moved) = (Vec::new(), parted(tree, targets));
    for (relation, name) in &effects.former {
        let is_renamed = Class::of(*relation).is_some_and(|now| now.name() != *name);
        if is_renamed || effects.discarded.contains(relation) {
            discarded.push((*relation, name.clone()));
        }
        if is_renamed {
            moved.extend(catalog::family(*relation).into_iter().filter(|it| it != relation));
        }
    }
    if !subcommands::of_kind(tree, AlterTableType::AT_AlterColumnType).is_empty() {
        moved.extend(targets.relations.first().into_iter().flat_map(|&it| catalog::family(it)));
    }
    moved.extend(effects.narrowed.iter().flat_map(|&it| holders_of_row_type(it)));
    check(discarded);
    check_in_place(&catalog::replicated(moved));
}

/// The relations that have a column of this one's row type, at any depth.
fn holders_of_row_type(relation: Oid) -> Vec<Oid> {
    let row_type = |relation| Class::of(relation).map(|it| it.0.reltype);
    let (mut types, mut holders) = (Vec::from_iter(row_type(relation)), Vec::new());
    while let Some(inner) = types.pop() {
        for (kind, dependent) in catalog::dependents(pg_sys::TypeRelationId, inner) {
            if kind == pg_sys::TypeRelationId {
                types.push(dependent);
            } else if kind == pg_sys::RelationRelationId && !holders.contains(&dependent) {
                holders.push(dependent);
                types.extend(row_type(dependent));
            }
        }
    }
    holders
}

/// The tables whose rows an `ALTER TABLE` has taken out of a parent.
fn parted(tree: Tree, targets: &Targets) -> Vec<Oid> {
    let detached = subcommands::of_kind(tree, AlterTableType::AT_DetachPartition).into_iter();
    let detached = detached.filter_map(|it| Tree(it.def).get::<pg_sys::PartitionCmd>());
    let (no_lock, may_miss) = (pg_sys::NoLock as _, pg_sys::RVROption::RVR_MISSING_OK);
    // SAFETY: it is the statement's own name for the partition, which it has locked.
    let detached = detached.map(|it| unsafe {
        pg_sys::RangeVarGetRelidExtended(it.name, no_lock, may_miss, None, null())
    });
    let is_disinherited = !subcommands::of_kind(tree, AlterTableType::AT_DropInherit).is_empty();
    let child = targets.relations.first().copied().filter(|_| is_disinherited);
    detached.chain(child).flat_map(catalog::family).collect()
}
