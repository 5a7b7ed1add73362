//! `DROP INDEX CONCURRENTLY`, in the same stages as PostgreSQL's.

use interlock_changes::schema::IndexStep;
use pgrx::pg_sys::{self, ObjectType, Oid};

use super::{Stage, steps};
use crate::error::refuse;
use crate::hooks::Utility;
use crate::schema::catalog::{self, Class};
use crate::schema::subtransaction::Subtransaction;
use crate::schema::targets::Targets;
use crate::schema::tree::{Tree, c_text};
use crate::schema::{claims, index};
use crate::transaction;

/// Whether this drops an existing index of a replicated table concurrently. All other forms lock
/// nothing that is replicated, or end in an error.
pub fn is_concurrent_drop(tree: Tree) -> bool {
    tree.get::<pg_sys::DropStmt>().is_some_and(|it| it.concurrent) && target(tree).is_some()
}

fn target(tree: Tree) -> Option<Oid> {
    let index = Targets::of(tree).relations.pop().and_then(Class::of)?;
    let table = Class::of(catalog::table_of(index.0.oid))?;
    (index.is(pg_sys::RELKIND_INDEX) && table.is_replicated()).then_some(index.0.oid)
}

pub fn drop_index(utility: &Utility) {
    // SAFETY: it only raises an error or returns.
    unsafe { pg_sys::PreventCommandIfReadOnly(c"DROP INDEX".as_ptr()) };
    index::check_concurrently(utility);
    claims::settled_position();
    let Some(index) = target(Tree(utility.node())) else { steps::conflict() };
    check_rights(index);
    if Stage::of(index) == Stage::Spare {
        refuse(
            "cannot drop an index that belongs to a REINDEX CONCURRENTLY",
            "It goes by itself once that has ended.",
        );
    }
    // This fails if a constraint or a partitioned index needs it.
    let rehearse = || {
        let _undone = Subtransaction::begin();
        transaction::excused(|| steps::delete(index));
    };
    // A `REINDEX` or a rewrite may make it valid again, and a constraint then rely on it.
    let check_again = || {
        if Stage::of(index) != Stage::Unfilled {
            steps::interfered();
        }
        rehearse();
    };
    use IndexStep::{AwaitReaders, Disable, Drop, Invalidate};
    steps::submit(index, Invalidate, rehearse);
    for step in [AwaitReaders, Disable, AwaitReaders, Drop] {
        steps::submit(index, step, check_again);
    }
}

/// The owner of an index may drop it, and so may the owner of its schema.
fn check_rights(index: Oid) {
    let Some(class) = Class::of(index) else { steps::conflict() };
    // SAFETY: catalog look-ups, and an error.
    unsafe {
        let user = pg_sys::GetUserId();
        if !pg_sys::pg_class_ownercheck(index, user)
            && !pg_sys::pg_namespace_ownercheck(class.0.relnamespace, user)
        {
            let (denied, name) = (pg_sys::AclResult::ACLCHECK_NOT_OWNER, class.name().relation);
            pg_sys::aclcheck_error(denied, ObjectType::OBJECT_INDEX, c_text(&name));
        }
    }
}
