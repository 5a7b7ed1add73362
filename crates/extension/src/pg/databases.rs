//! Tells the group's database from the maintenance databases, `postgres` and `template1`.
//!
//! Appliers work only in the group's database, so a session in another may change only what all
//! databases share: roles, and the owners, rights and settings of databases. Since it can create
//! nothing else, it finds no row or sequence that it could write.

use pgrx::pg_sys::{self, Oid};

use super::backend::Local;
use super::error::{fail, refuse};
use super::settings::DATABASE;

/// The OID of the group's database. A transaction must be running.
pub fn own() -> Oid {
    static KNOWN: Local<Option<Oid>> = Local::new(None);
    KNOWN.get().unwrap_or_else(|| {
        // SAFETY: a transaction is running, and the name is a C string.
        let own = unsafe {
            let named = DATABASE.get().map(|name| pg_sys::get_database_oid(name.as_ptr(), true));
            named.unwrap_or(pg_sys::MyDatabaseId)
        };
        KNOWN.set(Some(own));
        own
    })
}

/// Whether this backend is connected to a maintenance database.
pub fn is_maintenance() -> bool {
    // SAFETY: a plain global.
    own() != unsafe { pg_sys::MyDatabaseId }
}

/// Refuses `what` if this backend is connected to a maintenance database.
pub fn refuse_in_maintenance(what: &str) {
    if is_maintenance() {
        let own = DATABASE.get().unwrap_or_default();
        refuse(
            format!("cannot run {what} in a maintenance database"),
            format!("Connect to \"{}\", which holds the group's data.", own.to_string_lossy()),
        );
    }
}

/// Fails unless the client could have logged in to the group's database, to which advisory locks belong.
pub fn require_access_to_own() {
    let sql = c"SELECT $1[1] WHERE has_database_privilege($1[1], $1[2], 'CONNECT')";
    // SAFETY: a backend knows its login role.
    let ids = || [unsafe { pg_sys::GetAuthenticatedUserId() }, own()];
    if is_maintenance() && super::catalog::query_oids(sql, &ids()).is_empty() {
        let name = DATABASE.get().unwrap_or_default();
        let message = format!("permission denied for database {}", name.to_string_lossy());
        fail(pgrx::PgSqlErrorCode::ERRCODE_INSUFFICIENT_PRIVILEGE, message);
    }
}
