//! Keeps the OIDs of a transaction's new permanent objects out of the temporary rows that it leaves.
//!
//! An applier makes those objects again, with other OIDs, while the rows stay as they are. They could
//! be rewritten only after the verdict, when no index's function may run and no error may be raised.

use std::collections::BTreeMap;

use pgrx::PgMemoryContexts;
use pgrx::pg_sys::{self, Datum, Oid};

use super::catalog_copy::{Image, Object};
use crate::data::table::Tuple;
use crate::data::values::Type;
use crate::pg::catalog::{self, Class, null};
use crate::pg::compat;
use crate::pg::error::refuse;
use crate::pg::lifetime::PerTransaction;

const PG_REWRITE: Oid = Oid::from_u32(2618);

/// The objects that the running transaction has created, by OID. Some may be gone again.
static CREATED: PerTransaction<BTreeMap<u32, Object>> = PerTransaction::new(BTreeMap::new());

pub fn note_created(catalog: Oid, id: Oid) {
    let object = Object { catalog: catalog.to_u32(), id: id.to_u32() };
    if !is_replaced(object) {
        CREATED.with(|created| created.insert(object.id, object));
    }
}

/// `CREATE OR REPLACE` reports an object that keeps its OID as created. Its new row is not yet visible.
fn is_replaced(object: Object) -> bool {
    match object.catalog.into() {
        pg_sys::ProcedureRelationId | PG_REWRITE => object.row().is_some(),
        // That of a table's first trigger is.
        pg_sys::TriggerRelationId => object.row().is_some_and(|row| !row.is_new),
        _ => false,
    }
}

/// Whether the running transaction has created it. [`check`] forgets that.
pub fn is_created(object: Object) -> bool {
    CREATED.with(|created| created.contains_key(&object.id))
}

/// Refuses the transaction if a row of these tables holds such an OID. A snapshot must be active.
pub fn check(tables: &[Oid], image: &Image) {
    let mut permanent = CREATED.with(std::mem::take);
    permanent.retain(|_, object| !image.objects.contains(object));
    if permanent.is_empty() {
        return;
    }
    let is_tentative = |id| permanent.get(&id).is_some_and(|it| it.row().is_some());
    for &table in tables {
        let class = Class::of(table).filter(|it| it.is(pg_sys::RELKIND_RELATION));
        if class.is_some() && holds(table, &is_tentative) {
            refuse(
                "cannot keep a temporary row that names a permanent object of the same transaction",
                "The object gets another OID when it commits. Commit it first, store its name, or \
                 drop the temporary table before the commit.",
            );
        }
    }
}

fn holds(table: Oid, is_wanted: &dyn Fn(u32) -> bool) -> bool {
    let table = catalog::open(table, pg_sys::AccessShareLock);
    let (mut row, mut found) = (Tuple::default(), false);
    let mut memory = PgMemoryContexts::new("temporary row");
    // SAFETY: this is the usual scan, and each value is read as the type of its column.
    unsafe {
        let columns = compat::attributes(table.rd_att).iter().enumerate();
        let columns: Vec<_> = columns
            .filter(|(_, it)| !it.attisdropped)
            .map(|(at, it)| (at, Type::of(it.atttypid)))
            .filter(|(_, of_type)| may_hold_oids(of_type))
            .collect();
        if columns.is_empty() {
            return false;
        }
        let snapshot = pg_sys::GetActiveSnapshot();
        let scan =
            pg_sys::systable_beginscan(table.as_ptr(), Oid::INVALID, false, snapshot, 0, null());
        while !found && let Some(tuple) = pg_sys::systable_getnext(scan).as_mut() {
            pgrx::check_for_interrupts!();
            row.deform(tuple, table.rd_att);
            let outer = pg_sys::MemoryContextSwitchTo(memory.value());
            found = columns.iter().any(|(at, of_type)| names(of_type, row.get(*at), is_wanted));
            pg_sys::MemoryContextSwitchTo(outer);
            memory.reset();
        }
        pg_sys::systable_endscan(scan);
    }
    found
}

fn may_hold_oids(of_type: &Type) -> bool {
    of_type.is_oid()
        || of_type.base == pg_sys::ACLITEMOID
        || of_type.part_types().iter().any(|it| may_hold_oids(it))
}

/// # Safety
/// `value` is of this type.
unsafe fn names(of_type: &Type, value: Option<Datum>, is_wanted: &dyn Fn(u32) -> bool) -> bool {
    let Some(value) = value else { return false };
    match &of_type.container {
        // SAFETY: as the caller promises, and each part comes with its own type.
        Some(container) => unsafe {
            container.split(value).1.iter().any(|it| names(&it.of_type, it.value, is_wanted))
        },
        None if of_type.base == pg_sys::ACLITEMOID => {
            // SAFETY: as the caller promises.
            let item = unsafe { value.cast_mut_ptr::<pg_sys::AclItem>().read_unaligned() };
            is_wanted(item.ai_grantee.to_u32()) || is_wanted(item.ai_grantor.to_u32())
        }
        None => of_type.is_oid() && is_wanted(value.value() as u32),
    }
}
