//! All that differs between PostgreSQL 15 and 18. Only 15 has been built and tested.

use pgrx::pg_sys;

/// Sleeps until `socket` is ready for `event` or the latch is set, then serves interrupts.
pub fn wait_for_socket(socket: i32, event: u32) {
    let events = event | pg_sys::WL_LATCH_SET | pg_sys::WL_EXIT_ON_PM_DEATH;
    // SAFETY: every backend has a latch.
    unsafe {
        pg_sys::WaitLatchOrSocket(
            pg_sys::MyLatch,
            events as _,
            socket,
            -1,
            pg_sys::PG_WAIT_EXTENSION,
        );
        pg_sys::ResetLatch(pg_sys::MyLatch);
    }
    pgrx::check_for_interrupts!();
}

/// The record of every setting, placeholders included. Valid until a setting is next created.
pub fn guc_variables() -> &'static [*mut pg_sys::config_generic] {
    // SAFETY: PostgreSQL 15 hands out its own array. Later versions allocate a copy in the
    // current memory context.
    unsafe {
        #[cfg(feature = "pg15")]
        let (variables, count) = (pg_sys::get_guc_variables(), pg_sys::GetNumConfigOptions());
        #[cfg(not(feature = "pg15"))]
        let (variables, count) = {
            let mut count = 0;
            (pg_sys::get_guc_variables(&mut count), count)
        };
        std::slice::from_raw_parts(variables, count as usize)
    }
}

/// The record of one setting. PostgreSQL 15 does not export its own search.
pub fn find_guc(name: &std::ffi::CStr) -> Option<*mut pg_sys::config_generic> {
    // SAFETY: the records are sorted by name, without regard to case.
    let compare = |&variable: &*mut pg_sys::config_generic| unsafe {
        let known = std::ffi::CStr::from_ptr((*variable).name).to_bytes();
        let lower = u8::to_ascii_lowercase;
        known.iter().map(lower).cmp(name.to_bytes().iter().map(lower))
    };
    let variables = guc_variables();
    variables.binary_search_by(compare).ok().map(|found| variables[found])
}
