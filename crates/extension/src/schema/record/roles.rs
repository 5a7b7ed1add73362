//! Roles: no clear password reaches the log, and the members keep theirs.

use interlock_changes::keys;
use interlock_changes::schema::Statement;
use interlock_link::SYSTEM_ROLE;
use interlock_writeset::{Claim, Position};
use pgrx::pg_sys::{self, SysCacheIdentifier};

use super::effects::Effects;
use crate::capture::transaction::rights::PUBLIC;
use crate::capture::transaction::{self, rights};
use crate::pg::catalog;
use crate::pg::error::refuse;
use crate::pg::tree::{Tree, all, word};
use crate::schema::claims;
use crate::schema::claims::footprint::{self, Mark};

pub fn options<'a>(tree: Tree) -> Vec<&'a pg_sys::DefElem> {
    let list = (tree.get::<pg_sys::CreateRoleStmt>().map(|it| it.options))
        .or(tree.get::<pg_sys::AlterRoleStmt>().map(|it| it.options));
    list.into_iter().flat_map(all).collect()
}

/// The options of `ALTER ROLE` that matter only when somebody logs in.
const LOGIN_OPTIONS: [&str; 4] = ["canlogin", "connectionlimit", "password", "validUntil"];

/// Whether the statement only sets what counts when a role logs in: its password, say, or its
/// settings. No other schema change can tell whether it has run.
pub fn only_sets_login(tree: Tree) -> bool {
    match tree.tag() {
        pg_sys::NodeTag::T_AlterRoleSetStmt => true,
        pg_sys::NodeTag::T_AlterRoleStmt => {
            options(tree).iter().all(|option| LOGIN_OPTIONS.contains(&word(option.defname)))
        }
        _ => false,
    }
}

/// The role's name, if the statement [only sets its login](only_sets_login). `ALTER ROLE ALL` and
/// `ALTER DATABASE` write the same row, so they count as ordinary schema changes.
pub fn whose_login_it_sets(tree: Tree) -> Option<String> {
    let role = (tree.get::<pg_sys::AlterRoleStmt>().map(|it| it.role))
        .or(tree.get::<pg_sys::AlterRoleSetStmt>().map(|it| it.role));
    let role = role.filter(|role| !role.is_null() && only_sets_login(tree))?;
    // SAFETY: it is the statement's own `RoleSpec`. A missing role is left for PostgreSQL to report.
    let name = unsafe { pg_sys::GetUserNameFromId(pg_sys::get_rolespec_oid(role, true), true) };
    (!name.is_null()).then(|| word(name).to_owned())
}

/// Whether a statement's `RoleSpec` names the role that the members connect as.
pub fn is_system(role: *const pg_sys::RoleSpec) -> bool {
    // SAFETY: it is the statement's own, and has a name if it is of this type.
    unsafe {
        (*role).roletype == pg_sys::RoleSpecType::ROLESPEC_CSTRING
            && word((*role).rolename) == SYSTEM_ROLE
    }
}

/// Refuses a statement that has just left the members unable to connect to their own PostgreSQL,
/// which nobody could then undo. A dump of another cluster's roles may hold such a statement.
pub fn check_system_role(tree: Tree) {
    let renames = tree
        .get::<pg_sys::RenameStmt>()
        .is_some_and(|it| it.renameType == pg_sys::ObjectType::OBJECT_ROLE);
    let sql = c"SELECT rolname FROM pg_roles WHERE rolsuper AND rolcanlogin AND rolreplication";
    if (renames
        || matches!(tree.tag(), pg_sys::NodeTag::T_AlterRoleStmt | pg_sys::NodeTag::T_DropRoleStmt))
        && !catalog::query(sql, &[]).iter().any(|it| it == SYSTEM_ROLE)
    {
        refuse(
            format!("cannot take role \"{SYSTEM_ROLE}\" from the members"),
            "It must keep its name, LOGIN, SUPERUSER and REPLICATION. No client can log in as it.",
        );
    }
}

/// Adds the claims by which an ordinary schema change beats statements that depend on a role.
pub fn claim(tree: Tree, effects: &Effects) {
    use pg_sys::NodeTag::*;
    use pg_sys::ObjectType::{OBJECT_PARAMETER_ACL, OBJECT_ROLE};
    let rename = tree.get::<pg_sys::RenameStmt>().filter(|it| it.renameType == OBJECT_ROLE);
    if let Some(rename) = rename {
        claims::claim_role_name(word(rename.subname));
    }
    let concerns_roles = match tree.tag() {
        T_AlterRoleStmt | T_DropRoleStmt | T_GrantRoleStmt => true,
        // A script may do anything. Anybody can run those below to no effect, and must not be able
        // to hold off a change of password with that.
        T_AlterExtensionStmt => true,
        T_CreateExtensionStmt => effects.places.permanent,
        T_DropOwnedStmt => may_revoke_settings(),
        T_GrantStmt => {
            tree.get::<pg_sys::GrantStmt>().is_some_and(|it| it.objtype == OBJECT_PARAMETER_ACL)
                && may_revoke_settings()
        }
        _ => rename.is_some(),
    };
    if concerns_roles {
        claims::claim_roles();
    }
}

/// Adds the claims by which a statement that has run since `mark` beats those who miss the rights it has taken.
pub fn claim_lost_rights(tree: Tree, effects: &Effects, mark: Mark) {
    let mut losers = losers_of_rights(tree);
    // SAFETY: a transaction is running, and each result is null or a C string.
    let definers =
        effects.definers.iter().map(|&it| unsafe { pg_sys::GetUserNameFromId(it, true) });
    losers.extend(definers.filter(|it| !it.is_null()).map(|it| word(it).to_owned()));
    // Anybody can revoke to no effect.
    if losers.is_empty() || !footprint::alters_replicated(mark) {
        return;
    }
    for role in losers {
        let claim = Claim::exclusive(keys::rights(&role));
        transaction::claim_from(Position::FUTURE, claim, rights::BLAMED_TABLE);
    }
}

/// The roles whose rights, and so their members', a statement may have narrowed. What concerns a table's owner
/// or policies is left out, since it locks that table against all its users.
fn losers_of_rights(tree: Tree) -> Vec<String> {
    use pg_sys::NodeTag::*;
    let everybody = || vec![PUBLIC.to_owned()];
    let unless_cascading = |behavior, grantees| match behavior {
        pg_sys::DropBehavior::DROP_CASCADE => everybody(),
        _ => all::<pg_sys::RoleSpec>(grantees).map(name_for_rights).collect(),
    };
    if let Some(grant) = tree.get::<pg_sys::GrantStmt>() {
        return if grant.is_grant {
            vec![]
        } else {
            unless_cascading(grant.behavior, grant.grantees)
        };
    }
    // A new membership can bring a restrictive policy, or take the place of one that inherits.
    if let Some(grant) = tree.get::<pg_sys::GrantRoleStmt>() {
        return unless_cascading(grant.behavior, grant.grantee_roles);
    }
    if let Some(alter) = tree.get::<pg_sys::AlterRoleStmt>() {
        // `ALTER GROUP` lists members.
        let members = options(tree).into_iter().filter(|it| word(it.defname) == "rolemembers");
        let members = members.flat_map(|it| all::<pg_sys::RoleSpec>(it.arg.cast()));
        // SAFETY: the statement names a role.
        return members.chain([unsafe { &*alter.role }]).map(name_for_rights).collect();
    }
    let renames = |it: &pg_sys::RenameStmt| it.renameType == pg_sys::ObjectType::OBJECT_ROLE;
    match tree.tag() {
        T_AlterOwnerStmt | T_DropOwnedStmt | T_DropRoleStmt | T_ReassignOwnedStmt => everybody(),
        _ if tree.get().is_some_and(renames) => everybody(),
        _ => vec![],
    }
}

fn name_for_rights(role: &pg_sys::RoleSpec) -> String {
    if role.roletype == pg_sys::RoleSpecType::ROLESPEC_PUBLIC {
        return PUBLIC.to_owned();
    }
    // SAFETY: the statement has just found this role.
    match word(unsafe { pg_sys::get_rolespec_name(role) }) {
        // No catalog lists its member.
        "pg_database_owner" => PUBLIC.to_owned(),
        name => name.to_owned(),
    }
}

/// Whether the user could take away a right to set a parameter, which `ALTER ROLE ... SET` may need.
fn may_revoke_settings() -> bool {
    let sql = c"
        SELECT grantee FROM pg_parameter_acl, aclexplode(paracl)
        WHERE is_grantable AND pg_has_role($1[1], grantee, 'USAGE') LIMIT 1";
    // SAFETY: a transaction is running.
    let (is_superuser, user) = unsafe { (pg_sys::superuser(), pg_sys::GetUserId()) };
    is_superuser || !catalog::query(sql, &[user]).is_empty()
}

/// Replaces a password in the statement by the verifier just stored for it. Each member would
/// otherwise draw its own salt. `parsed` is the tree of `statement.text`.
pub fn conceal_password(statement: &mut Statement, parsed: Tree) {
    let options = options(parsed);
    let Some(at) = options.iter().position(|it| word(it.defname) == "password") else { return };
    let start = options[at].location as usize;
    let end = options.get(at + 1).map_or(statement.text.len(), |next| next.location as usize);

    // SAFETY: the statement has just created or altered this role; the column is text.
    let verifier = unsafe {
        let role = match parsed.get::<pg_sys::CreateRoleStmt>() {
            Some(create) => pg_sys::get_role_oid(create.role, false),
            None => {
                pg_sys::get_rolespec_oid((*parsed.0.cast::<pg_sys::AlterRoleStmt>()).role, false)
            }
        };
        let cache = SysCacheIdentifier::AUTHOID;
        catalog::with_row(cache, role, |row| {
            let (column, mut is_null) = (pg_sys::Anum_pg_authid_rolpassword as _, false);
            let value = pg_sys::SysCacheGetAttr(cache as _, row, column, &mut is_null);
            (!is_null).then(|| {
                word(pg_sys::quote_literal_cstr(pg_sys::text_to_cstring(value.cast_mut_ptr())))
            })
        })
    };
    let replacement = format!("PASSWORD {} ", verifier.flatten().unwrap_or("NULL"));
    statement.text.replace_range(start..end, &replacement);
}
