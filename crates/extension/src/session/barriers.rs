//! Knows which statements must pass a read barrier of their own.
//!
//! The gateway passes one before the first statement after each ReadyForQuery. That stands for no statement
//! that begins later, in the same query string, pipeline or function: the one before may have taken any time.

use pgrx::pg_sys;

use crate::capture::convoy;
use crate::capture::transaction::{snapshot, statement};
use crate::locks::late_barrier;
use crate::pg::backend::Local;
use crate::pg::catalog::{self, Class};
use crate::pg::isolation;
use crate::pg::tree::all;
use crate::pg::{compat, running};

/// No statement has run since the last barrier.
static HAS_JUST_PASSED: Local<bool> = Local::new(true);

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
            _ if compat::required_rights(plan, entry) == pg_sys::ACL_INSERT as pg_sys::AclMode
                && running::is_in_trigger() =>
            {
                Self::References
            }
            _ => Self::Tables,
        };
        // The name of a sequence, as in `nextval('n')`, may have gone to another.
        let names_relation = || !plan.relationOids.is_null() && !running::is_in_trigger();
        match all(plan.rtable)
            .filter(|it: &&pg_sys::RangeTblEntry| it.relid != pg_sys::Oid::INVALID)
            .map(of_entry)
            .max()
        {
            Some(reads) => reads,
            None if names_relation() => Self::Tables,
            None => Self::Nothing,
        }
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
    // All that a follower reads is certified at its commit.
    if convoy::is_following() {
        return false;
    }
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
