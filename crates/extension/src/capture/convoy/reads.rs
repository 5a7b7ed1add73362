//! What the followers in a convoy read. They see their predecessors, whose place in the log is
//! still to come, so all else that they saw must still be true at that place.

use std::ffi::c_void;

use interlock_changes::keys;
use interlock_writeset::{Claim, Key};
use pgrx::pg_guard;
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{self, NodeTag, PlanState, Relation, ScanKeyData, TupleTableSlot};

use super::mark_unfit;
use crate::data::table::{Entry, Table};
use crate::data::values::is_founding;
use crate::pg::backend::{Local, pointers, walk};

/// Rows that one convoy may look up. Past it, a look-up counts as reading the whole table.
const CHECKS_MAX: usize = 4096;

/// Their datums are equal whenever their values are.
const INTEGERS: [pg_sys::Oid; 3] = [pg_sys::INT2OID, pg_sys::INT4OID, pg_sys::INT8OID];

static CHECKS: Local<Vec<Claim>> = Local::new(Vec::new());

/// `ExecIndexScan` and `ExecIndexOnlyScan`, which PostgreSQL does not export.
static INDEX_SCANS: Local<[pg_sys::ExecProcNodeMtd; 2]> = Local::new([None; 2]);

pub fn take_checks() -> Vec<Claim> {
    let mut checks = CHECKS.with(std::mem::take);
    // Functions, views and privileges are read too.
    checks.extend(super::is_running().then_some(Claim::shared(keys::CATALOG)));
    checks.sort_unstable();
    checks.dedup();
    checks
}

fn check(claim: Claim) {
    CHECKS.with(|checks| {
        if !checks.iter().rev().take(16).any(|&recent| recent == claim) {
            checks.push(claim);
        }
    });
}

/// # Safety
/// The executor has just started `query`.
pub unsafe fn watch(query: *mut pg_sys::QueryDesc) {
    // SAFETY: a started query has its plan and its state.
    unsafe {
        if (*(*query).plannedstmt).parallelModeNeeded {
            mark_unfit();
        }
        walk(visit, (*query).planstate);
        for plan in pointers((*(*query).estate).es_subplanstates) {
            walk(visit, plan);
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn visit(node: *mut PlanState, context: *mut c_void) -> bool {
    // SAFETY: `node` is null or part of a started plan, and its tag says what it is.
    unsafe {
        let Some(state) = node.as_ref() else { return false };
        match state.type_ {
            NodeTag::T_IndexScanState | NodeTag::T_IndexOnlyScanState => {
                // A node may be reached twice, but the first ever is still PostgreSQL's own.
                let (kind, own) = (kind_of(node), state.ExecProcNodeReal);
                INDEX_SCANS.with(|scans| scans[kind] = scans[kind].or(own));
                pg_sys::ExecSetExecProcNode(node, Some(index_scan));
            }
            NodeTag::T_SeqScanState
            | NodeTag::T_SampleScanState
            | NodeTag::T_BitmapHeapScanState
            | NodeTag::T_TidScanState
            | NodeTag::T_TidRangeScanState => {
                read((*node.cast::<pg_sys::ScanState>()).ss_currentRelation, |_| None);
            }
            NodeTag::T_ForeignScanState | NodeTag::T_CustomScanState => mark_unfit(),
            NodeTag::T_ModifyTableState => {
                // This finds a row with no scan, and then neither writes nor locks it.
                let plan = &*state.plan.cast::<pg_sys::ModifyTable>();
                if plan.onConflictAction == pg_sys::OnConflictAction::ONCONFLICT_NOTHING {
                    let target = (*node.cast::<pg_sys::ModifyTableState>()).rootResultRelInfo;
                    read((*target).ri_RelationDesc, |_| None);
                }
            }
            _ => {}
        }
        pg_sys::planstate_tree_walker(node, Some(visit), context)
    }
}

unsafe fn kind_of(node: *mut PlanState) -> usize {
    // SAFETY: the caller passes a node.
    usize::from(unsafe { (*node).type_ } == NodeTag::T_IndexOnlyScanState)
}

#[pg_guard]
unsafe extern "C-unwind" fn index_scan(node: *mut PlanState) -> *mut TupleTableSlot {
    // SAFETY: `node` is a scan of that kind. Once it has run, its keys have their values.
    unsafe {
        let kind = kind_of(node);
        let original = INDEX_SCANS.get()[kind].expect("it is saved before it is replaced");
        let slot = pg_guard_ffi_boundary(|| original(node));
        let (index, keys, count) = if kind == 0 {
            let it = &*node.cast::<pg_sys::IndexScanState>();
            (it.iss_RelationDesc, it.iss_ScanKeys, it.iss_NumScanKeys)
        } else {
            let it = &*node.cast::<pg_sys::IndexOnlyScanState>();
            (it.ioss_RelationDesc, it.ioss_ScanKeys, it.ioss_NumScanKeys)
        };
        let keys = if count > 0 { std::slice::from_raw_parts(keys, count as usize) } else { &[] };
        let relation = (*node.cast::<pg_sys::ScanState>()).ss_currentRelation;
        read(relation, |table| row_sought(table, index, keys));
        slot
    }
}

/// Notes a read of one row, whether or not it exists, or else of the whole table.
unsafe fn read(relation: Relation, row: impl FnOnce(&Table) -> Option<Key>) {
    // SAFETY: the executor has the relation open.
    let table = unsafe {
        let kind = (*(*relation).rd_rel).relkind as u8;
        if is_founding((*relation).rd_id)
            || ![pg_sys::RELKIND_RELATION, pg_sys::RELKIND_MATVIEW].contains(&kind)
        {
            return mark_unfit();
        }
        Table::of(relation)
    };
    match row(&table).filter(|_| CHECKS.with(|checks| checks.len() < CHECKS_MAX)) {
        Some(row) => [row, table.key].map(Claim::shared).into_iter().for_each(check),
        // Every writer of a table shares its key.
        None => check(Claim::exclusive(table.key)),
    }
}

/// The key of the one row that a scan can find, if it gives a value for the whole primary key.
unsafe fn row_sought(table: &Table, index: Relation, keys: &[ScanKeyData]) -> Option<Key> {
    // SAFETY: the index is open, and has a type for each of its keys.
    unsafe {
        let primary =
            Some(&table.indexes[table.row_index()?]).filter(|it| it.oid == (*index).rd_id)?;
        if keys.len() != primary.key_columns().count() {
            return None;
        }
        let mut entry = Entry::NULLS;
        for (at, key) in keys.iter().enumerate() {
            let (stored, given) = (*(*index).rd_opcintype.add(at), key.sk_subtype);
            let is_alike =
                given == stored || INTEGERS.contains(&given) && INTEGERS.contains(&stored);
            let is_equality = u32::from(key.sk_strategy) == pg_sys::BTEqualStrategyNumber;
            if !(is_alike && is_equality && key.sk_flags == 0 && key.sk_attno as usize == at + 1) {
                return None;
            }
            (entry.datums[at], entry.nulls[at]) = (key.sk_argument, false);
        }
        primary.constraint.as_ref()?.key(&entry, &mut Vec::new())
    }
}
