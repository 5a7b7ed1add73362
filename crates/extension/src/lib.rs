//! The part of Interlock that runs inside PostgreSQL.
//!
//! In a client's backend it captures what a transaction does, and at commit hands that to the
//! member and rolls back. In an applier it writes certified changes. The invariant: only an
//! applier commits replicated data. Any other commit that changed some is handed off or refused.

mod apply;
mod capture;
mod commit;
mod data;
mod feed;
mod hooks;
mod indexes;
mod lane;
mod locks;
mod pg;
mod row_locks;
mod schema;
mod sequences;
mod session;
mod tuning;
mod write_set;

use self::capture::rows;
use self::data::{table, values};
use self::pg::{isolation, settings};
use self::tuning::{executors, memory};
use crate::indexes::{busy_rows, insert_guard};
use crate::pg::rewrites;
use crate::row_locks::{heap, rerun};
// `#[pg_guard]` on an `extern` block looks for this module at the root of the crate.
use pgrx::pg_sys::ffi;
use pgrx::{pg_guard, pg_sys};

pgrx::pg_module_magic!();

#[pg_guard]
pub extern "C-unwind" fn _PG_init() {
    // SAFETY: a plain global, and PostgreSQL has one thread.
    if unsafe { !pg_sys::process_shared_preload_libraries_in_progress } {
        pgrx::error!("interlock must be loaded through shared_preload_libraries");
    }
    pg::compat::check_lexer();
    settings::define();
    pg::deputy::define();
    pg::pulse::start();
    pg::allocation::set_reserve_aside();
    apply::fault_injection::define();
    commit::riders::define();
    session::define();
    settings::protect_builtins();
    isolation::enforce();
    rewrites::install();
    data::high_water::install(session::libraries::redirect_in_server);
    data::reads::install(session::libraries::redirect_in_server);
    rows::duplicates::install();
    capture::serializable::validation::install();
    rows::locks::install();
    rows::speculation::install();
    insert_guard::install();
    heap::install();
    let when_ready = || {
        session::barriers::note_passed();
        rerun::forgo();
    };
    locks::pings::install(when_ready, session::after_answer, session::drop_late_timeout);
    pg::compiled::BEFORE_HANDLED_BLOCK.set(locks::owed::flush);
    capture::transaction::caught_conflicts::RECODE_CATCHABLE_ERROR
        .set(session::new_names::on_catchable_error);
    rows::CHECK_NEW_VERSION.set(write_set::encoder::rehearsal::check);
    rows::CHECK_DELETED_VERSION.set(write_set::encoder::rehearsal::check_deleted);
    capture::disk_reserve::install();
    values::dropped::install();
    pg::compat::extend_bitmap_scans();
    session::query_text::install();
    session::direct_reads::install();
    sequences::bypass::install();
    session::libraries::install();
    feed::install();
    busy_rows::install();
    table::watch_catalog();
    capture::transaction::rights::watch_catalog();
    schema::fixed_path::watch_catalog();
    schema::replay::unbuilt::install();
    schema::online::worker::register();
    executors::watch_catalog();
    memory::arrange();
    // SAFETY: the name is copied. A misspelled setting is now an error, not a silent placeholder.
    unsafe { pg_sys::MarkGUCPrefixReserved(c"interlock".as_ptr()) };
    hooks::install();
}
