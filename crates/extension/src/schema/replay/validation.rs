//! `VALIDATE CONSTRAINT` lets writers go on, so appliers would meet rows that it never saw. Those
//! were checked by their own writers, perhaps under another clock or role. So appliers only take
//! over the result, which also spares the group a pause as long as the scan.

use interlock_changes::schema::Name;
use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use crate::pg::catalog::{self, Class};
use crate::pg::constraint::{CONSTRAINTS, Constraint};
use crate::pg::{compat, sys};

/// Constraints that were `NOT VALID` before a statement ran.
#[derive(Default)]
pub struct Pending(Vec<Oid>);

impl Pending {
    pub fn on(tables: &[Oid]) -> Self {
        let sql = c"SELECT oid FROM pg_constraint WHERE conrelid = ANY ($1) AND NOT convalidated";
        Self(catalog::query_oids(sql, tables))
    }

    pub fn now_valid(&self) -> Vec<(Name, String)> {
        let describe = |&constraint: &Oid| {
            let row = Constraint::of(constraint)?;
            let table = Class::of(row.table).filter(|it| row.is_valid && !it.is_temporary())?;
            Some((table.name(), row.name().to_owned()))
        };
        self.0.iter().filter_map(describe).collect()
    }
}

/// Leaves the statement that follows nothing to validate.
pub fn mark_valid(constraints: &[(Name, String)]) {
    for (table, name) in constraints {
        let table = catalog::open_named(table, pg_sys::ShareUpdateExclusiveLock);
        let is_it = |&it: &Oid| Constraint::of(it).is_some_and(|row| row.name() == name);
        let pending = Pending::on(&[table.oid()]).0;
        let constraint = pending.into_iter().find(is_it).expect("the schema is as at the origin");
        let catalog = catalog::open(CONSTRAINTS, pg_sys::RowExclusiveLock);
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
