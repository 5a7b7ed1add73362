//! The settings by which PostgreSQL reads the text of a statement.

use std::ffi::CStr;
use std::hash::{DefaultHasher, Hash, Hasher};

use pgrx::pg_sys;

/// PostgreSQL reads a statement's literals by these, each time it analyzes the statement, or computes
/// its constants by them when it plans. It does neither again for a cached one when they change.
pub const OF_ANALYSIS: [&CStr; 12] = [
    c"DateStyle",
    c"IntervalStyle",
    c"TimeZone",
    c"array_nulls",
    c"bytea_output",
    c"extra_float_digits",
    c"lc_monetary",
    c"quote_all_identifiers",
    c"standard_conforming_strings",
    c"timezone_abbreviations",
    c"transform_null_equals",
    c"xmloption",
];

/// Those that change what a statement's text means.
pub const OF_PARSING: [&CStr; 6] = [
    c"backslash_quote",
    c"client_encoding",
    c"role",
    c"search_path",
    c"session_authorization",
    c"standard_conforming_strings",
];

/// A hash of the values by which a statement would be read and rewritten at this very moment.
pub fn present_reading() -> u64 {
    let mut hasher = DefaultHasher::new();
    for name in OF_ANALYSIS.into_iter().chain(OF_PARSING).chain([c"row_security"]) {
        // SAFETY: every version has these settings, and the value is used at once.
        unsafe {
            let value = pg_sys::GetConfigOption(name.as_ptr(), false, false);
            (!value.is_null()).then(|| CStr::from_ptr(value)).hash(&mut hasher);
        }
    }
    hasher.finish()
}

/// Whether the running transaction has set any of the above. A function's `SET` clause does not count.
pub fn has_set_parsing() -> bool {
    let mut records = OF_ANALYSIS.into_iter().chain(OF_PARSING).map(crate::pg::settings::builtin);
    // SAFETY: records live as long as the process, and their stacks until the transaction's cleanup.
    records.any(|record| unsafe {
        std::iter::successors((*record).stack.as_ref(), |it| it.prev.as_ref())
            .any(|it| it.state != pg_sys::GucStackState::GUC_SAVE)
    })
}
