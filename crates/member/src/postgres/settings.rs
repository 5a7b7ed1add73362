//! The `postgresql.conf` and `pg_hba.conf` that a member writes at each start.

use std::collections::BTreeMap;

use interlock_link::SYSTEM_ROLE;
use toml::Value;

use super::PORT;
use super::checkpoints::Checkpoints;
use super::installation::Installation;
use crate::config::{Config, Size, Sizing};
use crate::storage::data_dir::{DataDir, ETC, LIB, RUN};

/// What the promises rest on, and so cannot be overridden.
const FIXED: &[(&str, &str)] = &[
    // Only the gateway may reach it.
    ("listen_addresses", ""),
    ("unix_socket_permissions", "0700"),
    // The log is trimmed to what PostgreSQL says it has flushed.
    ("fsync", "on"),
    ("full_page_writes", "on"),
    // A crash forgets asynchronous commits, so the member must be the one to restart it.
    ("restart_after_crash", "off"),
    ("default_transaction_isolation", "repeatable read"),
    // The extension finds uncaptured writes by these counts.
    ("track_counts", "on"),
    ("max_prepared_transactions", "0"),
    // State transfer is a base backup.
    ("wal_level", "replica"),
    // A database that was received recovers as from an archive, with all its WAL at hand.
    ("restore_command", "false"),
    ("recovery_target_timeline", "current"),
    ("hot_standby", "off"),
    ("max_wal_senders", "10"),
    ("max_replication_slots", "10"),
    // The member reads PostgreSQL's output; see `output.rs`.
    ("log_destination", "stderr"),
    ("logging_collector", "off"),
    ("log_min_messages", "warning"),
    ("log_error_verbosity", "terse"),
    ("lc_messages", "C"),
];

/// Fixed too, with values that depend on the member, or at PostgreSQL's default.
const RESERVED: &[&str] = &[
    "log_line_prefix",
    "port",
    "unix_socket_directories",
    "data_directory",
    "config_file",
    "hba_file",
    "ident_file",
    "dynamic_library_path",
    "synchronous_standby_names",
    "include",
    "include_dir",
    "include_if_exists",
    "interlock.applier",
    "interlock.database",
    "interlock.member_id",
    "interlock.threshold_halvings",
    "interlock.write_set_max",
];

/// The names under `interlock.` that one member may have its own value for. PostgreSQL ignores a misspelt one.
const OF_THE_EXTENSION: &[&str] = &[
    "consistency",
    "listener_lag_max",
    "load_balance",
    "local_ids",
    "optimistic",
    "portable_types",
    "rehearse_convoys",
    "rehearse_crash_on",
    "rehearse_error_on",
    "rehearse_lost_table_locks",
    "retries",
    "trial_patience",
    "yield_to_locks",
];

/// The member's own sections. A line that is added at the end of the file lands among PostgreSQL's
/// settings, where any name with a dot would be accepted and do nothing.
const SECTIONS: &[&str] =
    &["machine", "clients", "peers", "http", "replication", "archive", "postgres"];

const DEFAULTS: &[(&str, &str)] = &[
    // The log is the durable copy.
    ("synchronous_commit", "off"),
    // No commit waits for the WAL, so filling a segment ahead would only write it twice. It is
    // flushed in small pieces, because the log's flushes queue behind each.
    ("wal_init_zero", "off"),
    ("wal_writer_delay", "50ms"),
    // What initdb would write, but the same on every machine.
    ("timezone", "UTC"),
    ("datestyle", "iso, mdy"),
    ("default_text_search_config", "pg_catalog.english"),
    // Compiling takes longer than a whole transaction here.
    ("jit", "off"),
    ("update_process_title", "off"),
    // Files in the data directory, which unlike /dev/shm cannot outlive it.
    ("dynamic_shared_memory_type", "mmap"),
    // Statements may hold passwords and row data.
    ("log_min_error_statement", "panic"),
    ("log_checkpoints", "off"),
    ("log_autovacuum_min_duration", "-1"),
    ("checkpoint_warning", "0"),
    // Every write leaves a tentative row behind as well as the applied one.
    ("autovacuum_vacuum_scale_factor", "0.05"),
    // Only twice the default, since the log's flushes queue behind the pages that it writes.
    ("autovacuum_vacuum_cost_limit", "400"),
    // The default would force a pass over every table each few hours at full load.
    ("autovacuum_freeze_max_age", "1000000000"),
    // One batch holds the locks of many transactions.
    ("max_locks_per_transaction", "256"),
];

const FIRST_LINE: &str = "# Interlock's settings begin here.\n";
const LAST_LINE: &str = "# Interlock's settings end here.\n";

/// From this format on, each file of settings that a member writes has those two lines.
const FORMAT_WITH_FRAMES: u32 = 11;

/// The member's own connections beside the pools and the appliers, with a worker for each job.
const SPARE_CONNECTIONS: usize = 64;

/// The background writer would stop at 500 pages a second, and leave the rest to appliers and clients.
const EAGER_WRITER: &[(&str, &str)] = &[
    ("bgwriter_delay", "10ms"),
    ("bgwriter_lru_maxpages", "1000"),
    ("bgwriter_lru_multiplier", "4"),
];

/// Why an override cannot be accepted, if it cannot.
pub fn objection(name: &str, value: &Value) -> Option<String> {
    let plain = |letter: char| letter.is_ascii_alphanumeric() || "._".contains(letter);
    let mut taken = FIXED.iter().map(|(name, _)| name).chain(RESERVED);
    let prefix = name.split('.').next().unwrap_or_default().to_ascii_lowercase();
    let is_named = |own: &&str| name.eq_ignore_ascii_case(&format!("interlock.{own}"));
    let objection = if SECTIONS.contains(&prefix.as_str()) {
        &format!("is no setting of PostgreSQL's; move it up into the section [{prefix}]")
    } else if name.is_empty() || !name.chars().all(plain) {
        "is not the name of a setting"
    } else if taken.any(|taken| taken.eq_ignore_ascii_case(name)) {
        "cannot be changed, because the member depends on it"
    } else if value.is_table() || value.is_array() {
        "must be a string, a number or a boolean (quote a name that has a dot in it)"
    } else if name.eq_ignore_ascii_case("interlock.locking") {
        "cannot be set for one member; use ALTER DATABASE ... SET interlock.locking"
    } else if prefix == "interlock" && !OF_THE_EXTENSION.iter().any(is_named) {
        "is no setting of Interlock's"
    } else {
        return None;
    };
    Some(format!("postgres.settings.{name} {objection}"))
}

/// Whether a member gives PostgreSQL this value without being told to.
pub fn is_built_in(name: &str, value: &str) -> bool {
    FIXED.iter().chain(DEFAULTS).any(|&it| it == (name, value))
}

pub fn postgresql_conf(config: &Config, dir: &DataDir, installation: &Installation) -> String {
    let sizing = Sizing::of(config);
    let Sizing { is_dedicated, memory, appliers, backends_max, loops, .. } = sizing;
    let pooled = backends_max + loops * interlock_gateway::RESERVED_BACKENDS;
    let share = |divisor: u64, least_mb: u64, most_mb: u64| {
        Size::megabytes(((memory.0 >> 20) / divisor).clamp(least_mb, most_mb)).to_string()
    };
    let path = |name: &str| dir.shared_path(name).display().to_string();
    let stagger = config.id.0 % 5;
    let checkpoints = Checkpoints::of(&sizing, Size(dir.free_database_bytes()), stagger);
    let derived = [
        ("cluster_name", format!("interlock-{}", config.id)),
        ("port", PORT.to_string()),
        ("unix_socket_directories", path(RUN)),
        ("hba_file", format!("{}/pg_hba.conf", path(ETC))),
        ("ident_file", "/dev/null".to_owned()),
        ("dynamic_library_path", format!("{}:$libdir", path(LIB))),
        ("interlock.database", config.database.clone()),
        ("interlock.member_id", config.id.to_string()),
        ("interlock.write_set_max", (config.replication.write_set_max.0 >> 10).to_string()),
        (
            "interlock.threshold_halvings",
            config.replication.threshold_halvings.unwrap_or(0).to_string(),
        ),
        ("max_connections", (pooled + appliers + SPARE_CONNECTIONS).to_string()),
        ("shared_buffers", sizing.buffers().to_string()),
        (
            "effective_cache_size",
            Size::megabytes((memory.0 >> 21).max(32)).max(sizing.buffers()).to_string(),
        ),
        ("maintenance_work_mem", share(32, 16, 1024)),
        ("wal_buffers", share(128, 1, 64)),
        // Just after a checkpoint begins, nearly every write logs a whole page.
        ("wal_compression", if installation.has_lz4() { "lz4" } else { "off" }.to_owned()),
        // Members write the same WAL, so with equal settings they would all checkpoint at once,
        // and vacuum at once. One at a time, the others make up for it.
        ("autovacuum_naptime", format!("{}s", 60 + 7 * stagger)),
        ("checkpoint_timeout", format!("{}s", checkpoints.seconds)),
        ("checkpoint_completion_target", format!("{:.2}", checkpoints.completion)),
        // It is not adjusted later, since each reload makes autovacuum begin its nap again.
        ("max_wal_size", checkpoints.wal_max.to_string()),
    ];
    let writer = EAGER_WRITER.iter().filter(|_| is_dedicated);
    let listed =
        FIXED.iter().chain(DEFAULTS).chain(writer).map(|&(name, value)| (name, value.to_owned()));
    let mut settings: BTreeMap<String, String> =
        listed.chain(derived).map(|(name, value)| (name.to_owned(), value)).collect();
    if installation.major >= 18 {
        // A backend must do its own reads, to tell whether its rows came from the disk.
        settings.insert("io_method".to_owned(), "sync".to_owned());
    }
    if is_preloaded(config, "pg_cron") {
        settings.insert("cron.database_name".to_owned(), config.database.clone());
    }
    settings.extend(overrides(config));
    if config.archive.is_some() {
        // PostgreSQL then keeps its WAL until the member has archived it.
        let own = [("archive_mode", "on"), ("archive_command", ""), ("archive_library", "")];
        settings.extend(own.map(|(name, value)| (name.to_owned(), value.to_owned())));
    }
    let libraries = settings.entry("shared_preload_libraries".to_owned()).or_default();
    *libraries = format!("interlock,{libraries}").trim_end_matches(',').to_owned();

    let mut text = "# Rewritten at each start. Use [postgres.settings] instead.\n".to_owned();
    text.extend(settings.iter().map(|(name, value)| line(name, value)));
    framed(&text)
}

/// Puts a first and a last line around a file of settings, by which a copy shows whether it has all of it.
pub fn framed(lines: &str) -> String {
    format!("{FIRST_LINE}{lines}{LAST_LINE}")
}

/// Whether a file that a member has written for a database in this `format` lacks its end.
pub fn is_cut_short(text: &str, format: Option<u32>) -> bool {
    (text.starts_with(FIRST_LINE) || format >= Some(FORMAT_WITH_FRAMES))
        && !text.contains(LAST_LINE)
}

/// The operator's own settings, by their names in lower case.
pub fn overrides(config: &Config) -> BTreeMap<String, String> {
    let text = |value: &Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    let settings = config.postgres.settings.iter();
    settings.map(|(name, value)| (name.to_ascii_lowercase(), text(value))).collect()
}

/// Whether the operator's settings preload this library.
pub fn is_preloaded(config: &Config, library: &str) -> bool {
    let list = overrides(config).remove("shared_preload_libraries").unwrap_or_default();
    list.split([',', ' ', '"', '/', '.']).any(|word| word == library)
}

/// One line of a settings file.
pub fn line(name: &str, value: &str) -> String {
    let value = value.replace('\\', "\\\\").replace('\'', "''").replace('\n', "\\n");
    format!("{name} = '{value}'\n")
}

/// The gateway has authenticated whoever it connects as, and nobody else can reach the socket.
pub fn pg_hba_conf() -> String {
    format!("local all all trust\nlocal replication {SYSTEM_ROLE} trust\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_takes_only_those_settings_of_the_extension_that_are_its_own_to_choose() {
        let objection = |name| objection(name, &Value::Boolean(true)).unwrap_or_default();
        assert!(objection("Interlock.Locking").contains("ALTER DATABASE"));
        assert!(objection("interlock.optimstic").contains("is no setting"));
        assert!(objection("interlock.login_role").contains("is no setting"));
        assert_eq!(objection("Interlock.Optimistic"), "");
    }
}
