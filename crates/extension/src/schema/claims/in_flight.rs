//! Aborts the write sets in flight that a schema change could make unreadable or invalid, although
//! it has not locked their tables.
//!
//! Where the catalogs say which tables depend on what was changed, only their writers are aborted.
//! So the owner of a domain cannot stop those who do not use it. What the catalogs do not record is
//! the body of a function, so the tables whose indexes call one are found by its text.

use interlock_changes::keys;
use interlock_changes::schema::{Name, Schema};
use interlock_writeset::{Claim, Position};
use pgrx::pg_sys::NodeTag::*;
use pgrx::pg_sys::{self, ObjectType};

use super::footprint::{self, Trace};
use super::{discards, rekeying};
use crate::capture::transaction;
use crate::pg::catalog::{self, Class};
use crate::pg::tree::{Tree, word};
use crate::schema::claims;
use crate::schema::record::effects::Effects;
use crate::schema::record::targets::{self, Targets};
use crate::schema::record::{self};

/// Adds the claims for a statement that has just run.
pub fn abort_invalidated(tree: Tree, targets: &Targets, effects: &Effects, trace: &Trace) {
    // A superuser's can change how values of any table are read or ordered. Anybody else can
    // update only a trusted extension, whose script keeps to its own objects.
    // SAFETY: a transaction is running, and the statement has just found the extension.
    let trusted = tree.get::<pg_sys::AlterExtensionStmt>().and_then(|it| unsafe {
        let extension = pg_sys::get_extension_oid(it.extname, false);
        (!pg_sys::superuser()).then_some((pg_sys::ExtensionRelationId, extension))
    });
    if trusted.is_none()
        && matches!(tree.tag(), T_AlterExtensionStmt | T_AlterTypeStmt | T_AlterOpFamilyStmt)
    {
        return claims::epoch::move_on();
    }
    // A `DROP` can cascade to a field of a composite type, and locks no table that holds one.
    let relations = effects.changed.iter().filter(|it| it.0 == pg_sys::RelationRelationId);
    let relations: Vec<_> = relations.map(|it| it.1).collect();
    let drops_field = effects.dropped_any && targets::row_type_is_used(&relations);
    let rename = tree.get::<pg_sys::RenameStmt>();
    let schema_rename = rename.filter(|it| it.renameType == ObjectType::OBJECT_SCHEMA);
    let has_dependents = schema_rename.is_some()
        || effects.changed_immutable
        || drops_field
        || reshapes_values(tree, targets);
    let mut dependents = footprint::tables_computed_with(&trace.redefined);
    if has_dependents {
        let changed = targets.objects().into_iter().chain(effects.changed.iter().copied());
        dependents.extend(targets::tables_depending_on(changed.chain(trusted)));
    } else if dependents.is_empty() {
        return;
    }
    let dependents = catalog::lockable(dependents);
    record::push(Schema::Redefined(dependents.iter().map(Class::name).collect()));
    // A write set has the name that its member knew when it was handed off, which may be either.
    let former = |name: &Name| {
        let rename = schema_rename.filter(|it| word(it.newname) == name.schema)?;
        Some(Name { schema: word(rename.subname).into(), ..name.clone() })
    };
    rekeying::before_new_values(&dependents, former);
    let tables = dependents.iter().filter(|it| it.is_replicated());
    discards::check(tables.clone().filter_map(|it| Some((it.0.oid, former(&it.name())?))));
    for table in tables {
        let name = table.name();
        if let Some(former) = former(&name) {
            claims::stop_writers_of(table.0.oid, former);
            claims::table_locks::note_renamed(table.0.oid);
        }
        let values = Claim::exclusive(keys::values(name.key()));
        transaction::claim_from(Position::FUTURE, values, &name.relation);
        claims::stop_writers_of(table.0.oid, name);
    }
}

/// Whether the statement changes which values a type has, or how text is indexed.
fn reshapes_values(tree: Tree, targets: &Targets) -> bool {
    match tree.tag() {
        T_AlterExtensionStmt
        | T_AlterDomainStmt
        | T_AlterTSDictionaryStmt
        | T_AlterTSConfigurationStmt => true,
        T_AlterEnumStmt => {
            tree.get::<pg_sys::AlterEnumStmt>().is_some_and(|it| !it.oldVal.is_null())
        }
        T_AlterTableStmt => targets::row_type_is_used(&targets.families()),
        _ => false,
    }
}
