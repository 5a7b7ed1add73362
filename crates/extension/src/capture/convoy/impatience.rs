//! Ends a follower's waits in PostgreSQL's lock manager as soon as they begin. It holds its predecessors'
//! locks, so a wait could close a cycle that no rider would be in by itself.
//!
//! PostgreSQL's timer gets the shortest time. `lock_timeout` has another variable meanwhile, so a rider
//! neither sees that nor undoes it.

use std::ffi::c_int;

use pgrx::pg_sys;

use crate::pg::settings::builtin;

static mut OWN_TIMEOUT_MS: c_int = 0;

pub fn begin() {
    keep_setting_in(&raw mut OWN_TIMEOUT_MS);
    // SAFETY: a plain global.
    unsafe { pg_sys::LockTimeout = 1 };
}

pub fn end() {
    keep_setting_in(&raw mut pg_sys::LockTimeout);
}

fn keep_setting_in(variable: *mut c_int) {
    // SAFETY: the setting is of this kind. Its record and both variables live as long as the process.
    unsafe {
        let setting = &mut *builtin(c"lock_timeout").cast::<pg_sys::config_int>();
        *variable = *setting.variable;
        setting.variable = variable;
    }
}
