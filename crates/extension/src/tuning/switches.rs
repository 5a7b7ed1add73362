//! The settings that turn optimizations off. `README.md` says what each one buys and risks.
//!
//! Each is `auto`, `on` or `off`, and `auto` follows `interlock.tuning`. All are fixed when
//! PostgreSQL starts, and members may differ in them.

use std::ffi::{CStr, c_int};

use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_sys};

const AUTO: c_int = 0;
const ON: c_int = 1;
const OFF: c_int = 2;

/// The spellings of those values. A member's configuration gives a boolean as `true` or `false`.
const VALUES: [(&CStr, c_int); 5] =
    [(c"auto", AUTO), (c"on", ON), (c"off", OFF), (c"true", ON), (c"false", OFF)];

/// `interlock.tuning`.
static TUNING: GucSetting<bool> = GucSetting::<bool>::new(true);

/// The setting of one optimization.
pub struct Switch {
    name: &'static CStr,
    description: &'static CStr,
    value: GucSetting<c_int>,
}

impl Switch {
    /// Whether the optimization is to be used.
    pub fn is_on(&self) -> bool {
        match self.value.get() {
            AUTO => TUNING.get(),
            value => value == ON,
        }
    }

    /// Whether the operator has asked for it by name.
    pub fn is_forced(&self) -> bool {
        self.value.get() == ON
    }
}

macro_rules! switches {
    ($($switch:ident $name:literal $description:literal;)*) => {
        $(pub static $switch: Switch = Switch {
            name: $name,
            description: $description,
            value: GucSetting::<c_int>::new(AUTO),
        };)*
        const SWITCHES: &[&Switch] = &[$(&$switch),*];
    };
}

switches! {
    KEEP_EXECUTORS c"interlock.keep_executors"
        c"Keeps a prepared statement's executor from one run to the next.";
    REMAP_CODE c"interlock.remap_code"
        c"Copies PostgreSQL's code to huge pages.";
    COLLAPSE_SHARED_MEMORY c"interlock.collapse_shared_memory"
        c"Has the kernel put PostgreSQL's shared memory on huge pages.";
    EVICT_WAL c"interlock.evict_wal"
        c"Drops finished WAL segments from the kernel's cache.";
    EARLY_WRITEBACK c"interlock.early_writeback"
        c"Starts writing out the pages by which files have grown, ahead of the checkpoint.";
    QUIET_WAL_WRITER c"interlock.quiet_wal_writer"
        c"Keeps commits and rollbacks from waking the WAL writer.";
    BUSY_ROW_HINTS c"interlock.busy_row_hints"
        c"Finds a row that has many old versions without visiting them.";
    PREFER_INDEX_SCANS c"interlock.prefer_index_scans"
        c"Keeps tiny tables, and those with more pages than rows, on index scans.";
    PAUSE_JOBS c"interlock.pause_jobs"
        c"Lets the member pause an index build or a rewrite that slows other commits.";
    SHRINK_DROPPED_FILES c"interlock.shrink_dropped_files"
        c"Frees the space of a large dropped relation a little at a time.";
    PREFETCH c"interlock.prefetch"
        c"Has appliers ask the disk for a batch's pages all at once.";
    APPEND_TO_LEAVES c"interlock.append_to_leaves"
        c"Writes a large transaction's ascending keys to B-tree leaves directly.";
    LOCK_AHEAD c"interlock.lock_ahead"
        c"Fetches a statement's rows ahead, to lock many in one round trip.";
}

/// Defines the settings. Call it in the postmaster, before any of them is read.
pub fn define() {
    GucRegistry::define_bool_guc(
        c"interlock.tuning",
        c"Whether the optimizations that are set to auto are used.",
        c"No answer depends on any of them.",
        &TUNING,
        GucContext::Postmaster,
        GucFlags::default(),
    );
    let entry = |(name, val): (&CStr, c_int)| pg_sys::config_enum_entry {
        name: name.as_ptr(),
        val,
        hidden: name == c"true" || name == c"false",
    };
    let end = pg_sys::config_enum_entry::default();
    let values = Vec::from_iter(VALUES.into_iter().map(entry).chain([end])).leak();
    for switch in SWITCHES {
        // SAFETY: everything passed lives as long as the process.
        unsafe {
            pg_sys::DefineCustomEnumVariable(
                switch.name.as_ptr(),
                switch.description.as_ptr(),
                c"With auto, it follows interlock.tuning.".as_ptr(),
                switch.value.as_ptr(),
                AUTO,
                values.as_ptr(),
                pg_sys::GucContext::PGC_POSTMASTER,
                0,
                None,
                None,
                None,
            );
        }
    }
}
