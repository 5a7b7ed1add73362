//! Definitions that every member could repeat, but that would not mean the same on each.

use pgrx::pg_sys::{self, NodeTag, ObjectType, Oid};

use super::catalog::{self, Class};
use super::statement::stored_settings;
use super::tree::{Tree, word};
use crate::error::refuse;
use crate::values::{Type, Variance};

/// The names of internal triggers go on with an OID, so which are taken differs between members.
const INTERNAL_TRIGGERS: [&str; 2] = ["interlock_capture_", "RI_ConstraintTrigger_"];

pub fn check_statement(tree: Tree) {
    let renamed = tree.get::<pg_sys::RenameStmt>();
    let renamed = renamed.filter(|it| it.renameType == ObjectType::OBJECT_TRIGGER);
    let created = tree.get::<pg_sys::CreateTrigStmt>().map(|it| it.trigname);
    if let Some(name) = created.or(renamed.map(|it| it.newname)).map(|name| word(name))
        && INTERNAL_TRIGGERS.iter().any(|prefix| name.starts_with(prefix))
    {
        refuse(
            format!("cannot name a trigger \"{name}\""),
            "Such names are for internal triggers.",
        );
    }
    let preloads = |it: &&pg_sys::VariableSetStmt| {
        it.kind != pg_sys::VariableSetKind::VAR_RESET
            && word(it.name).to_lowercase().ends_with("_preload_libraries")
    };
    if tree.tag() == NodeTag::T_AlterDatabaseSetStmt && stored_settings(tree).iter().any(preloads) {
        refuse(
            "cannot have the database preload a library",
            "If a member lacked it, nobody could connect to undo that. Use postgres.settings.",
        );
    }
}

/// Rows travel to the partition that their origin chose, where other members would not look.
pub fn check_partition_keys(created: &[Oid]) {
    let is_partitioned = |it: &Class| it.is(pg_sys::RELKIND_PARTITIONED_TABLE);
    for table in created.iter().copied().filter_map(Class::of).filter(is_partitioned) {
        let relation = catalog::open(table.0.oid, pg_sys::NoLock);
        let key = crate::compat::partition_key(&relation);

        let tolerated = match key.strategy {
            pg_sys::PARTITION_STRATEGY_HASH => Variance::Nothing,
            pg_sys::PARTITION_STRATEGY_RANGE => Variance::Hashes,
            _ => Variance::HashesAndOrder,
        };
        if key.types().iter().any(|&it| Type::of(it).variance() > tolerated) {
            refuse(
                "cannot partition by the hash of an enum, or by the hash or range of a reg* type",
                "They are OIDs underneath, which differ between members. Partition by list.",
            );
        }
    }
}
