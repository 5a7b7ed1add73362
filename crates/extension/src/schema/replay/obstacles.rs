//! Clears what only this member has out of the way of a change that has committed: old snapshots,
//! and other sessions' temporary objects.

use pgrx::pg_sys::{self, Oid};

use crate::pg::catalog;

/// Ends the transactions on this member whose snapshots are older than ours, by waiting for them:
/// the member rolls back whomever an applier waits for. An index build includes deleted rows that
/// an old snapshot can still see, and may fail on one.
pub fn end_older_snapshots() {
    // Snapshots taken during the first round are still as old as the transactions it ends.
    for _round in 0..2 {
        // SAFETY: we are in a transaction, and the function leaves out our own snapshot.
        unsafe { pg_sys::WaitForOlderSnapshots(pg_sys::GetTopTransactionId(), false) };
    }
}

/// Temporary schemas with something in them that depends on a user's permanent object.
pub fn dependent_schemas() -> Vec<Oid> {
    let sql = c"
        WITH RECURSIVE held(schema, classid, objid) AS (
            SELECT n.oid, n.tableoid, n.oid FROM pg_namespace n WHERE nspname ~ '^pg_temp_'
            UNION
            SELECT schema, d.classid, d.objid FROM held
            JOIN pg_depend d ON (d.refclassid, d.refobjid) = (held.classid, held.objid))
        SELECT DISTINCT schema FROM held JOIN pg_depend d USING (classid, objid)
        WHERE d.refobjid >= 16384
          AND (d.refclassid, d.refobjid) NOT IN (SELECT classid, objid FROM held)";
    catalog::query_oids(sql, &[])
}

/// Temporary schemas with anything in them.
pub fn occupied_schemas() -> Vec<Oid> {
    let sql = c"SELECT n.oid FROM pg_namespace n WHERE nspname ~ '^pg_temp_'
                AND EXISTS (SELECT FROM pg_depend WHERE (refclassid, refobjid) = (n.tableoid, n.oid))";
    catalog::query_oids(sql, &[])
}

/// Ends the session that owns a temporary schema, and drops what it or a crash left there.
pub fn clear_schema(schema: Oid) {
    if let Some(pid) = crate::pg::compat::owner_of_temporary_schema(schema) {
        let terminate = c"SELECT pg_terminate_backend($1[1]::int4, 1000)";
        catalog::query(terminate, &[Oid::from(pid as u32)]);
    }
    let object = pg_sys::ObjectAddress {
        classId: pg_sys::NamespaceRelationId,
        objectId: schema,
        objectSubId: 0,
    };
    let flags = pg_sys::PERFORM_DELETION_INTERNAL
        | pg_sys::PERFORM_DELETION_QUIETLY
        | pg_sys::PERFORM_DELETION_SKIP_ORIGINAL
        | pg_sys::PERFORM_DELETION_SKIP_EXTENSIONS;
    // SAFETY: this is how PostgreSQL itself clears a temporary schema.
    unsafe {
        pg_sys::performDeletion(&object, pg_sys::DropBehavior::DROP_CASCADE, flags as _);
        pg_sys::CommandCounterIncrement();
    }
}
