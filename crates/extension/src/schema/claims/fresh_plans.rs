//! Keeps a statement from running a function that is older than the rows of its snapshot.
//!
//! PostgreSQL checks a plan before it takes the snapshot, and does not look for news of the catalog if
//! the tables are locked already. Besides, a commit is visible a moment before that news is sent.
//! So once a statement has its snapshot, its backend hears of every change to a function which that
//! sees. If the plan may have an older body built in, the client's statement is planned again.
//! If the snapshot moves past such a change when it is too late for that, the statement gets `40001`.
//! It is also planned again if its snapshot moves past a new partition of one of its tables, and so is a function's query.

use std::collections::BTreeMap;
use std::ffi::{CStr, c_int};
use std::ptr::null_mut;

use interlock_writeset::Position;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, NodeTag, PlannedStmt, PortalData, QueryDesc, TimestampTz};

use crate::capture::transaction::statement;
use crate::data::{last_change, position};
use crate::pg::backend::{Local, cells, message_start, pointers};
use crate::pg::lifetime::PerClient;
use crate::pg::lifetime::PerTransaction;
use crate::pg::{catalog, parser_settings};
use crate::schema::claims;

/// The caches have heard of every change to a function up to here.
static KNOWN: Local<Position> = Local::new(Position(0));

/// The last news of each function that the transaction has heard beyond that, by the hash of its OID.
static HEARD: PerTransaction<BTreeMap<u32, News>> = PerTransaction::new(BTreeMap::new());
static NEWS_COUNT: Local<u64> = Local::new(0);

#[derive(Clone, Copy)]
struct News {
    /// A portal that was created up to this time may have a plan from before.
    concerns: TimestampTz,
    number: u64,
}

/// The starts of the last two messages in which a statement began, the earlier one first.
static BEGUN_IN: Local<[TimestampTz; 2]> = Local::new([0; 2]);

/// The count of news when a `DECLARE` or an `EXECUTE` began, until it starts its query.
static PLANNING_SINCE: PerClient<Option<u64>> = PerClient::new(None);

/// The settings that a statement's text was read by, before any of its parts could change them.
static FIRST_PART_READ: PerClient<u64> = PerClient::new(0);

/// How things stood when a query began to start.
#[derive(Clone, Copy)]
pub struct PlanStart {
    /// Its plan may predate any later news.
    news_count: u64,
    /// It may lack the partitions that were attached after this.
    announced: Position,
    snapshot: Option<Bounds>,
}

/// These change whenever a snapshot moves past a commit.
type Bounds = (pg_sys::TransactionId, u32);

fn bounds(snapshot: &pg_sys::SnapshotData) -> Bounds {
    (snapshot.xmax, snapshot.xcnt)
}

/// The snapshot that the transaction last caught up with. An old one's position is slow to find.
static CAUGHT_UP: PerTransaction<Option<Bounds>> = PerTransaction::new(None);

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
            NEWS_COUNT.with(|count| *count += 1);
            let news = News { concerns: message_start(), number: NEWS_COUNT.get() };
            HEARD.with(|all| all.insert(if all.len() < HEARD_MAX { hash } else { ALL }, news));
        }
    }
}

pub fn after_analysis() {
    // The client's next portal is planned after this, and all of a query string's have one time.
    // SAFETY: a plain global.
    if unsafe { pg_sys::ActivePortal.is_null() } && !statement::is_planning() {
        let earlier = message_start() - 1;
        HEARD.with(|all| all.values_mut().for_each(|it| it.concerns = it.concerns.min(earlier)));
    }
    // SAFETY: a plain global.
    HAS_READ_ESCAPES.with(|it| *it |= unsafe { !pg_sys::standard_conforming_strings });
}

/// A statement of any kind begins, or is taken up again.
pub fn note_statement() {
    let now = message_start();
    BEGUN_IN.with(|it| *it = if it[1] == now { *it } else { [it[1], now] });
}

/// A FunctionCall message passes no other hook.
pub fn before_function(function: pg_sys::Oid) {
    if function.to_u32() == pg_sys::F_SET_CONFIG {
        note_statement();
    }
}

/// A utility statement makes or checks its plans after this, and runs them with its own snapshot.
pub fn before_utility(tag: NodeTag) {
    // SAFETY: they only look at the transaction's state and at the stack of snapshots.
    unsafe {
        if is_behind() && pg_sys::IsTransactionState() && pg_sys::ActiveSnapshotSet() {
            catch_up(pg_sys::GetActiveSnapshot());
        }
    }
    let has_query = matches!(tag, NodeTag::T_DeclareCursorStmt | NodeTag::T_ExecuteStmt);
    PLANNING_SINCE.set(has_query.then(|| NEWS_COUNT.get()));
}

/// # Safety
/// `query` is about to be started.
pub unsafe fn plan_start(query: &QueryDesc) -> PlanStart {
    // SAFETY: its snapshot is null or live.
    let snapshot = unsafe { query.snapshot.as_ref() }.map(bounds);
    let since = PLANNING_SINCE.with(Option::take).filter(|_| statement::is_in_utility());
    PlanStart {
        news_count: since.unwrap_or(NEWS_COUNT.get()),
        announced: position::announced(),
        snapshot,
    }
}

/// Returns the point from which the plan has still to be checked.
///
/// # Safety
/// `query` is about to be started.
pub unsafe fn before_start(query: &mut QueryDesc, began: PlanStart) -> PlanStart {
    note_statement();
    // SAFETY: as the caller promises. An active portal is running.
    unsafe {
        catch_up_for(query);
        note_part(query);
        let lacks_partition = plan_start(query).snapshot != began.snapshot
            && may_lack_partition(&*query.plannedstmt, began.announced);
        if lacks_partition {
            position::wait_until_announced(position::of_snapshot(query.snapshot));
            pg_sys::AcceptInvalidationMessages();
        }
        // The portal of a `DECLARE` has the client's text, but not its statement's place in that.
        if let Some(portal) = pg_sys::ActivePortal.as_ref().filter(|_| !statement::is_in_utility())
            && (lacks_partition
                || has_news(&*query.plannedstmt, |news| news.concerns >= portal.creation_time))
            && let Some(nth) = place_in(portal, query.plannedstmt)
            && let Some(statement) = clients_statement(portal)
        {
            let anew = plan_start(query);
            query.plannedstmt =
                statement::keeping_last(|| plan_again(query, portal, statement, nth));
            return anew;
        }
        let anew = plan_start(query);
        if lacks_partition && let Some(plan) = claims::kept_queries::plan_again(query) {
            query.plannedstmt = plan;
            return anew;
        }
        check_since(query, began);
        PlanStart { snapshot: plan_start(query).snapshot, ..began }
    }
}

/// Notes how the text is read, as the first of the parts starts that rules have made of a statement.
///
/// # Safety
/// `query` is about to be started.
unsafe fn note_part(query: &QueryDesc) {
    // SAFETY: an active portal is running, and its list holds plans.
    unsafe {
        let parts = pg_sys::ActivePortal.as_ref().map_or(null_mut(), |it| it.stmts);
        if cells(parts).len() > 1
            && pointers::<PlannedStmt>(parts).find(|&it| (*it).utilityStmt.is_null())
                == Some(query.plannedstmt)
        {
            FIRST_PART_READ.set(parser_settings::present_reading());
        }
    }
}

/// Raises `40001` if the query's snapshot has moved, perhaps past a change that its plan lacks.
///
/// # Safety
/// `query` is being started.
pub unsafe fn check_since(query: &QueryDesc, began: PlanStart) {
    // SAFETY: as the caller promises.
    unsafe {
        if plan_start(query).snapshot != began.snapshot {
            catch_up_for(query);
            if has_news(&*query.plannedstmt, |news| news.number > began.news_count)
                || may_lack_partition(&*query.plannedstmt, began.announced)
            {
                claims::lose_to_schema_change();
            }
        }
    }
}

/// Whether one of the plan's tables may have got a partition after this position.
pub fn may_lack_partition(plan: &PlannedStmt, since: Position) -> bool {
    // SAFETY: it is a list of OIDs.
    let mut tables = unsafe { cells(plan.relationOids).iter().map(|it| it.oid_value) };
    last_change::of_schema() > since && tables.any(|it| last_change::of_children(it) > since)
}

/// # Safety
/// `query` has a plan, and its snapshot is null or live.
unsafe fn catch_up_for(query: &QueryDesc) {
    // SAFETY: as the caller promises.
    unsafe {
        let plan = &*query.plannedstmt;
        // A write may call functions that its plan does not list, as a trigger.
        let may_call = !plan.invalItems.is_null()
            || plan.commandType != pg_sys::CmdType::CMD_SELECT
            || plan.hasModifyingCTE;
        if is_behind() && may_call && !query.snapshot.is_null() && !catalog::is_querying() {
            catch_up(query.snapshot);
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
    let target = Some(bounds(unsafe { &*snapshot }));
    if CAUGHT_UP.get() == target {
        return;
    }
    // SAFETY: as the caller promises.
    let seen = unsafe { position::of_snapshot(snapshot) };
    if seen > KNOWN.get() {
        position::wait_until_announced(seen.min(last_change::of_functions()));
        let announced = position::announced();
        // SAFETY: a transaction is running.
        unsafe { pg_sys::AcceptInvalidationMessages() };
        KNOWN.set(announced);
    }
    CAUGHT_UP.set(target);
}

/// Whether there is news of one of the plan's functions that `is_late` for it.
///
/// # Safety
/// `plan` is the planner's.
unsafe fn has_news(plan: &PlannedStmt, is_late: impl Fn(&News) -> bool) -> bool {
    HEARD.with(|heard| {
        let has_heard = |hash| heard.get(&hash).is_some_and(&is_late);
        // SAFETY: that is what the list holds.
        let mut used = unsafe { pointers::<pg_sys::PlanInvalItem>(plan.invalItems).map(|it| *it) };
        !heard.is_empty()
            && used.any(|it| it.cacheId == CACHE && (has_heard(it.hashValue) || has_heard(ALL)))
    })
}

/// Which of the portal's plans this is. A query that is run again may have a replacement already.
///
/// # Safety
/// The portal is running.
unsafe fn place_in(portal: &PortalData, plan: *mut PlannedStmt) -> Option<usize> {
    // SAFETY: its list holds plans, and it has a query only if that is its one statement.
    unsafe {
        let is_its_query = portal.queryDesc.as_ref().is_some_and(|it| it.plannedstmt == plan);
        pointers(portal.stmts).position(|it| it == plan).or(is_its_query.then_some(0))
    }
}

/// Parses the portal's statement again, unless a function or a utility statement has opened it.
/// Raises `40001` if it cannot be found, or might now mean something else.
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
        // Its literals might now be read otherwise. So might its names, after another statement or part.
        let has_escapes = HAS_READ_ESCAPES.get() || !pg_sys::standard_conforming_strings;
        if has_escapes && source.to_bytes().contains(&b'\\')
            || BEGUN_IN.get()[0] > portal.creation_time
            || cells(portal.stmts).len() > 1
                && FIRST_PART_READ.get() != parser_settings::present_reading()
        {
            claims::lose_to_schema_change();
        }
        let all: Vec<*mut pg_sys::RawStmt> =
            pointers(pg_sys::pg_parse_query(portal.sourceText)).collect();
        let primary = pointers::<PlannedStmt>(portal.stmts).find(|&it| (*it).canSetTag);
        // The plan of a cursor or of a rule has no place in the text.
        let place = primary.map(|it| ((*it).stmt_location, (*it).stmt_len));
        let own = (all.iter().copied())
            .find(|&it| all.len() == 1 || Some(((*it).stmt_location, (*it).stmt_len)) == place)
            .unwrap_or_else(|| claims::lose_to_schema_change());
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
        if !has_same_parts
            || (*parts[nth]).commandType != query.operation
            || names_other_table(&*parts[nth], &*query.plannedstmt)
        {
            claims::lose_to_schema_change();
        }
        let options = pg_sys::CURSOR_OPT_PARALLEL_OK as _;
        let plan = pg_sys::pg_plan_query(parts[nth], source, options, query.params);
        if columns(plan) != columns(query.plannedstmt) {
            claims::lose_to_schema_change();
        }
        plan
    }
}

/// An earlier part of the statement may have created a table that hides another.
///
/// # Safety
/// `part` is the rewriter's, and `plan` the planner's.
unsafe fn names_other_table(part: &pg_sys::Query, plan: &PlannedStmt) -> bool {
    // SAFETY: that is what the lists hold.
    unsafe {
        let is_known = |table| cells(plan.relationOids).iter().any(|it| it.oid_value == table);
        pointers::<pg_sys::RangeTblEntry>(part.rtable)
            .any(|it| (*it).relid != pg_sys::Oid::INVALID && !is_known((*it).relid))
    }
}

/// The types of a plan's result. Their modifiers depend on what the planner could simplify.
///
/// # Safety
/// `plan` is the planner's.
unsafe fn columns(plan: *mut PlannedStmt) -> Vec<pg_sys::Oid> {
    // SAFETY: that is what the list holds, and each entry has an expression.
    unsafe {
        let entries = pointers::<pg_sys::TargetEntry>((*(*plan).planTree).targetlist);
        entries.filter(|&it| !(*it).resjunk).map(|it| pg_sys::exprType((*it).expr.cast())).collect()
    }
}
