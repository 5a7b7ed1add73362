//! Which locks a write or a row lock needs in the group, and from which position its claims hold.
//! `locks/README.md` has the argument.

use std::rc::Rc;
use std::time::Duration;

use indexmap::IndexSet;
use interlock_changes::keys;
use interlock_link::{Lock, LockMode, RowPurpose, Sharing};
use interlock_writeset::{Claim, Key, Mode, Position};
use pgrx::pg_sys::{self, ItemPointerData, LockWaitPolicy, Relation, TM_Result, TupleTableSlot};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::{keying, read_ahead};
use crate::capture::convoy;
use crate::capture::transaction::{self, audit, read_committed, start, statement};
use crate::data::keys::{Precision, Strength};
use crate::data::table::{OpenIndexes, Table, Tuple, Version, place_of};
use crate::data::{last_change, position};
pub use crate::locks::held::Outcome;
use crate::locks::held::{self, Mark, lock_for};
use crate::locks::{first_writer, lane_rows, late_barrier, owed, spare, twins, values};
use crate::pg::backend::{Local, Scratch};
use crate::pg::settings::threshold;
use crate::pg::{compat, isolation};
use crate::sequences::currval::is_current_value;
use crate::write_set::claimant::Claimant;

/// A statement that has locked this many rows of one table is a bulk statement. If it changes rows
/// there, it locks the whole table instead. Its further locks on new values, and on the rows that its
/// foreign keys refer to, are [owed]. `SELECT ... FOR` is never one.
pub const BULK_ROWS_MIN: usize = 8 << 10;

/// How long a bulk statement waits for a whole table, with other writers queued behind it.
const ESCALATION_PATIENCE: Duration = Duration::from_secs(1);

/// Past this many locks, a statement owes all but those of `SELECT ... FOR`, and its
/// first few in each table and each query.
pub const LOCKS_MAX: usize = 32 << 10;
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
            (Self::Write, Strength::NoKeyUpdate) => LockMode::WRITE_NO_KEY,
            (Self::Write, Strength::Update) => LockMode::WRITE_KEY,
            (Self::Check, _) => LockMode::UNIQUE_VALUE,
            _ => mode_of(strength),
        }
    }
}

/// When an operation asks for its locks.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Timing {
    /// Before it calls the heap.
    First,
    /// It is only being foreseen, so that they can come with those of the rows before it.
    Ahead,
    /// Afterwards, in a batch with those of other rows. Until then they are [owed].
    Later,
    /// A lock on its table stands for them.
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

/// An attempt that leaves room for other operations before its end.
pub struct Suspended(Attempt, Option<Box<Needs>>);

impl Suspended {
    pub fn resume(self) -> Attempt {
        // An operation that came in between may rely on this one's locks.
        if NEEDS.with(|it| it.is_some()) {
            held::keep_all();
        }
        NEEDS.set(self.1);
        self.0
    }
}

pub(super) type Values = IndexSet<Lock, FxBuildHasher>;

/// The locks on new values that are not simply waited for.
#[derive(Default)]
struct Rivals {
    /// Those of deferrable constraints: the ones that no row has, and the others.
    deferrable: Values,
    deferrable_taken: Values,
    /// Those that many values share, if a row has this very one and may be about to go.
    taken: Values,
    /// A value of the last kind was looked for. That must be done again once it is locked.
    has_looked: bool,
    /// A deferrable value that a row has cannot be put off any more, so that row's writers must be kept out.
    needs_all_rows: bool,
    /// Whether to find out if a constraint may refuse the row, and what was found. Only whoever has its locks may be told that.
    looks_for_clash: bool,
    may_clash: bool,
    /// Likewise, whether a row has one of the other unique values, but for the primary key.
    looks_for_duplicate: bool,
    has_duplicate: bool,
}

impl Rivals {
    fn reset(&mut self, timing: Timing) {
        [&mut self.deferrable, &mut self.deferrable_taken, &mut self.taken]
            .into_iter()
            .for_each(Values::clear);
        (self.has_looked, self.needs_all_rows, self.may_clash) = (false, false, false);
        (self.looks_for_clash, self.has_duplicate) = (timing == Timing::Later, false);
        self.looks_for_duplicate = timing == Timing::First;
    }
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
    /// How many of those are of the version that it replaces.
    replaced: usize,
    /// What stands for the removal of its new primary keys, where those are no row keys.
    vacancies: Vec<Key>,
    /// What was visible before all this was last worked out.
    looked_at: Position,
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
    /// Those that come after a value which is taken. They are needed only if that goes, and are owed if it does so unseen.
    past_duplicate: Values,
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

/// A key has been changed in these tables, and its claim left to the cut. No later claim may stand in for that,
/// since a new reference to the old key meets no lock in the heap.
static UNCLAIMED_KEYS: Local<FxHashSet<Key>> = Local::new(FxHashSet::with_hasher(FxBuildHasher));

/// The locks that [`begin`] will ask for unless anything changes, and how strongly it locks its row. The table's keys must
/// be exact and cannot fail. Returns nothing for a row without a key, and for an upsert that may not insert.
///
/// # Safety
/// As for [`begin`], and `table` describes `relation`.
pub unsafe fn foresee(
    relation: Relation,
    table: &Table,
    operation: Operation,
    is_upsert: bool,
) -> Option<(Vec<Lock>, Option<Strength>)> {
    if operation.row().is_some() && table.row_index().is_none() {
        return None;
    }
    let mut needs = NEEDS.with(Option::take).unwrap_or_default();
    // One whose locks come later also finds out whether a constraint may refuse it.
    needs.timing = if is_upsert { Timing::Later } else { Timing::Ahead };
    needs.is_deferred = false;
    // SAFETY: as the caller promises.
    unsafe { needs.work_out(relation, table, operation, operation.row()) };
    let shared = needs.table_lock(table).filter(|_| needs.row_lock.is_some());
    let locks = needs.locks.iter().copied().chain(shared).collect();
    let foreseen = (!needs.rivals.may_clash).then_some((locks, needs.strength));
    NEEDS.set(Some(needs));
    foreseen
}

/// How many more such operations of the statement are to take their locks first, if those come in batches.
pub fn room_for_batch(table: &Table, operation: Operation) -> usize {
    if operation.needs_own_lock(table) || operation.row().is_none() && !has_every_row(table) {
        return usize::MAX;
    }
    let rows_max = match held::count_for_writes() < threshold(LOCKS_MAX) {
        _ if held::covers(all_rows(table)) => 0,
        true => threshold(BULK_ROWS_MIN),
        false => threshold(FIRST_ROWS),
    };
    rows_max.saturating_sub(with_usage(table, |usage| usage.rows))
}

/// Whether a lock on the table keeps out all who could lock its rows.
fn has_every_row(table: &Table) -> bool {
    crate::locks::tables::has_every_row(table.key)
}

/// Waits for the locks that an operation needs.
///
/// # Safety
/// `relation` is an open, replicated table, and `operation` is on its rows.
pub unsafe fn begin(relation: Relation, operation: Operation) -> Attempt {
    // SAFETY: as the caller promises.
    let table = unsafe { Table::of(relation) };
    let mut needs = NEEDS.with(Option::take).unwrap_or_default();
    if operation.row().is_none() {
        crate::locks::refills::check_insert(table.oid);
        late_barrier::before_insert(&table);
    }
    held::forget_some();
    needs.timing = timing_of(&table, operation);
    needs.reset();
    needs.is_reference = operation.is_for_write() && operation.may_lock_old_version();
    let (is_wanted, mark) = (needs.timing == Timing::First, held::mark());
    needs.is_deferred = is_wanted
        && statement::is_at_commit()
        && isolation::takes_write_locks()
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
            && position::newest() > start::position()
    };
    if needs.timing != Timing::Never
        || read_committed::takes_claims(&table)
        || may_be_second()
        || is_recent()
    {
        // SAFETY: as the caller promises.
        attempt.outcome = unsafe { needs.acquire(relation, &table, operation) };
        if let Operation::Update(tid, _) | Operation::Delete(tid) = operation
            && may_be_second()
        {
            // Claims do not tell equal rows apart, and a schema change may have given the row another key.
            if needs.is_twin || needs.is_deferred || last_change::of_schema() > start::position() {
                first_writer::check_writer(&table, writer(tid));
            }
            keying::check_keying(&table);
            let replaced = needs.written[..needs.replaced].iter().copied().map(Claim::exclusive);
            needs.check_later(&table, &replaced.collect::<Vec<_>>());
            if needs.timing == Timing::First {
                first_writer::check();
            }
        }
    }
    if matches!(operation, Operation::Lock(_, Intent::Select, ..)) {
        held::note_selected(held::count().saturating_sub(mark.held));
    }
    owed::note_operation();
    if needs.timing == Timing::Never
        && operation.row().is_some()
        && table.row_index().is_none()
        && !read_committed::takes_claims(&table)
    {
        twins::lose_track();
    }
    if needs.timing != Timing::Never {
        needs.rivals.deferrable_taken.drain(..).for_each(values::put_off);
    }
    if needs.timing == Timing::First && !needs.rivals.deferrable.is_empty() {
        let free = needs.rivals.deferrable.drain(..).collect();
        if values::acquire_or_put_off(&table, free, needs.looked_at) != Outcome::Unasked {
            attempt.outcome = Outcome::Granted;
        }
    }
    let is_own = needs.is_own;
    needs
        .claims
        .retain(|it| it.mode() == Mode::Shared && !is_own || !values::was_put_off(it.key()));
    if attempt.outcome == Outcome::Granted && !needs.was_held {
        let rows = if let Operation::Insert(slots, _) = operation { slots.len() } else { 1 };
        with_usage(&table, |usage| usage.rows += rows);
    }
    attempt.since = if needs.rivals.has_looked { needs.looked_at } else { position::visible() };
    attempt.is_recent = is_recent();
    // SAFETY: as the caller promises.
    let oid = unsafe { (*relation).rd_id };
    crate::schema::claims::table_locks::note_first_use(oid);
    read_committed::before_operation(&table, attempt.since, operation.may_lock_old_version());
    attempt.is_recent |= needs.is_deferred
        && !read_committed::takes_claims(&table)
        && read_committed::has_room_for_recent()
        && !(is_own && UNCLAIMED_KEYS.with(|it| it.contains(&table.key)));
    // An operation that has not been worked out has no strength.
    let may_change_key =
        matches!(operation, Operation::Update(..)) && needs.strength != Some(Strength::NoKeyUpdate);
    if may_change_key && !attempt.is_recent && !read_committed::takes_claims(&table) {
        UNCLAIMED_KEYS.with(|it| it.insert(table.key));
    }
    needs.table = Some(table);
    NEEDS.set(Some(needs));
    if attempt.outcome != Outcome::Unasked {
        read_ahead::note_answer(attempt.outcome);
    }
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
        let attempt = begin(relation, check);
        // A follower counts as running at its convoy's commit, and must not have had to wait then.
        if !convoy::is_following() {
            held::release_since(attempt.mark);
        }
        attempt.outcome == Outcome::Granted
    }
}

impl Attempt {
    pub fn suspend(self) -> Suspended {
        Suspended(self, NEEDS.with(Option::take))
    }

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
                    needs.tell_audit(table);
                    if needs.timing == Timing::Later {
                        needs.owe(table, self);
                    } else if !needs.past_duplicate.is_empty() {
                        let locks = Vec::from_iter(needs.past_duplicate.drain(..));
                        owed::add(table, &locks, needs.dated_claims(table, self));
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

    /// Its client is told of the row at once, so it is never locked later or by a bulk statement's lock.
    fn needs_own_lock(self, table: &Table) -> bool {
        matches!(self, Self::Lock(_, Intent::Select, ..)) && !has_every_row(table)
    }

    /// Whether it comes out the same with or without its lock, given that no rival commits. Equal rows are
    /// told apart by their locks, so a table needs a key for that.
    fn suits_follower_debt(self, table: &Table) -> bool {
        match self {
            Self::Insert(..) => true,
            Self::Lock(_, Intent::Check, ..) => false,
            _ => self.may_wait() && table.row_index().is_some() && !self.may_meet_lane(table),
        }
    }

    /// Whether a transaction in a lane may hold its row, which the heap does not show.
    fn may_meet_lane(self, table: &Table) -> bool {
        self.row().is_some_and(|tid| lane_rows::may_be_held(table.oid, place_of(tid)))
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
    if owed::is_until_hand_off() && operation.suits_follower_debt(table) {
        return Timing::Later;
    }
    if operation.needs_own_lock(table) || spare::has_any() {
        return Timing::First;
    }
    let strength = match operation {
        Operation::Insert(..) => None,
        Operation::Update(..) => Some(Strength::NoKeyUpdate),
        Operation::Delete(_) => Some(Strength::Update),
        Operation::Lock(.., strength, _) => Some(strength),
    };
    let may_escalate = strength >= Some(Strength::NoKeyUpdate) && isolation::takes_write_locks();
    if may_escalate && held::covers(all_rows(table)) {
        return timing_in_bulk(table, operation);
    }
    let usage = with_usage(table, |usage| *usage);
    let is_selected = matches!(operation, Operation::Lock(_, Intent::Select, ..));
    let count = if is_selected { held::count() } else { held::count_for_writes() };
    let has_room = count < threshold(LOCKS_MAX) || usage.rows < threshold(FIRST_ROWS);
    if !operation.may_wait() || has_room && usage.rows < threshold(BULK_ROWS_MIN) {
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
    match operation {
        _ if has_every_row(table) => Timing::Never,
        _ if !operation.is_for_write() || !owed::may_follow(threshold(FIRST_ROWS)) => Timing::First,
        // `COPY` brings its own batches.
        Operation::Insert([_, _, ..], _) => Timing::First,
        // No statement is left that could fail for a rival who gets in first.
        Operation::Lock(.., Strength::KeyShare, _) if statement::is_at_commit() => Timing::First,
        _ if operation.may_meet_lane(table) => Timing::First,
        _ => Timing::Later,
    }
}

fn all_rows(table: &Table) -> Lock {
    Lock { key: table.key, mode: LockMode::AllRows(Sharing::Exclusive) }
}

pub(super) fn some_rows(table: &Table) -> Lock {
    Lock { key: table.key, mode: LockMode::AllRows(Sharing::Shared) }
}

pub fn mode_of(strength: Strength) -> LockMode {
    LockMode::Row(strength, RowPurpose::Hold)
}

/// Adds the locks on what a version has in one index.
pub(super) fn lock_value(claimant: &mut Claimant, at: usize, version: &Tuple, locks: &mut Values) {
    let (kept, is_exact) = (claimant.claims.len(), claimant.table.indexes[at].has_exact_keys());
    claimant.new_value(at, version);
    let values = claimant.claims.drain(kept..).map(|claim| lock_for(&claim));
    let as_unique = |lock| Lock { mode: LockMode::UNIQUE_VALUE, ..lock };
    locks.extend(values.map(|lock| if is_exact { as_unique(lock) } else { lock }));
}

/// Likewise for a value that an operation brings in.
///
/// # Safety
/// `relation` is open, and `version` is a row for it.
unsafe fn lock_new_value(
    relation: Relation,
    claimant: &mut Claimant,
    at: usize,
    version: &Tuple,
    (locks, rivals): (&mut Values, &mut Rivals),
) {
    let (table, index) = (claimant.table, &claimant.table.indexes[at]);
    // SAFETY: as the caller promises.
    let is_taken = |claimant: &mut Claimant| unsafe { is_taken(relation, claimant, at, version) };
    if values::is_deferrable(table, at) {
        match (values::has_room(), is_taken(claimant)) {
            (true, true) => return lock_value(claimant, at, version, &mut rivals.deferrable_taken),
            (true, false) => return lock_value(claimant, at, version, &mut rivals.deferrable),
            (false, is_taken) => {
                rivals.needs_all_rows |= is_taken && !held::covers(all_rows(table))
            }
        }
    } else if index.has_shared_keys() {
        rivals.has_looked = true;
        if is_taken(claimant) {
            lock_value(claimant, at, version, &mut rivals.taken);
        }
    } else if rivals.looks_for_clash {
        rivals.may_clash |= index.excludes() || is_taken(claimant);
    } else if rivals.looks_for_duplicate && index.is_valid && table.row_index() != Some(at) {
        rivals.has_duplicate |= is_taken(claimant);
    }
    lock_value(claimant, at, version, locks);
}

/// Whether a row has the value that a version brings into a unique index.
///
/// # Safety
/// `relation` is open, and `version` is a row for it.
unsafe fn is_taken(
    relation: Relation,
    claimant: &mut Claimant,
    at: usize,
    version: &Tuple,
) -> bool {
    let (table, index) = (claimant.table, &claimant.table.indexes[at]);
    index.is_unique
        && claimant.indexes.entry(table, at, version).is_some_and(|entry| {
            // An entry whose null is distinct from all others has no key.
            index.constraint.as_ref().is_some_and(|it| it.key(&entry, claimant.scratch).is_some())
            // SAFETY: as the caller promises, and only a B-tree can be unique.
            && unsafe { values::exists(relation, claimant.indexes.open(table, at).0, &entry) }
        })
}

/// Whether an index would refuse a new row at once, as things stand.
///
/// # Safety
/// `relation` is open, and `version` is a row for it.
unsafe fn is_duplicate(
    relation: Relation,
    claimant: &mut Claimant,
    at: usize,
    version: &Tuple,
) -> bool {
    let index = &claimant.table.indexes[at];
    let is_plain =
        index.is_valid && index.is_immediate && index.has_exact_keys() && !index.is_computed;
    // SAFETY: as the caller promises.
    is_plain && unsafe { is_taken(relation, claimant, at, version) }
}

/// Like [`lock_value`], for the value of a version that is being replaced or deleted. If other values of a unique index may have its
/// key, it is enough to keep out those who have found their value taken.
fn lock_old_value(claimant: &mut Claimant, at: usize, version: &Tuple, locks: &mut Values) {
    if !claimant.table.indexes[at].has_shared_keys() {
        return lock_value(claimant, at, version, locks);
    }
    let mut exclusive = Values::default();
    lock_value(claimant, at, version, &mut exclusive);
    locks.extend(exclusive.into_iter().map(values::removal));
}

impl Needs {
    /// Has the statement find out whether these claims of the operation would lose. Their grants
    /// mostly show that they would not. But a row that has no row key is claimed by more keys than it is locked by.
    fn check_later(&self, table: &Rc<Table>, claims: &[Claim]) {
        audit::note_check(claims.iter().copied());
        let has_grants = self.timing == Timing::First && table.row_index().is_some();
        let last_rival = if has_grants { held::last_conflict() } else { position::newest() };
        let is_known = |it: &Claim| has_grants && spare::is_unrivalled(it.key());
        if last_rival > start::position() && !claims.iter().all(is_known) {
            first_writer::check_later(table, claims.iter().copied());
        }
    }

    /// Makes the claims of an operation that the heap has done.
    fn claim(&self, table: &Rc<Table>, attempt: Attempt) {
        if isolation::first_writer_wins() {
            read_committed::claim_written(table, &self.written);
            // A duplicate is no conflict, and the indexes have yet to look for one.
            let new = self.written[self.replaced..].iter();
            self.check_later(
                table,
                &new.chain(&self.vacancies).copied().map(Claim::exclusive).collect::<Vec<_>>(),
            );
        } else if !isolation::is_read_committed()
            && isolation::takes_write_locks()
            && !self.is_reference
        {
            let from_grant = if attempt.is_recent { self.row_claims } else { 0 };
            let vacancies = self.vacancies.iter().copied().map(Claim::exclusive);
            let claims = self.claims[from_grant..].iter().copied().chain(vacancies);
            self.check_later(table, &claims.collect::<Vec<_>>());
        }
        let has_new_key = self.written.len() > self.replaced;
        if has_new_key && (isolation::first_writer_wins() || !isolation::is_read_committed()) {
            keying::note_new_key(table);
        }
        match attempt.is_recent {
            true => read_committed::claim_recent(table, attempt.since, &self.claims),
            false => read_committed::claim(table, attempt.since, &self.claims),
        }
        // The index's own check may miss the row that has its value. No cut can tell that there was one.
        let against_kept =
            self.rivals.taken.iter().map(|&it| Claim::exclusive(values::removal(it).key));
        transaction::add_claims_from(Some(attempt.since), table, &against_kept.collect::<Vec<_>>());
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
        self.locks.retain(|lock| match Some(*lock) == self.row_lock {
            true => !has_row,
            false => !attempt.replaces || self.row_lock.is_none_or(|it| it.key != lock.key),
        });
        self.locks.extend(self.rivals.deferrable.drain(..));
        // A bulk statement has this from its first rows, and a follower may not.
        self.locks.extend(self.table_lock(table).filter(|_| convoy::is_following()));
        self.locks.retain(|&lock| !held::covers(lock));
        // A follower's cut comes before its locks, so even its references are checked only by the verdict.
        if convoy::is_following() {
            audit::note_check(self.claims.iter().copied());
        }
        match self.locks.is_empty() {
            true => first_writer::check_granted(table, self.dated_claims(table, attempt)),
            false => owed::add(table, &self.locks, self.dated_claims(table, attempt)),
        }
    }

    /// Names the claims that have no lock of their own: a row's other keys, and a value that it keeps, if that is deferrable
    /// or the locks are owed.
    fn tell_audit(&self, table: &Table) {
        if self.timing == Timing::Never {
            return audit::give_up();
        }
        let follows_row = |&(at, claim): &(usize, &Claim)| {
            let has_such_keys = || {
                table.row_index().is_none()
                    || self.timing == Timing::Later
                    || (0..table.indexes.len()).any(|at| values::is_deferrable(table, at))
            };
            at < self.row_claims || claim.mode() == Mode::Shared && has_such_keys()
        };
        let claims = self.claims.iter().enumerate().filter(follows_row).map(|it| it.1.key());
        let reference = self.row_lock.iter().map(|it| keys::reference(it.key));
        let lock = self.row_lock.or(self.values.first().copied().filter(|_| !self.is_own));
        let replaced = self.written[..self.replaced].iter().copied();
        audit::note_guard(claims.chain(reference).chain(replaced), lock.map(|it| it.key));
    }

    /// Works out the operation's claims and, if they come first, takes its locks.
    ///
    /// A row is locked by the key of its newest version. That can change during the wait, and always
    /// does in a row without a key. The lock then moves on, or it could deadlock with a key's return.
    ///
    /// # Safety
    /// As for [`begin`], and `table` describes `relation`.
    unsafe fn acquire(
        &mut self,
        relation: Relation,
        table: &Table,
        operation: Operation,
    ) -> Outcome {
        // SAFETY: as the caller promises.
        let newest = || operation.row().map(|tid| unsafe { newest_version(relation, tid) });
        let (mut mark, mut outcome, mut version) = (held::mark(), Outcome::Unasked, newest());
        let mut has_awaited_removals = false;
        loop {
            // SAFETY: as the caller promises, and the statement's snapshot keeps newer versions.
            unsafe { self.work_out(relation, table, operation, version) };
            // Such a row has got another key, whose grant tells nothing of that commit.
            if table.row_index().is_none()
                && !self.is_own
                && version.map(place_of) != operation.row().map(place_of)
            {
                held::note_conflict();
            }
            let Rivals { may_clash, needs_all_rows, .. } = self.rivals;
            if self.timing == Timing::Later
                && (may_clash || needs_all_rows || !self.rivals.taken.is_empty())
            {
                self.timing = Timing::First;
                continue;
            }
            // A drawn number has no rival but one that is inserted by hand, so only a query's first waits at once.
            if self.timing == Timing::First
                && matches!(operation, Operation::Insert(_, OnDuplicate::Fails))
                && self.drawn > 0
                && self.drawn == self.locks.len()
                && self.rivals.deferrable.is_empty()
                && outcome == Outcome::Unasked
            {
                self.timing = if has_every_row(table) { Timing::Never } else { Timing::Later };
            }
            if self.timing != Timing::First {
                return outcome;
            }
            // A value that is still taken after that wait keeps its row's writers out, so that it meets none in the heap.
            if !self.rivals.taken.is_empty() && !std::mem::replace(&mut has_awaited_removals, true)
            {
                self.rivals.taken.iter().for_each(|&it| values::await_removals(table, it));
                version = newest();
                continue;
            }
            self.locks.splice(..0, self.rivals.taken.iter().copied().map(values::against_removals));
            self.locks.extend(needs_all_rows.then(|| all_rows(table)));
            let shared = self.table_lock(table).or(self.gate).filter(|_| self.row_lock.is_some());
            if !self.is_twin && self.row_lock.is_some_and(|lock| !held::covers(lock)) {
                held::release_since(mark);
            }
            if outcome == Outcome::Unasked {
                let weakest = |lock| Lock { mode: LockMode::FOR_KEY_SHARE, ..lock };
                self.was_held = self.row_lock.map(weakest).is_some_and(held::covers);
            }
            if let Some(row) = self.row_lock.filter(|_| self.gate.is_some())
                && held::acquire(table.key, &mut vec![row], false) == Outcome::Refused
            {
                held::acquire(
                    table.key,
                    &mut vec![Lock { mode: LockMode::KEY_SHARE_AT_ONCE, ..row }],
                    false,
                );
            }
            // The table comes last, so that whoever waits for a row is not in the way of an escalation.
            // One that must wait for the table is without its row meanwhile.
            self.locks.extend(shared);
            let mut asked = held::acquire(table.key, &mut self.locks, operation.may_wait());
            // `SKIP LOCKED` and `NOWAIT` are about rows, and wait for a table as in PostgreSQL.
            if asked == Outcome::Refused
                && self.locks.iter().all(|&lock| Some(lock) == shared || held::covers(lock))
            {
                if self.table_lock(table).is_some() {
                    // Whoever has all rows may yet ask for this one.
                    held::release_since(mark);
                    held::acquire(table.key, &mut vec![some_rows(table)], true);
                    (mark, outcome, version) = (held::mark(), Outcome::Granted, newest());
                    continue;
                }
                asked = held::acquire(table.key, &mut self.locks, true);
            }
            match asked {
                Outcome::Unasked => return outcome,
                // It wrote the row without a lock, and would overlook its own work. The claims decide.
                Outcome::Refused if self.is_own && !isolation::takes_write_locks() => {
                    return outcome;
                }
                Outcome::Refused => {
                    self.check_not_taken(table);
                    return Outcome::Refused;
                }
                Outcome::Granted => outcome = Outcome::Granted,
            }
            if matches!(operation, Operation::Insert(..) | Operation::Update(..)) {
                let Rivals { has_duplicate, needs_all_rows, taken, .. } = &self.rivals;
                late_barrier::after_grant(
                    table,
                    *has_duplicate || *needs_all_rows || !taken.is_empty(),
                );
            }
            let before = std::mem::replace(&mut version, newest());
            let has_moved = before.map(place_of) != version.map(place_of);
            if !has_moved && self.past_duplicate.is_empty() && !self.rivals.has_looked {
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
        if held::acquire(table.key, &mut vec![Lock { mode, ..row }], false) == Outcome::Refused {
            transaction::raise_missed_holder();
        }
        held::release_since(mark);
    }

    /// The lock on the table that goes with that on the row, and keeps a bulk statement waiting.
    fn table_lock(&self, table: &Table) -> Option<Lock> {
        (self.strength > Some(Strength::KeyShare)).then(|| some_rows(table))
    }

    fn reset(&mut self) {
        self.locks.clear();
        self.claims.clear();
        self.written.clear();
        self.vacancies.clear();
        self.values.clear();
        self.rivals.reset(self.timing);
        (self.row_claims, self.replaced, self.drawn) = (0, 0, 0);
        self.past_duplicate.clear();
        (self.gate, self.renamed) = (None, None);
        (self.row_lock, self.strength, self.is_twin, self.is_own) = (None, None, false, false);
        self.looked_at = position::visible();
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
        self.reset();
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
        let Self { claims, written, values, past_duplicate, rivals, new, scratch, .. } = self;
        let precision = Precision::ByOverlap;
        let mut claimant =
            Claimant { table, precision, is_at_cut: false, indexes, claims, scratch };
        claimant.insert(new);
        written.extend(table.row_index().map(|_| claimant.row_key(new)));
        self.vacancies.extend(claimant.vacancy(new, None));
        // SAFETY: as the caller promises.
        let columns = unsafe { compat::attributes((*relation).rd_att) };
        let is_drawn = |column: usize| {
            let integers = [pg_sys::INT2OID, pg_sys::INT4OID, pg_sys::INT8OID];
            table.serial.contains(&column)
                && integers.contains(&columns[column].atttypid)
                && new.get(column).is_some_and(|value| is_current_value(value.value() as i64))
        };
        let last = table.indexes.iter().rposition(|index| index.constraint.is_some());
        let mut has_duplicate = false;
        for (at, index) in table.indexes.iter().enumerate() {
            let values = if has_duplicate { &mut *past_duplicate } else { &mut *values };
            let (is_drawn, before) =
                (index.is_unique && index.key_columns().any(is_drawn), values.len());
            let may_end = on_duplicate == OnDuplicate::Fails
                && Some(at) < last
                && !is_drawn
                && self.timing == Timing::First;
            if is_drawn && self.timing == Timing::Never {
                continue;
            }
            // SAFETY: as the caller promises.
            has_duplicate |= unsafe {
                lock_new_value(relation, &mut claimant, at, new, (values, rivals));
                may_end && is_duplicate(relation, &mut claimant, at, new)
            };
            let may_owe = is_drawn
                && !has_duplicate
                && self.timing == Timing::First
                && on_duplicate == OnDuplicate::Fails
                && owed::may_follow(1);
            // SAFETY: as the caller promises.
            if may_owe && !unsafe { is_taken(relation, &mut claimant, at, new) } {
                self.drawn += values.len() - before;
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
        (self.is_twin, self.is_own) = (table.may_have_twins(old), version.is_own());
        let row = claimant.lock(old, &version, strength);
        self.row_claims = claimant.claims.len();
        // An equal row that has no number claims its set at once, and the cut does not lock that.
        values.extend(
            claimant.claims.first().filter(|_| self.is_twin && !row.is_numbered).map(lock_for),
        );
        let has_row_key = table.row_index().is_some();
        let replaces = (has_row_key || !self.is_own) && !matches!(operation, Operation::Lock(..));
        if replaces && !self.is_deferred {
            written.push(row.key);
            // Whoever made this version has claimed it by all its values, and not by that key.
            if !has_row_key && !self.is_twin {
                written.push(claimant.row_key(old));
            }
        }
        self.replaced = written.len();
        let is_in_doubt = !isolation::takes_write_locks() && !self.is_twin && !operation.may_wait();
        self.local_lock = is_in_doubt.then(|| super::local::own_lock(&version)).flatten();
        let intent = match operation {
            // Only a partial index or an exclusion constraint can find a duplicate in such a row.
            _ if self.is_twin => Intent::Hold,
            Operation::Lock(_, intent, ..) => intent,
            _ => Intent::Write,
        };
        // Whoever wrote a version has kept out all but `FOR KEY SHARE` already.
        // In a convoy that may be an earlier rider, who still owes the lock.
        let is_covered = self.is_twin
            || isolation::takes_write_locks()
                && strength < Strength::Update
                && !(has_row_key && owed::is_until_hand_off());
        let lock = Lock { key: row.key, mode: intent.mode(strength) };
        self.row_lock = Some(lock).filter(|_| !(is_covered && self.is_own));
        self.strength = Some(strength);

        // Whoever wants a value that is going away waits to see whether it does.
        match operation {
            Operation::Update(..) if is_current => {
                // The cut may take the transaction's own row for an insert, and locks no set for one that has a key by then.
                let is_left_to_cut = row.is_numbered && (!self.is_own || table.may_have_twins(new));
                claimant.appear(new, Some(changed), is_left_to_cut);
                claimant.vacate(old, Some(changed));
                if table.row_index().is_some_and(|at| table.indexes[at].reads_any(changed)) {
                    written.push(claimant.row_key(new));
                }
                self.vacancies.extend(claimant.vacancy(new, Some(changed)));
                for (at, index) in table.indexes.iter().enumerate() {
                    // A later update may change the value back, and the cut then claims it as kept.
                    if index.has_shared_keys() {
                        lock_old_value(&mut claimant, at, old, values);
                        claimant.kept_value(at, old);
                    }
                    // The keys of an exclusion constraint may also be those of rows that do not clash.
                    if !index.is_unique || index.reads_any(changed) {
                        lock_value(&mut claimant, at, old, values);
                        // SAFETY: as the caller promises.
                        unsafe {
                            lock_new_value(relation, &mut claimant, at, new, (values, rivals))
                        };
                    } else if index.has_exact_keys()
                        && !values::is_deferrable(table, at)
                        && table.row_index() != Some(at)
                    {
                        // A duplicate would take this lock and then wait for us in the heap.
                        lock_value(&mut claimant, at, old, values);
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
        if self.is_twin && isolation::takes_write_locks() {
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
        let is_kept_out = held::covers(Lock { key, mode: LockMode::FOR_UPDATE });
        match operation {
            Operation::Update(_, slot) if keeps_key && !is_kept_out => {
                self.row_lock = self.row_lock.map(|it| Lock { mode: LockMode::RENAME, ..it });
                self.renamed = Some((key, slot));
                if is_numbered && twins::has_room_for_origin() {
                    let before = self.claims.len();
                    self.claims.retain(|claim| claim.key() != reference);
                    self.row_claims -= before - self.claims.len();
                } else {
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
                self.row_lock = Some(Lock { key, mode: LockMode::FOR_UPDATE });
                self.claims.push(Claim::exclusive(reference));
            }
            _ => {}
        }
    }
}

/// Whether a committed transaction has replaced or deleted this version.
///
/// # Safety
/// `relation` is open, and a snapshot sees the version at `tid`.
pub unsafe fn is_outdated(relation: Relation, tid: ItemPointerData) -> bool {
    // SAFETY: as the caller promises.
    let version = unsafe { Version::pin(relation, place_of(tid)) };
    let is_outdated = version.is_outdated();
    version.release();
    is_outdated
}

/// Like [`is_outdated`], but only if it or a later version went under `FOR UPDATE`.
///
/// # Safety
/// As for [`is_outdated`].
pub unsafe fn is_outdated_for_key_share(relation: Relation, tid: ItemPointerData) -> bool {
    let mut place = place_of(tid);
    loop {
        // SAFETY: as the caller promises, and that snapshot keeps newer versions.
        let version = unsafe { Version::pin(relation, place) };
        let replacement = version.is_outdated().then(|| version.replacement());
        version.release();
        match replacement {
            Some((false, next)) if next != place => place = next,
            _ => return replacement.is_some(),
        }
    }
}

/// The last committed version of the row at `tid`, or this transaction's own.
///
/// # Safety
/// `relation` is open, and has a version at `tid`.
pub unsafe fn newest_version(relation: Relation, mut tid: ItemPointerData) -> ItemPointerData {
    let rs_snapshot = &raw mut pg_sys::SnapshotSelfData;
    let mut scan = pg_sys::TableScanDescData { rs_rd: relation, rs_snapshot, ..Default::default() };
    // SAFETY: it reads only those two fields of the scan.
    unsafe { pg_sys::heap_get_latest_tid(&mut scan, &mut tid) };
    tid
}

pub fn end() {
    USAGE.with(FxHashMap::clear);
    UNCLAIMED_KEYS.with(FxHashSet::clear);
}
