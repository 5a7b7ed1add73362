//! Has a foreign key rely on the same index on every member.
//!
//! Of several that fit, PostgreSQL takes the one with the lowest OID, which is another on a member
//! whose OIDs have wrapped around. That member's replay would fail, each time that it is tried.

use interlock_changes::keys;
use interlock_changes::schema::Name;
use interlock_writeset::Key;
use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use super::namesakes::CONSTRAINT;
use super::rows::{Difference, Row};
use super::subjects::CLASS;
use crate::pg::catalog::{self, Class};
use crate::pg::constraint::Constraint;
use crate::schema::claims;

/// The foreign keys that a statement has made, each under a hash of its table's name and its own.
fn created(difference: &Difference) -> Vec<(Key, Constraint)> {
    let is_constraint = |row: &&Row| row.catalog == CONSTRAINT;
    let old: Vec<Oid> =
        difference.removed.iter().filter(is_constraint).map(|it| it.oid(1)).collect();
    let foreign_key = |row: &Row| {
        let form = Constraint::of(row.oid(1))?;
        let table = Class::of(form.table)?.name().key();
        let is_new = form.kind == b'f' && !old.contains(&form.oid);
        is_new.then(|| (keys::within(table, row.name.as_bytes()), form))
    };
    difference.added.iter().filter(is_constraint).filter_map(foreign_key).collect()
}

pub fn of(difference: &Difference) -> Vec<(Key, Name)> {
    let index = |form: Constraint| Class::of(form.index).map(|it| it.name());
    created(difference).into_iter().filter_map(|(key, form)| Some((key, index(form)?))).collect()
}

/// Has a replay's new foreign keys rely on the indexes that they do at the origin, or fails.
pub fn align(of_origin: &[(Key, Name)], difference: impl FnOnce() -> Difference) {
    if of_origin.is_empty() {
        return;
    }
    for (key, form) in created(&difference()) {
        let wanted = of_origin.iter().find(|it| it.0 == key).and_then(|it| catalog::find(&it.1));
        match wanted.filter(|&it| catalog::table_of(it) == form.referenced) {
            Some(index) if index == form.index => {}
            Some(index) => move_to(&form, index),
            None => claims::lose_to_schema_change(),
        }
    }
}

fn move_to(key: &Constraint, index: Oid) {
    let constraints = catalog::open(CONSTRAINT, pg_sys::RowExclusiveLock);
    let triggers = catalog::open(pg_sys::TriggerRelationId, pg_sys::RowExclusiveLock);
    // SAFETY: we change our own copies of rows that this transaction has made, and has locked the tables of.
    unsafe {
        let row = catalog::copy_of_row(SysCacheIdentifier::CONSTROID, key.oid);
        (*pg_sys::GETSTRUCT(row).cast::<crate::pg::sys::FormData_pg_constraint>()).conindid = index;
        pg_sys::CatalogTupleUpdate(constraints.as_ptr(), &mut (*row).t_self, row);
        pg_sys::changeDependencyFor(CONSTRAINT, key.oid, CLASS, key.index, index);

        let mut of_key = pg_sys::ScanKeyData::default();
        let (column, equal) = (pg_sys::Anum_pg_trigger_tgconstraint, pg_sys::BTEqualStrategyNumber);
        pg_sys::ScanKeyInit(
            &mut of_key,
            column as _,
            equal as _,
            pg_sys::F_OIDEQ.into(),
            key.oid.into(),
        );
        let by_key = pg_sys::TriggerConstraintIndexId.into();
        let scan = pg_sys::systable_beginscan(
            triggers.as_ptr(),
            by_key,
            true,
            catalog::null(),
            1,
            &mut of_key,
        );
        while let Some(row) = pg_sys::systable_getnext(scan).as_mut() {
            let row = pg_sys::heap_copytuple(row);
            let trigger = &mut *pg_sys::GETSTRUCT(row).cast::<pg_sys::FormData_pg_trigger>();
            trigger.tgconstrindid = index;
            pg_sys::CatalogTupleUpdate(triggers.as_ptr(), &mut (*row).t_self, row);
            pg_sys::CacheInvalidateRelcacheByRelid(trigger.tgrelid);
        }
        pg_sys::systable_endscan(scan);
        pg_sys::CommandCounterIncrement();
    }
}
