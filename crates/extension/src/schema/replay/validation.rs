//! Replays `VALIDATE CONSTRAINT` by marking the constraint valid, without reading the table.
//!
//! The statement lets writers go on, so a replay would meet rows that the origin never saw. Those
//! were checked by their own writers, perhaps under another clock or role. Taking over the result
//! also spares the group a pause as long as the scan.

use interlock_changes::schema::Name;
use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use crate::pg::catalog::{self, Class};
use crate::pg::compat;
use crate::pg::sys;

/// A row of `pg_constraint`.
struct ConstraintRow(sys::FormData_pg_constraint);

impl ConstraintRow {
    fn of(constraint: Oid) -> Option<Self> {
        catalog::row(constraint).map(Self)
    }

    fn name(&self) -> &str {
        pg_sys::name_data_to_str(&self.0.conname)
    }
}

/// Constraints that were `NOT VALID` before a statement ran.
#[derive(Default)]
pub struct UnvalidatedConstraints(Vec<Oid>);

impl UnvalidatedConstraints {
    /// Lists the constraints of these tables that are not valid now.
    pub fn on(tables: &[Oid]) -> Self {
        let sql = c"SELECT oid FROM pg_constraint WHERE conrelid = ANY ($1) AND NOT convalidated";
        Self(catalog::query_oids(sql, tables))
    }

    /// Those that have become valid since, each by its table and its name.
    pub fn now_valid(&self) -> Vec<(Name, String)> {
        let describe = |&constraint: &Oid| {
            let row = ConstraintRow::of(constraint)?;
            let table =
                Class::of(row.0.conrelid).filter(|it| row.0.convalidated && !it.is_temporary())?;
            Some((table.name(), row.name().to_owned()))
        };
        self.0.iter().filter_map(describe).collect()
    }
}

/// Marks these constraints valid, which leaves the statement that follows nothing to validate.
pub fn mark_valid(constraints: &[(Name, String)]) {
    for (table, name) in constraints {
        let table = catalog::open_named(table, pg_sys::ShareUpdateExclusiveLock);
        let is_it = |&it: &Oid| ConstraintRow::of(it).is_some_and(|row| row.name() == name);
        let pending = UnvalidatedConstraints::on(&[table.oid()]).0;
        let constraint = pending.into_iter().find(is_it).expect("the schema is as at the origin");
        let catalog = catalog::open(sys::ConstraintRelationId, pg_sys::RowExclusiveLock);
        // SAFETY: the constraint exists and its table is locked; we change our own copy of its row.
        unsafe {
            let row = catalog::copy_of_row(SysCacheIdentifier::CONSTROID, constraint);
            (*pg_sys::GETSTRUCT(row).cast::<sys::FormData_pg_constraint>()).convalidated = true;
            compat::with_some_snapshot(|| {
                pg_sys::CatalogTupleUpdate(catalog.as_ptr(), &mut (*row).t_self, row)
            });
            pg_sys::CacheInvalidateRelcache(table.as_ptr());
            pg_sys::CommandCounterIncrement();
        }
    }
}
