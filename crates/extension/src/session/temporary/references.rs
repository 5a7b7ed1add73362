//! The permanent objects on which a session's temporary objects depend.
//!
//! Between the rollback and the verdict, no catalog shows the new dependencies, so a schema change
//! can break them. It can also cascade to an older object, which the image would then bring back.
//! So all of them are checked again afterwards.

use std::collections::BTreeSet;

use pgrx::PgSqlErrorCode;
use pgrx::pg_sys::{self, Oid};

use super::catalog_copy::{Image, Object, PG_CLASS, PG_DEPEND, PG_INHERITS, PG_SHDEPEND, PG_TYPE};
use super::values;
use crate::pg::error::{fail, refuse};
use crate::pg::{catalog, compat};

#[derive(Default)]
pub struct References {
    objects: BTreeSet<Object>,
    columns: Vec<Column>,
}

/// A column that a view reads, or a field of composite values that a table may hold.
struct Column {
    relation: Oid,
    number: i16,
    of_type: Oid,
    /// Stored values can do without a field that has been dropped.
    is_required: bool,
}

impl References {
    /// Refuses the transaction if its own rollback would break one.
    pub fn of(image: &Image) -> Self {
        let mut references = Self::default();
        for row in &image.rows {
            let object = match row.catalog {
                PG_DEPEND => row.object_at(4),
                PG_SHDEPEND => row.object_at(5),
                PG_INHERITS => Object { catalog: PG_CLASS, id: row.number_at(2) },
                _ => continue,
            };
            if image.objects.contains(&object) {
                continue;
            }
            if row.is_new && (row.catalog == PG_INHERITS || is_tentative(object)) {
                refuse_dependency();
            }
            if row.catalog == PG_DEPEND && object.catalog == PG_CLASS && row.number_at(6) as i32 > 0
            {
                references.add_column(object.id.into(), row.number_at(6) as i16, true);
            }
            references.add(object);
        }
        references
    }

    fn add(&mut self, object: Object) {
        if !self.objects.insert(object) || object.catalog != PG_TYPE {
            return;
        }
        let of_type = Oid::from(object.id);
        // SAFETY: catalog look-ups, which give no OID where the type is not of that kind.
        let (inner, relation) = unsafe {
            let base = pg_sys::getBaseType(of_type);
            let ranges =
                [pg_sys::get_range_subtype(of_type), pg_sys::get_multirange_range(of_type)];
            (
                [base, pg_sys::get_element_type(of_type), ranges[0], ranges[1]],
                pg_sys::get_typ_typrelid(of_type),
            )
        };
        inner.into_iter().for_each(|inner| self.add_type(inner));
        if let Some(class) = catalog::Class::of(relation) {
            self.objects.insert(Object { catalog: PG_CLASS, id: relation.to_u32() });
            (1..=class.0.relnatts).for_each(|number| self.add_column(relation, number, false));
        }
    }

    fn add_type(&mut self, of_type: Oid) {
        let object = Object { catalog: PG_TYPE, id: of_type.to_u32() };
        if object.id >= pg_sys::FirstNormalObjectId && !self.objects.contains(&object) {
            if is_tentative(object) {
                refuse_dependency();
            }
            self.add(object);
        }
    }

    fn add_column(&mut self, relation: Oid, number: i16, is_required: bool) {
        // SAFETY: a catalog look-up, which gives no OID for a dropped column.
        let of_type = unsafe { pg_sys::get_atttype(relation, number) };
        self.columns.push(Column { relation, number, of_type, is_required });
        self.add_type(of_type);
    }

    /// Takes the locks that recording the dependencies takes, and fails if one no longer holds.
    pub fn lock_and_check(&self) {
        self.objects.iter().copied().for_each(lock);
        let holds = |column: &Column| {
            // SAFETY: as in `add_column`.
            let now = unsafe { pg_sys::get_atttype(column.relation, column.number) };
            now == column.of_type || now == Oid::INVALID && !column.is_required
        };
        if !(self.objects.iter().all(|it| it.row().is_some()) && self.columns.iter().all(holds)) {
            let message =
                "an object that this session's temporary ones use changed during its commit";
            fail(PgSqlErrorCode::ERRCODE_UNDEFINED_OBJECT, message);
        }
    }
}

fn refuse_dependency() -> ! {
    refuse(
        "cannot keep a temporary object that depends on a permanent one in this way",
        "It inherits from a permanent table, or uses an object that this transaction has created. \
         Change the temporary objects in a transaction of their own.",
    )
}

/// Whether the object may have another OID once an applier has committed this transaction.
fn is_tentative(object: Object) -> bool {
    match object.catalog {
        PG_CLASS => compat::is_created_by_this_transaction(&catalog::open(
            object.id.into(),
            pg_sys::AccessShareLock,
        )),
        _ => object.row().is_none() || values::is_created(object),
    }
}

fn lock(object: Object) {
    let (catalog, id, mode) =
        (object.catalog.into(), object.id.into(), pg_sys::AccessShareLock as _);
    // SAFETY: any OID may be locked.
    unsafe {
        if object.catalog == PG_CLASS {
            pg_sys::LockRelationOid(id, mode);
        } else if pg_sys::IsSharedRelation(catalog) {
            pg_sys::LockSharedObject(catalog, id, 0, mode);
        } else {
            pg_sys::LockDatabaseObject(catalog, id, 0, mode);
        }
    }
}
