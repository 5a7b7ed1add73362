//! The plan nodes whose executors can be kept: what each holds, and what each remembers of a run.

use std::ffi::c_int;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, EState, NodeTag, Oid, PlanState, QueryDesc, Relation, TupleTableSlot};

use crate::pg::backend::{cells, pointers, triggers};
use crate::pg::sys::unguarded::{
    DecrTupleDescRefCount, EvalPlanQualEnd, ExecStoreAllNullTuple, IncrTupleDescRefCount,
    LockRelationOid, ReScanExprContext, RelationIncrementReferenceCount, ReleaseBuffer,
    heap_endscan, index_endscan, relation_close,
};

/// Tables and indexes of one statement. One with more is not a short one.
const RELATIONS_MAX: usize = 24;

/// Visits nodes for as long as `visit` says yes. Those that can be kept have no other children.
unsafe fn all(node: *mut PlanState, visit: &mut impl FnMut(*mut PlanState) -> bool) -> bool {
    // SAFETY: the caller passes null or a node.
    node.is_null()
        || visit(node) && unsafe { all((*node).lefttree, visit) && all((*node).righttree, visit) }
}

/// Whether the query has only nodes that [`rewind`] knows, on ordinary tables.
///
/// # Safety
/// The executor has just started `query`.
pub unsafe fn are_simple(query: &QueryDesc) -> bool {
    use NodeTag::*;
    // SAFETY: a node's tag says what it is.
    unsafe {
        let planned = &*query.plannedstmt;
        let mut is_simple = |node: *mut PlanState| match (*node).type_ {
            T_ResultState | T_ValuesScanState | T_NestLoopState | T_LimitState => true,
            T_SeqScanState | T_IndexOnlyScanState | T_LockRowsState => true,
            T_IndexScanState => (*node.cast::<pg_sys::IndexScanState>()).iss_NumOrderByKeys == 0,
            T_ModifyTableState => is_simple_write(&*node.cast()),
            _ => false,
        };
        planned.subplans.is_null()
            && planned.jitFlags == 0
            && tables(&*query.estate).all(|table| {
                let class = &*(*table).rd_rel;
                // Opening a temporary table tells the transaction to clean up after it.
                class.relpersistence as u8 == pg_sys::RELPERSISTENCE_PERMANENT
                    && class.relam == pg_sys::HEAP_TABLE_AM_OID
            })
            && all(query.planstate, &mut is_simple)
    }
}

unsafe fn is_simple_write(write: &pg_sys::ModifyTableState) -> bool {
    // SAFETY: a write has at least one table.
    let triggers = unsafe { triggers((*write.resultRelInfo).ri_TrigDesc) };
    write.rootResultRelInfo == write.resultRelInfo
        && write.mt_nrels == 1
        && write.canSetTag
        && write.operation != pg_sys::CmdType::CMD_MERGE
        && triggers.iter().all(|trigger| trigger.tgisinternal)
}

unsafe fn tables(state: &EState) -> impl Iterator<Item = Relation> {
    // SAFETY: there is a place for each entry of the range table, which is null unless it is open.
    let places =
        (0..state.es_range_table_size as usize).map(|at| unsafe { *state.es_relations.add(at) });
    places.filter(|table| !table.is_null())
}

/// The descriptions of rows that the executor's slots share with the catalog cache.
unsafe fn shared_columns(state: &EState) -> impl Iterator<Item = pg_sys::TupleDesc> {
    // SAFETY: the list is of slots, and a slot's description is null or valid.
    unsafe {
        pointers::<TupleTableSlot>(state.es_tupleTable)
            .map(|slot| (*slot).tts_tupleDescriptor)
            .filter(|columns| columns.as_ref().is_some_and(|it| it.tdrefcount >= 0))
    }
}

/// The relations that an executor has open.
#[derive(Default)]
pub struct Holdings {
    open: [Open; RELATIONS_MAX],
    count: usize,
}

#[derive(Clone, Copy, Default)]
struct Open {
    relation: Relation,
    oid: Oid,
    /// Taken at the start. The plan cache locks the tables, but not their indexes.
    lock: c_int,
    /// Given up at the end, and not with the transaction.
    unlock: c_int,
}

impl Holdings {
    /// Returns false if the executor has come to hold something that cannot be taken again.
    ///
    /// # Safety
    /// The query is simple, and has finished.
    pub unsafe fn list(&mut self, query: &QueryDesc) -> bool {
        const NONE: c_int = pg_sys::NoLock as _;
        const WRITE: c_int = pg_sys::RowExclusiveLock as _;
        self.count = 0;
        // SAFETY: each relation is open, and a node's tag says what it is.
        unsafe {
            let state = &*query.estate;
            let mut add = |relation: Relation, lock, unlock| {
                let Some(place) = self.open.get_mut(self.count) else { return false };
                *place = Open { relation, oid: (*relation).rd_id, lock, unlock };
                self.count += 1;
                true
            };
            let scan_lock = |node: *mut PlanState| {
                let entry = (*(*node).plan.cast::<pg_sys::Scan>()).scanrelid as usize - 1;
                let entry = cells(state.es_range_table)[entry].ptr_value;
                (*entry.cast::<pg_sys::RangeTblEntry>()).rellockmode
            };
            state.es_trig_target_relations.is_null()
                && tables(state).all(|table| add(table, NONE, NONE))
                && all(query.planstate, &mut |node| match (*node).type_ {
                    NodeTag::T_IndexScanState => {
                        let scan = &*node.cast::<pg_sys::IndexScanState>();
                        add(scan.iss_RelationDesc, scan_lock(node), NONE)
                    }
                    NodeTag::T_IndexOnlyScanState => {
                        let scan = &*node.cast::<pg_sys::IndexOnlyScanState>();
                        add(scan.ioss_RelationDesc, scan_lock(node), NONE)
                    }
                    NodeTag::T_ModifyTableState => {
                        let write = &*node.cast::<pg_sys::ModifyTableState>();
                        let table = &*write.resultRelInfo;
                        write.mt_partition_tuple_routing.is_null()
                            && (0..table.ri_NumIndices as usize)
                                .all(|at| add(*table.ri_IndexRelationDescs.add(at), WRITE, WRITE))
                    }
                    _ => true,
                })
        }
    }

    /// Leaves the executor holding nothing, and ready to run from the start.
    ///
    /// # Safety
    /// [`Self::list`] has just succeeded.
    pub unsafe fn release(&self, query: &QueryDesc) {
        // SAFETY: this is the order in which PostgreSQL ends an executor.
        unsafe {
            let state = &*query.estate;
            for slot in pointers::<TupleTableSlot>(state.es_tupleTable) {
                (*(*slot).tts_ops).clear.inspect(|clear| clear(slot));
            }
            all(query.planstate, &mut |node| {
                rewind(node);
                true
            });
            pointers(state.es_exprcontexts).for_each(|context| ReScanExprContext(context));
            shared_columns(state).for_each(|columns| DecrTupleDescRefCount(columns));
            self.open[..self.count].iter().for_each(|it| relation_close(it.relation, it.unlock));
        }
    }

    /// # Safety
    /// A transaction is running.
    pub unsafe fn lock(&self) {
        for open in self.open[..self.count].iter().filter(|it| it.lock != pg_sys::NoLock as c_int) {
            // SAFETY: any OID may be locked.
            unsafe { LockRelationOid(open.oid, open.lock) };
        }
    }

    /// # Safety
    /// The relations are locked, and the catalog is as it was when they were released.
    pub unsafe fn take_again(&self, state: &EState) {
        // SAFETY: the cache drops an entry only on news of a change.
        unsafe {
            let open = self.open[..self.count].iter();
            open.for_each(|it| RelationIncrementReferenceCount(it.relation));
            shared_columns(state).for_each(|columns| IncrTupleDescRefCount(columns));
        }
    }
}

/// Ends a node's scan, and sets what its initialization would have.
unsafe fn rewind(node: *mut PlanState) {
    unsafe fn end<T>(scan: &mut *mut T, end: unsafe extern "C-unwind" fn(*mut T)) {
        if !scan.is_null() {
            // SAFETY: the caller passes the function that ends such a scan.
            unsafe { end(std::mem::replace(scan, null_mut())) };
        }
    }
    // SAFETY: a node's tag says what it is.
    unsafe {
        match (*node).type_ {
            NodeTag::T_ResultState => {
                let it = &mut *node.cast::<pg_sys::ResultState>();
                (it.rs_done, it.rs_checkqual) = (false, !it.resconstantqual.is_null());
            }
            NodeTag::T_ValuesScanState => (*node.cast::<pg_sys::ValuesScanState>()).curr_idx = -1,
            NodeTag::T_NestLoopState => {
                let it = &mut *node.cast::<pg_sys::NestLoopState>();
                (it.nl_NeedNewOuter, it.nl_MatchedOuter) = (true, false);
                // It was filled once, for rows without a match, and has just been cleared.
                if !it.nl_NullInnerTupleSlot.is_null() {
                    ExecStoreAllNullTuple(it.nl_NullInnerTupleSlot);
                }
            }
            NodeTag::T_LimitState => {
                (*node.cast::<pg_sys::LimitState>()).lstate = pg_sys::LimitStateCond::LIMIT_INITIAL;
            }
            NodeTag::T_SeqScanState => {
                end(&mut (*node.cast::<pg_sys::ScanState>()).ss_currentScanDesc, heap_endscan);
            }
            NodeTag::T_IndexScanState => {
                let it = &mut *node.cast::<pg_sys::IndexScanState>();
                end(&mut it.iss_ScanDesc, index_endscan);
                (it.iss_RuntimeKeysReady, it.iss_ReachedEnd) = (false, false);
            }
            NodeTag::T_IndexOnlyScanState => {
                let it = &mut *node.cast::<pg_sys::IndexOnlyScanState>();
                end(&mut it.ioss_ScanDesc, index_endscan);
                it.ioss_RuntimeKeysReady = false;
                if it.ioss_VMBuffer != pg_sys::InvalidBuffer as pg_sys::Buffer {
                    ReleaseBuffer(std::mem::take(&mut it.ioss_VMBuffer));
                }
            }
            // The row that it locked last is pinned in a slot of its own, unless it ran to its end.
            NodeTag::T_LockRowsState => {
                EvalPlanQualEnd(&raw mut (*node.cast::<pg_sys::LockRowsState>()).lr_epqstate);
            }
            NodeTag::T_ModifyTableState => {
                let it = &mut *node.cast::<pg_sys::ModifyTableState>();
                EvalPlanQualEnd(&raw mut it.mt_epqstate);
                (it.mt_done, it.fireBSTriggers) = (false, true);
                crate::pg::compat::rewind_target(&*it.resultRelInfo);
            }
            _ => {}
        }
    }
}
