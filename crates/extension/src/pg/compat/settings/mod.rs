//! The records in which PostgreSQL keeps its settings: in a sorted array on 15, and in a hash table since.

#[cfg_attr(pg_before = "16", path = "array.rs")]
#[cfg_attr(not(pg_before = "16"), path = "hash_table.rs")]
mod records;

use std::ffi::CStr;

#[cfg(pg_before = "17")]
pub use pg_sys::config_group::COMPAT_OPTIONS_CLIENT as COMPAT_OPTIONS_OTHER;
#[cfg(not(pg_before = "17"))]
pub use pg_sys::config_group::COMPAT_OPTIONS_OTHER;
use pgrx::pg_sys::{self, GucAction, GucContext, GucSource, config_group};

pub use self::records::*;

/// Whether a group of settings limits memory, disks or workers, or paces a vacuum.
pub fn is_of_resources(group: config_group::Type) -> bool {
    use config_group::*;
    cfg_select! {
        pg_before = "18" => matches!(group, RESOURCES_MEM..=RESOURCES_ASYNCHRONOUS),
        _ => matches!(group, RESOURCES_MEM..=RESOURCES_WORKER_PROCESSES | VACUUM_COST_DELAY..=VACUUM_FREEZING),
    }
}

/// Makes a placeholder for a custom setting. It only tries a value out, which leaves nothing else.
pub fn add_placeholder(name: &CStr) {
    // SAFETY: the name is copied.
    unsafe {
        pg_sys::set_config_option(
            name.as_ptr(),
            c"".as_ptr(),
            GucContext::PGC_USERSET,
            GucSource::PGC_S_TEST,
            GucAction::GUC_ACTION_SET,
            false,
            pg_sys::DEBUG5 as i32,
            false,
        );
    }
}
