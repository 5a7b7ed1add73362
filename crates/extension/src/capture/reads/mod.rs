//! Turns what queries read into *checks*: claims that have a rival in any commit which could change their results.
//!
//! A convoy's followers need them, since their place in the log is still to come. So does a lane's
//! statement that runs ahead of its barrier. A SERIALIZABLE transaction's scans are found in the same way,
//! and go to [`serializable`], whose checks have rivals only at that level.

mod scan;

use std::ffi::c_void;

use interlock_changes::keys;
use interlock_writeset::{Claim, Key};
use pgrx::pg_guard;
use pgrx::pg_sys::panic::pgrx_extern_c_guard;
use pgrx::pg_sys::{self, NodeTag, PlanState, Relation, TupleTableSlot};

use self::scan::Scan;
use super::{convoy, serializable};
use crate::data::table::Table;
use crate::data::values::is_founding;
use crate::pg::backend::{Local, pointers, walk};
use crate::pg::{catalog, isolation};

/// Rows and values that may be looked up. Past it, a look-up counts as reading the whole table.
const CHECKS_MAX: usize = 4096;

static CHECKS: Local<Vec<Claim>> = Local::new(Vec::new());

/// Whether any query has been watched since the checks were last taken. A kept executor keeps our scans.
static IS_WATCHING: Local<bool> = Local::new(false);

/// Whether one has read something that no check stands for.
static HAS_MISSED: Local<bool> = Local::new(false);

/// The nodes that find a table's rows by its indexes.
const INDEXED: [NodeTag; 3] =
    [NodeTag::T_IndexScanState, NodeTag::T_IndexOnlyScanState, NodeTag::T_BitmapHeapScanState];

/// The function that runs each of those, which PostgreSQL does not export.
static INDEXED_SCANS: Local<[pg_sys::ExecProcNodeMtd; 3]> = Local::new([None; 3]);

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
    IS_WATCHING.set(true);
    // SAFETY: a started query has its plan and its state.
    unsafe {
        if (*(*query).plannedstmt).parallelModeNeeded {
            note_miss();
        }
        visit_all(query);
    }
}

/// Like [`watch`], for a SERIALIZABLE transaction.
///
/// # Safety
/// The executor has just started `query`, with these flags.
pub unsafe fn watch_serializable(query: *mut pg_sys::QueryDesc, flags: i32) {
    if catalog::is_querying() {
        return;
    }
    serializable::before_query();
    // SAFETY: a started query has its plan, its destination and its state.
    unsafe {
        // Only the queries behind foreign keys are run in this way.
        if flags & pg_sys::EXEC_FLAG_SKIP_TRIGGERS as i32 != 0
            && (*(*query).dest).mydest == pg_sys::CommandDest::DestSPI
        {
            opened((*query).estate).for_each(|it| serializable::before_check_of(it));
        } else if (*(*query).plannedstmt).parallelModeNeeded {
            read_unseen((*query).estate);
        } else {
            visit_all(query);
        }
    }
}

/// The relations that a started executor has opened. Those are all that it may scan.
unsafe fn opened(state: *mut pg_sys::EState) -> impl Iterator<Item = Relation> {
    // SAFETY: it has a place for each entry of its range table.
    unsafe {
        let places = (0..(*state).es_range_table_size as usize)
            .map(move |at| *(*state).es_relations.add(at));
        places.filter(|it| !it.is_null())
    }
}

/// A query may read its tables by scans that we do not see.
unsafe fn read_unseen(state: *mut pg_sys::EState) {
    if !serializable::is_watching() {
        return note_miss();
    }
    // SAFETY: the executor has been started.
    unsafe { opened(state).for_each(|it| read_whole(it)) };
}

unsafe fn visit_all(query: *mut pg_sys::QueryDesc) {
    // SAFETY: a started query has its plan and its state.
    unsafe {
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
        let relation = || (*node.cast::<pg_sys::ScanState>()).ss_currentRelation;
        match state.type_ {
            NodeTag::T_BitmapHeapScanState if !serializable::is_watching() => {
                read_whole(relation());
            }
            tag if INDEXED.contains(&tag) => {
                // A node may be reached twice, but the first ever is still PostgreSQL's own.
                let (kind, own) = (kind_of(node), state.ExecProcNodeReal);
                INDEXED_SCANS.with(|scans| scans[kind] = scans[kind].or(own));
                pg_sys::ExecSetExecProcNode(node, Some(indexed_scan));
            }
            NodeTag::T_SeqScanState
            | NodeTag::T_SampleScanState
            | NodeTag::T_TidScanState
            | NodeTag::T_TidRangeScanState => read_whole(relation()),
            NodeTag::T_ForeignScanState | NodeTag::T_CustomScanState => read_unseen(state.state),
            NodeTag::T_ModifyTableState if !serializable::is_watching() => {
                // This finds a row with no scan, and then neither writes nor locks it. With locks
                // we hear of that row, in `check_skipped_duplicate`.
                let plan = &*state.plan.cast::<pg_sys::ModifyTable>();
                if plan.onConflictAction == pg_sys::OnConflictAction::ONCONFLICT_NOTHING
                    && !isolation::takes_write_locks()
                {
                    let target = (*node.cast::<pg_sys::ModifyTableState>()).rootResultRelInfo;
                    read_whole((*target).ri_RelationDesc);
                }
            }
            _ => {}
        }
        pg_sys::planstate_tree_walker(node, Some(visit), context)
    }
}

unsafe fn kind_of(node: *mut PlanState) -> usize {
    // SAFETY: the caller passes a node.
    let tag = unsafe { (*node).type_ };
    INDEXED.iter().position(|&it| it == tag).expect("only those are wrapped")
}

/// Notes what a scan seeks before it fetches its first row, since a transaction can learn from an error about that.
/// It is not guarded itself, so that an error of the scan's expressions reaches the client with all its fields.
unsafe extern "C-unwind" fn indexed_scan(node: *mut PlanState) -> *mut TupleTableSlot {
    // SAFETY: `node` is a scan of that kind, which is about to run, and this frame owns nothing.
    unsafe {
        let original =
            INDEXED_SCANS.get()[kind_of(node)].expect("it is saved before it is replaced");
        let slot = (*node.cast::<pg_sys::ScanState>()).ss_ScanTupleSlot;
        // A scan that starts again, perhaps with other keys, first lets go of its row.
        let is_at_start = u32::from((*slot).tts_flags) & pg_sys::TTS_FLAG_EMPTY != 0;
        if is_at_start && (IS_WATCHING.get() || serializable::is_watching()) {
            scan::compute_keys(node);
            pgrx_extern_c_guard(|| read_by_index(node));
        }
        original(node)
    }
}

/// # Safety
/// The node is one of [`INDEXED`], and its keys have been computed.
unsafe fn read_by_index(node: *mut PlanState) {
    // SAFETY: as the caller promises.
    unsafe {
        let relation = (*node.cast::<pg_sys::ScanState>()).ss_currentRelation;
        match serializable::is_watching() {
            true => serializable::read(relation, |table| scan::prefixes_sought(node, table)),
            false => read(relation, |table| Scan::of(node)?.checks(relation, table)),
        }
    }
}

unsafe fn read_whole(relation: Relation) {
    // SAFETY: the executor has the relation open.
    unsafe {
        match serializable::is_watching() {
            true => serializable::read(relation, |_| None),
            false => read(relation, |_| None),
        }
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
