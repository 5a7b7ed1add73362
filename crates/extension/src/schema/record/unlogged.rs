//! Makes a logged relation of every one that is declared `UNLOGGED`.
//!
//! A crash empties an unlogged table, and a state transfer leaves it out. Either would happen on one
//! member only. The word merely trades safety for speed, so no answer changes if it is ignored.

use pgrx::pg_sys::panic::ErrorReport;
use pgrx::pg_sys::{self, AlterTableType};
use pgrx::{PgLogLevel, PgSqlErrorCode};

use crate::pg::settings::is_client;
use crate::pg::tree::{self, Tree};

/// Takes `UNLOGGED` out of a statement that may be changed, and tells a client so. The text travels
/// unchanged, so every replay passes here too.
pub fn make_logged(tree: Tree) {
    if let Some(name) = created_by(tree) {
        Tree::of(name).edit(|relation: &mut pg_sys::RangeVar| {
            if relation.relpersistence as u8 == pg_sys::RELPERSISTENCE_UNLOGGED {
                relation.relpersistence = pg_sys::RELPERSISTENCE_PERMANENT as _;
                notify(relation);
            }
        });
    }
    let Some(alter) = tree.get::<pg_sys::AlterTableStmt>() else { return };
    let keep_logged = |command: &mut pg_sys::AlterTableCmd| {
        if command.subtype == AlterTableType::AT_SetUnLogged {
            command.subtype = AlterTableType::AT_SetLogged;
            Tree::of(alter.relation).get().into_iter().for_each(notify);
        }
    };
    tree::each(alter.cmds).for_each(|command| command.edit(keep_logged));
}

/// Whether a statement is of a kind that can say `UNLOGGED`.
pub fn may_be_in(tree: Tree) -> bool {
    created_by(tree).is_some() || tree.get::<pg_sys::AlterTableStmt>().is_some()
}

/// The name of the table or sequence that a statement creates. `SELECT INTO` has become a
/// `CREATE TABLE AS` by now.
fn created_by(tree: Tree) -> Option<*mut pg_sys::RangeVar> {
    let filled = tree.get::<pg_sys::CreateTableAsStmt>();
    (tree.get::<pg_sys::CreateStmt>().map(|it| it.relation))
        .or(tree.get::<pg_sys::CreateSeqStmt>().map(|it| it.sequence))
        // SAFETY: that statement always has the clause.
        .or(filled.map(|it| unsafe { (*it.into).rel }))
}

fn notify(relation: &pg_sys::RangeVar) {
    if is_client() {
        let message =
            format!("relation \"{}\" is logged, despite UNLOGGED", tree::word(relation.relname));
        ErrorReport::new(PgSqlErrorCode::ERRCODE_SUCCESSFUL_COMPLETION, message, "interlock")
            .set_detail("A crash would otherwise empty it on one member of the group only.")
            .report(PgLogLevel::NOTICE);
    }
}
