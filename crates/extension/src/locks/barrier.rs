//! Spares a write its read barrier where its locks bring all that it must see. See `README.md`.
//!
//! The gateway may leave a statement's barrier to the backend. The statement then *owes* it, and
//! passes it before the first query that its locks do not cover.

use interlock_link::BARRIER_SIGNAL;
use interlock_writeset::Position;
use pgrx::pg_sys::{self, CmdType, LockWaitPolicy, NodeTag, Plan, QueryDesc};

use super::rows::{self, Intent, Operation};
use crate::capture::lock_client::barrier::{
    Barrier, is_passed, pass_if_due, require, set, state, statement_start,
};
use crate::capture::lock_client::{self, held};
use crate::capture::rows::is_replicated;
use crate::capture::transaction::snapshot;
use crate::data::keys::Strength;
use crate::data::position;
use crate::data::table::{Entry, OpenIndexes, Table, Tuple};
use crate::pg::backend::pointers;
use crate::pg::compat;
use crate::pg::isolation;
use crate::pg::sys;

/// Keeps the gateway's signal pending in every backend, until [`before_start`] looks for it.
pub fn install() {
    // SAFETY: the postmaster has set the mask up, and has one thread.
    unsafe { libc::sigaddset(&raw mut sys::UnBlockSig, BARRIER_SIGNAL) };
}

/// Whether the gateway has left this statement's barrier to us. It clears the signal.
fn take_signal() -> bool {
    // SAFETY: zeroes are an empty set and no time, and the call reads only those two.
    unsafe {
        let (mut signals, no_time) = (std::mem::zeroed(), std::mem::zeroed());
        libc::sigaddset(&mut signals, BARRIER_SIGNAL);
        libc::sigtimedwait(&signals, std::ptr::null_mut(), &no_time) == BARRIER_SIGNAL
    }
}

/// Requires the barrier if the unique index `at` has the value of a row that is to be inserted
/// without a lock on it. Only the barrier can tell whether that value has been removed since.
///
/// # Safety
/// `relation` is open, `table` and `indexes` are its own, and `row` is a row for it.
pub unsafe fn require_if_present(
    relation: pg_sys::Relation,
    table: &Table,
    indexes: &mut OpenIndexes,
    at: usize,
    row: &Tuple,
) {
    if state() != Barrier::Owed {
        return;
    }
    let count = table.indexes[at].key_columns().count();
    let entry = Entry::of_columns(&table.indexes[at], row);
    if !table.indexes[at].can_find || entry.nulls[..count].contains(&true) {
        return require();
    }
    // SAFETY: as the caller promises. It is a B-tree, and a query that owes a barrier has a snapshot.
    unsafe {
        let (index, snapshot) = (indexes.open(table, at).0, pg_sys::GetActiveSnapshot());
        let mut keys = crate::data::table::scan_keys(index, count);
        keys.iter_mut().zip(entry.datums).for_each(|(key, value)| key.sk_argument = value);
        let search = compat::begin_index_scan(relation, index, snapshot, count);
        pg_sys::index_rescan(search, keys.as_mut_ptr(), count as _, std::ptr::null_mut(), 0);
        let found = pg_sys::index_getnext_tid(search, pg_sys::ScanDirection::ForwardScanDirection);
        if !found.is_null() {
            require();
        }
        pg_sys::index_endscan(search);
    }
}

/// Passes the barrier unless the query can do without. Returns whether [`after_start`] must follow.
///
/// # Safety
/// The argument is that of `ExecutorStart`.
pub unsafe fn before_start(query: &QueryDesc) -> bool {
    if !isolation::is_locking() {
        return false;
    }
    let is_left_to_us = take_signal();
    if !isolation::is_read_committed() {
        return false;
    }
    if is_left_to_us {
        set(Barrier::Owed);
    }
    // SAFETY: as the caller promises.
    let shape = unsafe { QueryShape::of(&*query.plannedstmt) };
    let is_passed = is_passed();
    // A stable function reads with the snapshot of a query that is running, which must keep it.
    // SAFETY: as the caller promises. The query has registered its snapshot once so far.
    let has_own_snapshot = unsafe { query.snapshot.as_ref() }.is_some_and(|it| it.regd_count <= 1);
    if shape.is_none_or(|it| it.finds_row && is_passed)
        && has_own_snapshot
        && lock_client::confirm_writes()
    {
        let _ = snapshot::advance();
    }
    if shape.is_none_or(|it| it.shows_rows) {
        require();
    }
    let finds_row = shape.is_some_and(|it| it.finds_row) && !is_passed;
    if shape.is_none() {
        pass_if_due();
    }
    catch_up();
    finds_row
}

/// Moves the query's snapshot, if it is older than the barrier that its statement has passed.
fn catch_up() {
    if matches!(state(), Barrier::Passed(at) if at > Position(0) && position::of_statement() < at)
        && !is_in_older_cursor()
    {
        let _ = snapshot::advance();
    }
}

/// Whether the active snapshot is that of a cursor which an earlier statement has opened.
fn is_in_older_cursor() -> bool {
    // SAFETY: the active portal lasts while it runs, and so does its query.
    unsafe {
        pg_sys::ActivePortal.as_ref().is_some_and(|portal| {
            portal.creation_time != statement_start()
                && portal
                    .queryDesc
                    .as_ref()
                    .is_some_and(|it| it.snapshot == pg_sys::GetActiveSnapshot())
        })
    }
}

/// A query that reads no table, or one row by an index.
#[derive(Clone, Copy)]
struct QueryShape {
    finds_row: bool,
    /// It returns something that others may have written.
    shows_rows: bool,
}

impl QueryShape {
    /// The shape of a plan, if it is one of those that can do without a barrier.
    ///
    /// # Safety
    /// `planned` is a whole plan.
    unsafe fn of(planned: &pg_sys::PlannedStmt) -> Option<Self> {
        // SAFETY: as the caller promises, and a plan's tag says what it is.
        unsafe {
            let top = &*below_limit(planned.planTree);
            let child = top.lefttree.as_ref().filter(|it| it.lefttree.is_null())?;
            if !planned.subplans.is_null() || !child.qual.is_null() {
                return None;
            }
            let write = || &*planned.planTree.cast::<pg_sys::ModifyTable>();
            match (top.type_, planned.commandType, child.type_) {
                (_, CmdType::CMD_INSERT, NodeTag::T_Result | NodeTag::T_ValuesScan) => {
                    let updates =
                        write().onConflictAction == pg_sys::OnConflictAction::ONCONFLICT_UPDATE;
                    Some(Self { finds_row: false, shows_rows: updates && planned.hasReturning })
                }
                (_, CmdType::CMD_UPDATE | CmdType::CMD_DELETE, NodeTag::T_IndexScan) => {
                    Some(Self { finds_row: true, shows_rows: planned.hasReturning })
                }
                // The check of a foreign key returns a constant.
                (NodeTag::T_LockRows, _, NodeTag::T_IndexScan) => {
                    Some(Self { finds_row: true, shows_rows: !is_constant(top) })
                }
                _ => None,
            }
        }
    }
}

/// The node below a `LIMIT` that lets one row through, or else the plan itself.
///
/// # Safety
/// `plan` is a whole plan.
unsafe fn below_limit(plan: *mut Plan) -> *mut Plan {
    // SAFETY: as the caller promises, and a node's tag says what it is. A count is a `bigint`.
    unsafe {
        if (*plan).type_ != NodeTag::T_Limit {
            return plan;
        }
        let limit = &*plan.cast::<pg_sys::Limit>();
        let count = limit.limitCount.as_ref().filter(|it| it.type_ == NodeTag::T_Const);
        let count =
            count.map(|_| (*limit.limitCount.cast::<pg_sys::Const>()).constvalue.value() as i64);
        if limit.limitOffset.is_null() && count > Some(0) { (*plan).lefttree } else { plan }
    }
}

/// Whether a `LockRows` node returns only constants.
///
/// # Safety
/// `plan` is a whole plan.
unsafe fn is_constant(plan: &Plan) -> bool {
    // SAFETY: as the caller promises. The node passes its child's rows up unchanged.
    unsafe {
        pointers::<pg_sys::TargetEntry>((*plan.lefttree).targetlist)
            .all(|it| (*it).resjunk || (*(*it).expr).type_ == NodeTag::T_Const)
    }
}

/// Locks the one row that a query is going to lock, and lets its snapshot see the last commit on that
/// row. If that cannot be done, it passes the barrier.
///
/// # Safety
/// `query` has just been started, and [`before_start`] has asked for this.
pub unsafe fn after_start(query: &QueryDesc) {
    let mark = held::mark();
    // SAFETY: as the caller promises, so the lowest node is an index scan.
    let is_covered = unsafe {
        let mut node = query.planstate;
        while !(*node).lefttree.is_null() {
            node = (*node).lefttree;
        }
        let scan = &mut *node.cast::<pg_sys::IndexScanState>();
        strength_of(query, scan).zip(find(scan)).is_some_and(|((intent, strength), tid)| {
            let operation = match query.operation {
                CmdType::CMD_DELETE => Operation::Delete(tid),
                _ => Operation::Lock(tid, intent, strength, LockWaitPolicy::LockWaitBlock),
            };
            let _ = rows::begin(scan.ss.ss_currentRelation, operation);
            let is_behind = position::of_statement() < held::last_conflict();
            !is_behind || snapshot::advance() && find(scan).is_some()
        })
    };
    if !is_covered {
        held::release_since(mark);
        require();
    }
    pass_if_due();
    catch_up();
}

/// How the query is sure to lock the row that its scan finds, before it does anything else.
///
/// # Safety
/// As for [`after_start`].
unsafe fn strength_of(
    query: &QueryDesc,
    scan: &pg_sys::IndexScanState,
) -> Option<(Intent, Strength)> {
    // SAFETY: as the caller promises.
    unsafe {
        let (planned, relation) = (&*query.plannedstmt, scan.ss.ss_currentRelation);
        if !crate::capture::transaction::is_capturing() || !is_replicated(relation) {
            return None;
        }
        if query.operation == CmdType::CMD_SELECT {
            let mark = &*pointers::<pg_sys::PlanRowMark>(planned.rowMarks).next()?;
            let strength = super::select_ahead::strength_of(mark.markType)?;
            return (mark.waitPolicy == LockWaitPolicy::LockWaitBlock)
                .then_some((Intent::Hold, strength));
        }
        let write = &*query.planstate.cast::<pg_sys::ModifyTableState>();
        let target = write.resultRelInfo;
        let has_trigger = |it: &pg_sys::TriggerDesc| {
            it.trig_update_before_statement || it.trig_delete_before_statement
        };
        if write.rootResultRelInfo != target
            || (*target).ri_RelationDesc != relation
            || (*target).ri_TrigDesc.as_ref().is_some_and(has_trigger)
        {
            return None;
        }
        // An update that sets a key may need either mode.
        let keeps_keys = query.operation == CmdType::CMD_DELETE
            || pg_sys::ExecUpdateLockMode(query.estate, target)
                == pg_sys::LockTupleMode::LockTupleNoKeyExclusive;
        keeps_keys.then_some((Intent::Write, Strength::NoKeyUpdate))
    }
}

/// The row that a scan will find, if it searches by a whole primary key.
///
/// # Safety
/// `scan` has been started, and has not run.
unsafe fn find(scan: &mut pg_sys::IndexScanState) -> Option<pg_sys::ItemPointerData> {
    const UNUSUAL: u32 = pg_sys::SK_ROW_HEADER
        | pg_sys::SK_SEARCHARRAY
        | pg_sys::SK_SEARCHNULL
        | pg_sys::SK_SEARCHNOTNULL;
    // SAFETY: as the caller promises, so its relations are open. It will compute its keys again.
    unsafe {
        let (relation, index) = (scan.ss.ss_currentRelation, scan.iss_RelationDesc);
        let (about, count) = (&*index.as_ref()?.rd_index, scan.iss_NumScanKeys);
        if !about.indisprimary || !about.indimmediate || i32::from(about.indnkeyatts) != count {
            return None;
        }
        let keys = std::slice::from_raw_parts(scan.iss_ScanKeys, count as usize);
        let is_equality = |(key, column): (&pg_sys::ScanKeyData, i16)| {
            (key.sk_attno, u32::from(key.sk_strategy), key.sk_flags as u32 & UNUSUAL)
                == (column, pg_sys::BTEqualStrategyNumber, 0)
        };
        if !keys.iter().zip(1..).all(is_equality) || !Table::of(relation).has_primary_key() {
            return None;
        }
        if scan.iss_NumRuntimeKeys > 0 {
            let (context, keys) = (scan.iss_RuntimeContext, scan.iss_RuntimeKeys);
            sys::ExecIndexEvalRuntimeKeys(context, keys, scan.iss_NumRuntimeKeys);
        }
        let (snapshot, slot) = ((*scan.ss.ps.state).es_snapshot, scan.ss.ss_ScanTupleSlot);
        let search = compat::begin_index_scan(relation, index, snapshot, count as usize);
        pg_sys::index_rescan(search, scan.iss_ScanKeys, count, std::ptr::null_mut(), 0);
        let forward = pg_sys::ScanDirection::ForwardScanDirection;
        let found = pg_sys::index_getnext_slot(search, forward, slot).then(|| (*slot).tts_tid);
        pg_sys::ExecClearTuple(slot);
        pg_sys::index_endscan(search);
        found
    }
}
