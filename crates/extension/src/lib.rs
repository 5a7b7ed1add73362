//! The part of Interlock that runs inside PostgreSQL.
//!
//! In a client's backend it captures what a transaction does, and at commit hands that to the
//! member and rolls back. In an applier it writes certified changes. The invariant: only an
//! applier commits replicated data. Any other commit that changed some is handed off or refused.

mod apply;
mod backend;
mod busy_rows;
mod checkpoints;
mod compat;
mod constant;
mod convoy;
mod deadline;
mod digest;
mod error;
mod executors;
mod hand_offs;
mod hooks;
mod isolation;
mod keys;
mod last_change;
mod link;
mod locks;
mod memory;
mod pacing;
mod passage;
mod position;
mod rewrites;
mod rows;
mod sandbox;
mod schema;
mod sequences;
mod session;
mod settings;
mod small_tables;
mod table;
mod transaction;
mod values;
mod wal_writer;

use pgrx::{pg_guard, pg_sys};

pgrx::pg_module_magic!();

#[pg_guard]
pub extern "C-unwind" fn _PG_init() {
    // SAFETY: a plain global, and PostgreSQL has one thread.
    if unsafe { !pg_sys::process_shared_preload_libraries_in_progress } {
        pgrx::error!("interlock must be loaded through shared_preload_libraries");
    }
    settings::define();
    apply::rehearsal::define();
    session::define();
    settings::protect_builtins();
    isolation::enforce();
    rewrites::install();
    rows::duplicates::install();
    rows::locks::install();
    rows::speculation::install();
    table::insert_guard::install();
    locks::heap::install();
    locks::pings::install();
    values::dropped::install();
    transaction::bitmap_scans::install();
    session::query_text::install();
    sequences::bypass::install();
    session::libraries::install();
    busy_rows::install();
    table::watch_catalog();
    schema::unbuilt::install();
    schema::worker::register();
    executors::watch_catalog();
    memory::arrange();
    // SAFETY: the name is copied. A misspelled setting is now an error, not a silent placeholder.
    unsafe { pg_sys::MarkGUCPrefixReserved(c"interlock".as_ptr()) };
    hooks::install();
}
