//! `interlock.hba`, the setting that holds the group's rules for logins.
//!
//! The gateway reads it from what `ALTER ROLE ALL SET` has stored, which only a superuser can
//! change and every member has. Anywhere else it would silently do nothing, so that is an error.

use std::ffi::{CStr, c_char, c_void};

use interlock_link::hba::{HBA_SETTING, HbaRules};
use pgrx::PgSqlErrorCode::{ERRCODE_CANT_CHANGE_RUNTIME_PARAM, ERRCODE_INVALID_PARAMETER_VALUE};
use pgrx::pg_guard;
use pgrx::pg_sys::{self, GucSource};

use super::identity::reject;
use crate::pg::backend::text;
use crate::pg::error::fail;
use crate::pg::tree::c_text;
use crate::pg::utility::Utility;
use crate::schema::replay::settings::stored_by;

pub const NAME: &CStr = c"interlock.hba";

const MISPLACED: &CStr = c"interlock.hba can be set only with ALTER ROLE ALL SET";

static mut VALUE: *mut c_char = std::ptr::null_mut();

/// Defines the setting. Call it in the postmaster.
pub fn define() {
    let flags = pg_sys::GUC_DISALLOW_IN_FILE
        | (pg_sys::GUC_NO_SHOW_ALL | pg_sys::GUC_NOT_IN_SAMPLE)
        | pg_sys::GUC_NO_RESET_ALL;
    // SAFETY: everything passed lives as long as the process.
    unsafe {
        pg_sys::DefineCustomStringVariable(
            NAME.as_ptr(),
            c"Which roles may log in from which addresses, as in pg_hba.conf.".as_ptr(),
            std::ptr::null(),
            &raw mut VALUE,
            c"".as_ptr(),
            pg_sys::GucContext::PGC_SUSET,
            flags as _,
            Some(check),
            None,
            None,
        );
    }
}

/// Checks rules that are about to be stored, and refuses them from any other source.
///
/// # Safety
/// As for a setting's check hook.
#[pg_guard]
unsafe extern "C-unwind" fn check(
    value: *mut *mut c_char,
    _extra: *mut *mut c_void,
    source: GucSource::Type,
) -> bool {
    match source {
        GucSource::PGC_S_DEFAULT | GucSource::PGC_S_GLOBAL => true,
        // SAFETY: PostgreSQL passes the value being set. The message outlives the hook's caller.
        GucSource::PGC_S_TEST => unsafe {
            let rules = if (*value).is_null() { "" } else { text(*value) };
            HbaRules::parse(rules).err().is_none_or(|error| {
                let message = c_text(&format!("invalid {HBA_SETTING}: {error}"));
                reject(ERRCODE_INVALID_PARAMETER_VALUE, CStr::from_ptr(message))
            })
        },
        _ => reject(ERRCODE_CANT_CHANGE_RUNTIME_PARAM, MISPLACED),
    }
}

/// Refuses to store the rules with one role, a database or a function.
pub fn before_utility(utility: &Utility) {
    let tree = utility.tree();
    let is_for_all = |it: &pg_sys::AlterRoleSetStmt| it.role.is_null() && it.database.is_null();
    let stored = stored_by(tree);
    let mut names = stored.iter().filter(|it| !it.name.is_null()).map(|it| it.name());
    if names.any(|name| name.eq_ignore_ascii_case(HBA_SETTING))
        && !tree.get::<pg_sys::AlterRoleSetStmt>().is_some_and(|it| is_for_all(&it))
    {
        fail(ERRCODE_CANT_CHANGE_RUNTIME_PARAM, MISPLACED.to_string_lossy());
    }
}
