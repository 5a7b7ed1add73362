//! The settings that the member gives its PostgreSQL.

use std::ffi::CString;

use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, PgSqlErrorCode, pg_sys};

use crate::error::fail;

pub static DATABASE: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(None);
pub static MEMBER_ID: GucSetting<i32> = GucSetting::<i32>::new(0);
pub static WRITE_SET_BYTES_MAX: GucSetting<i32> = GucSetting::<i32>::new(256 << 20);
static APPLIER: GucSetting<bool> = GucSetting::<bool>::new(false);

pub fn define() {
    GucRegistry::define_string_guc(
        c"interlock.database",
        c"The database that the group replicates.",
        c"",
        &DATABASE,
        GucContext::Postmaster,
        GucFlags::default(),
    );
    GucRegistry::define_int_guc(
        c"interlock.member_id",
        c"Which member of its group this server belongs to.",
        c"",
        &MEMBER_ID,
        0,
        i32::MAX,
        GucContext::Postmaster,
        GucFlags::default(),
    );
    GucRegistry::define_int_guc(
        c"interlock.write_set_bytes_max",
        c"The most that one transaction may change.",
        c"Every member holds a write set in memory, and pauses other writes while it applies one.",
        &WRITE_SET_BYTES_MAX,
        1 << 10,
        // A batch is one `bytea`, and those end at a gigabyte.
        960 << 20,
        GucContext::Sighup,
        GucFlags::UNIT_BYTE,
    );
    GucRegistry::define_bool_guc(
        c"interlock.applier",
        c"Marks the member's own connections, whose writes are not captured.",
        c"",
        &APPLIER,
        GucContext::SuBackend,
        GucFlags::DISALLOW_IN_FILE,
    );
}

/// Whether this is one of the member's own connections.
pub fn is_applier() -> bool {
    APPLIER.get()
}

/// Whether this backend serves a client, so that what it commits must be certified.
pub fn is_client() -> bool {
    // SAFETY: a plain global.
    unsafe { pg_sys::MyBackendType == pg_sys::BackendType::B_BACKEND && !is_applier() }
}

/// Keeps clients out of the functions meant for the member.
pub fn require_applier(function: &str) {
    if !is_applier() {
        let message = format!("only the member itself may call {function}");
        fail(PgSqlErrorCode::ERRCODE_INSUFFICIENT_PRIVILEGE, message);
    }
}
