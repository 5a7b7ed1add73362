//! Keeps the names of one client's custom settings from the next.
//!
//! PostgreSQL makes a placeholder for a custom setting when it is first set, and never removes it. So
//! `current_setting('app.x', true)` would be `''` or null according to who had the backend before.
//! The names therefore travel with the session, and each transaction starts with exactly those.

use std::collections::BTreeSet;
use std::ffi::{CStr, CString};
use std::ptr;

use pgrx::pg_sys::{self, GucSource, config_generic};

use super::BACKEND;
use crate::pg::backend::Local;
use crate::pg::compat;

/// Whether the running transaction has yet to look.
static IS_DUE: Local<bool> = Local::new(false);

/// How many settings, and how many placeholders, there were when it had looked.
static COUNTS: Local<Option<(usize, usize)>> = Local::new(None);

/// Whether the running transaction has made a placeholder, which no rollback takes back.
pub fn are_new() -> bool {
    COUNTS
        .get()
        .is_some_and(|(all, custom)| all != compat::guc_count() && custom != placeholders().count())
}

/// The running transaction installs another session, so what it makes says nothing about that one.
pub fn before_install() {
    COUNTS.set(None);
}

/// The placeholders that this backend has now.
pub fn names() -> BTreeSet<CString> {
    placeholders().map(|it| name_of(it).to_owned()).collect()
}

pub fn after_transaction() {
    IS_DUE.set(true);
    COUNTS.set(None);
}

/// Must come before the transaction reads or changes any setting. The last one's end is too early,
/// since PostgreSQL restores settings only after our callbacks.
pub fn before_use() {
    if !IS_DUE.with(std::mem::take) {
        return;
    }
    let known = BACKEND.with(|it| it.settings.as_ref().map(|it| it.placeholders.clone()));
    let Some(known) = known else { return };
    let is_foreign = |it: &&config_generic| {
        let is_unset = it.source == GucSource::PGC_S_DEFAULT && it.stack.is_null();
        is_unset && !known.contains(name_of(it))
    };
    let foreign: Vec<_> = placeholders().filter(is_foreign).map(ptr::from_ref).collect();
    if !foreign.is_empty() {
        // SAFETY: they are unset, and no record is borrowed.
        unsafe { compat::remove_placeholders(&foreign) };
    }
    add_missing(&known);
    COUNTS.set(Some((compat::guc_count(), placeholders().count())));
}

/// Unlike a removal, this cannot wait for a statement. PostgreSQL looks up the name of a `SHOW` before any hook.
pub fn add_missing(names: &BTreeSet<CString>) {
    let missing = names.iter().filter(|name| compat::find_guc(name).is_none());
    missing.for_each(|name| compat::add_placeholder(name));
}

fn placeholders() -> impl Iterator<Item = &'static config_generic> {
    // SAFETY: only `before_use` frees a record, and not while one is borrowed.
    let records = compat::guc_variables().map(|record| unsafe { &*record });
    records.filter(|it| it.flags & pg_sys::GUC_CUSTOM_PLACEHOLDER as i32 != 0)
}

fn name_of(record: &config_generic) -> &CStr {
    // SAFETY: every record has a name.
    unsafe { CStr::from_ptr(record.name) }
}
