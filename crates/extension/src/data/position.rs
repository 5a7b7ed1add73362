//! Which position this member's data stands at, and which one a snapshot sees.
//!
//! The truth is the one row of `interlock.applied`, written in the same transaction as each batch.
//! Reading it at every commit would be slow, since it has a new version for each batch. So shared
//! memory remembers which PostgreSQL transaction brought which position, and a snapshot is asked
//! which of those it sees.

use std::ptr::null_mut;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};

use interlock_changes::net::Tid;
use interlock_link::Report;
use interlock_writeset::Position;
use pgrx::PgSqlErrorCode;
use pgrx::pg_sys::{self, Datum, Relation, Snapshot, TransactionId};

use crate::data::table::Tuple;
use crate::pg::backend::{Local, item_pointer_of, tid_of};
use crate::pg::error::fail;
use crate::pg::settings::require_applier;
use crate::pg::shared_memory::SharedMemory;
use crate::pg::{compat, link, sys};
use crate::sql_function;

/// Batches that shared memory remembers: about a second's worth at full load. A snapshot that is
/// older reads the row instead, which is as exact and only slower.
const RECENT_BATCHES: usize = 4096;

/// The recent positions, in shared memory. It starts as zeroes. Only the applier that is next to
/// commit writes here.
#[repr(C)]
struct SharedPositions {
    /// The newest committed position.
    visible: AtomicU64,
    /// Where the commit record of that position ends.
    commit_end: AtomicU64,
    /// Where the row's newest version lies, and in which file; 0 if that is not known.
    row_place: AtomicU64,
    row_file: AtomicU32,
    /// The position before a schema change that is visible already, but not yet announced to the
    /// caches of other backends; else `u64::MAX`.
    announced: AtomicU64,
    /// How many schema changes have begun to commit since the start.
    schema_changes: AtomicU64,
    /// One past the position that the last change to an immutable function followed, or 0.
    function_changed: AtomicU64,
    /// The batch that is about to commit. A snapshot can see it before it is among the recent.
    committing: BatchMark,
    count: AtomicU64,
    recent: [BatchMark; RECENT_BATCHES],
    moved: std::cell::UnsafeCell<pg_sys::ConditionVariable>,
}

/// Which transaction brought which position.
#[repr(C)]
struct BatchMark {
    xid: AtomicU32,
    position: AtomicU64,
}

impl BatchMark {
    fn set(&self, xid: TransactionId, position: Position) {
        self.xid.store(0, SeqCst);
        self.position.store(position.0, SeqCst);
        self.xid.store(xid.into(), SeqCst);
    }

    /// The mark, if it was read whole and its transaction had ended when `snapshot` was taken.
    ///
    /// # Safety
    /// `snapshot` is a live MVCC snapshot.
    unsafe fn ended_before(&self, snapshot: Snapshot) -> Option<(TransactionId, Position)> {
        let (xid, position) = (self.xid.load(SeqCst), Position(self.position.load(SeqCst)));
        let is_whole = xid != 0 && self.xid.load(SeqCst) == xid;
        // SAFETY: the caller passes a live MVCC snapshot.
        (is_whole && unsafe { !pg_sys::XidInMVCCSnapshot(xid.into(), snapshot) })
            .then_some((xid.into(), position))
    }
}

// SAFETY: zeroes are valid for every field.
static SHARED: SharedMemory<SharedPositions> =
    unsafe { SharedMemory::zeroed(c"interlock position") };

/// What this applier's transaction will have done once it commits.
static STORED: Local<Option<(TransactionId, Position, Tid, u32)>> = Local::new(None);

static IS_ANNOUNCING: Local<bool> = Local::new(false);

/// Asks for this module's shared memory.
pub fn request_memory() {
    SHARED.request();
}

/// Creates this module's shared memory.
pub fn attach_memory() {
    SHARED.attach_with(|shared| {
        shared.announced.store(u64::MAX, SeqCst);
        // SAFETY: nobody waits on it yet.
        unsafe { pg_sys::ConditionVariableInit(shared.moved.get()) };
    });
}

/// The newest position that this member has made visible. It moves before the batch lets go of
/// its locks, so whoever has locked a table is not behind any batch that wrote it.
pub fn visible() -> Position {
    Position(SHARED.get().visible.load(SeqCst))
}

/// An upper bound on what any read has seen so far, whatever its snapshot. A commit can be seen a
/// moment before [`visible`] says so, so this includes the batch that is about to commit.
pub fn newest() -> Position {
    let committing = Position(SHARED.get().committing.position.load(SeqCst));
    committing.max(visible())
}

/// The position of the running statement's snapshot, or of a new one between statements.
pub fn of_statement() -> Position {
    // SAFETY: a transaction is running, and a statement's snapshot is an MVCC snapshot.
    before_unannounced(unsafe {
        let is_active = pg_sys::ActiveSnapshotSet();
        of_snapshot(if is_active {
            pg_sys::GetActiveSnapshot()
        } else {
            pg_sys::GetTransactionSnapshot()
        })
    })
}

/// Caps a position at the one before a schema change whose cache invalidations are still to be sent.
/// A transaction may have worked with stale caches, and must then count as concurrent.
pub fn before_unannounced(seen: Position) -> Position {
    seen.min(Position(SHARED.get().announced.load(SeqCst)))
}

/// The position that a snapshot sees.
///
/// # Safety
/// `snapshot` is a live MVCC snapshot.
pub unsafe fn of_snapshot(snapshot: Snapshot) -> Position {
    let shared = SHARED.get();
    // SAFETY: the caller passes a live MVCC snapshot. A mark that is not yet visible is recent,
    // so the commit log still has its transaction.
    unsafe {
        if let Some((xid, position)) = shared.committing.ended_before(snapshot)
            && position > visible()
            && pg_sys::TransactionIdDidCommit(xid)
        {
            return position;
        }
        let newest_first = (0..shared.count.load(SeqCst) as usize).rev().take(RECENT_BATCHES);
        let mut marks = newest_first.map(|number| &shared.recent[number % RECENT_BATCHES]);
        match marks.find_map(|mark| mark.ended_before(snapshot)) {
            Some((_, position)) => position,
            None => with_table(pg_sys::AccessShareLock, |table| read_row(table, snapshot).0),
        }
    }
}

/// Opens `interlock.applied` for the call.
pub fn with_table<R>(lock: u32, use_it: impl FnOnce(Relation) -> R) -> R {
    // SAFETY: the table is open during the call, and its lock stays until the transaction ends.
    unsafe {
        let schema = pg_sys::get_namespace_oid(c"interlock".as_ptr(), false);
        let table = crate::data::blockers::open_relation(
            pg_sys::get_relname_relid(c"applied".as_ptr(), schema),
            lock,
        );
        let result = use_it(table);
        pg_sys::relation_close(table, pg_sys::NoLock as _);
        result
    }
}

/// The position that `snapshot` sees in the table, and the TID of that version.
///
/// # Safety
/// `table` is `interlock.applied`, and is open. `snapshot` is a live MVCC snapshot.
unsafe fn read_row(table: Relation, snapshot: Snapshot) -> (Position, Tid) {
    // SAFETY: the table is open, and its one column is a `bigint`.
    unsafe {
        let snapshot = pg_sys::RegisterSnapshot(snapshot);
        let scan = pg_sys::table_beginscan_strat(table, snapshot, 0, null_mut(), true, false);
        let Some(row) =
            pg_sys::heap_getnext(scan, pg_sys::ScanDirection::ForwardScanDirection).as_mut()
        else {
            fail(PgSqlErrorCode::ERRCODE_DATA_CORRUPTED, "table interlock.applied has lost its row")
        };
        let mut tuple = Tuple::default();
        tuple.deform(row, (*table).rd_att);
        let found = (Position(tuple.get(0).expect("NOT NULL").value() as u64), tid_of(row.t_self));
        pg_sys::heap_endscan(scan);
        pg_sys::UnregisterSnapshot(snapshot);
        found
    }
}

/// Sleeps until `position` is visible, serving interrupts.
pub fn wait_for(position: Position) {
    if visible() < position {
        // SAFETY: the variable was initialized with the shared memory, and an abort leaves it.
        unsafe {
            while visible() < position {
                pg_sys::ConditionVariableSleep(SHARED.get().moved.get(), pg_sys::PG_WAIT_EXTENSION);
            }
            pg_sys::ConditionVariableCancelSleep();
        }
    }
}

/// Writes the position that this applier's transaction brings. The batch before it must have
/// committed.
pub fn store(position: Position) {
    let shared = SHARED.get();
    // SAFETY: the table is open. The remembered version is the live one, unless VACUUM FULL has
    // moved the row to another file.
    let (place, file) = with_table(pg_sys::RowExclusiveLock, |table| unsafe {
        let file = compat::file_number(table);
        let remembered = shared.row_place.load(SeqCst).try_into().ok().map(Tid);
        let remembered = remembered.filter(|_| shared.row_file.load(SeqCst) == file);
        let mut old = item_pointer_of(
            remembered.unwrap_or_else(|| read_row(table, pg_sys::GetLatestSnapshot()).1),
        );

        // Pages are pruned by those who read them, and nobody reads this one.
        let buffer = pg_sys::ReadBuffer(table, pgrx::itemptr::item_pointer_get_both(old).0);
        pg_sys::heap_page_prune_opt(table, buffer);
        let new = pg_sys::heap_form_tuple(
            (*table).rd_att,
            [Datum::from(position.0)].as_mut_ptr(),
            [false].as_mut_ptr(),
        );
        compat::update_version(table, &mut old, new);
        pg_sys::ReleaseBuffer(buffer);
        (tid_of((*new).t_self), file)
    });
    // SAFETY: a transaction is running.
    let xid = unsafe { pg_sys::GetTopTransactionId() };
    shared.committing.set(xid, position);
    STORED.set(Some((xid, position, place, file)));
}

/// A number that grows just before each schema change becomes visible.
pub fn schema_changes() -> u64 {
    SHARED.get().schema_changes.load(SeqCst)
}

/// Holds snapshots at the current position until this applier's transaction has invalidated the caches.
pub fn expect_schema_change() {
    IS_ANNOUNCING.set(true);
    SHARED.get().announced.store(visible().0, SeqCst);
    // PostgreSQL calls back for a child owner just before it releases the transaction's locks.
    // SAFETY: a transaction is running, and deletes its owner's children.
    unsafe {
        pg_sys::ResourceOwnerCreate(pg_sys::TopTransactionResourceOwner, c"interlock".as_ptr())
    };
}

/// Ends what [`expect_schema_change`] began. By now the invalidation messages have been sent, and
/// whoever waits for one of the change's locks must not count as concurrent with it.
pub fn before_locks_released() {
    if IS_ANNOUNCING.get() {
        SHARED.get().announced.store(u64::MAX, SeqCst);
    }
}

/// Tells the member that a schema change is wholly committed.
pub fn after_locks_released(has_committed: bool) {
    if IS_ANNOUNCING.with(std::mem::take) && has_committed {
        link::report(&Report::Committed);
        link::flush();
        // SAFETY: PostgreSQL deletes the files only after this callback.
        unsafe { crate::tuning::pacing::shrink_dropped_files() };
    }
}

/// Whether a change to an immutable function is visible, and came after `began`.
pub fn has_function_changed_since(began: impl FnOnce() -> Position) -> bool {
    let changed = Position(SHARED.get().function_changed.load(SeqCst));
    changed <= visible() && began() < changed
}

/// Notes that this applier's transaction changes an immutable function.
pub fn note_changed_function() {
    SHARED.get().function_changed.store(visible().0 + 1, SeqCst);
}

/// Publishes the position that the committed transaction has [stored](store), if any.
pub fn at_commit() {
    if let Some((xid, position, place, file)) = STORED.with(Option::take) {
        let shared = SHARED.get();
        shared.row_place.store(place.0.get(), SeqCst);
        shared.row_file.store(file, SeqCst);
        // SAFETY: a plain global.
        shared.commit_end.store(unsafe { sys::XactLastCommitEnd }, SeqCst);
        publish(xid, position);
    }
}

/// Forgets the position that the aborted transaction has stored.
pub fn at_abort() {
    STORED.set(None);
}

fn publish(xid: TransactionId, position: Position) {
    let shared = SHARED.get();
    let count = shared.count.load(SeqCst);
    shared.recent[count as usize % RECENT_BATCHES].set(xid, position);
    shared.count.store(count + 1, SeqCst);
    shared.visible.store(position.0, SeqCst);
    // SAFETY: the variable was initialized with the shared memory.
    unsafe { pg_sys::ConditionVariableBroadcast(shared.moved.get()) };
}

sql_function!("interlock_recover", recover);
sql_function!("interlock_flush", flush);

/// `interlock.recover()` returns the position of the data, and publishes it after a start.
fn recover(_: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.recover()");
    // SAFETY: the table is open. The lock waits out any batch that an earlier applier left behind.
    let (position, _) = with_table(pg_sys::ShareLock, |table| unsafe {
        read_row(table, pg_sys::GetLatestSnapshot())
    });
    if SHARED.get().count.load(SeqCst) == 0 {
        publish(pg_sys::FrozenTransactionId, position);
    }
    assert_eq!(position, visible(), "shared memory and interlock.applied disagree");
    position.0.into()
}

/// `interlock.flush()` makes the visible position durable, and returns it.
fn flush(_: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.flush()");
    make_durable().0.into()
}

/// Flushes the WAL of all commits up to the visible position, and returns that.
pub fn make_durable() -> Position {
    let position = visible();
    // SAFETY: this is where a record ends, and it was stored before the position was.
    unsafe { pg_sys::XLogFlush(SHARED.get().commit_end.load(SeqCst)) };
    position
}
