//! Turns what queries read into *checks*: claims that have a rival in any commit which could change their results.
//!
//! A convoy's followers need them, since their place in the log is still to come. So does a lane's
//! statement that runs ahead of its barrier.

use std::ffi::c_void;
use std::ptr::null_mut;

use interlock_changes::keys;
use interlock_writeset::{Claim, Key};
use pgrx::pg_guard;
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{
    self, NodeTag, PlanState, Relation, ScanDirection, ScanKeyData, TupleTableSlot,
};

use super::convoy;
use crate::data::table::{Coverage, Entry, Index, Table, Tuple};
use crate::data::values::is_founding;
use crate::pg::backend::{Local, pointers, walk};
use crate::pg::compat::begin_index_scan;
use crate::pg::isolation;

/// Rows and values that may be looked up. Past it, a look-up counts as reading the whole table.
const CHECKS_MAX: usize = 4096;

/// A value of one can be sought in an index on another.
const INTEGERS: [pg_sys::Oid; 3] = [pg_sys::INT2OID, pg_sys::INT4OID, pg_sys::INT8OID];

static CHECKS: Local<Vec<Claim>> = Local::new(Vec::new());

/// Whether any query has been watched since the checks were last taken. A kept executor keeps our scans.
static IS_WATCHING: Local<bool> = Local::new(false);

/// Whether one has read something that no check stands for.
static HAS_MISSED: Local<bool> = Local::new(false);

/// `ExecIndexScan` and `ExecIndexOnlyScan`, which PostgreSQL does not export.
static INDEX_SCANS: Local<[pg_sys::ExecProcNodeMtd; 2]> = Local::new([None; 2]);

/// The scan and the value whose rows were checked last. A scan is called again to learn that it has ended.
static LAST_PROBE: Local<Option<(*mut PlanState, Key)>> = Local::new(None);

/// Whether the checks stand for all that the watched queries have read.
pub fn are_complete() -> bool {
    !HAS_MISSED.get()
}

fn note_miss() {
    HAS_MISSED.set(true);
    convoy::mark_unfit();
}

pub fn take_checks() -> Vec<Claim> {
    let mut checks = CHECKS.with(std::mem::take);
    HAS_MISSED.set(false);
    // Functions, views and privileges are read too.
    if IS_WATCHING.with(std::mem::take) || convoy::is_running() {
        checks.push(Claim::shared(keys::CATALOG));
    }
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
    // Its nodes may have the addresses of an earlier query's.
    LAST_PROBE.set(None);
    IS_WATCHING.set(true);
    // SAFETY: a started query has its plan and its state.
    unsafe {
        if (*(*query).plannedstmt).parallelModeNeeded {
            note_miss();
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
            NodeTag::T_ForeignScanState | NodeTag::T_CustomScanState => note_miss(),
            NodeTag::T_ModifyTableState => {
                // This finds a row with no scan, and then neither writes nor locks it. With locks
                // we hear of that row, in `check_skipped_duplicate`.
                let plan = &*state.plan.cast::<pg_sys::ModifyTable>();
                if plan.onConflictAction == pg_sys::OnConflictAction::ONCONFLICT_NOTHING
                    && !isolation::is_locking()
                {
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
        if !IS_WATCHING.get() {
            return slot;
        }
        let (index, keys, count) = if kind == 0 {
            let it = &*node.cast::<pg_sys::IndexScanState>();
            (it.iss_RelationDesc, it.iss_ScanKeys, it.iss_NumScanKeys)
        } else {
            let it = &*node.cast::<pg_sys::IndexOnlyScanState>();
            (it.ioss_RelationDesc, it.ioss_ScanKeys, it.ioss_NumScanKeys)
        };
        let keys = if count > 0 { std::slice::from_raw_parts(keys, count as usize) } else { &[] };
        let relation = (*node.cast::<pg_sys::ScanState>()).ss_currentRelation;
        read(relation, |table| Scan { node, relation, index, keys }.checks(table));
        slot
    }
}

/// `ON CONFLICT DO NOTHING` has found a row. Whatever is done to one with a primary key claims `row_key`.
///
/// # Safety
/// The executor has `relation` open.
pub unsafe fn check_skipped_duplicate(relation: Relation, row_key: impl FnOnce() -> Key) {
    if convoy::is_following() {
        let check_row = |table: &Table| table.row_index().map(|_| vec![Claim::shared(row_key())]);
        // SAFETY: as the caller promises.
        unsafe { read(relation, check_row) };
    }
}

/// Notes a read of a table. `look_up` may give the checks for what was read, or else all of it counts.
unsafe fn read(relation: Relation, look_up: impl FnOnce(&Table) -> Option<Vec<Claim>>) {
    // SAFETY: the executor has the relation open.
    let table = unsafe {
        let kind = (*(*relation).rd_rel).relkind as u8;
        if is_founding((*relation).rd_id)
            || ![pg_sys::RELKIND_RELATION, pg_sys::RELKIND_MATVIEW].contains(&kind)
        {
            return note_miss();
        }
        Table::of(relation)
    };
    let has_room = CHECKS.with(|checks| checks.len() < CHECKS_MAX);
    match has_room.then(|| look_up(&table)).flatten() {
        Some(checks) => checks.into_iter().chain([Claim::shared(table.key)]).for_each(check),
        // Every writer of a table shares its key.
        None => check(Claim::exclusive(table.key)),
    }
}

/// A narrow integer's datum need not carry its sign in its upper bits, and that of `hashtext()` does not.
fn widen(value: pg_sys::Datum, of_type: pg_sys::Oid) -> pg_sys::Datum {
    match of_type {
        pg_sys::INT2OID => i64::from(value.value() as i16).into(),
        pg_sys::INT4OID => i64::from(value.value() as i32).into(),
        _ => value,
    }
}

/// An index scan that has run, so that its keys have their values.
struct Scan<'a> {
    node: *mut PlanState,
    relation: Relation,
    index: Relation,
    keys: &'a [ScanKeyData],
}

impl Scan<'_> {
    /// Checks that fail if its result changes, if it seeks one whole value of a unique index.
    unsafe fn checks(&self, table: &Table) -> Option<Vec<Claim>> {
        // SAFETY: the executor has the index open.
        let (index, value) = unsafe {
            let index = table.indexes.iter().find(|it| it.oid == (*self.index).rd_id)?;
            (index, self.value_sought(index)?)
        };
        let primary = table.row_index().map(|at| &table.indexes[at]);
        if primary.is_some_and(|it| it.oid == index.oid) {
            return Some(vec![Claim::shared(value)]);
        }
        // Writers on other members may not claim its values.
        if index.coverage != Coverage::Complete || index.is_spare {
            return None;
        }
        let Some(primary) = primary else {
            // Without a primary key, a row shares such a value both when it keeps it and when it gives it up.
            let is_vacated = index.is_immediate && index.is_referable();
            return is_vacated.then(|| vec![Claim::exclusive(value)]);
        };
        let mut checks = vec![Claim::shared(value)];
        if LAST_PROBE.get() != Some((self.node, value)) {
            // SAFETY: that index is of the scan's table.
            checks.extend(unsafe { self.rows_found(primary) }?.into_iter().map(Claim::shared));
            LAST_PROBE.set(Some((self.node, value)));
        }
        Some(checks)
    }

    /// The key of the value that it seeks, if `index` is unique and it gives all of that index's columns.
    unsafe fn value_sought(&self, index: &Index) -> Option<Key> {
        if !index.is_btree || !index.has_exact_keys() || self.keys.len() != index.keys {
            return None;
        }
        let mut entry = Entry::NULLS;
        for (at, key) in self.keys.iter().enumerate() {
            // SAFETY: the index is open, and has a type for each of its keys.
            let (stored, given) = (unsafe { *(*self.index).rd_opcintype.add(at) }, key.sk_subtype);
            let is_alike =
                given == stored || INTEGERS.contains(&given) && INTEGERS.contains(&stored);
            let is_equality = u32::from(key.sk_strategy) == pg_sys::BTEqualStrategyNumber;
            if !(is_alike && is_equality && key.sk_flags == 0 && key.sk_attno as usize == at + 1) {
                return None;
            }
            (entry.datums[at], entry.nulls[at]) = (widen(key.sk_argument, given), false);
        }
        index.constraint.as_ref()?.key(&entry, &mut Vec::new())
    }

    /// The keys of the rows that have that value in its snapshot. The index is searched again, since the
    /// scan shows neither a row that its filter rejects, nor the primary key if it reads only the index.
    unsafe fn rows_found(&self, primary: &Index) -> Option<Vec<Key>> {
        let (constraint, mut row) = (primary.constraint.as_ref()?, Tuple::default());
        let (count, mut found) = (self.keys.len() as i32, Vec::new());
        // SAFETY: both relations are open, the keys are only copied, and each row is used before the next.
        unsafe {
            let snapshot = (*(*self.node).state).es_snapshot;
            let slot = pg_sys::table_slot_create(self.relation, null_mut());
            let probe = begin_index_scan(self.relation, self.index, snapshot, self.keys.len());
            pg_sys::index_rescan(probe, self.keys.as_ptr().cast_mut(), count, null_mut(), 0);
            while pg_sys::index_getnext_slot(probe, ScanDirection::ForwardScanDirection, slot) {
                row.load(slot);
                let mut entry = Entry::NULLS;
                for (at, value) in primary.key_columns().filter_map(|it| row.get(it)).enumerate() {
                    (entry.datums[at], entry.nulls[at]) = (value, false);
                }
                found.push(constraint.key(&entry, &mut Vec::new()));
            }
            pg_sys::index_endscan(probe);
            pg_sys::ExecDropSingleTupleTableSlot(slot);
        }
        found.into_iter().collect()
    }
}
