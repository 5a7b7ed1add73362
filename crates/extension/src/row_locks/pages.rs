//! Asks in one request for the rows of a page that a query is sure to lock next, if all are free.
//! `locks/README.md` says why no query can tell.

use std::ffi::c_void;

use interlock_changes::net::Place;
use interlock_link::Lock;
use pgrx::itemptr::{item_pointer_get_both, item_pointer_set_all};
use pgrx::pg_guard;
use pgrx::pg_sys::{self, ItemPointerData, Node, NodeTag, PlanState, Relation, SeqScanState};

use super::local;
use super::rows::{self, mode_of};
use crate::data::blockers;
use crate::data::keys::Strength;
use crate::data::table::{Table, Version, place_of};
use crate::locks::held::{self, Batch};
use crate::pg::backend::{Local, Scratch, pointers, walk};
use crate::pg::running;

/// The rows whose locks the running query has in the group, and not yet in the heap.
struct Ahead {
    batch: Batch,
    rows: Vec<Place>,
    next: usize,
}

static AHEAD: Local<Option<Ahead>> = Local::new(None);

/// The last page whose rows were not all free. The rest of it is locked row by row.
static CONTENDED: Local<Option<(pg_sys::Oid, pg_sys::BlockNumber)>> = Local::new(None);

/// Whether the row has its lock from a batch, perhaps a new one. [`end`] must then follow.
///
/// # Safety
/// `relation` is an open, replicated table, and the running query waits to lock the row at `tid`.
pub unsafe fn begin(relation: Relation, tid: ItemPointerData, strength: Strength) -> bool {
    // SAFETY: as the caller promises.
    unsafe {
        if AHEAD.with(|ahead| ahead.is_none()) {
            AHEAD.set(ask(relation, tid, strength));
        }
        let Some(next) = AHEAD.with(|it| it.as_ref().map(|it| it.rows[it.next])) else {
            return false;
        };
        let is_next = next == place_of(tid) && is_untouched(relation, tid, strength);
        if !is_next {
            end(false);
        }
        is_next
    }
}

/// Moves on to the next row, or gives back the locks of this one and of all after it.
pub fn end(is_locked: bool) {
    let Some(mut ahead) = AHEAD.with(Option::take) else { return };
    if !is_locked {
        return ahead.batch.keep_first(ahead.next);
    }
    ahead.next += 1;
    AHEAD.set(Some(ahead).filter(|it| it.next < it.rows.len()));
}

/// The query has failed or its transaction has ended, and so have its locks.
pub fn forget() {
    AHEAD.set(None);
    CONTENDED.set(None);
}

/// # Safety
/// As for [`begin`].
unsafe fn ask(relation: Relation, tid: ItemPointerData, strength: Strength) -> Option<Ahead> {
    // SAFETY: as the caller promises, and the query's snapshot sees the rows that its scan lists.
    unsafe {
        let table = Table::of(relation);
        let page = Some(((*relation).rd_id, item_pointer_get_both(tid).0));
        let room = rows::room_for_batch(&table, strength);
        if room == 0 || CONTENDED.get() == page {
            return None;
        }
        let scan = plain_scan((*running::exhaustive_query()?).planstate)?;
        let memory = Scratch::new();
        let lock = |row| Lock { key: local::row_key(relation, row), mode: mode_of(strength) };
        let wanted = rest_of_page(scan, relation, tid, &memory).into_iter().take(room);
        let (rows, locks): (Vec<_>, Vec<_>) = wanted
            .take_while(|&row| memory.run(|| is_untouched(relation, row, strength)))
            .map(|row| (place_of(row), memory.run(|| lock(row))))
            .take_while(|&(_, lock)| !held::covers(lock))
            .unzip();
        memory.free();
        let batch =
            Some(locks).filter(|it| it.len() > 1).and_then(|it| Batch::acquire(table.key, it));
        CONTENDED.set(page.filter(|_| batch.is_none()));
        Some(Ahead { batch: batch?, rows, next: 0 })
    }
}

/// Whether nobody on this member has written the row, or keeps it from being locked so strongly.
///
/// # Safety
/// `relation` is an open, replicated table, and a snapshot sees the version at `tid`.
unsafe fn is_untouched(relation: Relation, tid: ItemPointerData, strength: Strength) -> bool {
    // SAFETY: as the caller promises.
    unsafe {
        let version = Version::pin(relation, place_of(tid));
        let is_untouched = !version.is_own()
            && blockers::holders(&version, strength == Strength::Update).is_empty()
            && !version.is_outdated();
        version.release();
        is_untouched
    }
}

/// The scan, if the plan locks all rows of one, and nothing in it can fail, wait or stop early.
///
/// # Safety
/// `node` is part of a running plan.
unsafe fn plain_scan(node: *mut PlanState) -> Option<*mut SeqScanState> {
    // SAFETY: a node's tag says what it is, and these have a child.
    unsafe {
        let plan = &*(*node).plan;
        if [plan.targetlist, plan.qual].iter().any(|list| walk(may_fail, list.cast())) {
            return None;
        }
        match (*node).type_ {
            NodeTag::T_AggState => {
                let strategy = (*(*node).plan.cast::<pg_sys::Agg>()).aggstrategy;
                (strategy == pg_sys::AggStrategy::AGG_PLAIN)
                    .then(|| plain_scan((*node).lefttree))?
            }
            NodeTag::T_SubqueryScanState => {
                plain_scan((*node.cast::<pg_sys::SubqueryScanState>()).subplan)
            }
            NodeTag::T_LockRowsState if (*(*node).lefttree).type_ == NodeTag::T_SeqScanState => {
                plain_scan((*node).lefttree)
            }
            NodeTag::T_SeqScanState => Some(node.cast()),
            _ => None,
        }
    }
}

/// Whether an expression is not known to be free of errors and effects.
#[pg_guard]
unsafe extern "C-unwind" fn may_fail(node: *mut Node, context: *mut c_void) -> bool {
    use NodeTag::*;
    // SAFETY: `node` is null or part of an expression, and its tag says what it is.
    unsafe {
        let Some(&Node { type_ }) = node.as_ref() else { return false };
        let is_safe = match type_ {
            T_List | T_TargetEntry | T_Var | T_Const | T_BoolExpr | T_NullTest => true,
            T_RelabelType => true,
            T_Aggref => (*node.cast::<pg_sys::Aggref>()).aggfnoid.to_u32() == pg_sys::F_COUNT_,
            T_OpExpr => is_total(&*node.cast()),
            _ => false,
        };
        !is_safe || pg_sys::expression_tree_walker(node, Some(may_fail), context)
    }
}

/// Whether a built-in operator has a result for every value of its left side.
///
/// # Safety
/// It is part of a plan.
unsafe fn is_total(operator: &pg_sys::OpExpr) -> bool {
    // SAFETY: its arguments are nodes, and a node's tag says what it is.
    unsafe {
        let right = pointers::<Node>(operator.args).nth(1);
        let Some(right) = right.filter(|&it| (*it).type_ == NodeTag::T_Const) else { return false };
        match operator.opfuncid.to_u32() {
            pg_sys::F_INT4MOD => (*right.cast::<pg_sys::Const>()).constvalue.value() != 0,
            function if function >= pg_sys::FirstNormalObjectId => false,
            _ => pg_sys::get_func_leakproof(operator.opfuncid),
        }
    }
}

/// The row at `tid` and those that the scan will return next from its page, if it is at that row.
/// The scan is left as it is.
///
/// # Safety
/// `node` is running, and its conditions cannot fail.
unsafe fn rest_of_page(
    node: *mut SeqScanState,
    relation: Relation,
    tid: ItemPointerData,
    memory: &Scratch,
) -> Vec<ItemPointerData> {
    // SAFETY: a scan of a heap under a query's snapshot lists the visible rows of its page. The
    // conditions were compiled for a slot of this kind.
    unsafe {
        let state = &(*node).ss;
        let scan = state.ss_currentScanDesc.cast::<pg_sys::HeapScanDescData>().as_ref();
        let Some(scan) = scan.filter(|it| it.rs_base.rs_rd == relation) else { return Vec::new() };
        let listed = scan.rs_vistuples.get(scan.rs_cindex as usize..scan.rs_ntuples as usize);
        let listed = listed.unwrap_or_default();
        if listed.first().map(|&offset| (scan.rs_cblock, offset))
            != Some(item_pointer_get_both(tid))
        {
            return Vec::new();
        }
        let slot = pg_sys::table_slot_create(relation, std::ptr::null_mut());
        let mut context = pg_sys::ExprContext { ecxt_scantuple: slot, ..*state.ps.ps_ExprContext };
        let fetch = (*(*relation).rd_tableam).tuple_fetch_row_version.expect("the heap has it");
        let mut is_wanted = |mut row| {
            let Some(evaluate) = state.ps.qual.as_ref().and_then(|it| it.evalfunc) else {
                return true;
            };
            pg_sys::ffi::pg_guard_ffi_boundary(|| {
                fetch(relation, &mut row, &raw mut pg_sys::SnapshotAnyData, slot)
                    && evaluate(state.ps.qual, &mut context, &mut false).value() != 0
            })
        };
        let rows = listed.iter().map(|&offset| {
            let mut row = ItemPointerData::default();
            item_pointer_set_all(&mut row, scan.rs_cblock, offset);
            row
        });
        let rows = rows.filter(|&row| memory.run(|| is_wanted(row))).collect();
        pg_sys::ExecDropSingleTupleTableSlot(slot);
        rows
    }
}
