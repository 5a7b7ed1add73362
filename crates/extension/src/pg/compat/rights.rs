//! Asks what the current user may do.

use pgrx::pg_sys::{self, AclMode, AclResult, Oid};

/// The right to vacuum, reindex or lock a table that one does not own. There is none before 17.
pub const MAINTAIN: AclMode = cfg_select! {
    pg_before = "17" => 0,
    _ => pg_sys::ACL_MAINTAIN as AclMode,
};

/// Whether a right to `LOCK TABLE` in one mode also allows the weaker ones.
pub const LOCK_RIGHTS_COVER_WEAKER_MODES: bool = cfg!(not(pg_before = "16"));

/// Raises an error unless the user may refresh the materialized view that a name leads to.
pub const REQUIRE_RIGHT_TO_REFRESH: pg_sys::RangeVarGetRelidCallback = Some(cfg_select! {
    pg_before = "17" => crate::pg::sys::unguarded::RangeVarCallbackOwnsTable,
    _ => crate::pg::sys::unguarded::RangeVarCallbackMaintainsTable,
});

/// The columns of `pg_auth_members` that say whether a member inherits a role's rights, and whether it
/// may become that role. There are none before 16, where a membership always gives the second.
pub const MEMBERSHIP_POWERS: Option<[i16; 2]> = cfg_select! {
    pg_before = "16" => None,
    _ => Some([
        crate::pg::sys::Anum_pg_auth_members_inherit_option,
        crate::pg::sys::Anum_pg_auth_members_set_option,
    ]),
};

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

/// The roles that this one is a direct member of.
pub fn roles_granted_to(member: Oid) -> Vec<Oid> {
    let cache = pg_sys::SysCacheIdentifier::AUTHMEMMEMROLE as _;
    let column = crate::pg::sys::Anum_pg_auth_members_roleid;
    // SAFETY: the cache's first key is the member. The list is pinned while its rows are read.
    unsafe {
        let list = pg_sys::SearchSysCacheList(cache, 1, member.into(), 0.into(), 0.into());
        let role_in = |&row: &*mut pg_sys::CatCTup| {
            let role = pg_sys::SysCacheGetAttr(cache, &raw mut (*row).tuple, column, &mut false);
            Oid::from(role.value() as u32)
        };
        let roles =
            (*list).members.as_slice((*list).n_members as usize).iter().map(role_in).collect();
        pg_sys::ReleaseCatCacheList(list);
        roles
    }
}

/// Whether a session of `user` may run `SET ROLE` to this role.
pub fn may_become(user: Oid, role: Oid) -> bool {
    // SAFETY: any OIDs may be asked about.
    unsafe {
        cfg_select! {
            pg_before = "16" => pg_sys::is_member_of_role(user, role),
            _ => pg_sys::member_can_set_role(user, role),
        }
    }
}

/// Has `SYSTEM_USER` say that this backend's role has logged in by SCRAM. There is none before 16.
pub fn note_login_by_password() {
    // SAFETY: the backend has logged in, and its first transaction is running. The copy is never freed.
    #[cfg(not(pg_before = "16"))]
    unsafe {
        use crate::pg::sys;
        if pg_sys::GetSystemUser().is_null() {
            let name = pg_sys::GetUserNameFromId(pg_sys::GetAuthenticatedUserId(), false);
            let name = pg_sys::MemoryContextStrdup(pg_sys::TopMemoryContext, name);
            // Parallel workers go by this.
            sys::MyClientConnectionInfo.authn_id = name;
            sys::MyClientConnectionInfo.auth_method = sys::UserAuth::uaSCRAM;
            pg_sys::InitializeSystemUser(name, c"scram-sha-256".as_ptr());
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

/// Whether the user may create objects in a schema.
pub fn may_create_in(schema: Oid) -> bool {
    // SAFETY: it raises an error if there is no such schema.
    let result = unsafe {
        let (user, right) = (pg_sys::GetUserId(), pg_sys::ACL_CREATE as AclMode);
        cfg_select! {
            pg_before = "16" => pg_sys::pg_namespace_aclcheck(schema, user, right),
            _ => pg_sys::object_aclcheck(pg_sys::NamespaceRelationId, schema, user, right),
        }
    };
    result == AclResult::ACLCHECK_OK
}

/// Checks whether the user may vacuum or reindex a relation. The result is for `aclcheck_error`.
pub fn check_maintenance(relation: Oid) -> AclResult::Type {
    #[cfg(pg_before = "17")]
    if owns_relation(relation) {
        AclResult::ACLCHECK_OK
    } else {
        AclResult::ACLCHECK_NOT_OWNER
    }
    // SAFETY: it raises an error if there is no such table.
    #[cfg(not(pg_before = "17"))]
    unsafe {
        pg_sys::pg_class_aclcheck(
            crate::pg::catalog::table_of(relation),
            pg_sys::GetUserId(),
            MAINTAIN,
        )
    }
}

/// Whether the user may reindex any table, through the role `pg_maintain`.
pub fn maintains_all() -> bool {
    cfg_select! {
        pg_before = "17" => false,
        // SAFETY: both roles exist.
        _ => unsafe { pg_sys::has_privs_of_role(pg_sys::GetUserId(), crate::pg::sys::ROLE_PG_MAINTAIN) },
    }
}

/// Whether rights are checked for an entry of a range table. They are for a table that the statement
/// names, and not for its children.
pub fn has_rights_check(entry: &pg_sys::RangeTblEntry) -> bool {
    cfg_select! {
        pg_before = "16" => entry.requiredPerms != 0,
        _ => entry.perminfoindex != 0,
    }
}

/// The record of the rights that a plan needs for one entry of its range table.
#[cfg(not(pg_before = "16"))]
fn rights_record<'a>(
    plan: &'a pg_sys::PlannedStmt,
    entry: &pg_sys::RangeTblEntry,
) -> Option<&'a pg_sys::RTEPermissionInfo> {
    let at = (entry.perminfoindex as usize).checked_sub(1)?;
    // SAFETY: the list is of such records, and an entry counts them from 1.
    unsafe {
        crate::pg::backend::pointers::<pg_sys::RTEPermissionInfo>(plan.permInfos).nth(at)?.as_ref()
    }
}

/// The rights that a plan needs for one entry of its range table.
pub fn required_rights(
    #[cfg_attr(pg_before = "16", expect(unused_variables))] plan: &pg_sys::PlannedStmt,
    entry: &pg_sys::RangeTblEntry,
) -> pg_sys::AclMode {
    cfg_select! {
        pg_before = "16" => entry.requiredPerms,
        _ => rights_record(plan, entry).map_or(0, |it| it.requiredPerms),
    }
}

/// The columns that a plan needs the right to read, in one entry of its range table. The set may be null.
pub fn selected_columns(
    #[cfg_attr(pg_before = "16", expect(unused_variables))] plan: &pg_sys::PlannedStmt,
    entry: &pg_sys::RangeTblEntry,
) -> *mut pg_sys::Bitmapset {
    cfg_select! {
        pg_before = "16" => entry.selectedCols,
        _ => rights_record(plan, entry).map_or(std::ptr::null_mut(), |it| it.selectedCols),
    }
}

/// Whether a statement names a system column.
///
/// # Safety
/// The plan is PostgreSQL's.
pub unsafe fn reads_system_columns(plan: &pg_sys::PlannedStmt) -> bool {
    use crate::pg::backend::pointers;
    let system = 0..-pg_sys::FirstLowInvalidHeapAttributeNumber;
    // SAFETY: as the caller promises.
    unsafe {
        #[cfg(pg_before = "16")]
        let mut uses = pointers::<pg_sys::RangeTblEntry>(plan.rtable);
        #[cfg(not(pg_before = "16"))]
        let mut uses = pointers::<pg_sys::RTEPermissionInfo>(plan.permInfos);
        uses.any(|it| system.contains(&pg_sys::bms_next_member((*it).selectedCols, -1)))
    }
}
