//! Which locks a write or a row lock needs in the group, and from which position its claims hold.
//! `locks/README.md` has the argument.

use std::rc::Rc;
use std::time::Duration;

use interlock_changes::keys;
use interlock_link::{Lock, LockMode};
use interlock_writeset::{Claim, Key, Mode, Position};
use pgrx::PgSqlErrorCode::ERRCODE_OUT_OF_MEMORY;
use pgrx::pg_sys::panic::ErrorReport;
use pgrx::pg_sys::{self, ItemPointerData, LockWaitPolicy, Relation, TM_Result, TupleTableSlot};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::ahead;
use super::value_locks::{
    Rivals, Values, is_duplicate, lock_new_value, lock_old_value, lock_value,
};
use super::versions::newest_version;
use crate::capture::convoy;
use crate::capture::transaction::{self, read_committed, start, statement};
use crate::data::keys::{Precision, Strength};
use crate::data::table::{Index, OpenIndexes, Table, Tuple, Version, place_of};
use crate::data::{last_change, position};
pub use crate::locks::held::Outcome;
use crate::locks::held::{self, Mark, lock_for};
use crate::locks::unguarded::{PAST_LIMIT, Reads};
use crate::locks::{first_writer, owed, twins, unlocked, values};
use crate::pg::backend::{Local, Scratch};
use crate::pg::error::raise;
use crate::pg::{compat, isolation};
use crate::sequences::currval::is_current_value;
use crate::write_set::claimant::Claimant;

/// A statement that has locked this many rows of one table is a bulk statement. If it changes rows
/// there, it locks the whole table instead. Its further locks on new values, and on the rows that its
/// foreign keys refer to, are [owed]. `SELECT ... FOR` is never one.
const BULK_ROWS_MIN: usize = 8 << 10;

/// How long a bulk statement waits for a whole table, with other writers queued behind it.
const ESCALATION_PATIENCE: Duration = Duration::from_secs(1);

/// Past this many locks, a statement owes all but those of `SELECT ... FOR`, and its
/// first few in each table.
const LOCKS_MAX: usize = 32 << 10;
const FIRST_ROWS: usize = 64;

/// What is about to be done in the heap.
#[derive(Clone, Copy)]
pub enum Operation<'a> {
    Insert(&'a [*mut TupleTableSlot], OnDuplicate),
    Update(ItemPointerData, *mut TupleTableSlot),
    Delete(ItemPointerData),
    Lock(ItemPointerData, Intent, Strength, LockWaitPolicy::Type),
}

/// Whether an insert ends at the first index that has its value, before it needs any other.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OnDuplicate {
    Fails,
    /// As `ON CONFLICT` may, and the other rows of a batch.
    GoesOn,
}

/// Why a row is locked. As in PostgreSQL, the check of a unique value waits only for writers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Intent {
    /// By `SELECT ... FOR`, whose client may rely on it without ever committing.
    Select,
    Hold,
    Write,
    Check,
}

impl Intent {
    pub(super) fn mode(self, strength: Strength) -> LockMode {
        match (self, strength) {
            (Self::Write, Strength::NoKeyUpdate) => LockMode::WriteNoKey,
            (Self::Write, Strength::Update) => LockMode::WriteKey,
            (Self::Check, _) => LockMode::UniqueValue,
            _ => mode_of(strength),
        }
    }
}

/// When an operation asks for its locks.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Timing {
    /// Before it calls the heap.
    First,
    /// Afterwards, in a batch with those of other rows. Until then they are [owed].
    Later,
    #[default]
    Never,
}

/// An operation that has its locks. [`Attempt::end`] must follow, unless it raises an error.
#[derive(Clone, Copy)]
#[must_use]
pub struct Attempt {
    pub outcome: Outcome,
    mark: Mark,
    /// Every commit up to here was visible before the heap looked at the row.
    since: Position,
    is_recent: bool,
    /// It updates or deletes a row.
    replaces: bool,
}

/// What one operation needs. The buffers are kept for the next.
#[derive(Default)]
struct Needs {
    table: Option<Rc<Table>>,
    /// That on the row, and then those on constrained values.
    locks: Vec<Lock>,
    row_lock: Option<Lock>,
    strength: Option<Strength>,
    /// Other rows may equal this one.
    is_twin: bool,
    /// The transaction has written the row's newest version.
    is_own: bool,
    /// How strongly it has locked that version on this member, if it may have no such lock in the group.
    local_lock: Option<Strength>,
    /// The transaction had the row locked before, perhaps less strongly.
    was_held: bool,
    /// A lock that is waited for even by `SKIP LOCKED`, since only a commit holds it against us.
    gate: Option<Lock>,
    /// The key of the row without one of its own that is being updated, and where its new version goes.
    renamed: Option<(Key, *mut TupleTableSlot)>,
    claims: Vec<Claim>,
    /// The keys of the rows that it writes: first those of the version which it replaces, and then new primary keys.
    written: Vec<Key>,
    /// How many of the first claims are those of the lock on its row.
    row_claims: usize,
    timing: Timing,
    /// A deferred trigger writes or locks this row. It loses only to those who have written it, since it fails the `COMMIT`.
    is_deferred: bool,
    /// It is the check of a foreign key.
    is_reference: bool,
    /// How many of its locks are on values that hold a number just drawn from a sequence.
    drawn: usize,
    /// In the order of the indexes, in which PostgreSQL would wait for them.
    values: Values,
    /// They end at a value that is taken. The others are needed only if that has gone after the wait.
    ends_at_duplicate: bool,
    rivals: Rivals,
    old: Tuple,
    new: Tuple,
    changed: Vec<usize>,
    scratch: Vec<u8>,
}

/// How much the running statement has asked for in one table.
#[derive(Clone, Copy, Default)]
struct Usage {
    statement_start: pg_sys::TimestampTz,
    rows: usize,
    has_tried_escalation: bool,
}

static NEEDS: Local<Option<Box<Needs>>> = Local::new(None);
static USAGE: Local<FxHashMap<Key, Usage>> = Local::new(FxHashMap::with_hasher(FxBuildHasher));

/// Waits for the locks that an operation needs.
///
/// # Safety
/// `relation` is an open, replicated table, and `operation` is on its rows.
pub unsafe fn begin(relation: Relation, operation: Operation) -> Attempt {
    // SAFETY: as the caller promises.
    unsafe { begin_if(relation, operation, |table| timing_of(table, operation)) }
}

/// Appends the locks that [`begin`] would ask for now. Returns false if that cannot be said without effects,
/// or if it would not ask first.
///
/// # Safety
/// As for [`begin`], and `table` describes `relation`.
pub unsafe fn foresee(
    relation: Relation,
    table: &Table,
    operation: Operation,
    locks: &mut Vec<Lock>,
) -> bool {
    let is_in_bulk = || {
        with_usage(table, |usage| usage.rows >= BULK_ROWS_MIN)
            || held::count_for_writes() >= LOCKS_MAX
            || held::covers(all_rows(table))
    };
    let is_plain = |it: &Index| {
        it.constraint.is_none() || !it.is_computed && !it.has_shared_removals() && it.is_immediate
    };
    if has_every_row(table)
        || operation.row().is_some() && table.row_index().is_none()
        || operation.is_for_write() && (is_in_bulk() || !table.indexes.iter().all(is_plain))
    {
        return false;
    }
    let mut needs = NEEDS.with(Option::take).unwrap_or_default();
    (needs.timing, needs.is_deferred) = (Timing::First, false);
    // SAFETY: as the caller promises.
    unsafe { needs.work_out(relation, table, operation, operation.row()) };
    locks.extend(needs.locks.iter().filter(|&&lock| !held::covers(lock)));
    // `SKIP LOCKED` does not simply skip such a row.
    let is_ours = !operation.may_wait() && (needs.is_own || needs.local_lock.is_some());
    NEEDS.set(Some(needs));
    !is_ours
}

/// Whether a lock on the table keeps out all who could lock its rows.
fn has_every_row(table: &Table) -> bool {
    crate::locks::tables::has_every_row(table.key)
}

fn raise_table_full() -> ! {
    raise(
        ErrorReport::new(ERRCODE_OUT_OF_MEMORY, "could not lock any more rows", "interlock")
            .set_detail("The group's lock table has no more room for this transaction.")
            .set_hint("Lock fewer rows at a time, or first use LOCK TABLE in EXCLUSIVE mode."),
    )
}

/// # Safety
/// As for [`begin`].
unsafe fn begin_if(
    relation: Relation,
    operation: Operation,
    timing: impl FnOnce(&Table) -> Timing,
) -> Attempt {
    // SAFETY: as the caller promises.
    let table = unsafe { Table::of(relation) };
    let mut needs = NEEDS.with(Option::take).unwrap_or_default();
    needs.claims.clear();
    needs.written.clear();
    needs.renamed = None;
    needs.rivals.deferrable.clear();
    needs.timing = timing(&table);
    needs.is_reference = operation.is_for_write() && operation.may_lock_old_version();
    let (is_wanted, mark) = (needs.timing == Timing::First, held::mark());
    let began_at = position::visible();
    needs.is_deferred = is_wanted
        && statement::is_at_commit()
        && isolation::is_locking()
        && operation.row().is_some()
        && !needs.is_reference;
    let replaces = matches!(operation, Operation::Update(..) | Operation::Delete(_));
    let mut attempt =
        Attempt { outcome: Outcome::Unasked, mark, since: Position(0), is_recent: false, replaces };
    // SAFETY: as the caller promises, and the statement's snapshot keeps newer versions.
    let writer = |tid| unsafe {
        let version = Version::pin(relation, place_of(newest_version(relation, tid)));
        let writer = version.writer();
        version.release();
        writer
    };
    let is_recent =
        || operation.row().is_some_and(|tid| read_committed::is_recent(&table, || writer(tid)));
    let may_be_second = || {
        isolation::first_writer_wins()
            && !matches!(operation, Operation::Lock(..))
            && position::visible() > start::position()
    };
    if needs.timing != Timing::Never
        || read_committed::takes_claims(&table)
        || may_be_second()
        || is_recent()
    {
        // SAFETY: as the caller promises.
        attempt.outcome = unsafe { needs.meet(relation, &table, operation) };
        if let Operation::Update(tid, _) | Operation::Delete(tid) = operation
            && may_be_second()
        {
            // Claims do not tell equal rows apart, and a schema change may have given the row another key.
            if needs.is_twin || needs.is_deferred || last_change::of_schema() > start::position() {
                first_writer::check_writer(&table, writer(tid));
            }
            first_writer::check_keying(&table);
            needs.check_later(
                &table,
                needs.written.first().copied().map(Claim::exclusive).as_slice(),
            );
            if is_wanted {
                first_writer::check();
            }
        }
    }
    if matches!(operation, Operation::Lock(_, Intent::Select, ..)) {
        held::note_selected(held::count().saturating_sub(mark.held));
    }
    let is_locked = is_wanted && needs.row_lock.is_none_or(held::covers);
    if !is_locked
        && needs.timing != Timing::Later
        && operation.is_for_write()
        && attempt.outcome != Outcome::Refused
    {
        unlocked::note_limit();
        if !has_every_row(&table) {
            PAST_LIMIT.with(Reads::note_write);
        }
    }
    let may_go_on = is_locked || needs.is_own || attempt.outcome == Outcome::Refused;
    if is_wanted && !may_go_on && operation.needs_own_lock(&table) {
        raise_table_full();
    }
    if !is_locked
        && attempt.outcome != Outcome::Refused
        && operation.row().is_some()
        && table.row_index().is_none()
        && !read_committed::takes_claims(&table)
    {
        twins::lose_track();
    }
    if is_wanted && !needs.rivals.deferrable.is_empty() {
        let Rivals { deferrable, deferrable_taken, .. } = &mut needs.rivals;
        deferrable_taken.iter().copied().for_each(values::put_off);
        let free = deferrable.drain(..).filter(|it| !deferrable_taken.contains(it));
        if values::acquire_or_put_off(&table, free, began_at) != Outcome::Unasked {
            attempt.outcome = Outcome::Granted;
        }
    }
    needs.claims.retain(|it| it.mode() == Mode::Shared || !values::was_put_off(it.key()));
    if attempt.outcome == Outcome::Granted && !needs.was_held {
        let rows = if let Operation::Insert(slots, _) = operation { slots.len() } else { 1 };
        with_usage(&table, |usage| usage.rows += rows);
    }
    (attempt.since, attempt.is_recent) = (position::visible(), is_recent());
    // SAFETY: as the caller promises.
    let oid = unsafe { (*relation).rd_id };
    crate::schema::claims::table_locks::note_operation(&table, oid);
    read_committed::before_operation(&table, attempt.since, operation.may_lock_old_version());
    attempt.is_recent |= needs.is_deferred
        && !read_committed::takes_claims(&table)
        && read_committed::has_room_for_recent();
    needs.table = Some(table);
    NEEDS.set(Some(needs));
    attempt
}

/// Waits until nobody is changing a row, and takes no lock on it. Returns whether it has asked.
///
/// # Safety
/// `relation` is an open, replicated table, and has a version at `tid`.
pub unsafe fn wait_for_writers(relation: Relation, tid: ItemPointerData) -> bool {
    let check = Operation::Lock(tid, Intent::Check, Strength::Share, LockWaitPolicy::LockWaitBlock);
    // SAFETY: as the caller promises.
    unsafe {
        if with_usage(&Table::of(relation), |usage| usage.rows >= BULK_ROWS_MIN) {
            return false;
        }
        let attempt = begin(relation, check);
        held::release_since(attempt.mark);
        attempt.outcome == Outcome::Granted
    }
}

impl Attempt {
    /// Makes the operation's claims if it was done, and gives its locks back if there was no row.
    pub fn end(self, result: TM_Result::Type) {
        match result {
            TM_Result::TM_Ok => {
                let Some(mut needs) = NEEDS.with(Option::take) else { return };
                if let Some(table) = &needs.table.clone() {
                    if let Some((origin, slot)) = needs.renamed {
                        // SAFETY: the update has just put the new version's place into its slot.
                        twins::note_origin(table, place_of(unsafe { (*slot).tts_tid }), origin);
                    }
                    needs.claim(table, self);
                    if needs.timing == Timing::Later {
                        needs.owe(table, self);
                    }
                }
                NEEDS.set(Some(needs));
            }
            TM_Result::TM_Deleted | TM_Result::TM_WouldBlock => held::release_since(self.mark),
            _ => {}
        }
    }
}

impl Operation<'_> {
    pub fn row(self) -> Option<ItemPointerData> {
        match self {
            Self::Insert(..) => None,
            Self::Update(tid, _) | Self::Delete(tid) | Self::Lock(tid, ..) => Some(tid),
        }
    }

    /// Others go on under their claims if they are too many.
    fn needs_own_lock(self, table: &Table) -> bool {
        matches!(self, Self::Lock(_, Intent::Select, ..)) && !has_every_row(table)
    }

    /// Whether it is a write, or locks a row on behalf of one.
    fn is_for_write(self) -> bool {
        !matches!(self, Self::Lock(_, Intent::Select | Intent::Check, ..))
    }

    fn may_wait(self) -> bool {
        !matches!(self, Self::Lock(.., policy) if policy != LockWaitPolicy::LockWaitBlock)
    }

    /// `FOR KEY SHARE` lets others replace the version that it has locked.
    pub fn may_lock_old_version(self) -> bool {
        matches!(self, Self::Lock(.., Strength::KeyShare, _))
    }
}

fn with_usage<R>(table: &Table, use_it: impl FnOnce(&mut Usage) -> R) -> R {
    // SAFETY: it only reads a global.
    let statement_start = unsafe { pg_sys::GetCurrentStatementStartTimestamp() };
    USAGE.with(|all| {
        let usage = all.entry(table.key).or_default();
        if usage.statement_start != statement_start {
            *usage = Usage { statement_start, ..Usage::default() };
        }
        use_it(usage)
    })
}

/// When an operation is to take its locks. A bulk statement may lock the table here, in place of its rows.
fn timing_of(table: &Table, operation: Operation) -> Timing {
    if operation.needs_own_lock(table) {
        return Timing::First;
    }
    // The locks of rows without a key stand for more than their claims say.
    let may_skip =
        operation.is_for_write() && (operation.row().is_none() || table.row_index().is_some());
    if may_skip
        && unlocked::skip_lock(operation.row().is_some() && !operation.may_lock_old_version())
    {
        return Timing::Never;
    }
    let strength = match operation {
        Operation::Insert(..) => None,
        Operation::Update(..) => Some(Strength::NoKeyUpdate),
        Operation::Delete(_) => Some(Strength::Update),
        Operation::Lock(.., strength, _) => Some(strength),
    };
    let may_escalate = strength >= Some(Strength::NoKeyUpdate) && isolation::is_locking();
    if may_escalate && held::covers(all_rows(table)) {
        return timing_in_bulk(table, operation);
    }
    let usage = with_usage(table, |usage| *usage);
    let is_selected = matches!(operation, Operation::Lock(_, Intent::Select, ..));
    let count = if is_selected { held::count() } else { held::count_for_writes() };
    let has_room = count < LOCKS_MAX || usage.rows < FIRST_ROWS;
    if !operation.may_wait() || has_room && usage.rows < BULK_ROWS_MIN {
        return Timing::First;
    }
    if may_escalate
        && !with_usage(table, |it| std::mem::replace(&mut it.has_tried_escalation, true))
        && let Some(grant) = crate::locks::acquire_within(all_rows(table), ESCALATION_PATIENCE)
    {
        held::add(&[all_rows(table)], &grant);
    } else if has_room && strength > Some(Strength::KeyShare) {
        return Timing::First;
    }
    timing_in_bulk(table, operation)
}

/// Like [`timing_of`], for a statement that is to be spared a round trip for each row.
fn timing_in_bulk(table: &Table, operation: Operation) -> Timing {
    let is_full = held::count_for_writes() >= held::WRITE_LOCKS_MAX;
    match operation {
        _ if is_full || !operation.is_for_write() || has_every_row(table) => Timing::Never,
        // `COPY` brings its own batches.
        Operation::Insert([_, _, ..], _) => Timing::First,
        // No statement is left that could fail for a rival who gets in first.
        Operation::Lock(.., Strength::KeyShare, _) if statement::is_at_commit() => Timing::First,
        _ => Timing::Later,
    }
}

fn all_rows(table: &Table) -> Lock {
    Lock { key: table.key, mode: LockMode::TableExclusive }
}

pub fn mode_of(strength: Strength) -> LockMode {
    match strength {
        Strength::KeyShare => LockMode::KeyShare,
        Strength::Share => LockMode::Share,
        Strength::NoKeyUpdate => LockMode::NoKeyUpdate,
        Strength::Update => LockMode::Update,
    }
}

impl Needs {
    /// Has the statement find out whether these claims of the operation would lose. Their grants
    /// mostly show that they would not.
    fn check_later(&self, table: &Rc<Table>, claims: &[Claim]) {
        // A row without a primary key is also claimed by all its values, which no lock stands for.
        let are_locked = self.timing == Timing::First && table.row_index().is_some();
        let last_rival = if are_locked { held::last_conflict() } else { position::visible() };
        // The verdict on a whole transaction comes soon enough, since its client sees nothing before.
        if last_rival > start::position() && !unlocked::has_skipped() {
            first_writer::check_later(table, claims.iter().copied());
        }
    }

    /// Makes the claims of an operation that the heap has done.
    fn claim(&self, table: &Rc<Table>, attempt: Attempt) {
        if isolation::first_writer_wins() {
            read_committed::claim_written(table, &self.written);
            // A duplicate is no conflict, and the indexes have yet to look for one.
            let new = self.written.iter().skip(usize::from(attempt.replaces));
            self.check_later(table, &new.copied().map(Claim::exclusive).collect::<Vec<_>>());
        } else if !isolation::is_read_committed() && isolation::is_locking() && !self.is_reference {
            let from_grant = if attempt.is_recent { self.row_claims } else { 0 };
            self.check_later(table, &self.claims[from_grant..]);
            if let Some(&unchanged) = self.written.first().filter(|_| self.is_deferred) {
                transaction::claim_on(table, Claim::exclusive(unchanged));
                self.check_later(table, &[Claim::exclusive(unchanged)]);
            }
        }
        let has_new_key = self.written.len() > usize::from(attempt.replaces);
        if has_new_key && (isolation::first_writer_wins() || !isolation::is_read_committed()) {
            first_writer::note_new_key(table);
        }
        match attempt.is_recent {
            true => read_committed::claim_recent(table, attempt.since, &self.claims),
            false => read_committed::claim(table, attempt.since, &self.claims),
        }
        // Claims that share a position are certified from before their grants.
        let is_full = isolation::is_read_committed() && !read_committed::takes_claims(table);
        if is_full && self.timing == Timing::First {
            first_writer::check_granted(table, self.dated_claims(table, attempt));
        }
    }

    /// The operation's claims, each with the position from which it will be certified. That of a
    /// reference is left out if the cut makes it, since no earlier rival counts then.
    fn dated_claims(&self, table: &Table, attempt: Attempt) -> Vec<(Position, Claim)> {
        let is_weak = self.strength == Some(Strength::KeyShare) && !self.is_twin;
        let date = |(at, &claim)| {
            let earlier = match isolation::is_read_committed() {
                true => read_committed::shared_position(table, claim, at < self.row_claims),
                false => Some(start::position()),
            };
            (earlier.is_none() || !is_weak).then_some((earlier.unwrap_or(attempt.since), claim))
        };
        self.claims.iter().enumerate().filter_map(date).collect()
    }

    /// Leaves the locks of an operation that the heap has done to a later batch.
    fn owe(&mut self, table: &Rc<Table>, attempt: Attempt) {
        // A lock on all rows keeps out neither `FOR KEY SHARE` nor an insert.
        let has_row = self.strength < Some(Strength::Update) && held::covers(all_rows(table));
        // Whoever wants a unique value that was there before finds it taken, and fails no commit.
        let is_contested = |lock: &Lock| {
            self.claims.iter().any(|it| {
                it.key() == lock.key
                    && (it.mode() == Mode::Exclusive || lock.mode != LockMode::UniqueValue)
            })
        };
        self.locks.retain(|lock| match Some(*lock) == self.row_lock {
            true => !has_row,
            false => {
                !attempt.replaces
                    || self.row_lock.is_none_or(|it| it.key != lock.key) && is_contested(lock)
            }
        });
        self.locks.extend(self.rivals.deferrable.drain(..));
        // An equal row that has no number claims its set at once, and the cut does not lock that.
        self.locks.extend(self.claims.first().filter(|_| self.is_twin).map(lock_for));
        self.locks.retain(|&lock| !held::covers(lock));
        if !self.locks.is_empty() {
            owed::add(table, &self.locks, self.dated_claims(table, attempt));
        }
    }

    /// Works out the operation's claims and, if they come first, takes its locks.
    ///
    /// A row is locked by the key of its newest version. That can change during the wait, and always
    /// does in a row without a key. The lock then moves on, or it could deadlock with a key's return.
    ///
    /// # Safety
    /// As for [`begin`], and `table` describes `relation`.
    unsafe fn meet(&mut self, relation: Relation, table: &Table, operation: Operation) -> Outcome {
        // SAFETY: as the caller promises.
        let newest = || operation.row().map(|tid| unsafe { newest_version(relation, tid) });
        let (mark, mut outcome, mut version) = (held::mark(), Outcome::Unasked, newest());
        loop {
            // SAFETY: as the caller promises, and the statement's snapshot keeps newer versions.
            unsafe { self.work_out(relation, table, operation, version) };
            // A drawn number has no rival but one that is inserted by hand, so only a statement's first waits at once.
            if self.timing == Timing::First
                && matches!(operation, Operation::Insert(_, OnDuplicate::Fails))
                && self.drawn > 0
                && self.drawn == self.locks.len()
                && self.rivals.deferrable.is_empty()
                && with_usage(table, |usage| usage.rows > 0)
            {
                self.timing = timing_in_bulk(table, operation);
            }
            if self.timing != Timing::First {
                // A violation is not run again, so it first waits for whoever is removing that value.
                if unlocked::is_skipping() && !convoy::is_running() {
                    self.rivals.taken.drain(..).for_each(values::await_removals);
                    self.rivals.duplicates.drain(..).for_each(crate::locks::await_free);
                }
                return outcome;
            }
            // With a value's lock in hand it must meet no writer in the heap, whose commit may need that lock.
            match outcome {
                Outcome::Unasked => self.rivals.taken.drain(..).for_each(values::await_removals),
                _ => self.locks.extend(self.rivals.taken.drain(..).map(values::against_removals)),
            }
            let shared = self.table_lock(table).or(self.gate).filter(|_| self.row_lock.is_some());
            if !self.is_twin && self.row_lock.is_some_and(|lock| !held::covers(lock)) {
                held::release_since(mark);
            }
            if outcome == Outcome::Unasked {
                let weakest = |lock| Lock { mode: LockMode::KeyShare, ..lock };
                self.was_held = self.row_lock.map(weakest).is_some_and(held::covers);
            }
            if let Some(row) = self.row_lock.filter(|_| self.gate.is_some())
                && held::acquire(&[table.key], &mut vec![row], false) == Outcome::Refused
            {
                held::acquire(
                    &[table.key],
                    &mut vec![Lock { mode: LockMode::KeyShareAtOnce, ..row }],
                    false,
                );
            }
            // The table comes last, so that whoever waits for a row is not in the way of an escalation.
            // One that must wait for the table is without its row meanwhile.
            self.locks.extend(shared);
            let mut asked = held::acquire_with(
                &[table.key],
                &mut self.locks,
                operation.may_wait(),
                ahead::add_next,
            );
            // `SKIP LOCKED` and `NOWAIT` are about rows, and wait for a table as in PostgreSQL.
            if asked == Outcome::Refused
                && self.locks.iter().all(|&lock| Some(lock) == shared || held::covers(lock))
            {
                asked = held::acquire(&[table.key], &mut self.locks, true);
            }
            match asked {
                Outcome::Unasked => return outcome,
                // It wrote the row without a lock, and would overlook its own work. The claims decide.
                Outcome::Refused if self.is_own && !isolation::is_locking() => return outcome,
                Outcome::Refused => {
                    self.check_not_taken(table);
                    return Outcome::Refused;
                }
                Outcome::Granted => outcome = Outcome::Granted,
            }
            let before = std::mem::replace(&mut version, newest());
            let has_moved = before.map(place_of) != version.map(place_of);
            if !(has_moved
                || self.ends_at_duplicate
                || table.indexes.iter().any(Index::has_shared_removals))
            {
                return outcome;
            }
            // The new version needs a number of its own, and should get the lowest.
            if self.is_twin && has_moved {
                held::release_since(mark);
            }
        }
    }

    /// Raises `40001` if another has been granted a row that this transaction has locked on its member
    /// alone. PostgreSQL would have kept the other out, so to skip the row would be a wrong answer.
    fn check_not_taken(&self, table: &Table) {
        let (Some(row), Some(strength)) = (self.row_lock, self.local_lock) else { return };
        let (mark, mode) = (held::mark(), mode_of(strength));
        if held::acquire(&[table.key], &mut vec![Lock { mode, ..row }], false) == Outcome::Refused {
            transaction::raise_missed_holder();
        }
        held::release_since(mark);
    }

    /// The lock on the table that goes with that on the row, and keeps a bulk statement waiting.
    fn table_lock(&self, table: &Table) -> Option<Lock> {
        (self.strength > Some(Strength::KeyShare) && isolation::is_locking())
            .then_some(Lock { key: table.key, mode: LockMode::TableShared })
    }

    /// Fills in the locks and claims of an operation whose row has come to be at `newest`.
    ///
    /// # Safety
    /// As for [`Self::meet`], and `newest` has not been pruned.
    unsafe fn work_out(
        &mut self,
        relation: Relation,
        table: &Table,
        operation: Operation,
        newest: Option<ItemPointerData>,
    ) {
        self.locks.clear();
        self.claims.clear();
        self.written.clear();
        self.values.clear();
        self.rivals.deferrable.clear();
        self.rivals.deferrable_taken.clear();
        self.rivals.taken.clear();
        self.rivals.duplicates.clear();
        (self.row_claims, self.drawn) = (0, 0);
        (self.gate, self.renamed, self.ends_at_duplicate) = (None, None, false);
        (self.row_lock, self.strength, self.is_twin, self.is_own) = (None, None, false, false);
        let memory = Scratch::new();
        let replaces = matches!(operation, Operation::Update(..) | Operation::Delete(_));
        // SAFETY: as the caller promises. The slots hold rows of this table.
        unsafe {
            table.before_operation(relation, replaces, || {
                let mut indexes = OpenIndexes::new(relation, pg_sys::AccessShareLock);
                match (operation, newest) {
                    (Operation::Insert(slots, on_duplicate), _) => slots.iter().for_each(|&slot| {
                        self.new.load(slot);
                        memory.run(|| self.for_insert(relation, table, &mut indexes, on_duplicate));
                    }),
                    (_, Some(newest)) => memory.run(|| {
                        self.for_row(relation, table, &mut indexes, operation, newest);
                    }),
                    (_, None) => unreachable!("all but an insert have a row"),
                }
                indexes.close();
            });
        }
        memory.free();
        // It can give up a value of its own without ever having had its lock.
        let is_needed = |lock: &&Lock| !(self.is_own && values::was_put_off(lock.key));
        self.locks.extend(self.row_lock.iter().chain(self.values.iter().filter(is_needed)));
    }

    /// # Safety
    /// `relation` is open, and `self.new` is a row for it.
    unsafe fn for_insert(
        &mut self,
        relation: Relation,
        table: &Table,
        indexes: &mut OpenIndexes,
        on_duplicate: OnDuplicate,
    ) {
        let Self { claims, written, values, ends_at_duplicate, rivals, new, scratch, .. } = self;
        let precision = Precision::ByOverlap;
        let mut claimant =
            Claimant { table, precision, is_at_cut: false, indexes, claims, scratch };
        claimant.insert(new);
        written.extend(table.row_index().map(|_| claimant.row_key(new)));
        // SAFETY: as the caller promises.
        let columns = unsafe { compat::attributes((*relation).rd_att) };
        let is_drawn = |column: usize| {
            let integers = [pg_sys::INT2OID, pg_sys::INT4OID, pg_sys::INT8OID];
            table.serial.contains(&column)
                && integers.contains(&columns[column].atttypid)
                && new.get(column).is_some_and(|value| is_current_value(value.value() as i64))
        };
        let last = table.indexes.iter().rposition(|index| index.constraint.is_some());
        for (at, index) in table.indexes.iter().enumerate() {
            let (is_drawn, before) =
                (index.is_unique && index.key_columns().any(is_drawn), values.len());
            let may_end = on_duplicate == OnDuplicate::Fails
                && Some(at) < last
                && !is_drawn
                && self.timing != Timing::Later;
            if is_drawn && self.timing == Timing::Never {
                continue;
            }
            // SAFETY: as the caller promises.
            *ends_at_duplicate = unsafe {
                lock_new_value(relation, &mut claimant, at, new, (values, rivals));
                may_end && is_duplicate(relation, &mut claimant, at, new)
            };
            self.drawn += if is_drawn { values.len() - before } else { 0 };
            if *ends_at_duplicate {
                break;
            }
        }
    }

    /// # Safety
    /// As for [`Self::work_out`].
    unsafe fn for_row(
        &mut self,
        relation: Relation,
        table: &Table,
        indexes: &mut OpenIndexes,
        operation: Operation,
        newest: ItemPointerData,
    ) {
        let Self { claims, written, values, rivals, old, new, changed, scratch, .. } = self;
        let precision = Precision::ByOverlap;
        // The heap will report a version that is not the newest, and PostgreSQL will then start over.
        let is_current = operation.row().map(place_of) == Some(place_of(newest));
        // SAFETY: as the caller promises.
        let (strength, version) = unsafe {
            let strength = match operation {
                Operation::Update(tid, slot) => {
                    let version = Version::read(relation, place_of(tid), old);
                    new.load(slot);
                    table.compare(old, new, changed);
                    let strength = table.strength_of_update(old, changed);
                    version.release();
                    strength
                }
                Operation::Lock(.., strength, _) => strength,
                _ => Strength::Update,
            };
            (strength, Version::read(relation, place_of(newest), old))
        };
        let mut claimant =
            Claimant { table, precision, is_at_cut: false, indexes, claims, scratch };
        if table.may_have_twins(old) && !version.is_own() && operation.needs_own_lock(table) {
            twins::number_selected(claimant.row_key(old), place_of(newest));
        }
        let row = claimant.lock(old, place_of(newest), strength);
        self.row_claims = claimant.claims.len();
        (self.is_twin, self.is_own) = (table.may_have_twins(old), version.is_own());
        let replaces = !(self.is_twin && self.is_own || matches!(operation, Operation::Lock(..)));
        if replaces && self.is_deferred {
            written.push(keys::unchanged(claimant.row_key(old)));
        } else if replaces {
            written.push(row.key);
            // Whoever made this version has claimed it by all its values, and not by that key.
            if table.row_index().is_none() && !self.is_twin && !self.is_own {
                written.push(claimant.row_key(old));
            }
        }
        let is_in_doubt = !isolation::is_locking() && !self.is_twin && !operation.may_wait();
        self.local_lock = is_in_doubt.then(|| super::local::own_lock(&version)).flatten();
        let intent = match operation {
            // Only a partial index or an exclusion constraint can find a duplicate in such a row.
            _ if self.is_twin => Intent::Hold,
            Operation::Lock(_, intent, ..) => intent,
            _ => Intent::Write,
        };
        // Whoever wrote a version has kept out all but `FOR KEY SHARE` already.
        let is_covered = self.is_twin
            || isolation::is_locking() && strength < Strength::Update
            || unlocked::has_skipped() && table.row_index().is_some();
        let lock = Lock { key: row.key, mode: intent.mode(strength) };
        self.row_lock = Some(lock).filter(|_| !(is_covered && self.is_own));
        self.strength = Some(strength);

        // Whoever wants a value that is going away waits to see whether it does.
        match operation {
            Operation::Update(..) if is_current => {
                claimant.appear(new, Some(changed), row.is_numbered);
                claimant.vacate(old, Some(changed));
                if table.row_index().is_some_and(|at| table.indexes[at].reads_any(changed)) {
                    written.push(claimant.row_key(new));
                }
                for (at, index) in table.indexes.iter().enumerate() {
                    // The keys of an exclusion constraint may also be those of rows that do not clash.
                    if !index.is_unique || index.reads_any(changed) {
                        lock_value(&mut claimant, at, old, values);
                        // SAFETY: as the caller promises.
                        unsafe {
                            lock_new_value(relation, &mut claimant, at, new, (values, rivals))
                        };
                    } else if !values::is_deferrable(table, at) && table.row_index() != Some(at) {
                        // A duplicate would take the value's lock and then wait for us in the heap.
                        lock_old_value(&mut claimant, at, old, values);
                    }
                }
            }
            Operation::Delete(_) if is_current => {
                claimant.vacate(old, None);
                (0..table.indexes.len())
                    .for_each(|at| lock_old_value(&mut claimant, at, old, values));
            }
            _ => {}
        }
        let keeps_key = matches!(operation, Operation::Update(..))
            && !table.referable.iter().any(|it| changed.contains(it));
        version.release();
        if self.is_twin && isolation::is_locking() {
            self.for_twin(table, operation, newest, (keeps_key, row.is_numbered));
        }
    }

    /// An update gives a row without a key another identity, which no lock `FOR KEY SHARE` would follow.
    /// One that cannot wait gets the row all the same, and the update's commit waits for it instead.
    fn for_twin(
        &mut self,
        table: &Table,
        operation: Operation,
        newest: ItemPointerData,
        (keeps_key, is_numbered): (bool, bool),
    ) {
        let origin = twins::origin(table, place_of(newest)).filter(|_| self.is_own);
        let Some(key) = self.row_lock.map(|it| it.key).or(origin) else { return };
        let reference = keys::reference(key);
        let is_kept_out = held::covers(Lock { key, mode: LockMode::Update });
        match operation {
            Operation::Update(_, slot) if keeps_key && !is_kept_out => {
                self.row_lock = self.row_lock.map(|it| Lock { mode: LockMode::Rename, ..it });
                if is_numbered && twins::has_room_for_origin() {
                    let before = self.claims.len();
                    self.claims.retain(|claim| claim.key() != reference);
                    self.row_claims -= before - self.claims.len();
                    self.renamed = Some((key, slot));
                } else {
                    twins::lose_track();
                    self.claims.push(Claim::exclusive(reference));
                }
            }
            Operation::Lock(tid, Intent::Select | Intent::Hold, Strength::KeyShare, _)
                if !self.is_own =>
            {
                self.gate = (!operation.may_wait()).then(|| lock_for(&Claim::shared(reference)));
                twins::note_stand_in(table, place_of(tid), place_of(newest));
            }
            _ if self.strength == Some(Strength::Update) => {
                self.row_lock = Some(Lock { key, mode: LockMode::Update });
                self.claims.push(Claim::exclusive(reference));
            }
            _ => {}
        }
    }
}

pub fn end() {
    USAGE.with(FxHashMap::clear);
}
