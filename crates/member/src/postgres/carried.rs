//! The settings that change what a statement means, and so go with a backup.

use super::settings;
use crate::Config;

/// No database can have this setting, so a restore puts it among its founder's.
pub const PORTABLE_TYPES: &str = "interlock.portable_types";

/// The settings on which a statement's result, or whether it has one, can depend.
const CARRIED: &[&str] = &[
    "array_nulls",
    "backslash_quote",
    "bytea_output",
    "client_encoding",
    "datestyle",
    "default_text_search_config",
    "default_transaction_isolation",
    "extra_float_digits",
    "gin_fuzzy_search_limit",
    "idle_in_transaction_session_timeout",
    "idle_session_timeout",
    "interlock.consistency",
    "interlock.local_ids",
    "interlock.locking",
    "interlock.optimistic",
    "interlock.retries",
    "interlock.trial_patience",
    "interlock.yield_to_locks",
    "intervalstyle",
    "lc_monetary",
    "lc_numeric",
    "lc_time",
    "lock_timeout",
    "quote_all_identifiers",
    "row_security",
    "search_path",
    "standard_conforming_strings",
    "statement_timeout",
    "timezone",
    "timezone_abbreviations",
    "transform_null_equals",
    "xmlbinary",
    "xmloption",
];

/// Those among the member's own, as lines of a settings file.
pub fn lines_of(config: &Config) -> String {
    let own = settings::overrides(config);
    let libraries = own.get("shared_preload_libraries").map(String::as_str);
    let carried =
        own.iter().filter(|(name, _)| is_carried(name, libraries) || *name == PORTABLE_TYPES);
    carried.map(|(name, value)| settings::line(name, value)).collect()
}

/// Whether a setting is one of [`CARRIED`], or an application's own. That has a dot in its name, as
/// have those of `libraries`, which a database cannot set.
pub fn is_carried(name: &str, libraries: Option<&str>) -> bool {
    let is_of_library = |prefix| {
        let mut libraries = libraries.unwrap_or_default().split([',', '/', '"', ' ']);
        prefix == "interlock" || libraries.any(|it| it.trim_start_matches("pg_") == prefix)
    };
    let prefix = name.split_once('.').map(|(prefix, _)| prefix.trim_start_matches("pg_"));
    CARRIED.contains(&name) || prefix.is_some_and(|it| !is_of_library(it))
}
