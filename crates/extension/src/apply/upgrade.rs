//! Brings the extension's SQL objects up to a new format, at its position in the log.

use std::ffi::CString;

use pgrx::pg_sys;

/// Runs a migration in the applier's transaction.
pub fn run(sql: &str) {
    let sql = CString::new(sql).expect("a script holds no NUL");
    // SAFETY: a transaction is running, and the text outlives the call.
    unsafe {
        pg_sys::SPI_connect();
        pg_sys::SPI_execute(sql.as_ptr(), false, 0);
        pg_sys::SPI_finish();
        // What a backend has worked out may depend on the format.
        pg_sys::CacheInvalidateRelcacheAll();
    }
}
