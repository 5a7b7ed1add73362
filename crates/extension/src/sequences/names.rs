//! The name by which the group knows a sequence, whatever the running transaction has renamed.

use interlock_changes::schema::Name;
use interlock_writeset::Position;
use pgrx::PgRelation;
use pgrx::pg_sys::{self, FormData_pg_class, FormData_pg_namespace, Oid};

use crate::capture::transaction;
use crate::data::position;
use crate::pg::catalog::{self, Class};
use crate::pg::tree::word;

/// A position, and the sequence's name as of that or of a later one. This backend's caches have caught
/// up with it.
pub fn committed(sequence: &PgRelation) -> (Position, Name) {
    try_committed(sequence.oid()).expect("the sequence is open")
}

/// The same for a sequence that is not locked, and may have been dropped.
pub fn try_committed(sequence: Oid) -> Option<(Position, Name)> {
    let seen = position::announced();
    // SAFETY: a transaction is running.
    unsafe { pg_sys::AcceptInvalidationMessages() };
    // Every schema change is a job.
    let former = transaction::is_job().then(|| before_own_changes(sequence)).flatten();
    Some((seen, former.or_else(|| Some(Class::of(sequence)?.name()))?))
}

fn before_own_changes(relation: Oid) -> Option<Name> {
    let class: FormData_pg_class =
        committed_row(pg_sys::RelationRelationId, pg_sys::ClassOidIndexId, relation)?;
    let (schemas, index) = (pg_sys::NamespaceRelationId, pg_sys::NamespaceOidIndexId);
    let schema: FormData_pg_namespace = committed_row(schemas, index, class.relnamespace)?;
    let (schema, relation) = (schema.nspname.data.as_ptr(), class.relname.data.as_ptr());
    Some(Name { schema: word(schema).into(), relation: word(relation).into() })
}

/// The fixed columns of a catalog's row, as other transactions see it. `index` is on its first column, the OID.
fn committed_row<Form>(catalog: Oid, index: u32, oid: Oid) -> Option<Form> {
    let (rows, mut key) = (catalog::open(catalog, pg_sys::AccessShareLock), Default::default());
    // SAFETY: the usual scan of a catalog by its index. Registering makes a copy of the snapshot, and one
    // from before the first command sees none of this transaction's changes.
    unsafe {
        let (strategy, equals) = (pg_sys::BTEqualStrategyNumber as _, pg_sys::F_OIDEQ.into());
        pg_sys::ScanKeyInit(&mut key, 1, strategy, equals, oid.into());
        let snapshot = pg_sys::RegisterSnapshot(pg_sys::GetLatestSnapshot());
        (*snapshot).curcid = 0;
        let scan =
            pg_sys::systable_beginscan(rows.as_ptr(), index.into(), true, snapshot, 1, &mut key);
        let row = pg_sys::systable_getnext(scan).as_mut();
        let form = row.map(|it| pg_sys::GETSTRUCT(it).cast::<Form>().read());
        pg_sys::systable_endscan(scan);
        pg_sys::UnregisterSnapshot(snapshot);
        form
    }
}
