//! Makes a logged relation of every one that is declared `UNLOGGED`.
//!
//! A crash empties an unlogged table, and a state transfer leaves it out. Either would happen on one
//! member only. The word merely trades safety for speed, so no answer changes if it is ignored.

use pgrx::pg_sys::panic::ErrorReport;
use pgrx::pg_sys::{self, AlterTableType};
use pgrx::{PgLogLevel, PgSqlErrorCode};

use super::alter_table;
use crate::pg::settings::is_client;
use crate::pg::tree::{Tree, TreeNode};

/// Takes `UNLOGGED` out of a statement, and tells a client so. The text travels unchanged, so every
/// replay passes here too.
///
/// # Safety
/// `tree` is [ours to change](Tree::edit).
pub unsafe fn make_logged(tree: Tree) {
    if let Some(name) = created_by(tree)
        && let Some(relation) = name.get::<pg_sys::RangeVar>()
        && relation.relpersistence as u8 == pg_sys::RELPERSISTENCE_UNLOGGED
    {
        notify(relation);
        let permanent = pg_sys::RELPERSISTENCE_PERMANENT as _;
        // SAFETY: as the caller promises. Only a plain field changes.
        unsafe { name.edit::<pg_sys::RangeVar>(|it| it.relpersistence = permanent) };
    }
    let Some(alter) = tree.get::<pg_sys::AlterTableStmt>() else { return };
    if alter_table::of_kind(tree, AlterTableType::AT_SetUnLogged).is_empty() {
        return;
    }
    alter.relation().get().into_iter().for_each(notify);
    let keep_logged = |command: &mut pg_sys::AlterTableCmd| {
        if command.subtype == AlterTableType::AT_SetUnLogged {
            command.subtype = AlterTableType::AT_SetLogged;
        }
    };
    // SAFETY: as above.
    alter.cmds().items().for_each(|command| unsafe { command.edit(keep_logged) });
}

/// The name of the table or sequence that a statement creates. `SELECT INTO` has become a
/// `CREATE TABLE AS` by now.
fn created_by(tree: Tree) -> Option<Tree> {
    let filled = tree.get::<pg_sys::CreateTableAsStmt>();
    (tree.get::<pg_sys::CreateStmt>().map(|it| it.relation()))
        .or(tree.get::<pg_sys::CreateSeqStmt>().map(|it| it.sequence()))
        .or(filled.and_then(|it| Some(it.into().get::<pg_sys::IntoClause>()?.rel())))
}

fn notify(relation: TreeNode<pg_sys::RangeVar>) {
    if is_client() {
        let message = format!("relation \"{}\" is logged, despite UNLOGGED", relation.relname());
        ErrorReport::new(PgSqlErrorCode::ERRCODE_SUCCESSFUL_COMPLETION, message, "interlock")
            .set_detail("A crash would otherwise empty it on one member of the group only.")
            .report(PgLogLevel::NOTICE);
    }
}
