//! The write set of the running transaction. All but its name and its fence follows savepoints.

pub mod abandoned;
pub mod audit;
pub mod bloat;
pub mod caught_conflicts;
mod cold;
pub mod guard;
pub mod local_values;
pub mod order;
pub mod overtaken;
pub mod read_committed;
pub mod replay_lock;
pub mod rights;
pub mod seal;
pub mod snapshot;
mod spool;
pub mod start;
pub mod statement;
pub mod workers;

use std::collections::BTreeMap;
use std::rc::Rc;

use self::spool::SpoolFile;
use crate::capture::rows::{self, Action, Event};
use crate::capture::serializable;
pub use crate::data::position::visible as visible_position;
use crate::data::table::Table;
use crate::pg::allocation::append;
use crate::pg::backend::Local;
use crate::pg::error::{fail, raise};
use crate::pg::link;
use crate::pg::settings::{WRITE_SET_KB_MAX, is_client, threshold};
use guard::{Occasion, WriteCounts};
use interlock_changes::history::{self, History};
use interlock_changes::net::PackedTid;
use interlock_changes::{Change, Rows};
use interlock_link::{Answer, Ask};
use interlock_writeset::{
    Claim, FenceId, JobSpec, Key, Position, TransactionId, Verdict, WriteSet, codec,
};
use pgrx::pg_sys::panic::ErrorReport;
use pgrx::{PgSqlErrorCode, pg_sys};

/// Buffers are kept for the next transaction unless they held more than this.
const KEPT_BYTES_MAX: usize = 256 << 10;

/// Changes go to the spool in pieces of about this size.
pub const PIECE_BYTES: usize = 1 << 20;

/// A piece is as large as its largest row, and travels as one `bytea`.
const PIECE_BYTES_MAX: usize = 960 << 20;

/// Claims on rows that a write set holds. Further ones go to the spool.
pub const CLAIMS_MAX: usize = 32 << 10;

/// Claims that are searched to avoid repeating one.
const SEARCHED_CLAIMS_MAX: usize = 256;

/// A transaction of this weight is a job: 2,048 rows, or fewer if they are cold or have many index entries.
/// Applying it in turn would hold up the commits behind it for more than about ten milliseconds.
pub const JOB_WEIGHT_MIN: usize = 2048 * ROW_WEIGHT_MIN;

/// A row weighs one, and one more for each index entry, but no less than this.
pub const ROW_WEIGHT_MIN: usize = 4;

/// Events are compacted when they have grown by this many, or have doubled.
const COMPACTION_EVENTS_MIN: usize = 64 << 10;

#[derive(Default)]
struct Transaction {
    /// Those before `cut_at` are in `changes` and `claims` already. They stay while a rollback to
    /// a savepoint could undo that cut.
    events: Vec<Event>,
    cut_at: usize,
    order: order::Order,
    write_counts: WriteCounts,
    /// It has made a schema change, even if it has rolled that back.
    changed_schema: bool,
    /// How many events the last compaction left.
    compacted: usize,
    /// By a table and a role, how many of the events [`show_new_versions`] is done with.
    shown: BTreeMap<(u32, u32), usize>,
    /// Those that follow the spool's.
    changes: Vec<u8>,
    spool: Option<SpoolFile>,
    /// How much work its rows are for an applier.
    weight: usize,
    claims: Vec<Claim>,
    /// Runs of `claims`, each by its length and its table.
    tables: Vec<(u32, Rc<str>)>,
    late_claims: Vec<(Position, Claim, Rc<str>)>,
    /// Rows were encoded while the schema change after this position had yet to be announced.
    encoded_at: Option<Position>,
    alone: bool,
    /// The command that made it a job, if one has.
    job: Option<&'static str>,
    name: Option<TransactionId>,
    fence: Option<FenceId>,
    savepoints: Vec<Savepoint>,
    /// The most that it has held.
    peak_bytes: usize,
}

/// How far a [`Transaction`] had got.
struct Savepoint {
    events: usize,
    cut_at: usize,
    order: order::Mark,
    write_counts: WriteCounts,
    changes: usize,
    spool: spool::Mark,
    weight: usize,
    claims: usize,
    tables: usize,
    late_claims: usize,
    alone: bool,
    job: Option<&'static str>,
}

impl Transaction {
    fn compact_events(&mut self) {
        let kept = self.savepoints.last().map_or(0, |it| it.events).max(self.cut_at);
        rows::compact(&mut self.events, kept);
        self.compacted = self.events.len();
        self.show_again_from(kept);
    }

    fn show_again_from(&mut self, event: usize) {
        self.shown.values_mut().for_each(|it| *it = event.min(*it));
    }

    fn add_change(&mut self, change: &Change) {
        append(change, &mut self.changes);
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

    fn job_label(&self) -> Option<&'static str> {
        let has_spooled = self.spool.as_ref().is_some_and(|spool| !spool.is_empty());
        self.job.or((has_spooled || self.weight >= JOB_WEIGHT_MIN).then_some("large transaction"))
    }

    /// Says how it commits in two phases, if it must. Its spool then belongs to the member.
    fn take_job_spec(&mut self) -> Option<JobSpec> {
        self.spool.take_if(|spool| spool.is_empty());
        let label = self.job_label()?;
        let spare = Some(history::spare_positions_for(self.order.changes)).filter(|&it| it > 0);
        let spare = spare.map(|count| Change::History(History::SparePositions(count)));
        spare.iter().for_each(|it| self.add_change(it));
        if self.spool.is_some() {
            self.spill_changes();
            // Appliers read the pieces, and the log reads only the write set.
            spare.iter().for_each(|it| self.add_change(it));
        }
        Some(JobSpec { spool: self.spool.take().map(SpoolFile::hand_off), ..job_spec(label) })
    }
}

static CURRENT: Local<Option<Transaction>> = Local::new(None);
/// Off while a statement runs that every member repeats.
pub static CAPTURING: Local<bool> = Local::new(true);
/// On while a schema change runs.
pub static EXCUSED: Local<bool> = Local::new(false);
static ROWS_CAPTURED: Local<u64> = Local::new(0);

fn with<R>(use_it: impl FnOnce(&mut Transaction) -> R) -> R {
    CURRENT.with(|current| use_it(current.get_or_insert_default()))
}

pub fn is_capturing() -> bool {
    CAPTURING.get() && is_client()
}

/// Turns capture on or off within [`uncaptured`], and returns how it was.
pub fn set_capturing(is_on: bool) -> bool {
    CAPTURING.with(|capturing| std::mem::replace(capturing, is_on))
}

/// Notes a written or locked row, to be read at the next cut.
pub fn note(event: Event) {
    if !is_capturing() {
        return;
    }
    crate::data::sandbox::before_write();
    if matches!(event.action, Action::Wrote(_)) {
        local_values::before_write();
    }
    let bytes = with(|it| {
        if let Action::Wrote(write) = event.action {
            it.write_counts.entry(event.table).or_default().add(write);
            ROWS_CAPTURED.with(|count| *count += 1);
        }
        // Many children in a row check the same parent.
        if it.events[it.cut_at..].last() != Some(&event) {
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

/// The claims so far that are checked from its snapshot.
pub fn claims_from_snapshot() -> Vec<Claim> {
    with(|it| it.claims.clone())
}

/// Whether it claims this key, for a transaction that has few claims. A larger one may say no.
pub fn is_known_to_claim(claim: Claim) -> bool {
    with(|it| it.claims.len() <= SEARCHED_CLAIMS_MAX && it.claims.contains(&claim))
}

/// Whether it has written or locked rows of this table since the last cut.
pub fn has_uncut_rows(table: pg_sys::Oid) -> bool {
    with(|it| it.events[it.cut_at..].iter().any(|event| event.table == table))
}

/// Shows `check` the versions that were written to a table since the last cut, but for most of those
/// that it has passed for this role.
pub fn show_new_versions(table: pg_sys::Oid, role: u32, check: impl FnOnce(Vec<PackedTid>)) {
    let key = (table.to_u32(), role);
    let (places, end) = with(|it| {
        let from = it.shown.get(&key).map_or(it.cut_at, |&shown| shown.max(it.cut_at));
        let events = it.events[from..].iter().filter(|event| event.table == table);
        (events.flat_map(Event::new_versions).collect(), it.events.len())
    });
    check(places);
    with(|it| it.shown.insert(key, end));
}

/// Whether it has written a row or changed the schema, and not only locked something.
pub fn has_writes() -> bool {
    with(|it| !it.write_counts.is_empty() || it.changed_schema)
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

/// Adds a claim that is checked from the transaction's snapshot. `table` is for error messages.
pub fn claim(claim: Claim, table: &str) {
    with(|transaction| {
        transaction.claims.push(claim);
        transaction.tables.push((1, table.into()));
    });
}

/// The key of one of these claims within `table` that would lose to a commit after `since`,
/// as far as this member has read the log.
pub fn known_rival(since: Position, table: Key, claims: Vec<Claim>) -> Option<Key> {
    match link::ask(&Ask::Rival { since, table, claims }) {
        Answer::Rival(key) => key,
        other => unreachable!("asked for a rival and got {other:?}"),
    }
}

/// Asks the group whether any of these claims would lose to a commit that the snapshot misses.
pub fn has_rival(checks: Vec<Claim>) -> bool {
    has_rival_after(snapshot::position(), checks)
}

pub fn has_rival_after(snapshot: Position, checks: Vec<Claim>) -> bool {
    let set = WriteSet { snapshot, checks, ..WriteSet::default() };
    !matches!(link::ask(&Ask::Commit(&codec::encode(&set))), Answer::Verdict(Verdict::Commit))
}

pub fn raise_missed_holder() -> ! {
    let code = PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
    let message = "could not serialize access due to concurrent update";
    let detail = "Another session held one of its locks after this transaction began.";
    let hint = "Retry the transaction, or take the lock before it uses any table.";
    raise(ErrorReport::new(code, message, "interlock").set_detail(detail).set_hint(hint))
}

/// Whether a schema change is running.
pub fn is_in_ddl() -> bool {
    EXCUSED.get()
}

/// Adds a claim that is checked only against commits that are not yet visible on this member.
pub fn claim_late(claim: Claim, table: &str) {
    claim_from(visible_position(), claim, table);
}

/// Adds a claim that is checked only against commits after `position`.
pub fn claim_from(position: Position, claim: Claim, table: &str) {
    with(|transaction| transaction.late_claims.push((position, claim, table.into())));
}

/// Adds a change. A schema change must have run within [`excused`], so that it comes after the
/// rows written before it. Rows that its own triggers wrote follow it.
pub fn push(change: &Change) {
    local_values::before_write();
    if matches!(change, Change::Schema(_)) {
        guard::check(Occasion::SchemaChange);
        with(|transaction| transaction.changed_schema = true);
    }
    with(|transaction| transaction.add_change(change));
    check_size(with(|transaction| transaction.bytes()));
}

/// Adds a stream of rows, which have this weight.
pub fn add_rows(rows: Rows, weight: usize) {
    push_weighing(&Change::Rows(rows), weight * cold::factor());
}

/// Like [`push`], for a change that is this much work for an applier.
pub fn push_weighing(change: &Change, weight: usize) {
    with(|transaction| transaction.weight += weight);
    push(change);
}

/// Adds claims on rows of a table. The table itself must be claimed too.
pub fn add_row_claims(table: &Table, claims: &mut Vec<Claim>) {
    let since = read_committed::complete(table, claims);
    add_claims_from(since, table, claims);
}

/// Like [`add_row_claims`], for claims that are checked from `since`, or else from the snapshot.
pub fn add_claims_from(since: Option<Position>, table: &Table, claims: &[Claim]) {
    if claims.is_empty() {
        return;
    }
    audit::note_claims(table, since, claims);
    with(|it| {
        if it.claims.len() + it.late_claims.len() + claims.len() > threshold(CLAIMS_MAX) {
            it.spool.get_or_insert_with(SpoolFile::create).add_claims(table, claims, since);
        } else if let Some(since) = since {
            it.late_claims.extend(claims.iter().map(|&claim| (since, claim, table.name.clone())));
        } else {
            it.claims.extend_from_slice(claims);
            it.tables.push((claims.len() as u32, table.name.clone()));
        }
        it.peak_bytes = it.peak_bytes.max(size_of_val(claims));
    });
    check_size(with(|transaction| transaction.bytes()));
}

/// Like [`claim_from`], with a name that need not be copied.
fn claim_on_from(table: &Table, position: Position, claim: Claim) {
    audit::note_claims(table, Some(position), &[claim]);
    with(|transaction| transaction.late_claims.push((position, claim, table.name.clone())));
}

/// Like [`claim`], with a name that need not be copied.
pub fn claim_on(table: &Table, claim: Claim) {
    with(|it| {
        it.claims.push(claim);
        match it.tables.last_mut() {
            // A savepoint may lie in between, and knows only how many runs there were.
            Some((length, name)) if it.savepoints.is_empty() && Rc::ptr_eq(name, &table.name) => {
                *length += 1;
            }
            _ => it.tables.push((1, table.name.clone())),
        }
    });
}

/// Begins a cut: returns what has been noted since the last one, if anything has.
pub fn take_uncut_events() -> Option<Vec<Event>> {
    with(|it| {
        if it.cut_at == it.events.len() {
            return None;
        }
        if it.compacted > 0 {
            it.compact_events();
        }
        let events = if it.savepoints.is_empty() {
            it.events.drain(..it.cut_at);
            std::mem::take(&mut it.events)
        } else {
            it.events[it.cut_at..].to_vec()
        };
        it.cut_at = it.events.len();
        it.shown.clear();
        it.encoded_at = it.encoded_at.or(crate::data::position::announcing_after());
        Some(events)
    })
}

/// Has the member vacuum the table of these events later, if a large transaction's rollback will bloat it.
pub fn note_bloat(events: &[Event]) {
    if with(|it| it.spool.is_some()) && bloat::is_worth_reclaiming(events) {
        with(|it| it.spool.iter_mut().for_each(|it| it.add_bloated_table(events[0].table)));
    }
}

/// Whether it has held so little that its buffers are worth keeping for the next transaction.
pub fn is_small() -> bool {
    with(|it| it.peak_bytes <= KEPT_BYTES_MAX)
}

/// Takes back the buffer that [`take_uncut_events`] returned.
pub fn recycle(mut events: Vec<Event>) {
    with(|it| {
        if it.events.is_empty() {
            events.clear();
            it.events = events;
        }
    });
}

/// Has the write set applied with no other batch under way.
pub fn set_alone() {
    with(|transaction| transaction.alone = true);
}

/// PostgreSQL's own transaction may be rolled back when it is handed off, so its status says nothing
/// of the commit.
pub fn refuse_local_outcome(function: pg_sys::Oid) {
    if [pg_sys::F_TXID_STATUS, pg_sys::F_PG_XACT_STATUS].contains(&function.to_u32()) {
        crate::pg::error::refuse(
            "cannot tell a transaction's outcome by its local id in a group",
            "Use interlock.transaction_id() and interlock.outcome().",
        );
    }
}

/// Has the members try the write set, and vote, before it commits. `label` is for status.
pub fn make_job(label: &'static str) {
    with(|transaction| transaction.job = transaction.job.or(Some(label)));
}

/// Whether it will commit in two phases for any reason, by what has been cut so far.
pub fn has_two_phases() -> bool {
    with(|transaction| transaction.job_label().is_some())
}

/// How near it is to being a job for its size, by what has been cut so far.
pub fn percent_of_job() -> u8 {
    let sizes = with(|it| {
        let claims = (it.claims.len() + it.late_claims.len(), threshold(CLAIMS_MAX));
        [(it.changes.len(), PIECE_BYTES), (it.weight, JOB_WEIGHT_MIN), claims]
    });
    let percents = sizes.map(|(size, limit)| (100 * size).div_ceil(limit));
    percents.into_iter().fold(0, usize::max).min(100) as u8
}

pub fn is_job() -> bool {
    with(|transaction| transaction.job.is_some())
}

/// Whether a schema change of this transaction aborts those in flight who share `key`.
pub fn overturns(key: Key) -> bool {
    with(|it| it.late_claims.iter().any(|(_, claim, _)| *claim == Claim::exclusive(key)))
}

/// Describes a job of this session's.
pub fn job_spec(label: &str) -> JobSpec {
    // SAFETY: plain globals.
    let timeouts = unsafe { [pg_sys::LockTimeout, pg_sys::StatementTimeout] };
    let shortest = timeouts.into_iter().filter(|&ms| ms > 0).min();
    // SAFETY: a transaction is running.
    let is_administrator =
        unsafe { pg_sys::has_createrole_privilege(pg_sys::GetAuthenticatedUserId()) };
    JobSpec {
        label: label.into(),
        lock_timeout_ms: shortest.unwrap_or(0) as u32,
        role: crate::pg::backend::login_role(),
        is_administrator,
        running: None,
        spool: None,
    }
}

pub fn name() -> Option<TransactionId> {
    with(|transaction| transaction.name)
}

/// A named transaction is always handed off, so that the group knows its outcome.
pub fn set_name(name: TransactionId) {
    with(|transaction| transaction.name = Some(name));
}

pub fn fence() -> Option<FenceId> {
    with(|transaction| transaction.fence)
}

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

pub fn savepoint() {
    caught_conflicts::listen();
    read_committed::savepoint();
    with(|it| {
        let savepoint = Savepoint {
            events: it.events.len(),
            cut_at: it.cut_at,
            order: it.order.mark(),
            write_counts: it.write_counts.clone(),
            changes: it.changes.len(),
            spool: it.spool.as_ref().map(SpoolFile::mark).unwrap_or_default(),
            weight: it.weight,
            claims: it.claims.len(),
            tables: it.tables.len(),
            late_claims: it.late_claims.len(),
            alone: it.alone,
            job: it.job,
        };
        it.savepoints.push(savepoint);
    });
}

pub fn release_savepoint() {
    read_committed::end_savepoint(true);
    with(|transaction| transaction.savepoints.pop());
}

pub fn roll_back_to_savepoint() {
    read_committed::end_savepoint(false);
    serializable::after_savepoint_rollback();
    with(|it| {
        let Some(savepoint) = it.savepoints.pop() else { return };
        it.events.truncate(savepoint.events);
        it.show_again_from(savepoint.events);
        it.cut_at = savepoint.cut_at;
        it.order.roll_back(savepoint.order);
        it.write_counts = savepoint.write_counts;
        let buffered = it.spool.as_mut().map(|it| it.roll_back(savepoint.spool, savepoint.changes));
        it.changes.truncate(buffered.unwrap_or(savepoint.changes));
        it.weight = savepoint.weight;
        it.claims.truncate(savepoint.claims);
        it.tables.truncate(savepoint.tables);
        it.late_claims.truncate(savepoint.late_claims);
        it.alone = savepoint.alone;
        it.job = savepoint.job;
    });
}

pub fn end() {
    fn emptied<T>(mut buffer: Vec<T>) -> Vec<T> {
        buffer.clear();
        buffer
    }
    statement::forget();
    snapshot::forget();
    caught_conflicts::forget();
    cold::end();
    CURRENT.with(|current| {
        let small = current.take().filter(|it| it.peak_bytes <= KEPT_BYTES_MAX);
        *current = small.map(|mut old| {
            old.write_counts.clear();
            Transaction {
                events: emptied(old.events),
                order: old.order.recycled(),
                write_counts: old.write_counts,
                changes: emptied(old.changes),
                claims: emptied(old.claims),
                tables: emptied(old.tables),
                ..Transaction::default()
            }
        });
    });
}
