//! The write set of the running transaction, while it is being built.
//!
//! Rows are [noted](note) as events, and later [materialized](materialize()) into changes and
//! claims. All but the transaction's name, its fence and the claims of its advisory locks follows
//! savepoints.

pub mod abandoned;
mod advisory;
pub mod bloat;
pub mod caught_conflicts;
mod claims;
pub mod guard;
mod job;
mod materialize;
pub mod read_committed;
mod savepoints;
pub mod snapshot;
mod spool;
pub mod statement;
pub mod write_set;

use std::rc::Rc;

use interlock_changes::{Change, Rows};
use interlock_writeset::{Claim, FenceId, Position, TransactionId};
use pgrx::pg_sys::panic::ErrorReport;
use pgrx::{PgSqlErrorCode, pg_sys};

pub use self::advisory::*;
pub use self::claims::*;
use self::guard::{Occasion, WriteCounts};
pub use self::job::*;
pub use self::materialize::*;
pub use self::savepoints::{release_savepoint, roll_back_to_savepoint, savepoint};
use self::spool::SpoolFile;
use crate::capture::rows::{self, Encoder, Event, RowAction};
pub use crate::data::position::visible as visible_position;
use crate::pg::backend::Local;
use crate::pg::error::{fail, raise};
use crate::pg::settings::{WRITE_SET_KB_MAX, is_client};

/// Buffers are kept for the next transaction unless they held more than this.
const KEPT_BYTES_MAX: usize = 256 << 10;

/// Changes go to the spool in pieces of about this size.
pub const PIECE_BYTES: usize = 1 << 20;

/// A piece is as large as its largest row, and travels as one `bytea`.
const PIECE_BYTES_MAX: usize = 960 << 20;

/// Events are compacted when they have grown by this many, or have doubled.
const COMPACTION_EVENTS_MIN: usize = 64 << 10;

/// What the running transaction has done so far.
#[derive(Default)]
struct Transaction {
    /// The rows that it has written or locked.
    events: Vec<Event>,
    /// How many of those are in `changes` and `claims` already. They stay in `events` while a
    /// rollback to a savepoint could undo that.
    materialized: usize,
    /// The writes that the guard expects PostgreSQL to have counted.
    accounted: WriteCounts,
    ran_ddl: bool,
    /// How many events the last compaction left.
    compacted: usize,
    /// The encoded changes that follow the spool's.
    changes: Vec<u8>,
    spool: Option<SpoolFile>,
    /// How much work its rows are for an applier.
    weight: usize,
    claims: Vec<Claim>,
    /// Runs of `claims`, each by its length and its table.
    tables: Vec<(u32, Rc<str>)>,
    /// Each with the position that it is checked from, and its table.
    late_claims: Vec<(Position, Claim, Rc<str>)>,
    advisory: advisory::AdvisoryClaims,
    /// It must be applied with no other batch under way.
    alone: bool,
    /// The command that made it a job, if one has.
    job: Option<&'static str>,
    /// That job could come out differently on another major version of PostgreSQL.
    needs_this_version: bool,
    name: Option<TransactionId>,
    fence: Option<FenceId>,
    savepoints: Vec<savepoints::Savepoint>,
    encoder: Option<Box<Encoder>>,
    /// The most memory that one of its buffers has held.
    peak_bytes: usize,
}

impl Transaction {
    fn compact_events(&mut self) {
        let kept = self.savepoints.last().map_or(0, |it| it.events).max(self.materialized);
        rows::compact(&mut self.events, kept);
        self.compacted = self.events.len();
    }

    fn add_change(&mut self, change: &Change) {
        change.write(&mut self.changes);
        self.peak_bytes = self.peak_bytes.max(self.changes.len());
        if self.changes.len() > PIECE_BYTES_MAX {
            fail(PgSqlErrorCode::ERRCODE_PROGRAM_LIMIT_EXCEEDED, "row is too large to replicate");
        }
        if self.changes.len() >= PIECE_BYTES {
            self.spill_changes();
        }
    }

    fn spill_changes(&mut self) {
        self.spool.get_or_insert_with(SpoolFile::create).add_piece(&self.changes);
        self.changes.clear();
    }

    fn bytes(&self) -> u64 {
        let in_memory = self.changes.len() + size_of_val(self.claims.as_slice());
        in_memory as u64 + self.spool.as_ref().map_or(0, SpoolFile::bytes)
    }
}

static CURRENT: Local<Option<Transaction>> = Local::new(None);
static CAPTURING: Local<bool> = Local::new(true);
static IS_IN_DDL: Local<bool> = Local::new(false);
static ROWS_CAPTURED: Local<u64> = Local::new(0);

fn with<R>(use_it: impl FnOnce(&mut Transaction) -> R) -> R {
    CURRENT.with(|current| use_it(current.get_or_insert_default()))
}

/// Whether written and locked rows are being noted, as they are in a client's backend.
pub fn is_capturing() -> bool {
    CAPTURING.get() && is_client()
}

/// Whether the transaction has run a utility statement that may write the catalog.
pub fn has_run_ddl() -> bool {
    // Only the first transaction of a `VACUUM` or a `REINDEX` saw it begin.
    IS_IN_DDL.get() || with(|it| it.ran_ddl)
}

/// Turns capture on or off within [`uncaptured`], and returns how it was.
pub fn set_capturing(is_on: bool) -> bool {
    CAPTURING.with(|capturing| std::mem::replace(capturing, is_on))
}

/// Notes a written or locked row, to be materialized later.
pub fn note(event: Event) {
    if !is_capturing() {
        return;
    }
    let bytes = with(|it| {
        if let RowAction::Wrote(write) = event.action {
            it.accounted.entry(event.table).or_default().add(write);
            ROWS_CAPTURED.with(|count| *count += 1);
        }
        // Many children in a row check the same parent.
        if it.events[it.materialized..].last() != Some(&event) {
            it.events.push(event);
        }
        let bytes = size_of_val(it.events.as_slice());
        it.peak_bytes = it.peak_bytes.max(bytes);
        if it.events.len() >= it.compacted + it.compacted.max(COMPACTION_EVENTS_MIN) {
            it.compact_events();
        }
        bytes
    });
    check_size(bytes as u64);
}

/// How many writes this backend has ever captured.
pub fn rows_captured() -> u64 {
    ROWS_CAPTURED.get()
}

/// Whether it has written or locked rows of this table that are not materialized yet.
pub fn has_unmaterialized_rows(table: pg_sys::Oid) -> bool {
    with(|it| it.events[it.materialized..].iter().any(|event| event.table == table))
}

/// Whether the transaction has anything that must be certified.
pub fn has_changes() -> bool {
    with(|it| {
        !(it.events.is_empty()
            && it.changes.is_empty()
            && it.spool.as_ref().is_none_or(SpoolFile::is_empty)
            && it.claims.is_empty()
            && it.late_claims.is_empty())
    })
}

/// Whether a schema change is running.
pub fn is_in_ddl() -> bool {
    IS_IN_DDL.get()
}

/// Adds a change. A schema change must have run within [`around_ddl`], so that it comes after the
/// rows written before it. Rows that its own triggers wrote follow it.
pub fn push(change: &Change) {
    if matches!(change, Change::Schema(_)) {
        guard::check(Occasion::SchemaChange);
    }
    with(|transaction| transaction.add_change(change));
    check_size(with(|transaction| transaction.bytes()));
}

/// Adds a stream of rows, which have this weight.
pub fn add_rows(rows: Rows, weight: usize) {
    with(|transaction| transaction.weight += weight);
    push(&Change::Rows(rows));
}

/// Has the write set applied with no other batch under way.
pub fn set_alone() {
    with(|transaction| transaction.alone = true);
}

/// The name by which the transaction's outcome can be asked for, if it has one.
pub fn name() -> Option<TransactionId> {
    with(|transaction| transaction.name)
}

/// Names the transaction. It is then always handed off, so that the group knows its outcome.
pub fn set_name(name: TransactionId) {
    with(|transaction| transaction.name = Some(name));
}

/// The fence that the transaction commits behind, if it has one.
pub fn fence() -> Option<FenceId> {
    with(|transaction| transaction.fence)
}

/// Has the transaction commit behind this fence.
pub fn set_fence(fence: FenceId) {
    with(|transaction| transaction.fence = Some(fence));
}

/// Fails if a transaction of this size is past `interlock.write_set_max`.
fn check_size(bytes: u64) {
    let limit = (WRITE_SET_KB_MAX.get() as u64) << 10;
    if bytes > limit {
        let code = PgSqlErrorCode::ERRCODE_PROGRAM_LIMIT_EXCEEDED;
        let report = ErrorReport::new(code, "transaction is too large to replicate", "interlock")
            .set_detail(format!("It changes or locks more than {limit} bytes of rows."))
            .set_hint("Split it, or raise replication.write_set_max in this member's settings.");
        raise(report);
    }
}

/// Forgets the transaction that has ended. Small buffers are kept for the next.
pub fn end() {
    fn emptied<T>(mut buffer: Vec<T>) -> Vec<T> {
        buffer.clear();
        buffer
    }
    crate::data::values::take_system_reference();
    statement::forget();
    snapshot::forget();
    abandoned::forget();
    caught_conflicts::forget();
    crate::pg::isolation::after_transaction();
    read_committed::end();
    CURRENT.with(|current| {
        let small = current.take().filter(|it| it.peak_bytes <= KEPT_BYTES_MAX);
        *current = small.map(|mut old| {
            old.accounted.clear();
            Transaction {
                events: emptied(old.events),
                accounted: old.accounted,
                changes: emptied(old.changes),
                claims: emptied(old.claims),
                tables: emptied(old.tables),
                encoder: old.encoder,
                ..Transaction::default()
            }
        });
    });
}
