//! Finds what a replay redefines without an `ACCESS EXCLUSIVE` lock on it.
//!
//! Every statement sees the newest definitions, and the rows of its snapshot. Whoever has planned
//! with one of these objects, or has locked its rows, must therefore not go on as if it were the same.

use interlock_changes::schema::Name;
use interlock_writeset::Position;
use pgrx::pg_sys::{self, AlterTableType, ObjectAccessType, Oid};

use crate::data::last_change;
use crate::pg::catalog::{self, Class};
use crate::pg::compat;
use crate::pg::lifetime::PerTransaction;
use crate::pg::tree::Tree;
use crate::schema::subcommands;

/// Relations, functions and schemas, each with the position that a snapshot must have reached to
/// use it. [`Position::FUTURE`] stands for this commit's. `None` if nothing is redefined.
static OBJECTS: PerTransaction<Option<Vec<(Oid, Position)>>> = PerTransaction::new(None);

static HAS_CHANGED_FUNCTION: PerTransaction<bool> = PerTransaction::new(false);

/// Whether a function has been created, altered or dropped.
pub fn has_changed_function() -> bool {
    HAS_CHANGED_FUNCTION.get()
}

fn note(objects: impl IntoIterator<Item = Oid>, at: Position) {
    let objects: Vec<_> = objects.into_iter().map(|object| (object, at)).collect();
    OBJECTS.with(|all| all.get_or_insert_default().extend(objects));
}

/// Notes the relations that the origin found to depend on a changed type, function or schema.
pub fn note_dependents(names: &[Name]) {
    note(names.iter().filter_map(catalog::find), Position::FUTURE);
}

/// Notes that queries of these tables will leave out a child, or trust a constraint. That misleads
/// only a snapshot which has missed a change to their rows.
fn note_planned_anew(tables: Vec<Oid>) {
    for table in tables {
        let last_write = catalog::family(table).into_iter().map(last_change::of_rows).max();
        note([table], last_write.unwrap_or_default());
    }
}

/// Records when a partition's concurrent detach began. Older snapshots go on seeing it until the end.
pub fn note_detach_begun(partition: Oid) {
    note([partition], Position(0));
}

/// Notes what a statement lets the planner assume: that a child is gone or fits a constraint, or
/// that a column is unique.
pub fn before_replay(tree: Tree) {
    use AlterTableType::{AT_AddConstraint, AT_DropInherit, AT_ValidateConstraint};
    let resolve = |name| catalog::resolve(Tree::of(name));
    let unique = tree.get::<pg_sys::IndexStmt>().filter(|it| it.unique);
    if let Some(table) = unique.and_then(|it| resolve(it.relation)) {
        note_planned_anew(vec![table]);
    }
    let kinds = [AT_AddConstraint, AT_DropInherit, AT_ValidateConstraint];
    let altered = tree.get::<pg_sys::AlterTableStmt>();
    let altered =
        altered.filter(|_| kinds.iter().any(|&it| !subcommands::of_kind(tree, it).is_empty()));
    let is_partition = |&table: &Oid| Class::of(table).is_some_and(|it| it.0.relispartition);
    if let Some(child) = altered.and_then(|it| resolve(it.relation)).filter(|it| !is_partition(it))
    {
        note_planned_anew(compat::parents_of(child));
    }
    if let Some(partition) = crate::schema::subcommands::finalized_by(tree) {
        note(compat::parents_of(partition), last_change::of_lock(partition));
    }
}

/// Notes new and changed functions, changed schemas, and the parents of a table that is dropped.
pub fn on_object_access(access: ObjectAccessType::Type, catalog: Oid, object: Oid) {
    let is_table = || Class::of(object).is_some_and(|it| it.is(pg_sys::RELKIND_RELATION));
    if catalog == pg_sys::ProcedureRelationId && access != ObjectAccessType::OAT_FUNCTION_EXECUTE {
        HAS_CHANGED_FUNCTION.set(true);
    }
    match (access, catalog) {
        (ObjectAccessType::OAT_POST_CREATE, pg_sys::ProcedureRelationId)
        | (ObjectAccessType::OAT_POST_ALTER, pg_sys::ProcedureRelationId)
        | (ObjectAccessType::OAT_POST_ALTER, pg_sys::NamespaceRelationId) => {
            note([object], Position::FUTURE);
        }
        (ObjectAccessType::OAT_DROP, pg_sys::RelationRelationId) if is_table() => {
            note_planned_anew(compat::parents_of(object));
        }
        _ => {}
    }
}

/// All that was noted, with the functions in those schemas. It includes the tables that the
/// transaction wrote, since their rows may make sense only with the new definitions.
pub fn all() -> Vec<(Oid, Position)> {
    let Some(mut objects) = OBJECTS.with(Option::take) else { return Vec::new() };
    let sql = c"SELECT oid FROM pg_proc WHERE pronamespace = ANY ($1)";
    let mut more = catalog::query_oids(sql, &objects.iter().map(|it| it.0).collect::<Vec<_>>());
    compat::written_tables(|table, _| {
        more.extend((table.to_u32() >= pg_sys::FirstNormalObjectId).then_some(table));
    });
    objects.extend(more.into_iter().map(|object| (object, Position::FUTURE)));
    objects
}
