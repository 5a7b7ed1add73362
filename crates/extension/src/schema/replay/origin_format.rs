//! The format of the database in which a statement ran. A member that was down during an upgrade replays
//! statements of an earlier one, after it has added objects that their origin lacked.
//!
//! A statement names its format among its settings, from format 8 on. A migration labels each object that it
//! adds with the format that it leads to, in `pg_seclabel`.

use interlock_changes::footprint::Subject;
use interlock_changes::schema::{Setting, Statement};
use interlock_writeset::FORMAT_ROLLING;
use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use crate::pg::catalog;
use crate::pg::tree::Tree;

/// PostgreSQL knows no such setting.
pub const SETTING: &str = "interlock.format";

const FUNCTIONS_OF_FORMAT_6: [&str; 2] = ["hold_tables", "keys_to_mend"];

/// Until an upgrade is finalized, the database is of an earlier format than the build. A maintenance
/// database names none.
pub fn of_database() -> u32 {
    let version =
        catalog::query(c"SELECT extversion FROM pg_extension WHERE extname = 'interlock'", &[]);
    version.first().and_then(|it| it.parse().ok()).unwrap_or(FORMAT_ROLLING)
}

pub fn setting(format: u32) -> Setting {
    Setting { name: SETTING.into(), value: format.to_string(), needs_superuser: false }
}

/// One that names none is taken to be of the format from which this database was upgraded, unless it has
/// changed a function that format 5 lacked. 7 stands for 6 too.
pub fn of(statement: &Statement) -> u32 {
    let named = statement.settings.current.iter().find(|it| it.name == SETTING);
    named.and_then(|it| it.value.parse().ok()).unwrap_or_else(|| {
        let changed = statement.outline.as_ref().map_or(&[][..], |it| &it.changed);
        let has_changed = |name: &&str| {
            let function = Subject::Object { schema: "interlock".into(), name: (*name).into() };
            changed.contains(&function.key())
        };
        let is_later = FUNCTIONS_OF_FORMAT_6.iter().any(has_changed) || added_since_5().is_empty();
        if is_later { 7 } else { 5 }
    })
}

/// The functions of format 6, if they have labels. Those say which format the database went to from 5.
fn added_since_5() -> Vec<Oid> {
    let sql = c"SELECT objoid FROM pg_seclabel JOIN pg_proc p ON (classoid, objoid) = (p.tableoid, p.oid)
                WHERE provider = 'interlock' AND prosrc IN ('interlock_hold_tables', 'interlock_keys_to_mend')";
    catalog::query_oids(sql, &[])
}

/// Replays a statement of this `format`. If it grants or revokes on all objects in a schema, our later
/// ones are in another meanwhile.
pub fn without_later_objects<R>(format: u32, tree: Tree, run: impl FnOnce() -> R) -> R {
    let all = pg_sys::GrantTargetType::ACL_TARGET_ALL_IN_SCHEMA;
    if tree.get::<pg_sys::GrantStmt>().is_none_or(|it| it.targtype != all) {
        return run();
    }
    let sql = c"SELECT objoid FROM pg_seclabel
                WHERE classoid = $1[1] AND CASE provider WHEN 'interlock' THEN label::oid > $1[2] END";
    let known = if format >= 6 { added_since_5() } else { Vec::new() };
    let mut hidden = Vec::new();
    for catalog in [pg_sys::ProcedureRelationId, pg_sys::RelationRelationId] {
        let later = catalog::query_oids(sql, &[catalog, format.into()]).into_iter();
        for object in
            later.filter(|it| catalog != pg_sys::ProcedureRelationId || !known.contains(it))
        {
            hidden.push((
                catalog,
                object,
                move_to(catalog, object, pg_sys::PG_TOAST_NAMESPACE.into()),
            ));
        }
    }
    let result = run();
    for (catalog, object, schema) in hidden {
        move_to(catalog, object, schema);
    }
    result
}

/// Changes only the schema in the row of a function or a relation, and returns the former.
fn move_to(catalog: Oid, object: Oid, schema: Oid) -> Oid {
    let is_function = catalog == pg_sys::ProcedureRelationId;
    let cache = if is_function { SysCacheIdentifier::PROCOID } else { SysCacheIdentifier::RELOID };
    let catalog = catalog::open(catalog, pg_sys::RowExclusiveLock);
    let row = catalog::copy_of_row(cache, object);
    // SAFETY: we change our own copy of the row, which is of that catalog.
    unsafe {
        let form = pg_sys::GETSTRUCT(row);
        let column = match is_function {
            true => &raw mut (*form.cast::<pg_sys::FormData_pg_proc>()).pronamespace,
            false => &raw mut (*form.cast::<pg_sys::FormData_pg_class>()).relnamespace,
        };
        let former = column.replace(schema);
        pg_sys::CatalogTupleUpdate(catalog.as_ptr(), &mut (*row).t_self, row);
        pg_sys::CommandCounterIncrement();
        former
    }
}
