//! Brings the extension's SQL objects up to a new format version, at its position in the log.

use std::ffi::CString;

use pgrx::pg_sys;

use crate::pg::catalog::with_settings;

/// Runs the member's script in the applier's transaction.
pub fn run(sql: &str) {
    let sql = CString::new(sql).expect("a script holds no NUL");
    // Users' event triggers must not hear of it, or they could make it fail on every member.
    let settings =
        [("search_path", "pg_catalog, pg_temp"), ("session_replication_role", "replica")];
    // SAFETY: a transaction is running, and the text outlives the call.
    with_settings(&settings, || unsafe {
        pg_sys::SPI_connect();
        pg_sys::SPI_execute(sql.as_ptr(), false, 0);
        pg_sys::SPI_finish();
    });
}
