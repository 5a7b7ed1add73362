//! The write set of the running transaction. All but its name, its fence and the claims of its
//! locks follows savepoints.

pub mod abandoned;
pub mod bitmap_scans;
pub mod bloat;
pub mod caught_conflicts;
pub mod guard;
pub mod hand_off;
pub mod in_place;
pub mod local_values;
pub mod overtaken;
pub mod read_committed;
pub mod snapshot;
mod spool;
pub mod start;
pub mod statement;
pub mod workers;

use std::collections::BTreeSet;
use std::rc::Rc;

use self::spool::SpoolFile;
use crate::capture::rows::{self, Action, Encoder, Event};
pub use crate::data::position::visible as visible_position;
use crate::data::table::Table;
use crate::pg::allocation::append;
use crate::pg::backend::Local;
use crate::pg::error::{fail, raise};
use crate::pg::link;
use crate::pg::settings::{WRITE_SET_KB_MAX, is_client, threshold};
use guard::{Ledger, Occasion};
use interlock_changes::{Change, Rows, keys};
use interlock_link::{Answer, Ask, Lock, LockMode, WaitPolicy};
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

/// Advisory locks that a transaction claims one by one. With more it claims them all at once, and
/// so conflicts with every writer that holds any.
const LOCK_CLAIMS_MAX: usize = 16 << 10;

/// Claims that are searched to avoid repeating one.
const SEARCHED_CLAIMS_MAX: usize = 256;

/// A transaction of this weight is a job: 2,048 rows, or fewer if they have many index entries.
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
    ledger: Ledger,
    ran_ddl: bool,
    /// How many events the last compaction left.
    compacted: usize,
    /// Those that follow the spool's.
    changes: Vec<u8>,
    spool: Option<SpoolFile>,
    /// How much work its rows are for an applier.
    weight: usize,
    claims: Vec<Claim>,
    /// Runs of `claims`, each by its length and its table.
    tables: Vec<(u32, Rc<str>)>,
    late_claims: Vec<(Position, Claim, Rc<str>)>,
    /// Every advisory lock that it has held.
    lock_claims: BTreeSet<Claim>,
    /// Locks that it has taken, and whose last holder its snapshot may miss.
    unchecked_locks: Vec<Claim>,
    /// Those that another session released after the snapshot.
    late_locks: BTreeSet<Claim>,
    /// Rows were encoded while the schema change after this position had yet to be announced.
    encoded_at: Option<Position>,
    alone: bool,
    /// The command that made it a job, if one has.
    job: Option<&'static str>,
    name: Option<TransactionId>,
    fence: Option<FenceId>,
    savepoints: Vec<Savepoint>,
    encoder: Option<Box<Encoder>>,
    /// The most that it has held.
    peak_bytes: usize,
}

/// How far a [`Transaction`] had got.
struct Savepoint {
    events: usize,
    cut_at: usize,
    ledger: Ledger,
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
        if self.spool.is_some() {
            self.spill_changes();
        }
        let label = self.job_label()?;
        Some(JobSpec { spool: self.spool.take().map(SpoolFile::hand_off), ..job_spec(label) })
    }
}

static CURRENT: Local<Option<Transaction>> = Local::new(None);
static CAPTURING: Local<bool> = Local::new(true);
static EXCUSED: Local<bool> = Local::new(false);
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
            it.ledger.entry(event.table).or_default().add(write);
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

/// Whether it claims this key, for a transaction that has few claims. A larger one may say no.
pub fn is_known_to_claim(claim: Claim) -> bool {
    with(|it| it.claims.len() <= SEARCHED_CLAIMS_MAX && it.claims.contains(&claim))
}

/// Whether it has written or locked rows of this table since the last cut.
pub fn has_uncut_rows(table: pg_sys::Oid) -> bool {
    with(|it| it.events[it.cut_at..].iter().any(|event| event.table == table))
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

/// An advisory lock has been granted, and its earlier holders' commits are visible on this member.
/// The snapshot moves past them if it can. `released_at` covers what they may have committed
/// through other connections, with no claim on the lock.
pub fn lock_granted(claim: Claim, is_for_session: bool, released_at: Position) {
    start::move_to_present();
    if crate::pg::isolation::is_read_committed()
        || snapshot::advance()
        || snapshot::advance_in_first_statement()
    {
        return;
    }
    let is_late = snapshot::position() < released_at;
    if is_for_session {
        return with(|it| {
            it.unchecked_locks.push(claim);
            it.late_locks.extend(is_late.then_some(claim));
        });
    }
    // SAFETY: a plain global. One that cannot write cannot lose at its commit either.
    let may_write = unsafe { !pg_sys::XactReadOnly };
    if is_late || may_write && known_rival(start::position(), keys::ADVISORY, vec![claim]).is_some()
    {
        crate::locks::note_unheard(crate::locks::Unused::Last);
        raise_missed_holder();
    }
}

/// The key of one of these claims within `table` that would lose to a commit after `since`,
/// as far as this member has read the log.
pub fn known_rival(since: Position, table: Key, claims: Vec<Claim>) -> Option<Key> {
    match link::ask(&Ask::Rival { since, table, claims }) {
        Answer::Rival(key) => key,
        other => unreachable!("asked for a rival and got {other:?}"),
    }
}

/// Raises `40001` if the snapshot is older than the last release of any of its advisory locks. The
/// transaction is about to be handed off.
pub fn check_late_locks() {
    if with(|it| !it.late_locks.is_empty()) {
        crate::locks::note_unheard(crate::locks::Unused::OfMessage);
        raise_missed_holder();
    }
}

/// Raises `40001` if the snapshot misses the last holder of one of its locks. A statement is about
/// to use a table.
///
/// The commit would be too late to tell: this transaction may only read, or roll back, and a later
/// one may write on the strength of what it saw.
pub fn before_use_of_table() {
    check_locks(with(|it| it.unchecked_locks.clone()));
}

/// Raises `40001` if the snapshot misses the last holder of any of its locks. The transaction is
/// about to do something that takes effect at once, whether it commits or not.
pub fn before_immediate_effect() {
    crate::locks::check_not_lost(false);
    if crate::pg::isolation::is_read_committed() {
        return;
    }
    // Rows have their claims only after a cut.
    if guard::outstanding().is_empty() {
        encode_events();
    }
    check_locks(with(|it| it.lock_claims.iter().chain(&it.claims).copied().collect()));
}

/// Whether it has held an advisory lock at any time, or holds one that its session took earlier.
pub fn has_held_advisory_lock() -> bool {
    with(|it| !it.lock_claims.is_empty()) || crate::session::has_advisory_locks()
}

fn check_locks(checks: Vec<Claim>) {
    if checks.is_empty() {
        return;
    }
    if with(|it| checks.iter().any(|claim| it.late_locks.contains(claim))) {
        raise_missed_holder();
    }
    if has_rival(checks) {
        raise_missed_holder();
    }
    with(|it| it.unchecked_locks.clear());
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

/// Claims an advisory lock from the snapshot, if the transaction turns out to write.
///
/// What it read under the lock may be older than the last holder's commit. Neither an unlock nor a
/// rollback to a savepoint takes back what it has learned, so the claim outlasts both.
pub fn claim_lock(claim: Claim) {
    with(|it| {
        let is_full = it.lock_claims.len() >= LOCK_CLAIMS_MAX;
        it.lock_claims.insert(Claim::shared(keys::ADVISORY));
        it.lock_claims.insert(if is_full { Claim::exclusive(keys::ADVISORY) } else { claim });
    });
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
    }
    with(|transaction| transaction.add_change(change));
    check_size(with(|transaction| transaction.bytes()));
}

/// Adds a stream of rows, which have this weight.
pub fn add_rows(rows: Rows, weight: usize) {
    with(|transaction| transaction.weight += weight);
    push(&Change::Rows(rows));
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
    crate::locks::audit::note_claims(table, since, claims);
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
    crate::locks::audit::note_claims(table, Some(position), &[claim]);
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

/// Turns the rows written so far into changes, as their tables stand now.
pub fn cut() {
    if is_capturing() {
        guard::check(Occasion::SchemaChange);
    }
    encode_events();
}

fn encode_events() {
    crate::data::sandbox::before_write();
    let pending = with(|it| {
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
        Some((events, it.encoder.take().unwrap_or_default()))
    });
    let Some((mut events, mut encoder)) = pending else { return };
    // Names in the write set must be no older than the position that it is certified from.
    with(|it| it.encoded_at = it.encoded_at.or(crate::data::position::announcing_after()));
    // SAFETY: a transaction is running.
    unsafe { pg_sys::AcceptInvalidationMessages() };
    events.sort_unstable_by_key(|event| event.table.to_u32());
    // SAFETY: a transaction is running. Fetching a TOASTed value needs a snapshot to be active.
    unsafe { pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot()) };
    for events in events.chunk_by(|one, other| one.table == other.table) {
        encoder.encode(events);
        if with(|it| it.spool.is_some()) && bloat::is_worth_reclaiming(events) {
            with(|it| it.spool.iter_mut().for_each(|it| it.add_bloated_table(events[0].table)));
        }
    }
    // SAFETY: it was pushed above.
    unsafe { pg_sys::PopActiveSnapshot() };
    crate::locks::twins::end_cut();
    with(|it| {
        if it.peak_bytes > KEPT_BYTES_MAX {
            return;
        }
        it.encoder = Some(encoder);
        if it.events.is_empty() {
            events.clear();
            it.events = events;
        }
    });
}

/// Cuts, then runs DDL. Rows that it writes are captured as usual, and the guard forgives what
/// only DDL writes: catalogs, a table that it fills, a materialized view.
///
/// While any write has yet to be reported there can be no cut, however deep the statements nest: a
/// later write of the same row would get ahead of it. DDL on temporary objects needs no cut; any
/// other is refused when its change is pushed.
pub fn excused<R>(run: impl FnOnce() -> R) -> R {
    excuse(!CAPTURING.get(), run)
}

fn excuse<R>(is_script: bool, run: impl FnOnce() -> R) -> R {
    let outstanding = guard::outstanding();
    if outstanding.is_empty() {
        encode_events();
    }
    let result = EXCUSED.during(true, run);
    guard::settle(&outstanding, is_script);
    result
}

/// As [`excused`], for a statement that every member will run again with the same effect, so that
/// nothing it writes or locks is captured.
pub fn uncaptured<R>(run: impl FnOnce() -> R) -> R {
    excuse(true, || CAPTURING.during(false, run))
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
        role: crate::session::login_role(),
        is_administrator,
        running: None,
        spool: None,
    }
}

/// Lets the group's search for deadlocks see that this transaction will wait for a job's workers,
/// and they for the readers in their way. Returns the key for [`JobSpec::running`].
pub fn begin_wait_for_workers() -> Option<Key> {
    let key = Key::from_hash(crate::pg::backend::random());
    let lock = Lock { key, mode: LockMode::Running };
    crate::locks::acquire(&[lock], WaitPolicy::Block);
    Some(key)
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
            ledger: it.ledger.clone(),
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
    with(|it| {
        let Some(savepoint) = it.savepoints.pop() else { return };
        it.events.truncate(savepoint.events);
        it.cut_at = savepoint.cut_at;
        it.ledger = savepoint.ledger;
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
    abandoned::forget();
    caught_conflicts::forget();
    overtaken::forget();
    crate::data::table::forget_writers();
    crate::sequences::on_transaction_end();
    crate::pg::isolation::after_transaction();
    read_committed::end();
    start::end();
    CURRENT.with(|current| {
        let small = current.take().filter(|it| it.peak_bytes <= KEPT_BYTES_MAX);
        *current = small.map(|mut old| {
            old.ledger.clear();
            Transaction {
                events: emptied(old.events),
                ledger: old.ledger,
                changes: emptied(old.changes),
                claims: emptied(old.claims),
                tables: emptied(old.tables),
                encoder: old.encoder,
                ..Transaction::default()
            }
        });
    });
}
