//! Asks for the locks of many written rows in one round trip.
//!
//! Once a query has asked for one lock, the plan node that feeds its `ModifyTable` is
//! wrapped. The wrapper fetches rows ahead, locks them in their order, and then passes them up one by
//! one. It only saves time: `heap.rs` still takes whatever lock is missing.

use std::collections::VecDeque;

use pgrx::pg_sys::panic::pgrx_extern_c_guard as guarded;
use pgrx::pg_sys::{
    self, CmdType, LockWaitPolicy, NodeTag, OnConflictAction, PlanState, QueryDesc, TupleTableSlot,
};

use super::rows::{self, Operation};
use super::select_ahead::has_effects;
use crate::backend::{Local, pointers, walk};
use crate::keys::Strength;
use crate::rows::is_replicated;
use crate::table::Table;

/// The rows of one batch, and the memory that their copies may take.
pub const ROWS_MAX: usize = 256;
pub const BYTES_MAX: usize = 4 << 20;

pub type Slot = *mut TupleTableSlot;
pub type Fetch = unsafe extern "C-unwind" fn(*mut PlanState) -> Slot;

/// A query that is running to its end.
struct Run {
    query: *mut QueryDesc,
    subtransaction: pg_sys::SubTransactionId,
    ahead: Option<Ahead>,
}

struct Ahead {
    /// The wrapped node's own function.
    fetch: Fetch,
    /// How strongly the first row was locked. The others are probably updated alike.
    strength: Option<Strength>,
    /// Copies of the rows that have been fetched, and not yet passed up.
    rows: VecDeque<Slot>,
    /// Slots whose rows have been passed up. The executor frees them.
    spare: Vec<Slot>,
    has_ended: bool,
}

/// Innermost last.
static RUNS: Local<Vec<Run>> = Local::new(Vec::new());

/// Runs `query` by calling `execute`. `count` is that of `ExecutorRun`. An error may jump over this
/// frame, which owns nothing.
///
/// # Safety
/// `query` has been started.
pub unsafe fn around_run(query: *mut QueryDesc, count: u64, execute: impl FnOnce()) {
    // SAFETY: as the caller promises.
    let top = unsafe { (*(*query).planstate).type_ };
    if top != NodeTag::T_ModifyTableState || count != 0 || !crate::isolation::is_locking() {
        return execute();
    }
    // SAFETY: a transaction is running.
    let subtransaction = unsafe { pg_sys::GetCurrentSubTransactionId() };
    RUNS.with(|runs| runs.push(Run { query, subtransaction, ahead: None }));
    execute();
    if let Some(Run { ahead: Some(ahead), .. }) = RUNS.with(Vec::pop) {
        // SAFETY: the node was wrapped, and its executor may be kept for another run.
        unsafe { pg_sys::ExecSetExecProcNode((*(*query).planstate).lefttree, Some(ahead.fetch)) };
    }
}

/// Forgets the queries that have failed with this subtransaction, or with the transaction if it is 0.
pub fn roll_back_to(subtransaction: pg_sys::SubTransactionId) {
    RUNS.with(|runs| runs.retain(|run| run.subtransaction < subtransaction));
}

/// Whether the running query takes locks, and is an `INSERT ... ON CONFLICT DO NOTHING`.
pub fn is_skipping_conflicts() -> bool {
    let Some(query) = RUNS.with(|runs| runs.last().map(|it| it.query)) else { return false };
    // SAFETY: the query is running, and a plan's tag says what it is.
    unsafe {
        let plan = (*(*query).plannedstmt).planTree;
        (*plan).type_ == NodeTag::T_ModifyTable
            && (*plan.cast::<pg_sys::ModifyTable>()).onConflictAction
                == OnConflictAction::ONCONFLICT_NOTHING
    }
}

/// A lock has cost a round trip, so the running query reads ahead from now on, if it may.
pub fn start(strength: Option<Strength>) {
    let waiting = RUNS.with(|runs| runs.last().filter(|it| it.ahead.is_none()).map(|it| it.query));
    // SAFETY: the query is running, and its top node has one child.
    unsafe {
        let Some(query) = waiting.filter(|&query| may_read_ahead(&*query)) else { return };
        let child = (*(*query).planstate).lefttree;
        let Some(fetch) = (*child).ExecProcNodeReal else { return };
        let (rows, spare) = Default::default();
        let ahead = Ahead { fetch, strength, rows, spare, has_ended: false };
        RUNS.with(|runs| runs.last_mut().map(|run| run.ahead = Some(ahead)));
        pg_sys::ExecSetExecProcNode(child, Some(next_row));
    }
}

/// # Safety
/// `query` is running, and its top node is a `ModifyTable`.
unsafe fn may_read_ahead(query: &QueryDesc) -> bool {
    // SAFETY: as the caller promises.
    unsafe {
        // A user's function could see that the rows before its own have not been written yet.
        let mut dependencies = pointers::<pg_sys::PlanInvalItem>((*query.plannedstmt).invalItems);
        if dependencies.any(|it| (*it).cacheId == pg_sys::SysCacheIdentifier::PROCOID as i32) {
            return false;
        }
        let write = &*query.planstate.cast::<pg_sys::ModifyTableState>();
        let (plan, target) = (&*write.ps.plan.cast::<pg_sys::ModifyTable>(), &*write.resultRelInfo);
        // Nor may anything that runs for one row see what a later row has drawn from a sequence.
        let expressions = [plan.returningLists, plan.onConflictSet, plan.withCheckOptionLists];
        let is_watched = write.rootResultRelInfo != write.resultRelInfo
            || target.ri_TrigDesc.as_ref().is_some_and(|it| {
                it.trig_update_before_row || it.trig_delete_before_row || it.trig_update_instead_row
            })
            || (expressions.into_iter().map(|list| list.cast()).chain([plan.onConflictWhere]))
                .any(|node| pg_sys::contain_volatile_functions(node));
        if is_watched && walk(has_effects, write.ps.lefttree) {
            return false;
        }
        match write.operation {
            CmdType::CMD_UPDATE | CmdType::CMD_DELETE => true,
            // The rows must be stored as they come.
            CmdType::CMD_INSERT => {
                let constraints = (*(*target.ri_RelationDesc).rd_att).constr.as_ref();
                // An upsert that finds a row locks it by its primary key, and by nothing else.
                let has_one_key = || {
                    let table = Table::of(target.ri_RelationDesc);
                    table.indexes.iter().all(|it| it.is_primary || it.constraint.is_none())
                };
                is_replicated(target.ri_RelationDesc)
                    && match plan.onConflictAction {
                        OnConflictAction::ONCONFLICT_NONE => true,
                        OnConflictAction::ONCONFLICT_UPDATE => has_one_key(),
                        _ => false,
                    }
                    && target.ri_projectNew.is_null()
                    && target.ri_TrigDesc.as_ref().is_none_or(|it| !it.trig_insert_before_row)
                    && constraints.is_none_or(|it| !it.has_generated_stored)
            }
            _ => false,
        }
    }
}

/// Only the innermost query fetches rows.
fn with_ahead<R>(use_it: impl FnOnce(&mut Ahead, *mut QueryDesc) -> R) -> R {
    RUNS.with(|runs| {
        let run = runs.last_mut().expect("a wrapped node is running");
        use_it(run.ahead.as_mut().expect("it has been wrapped"), run.query)
    })
}

/// Stands in for the wrapped node. It is not guarded itself, so that the node's errors keep all
/// their fields.
///
/// # Safety
/// As for `ExecProcNode`.
unsafe extern "C-unwind" fn next_row(node: *mut PlanState) -> Slot {
    let (fetch, is_due) = with_ahead(|it, _| (it.fetch, it.rows.is_empty() && !it.has_ended));
    // SAFETY: this is the node's own function, and this frame owns nothing.
    unsafe {
        if is_due {
            let memory = || pg_sys::MemoryContextMemAllocated((*(*node).state).es_query_cxt, false);
            let (bytes_max, mut wants_more) = (memory() + BYTES_MAX, true);
            guarded(rows::begin_batch);
            while wants_more && memory() < bytes_max {
                let row = fetch(node);
                wants_more = guarded(|| keep(row));
            }
            guarded(|| rows::lock_batch(true));
        }
    }
    let (row, query) = with_ahead(|it, query| {
        let row = it.rows.pop_front();
        it.spare.extend(row);
        (row, query)
    });
    // SAFETY: the query is running.
    let inserts = unsafe { (*query).operation } == CmdType::CMD_INSERT;
    rows::set_next_insert_locked(inserts && row.is_some());
    row.unwrap_or_default()
}

/// Copies a row, and adds its locks to the batch. Returns whether to fetch another.
///
/// # Safety
/// The wrapped node has just returned `row`.
unsafe fn keep(row: Slot) -> bool {
    // SAFETY: as the caller promises.
    unsafe {
        if is_end(row) {
            with_ahead(|it, _| it.has_ended = true);
            return false;
        }
        let (spare, strength, query) = with_ahead(|it, query| (it.spare.pop(), it.strength, query));
        let copy = copy_of(row, spare, (*query).estate);
        add_locks((*query).planstate, copy, strength);
        with_ahead(|it, _| {
            it.rows.push_back(copy);
            it.rows.len() < ROWS_MAX
        })
    }
}

/// # Safety
/// A plan node has just returned `row`.
pub unsafe fn is_end(row: Slot) -> bool {
    // SAFETY: as the caller promises.
    row.is_null() || u32::from(unsafe { (*row).tts_flags }) & pg_sys::TTS_FLAG_EMPTY != 0
}

/// Copies a row into `spare`, or into a new slot that the executor will free. What reads the row
/// has been compiled for its kind of slot.
///
/// # Safety
/// `row` is from a node of `state`, and `spare` is a copy of an earlier row of that node.
pub unsafe fn copy_of(row: Slot, spare: Option<Slot>, state: *mut pg_sys::EState) -> Slot {
    // SAFETY: as the caller promises.
    unsafe {
        let copy = spare.filter(|&it| (*it).tts_ops == (*row).tts_ops).unwrap_or_else(|| {
            let slots = &raw mut (*state).es_tupleTable;
            pg_sys::ExecAllocTableSlot(slots, (*row).tts_tupleDescriptor, (*row).tts_ops)
        });
        pg_sys::ExecCopySlot(copy, row)
    }
}

/// # Safety
/// `row` has a column with this number.
pub unsafe fn column(row: Slot, number: i16) -> Option<pg_sys::Datum> {
    let mut is_null = false;
    // SAFETY: as the caller promises.
    Some(unsafe { pg_sys::slot_getattr(row, number.into(), &mut is_null) }).filter(|_| !is_null)
}

/// Adds to the batch what `top` is going to lock for this row.
///
/// # Safety
/// `row` is from the child of `top`, which [`may_read_ahead`] has allowed.
unsafe fn add_locks(top: *mut PlanState, row: Slot, strength: Option<Strength>) {
    // SAFETY: as the caller promises, so these columns hold a table's OID and a `ctid`.
    unsafe {
        let write = top.cast::<pg_sys::ModifyTableState>();
        let target = match (*write).mt_resultOidAttno {
            0 => Some((*write).resultRelInfo),
            number => column(row, number as i16).map(|table| {
                pg_sys::ExecLookupResultRelByOid(write, (table.value() as u32).into(), false, false)
            }),
        };
        let Some(target) = target.map(|it| &*it).filter(|it| is_replicated(it.ri_RelationDesc))
        else {
            return;
        };
        let tid = || column(row, target.ri_RowIdAttNo).map(|tid| *tid.cast_mut_ptr());
        let (slots, strength) = ([row], strength.unwrap_or(Strength::NoKeyUpdate));
        let operation = match (*write).operation {
            CmdType::CMD_INSERT => Some(Operation::Insert(&slots)),
            CmdType::CMD_DELETE => tid().map(Operation::Delete),
            _ => tid().map(|tid| Operation::Lock(tid, strength, LockWaitPolicy::LockWaitBlock)),
        };
        operation.inspect(|&it| rows::add_to_batch(target.ri_RelationDesc, it));
    }
}
