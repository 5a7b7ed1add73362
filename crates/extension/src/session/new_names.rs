//! Keeps a statement from reporting that a name is missing when only this member lacks it.
//!
//! PostgreSQL looks up the names of a statement that [begins after another](super::barriers) before any hook, and so
//! before its barrier. If one is missing, the barrier is passed while that error is reported. A schema change that
//! it brings may have made the name, so the error then becomes `40001`.

use interlock_link::{Answer, Ask};
use pgrx::pg_sys;

use super::barriers;
use super::consistency::BARRIER_PATIENCE;
use crate::capture::transaction::overtaken;
use crate::data::position;
use crate::pg::barriers::is_each_statement_synchronized;
use crate::pg::error::sqlstate;
use crate::pg::link;
use crate::pg::settings::is_client;

/// An undefined table, column, function, object and schema.
const CODES: [&str; 5] = ["42P01", "42703", "42883", "42704", "3F000"];

/// An error is ending the client's statement.
pub fn on_uncaught_error(error: &mut pg_sys::ErrorData) {
    // SAFETY: it only reads the transaction's state.
    let is_running = unsafe { pg_sys::IsTransactionState() };
    // Other names are looked up while their statement runs, and so after its barrier.
    let is_of_analysis = error.cursorpos > 0 || error.internalpos > 0;
    let may_be_stale = is_of_analysis
        && CODES.map(sqlstate).contains(&error.sqlerrcode)
        && is_running
        && is_client()
        && !barriers::has_just_passed()
        && is_each_statement_synchronized();
    if !may_be_stale {
        return;
    }
    let seen = position::announced_schema_changes();
    // An applier that needs one of our locks ends this wait by a cancel.
    show_wait(pg_sys::PG_WAIT_EXTENSION);
    let answer = link::ask_until_canceled(&Ask::Synchronize, BARRIER_PATIENCE);
    show_wait(0);
    if !matches!(answer, Ok(Answer::Done)) || position::schema_changes() > seen {
        overtaken::recode_as_conflict(error);
    }
}

/// Sets the wait event of `pg_stat_activity`.
fn show_wait(event: u32) {
    // SAFETY: the pointer is always valid, and this is all that `pgstat_report_wait_start` does.
    unsafe { pg_sys::my_wait_event_info.write_volatile(event) };
}
