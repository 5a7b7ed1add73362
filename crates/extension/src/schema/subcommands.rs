//! Reads the subcommands of an `ALTER TABLE`.

use pgrx::pg_sys::{self, AlterTableType, Oid};

use crate::pg::catalog::resolve;
use crate::pg::tree::{Tree, each};

pub fn commands(tree: Tree) -> Vec<Tree> {
    tree.get::<pg_sys::AlterTableStmt>().into_iter().flat_map(|it| each(it.cmds)).collect()
}

/// The statement's commands of one kind.
pub fn of_kind<'a>(tree: Tree, kind: AlterTableType::Type) -> Vec<&'a pg_sys::AlterTableCmd> {
    let commands = commands(tree).into_iter().filter_map(Tree::get::<pg_sys::AlterTableCmd>);
    commands.filter(|command| command.subtype == kind).collect()
}

/// `USING INDEX` does more: it renames the index.
pub fn only_adds_constraints(tree: Tree) -> bool {
    let added = of_kind(tree, AlterTableType::AT_AddConstraint);
    let constraints = added.iter().filter_map(|it| Tree(it.def).get::<pg_sys::Constraint>());
    let plain = constraints.filter(|it| it.indexname.is_null()).count();
    plain > 0 && plain == commands(tree).len()
}

/// The partition that a `DETACH PARTITION ... FINALIZE` names.
pub fn finalized_by(tree: Tree) -> Option<Oid> {
    let command = of_kind(tree, AlterTableType::AT_DetachPartitionFinalize).pop()?;
    resolve(Tree::of(Tree(command.def).get::<pg_sys::PartitionCmd>()?.name))
}
