//! Which position this member's data stands at, and which one a snapshot sees.
//!
//! The truth is the one row of `interlock.applied`, written in the same transaction as each batch.
//! Reading it at every commit would be slow, since it has a new version for each batch. So shared
//! memory remembers which PostgreSQL transaction brought which position, and a snapshot is asked
//! which of those it sees.

use std::ptr::null_mut;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};

use interlock_changes::net::PackedTid;
use interlock_link::{COMMITTING_VARIABLE, Report};
use interlock_writeset::Position;
use pgrx::PgSqlErrorCode;
use pgrx::pg_sys::{self, Datum, Relation, Snapshot, TransactionId};

use crate::data::table::{Tuple, place_of, tid_of};
use crate::pg::backend::Local;
use crate::pg::error::fail;
use crate::pg::lifetime::PerTransaction;
use crate::pg::settings::require_applier;
use crate::pg::{compat, link, sys};
use crate::sql_function;

/// Batches that shared memory remembers: about a second's worth at full load. A snapshot that is
/// older reads the row instead, which is as exact and only slower.
const RECENT_BATCHES: usize = 4096;

/// Starts as zeroes. Only the applier whose turn it is writes here.
#[repr(C)]
struct Shared {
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
    /// The batch that is about to commit. A snapshot can see it before it is among the recent.
    committing: Mark,
    count: AtomicU64,
    recent: [Mark; RECENT_BATCHES],
    moved: std::cell::UnsafeCell<pg_sys::ConditionVariable>,
}

#[repr(C)]
struct Mark {
    xid: AtomicU32,
    position: AtomicU64,
}

impl Mark {
    fn set(&self, xid: TransactionId, position: Position) {
        self.xid.store(0, SeqCst);
        self.position.store(position.0, SeqCst);
        self.xid.store(xid.into(), SeqCst);
    }

    /// The mark, if it was read whole and its transaction had ended when `snapshot` was taken.
    unsafe fn ended_before(&self, snapshot: Snapshot) -> Option<(TransactionId, Position)> {
        let (xid, position) = (self.xid.load(SeqCst), Position(self.position.load(SeqCst)));
        let is_whole = xid != 0 && self.xid.load(SeqCst) == xid;
        // SAFETY: the caller passes a live MVCC snapshot.
        (is_whole && unsafe { !pg_sys::XidInMVCCSnapshot(xid.into(), snapshot) })
            .then_some((xid.into(), position))
    }
}

static SHARED: Local<*const Shared> = Local::new(std::ptr::null());

/// What this applier's transaction will have done once it commits.
static STORED: Local<Option<(TransactionId, Position, PackedTid, u32)>> = Local::new(None);

static IS_ANNOUNCING: Local<bool> = Local::new(false);
static HAS_ANNOUNCED: Local<bool> = Local::new(false);

fn shared() -> &'static Shared {
    // SAFETY: `attach_memory` ran in the postmaster, and shared memory outlives every backend.
    unsafe { &*SHARED.get() }
}

pub fn request_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe { pg_sys::RequestAddinShmemSpace(size_of::<Shared>()) };
}

pub fn attach_memory() {
    let mut found = false;
    // SAFETY: only the postmaster runs this, and zeroes are valid for every field.
    unsafe {
        let shared = pg_sys::ShmemInitStruct(
            c"interlock position".as_ptr(),
            size_of::<Shared>(),
            &mut found,
        )
        .cast::<Shared>();
        if !found {
            shared.write_bytes(0, 1);
            (*shared).announced.store(u64::MAX, SeqCst);
            pg_sys::ConditionVariableInit((*shared).moved.get());
        }
        SHARED.set(shared);
    }
}

/// The newest position that this member has made visible. It moves before the batch lets go of
/// its locks, so whoever has locked a table is not behind any batch that wrote it.
pub fn visible() -> Position {
    Position(shared().visible.load(SeqCst))
}

/// An upper bound on what any read has seen so far, whatever its snapshot. A commit can be seen a
/// moment before [`visible`] says so, so this includes the batch that is about to commit.
pub fn newest() -> Position {
    let committing = Position(shared().committing.position.load(SeqCst));
    committing.max(visible())
}

/// What [`of_first_statement`] has found for the running transaction.
pub static OF_FIRST_STATEMENT: PerTransaction<Option<Position>> = PerTransaction::new(None);

/// The position of a READ COMMITTED transaction's first statement, for all claims that have no better one.
pub fn of_first_statement() -> Position {
    let first = OF_FIRST_STATEMENT.get().unwrap_or_else(of_statement);
    OF_FIRST_STATEMENT.set(Some(first));
    first
}

/// The position from which to certify the running transaction.
pub fn of_transaction() -> Position {
    if crate::pg::isolation::is_read_committed() {
        return before_unannounced(of_first_statement());
    }
    // SAFETY: under snapshot isolation this is the transaction's one snapshot.
    before_unannounced(unsafe { of_snapshot(pg_sys::GetTransactionSnapshot()) })
}

/// The position of the running statement's snapshot, or of a new one between statements.
pub fn of_statement() -> Position {
    // SAFETY: a statement's snapshot is an MVCC snapshot.
    before_unannounced(unsafe { of_snapshot(statement_snapshot()) })
}

/// The running statement's snapshot, or a new one between statements.
pub fn statement_snapshot() -> Snapshot {
    // SAFETY: a transaction is running.
    unsafe {
        match pg_sys::ActiveSnapshotSet() {
            true => pg_sys::GetActiveSnapshot(),
            false => pg_sys::GetTransactionSnapshot(),
        }
    }
}

/// The newest position whose schema changes have all been announced to other backends' caches.
pub fn announced() -> Position {
    before_unannounced(visible())
}

/// The position before a schema change that is committing, and has not yet been announced.
pub fn announcing_after() -> Option<Position> {
    Some(shared().announced.load(SeqCst)).filter(|&it| it != u64::MAX).map(Position)
}

/// A transaction may have worked with stale caches, and must then count as concurrent.
fn before_unannounced(seen: Position) -> Position {
    seen.min(Position(shared().announced.load(SeqCst)))
}

/// The position that a snapshot sees.
///
/// # Safety
/// `snapshot` is a live MVCC snapshot.
pub unsafe fn of_snapshot(snapshot: Snapshot) -> Position {
    let shared = shared();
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

pub fn with_table<R>(lock: u32, use_it: impl FnOnce(Relation) -> R) -> R {
    // SAFETY: the table is open during the call, and its lock stays until the transaction ends.
    unsafe {
        let schema = pg_sys::get_namespace_oid(c"interlock".as_ptr(), false);
        let table = super::blockers::open_relation(
            pg_sys::get_relname_relid(c"applied".as_ptr(), schema),
            lock,
        );
        let result = use_it(table);
        pg_sys::relation_close(table, pg_sys::NoLock as _);
        result
    }
}

unsafe fn read_row(table: Relation, snapshot: Snapshot) -> (Position, PackedTid) {
    // SAFETY: the table is open, and its first column is a `bigint`.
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
        let found =
            (Position(tuple.get(0).expect("NOT NULL").value() as u64), place_of(row.t_self));
        pg_sys::heap_endscan(scan);
        pg_sys::UnregisterSnapshot(snapshot);
        found
    }
}

/// Sleeps until `position` is visible, serving interrupts.
pub fn wait_for(position: Position) {
    wait_until(|| visible() >= position);
}

/// Sleeps until other backends' caches have been told of every schema change up to `position`.
pub fn wait_until_announced(position: Position) {
    wait_until(|| announced() >= position);
}

fn wait_until(is_reached: impl Fn() -> bool) {
    if !is_reached() {
        // SAFETY: the variable was initialized with the shared memory, and an abort leaves it.
        unsafe {
            while !is_reached() {
                pg_sys::ConditionVariableSleep(shared().moved.get(), pg_sys::PG_WAIT_EXTENSION);
            }
            pg_sys::ConditionVariableCancelSleep();
        }
    }
}

/// Tells the member, in a way that outlasts a crash, that this position may become visible.
fn note_for_member(position: Position) {
    static DESCRIPTOR: LazyLock<Option<i32>> =
        LazyLock::new(|| std::env::var(COMMITTING_VARIABLE).ok()?.parse().ok());
    let (Some(descriptor), bytes) = (*DESCRIPTOR, position.0.to_le_bytes()) else { return };
    // SAFETY: it only reads these eight bytes.
    if unsafe { libc::pwrite(descriptor, bytes.as_ptr().cast(), bytes.len(), 0) } != 8 {
        link::fail_to_reach_member(std::io::Error::last_os_error());
    }
}

/// Writes the position that this applier's transaction brings. It must be its turn.
pub fn store(position: Position, digest: u64) {
    note_for_member(position);
    let shared = shared();
    // SAFETY: the table is open. The remembered version is the live one, unless VACUUM FULL has
    // moved the row to another file.
    let (place, file) = with_table(pg_sys::RowExclusiveLock, |table| unsafe {
        let file = compat::file_number(table);
        let remembered = shared.row_place.load(SeqCst).try_into().ok().map(PackedTid);
        let remembered = remembered.filter(|_| shared.row_file.load(SeqCst) == file);
        let mut old =
            tid_of(remembered.unwrap_or_else(|| read_row(table, pg_sys::GetLatestSnapshot()).1));

        // Pages are pruned by those who read them, and nobody reads this one.
        let buffer = pg_sys::ReadBuffer(table, pgrx::itemptr::item_pointer_get_both(old).0);
        pg_sys::heap_page_prune_opt(table, buffer);
        let (mut values, mut nulls) = ([position.0, digest].map(Datum::from), [false; 2]);
        let new = pg_sys::heap_form_tuple((*table).rd_att, values.as_mut_ptr(), nulls.as_mut_ptr());
        compat::update_version(table, &mut old, new);
        pg_sys::ReleaseBuffer(buffer);
        (place_of((*new).t_self), file)
    });
    // SAFETY: a transaction is running.
    let xid = unsafe { pg_sys::GetTopTransactionId() };
    shared.committing.set(xid, position);
    STORED.set(Some((xid, position, place, file)));
}

/// A number that grows just before each schema change becomes visible.
pub fn schema_changes() -> u64 {
    shared().schema_changes.load(SeqCst)
}

/// How many of those every backend can see in its catalogs.
pub fn announced_schema_changes() -> u64 {
    let begun = schema_changes();
    begun.saturating_sub(announcing_after().is_some().into())
}

/// Holds snapshots at the current position until this applier's transaction has sent its invalidations.
pub fn expect_schema_change() {
    IS_ANNOUNCING.set(true);
    shared().schema_changes.fetch_add(1, SeqCst);
    shared().announced.store(visible().0, SeqCst);
    // PostgreSQL calls back for each owner, children first, and releases the locks with the last.
    // SAFETY: a transaction is running, and deletes its owner's children.
    unsafe {
        pg_sys::ResourceOwnerCreate(pg_sys::TopTransactionResourceOwner, c"announcement".as_ptr())
    };
}

/// Ends what [`expect_schema_change`] began. The invalidations have been sent, and no lock has been
/// released: whoever waits for one must not count as concurrent, and may be the next to announce.
pub fn before_locks_released() {
    if IS_ANNOUNCING.with(std::mem::take) {
        shared().announced.store(u64::MAX, SeqCst);
        HAS_ANNOUNCED.set(true);
        // SAFETY: the variable was initialized with the shared memory.
        unsafe { pg_sys::ConditionVariableBroadcast(shared().moved.get()) };
    }
}

pub fn after_locks_released(has_committed: bool) {
    if HAS_ANNOUNCED.with(std::mem::take) && has_committed {
        link::report(&Report::Committed);
        link::flush();
        // SAFETY: PostgreSQL deletes the files only after this callback.
        unsafe { crate::tuning::pacing::shrink_dropped_files() };
    }
}

pub fn at_commit() {
    if let Some((xid, position, place, file)) = STORED.with(Option::take) {
        let shared = shared();
        shared.row_place.store(place.0.get(), SeqCst);
        shared.row_file.store(file, SeqCst);
        // SAFETY: a plain global.
        shared.commit_end.store(unsafe { sys::XactLastCommitEnd }, SeqCst);
        publish(xid, position);
    }
}

pub fn at_abort() {
    STORED.set(None);
}

fn publish(xid: TransactionId, position: Position) {
    let shared = shared();
    let count = shared.count.load(SeqCst);
    shared.recent[count as usize % RECENT_BATCHES].set(xid, position);
    shared.count.store(count + 1, SeqCst);
    shared.visible.store(position.0, SeqCst);
    // SAFETY: the variable was initialized with the shared memory.
    unsafe { pg_sys::ConditionVariableBroadcast(shared.moved.get()) };
}

sql_function!("interlock_recover", recover);
sql_function!("interlock_flush", flush);

fn recover(_: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.recover()");
    // SAFETY: the table is open. The lock waits out any batch that an earlier applier left behind.
    let (position, _) = with_table(pg_sys::ShareLock, |table| unsafe {
        read_row(table, pg_sys::GetLatestSnapshot())
    });
    if shared().count.load(SeqCst) == 0 {
        publish(pg_sys::FrozenTransactionId, position);
    }
    assert_eq!(position, visible(), "shared memory and interlock.applied disagree");
    position.0.into()
}

fn flush(_: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.flush()");
    make_durable().0.into()
}

/// Flushes the WAL of all commits up to the visible position, and returns that.
pub fn make_durable() -> Position {
    let position = visible();
    // SAFETY: this is where a record ends, and it was stored before the position was.
    unsafe { pg_sys::XLogFlush(shared().commit_end.load(SeqCst)) };
    position
}
