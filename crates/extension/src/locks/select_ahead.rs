//! Does for `SELECT ... FOR` what `read_ahead.rs` does for writes.
//!
//! Once a query has asked for one lock, the plan node below its `LockRows` is wrapped. The wrapper
//! fetches rows ahead, and locks as many of them as are sure to be wanted. With `SKIP LOCKED` it asks
//! for the first ones that are free, and drops those before them, so one round trip passes many.

use std::collections::VecDeque;
use std::ffi::c_void;

use interlock_link::Lock;
use pgrx::pg_guard;
use pgrx::pg_sys::panic::pgrx_extern_c_guard as guarded;
use pgrx::pg_sys::{
    self, AggStrategy, LockRowsState, LockWaitPolicy, NodeTag, PlanState, QueryDesc,
};

use super::read_ahead::{BYTES_MAX, Fetch, ROWS_MAX, Slot, column, copy_of, is_end};
use super::rows::{self, Operation};
use super::{held, rerun};
use crate::backend::{Local, pointers, walk};
use crate::keys::Strength;
use crate::rows::is_replicated;

/// Rows that `SKIP LOCKED` fetches ahead at least. It doubles each time that all were taken.
const ROWS_MIN: usize = 8;

/// A query that locks rows.
struct Run {
    query: *mut QueryDesc,
    subtransaction: pg_sys::SubTransactionId,
    is_read_to_end: bool,
    has_looked: bool,
    ahead: Option<Ahead>,
}

/// A `LockRows` that is run only once.
#[derive(Clone, Copy)]
struct Found {
    node: *mut LockRowsState,
    /// Its parent, if that is a `Limit`.
    limit: *const pg_sys::LimitState,
    /// Whether all rows of the two are going to be read.
    is_read_to_end: bool,
}

struct Ahead {
    found: Found,
    policy: LockWaitPolicy::Type,
    /// Its child's own function.
    fetch: Fetch,
    rows: VecDeque<Candidate>,
    spare: Vec<Slot>,
    window: usize,
    has_ended: bool,
}

/// A row that has been fetched ahead.
#[derive(Clone, Copy)]
struct Candidate {
    copy: Slot,
    /// What `SKIP LOCKED` would lock. Without this it is passed up in its turn.
    target: Option<(Lock, pg_sys::Relation, pg_sys::ItemPointerData)>,
}

/// Innermost last.
static RUNS: Local<Vec<Run>> = Local::new(Vec::new());

/// Runs `query` for `count` rows, or all if 0, by calling `execute`. An error may jump over this frame, which owns nothing.
///
/// # Safety
/// `query` has been started.
pub unsafe fn around_run(
    query: *mut QueryDesc,
    count: u64,
    is_last_run: bool,
    execute: impl FnOnce(),
) {
    // SAFETY: as the caller promises.
    if unsafe { (*(*query).plannedstmt).rowMarks.is_null() } {
        return execute();
    }
    // SAFETY: a transaction is running.
    let subtransaction = unsafe { pg_sys::GetCurrentSubTransactionId() };
    // `ExecutorFinish` runs what is left of a CTE that writes, and so may fetch after this run.
    // SAFETY: as the caller promises.
    let may_fetch_later = !is_last_run || unsafe { (*(*query).plannedstmt).hasModifyingCTE };
    let (is_read_to_end, has_looked) = (count == 0, may_fetch_later);
    let run = Run { query, subtransaction, is_read_to_end, has_looked, ahead: None };
    RUNS.with(|runs| runs.push(run));
    execute();
    if let Some(Run { ahead: Some(Ahead { found: Found { node, .. }, fetch, .. }), .. }) =
        RUNS.with(Vec::pop)
    {
        // SAFETY: the child was wrapped, and its executor may be kept for another run.
        unsafe { pg_sys::ExecSetExecProcNode((*node).ps.lefttree, Some(fetch)) };
    }
}

/// Forgets the queries that have failed with this subtransaction, or with the transaction if it is 0.
pub fn roll_back_to(subtransaction: pg_sys::SubTransactionId) {
    RUNS.with(|runs| runs.retain(|run| run.subtransaction < subtransaction));
}

/// The running query has paid a round trip for the row that it locks into `slot`.
pub fn start(slot: Slot) {
    let first = RUNS.with(|runs| {
        let run = runs.last_mut()?;
        (!std::mem::replace(&mut run.has_looked, true)).then_some((run.query, run.is_read_to_end))
    });
    // SAFETY: the query is running, and a node's tag says what it is.
    unsafe {
        let Some((query, is_read_to_end)) = first.map(|it| (&*it.0, it.1)) else { return };
        let is_run_once = |&(id, node): &(i32, *mut PlanState)| {
            node.as_ref().is_some_and(|it| (*it.plan).extParam.is_null())
                && !pg_sys::bms_is_member(id, (*query.plannedstmt).rewindPlanIDs)
        };
        let subplans = (1..).zip(pointers((*query.estate).es_subplanstates)).filter(is_run_once);
        let Some(found) = find(query.planstate, is_read_to_end, slot)
            .or_else(|| subplans.into_iter().find_map(|(_, top)| find(top, false, slot)))
        else {
            return;
        };
        let mut policies = marks(found.node).map(|mark| mark.waitPolicy);
        let (policy, child) = (policies.next().unwrap_or_default(), (*found.node).ps.lefttree);
        if !policies.all(|other| other == policy)
            || !found.is_read_to_end && policy != LockWaitPolicy::LockWaitSkip
            || walk(has_effects, child)
        {
            return;
        }
        let Some(fetch) = (*child).ExecProcNodeReal else { return };
        let (rows, spare, window) = (VecDeque::new(), Vec::new(), ROWS_MIN);
        let ahead = Ahead { found, policy, fetch, rows, spare, window, has_ended: false };
        RUNS.with(|runs| runs.last_mut().map(|run| run.ahead = Some(ahead)));
        pg_sys::ExecSetExecProcNode(child, Some(next_row));
    }
}

/// # Safety
/// The node is running.
unsafe fn marks(node: *mut LockRowsState) -> impl Iterator<Item = pg_sys::ExecRowMark> {
    // SAFETY: as the caller promises.
    unsafe { pointers::<pg_sys::ExecAuxRowMark>((*node).lr_arowMarks).map(|it| *(*it).rowmark) }
}

/// Finds the `LockRows` that locks into `slot`, below a node that is run once. It does not look
/// where a node may be started again, which would leave the rows that were fetched ahead behind.
///
/// # Safety
/// `node` is null or part of a running plan.
unsafe fn find(node: *mut PlanState, is_read_to_end: bool, slot: Slot) -> Option<Found> {
    use NodeTag::*;
    // SAFETY: a node's tag says what it is. There is a slot for each entry of the range table.
    unsafe {
        let state = node.as_ref()?;
        let below = |child, is_read_to_end| find(child, is_read_to_end, slot);
        match state.type_ {
            T_LockRowsState => {
                let (node, limit) = (node.cast::<LockRowsState>(), std::ptr::null());
                let slots = (*node).lr_epqstate.relsubs_slot;
                let is_it = marks(node).any(|mark| *slots.add(mark.rti as usize - 1) == slot);
                is_it.then_some(Found { node, limit, is_read_to_end })
            }
            T_LimitState if (*state.lefttree).type_ == T_LockRowsState => {
                below(state.lefttree, is_read_to_end).map(|it| Found { limit: node.cast(), ..it })
            }
            T_SortState | T_HashState => below(state.lefttree, true),
            T_AggState => {
                let streams = (*state.plan.cast::<pg_sys::Agg>()).aggstrategy;
                let streams = ![AggStrategy::AGG_PLAIN, AggStrategy::AGG_HASHED].contains(&streams);
                below(state.lefttree, is_read_to_end || !streams)
            }
            T_SubqueryScanState => {
                below((*node.cast::<pg_sys::SubqueryScanState>()).subplan, is_read_to_end)
            }
            T_CteScanState => {
                below((*node.cast::<pg_sys::CteScanState>()).cteplanstate, is_read_to_end)
            }
            T_ModifyTableState | T_NestLoopState | T_ResultState | T_UniqueState => {
                below(state.lefttree, is_read_to_end)
            }
            T_HashJoinState => {
                below(state.lefttree, false).or_else(|| below(state.righttree, false))
            }
            T_LimitState => below(state.lefttree, false),
            _ => None,
        }
    }
}

impl Found {
    /// How many more rows are sure to be wanted, while one is being fetched.
    ///
    /// # Safety
    /// The nodes are running.
    unsafe fn wanted(self) -> usize {
        // SAFETY: as the caller promises.
        match unsafe { self.limit.as_ref() }.filter(|it| !it.noCount) {
            _ if !self.is_read_to_end => 1,
            Some(limit) => {
                let left = limit.offset.saturating_add(limit.count) - limit.position;
                left.clamp(1, ROWS_MAX as i64) as usize
            }
            None => ROWS_MAX,
        }
    }
}

/// Whether anybody could tell that rows were fetched from this plan and not used.
#[pg_guard]
pub unsafe extern "C-unwind" fn has_effects(node: *mut PlanState, context: *mut c_void) -> bool {
    use NodeTag::*;
    // SAFETY: `node` is null or part of a started plan, and its tag says what it is.
    unsafe {
        let Some(state) = node.as_ref() else { return false };
        let is_volatile = |list: *mut pg_sys::List| pg_sys::contain_volatile_functions(list.cast());
        let has_own = match state.type_ {
            // It has read all of its input already.
            T_SortState => return false,
            T_NestLoopState | T_HashJoinState | T_MergeJoinState => {
                is_volatile((*state.plan.cast::<pg_sys::Join>()).joinqual)
            }
            T_SeqScanState | T_IndexScanState | T_IndexOnlyScanState | T_BitmapHeapScanState => {
                false
            }
            T_BitmapIndexScanState | T_AppendState | T_MergeAppendState | T_HashState => false,
            T_IncrementalSortState | T_MaterialState | T_MemoizeState | T_ResultState => false,
            T_BitmapAndState | T_BitmapOrState | T_TidScanState | T_SubqueryScanState => false,
            // It calls its function only once.
            T_FunctionScanState => false,
            _ => true,
        };
        has_own
            || is_volatile((*state.plan).targetlist)
            || is_volatile((*state.plan).qual)
            || pg_sys::planstate_tree_walker(node, Some(has_effects), context)
    }
}

/// Only the innermost query fetches rows.
fn with_ahead<R>(use_it: impl FnOnce(&mut Ahead) -> R) -> R {
    RUNS.with(|runs| {
        use_it(runs.last_mut().and_then(|it| it.ahead.as_mut()).expect("a wrapped node is running"))
    })
}

/// Stands in for the wrapped node. It is not guarded itself, so that the node's errors keep all
/// their fields.
///
/// # Safety
/// As for `ExecProcNode`.
unsafe extern "C-unwind" fn next_row(node: *mut PlanState) -> Slot {
    let (found, policy, fetch) = with_ahead(|it| (it.found, it.policy, it.fetch));
    let skips = policy == LockWaitPolicy::LockWaitSkip;
    // SAFETY: `fetch` is the node's own function, and this frame owns nothing.
    unsafe {
        let wanted = found.wanted();
        loop {
            if with_ahead(|it| it.rows.is_empty()) {
                let count = if skips { wanted.max(with_ahead(|it| it.window)) } else { wanted };
                let memory =
                    || pg_sys::MemoryContextMemAllocated((*(*node).state).es_query_cxt, false);
                let bytes_max = memory() + BYTES_MAX;
                guarded(rows::begin_batch);
                while with_ahead(|it| it.rows.len() < count && !it.has_ended)
                    && memory() < bytes_max
                {
                    let row = fetch(node);
                    guarded(|| keep(row, skips));
                }
                guarded(|| rows::lock_batch(policy == LockWaitPolicy::LockWaitBlock));
            }
            if skips {
                guarded(|| skip_to_free(wanted));
            }
            let (row, has_ended) = with_ahead(|it| {
                let row = it.rows.pop_front().map(|row| row.copy);
                it.spare.extend(row);
                (row, it.has_ended)
            });
            if row.is_some() || has_ended {
                return row.unwrap_or_default();
            }
            with_ahead(|it| it.window = ROWS_MAX.min(2 * it.window));
        }
    }
}

/// Copies a row. Its locks go into the batch, unless it may be skipped.
///
/// # Safety
/// The wrapped node has just returned `row`.
unsafe fn keep(row: Slot, skips: bool) {
    // SAFETY: as the caller promises.
    unsafe {
        if is_end(row) {
            return with_ahead(|it| it.has_ended = true);
        }
        let (spare, node) = with_ahead(|it| (it.spare.pop(), it.found.node));
        let copy = copy_of(row, spare, (*node).ps.state);
        let target = match locked_rows(node, copy)[..] {
            [(relation, operation @ Operation::Lock(tid, ..))] if skips => {
                rows::only_lock(relation, operation).map(|lock| (lock, relation, tid))
            }
            _ if skips => None,
            ref all => {
                all.iter().for_each(|&(relation, it)| rows::add_to_batch(relation, it));
                None
            }
        };
        with_ahead(|it| it.rows.push_back(Candidate { copy, target }));
    }
}

/// Drops the rows that are not to be kept, and leaves their slots for others.
fn keep_if(rows: &mut VecDeque<Candidate>, mut is_kept: impl FnMut(&Candidate) -> bool) {
    rows.retain(|row| {
        let is_kept = is_kept(row);
        with_ahead(|it| it.spare.extend((!is_kept).then_some(row.copy)));
        is_kept
    });
}

/// Locks up to `wanted` of the next rows, and drops those before them that others have.
fn skip_to_free(wanted: usize) {
    let missing = |row: &Candidate| row.target.map(|it| it.0).filter(|&it| !held::covers(it));
    if with_ahead(|it| it.rows.front().and_then(missing).is_none()) {
        return;
    }
    let mut rows = with_ahead(|it| std::mem::take(&mut it.rows));
    // The writer of a row that has changed during the statement had it locked a moment ago.
    if rerun::is_snapshot_fresh() {
        // SAFETY: the query has the table open, and its snapshot sees the version.
        let is_outdated = |(_, relation, tid)| unsafe { rows::is_outdated(relation, tid) };
        keep_if(&mut rows, |row| !row.target.is_some_and(is_outdated));
    }
    let (locks, mark): (Vec<Lock>, _) = (rows.iter().map_while(missing).collect(), held::mark());
    if let Some(granted) = held::acquire_free(&locks, wanted) {
        rows::set_next_mark((granted.len() == 1).then_some(mark));
        let tried = granted.get(wanted - 1).map_or(locks.len() as u32, |&last| last);
        let mut at = 0..;
        keep_if(&mut rows, |_| at.next().is_some_and(|at| at >= tried || granted.contains(&at)));
    }
    with_ahead(|it| it.rows = rows);
}

/// The rows of replicated tables that `node` is going to lock for this row of its child's.
///
/// # Safety
/// `row` is from that child.
unsafe fn locked_rows(
    node: *mut pg_sys::LockRowsState,
    row: Slot,
) -> Vec<(pg_sys::Relation, Operation<'static>)> {
    // SAFETY: as the caller promises, so these columns hold a table's OID and a `ctid`.
    unsafe {
        let locked = |columns: *mut pg_sys::ExecAuxRowMark| {
            let pg_sys::ExecAuxRowMark { rowmark, ctidAttNo, toidAttNo, .. } = *columns;
            let mark = &*rowmark;
            let is_source = mark.rti == mark.prti
                || column(row, toidAttNo).map(|it| it.value() as u32) == Some(mark.relid.to_u32());
            let tid =
                (is_source && is_replicated(mark.relation)).then(|| column(row, ctidAttNo))??;
            let strength = strength_of(mark.markType);
            Some((mark.relation, Operation::Lock(*tid.cast_mut_ptr(), strength, mark.waitPolicy)))
        };
        pointers((*node).lr_arowMarks).filter_map(locked).collect()
    }
}

fn strength_of(mark: pg_sys::RowMarkType::Type) -> Strength {
    match mark {
        pg_sys::RowMarkType::ROW_MARK_EXCLUSIVE => Strength::Update,
        pg_sys::RowMarkType::ROW_MARK_NOKEYEXCLUSIVE => Strength::NoKeyUpdate,
        pg_sys::RowMarkType::ROW_MARK_SHARE => Strength::Share,
        _ => Strength::KeyShare,
    }
}
