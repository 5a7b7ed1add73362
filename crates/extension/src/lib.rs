//! The part of Interlock that runs inside PostgreSQL.
//!
//! In a client's backend it captures what a transaction does, and at commit hands that to the
//! member and rolls back. In an applier it writes certified changes. The invariant: only an
//! applier commits replicated data. Any other commit that changed some is handed off or refused.
//!
//! The modules are layers, and import only from those below. `README.md` has the map.

mod apply;
mod capture;
mod data;
mod hooks;
mod locks;
mod pg;
mod schema;
mod sequences;
mod session;
mod tuning;

// `#[pg_guard]` on an `extern` block looks for this module at the root of the crate.
use pgrx::pg_sys::ffi;
use pgrx::{pg_guard, pg_sys};

use crate::data::{table, values};
use crate::pg::{isolation, settings};

pgrx::pg_module_magic!();

/// Exported, so that the linker keeps its text in the file.
#[unsafe(no_mangle)]
pub static INTERLOCK_RELEASE: &str = interlock_link::RELEASE_MARK;

/// Defines the settings and installs the hooks, in the postmaster. Every backend inherits them.
#[pg_guard]
pub extern "C-unwind" fn _PG_init() {
    // SAFETY: a plain global, and PostgreSQL has one thread.
    if unsafe { !pg_sys::process_shared_preload_libraries_in_progress } {
        pgrx::error!("interlock must be loaded through shared_preload_libraries");
    }
    pg::compat::check_lexer();
    settings::define();
    apply::fault_injection::define();
    session::define();
    settings::protect_builtins();
    isolation::enforce();
    table::insert_guard::install();
    locks::heap::install();
    locks::barrier::install();
    values::dropped::install();
    table::watch_catalog();
    schema::online::worker::register();
    tuning::install();
    // SAFETY: the name is copied. A misspelled setting is now an error, not a silent placeholder.
    unsafe { pg_sys::MarkGUCPrefixReserved(c"interlock".as_ptr()) };
    hooks::install();
}
