//! Keeps a statement from running a function that is older than the rows of its snapshot.
//!
//! PostgreSQL checks a plan before it takes the snapshot, and does not look for news of the catalog if
//! the tables are locked already. Besides, a commit is visible a moment before that news is sent.
//! So once a statement has its snapshot, its backend hears of every change to a function which that
//! sees. If the plan may have an older body built in, the client's statement is planned again.

use std::collections::BTreeMap;
use std::ffi::{CStr, c_int};
use std::ptr::null_mut;

use interlock_writeset::Position;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, NodeTag, PlannedStmt, PortalData, QueryDesc, TimestampTz};

use super::{catalog, claims};
use crate::backend::{Local, pointers};
use crate::{last_change, position};

/// The caches have heard of every change to a function up to here.
static KNOWN: Local<Position> = Local::new(Position(0));

/// The functions of which the transaction has heard beyond that, by the hashes of their OIDs, each
/// with the start of the message in which it last did.
static HEARD: Local<BTreeMap<u32, TimestampTz>> = Local::new(BTreeMap::new());

/// PostgreSQL's hash for all entries of a cache. It also stands for those past [`HEARD_MAX`].
const ALL: u32 = 0;
const HEARD_MAX: usize = 256;

const CACHE: c_int = pg_sys::SysCacheIdentifier::PROCOID as c_int;

/// Whether this backend has ever read a statement with `standard_conforming_strings` off.
static HAS_READ_ESCAPES: Local<bool> = Local::new(false);

pub fn watch() {
    // SAFETY: it only adds to a static table, which every backend inherits.
    unsafe { pg_sys::CacheRegisterSyscacheCallback(CACHE, Some(on_invalidation), Datum::null()) };
}

#[pg_guard]
unsafe extern "C-unwind" fn on_invalidation(_argument: Datum, _cache: c_int, hash: u32) {
    // SAFETY: these only read globals. A transaction that is still starting has checked no plan.
    unsafe {
        if pg_sys::IsTransactionState() && last_change::of_functions() > KNOWN.get() {
            let now = pg_sys::GetCurrentStatementStartTimestamp();
            HEARD.with(|heard| heard.insert(if heard.len() < HEARD_MAX { hash } else { ALL }, now));
        }
    }
}

pub fn after_analysis() {
    // SAFETY: a plain global.
    HAS_READ_ESCAPES.with(|it| *it |= unsafe { !pg_sys::standard_conforming_strings });
}

pub fn on_transaction_end() {
    HEARD.with(BTreeMap::clear);
}

/// A utility statement makes or checks its plans after this, and runs them with its own snapshot.
pub fn before_utility() {
    // SAFETY: they only look at the transaction's state and at the stack of snapshots.
    unsafe {
        if is_behind() && pg_sys::IsTransactionState() && pg_sys::ActiveSnapshotSet() {
            catch_up(pg_sys::GetActiveSnapshot());
        }
    }
}

/// # Safety
/// `query` is about to be started, and has the snapshot with which it will run.
pub unsafe fn before_start(query: &mut QueryDesc) {
    // SAFETY: as the caller promises. A portal's list holds its plans.
    unsafe {
        let plan = &*query.plannedstmt;
        // A write may call functions that its plan does not list, as a trigger.
        let may_call = !plan.invalItems.is_null()
            || plan.commandType != pg_sys::CmdType::CMD_SELECT
            || plan.hasModifyingCTE;
        if is_behind() && may_call && !query.snapshot.is_null() && !catalog::is_querying() {
            catch_up(query.snapshot);
        }
        if let Some(portal) = pg_sys::ActivePortal.as_ref()
            && may_be_stale(plan, portal.creation_time)
            && let Some(nth) = pointers(portal.stmts).position(|it| it == query.plannedstmt)
            && let Some(statement) = clients_statement(portal)
        {
            query.plannedstmt = plan_again(query, portal, statement, nth);
        }
    }
}

fn is_behind() -> bool {
    // A change is recorded before it is visible.
    let visible = position::visible();
    let is_behind = last_change::of_functions() > KNOWN.get();
    if !is_behind {
        KNOWN.with(|known| *known = visible.max(*known));
    }
    is_behind
}

/// # Safety
/// `snapshot` is a live MVCC snapshot.
unsafe fn catch_up(snapshot: pg_sys::Snapshot) {
    // SAFETY: as the caller promises.
    let seen = unsafe { position::of_snapshot(snapshot) };
    if seen > KNOWN.get() {
        position::wait_until_announced(seen.min(last_change::of_functions()));
        let announced = position::announced();
        // SAFETY: a transaction is running.
        unsafe { pg_sys::AcceptInvalidationMessages() };
        KNOWN.set(announced);
    }
}

/// Whether news of one of its functions has come in the message that `bound` the plan, or later.
///
/// # Safety
/// `plan` is the planner's.
unsafe fn may_be_stale(plan: &PlannedStmt, bound: TimestampTz) -> bool {
    HEARD.with(|heard| {
        let has_heard = |hash| heard.get(&hash).is_some_and(|&at| at >= bound);
        // SAFETY: that is what the list holds.
        let mut used = unsafe { pointers::<pg_sys::PlanInvalItem>(plan.invalItems).map(|it| *it) };
        !heard.is_empty()
            && used.any(|it| it.cacheId == CACHE && (has_heard(it.hashValue) || has_heard(ALL)))
    })
}

/// Parses the portal's statement again, unless a function or a utility statement has opened it.
///
/// # Safety
/// The portal is running.
unsafe fn clients_statement(portal: &PortalData) -> Option<*mut pg_sys::RawStmt> {
    use NodeTag::{T_DeleteStmt, T_InsertStmt, T_MergeStmt, T_SelectStmt, T_UpdateStmt};
    // SAFETY: a portal has its text and its plans, and the parser returns a list of raw statements.
    unsafe {
        let source = CStr::from_ptr(portal.sourceText);
        let sent = pg_sys::debug_query_string.as_ref().map(|it| CStr::from_ptr(it));
        if sent != Some(source) {
            return None;
        }
        if HAS_READ_ESCAPES.get() && source.to_bytes().contains(&b'\\') {
            // Its literals might now be read otherwise.
            claims::lose_to_schema_change();
        }
        let all: Vec<*mut pg_sys::RawStmt> =
            pointers(pg_sys::pg_parse_query(portal.sourceText)).collect();
        let primary = pointers::<PlannedStmt>(portal.stmts).find(|&it| (*it).canSetTag);
        let at = primary.map(|it| (*it).stmt_location);
        let own =
            all.iter().copied().find(|&it| all.len() == 1 || Some((*it).stmt_location) == at)?;
        let kinds = [T_SelectStmt, T_InsertStmt, T_UpdateStmt, T_DeleteStmt, T_MergeStmt];
        kinds.contains(&(*(*own).stmt).type_).then_some(own)
    }
}

/// Makes the `nth` of the statement's plans, of which rules can make several. It lives in the
/// current memory context, as the query does. Raises `40001` if it does not fit the portal.
///
/// # Safety
/// `statement` is that of `portal`, whose `nth` plan is `query`'s.
unsafe fn plan_again(
    query: &QueryDesc,
    portal: &PortalData,
    statement: *mut pg_sys::RawStmt,
    nth: usize,
) -> *mut PlannedStmt {
    // SAFETY: as the caller promises. A Bind gives each parameter its type.
    unsafe {
        let parameters = query.params.as_ref().map(|it| it.params.as_slice(it.numParams as _));
        let types: Vec<_> = parameters.unwrap_or_default().iter().map(|it| it.ptype).collect();
        let (source, count) = (portal.sourceText, types.len() as _);
        let parts = pg_sys::pg_analyze_and_rewrite_fixedparams(
            statement,
            source,
            types.as_ptr(),
            count,
            null_mut(),
        );
        let parts: Vec<*mut pg_sys::Query> = pointers(parts).collect();
        let has_same_parts = parts.len() == pointers::<PlannedStmt>(portal.stmts).count();
        if !has_same_parts || (*parts[nth]).commandType != query.operation {
            claims::lose_to_schema_change();
        }
        let options = pg_sys::CURSOR_OPT_PARALLEL_OK as _;
        let plan = pg_sys::pg_plan_query(parts[nth], source, options, query.params);
        let columns =
            |it: *mut PlannedStmt| pg_sys::ExecCleanTypeFromTL((*(*it).planTree).targetlist);
        if !pg_sys::equalTupleDescs(columns(plan), columns(query.plannedstmt)) {
            claims::lose_to_schema_change();
        }
        plan
    }
}
