//! The format of the database in which a statement ran. A member that was down during an upgrade replays
//! statements of an earlier one, after it has added objects that their origin lacked.
//!
//! A statement names its format among its settings, from format 8 on. A migration labels each object that it
//! adds with the format that it leads to, in `pg_seclabel`.

use interlock_changes::schema::{Setting, Settings};
use interlock_writeset::FORMAT_ROLLING;
use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use crate::pg::catalog;
use crate::pg::tree::Tree;

/// PostgreSQL knows no such setting.
pub const SETTING: &str = "interlock.format";

/// Until an upgrade is finalized, the database is of an earlier format than the build. A maintenance
/// database names none.
pub fn setting() -> Setting {
    let version =
        catalog::query(c"SELECT extversion FROM pg_extension WHERE extname = 'interlock'", &[]);
    let format = version.first().and_then(|it| it.parse().ok()).unwrap_or(FORMAT_ROLLING);
    Setting { name: SETTING.into(), value: format.to_string(), needs_superuser: false }
}

/// One that names none is taken to be of the format from which this database was upgraded. 7 stands for 6 too.
pub fn of(settings: &Settings) -> u32 {
    let named = settings.current.iter().find(|it| it.name == SETTING);
    named.and_then(|it| it.value.parse().ok()).unwrap_or_else(|| {
        let added_by_format_6 = c"
            SELECT objoid FROM pg_seclabel JOIN pg_proc p ON (classoid, objoid) = (p.tableoid, p.oid)
            WHERE provider = 'interlock' AND prosrc = 'interlock_hold_tables'";
        if catalog::query_oids(added_by_format_6, &[]).is_empty() { 7 } else { 5 }
    })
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
    let mut hidden = Vec::new();
    for catalog in [pg_sys::ProcedureRelationId, pg_sys::RelationRelationId] {
        for object in catalog::query_oids(sql, &[catalog, format.into()]) {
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
