//! Edits a statement before its replay, so that it uses the values that the origin computed and does
//! not compute them again: the defaults of new columns, and the bounds of partitions.

use pgrx::pg_sys::{self, AlterTableType, ConstrType};

use super::digests::attachment;
use crate::pg::catalog::null;
use crate::pg::tree::{self, Tree};
use crate::schema::record::alter_table::{added_columns, declares, of_kind};

/// Prepares a statement for an applier: new constraints are not validated again, and defaults
/// give way to the values they gave. Returns a statement that then puts the defaults back.
///
/// # Safety
/// `tree` is [ours to change](Tree::edit).
pub unsafe fn avoid_evaluation(
    tree: Tree,
    fills: &[(String, Option<String>)],
) -> Option<*mut pg_sys::Node> {
    let added = of_kind(tree, AlterTableType::AT_AddConstraint).into_iter().map(|it| it.def());
    for constraint in added.chain(added_columns(tree).flat_map(|it| it.constraints().items())) {
        // From 18 on, a `NOT NULL` constraint that skips validation would count as not valid.
        let is_not_null =
            |it: &pg_sys::Constraint| it.contype == pg_sys::ConstrType::CONSTR_NOTNULL;
        let skip = |it: &mut pg_sys::Constraint| {
            it.skip_validation = it.skip_validation || !is_not_null(it)
        };
        // SAFETY: as the caller promises.
        unsafe { constraint.edit(skip) };
    }

    let mut restorations = null();
    for command in of_kind(tree, AlterTableType::AT_AddColumn) {
        let Some(column) = command.def().get::<pg_sys::ColumnDef>() else { continue };
        let name = column.colname();
        let Some((_, value)) = fills.iter().find(|(filled, _)| filled == name) else { continue };
        // SAFETY: as the caller promises.
        let default = unsafe { swap_default(command.def(), value.as_deref()) };
        if of_kind(tree, AlterTableType::AT_ColumnDefault).iter().all(|it| it.name() != name) {
            let restore = tree::make::<pg_sys::AlterTableCmd>(|it| {
                it.subtype = AlterTableType::AT_ColumnDefault;
                it.name = column.colname;
                it.def = default;
            });
            // SAFETY: the list is our own.
            restorations = unsafe { pg_sys::lappend(restorations, restore.cast()) };
        }
    }
    let alter = tree.get::<pg_sys::AlterTableStmt>().filter(|_| !restorations.is_null())?;
    let restoration =
        tree::make(|it| *it = pg_sys::AlterTableStmt { cmds: restorations, ..*alter });
    // SAFETY: it is made of new nodes and of parts of `tree`.
    Some(unsafe { Tree::from_raw(restoration) }.copy())
}

/// Makes `value` the default of a `ColumnDef`, and returns the expression that it had, or null.
///
/// # Safety
/// `node` is [ours to change](Tree::edit).
unsafe fn swap_default(node: Tree, value: Option<&str>) -> *mut pg_sys::Node {
    let column = node.get::<pg_sys::ColumnDef>().expect("it defines a column");
    let literal = tree::literal(value);
    let mut former = null();
    // SAFETY: as the caller promises.
    unsafe {
        if !declares(column, ConstrType::CONSTR_DEFAULT) {
            let default =
                tree::make::<pg_sys::Constraint>(|it| it.contype = ConstrType::CONSTR_DEFAULT);
            let constraints = pg_sys::lappend(column.constraints, default.cast());
            node.edit::<pg_sys::ColumnDef>(|it| it.constraints = constraints);
        }
        for constraint in column.constraints().items() {
            constraint.edit::<pg_sys::Constraint>(|it| {
                if it.contype == ConstrType::CONSTR_DEFAULT {
                    former = std::mem::replace(&mut it.raw_expr, literal);
                }
            });
        }
    }
    former
}

/// Replaces the expressions in a statement's partition bounds by the origin's `FOR VALUES` clause,
/// which has only constants.
///
/// # Safety
/// `tree` is [ours to change](Tree::edit), and is in the current memory context.
pub unsafe fn substitute_bound(tree: Tree, bound: &str) {
    // SAFETY: as the caller promises.
    unsafe {
        let model = tree::parse(&format!("CREATE TABLE part PARTITION OF whole {bound}"));
        let model = model.and_then(Tree::get::<pg_sys::CreateStmt>);
        let bound = model.expect("PostgreSQL wrote these bounds").partbound;
        tree.edit::<pg_sys::CreateStmt>(|it| it.partbound = bound);
        if let Some(command) = attachment(tree) {
            command.edit::<pg_sys::PartitionCmd>(|it| it.bound = bound);
        }
    }
}
