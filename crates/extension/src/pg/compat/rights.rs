//! Asks what the current user may do.

use pgrx::pg_sys::{self, AclMode, AclResult, Oid};

/// The right to vacuum, reindex or lock a table that one does not own. There is none before 17.
pub const MAINTAIN: AclMode = cfg_select! {
    pg_before = "17" => 0,
    _ => pg_sys::ACL_MAINTAIN as AclMode,
};

/// The columns of `pg_auth_members` that say whether a member inherits a role's rights, and whether it
/// may become that role. There are none before 16, where a membership always gives the second.
pub const MEMBERSHIP_POWERS: Option<[i16; 2]> = cfg_select! {
    pg_before = "16" => None,
    _ => Some([
        crate::pg::sys::Anum_pg_auth_members_inherit_option,
        crate::pg::sys::Anum_pg_auth_members_set_option,
    ]),
};

/// Where an `aclitem`'s grant options begin. Its bits are twice as many from 16 on.
const OPTIONS_SHIFT: u32 = AclMode::BITS / 2;
const _: () = assert!(pg_sys::N_ACL_RIGHTS <= u16::BITS);

/// The bits of an `aclitem` in a form that all versions share: 16 for rights, and 16 for grant options.
pub fn portable_rights(native: &[u8]) -> [u8; 4] {
    let bits = AclMode::from_ne_bytes(native.try_into().expect("they end the item"));
    (u32::from(bits as u16) | u32::from((bits >> OPTIONS_SHIFT) as u16) << u16::BITS).to_le_bytes()
}

/// The inverse of [`portable_rights`].
pub fn native_rights(portable: [u8; 4]) -> [u8; size_of::<AclMode>()] {
    let bits = u32::from_le_bytes(portable);
    let (rights, options) = (bits as u16, (bits >> u16::BITS) as u16);
    (AclMode::from(rights) | AclMode::from(options) << OPTIONS_SHIFT).to_ne_bytes()
}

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
