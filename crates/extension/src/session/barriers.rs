//! Knows which statements must pass a read barrier of their own.
//!
//! The gateway passes one before the first statement after each ReadyForQuery. That stands for no statement
//! that begins later, in the same query string, pipeline or function: the one before may have taken any time.

use std::ffi::c_char;

use pgrx::pg_sys;

use crate::capture::transaction::{snapshot, statement};
use crate::locks::{late_barrier, running};
use crate::pg::backend::Local;
use crate::pg::catalog::{self, Class};
use crate::pg::isolation;
use crate::pg::tree::all;

/// No statement has run since the last barrier.
static HAS_JUST_PASSED: Local<bool> = Local::new(true);

/// When the query string began, if its next statement seems to name a table.
static NAMES_FOLLOW_IN: Local<Option<pg_sys::TimestampTz>> = Local::new(None);

/// How much of that statement is looked at. Past it, a `FROM` goes unseen.
const LOOKAHEAD_BYTES_MAX: usize = 4096;

/// What a statement may see of other clients' commits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reads {
    Nothing,
    /// It is a trigger's insert, which sees rows only through its own constraints and triggers.
    References,
    Tables,
    /// It is run for a foreign key, and shares the barrier of the statement that has caused it.
    ForeignKey,
}

impl Reads {
    pub fn of(plan: &pg_sys::PlannedStmt) -> Self {
        // A stable function reads with its caller's snapshot.
        if running::calls_users_function(plan) {
            return Self::Tables;
        }
        let of_entry = |entry: &pg_sys::RangeTblEntry| match Class::of(entry.relid) {
            None => Self::Nothing,
            Some(table) if table.is_temporary() => Self::Nothing,
            _ if entry.requiredPerms == pg_sys::ACL_INSERT as pg_sys::AclMode
                && running::is_in_trigger() =>
            {
                Self::References
            }
            _ => Self::Tables,
        };
        all(plan.rtable).map(of_entry).max().unwrap_or(Self::Nothing)
    }
}

/// The backend has passed a barrier, or the gateway will before the next statement.
pub fn note_passed() {
    HAS_JUST_PASSED.set(true);
    late_barrier::set_owed(false);
}

/// A statement begins to do its work, or goes on with it.
pub fn note_work() {
    HAS_JUST_PASSED.set(false);
}

pub fn has_just_passed() -> bool {
    HAS_JUST_PASSED.get()
}

/// Looks ahead from a statement of a query string.
///
/// # Safety
/// `source` is null, or the text from which `query` has been analyzed.
pub unsafe fn after_analysis(source: *const c_char, query: &pg_sys::Query) {
    // SAFETY: plain globals. A statement with a length ends at a semicolon within its source.
    unsafe {
        if source.is_null() || source != pg_sys::debug_query_string || query.stmt_len <= 0 {
            return;
        }
        let rest = source.add((query.stmt_location + query.stmt_len + 1) as usize);
        let rest =
            std::slice::from_raw_parts(rest.cast(), libc::strnlen(rest, LOOKAHEAD_BYTES_MAX));
        let message = pg_sys::GetCurrentStatementStartTimestamp();
        NAMES_FOLLOW_IN.set(seems_to_name_table(rest).then_some(message));
    }
}

/// Only a hint about the first statement. It must not hold for a `COMMIT`, housekeeping or a pool's reset.
fn seems_to_name_table(sql: &[u8]) -> bool {
    let first = sql.trim_ascii_start().split(|&it| it == b';').next().unwrap_or_default();
    let mut words = first.split(|it| !it.is_ascii_alphabetic());
    let is =
        |word: &[u8], any: &[&str]| any.iter().any(|it| word.eq_ignore_ascii_case(it.as_bytes()));
    let command = words.next().unwrap_or_default();
    is(command, &["insert", "update", "delete", "merge", "with", "table"])
        || is(command, &["select"]) && words.any(|it| is(it, &["from"]))
}

/// A statement has been answered. Returns whether the next should pass its barrier before it looks up its names.
pub fn is_due_before_names() -> bool {
    // SAFETY: these only read globals.
    let is_next = NAMES_FOLLOW_IN.with(Option::take).is_some_and(|it| unsafe {
        it == pg_sys::GetCurrentStatementStartTimestamp() && pg_sys::IsTransactionState()
    });
    is_next && !has_just_passed() && isolation::is_read_committed()
}

/// Whether a query that has just started has left its barrier to the first that reads with its snapshot. That may
/// be a stable function's, as in a constraint or a trigger.
pub fn is_left_by(plan: &pg_sys::PlannedStmt) -> bool {
    !has_just_passed()
        && isolation::is_read_committed()
        && snapshot::is_new()
        && Reads::of(plan) < Reads::Tables
}

/// Whether a synchronized statement that is about to start needs a barrier.
pub fn is_due(reads: impl FnOnce() -> Reads) -> bool {
    // SAFETY: it only reads a global.
    let is_parallel = unsafe { pg_sys::IsInParallelMode() };
    // A query without a portal is part of a commit or a fast-path call, whose work has begun unseen.
    let is_first = has_just_passed() && !statement::is_at_commit();
    // SAFETY: a plain global. An index calls its comparison with a page locked, which an applier may need.
    let holds_page = unsafe { pg_sys::InterruptHoldoffCount > 0 };
    if is_first || is_parallel || holds_page || catalog::is_querying() || !snapshot::is_new() {
        return false;
    }
    if !isolation::is_read_committed() {
        return true;
    }
    let reads = reads();
    if reads == Reads::References {
        late_barrier::set_owed(true);
    }
    reads == Reads::Tables || reads == Reads::ForeignKey && late_barrier::is_owed()
}
