//! Has an ordinary backend go on with a transaction that began in a lane. It takes the transaction's
//! table locks and its snapshot, and then writes and locks the rows in its log. No statement runs again.

use std::ptr::null_mut;

use interlock_changes::net::PackedTid;
use interlock_link::Lock;
use interlock_link::lane::{Continuation, Timestamp, Waiter};
use interlock_writeset::{HeldLocks, codec};
use pgrx::PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
use pgrx::pg_sys::{self, ItemPointerData, LockTupleMode, Relation, TM_Result, TupleTableSlot};
use rustc_hash::FxHashMap;

use super::log::{self, Action, Entry, Log};
use super::snapshots::Exported;
use crate::capture::rows::{self, Event};
use crate::capture::transaction::{self, overtaken, snapshot, start};
use crate::data::keys::{Strength, strength_of};
use crate::data::last_change;
use crate::data::table::{OpenIndexes, Table, Tuple, Version, place_of, tid_of};
use crate::pg::backend::{self};
use crate::pg::catalog::{self, Class};
use crate::pg::error::fail;
use crate::pg::lifetime::PerClient;
use crate::pg::lifetime::PerTransaction;
use crate::pg::sys::unguarded::index_insert;
use crate::pg::{compat, isolation, rethrow};
use crate::row_locks::local::displacing;
use crate::schema::claims::table_locks;
use crate::schema::online::young_indexes;
use crate::{locks, sequences};

struct Expected {
    start: Exported,
    horizon: Option<Exported>,
    began: Timestamp,
    log: Log,
    /// How many of its entries are of statements that have ended. The rest are a waiter's, which runs again.
    ended: usize,
    locks: Option<HeldLocks>,
    spare_locks: Vec<Lock>,
    statement_snapshot: Option<Exported>,
}

static EXPECTED: PerClient<Option<Expected>> = PerClient::new(None);

/// The snapshot with which the transaction's next statement began in the lane, until that starts here.
static STATEMENT_SNAPSHOT: PerTransaction<Option<Exported>> = PerTransaction::new(None);

/// Whether the running transaction began in a lane.
static IS_TAKEN_OVER: PerTransaction<bool> = PerTransaction::new(false);

/// Says what the next transaction goes on from, if anything.
pub(super) fn expect(transaction: Option<Continuation>) {
    let drawn = transaction.and_then(|it| codec::decode(it.drawn).ok());
    sequences::supplied::inherit(drawn.unwrap_or_default());
    EXPECTED.set(transaction.filter(|it| !it.snapshot.is_empty()).map(|it| {
        let (statement_snapshot, of_waiter) =
            it.waiter.map(Waiter::snapshot_and_log).unwrap_or_default();
        let (mut log, mut waiters_log) = (Log::EMPTY, Log::EMPTY);
        log.load(it.written);
        waiters_log.load(of_waiter);
        let ended = log.entries.len();
        // Of a run that does not count, only its hold on its tables goes on.
        log.entries
            .extend(waiters_log.entries.iter().filter(|it| matches!(it.action, Action::Used(..))));
        let decode = |bytes: &[u8]| codec::decode(bytes).expect("a lane has exported it");
        let decode_any = |bytes: &[u8]| (!bytes.is_empty()).then(|| decode(bytes));
        Expected {
            start: decode(it.snapshot),
            horizon: decode_any(it.horizon).or_else(|| decode_any(statement_snapshot)),
            began: it.began,
            log,
            ended,
            locks: it.locks,
            spare_locks: codec::decode(it.spare_locks).unwrap_or_default(),
            statement_snapshot: decode_any(statement_snapshot),
        }
    }));
}

/// A utility statement has run. If it has begun the transaction that was expected, that is taken over.
pub fn after_utility() {
    let Some(Expected {
        start,
        horizon,
        began,
        log,
        ended,
        locks,
        spare_locks,
        statement_snapshot,
    }) = EXPECTED.with(Option::take)
    else {
        return;
    };
    for (relation, mode) in log::uses_among(&log.entries) {
        // The lane still holds the lock, so whoever waits for that must not go first.
        // SAFETY: any OID may be locked.
        if !unsafe { pg_sys::ConditionalLockRelationOid(relation, mode as _) }
            && !compat::seize_lock(relation, mode, false)
        {
            fail(pgrx::PgSqlErrorCode::ERRCODE_OUT_OF_MEMORY, "out of shared memory");
        }
    }
    import(start, horizon, began);
    locks.into_iter().for_each(|it| locks::inherit(it, &spare_locks));
    let tables = |entries| log::uses_among(entries).map(|(relation, _)| relation);
    // A waiter has shown its client nothing, so its tables must not keep the start from moving to its lock.
    let shown = if isolation::is_read_committed() { &log.entries[..ended] } else { &log.entries };
    snapshot::note_used(tables(shown));
    tables(&log.entries).for_each(table_locks::note_first_use);
    let mut places = FxHashMap::default();
    // SAFETY: the tables are locked, and the snapshot keeps the versions that the log names.
    unsafe {
        for entry in &log.entries {
            pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
            redo(&log, entry, &mut places);
            pg_sys::PopActiveSnapshot();
            pg_sys::CommandCounterIncrement();
        }
        if statement_snapshot.is_some() {
            transaction::read_committed::keep_horizon(pg_sys::GetActiveSnapshot());
        }
        pg_sys::PopActiveSnapshot();
    }
    STATEMENT_SNAPSHOT.set(statement_snapshot);
    IS_TAKEN_OVER.set(true);
}

/// Gives a statement that has waited in the lane the snapshot that it had there. PostgreSQL then goes on as
/// after any wait, and chooses no other rows. After a schema change the plan needs the new snapshot.
///
/// # Safety
/// The executor is about to start `query`.
pub unsafe fn before_query(query: &pg_sys::QueryDesc) {
    use pg_sys::CommandDest::{DestSPI, DestSQLFunction};
    // SAFETY: a query has a destination, and its snapshot is a copy. The horizon is kept from the start on.
    unsafe {
        let is_clients = |_: &mut _| ![DestSPI, DestSQLFunction].contains(&(*query.dest).mydest);
        let Some(exported) = STATEMENT_SNAPSHOT.with(|it| it.take_if(is_clients)) else { return };
        let is_current = last_change::of_schema() <= exported.position;
        let earlier = restore(exported);
        if is_current {
            compat::move_snapshot(query.snapshot, earlier);
            (*query.snapshot).xmin = (*earlier).xmin;
        }
    }
}

/// The gateway's statement that took over has begun a pipeline, which a client's lone Query must still commit.
pub fn after_statement() {
    if IS_TAKEN_OVER.get() {
        compat::end_pipeline_block();
    }
}

/// A copy that lasts until the transaction ends.
fn restore(mut exported: Exported) -> pg_sys::Snapshot {
    // SAFETY: the bytes are a snapshot, and a transaction is running.
    unsafe { pg_sys::RestoreSnapshot(exported.bytes.as_mut_ptr().cast()) }
}

/// Has the transaction count as having begun at `start`. It leaves active the oldest snapshot that the lane
/// has kept for it, or else a new one.
fn import(start: Exported, horizon: Option<Exported>, began: Timestamp) {
    // SAFETY: the lane keeps the snapshots that are imported until this has been done.
    unsafe {
        let lane = pg_sys::BackendPidGetProc(start.pid);
        if lane.is_null() || pg_sys::FirstSnapshotSet {
            let message = "could not serialize access, because the transaction's snapshot is lost";
            fail(ERRCODE_T_R_SERIALIZATION_FAILURE, message);
        }
        let (position, start) = (start.position, restore(start));
        let is_kept = !isolation::is_read_committed() || (*start).suboverflowed;
        let kept = is_kept.then_some(start).into_iter().chain(horizon.map(restore));
        let older = |one: pg_sys::Snapshot, other: pg_sys::Snapshot| {
            if pg_sys::TransactionIdPrecedes((*other).xmin, (*one).xmin) { other } else { one }
        };
        let oldest = kept.reduce(older);
        oldest.inspect(|&it| pg_sys::RestoreTransactionSnapshot(it, lane.cast()));
        compat::set_start_times(began, pg_sys::GetCurrentStatementStartTimestamp());
        pg_sys::PushActiveSnapshot(oldest.unwrap_or_else(|| pg_sys::GetTransactionSnapshot()));
        start::take_over(start, position);
        snapshot::note_taken_over();
        young_indexes::after_import();
    }
}

/// `places` says where each of the log's versions has come to lie in the heap.
unsafe fn redo(log: &Log, entry: &Entry, places: &mut FxHashMap<PackedTid, PackedTid>) {
    let in_heap =
        |place| tid_of(places.get(&PackedTid(place)).copied().unwrap_or(PackedTid(place)));
    // SAFETY: the relation is locked, and a slot is used only with its table.
    unsafe {
        let with_slot = |run: &dyn Fn(Relation, *mut TupleTableSlot) -> Option<PackedTid>| {
            let table = catalog::open(entry.relation, pg_sys::NoLock);
            let slot = pg_sys::table_slot_create(table.as_ptr(), null_mut());
            let place = run(table.as_ptr(), slot);
            pg_sys::ExecDropSingleTupleTableSlot(slot);
            place
        };
        let written = match entry.action {
            Action::Used(mode, seen) if isolation::is_read_committed() => {
                table_locks::note_use_at(entry.relation, mode, seen);
                None
            }
            Action::Used(..) => None,
            Action::Drew(since) => {
                let name = Class::of(entry.relation).expect("it is locked").name();
                sequences::note_draw(entry.relation, since, &name);
                None
            }
            Action::Locked { place, mode, is_check } => with_slot(&|table, slot| {
                let flags = if is_check { pg_sys::SECURITY_NOFORCE_RLS } else { 0 };
                let tid = in_heap(place);
                let take = || {
                    backend::as_role(pg_sys::GetUserId(), flags, || lock(table, tid, slot, mode))
                };
                match isolation::takes_write_locks() || !is_check {
                    true => displacing((table, tid), strength_of(mode), take),
                    false => take(),
                }
                None
            }),
            Action::Wrote { old, .. } => with_slot(&|table, slot| {
                entry
                    .new
                    .inspect(|&it| pg_sys::ExecForceStoreHeapTuple(log.version(it), slot, true));
                let (old, new) = (old.map(in_heap), entry.new.map(|_| slot));
                let take = || write(table, old, new);
                match old.filter(|_| isolation::takes_write_locks()) {
                    Some(old) => displacing((table, old), strength_of_write(table, old, new), take),
                    None => take(),
                }
            }),
        };
        places.extend(entry.new.zip(written));
    }
}

/// How strongly the update or the delete of a version locks its row.
unsafe fn strength_of_write(
    relation: Relation,
    old: ItemPointerData,
    new: Option<*mut TupleTableSlot>,
) -> Strength {
    let Some(slot) = new else { return Strength::Update };
    let (mut before, mut after, mut changed) = Default::default();
    // SAFETY: the caller passes a locked table, a version of it and a full slot.
    unsafe {
        let (table, version) =
            (Table::of(relation), Version::read(relation, place_of(old), &mut before));
        Tuple::load(&mut after, slot);
        table.compare(&before, &after, &mut changed);
        let strength = table.strength_of_update(&before, &changed);
        version.release();
        strength
    }
}

macro_rules! method {
    ($table:ident.$method:ident) => {
        (*(*$table).rd_tableam).$method.expect("the heap has every method")
    };
}

unsafe fn lock(
    table: Relation,
    mut tid: ItemPointerData,
    slot: *mut TupleTableSlot,
    mode: LockTupleMode::Type,
) {
    let (wait, flags) =
        (pg_sys::LockWaitPolicy::LockWaitBlock, pg_sys::TUPLE_LOCK_FLAG_LOCK_UPDATE_IN_PROGRESS);
    let failure = &mut pg_sys::TM_FailureData::default();
    // SAFETY: these are the arguments that `SELECT ... FOR` passes.
    unsafe {
        let (snapshot, command) = (pg_sys::GetActiveSnapshot(), pg_sys::GetCurrentCommandId(true));
        require_success(rethrow::call(|| {
            method!(table.tuple_lock)(
                table,
                &mut tid,
                snapshot,
                slot,
                command,
                mode,
                wait,
                flags as u8,
                failure,
            )
        }));
    }
}

/// Writes a row as the executor would, but fires no trigger: the lane has done that. Returns the place of the new version.
unsafe fn write(
    table: Relation,
    old: Option<ItemPointerData>,
    new: Option<*mut TupleTableSlot>,
) -> Option<PackedTid> {
    let (mut failure, mut mode, mut reindex) = Default::default();
    // SAFETY: the caller passes a locked table, a version of it and a full slot.
    unsafe {
        let (snapshot, command) = (pg_sys::GetActiveSnapshot(), pg_sys::GetCurrentCommandId(true));
        let (none, slot, failure) = (null_mut(), new.unwrap_or_default(), &raw mut failure);
        require_success(rethrow::call(|| match old {
            None => {
                method!(table.tuple_insert)(table, slot, command, 0, null_mut());
                TM_Result::TM_Ok
            }
            Some(mut tid) if new.is_none() => method!(table.tuple_delete)(
                table, &mut tid, command, snapshot, none, true, failure, false,
            ),
            Some(mut tid) => {
                let (update, mode, reindex) =
                    (method!(table.tuple_update), &raw mut mode, &raw mut reindex);
                update(table, &mut tid, slot, command, snapshot, none, true, failure, mode, reindex)
            }
        }));
        if old.is_none() {
            overtaken::note_insert(table);
        }
        if old.is_none() || compat::reaches_all_indexes(reindex) {
            add_entries(table, slot);
        }
        let (old, new) = (old.map(place_of), new.map(|it| place_of((*it).tts_tid)));
        let write = interlock_changes::net::Write { old, new };
        transaction::note(Event::new((*table).rd_id, rows::Action::Wrote(write)));
        new
    }
}

unsafe fn add_entries(relation: Relation, slot: *mut TupleTableSlot) {
    use pg_sys::IndexUniqueCheck::{UNIQUE_CHECK_NO, UNIQUE_CHECK_YES};
    // SAFETY: the slot holds the version that was just written, and a lane writes only tables with B-trees.
    unsafe {
        let (table, mut row) = (Table::of(relation), Tuple::default());
        let mut indexes = OpenIndexes::new(relation, pg_sys::RowExclusiveLock);
        row.load(slot);
        for at in 0..table.indexes.len() {
            let Some(mut entry) = indexes.entry(&table, at, &row) else { continue };
            let ((index, info), tid) = (indexes.open(&table, at), &raw mut (*slot).tts_tid);
            let (values, nulls) = (entry.datums.as_mut_ptr(), entry.nulls.as_mut_ptr());
            let check =
                if table.indexes[at].is_unique { UNIQUE_CHECK_YES } else { UNIQUE_CHECK_NO };
            // The error for a duplicate must keep the name of its table.
            locks::values::displacing(|| {
                rethrow::call(|| {
                    index_insert(index, values, nulls, tid, relation, check, false, info)
                })
            });
        }
        indexes.close();
    }
}

fn require_success(result: TM_Result::Type) {
    if result != TM_Result::TM_Ok {
        fail(
            ERRCODE_T_R_SERIALIZATION_FAILURE,
            "could not serialize access due to concurrent update",
        );
    }
}
