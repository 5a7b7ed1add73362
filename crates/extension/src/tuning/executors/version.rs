//! Turns kept executors off on a release of PostgreSQL that is newer than any we have checked.
//!
//! `nodes.rs` resets each node's fields by hand. A minor release can add one, and no compiler
//! would notice, since the library need not be built again.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_sys};

use crate::pg::backend::Local;
use crate::pg::compat::EXECUTOR_CHECKED_UP_TO;
use crate::pg::settings::builtin;
use crate::pg::shared_memory::SharedMemory;
use crate::tuning::switches::KEEP_EXECUTORS;

/// `interlock.keep_executors_up_to`.
static VERSION_MAX: GucSetting<i32> = GucSetting::<i32>::new(EXECUTOR_CHECKED_UP_TO);

/// The running server's version, if that is what keeps executors from being kept.
static TOO_NEW: Local<Option<i32>> = Local::new(None);

// SAFETY: zeroes are `false`.
static HAS_LOGGED: SharedMemory<AtomicBool> =
    unsafe { SharedMemory::zeroed(c"interlock version notice") };

/// Defines the setting, and compares it with the running server. Call it in the postmaster.
pub fn define() {
    GucRegistry::define_int_guc(
        c"interlock.keep_executors_up_to",
        c"The newest server_version_num on which interlock.keep_executors = auto keeps executors.",
        c"",
        &VERSION_MAX,
        0,
        i32::MAX,
        GucContext::Postmaster,
        GucFlags::default(),
    );
    // SAFETY: the setting is an integer, and never changes.
    let version =
        unsafe { *(*builtin(c"server_version_num").cast::<pg_sys::config_int>()).variable };
    if version > VERSION_MAX.get() && !KEEP_EXECUTORS.is_forced() {
        TOO_NEW.set(Some(version));
    }
}

/// Asks for this module's shared memory.
pub fn request_memory() {
    HAS_LOGGED.request();
}

/// Creates this module's shared memory.
pub fn attach_memory() {
    HAS_LOGGED.attach();
}

/// Whether executors are kept. If only the version forbids it, the first backend to ask logs that.
/// The postmaster cannot, since the member does not pass on what it says while it starts.
pub fn is_enabled() -> bool {
    if !KEEP_EXECUTORS.is_on() {
        return false;
    }
    let Some(version) = TOO_NEW.get() else { return true };
    let has_logged = HAS_LOGGED.get();
    if !has_logged.load(Relaxed) && !has_logged.swap(true, Relaxed) {
        pgrx::log!(
            "executors are not kept, because PostgreSQL {version} is newer than \
             interlock.keep_executors_up_to ({}); set interlock.keep_executors = on to keep them",
            VERSION_MAX.get()
        );
    }
    false
}
