//! Asks what the current user may do.

use pgrx::pg_sys::{self, AclMode, AclResult, Oid};

/// Whether the user counts as the owner of a relation.
pub fn owns_relation(relation: Oid) -> bool {
    // SAFETY: it raises an error if there is no such object.
    unsafe {
        cfg_select! {
            pg_before = "16" => pg_sys::pg_class_ownercheck(relation, pg_sys::GetUserId()),
            _ => pg_sys::object_ownercheck(pg_sys::RelationRelationId, relation, pg_sys::GetUserId()),
        }
    }
}

/// Whether the user counts as the owner of a schema.
pub fn owns_schema(schema: Oid) -> bool {
    // SAFETY: it raises an error if there is no such object.
    unsafe {
        cfg_select! {
            pg_before = "16" => pg_sys::pg_namespace_ownercheck(schema, pg_sys::GetUserId()),
            _ => pg_sys::object_ownercheck(pg_sys::NamespaceRelationId, schema, pg_sys::GetUserId()),
        }
    }
}

/// Whether the user counts as the owner of the current database.
pub fn owns_database() -> bool {
    // SAFETY: the database exists.
    unsafe {
        let (database, user) = (pg_sys::MyDatabaseId, pg_sys::GetUserId());
        cfg_select! {
            pg_before = "16" => pg_sys::pg_database_ownercheck(database, user),
            _ => pg_sys::object_ownercheck(pg_sys::DatabaseRelationId, database, user),
        }
    }
}

/// Whether every role may call a function.
pub fn is_public_function(function: Oid) -> bool {
    let (public, right) = (Oid::INVALID, pg_sys::ACL_EXECUTE as AclMode);
    // SAFETY: it raises an error if there is no such function.
    let result = unsafe {
        cfg_select! {
            pg_before = "16" => pg_sys::pg_proc_aclcheck(function, public, right),
            _ => pg_sys::object_aclcheck(pg_sys::ProcedureRelationId, function, public, right),
        }
    };
    result == AclResult::ACLCHECK_OK
}

/// Raises an error unless the user has the rights that a plan needs. It is unguarded.
///
/// # Safety
/// The plan is PostgreSQL's, and the caller owns nothing.
pub unsafe fn require_rights_of(plan: &pg_sys::PlannedStmt) {
    // SAFETY: as the caller promises.
    unsafe {
        #[cfg(pg_before = "16")]
        crate::pg::sys::unguarded::ExecCheckRTPerms(plan.rtable, true);
        #[cfg(not(pg_before = "16"))]
        crate::pg::sys::unguarded::ExecCheckPermissions(plan.rtable, plan.permInfos, true);
    }
}

/// Whether a statement names a system column or a whole row.
///
/// # Safety
/// The plan is PostgreSQL's.
pub unsafe fn reads_system_columns(plan: &pg_sys::PlannedStmt) -> bool {
    use crate::pg::backend::pointers;
    let system = 0..=-pg_sys::FirstLowInvalidHeapAttributeNumber;
    // SAFETY: as the caller promises.
    unsafe {
        #[cfg(pg_before = "16")]
        let mut uses = pointers::<pg_sys::RangeTblEntry>(plan.rtable);
        #[cfg(not(pg_before = "16"))]
        let mut uses = pointers::<pg_sys::RTEPermissionInfo>(plan.permInfos);
        uses.any(|it| system.contains(&pg_sys::bms_next_member((*it).selectedCols, -1)))
    }
}
