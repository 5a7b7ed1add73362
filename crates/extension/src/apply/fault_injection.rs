//! Makes commits fail in the appliers on purpose, so that an operator can rehearse voiding one.
//!
//! Both settings can only be made in a member's own configuration.

use std::ffi::CString;

use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, PgSqlErrorCode};

use crate::pg::error::fail;

// Either gives a commit that no member can apply, which otherwise takes a bug. They are unset
// because a write to the named table can stop all sales. Set one only in a group that is kept for
// practice or tests. There is no gain to measure, and reading the two unset settings for each table
// of a batch was not measured. See `journal/voiding.md`.
static ERROR_ON: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(None);
static CRASH_ON: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(None);

pub fn define() {
    let define = |name, description, setting| {
        let (context, flags) = (GucContext::Sighup, GucFlags::default());
        GucRegistry::define_string_guc(name, description, c"", setting, context, flags);
    };
    define(c"interlock.rehearse_error_on", c"Appliers fail to write this table.", &ERROR_ON);
    define(c"interlock.rehearse_crash_on", c"Appliers crash on writing this table.", &CRASH_ON);
}

/// Called once in a batch for each table that it writes.
pub fn before_writing(table: &str) {
    let names_it = |name: CString| name.as_bytes() == table.as_bytes();
    if ERROR_ON.get().is_some_and(names_it) {
        let message = format!("rehearsing a failure to write table \"{table}\"");
        fail(PgSqlErrorCode::ERRCODE_INTERNAL_ERROR, message);
    }
    if CRASH_ON.get().is_some_and(names_it) {
        // SAFETY: it ends this process, and the postmaster then ends the others.
        unsafe { libc::raise(libc::SIGKILL) };
    }
}
