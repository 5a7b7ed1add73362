//! `DROP INDEX CONCURRENTLY`, in the same stages as PostgreSQL's.

use interlock_changes::schema::IndexStep;
use pgrx::PgSqlErrorCode;
use pgrx::pg_sys::{self, ObjectType, Oid};

use super::steps;
use crate::data::table::stage::Stage;
use crate::pg::catalog::{self, Class};
use crate::pg::compat;
use crate::pg::error::{fail, refuse};
use crate::pg::tree::{Tree, c_text};
use crate::pg::utility::Utility;
use crate::schema::claims;
use crate::schema::online::index;
use crate::schema::record::targets::Targets;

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
    let Some(index) = target(Tree(utility.node())) else { claims::lose_to_schema_change() };
    check_rights(index);
    if Stage::of(index) == Stage::Spare {
        refuse(
            "cannot drop an index that belongs to a REINDEX CONCURRENTLY",
            "It goes by itself once that has ended.",
        );
    }
    drop_in_steps(index);
}

fn drop_in_steps(index: Oid) {
    // A `REINDEX` or a rewrite may make it valid again, and a constraint then rely on it.
    let check_again = || {
        if Stage::of(index) != Stage::Unfilled {
            steps::interfered();
        }
        check_dependencies(index);
    };
    use IndexStep::{AwaitReaders, Disable, Drop, Invalidate};
    steps::submit(index, Invalidate, || check_dependencies(index));
    for step in [AwaitReaders, Disable, AwaitReaders, Drop] {
        steps::submit(index, step, check_again);
    }
}

/// Raises `2BP01` if something needs the index. PostgreSQL's own check would first lock it
/// against every reader and writer of its table.
fn check_dependencies(index: Oid) {
    let sql = c"
        SELECT pg_describe_object(refclassid, refobjid, 0) || ' requires it' FROM pg_depend
        WHERE (classid, objid) = ('pg_class'::regclass, $1[1]) AND deptype IN ('i', 'P', 'e')
        UNION ALL
        SELECT pg_describe_object(classid, objid, objsubid) || ' depends on it' FROM pg_depend
        WHERE (refclassid, refobjid) = ('pg_class'::regclass, $1[1]) AND deptype = 'n'";
    if let (Some(reason), Some(index)) = (catalog::query(sql, &[index]).first(), Class::of(index)) {
        let message = format!("cannot drop index {} because {reason}", index.name().relation);
        fail(PgSqlErrorCode::ERRCODE_DEPENDENT_OBJECTS_STILL_EXIST, message);
    }
}

/// The owner of an index may drop it, and so may the owner of its schema.
fn check_rights(index: Oid) {
    let Some(class) = Class::of(index) else { claims::lose_to_schema_change() };
    // SAFETY: catalog look-ups, and an error.
    unsafe {
        if !compat::owns_relation(index) && !compat::owns_schema(class.0.relnamespace) {
            let (denied, name) = (pg_sys::AclResult::ACLCHECK_NOT_OWNER, class.name().relation);
            pg_sys::aclcheck_error(denied, ObjectType::OBJECT_INDEX, c_text(&name));
        }
    }
}
