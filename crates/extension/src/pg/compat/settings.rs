//! The records in which PostgreSQL keeps its settings.

use std::ffi::{CStr, c_char};

use pgrx::pg_sys::{self, GucSource, config_generic};

/// The record of every setting, placeholders included, in the order of their names. Loading a library
/// frees the placeholders that it replaces.
pub fn guc_variables() -> Vec<*mut config_generic> {
    // SAFETY: the array has that many records.
    #[cfg(pg_before = "16")]
    unsafe {
        std::slice::from_raw_parts(pg_sys::get_guc_variables(), pg_sys::GetNumConfigOptions() as _)
            .to_vec()
    }
    // SAFETY: the array has that many records, and is ours to free.
    #[cfg(not(pg_before = "16"))]
    unsafe {
        let mut count = 0;
        let array = pg_sys::get_guc_variables(&mut count);
        let variables = std::slice::from_raw_parts(array, count as _).to_vec();
        pg_sys::pfree(array.cast());
        variables
    }
}

/// The record of one setting.
pub fn find_guc(name: &CStr) -> Option<*mut config_generic> {
    // SAFETY: 15 does not export its own search, but sorts the records by name, without regard to case.
    #[cfg(pg_before = "16")]
    unsafe {
        let compare = |&variable: &*mut config_generic| {
            let known = CStr::from_ptr((*variable).name).to_bytes();
            let lower = u8::to_ascii_lowercase;
            known.iter().map(lower).cmp(name.to_bytes().iter().map(lower))
        };
        let count = pg_sys::GetNumConfigOptions() as _;
        let variables = std::slice::from_raw_parts(pg_sys::get_guc_variables(), count);
        variables.binary_search_by(compare).ok().map(|found| variables[found])
    }
    // SAFETY: with these arguments it creates no placeholder, and raises no error.
    #[cfg(not(pg_before = "16"))]
    unsafe {
        Some(pg_sys::find_option(name.as_ptr(), false, true, pg_sys::DEBUG5 as _))
            .filter(|it| !it.is_null())
    }
}

/// Changes the source that a setting's value counts as coming from, and so what may override it.
///
/// # Safety
/// `variable` is one of PostgreSQL's records.
pub unsafe fn set_guc_source(variable: *mut config_generic, source: GucSource::Type) {
    // SAFETY: as the caller promises. These are the steps of `set_guc_source`, which keeps a list of the
    // settings that are not at their defaults. Its head is private, but `data_directory` is always on it.
    unsafe {
        #[cfg(not(pg_before = "16"))]
        match ((*variable).source == GucSource::PGC_S_DEFAULT, source == GucSource::PGC_S_DEFAULT) {
            (true, false) => {
                let listed = crate::pg::settings::builtin(c"data_directory");
                pg_sys::dlist_insert_after(
                    &raw mut (*listed).nondef_link,
                    &raw mut (*variable).nondef_link,
                );
            }
            (false, true) => pg_sys::dlist_delete(&raw mut (*variable).nondef_link),
            _ => {}
        }
        (*variable).source = source;
    }
}

/// Copies a string into memory that PostgreSQL can free as it does a setting's own value.
pub fn guc_string(text: &CStr) -> *mut c_char {
    // SAFETY: `text` is a C string.
    let copy = unsafe {
        cfg_select! {
            pg_before = "16" => libc::strdup(text.as_ptr()),
            _ => pg_sys::guc_strdup(pg_sys::PGERROR as _, text.as_ptr()),
        }
    };
    assert!(!copy.is_null(), "out of memory");
    copy
}
