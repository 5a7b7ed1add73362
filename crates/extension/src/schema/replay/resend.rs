//! Statements whose functions no replay may call, because they left the sandbox at the origin.
//!
//! The rows travel with their index entries, and the replay finds empty tables. It skips the calls
//! that PostgreSQL makes even then, which are those whose arguments are constants.

use pgrx::pg_sys::{self, NodeTag, Oid};

use crate::data::sandbox;
use crate::pg::catalog::{self, Class};
use crate::pg::tree::Tree;
use crate::schema::record::effects::Effects;
use crate::schema::record::targets::Targets;

/// The tables whose rows must travel, because the statement indexed them with such a function.
pub fn tables_to_reload(tree: Tree, targets: &Targets, effects: &Effects) -> Vec<Class> {
    let is_index =
        |it: Class| it.is(pg_sys::RELKIND_INDEX) || it.is(pg_sys::RELKIND_PARTITIONED_INDEX);
    let indexes = effects.created.iter().copied().filter_map(Class::of).any(is_index);
    if !indexes && tree.tag() != NodeTag::T_ClusterStmt {
        return Vec::new();
    }
    let locked = catalog::locked_against_writers();
    catalog::replicated(targets.families().into_iter().filter(|it| locked.contains(it)))
}

/// Runs `run`, which indexes no rows, without calling users' functions.
pub fn without_calls<R>(run: impl FnOnce() -> R) -> R {
    let result = sandbox::skip_calls(run);
    forget_folded(catalog::locked_against_writers());
    result
}

/// Has a statement that may rebuild these tables' indexes make the calls that a replay would.
pub fn expose_calls(tree: Tree, targets: &Targets) {
    if matches!(tree.tag(), NodeTag::T_AlterTableStmt | NodeTag::T_ClusterStmt) {
        let sql = c"SELECT indexrelid FROM pg_index WHERE indrelid = ANY ($1) AND (indexprs IS NOT NULL OR indpred IS NOT NULL)";
        forget_folded(catalog::query_oids(sql, &targets.families()));
    }
}

/// A backend keeps an index's expressions with the results of calls on constants filled in.
pub fn forget_folded(relations: Vec<Oid>) {
    for relation in relations {
        // SAFETY: both are computed again when null, and their users hold only copies.
        unsafe {
            if let Some(entry) = pg_sys::RelationIdGetRelation(relation).as_mut() {
                (entry.rd_indexprs, entry.rd_indpred) = (catalog::null(), catalog::null());
                pg_sys::RelationClose(entry);
            }
        }
    }
}
