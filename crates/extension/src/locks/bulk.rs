//! Decides when a statement with many rows stops locking them one by one, and escalates to a lock
//! on the whole table.

use std::time::Duration;

use interlock_link::{Lock, LockMode};
use interlock_writeset::Key;
use pgrx::pg_sys;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::rows::Operation;
use crate::capture::lock_client::held;
use crate::capture::lock_client::{self, barrier};
use crate::data::keys::Strength;
use crate::data::table::Table;
use crate::pg::backend::Local;
use crate::pg::isolation;

/// A statement that has taken this many locks in one table is a bulk statement. If it changes rows
/// there, it locks the whole table instead.
const BULK_LOCKS_MIN: usize = 8 << 10;

/// After this many round trips for one table, a statement asks for no further locks on new values,
/// or on the rows that its foreign keys refer to.
const OPTIONAL_REQUESTS_MAX: usize = 1024;

/// How long a bulk statement waits for a whole table, with other writers queued behind it.
const ESCALATION_PATIENCE: Duration = Duration::from_secs(1);

/// Past this many locks, a statement asks only for those of `SKIP LOCKED` and `NOWAIT`, and for its
/// first few in each table.
const LOCKS_MAX: usize = 32 << 10;
const FIRST_LOCKS: usize = 64;

/// How much the running statement has asked for in one table.
#[derive(Clone, Copy, Default)]
struct StatementUsage {
    statement_start: pg_sys::TimestampTz,
    requests: usize,
    locks: usize,
    has_tried_escalation: bool,
}

static USAGE: Local<FxHashMap<Key, StatementUsage>> =
    Local::new(FxHashMap::with_hasher(FxBuildHasher));

fn with_usage<R>(table: &Table, use_it: impl FnOnce(&mut StatementUsage) -> R) -> R {
    // SAFETY: it only reads a global.
    let statement_start = unsafe { pg_sys::GetCurrentStatementStartTimestamp() };
    USAGE.with(|all| {
        let usage = all.entry(table.key).or_default();
        if usage.statement_start != statement_start {
            *usage = StatementUsage { statement_start, ..StatementUsage::default() };
        }
        use_it(usage)
    })
}

/// Whether an operation is to take locks of its own. If not, its statement needs its barrier.
pub fn wants_locks(table: &Table, operation: Operation) -> bool {
    let wants = is_worth_locking(table, operation);
    if !wants {
        barrier::require();
    }
    wants
}

/// Whether an operation should lock its rows. A bulk statement may lock the table here instead, or
/// nothing.
fn is_worth_locking(table: &Table, operation: Operation) -> bool {
    let strength = match operation {
        Operation::Insert(_) => None,
        Operation::Update(..) => Some(Strength::NoKeyUpdate),
        Operation::Delete(_) => Some(Strength::Update),
        Operation::Lock(.., strength, _) => Some(strength),
    };
    let whole = Lock { key: table.key, mode: LockMode::TableExclusive };
    let may_escalate = strength >= Some(Strength::NoKeyUpdate) && isolation::is_locking();
    if may_escalate && held::covers(whole) {
        return false;
    }
    let usage = with_usage(table, |usage| *usage);
    let has_room = held::count() < LOCKS_MAX || usage.locks < FIRST_LOCKS;
    let is_optional = strength <= Some(Strength::KeyShare);
    let is_bulk =
        usage.locks >= BULK_LOCKS_MIN || is_optional && usage.requests >= OPTIONAL_REQUESTS_MAX;
    if !operation.may_wait() || has_room && !is_bulk {
        return true;
    }
    if may_escalate
        && !with_usage(table, |it| std::mem::replace(&mut it.has_tried_escalation, true))
        && let Some(grant) = lock_client::acquire_within(whole, ESCALATION_PATIENCE)
    {
        held::add(&[whole], &grant);
        return false;
    }
    has_room && !is_optional
}

/// Whether the running statement has spent its round trips for locks that it can do without.
pub fn is_out_of_requests(table: &Table) -> bool {
    with_usage(table, |usage| usage.requests >= OPTIONAL_REQUESTS_MAX)
}

/// Counts a round trip that the running statement has made for locks in this table.
pub fn count_request(table: &Table) {
    with_usage(table, |usage| usage.requests += 1);
}

/// Counts locks that the running statement has asked for in this table.
pub fn count_locks(table: &Table, count: usize) {
    with_usage(table, |usage| usage.locks += count);
}

/// Forgets the counts of a transaction that has ended.
pub fn end() {
    USAGE.with(FxHashMap::clear);
}
