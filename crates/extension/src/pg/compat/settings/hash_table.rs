//! The hash table of settings that PostgreSQL has from 16 on.

use std::ffi::{CStr, c_char};

use pgrx::pg_sys::{self, GucSource, config_generic};

use crate::pg::backend::Local;
use crate::pg::compat::private_tables;

/// `GUCHashEntry`, which is private to `guc.c`.
#[repr(C)]
struct Entry {
    name: *const c_char,
    record: *mut config_generic,
}

fn table() -> *mut pg_sys::HTAB {
    static TABLE: Local<Option<*mut pg_sys::HTAB>> = Local::new(None);
    // SAFETY: the table lies under the context of the settings' strings, and lasts as long as the process.
    let table = TABLE.get().or_else(|| unsafe {
        let memory = pg_sys::GetMemoryChunkContext(guc_string(c"").cast());
        private_tables::find(memory, c"GUC hash table")
    });
    TABLE.set(table);
    table.expect("PostgreSQL has a table of settings")
}

/// How many settings there are, placeholders included.
pub fn guc_count() -> usize {
    // SAFETY: it is a hash table.
    unsafe { pg_sys::hash_get_num_entries(table()) as usize }
}

/// The record of every setting, placeholders included. Valid until a setting is next created.
/// PostgreSQL's own list would sort them, which takes too long for every transaction.
pub fn guc_variables() -> impl Iterator<Item = *mut config_generic> {
    // SAFETY: the table has such entries.
    unsafe { private_tables::entries::<Entry>(table()).into_iter().map(|it| (*it).record) }
}

/// The record of one setting.
pub fn find_guc(name: &CStr) -> Option<*mut config_generic> {
    // SAFETY: with these arguments it creates no placeholder, and raises no error.
    let found = unsafe { pg_sys::find_option(name.as_ptr(), false, true, pg_sys::DEBUG5 as _) };
    (!found.is_null()).then_some(found)
}

/// Changes the source that a setting's value counts as coming from, and so what may override it.
pub fn set_guc_source(variable: &mut config_generic, source: GucSource::Type) {
    // SAFETY: these are the steps of `set_guc_source`, which keeps a list of the settings that are
    // not at their defaults. Its head is private, but `data_directory` is always on it.
    unsafe {
        match (variable.source == GucSource::PGC_S_DEFAULT, source == GucSource::PGC_S_DEFAULT) {
            (true, false) => {
                let listed = find_guc(c"data_directory").expect("every version has this setting");
                pg_sys::dlist_insert_after(
                    &raw mut (*listed).nondef_link,
                    &mut variable.nondef_link,
                );
            }
            (false, true) => pg_sys::dlist_delete(&mut variable.nondef_link),
            _ => {}
        }
    }
    variable.source = source;
}

/// Copies a string into memory that PostgreSQL can free as it does a setting's own value.
pub fn guc_string(text: &CStr) -> *mut c_char {
    // SAFETY: `text` is a C string.
    unsafe { pg_sys::guc_strdup(pg_sys::PGERROR as _, text.as_ptr()) }
}

/// Removes and frees placeholders.
///
/// # Safety
/// They have no value, and nothing is iterating over the settings.
pub unsafe fn remove_placeholders(unset: &[*const config_generic]) {
    for &record in unset {
        // SAFETY: a placeholder that is unset is on none of PostgreSQL's lists, and owns nothing but its name.
        unsafe {
            let (key, remove) =
                ((&raw const (*record).name).cast(), pg_sys::HASHACTION::HASH_REMOVE);
            pg_sys::hash_search(table(), key, remove, std::ptr::null_mut());
            pg_sys::guc_free((*record).name.cast_mut().cast());
            pg_sys::guc_free(record.cast_mut().cast());
        }
    }
}
