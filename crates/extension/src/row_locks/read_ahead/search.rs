//! Finds the next free rows for `SKIP LOCKED` in one request, however many lie between them.

use indexmap::IndexSet;
use interlock_link::{LOCKS_PER_REQUEST_MAX, Lock};
use pgrx::pg_sys::{self, NodeTag, PlanState};
use rustc_hash::FxBuildHasher;

use super::REFUSALS;
use super::plan::Demand;
use super::targets::{Consumer, Wanted};
use crate::locks::{held, spare};
use crate::pg::backend::pointers;
use crate::pg::isolation;

/// For each row that a query has skipped, it looks at so many more than it lacks.
const ROWS_PER_REFUSAL: usize = 8;

/// A request also names the table twice.
const ROWS_MAX: usize = LOCKS_PER_REQUEST_MAX - 2;

#[derive(Clone, Copy)]
pub struct Search {
    /// Whether the child may be asked for rows that the query might never have come to.
    may_overshoot: bool,
}

impl Search {
    /// Nothing, unless the consumer skips locked rows, shares their table, and nothing acts between two that it returns.
    ///
    /// # Safety
    /// The consumer is part of a started plan.
    pub unsafe fn of(consumer: Consumer, demand: Demand) -> Option<Self> {
        let Consumer::Select(node) = consumer else { return None };
        // SAFETY: as the caller promises, and the list is of what its name says.
        unsafe {
            let marks = pointers::<pg_sys::ExecAuxRowMark>((*node).lr_arowMarks);
            let skips = marks.map(|it| &*(*it).rowmark).all(|it| {
                it.waitPolicy == pg_sys::LockWaitPolicy::LockWaitSkip
                    && it.markType != pg_sys::RowMarkType::ROW_MARK_KEYSHARE
            });
            (skips && demand != Demand::One)
                .then(|| Self { may_overshoot: has_rows_at_hand((*node).ps.lefttree) })
        }
    }

    /// How many rows to fetch, of which `sure` ones will be wanted if all are free.
    pub fn rows_to_fetch(self, sure: usize) -> usize {
        let further = if self.may_overshoot { ROWS_PER_REFUSAL * REFUSALS.get() } else { 0 };
        sure.max(sure.saturating_add(further).min(ROWS_MAX))
    }
}

/// Whether a node's next row takes little work, and can raise no error about a value.
///
/// # Safety
/// It is part of a started plan.
unsafe fn has_rows_at_hand(node: *mut PlanState) -> bool {
    // SAFETY: as the caller promises, and a target list is one of entries.
    unsafe {
        let plan = &*(*node).plan;
        let is_column = |it: *mut pg_sys::TargetEntry| (*(*it).expr).type_ == NodeTag::T_Var;
        match plan.type_ {
            NodeTag::T_Sort => true,
            NodeTag::T_SeqScan | NodeTag::T_IndexScan => {
                plan.qual.is_null() && pointers(plan.targetlist).all(is_column) && is_exact(node)
            }
            _ => false,
        }
    }
}

/// Whether a scan uses no index but a B-tree, which has no condition checked again.
///
/// # Safety
/// It is part of a started plan.
unsafe fn is_exact(scan: *mut PlanState) -> bool {
    // SAFETY: its tag says what it is, and a started scan has its index open.
    unsafe {
        (*scan).type_ != NodeTag::T_IndexScanState || {
            let index = (*scan.cast::<pg_sys::IndexScanState>()).iss_RelationDesc;
            (*(*index).rd_rel).relam == pg_sys::BTREE_AM_OID
        }
    }
}

/// Whether the last request has settled what becomes of this row.
pub fn is_settled(row: &Wanted) -> bool {
    row.locks.first().is_some_and(|&it| spare::was_taken(it))
        || row.locks.iter().all(|&it| spare::has(it) || held::covers(it))
}

/// Asks for the first `count` of these rows that are free. It stops before one that is out of the ordinary.
///
/// # Safety
/// Their query is running.
pub unsafe fn ask<'a>(rows: impl Iterator<Item = &'a Wanted>, mut count: usize) {
    let (mut shared, mut locks) = (None, IndexSet::<Lock, FxBuildHasher>::default());
    for wanted in rows.take(ROWS_MAX) {
        let &[row, table] = &wanted.locks[..] else { break };
        // An optimistic transaction must not ask for a row whose writer awaits its verdict.
        // SAFETY: as the caller promises.
        let may_ask = isolation::is_locking() || unsafe { wanted.is_free_here() };
        if !may_ask || table.key != wanted.table || *shared.get_or_insert(table) != table {
            break;
        }
        // A row that is had already, or comes twice, may count towards a limit without a grant.
        if held::covers(row) || !locks.insert(row) {
            if count <= 1 {
                break;
            }
            count -= 1;
        }
    }
    if let Some(shared) = shared.filter(|_| locks.len() > 1) {
        spare::search(shared, &Vec::from_iter(locks), count);
    }
}
