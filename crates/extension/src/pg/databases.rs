//! Tells the group's database from the maintenance databases, `postgres` and `template1`.
//!
//! Appliers work only in the group's database, so a session in another may change only what all
//! databases share: roles, and the owners, rights and settings of databases. Since it can create
//! nothing else, it finds no row or sequence that it could write.

use pgrx::pg_sys;

use super::backend::Local;
use super::error::refuse;
use super::settings::DATABASE;

/// Whether this backend is connected to a maintenance database.
pub fn is_maintenance() -> bool {
    static KNOWN: Local<Option<bool>> = Local::new(None);
    KNOWN.get().unwrap_or_else(|| {
        // SAFETY: a transaction is running, and the name is a C string.
        let is_other = DATABASE.get().is_some_and(|own| unsafe {
            pg_sys::get_database_oid(own.as_ptr(), true) != pg_sys::MyDatabaseId
        });
        KNOWN.set(Some(is_other));
        is_other
    })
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
