//! Keeps a role with `CREATEROLE` from raising itself, and any role from reaching a member's machine.
//!
//! PostgreSQL 15 lets such a role join any other that is no superuser, or set its password. From 16 on it
//! manages only the roles that it has created. 15 does not record that, so here it manages those that can
//! do nothing to the server that it cannot.

use pgrx::PgSqlErrorCode;
use pgrx::pg_sys::panic::ErrorReport;
use pgrx::pg_sys::{self, ObjectType, Oid};

use super::roles::options;
use crate::pg::catalog;
use crate::pg::error::{raise, refuse};
use crate::pg::tree::{Tree, all, c_text, word};

/// Each leads to the member's files, and so to its superuser and to writes that nobody certified.
const MACHINE_ROLES: [&str; 3] =
    ["pg_execute_server_program", "pg_read_server_files", "pg_write_server_files"];

/// Finds a role with power over the server that the first given role can become, and the second cannot.
/// PostgreSQL itself keeps others from managing a superuser.
///
/// A view or a rule lends its owner's right to read. PostgreSQL records no dependency on its own catalogs,
/// so the stored queries are followed instead.
const HIGHER_POWER: &std::ffi::CStr = c"
    SELECT rolname FROM pg_roles r
    WHERE pg_has_role($1[1], oid, 'MEMBER') AND NOT pg_has_role($1[2], oid, 'MEMBER')
      AND (rolsuper OR rolreplication OR rolbypassrls OR starts_with(rolname, 'pg_') OR EXISTS (
          SELECT FROM pg_shdepend d
          WHERE (refclassid, refobjid, deptype) = ('pg_authid'::regclass, r.oid, 'a') AND CASE classid
              WHEN 'pg_class'::regclass THEN objid < 16384 OR EXISTS (
                  WITH RECURSIVE lent(relation, lender) AS (
                      SELECT d.objid, r.oid UNION
                      SELECT named[1]::oid, relowner FROM lent JOIN pg_class c ON c.oid = relation
                      JOIN pg_rewrite ON ev_class = relation,
                      regexp_matches(ev_action::text, ' :relid ([0-9]+)', 'g') named
                      WHERE relation >= 16384 AND NOT has_table_privilege($1[2], relation, 'SELECT')
                        AND has_any_column_privilege(relowner, named[1]::oid, 'SELECT'))
                  SELECT FROM lent JOIN pg_attribute ON attrelid = relation AND attnum > 0
                  WHERE relation < 16384 AND has_column_privilege(lender, relation, attnum, 'SELECT')
                    AND NOT has_column_privilege($1[2], relation, attnum, 'SELECT'))
              WHEN 'pg_proc'::regclass THEN objid < 16384 OR EXISTS (
                  SELECT FROM pg_proc p JOIN pg_roles owner ON owner.oid = proowner
                  WHERE p.oid = d.objid AND owner.rolsuper AND (prosecdef OR prolang IN (12, 13)))
              ELSE classid IN ('pg_parameter_acl'::regclass, 'pg_foreign_data_wrapper'::regclass)
          END))
    ORDER BY rolname LIMIT 1";

/// What a statement does to an existing role.
#[derive(Clone, Copy, PartialEq)]
enum Deed {
    Grant,
    Revoke,
    Alter,
    Drop,
}

pub fn check(tree: Tree) {
    for (deed, role) in deeds(tree).into_iter().filter(|it| it.1 != Oid::INVALID) {
        // SAFETY: a transaction is running, and the role exists.
        let (name, user) =
            unsafe { (word(pg_sys::GetUserNameFromId(role, false)), pg_sys::GetUserId()) };
        if deed == Deed::Grant && MACHINE_ROLES.contains(&name) {
            refuse(
                format!("cannot grant role \"{name}\""),
                "It gives access to one member's machine. Use \\copy to read or write files.",
            );
        }
        // SAFETY: these only look up roles.
        let is_left_to_postgresql = unsafe {
            pg_sys::superuser()
                || pg_sys::superuser_arg(role)
                || !pg_sys::has_createrole_privilege(user)
                || matches!(deed, Deed::Grant | Deed::Revoke)
                    && pg_sys::is_admin_of_role(user, role)
        };
        let power = || match name.starts_with("pg_") {
            true => Some(name.to_owned()),
            false => catalog::query(HIGHER_POWER, &[role, user]).pop(),
        };
        if !is_left_to_postgresql && let Some(power) = power() {
            deny(deed, name, &power);
        }
    }
}

fn deny(deed: Deed, role: &str, power: &str) -> ! {
    let (verb, hint) = match deed {
        Deed::Grant => ("grant", "Use a superuser, or a role that has it WITH ADMIN OPTION."),
        Deed::Revoke => ("revoke", "Use a superuser, or a role that has it WITH ADMIN OPTION."),
        Deed::Alter => ("alter", "Use a superuser."),
        Deed::Drop => ("drop", "Use a superuser."),
    };
    let code = PgSqlErrorCode::ERRCODE_INSUFFICIENT_PRIVILEGE;
    let report =
        ErrorReport::new(code, format!("permission denied to {verb} role \"{role}\""), "interlock");
    let detail =
        format!("CREATEROLE does not cover the rights that role \"{power}\" has over the server.");
    raise(report.set_detail(detail).set_hint(hint))
}

/// A role that does not exist has the invalid OID, and is left for PostgreSQL to report.
fn deeds(tree: Tree) -> Vec<(Deed, Oid)> {
    // SAFETY: the name is a C string.
    let named = |name: &str| unsafe { pg_sys::get_role_oid(c_text(name), true) };
    let specified = |role: &pg_sys::RoleSpec| match role.roletype {
        pg_sys::RoleSpecType::ROLESPEC_PUBLIC => Oid::INVALID,
        // SAFETY: it is the statement's own.
        _ => unsafe { pg_sys::get_rolespec_oid(role, true) },
    };
    let one = |deed, role| Vec::from_iter(Tree::of(role).get().map(|it| (deed, specified(it))));
    if let Some(grant) = tree.get::<pg_sys::GrantRoleStmt>() {
        let deed = if grant.is_grant { Deed::Grant } else { Deed::Revoke };
        let roles = all::<pg_sys::AccessPriv>(grant.granted_roles);
        roles.map(|it| (deed, named(word(it.priv_name)))).collect()
    } else if let Some(alter) = tree.get::<pg_sys::AlterRoleStmt>() {
        // `ALTER GROUP` adds or drops members, and does nothing else.
        match options(tree).iter().any(|it| word(it.defname) == "rolemembers") {
            true => one(if alter.action > 0 { Deed::Grant } else { Deed::Revoke }, alter.role),
            false => one(Deed::Alter, alter.role),
        }
    } else if let Some(set) = tree.get::<pg_sys::AlterRoleSetStmt>() {
        one(Deed::Alter, set.role)
    } else if let Some(drop) = tree.get::<pg_sys::DropRoleStmt>() {
        all(drop.roles).map(|it| (Deed::Drop, specified(it))).collect()
    } else if let Some(rename) = tree.get::<pg_sys::RenameStmt>() {
        let is_of_role = rename.renameType == ObjectType::OBJECT_ROLE;
        Vec::from_iter(is_of_role.then(|| (Deed::Alter, named(word(rename.subname)))))
    } else {
        let joined = options(tree).into_iter().filter(|it| word(it.defname) == "addroleto");
        joined.flat_map(|it| all(it.arg.cast())).map(|it| (Deed::Grant, specified(it))).collect()
    }
}
