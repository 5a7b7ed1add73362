//! PostgreSQL 15's sorted array of settings.

use std::ffi::{CStr, CString, c_char};

use pgrx::pg_sys::{self, GucSource, config_generic};

fn array() -> &'static [*mut config_generic] {
    // SAFETY: the array has that many records.
    unsafe { std::slice::from_raw_parts(pg_sys::get_guc_variables(), guc_count()) }
}

/// How many settings there are, placeholders included.
pub fn guc_count() -> usize {
    // SAFETY: it only reads a global.
    unsafe { pg_sys::GetNumConfigOptions() as usize }
}

/// The record of every setting, placeholders included. Valid until a setting is next created.
pub fn guc_variables() -> impl Iterator<Item = *mut config_generic> {
    array().iter().copied()
}

/// The record of one setting. PostgreSQL 15 does not export its own search.
pub fn find_guc(name: &CStr) -> Option<*mut config_generic> {
    // SAFETY: the records are sorted by name, without regard to case.
    let compare = |&variable: &*mut config_generic| unsafe {
        let known = CStr::from_ptr((*variable).name).to_bytes();
        let lower = u8::to_ascii_lowercase;
        known.iter().map(lower).cmp(name.to_bytes().iter().map(lower))
    };
    let variables = array();
    variables.binary_search_by(compare).ok().map(|found| variables[found])
}

/// Changes the source that a setting's value counts as coming from, and so what may override it.
pub fn set_guc_source(variable: &mut config_generic, source: GucSource::Type) {
    variable.source = source;
}

/// Copies a string into memory that PostgreSQL can free as it does a setting's own value.
pub fn guc_string(text: &CStr) -> *mut c_char {
    // SAFETY: `text` is a C string.
    let copy = unsafe { libc::strdup(text.as_ptr()) };
    assert!(!copy.is_null(), "out of memory");
    copy
}

/// Removes and frees placeholders. PostgreSQL keeps the array's length to itself. So the array is built
/// anew from the built-in settings, lengthened with stand-ins, and then filled with what is to stay.
///
/// # Safety
/// They have no value, and nothing is iterating over the settings.
pub unsafe fn remove_placeholders(unset: &[*const config_generic]) {
    let kept: Vec<_> = guc_variables().filter(|it| !unset.contains(&it.cast_const())).collect();
    // SAFETY: as the caller promises. Until the array is filled it lacks records, so a failure
    // to allocate must end the process, which a critical section would do to the whole server.
    unsafe {
        let exits_on_error = std::ptr::replace(&raw mut pg_sys::ExitOnAnyError, true);
        pg_sys::build_guc_variables();
        for number in guc_count()..kept.len() {
            super::add_placeholder(
                &CString::new(format!("zz.n{number:08}")).expect("it has no zero byte"),
            );
        }
        assert_eq!(guc_count(), kept.len(), "could not rebuild the settings");
        let stand_ins =
            guc_variables().filter(|&it| (*it).flags & pg_sys::GUC_CUSTOM_PLACEHOLDER as i32 != 0);
        let stand_ins: Vec<_> = stand_ins.map(|it| it.cast_const()).collect();
        std::ptr::copy_nonoverlapping(kept.as_ptr(), pg_sys::get_guc_variables(), kept.len());
        pg_sys::ExitOnAnyError = exits_on_error;
        // A placeholder that is unset owns nothing but its name.
        for &record in unset.iter().chain(&stand_ins) {
            libc::free((*record).name.cast_mut().cast());
            libc::free(record.cast_mut().cast());
        }
    }
}
