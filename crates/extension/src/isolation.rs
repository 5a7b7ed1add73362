//! Makes every client's transaction run under snapshot isolation.
//!
//! All ways to choose a level, from `BEGIN` to a startup packet, end in one of two settings. So
//! the rule sits in their check hooks, which may change a value or turn it down.

use std::ffi::{c_int, c_void};

use pgrx::pg_guard;
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{self, GucSource};

use crate::backend::Local;
use crate::settings::{builtin, is_client, reject};

const SNAPSHOT_ISOLATION: c_int = pg_sys::XACT_REPEATABLE_READ as c_int;

/// PostgreSQL's own check of `transaction_isolation`.
static CHECK_TIMING: Local<pg_sys::GucEnumCheckHook> = Local::new(None);

pub fn enforce() {
    // SAFETY: these settings are of these kinds, and the postmaster is still starting.
    unsafe {
        let [default, current] = [c"default_transaction_isolation", c"transaction_isolation"]
            .map(|name| &mut *builtin(name).cast::<pg_sys::config_enum>());
        default.check_hook = Some(check_default);
        CHECK_TIMING.set(current.check_hook.replace(check_current));
        for setting in [default, current] {
            setting.boot_val = SNAPSHOT_ISOLATION;
            setting.reset_val = SNAPSHOT_ISOLATION;
            *setting.variable = SNAPSHOT_ISOLATION;
        }
    }
}

pub fn holds() -> bool {
    // SAFETY: a plain global.
    unsafe { pg_sys::XactIsoLevel == SNAPSHOT_ISOLATION }
}

#[pg_guard]
unsafe extern "C-unwind" fn check_default(
    level: *mut c_int,
    _extra: *mut *mut c_void,
    source: GucSource::Type,
) -> bool {
    // Autovacuum and the member itself choose for themselves, but nobody does for a client.
    if !is_client() && source >= GucSource::PGC_S_CLIENT {
        return true;
    }
    // SAFETY: PostgreSQL passes the value being set.
    if unsafe { level.replace(SNAPSHOT_ISOLATION) } == pg_sys::XACT_SERIALIZABLE as c_int {
        return reject(
            c"cannot use isolation level SERIALIZABLE in a group",
            c"Every transaction gets snapshot isolation. Use SELECT ... FOR UPDATE or a constraint against write skew.",
        );
    }
    true
}

#[pg_guard]
unsafe extern "C-unwind" fn check_current(
    level: *mut c_int,
    extra: *mut *mut c_void,
    source: GucSource::Type,
) -> bool {
    // SAFETY: these are the arguments that the hook was called with.
    unsafe {
        pg_guard_ffi_boundary(|| check_default(level, extra, source))
            && CHECK_TIMING
                .get()
                // A value that is only being stored has nothing to do with the running transaction.
                .filter(|_| source != GucSource::PGC_S_TEST)
                .is_none_or(|check| pg_guard_ffi_boundary(|| check(level, extra, source)))
    }
}
