//! Keeps PostgreSQL from making up a name that steps around one which is not yet committed.
//!
//! The other members have no such relation, so their trials would make up another name, and fail. PostgreSQL has
//! no hook for its choice. But it looks for each candidate in an index of `pg_class`, with a dirty snapshot.

use interlock_changes::footprint::Subject;
use pgrx::pg_sys::{self, IndexScanDesc, Oid, ScanKey};

use super::rows::uncommitted_relations;
use crate::pg::tree::{c_text, word};
use crate::schema::claims::{self, subject_locks};
use crate::schema::record;

/// Whether a client's schema change is looking for a name that it might make up.
///
/// # Safety
/// The scan is open.
pub unsafe fn is_search(scan: IndexScanDesc) -> bool {
    // SAFETY: as the caller promises.
    unsafe {
        (*(*scan).indexRelation).rd_id.to_u32() == pg_sys::ClassNameNspIndexId
            && (*scan).numberOfKeys == 2
            && record::is_defining()
            && (*(*scan).xs_snapshot).snapshot_type == pg_sys::SnapshotType::SNAPSHOT_DIRTY
    }
}

/// Waits for the migration that has taken the name. Raises `40001` if its holder takes no locks.
///
/// # Safety
/// These are the keys of such a search: a name, and the OID of a schema.
pub unsafe fn before_search(keys: ScanKey) {
    // SAFETY: as the caller promises.
    let [name, schema] = [0, 1].map(|at| unsafe { (*keys.add(at)).sk_argument });
    let (name, schema) = (word(name.cast_mut_ptr()), Oid::from(schema.value() as u32));
    let is_open =
        || uncommitted_relations(name).iter().any(|(it, _)| it.name == name && it.oid(3) == schema);
    // SAFETY: the name is a C string. A row that is only being updated has its name in any case.
    if is_open() && unsafe { pg_sys::get_relname_relid(c_text(name), schema) } == Oid::INVALID {
        // SAFETY: the statement has locked the schema, or a table in it.
        let schema = word(unsafe { pg_sys::get_namespace_name(schema) }).into();
        let subject = Subject::Object { schema, name: name.into() };
        claims::lock_subjects(vec![subject_locks::reader(subject.key())]);
        if is_open() {
            claims::lose_to_schema_change();
        }
    }
}
