//! Tells apart references to dropped objects, alike on every member.
//!
//! Such a reference is a number that each member chose for itself, and has no name left to travel by.
//! So each member notes, under its own number, an *epitaph*: a hash of the object's last name and
//! signature, and of the nonce of the change that dropped it. Objects that share one, or have none, are `write_set/lookalikes.rs`'s affair.

use interlock_changes::keys;
use interlock_changes::schema::Name;
use interlock_writeset::Key;
use pgrx::pg_sys::{self, Oid};

use super::names::Kind;
use crate::pg::catalog;
use crate::pg::tree::word;

/// An object that is about to be dropped.
pub struct Dying {
    pub catalog: Oid,
    pub object: Oid,
    pub name: Key,
}

impl Dying {
    /// None unless a value can refer to such an object.
    pub fn of(catalog: Oid, object: Oid) -> Option<Self> {
        Kind::is_kept_in(catalog).then_some(())?;
        let type_key = |it| name_of(pg_sys::TypeRelationId, it).map_or(0, |it| it.key().bits());
        let overload = |key, argument| keys::within(key, &type_key(argument).to_le_bytes());
        let name = name_of(catalog, object)?.key();
        let name = arguments_of(catalog, object).into_iter().fold(name, overload);
        Some(Self { catalog, object, name })
    }
}

fn name_of(catalog: Oid, object: Oid) -> Option<Name> {
    // SAFETY: these catalogs have a cache and a column for the name. A schema outlasts its objects.
    unsafe {
        let cache = pg_sys::get_object_catcache_oid(catalog);
        let address = pg_sys::ObjectAddress { classId: catalog, objectId: object, objectSubId: 0 };
        let name = catalog::with_row(cache as _, object, |row| {
            let column = pg_sys::get_object_attnum_name(catalog);
            word(pg_sys::SysCacheGetAttr(cache, row, column, &mut false).cast_mut_ptr()).to_owned()
        })?;
        let schema = word(pg_sys::get_namespace_name(pg_sys::get_object_namespace(&address)));
        Some(Name { schema: schema.into(), relation: name })
    }
}

/// The types that tell a function or an operator, which exists, from others of its name.
pub fn arguments_of(catalog: Oid, object: Oid) -> Vec<Oid> {
    let (mut types, mut count, mut sides) = (catalog::null(), 0, [Oid::INVALID; 2]);
    // SAFETY: catalog look-ups. The first allocates `count` types.
    unsafe {
        if catalog == pg_sys::ProcedureRelationId {
            pg_sys::get_func_signature(object, &mut types, &mut count);
            (0..count as usize).map(|at| *types.add(at)).collect()
        } else if catalog == pg_sys::OperatorRelationId {
            pg_sys::op_input_types(object, &raw mut sides[0], &raw mut sides[1]);
            sides.into()
        } else {
            Vec::new()
        }
    }
}

/// The epitaph of a dropped object. The table is only added to, so the last of a number is its newest.
pub fn epitaph(catalog: Oid, object: Oid) -> Option<u64> {
    let index = catalog::find(&named("dropped_by_object"))?;
    let table = catalog::open_named(&table(), pg_sys::AccessShareLock);
    let (mut key, mut newest) = (pg_sys::ScanKeyData::default(), None);
    // SAFETY: the usual scan by an index, of rows that are laid out like this. The catalog caches
    // have shown that the object is gone, and no other snapshot is sure to be as new.
    unsafe {
        let (equal, snapshot) =
            (pg_sys::BTEqualStrategyNumber as _, &raw mut pg_sys::SnapshotSelfData);
        pg_sys::ScanKeyInit(&mut key, 2, equal, pg_sys::F_OIDEQ.into(), object.into());
        let scan = pg_sys::systable_beginscan(table.as_ptr(), index, true, snapshot, 1, &mut key);
        while let Some(row) = pg_sys::systable_getnext(scan).as_mut() {
            let row = pg_sys::GETSTRUCT(row);
            if row.cast::<Oid>().read() == catalog {
                newest = Some(row.cast::<u64>().add(1).read());
            }
        }
        pg_sys::systable_endscan(scan);
    }
    newest
}

/// The table that holds the notes.
pub fn table() -> Name {
    named("dropped")
}

/// The name of a relation in our schema.
fn named(relation: &str) -> Name {
    Name { schema: "interlock".into(), relation: relation.into() }
}
