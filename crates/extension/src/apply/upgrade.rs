//! Brings the extension's SQL objects up to a new format, at its position in the log.

use std::ffi::{CStr, CString};

use interlock_link::FIRST_ROLE;
use pgrx::pg_sys;

/// Runs a migration in the applier's transaction.
pub fn run(sql: &str) {
    crate::schema::replay::at_commit::note_change();
    // SAFETY: a transaction is running, and that role cannot be dropped.
    let first_role = unsafe {
        let name = pg_sys::GetUserNameFromId(pg_sys::BOOTSTRAP_SUPERUSERID.into(), false);
        CStr::from_ptr(pg_sys::quote_identifier(name)).to_string_lossy()
    };
    let sql = CString::new(sql.replace(FIRST_ROLE, &first_role)).expect("a script holds no NUL");
    // SAFETY: a transaction is running, and the text outlives the call.
    unsafe {
        pg_sys::SPI_connect();
        pg_sys::SPI_execute(sql.as_ptr(), false, 0);
        pg_sys::SPI_finish();
    }
}
