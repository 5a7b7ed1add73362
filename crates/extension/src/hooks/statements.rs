//! The hooks that a statement passes: analysis, planning, the executor, and utility statements.

use std::ffi::{c_char, c_int};

use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::{pg_guard, pg_sys};

use super::{PREVIOUS, Previous};
use crate::capture::{convoy, transaction};
use crate::data::sandbox;
use crate::data::values::oid_watch;
use crate::locks::{barrier, read_ahead, rerun, select_ahead};
use crate::pg::compat::{Fetch, RunHook};
use crate::pg::rethrow;
use crate::pg::settings::{is_background, is_client};
use crate::pg::sys::unguarded;
use crate::pg::utility::Utility;
use crate::tuning::{executors, small_tables};
use crate::{schema, sequences, session};

/// `post_parse_analyze_hook`: a statement has been analyzed, and rules have yet to rewrite it.
///
/// # Safety
/// Only PostgreSQL calls it, as this hook.
#[pg_guard]
pub unsafe extern "C-unwind" fn analyzed(
    state: *mut pg_sys::ParseState,
    query: *mut pg_sys::Query,
    jumble: *mut pg_sys::JumbleState,
) {
    // SAFETY: these are the arguments that the hook was called with.
    unsafe {
        if let Some(next) = PREVIOUS.get().analyzed {
            pg_guard_ffi_boundary(|| next(state, query, jumble));
        }
        session::after_analysis();
        transaction::statement::before_rules((*state).p_sourcetext, (*query).commandType);
    }
}

/// `planner_hook`: redirects identity columns to our `nextval`, and marks plans that may expose
/// OIDs.
///
/// # Safety
/// Only PostgreSQL calls it, as this hook.
pub unsafe extern "C-unwind" fn planner(
    query: *mut pg_sys::Query,
    source: *const c_char,
    options: c_int,
    params: pg_sys::ParamListInfo,
) -> *mut pg_sys::PlannedStmt {
    // SAFETY: these are the arguments that the hook was called with. This frame owns nothing, so
    // an error in the planner may jump over it.
    unsafe {
        let query = pg_sys::panic::pgrx_extern_c_guard(|| sequences::identity::redirect(query));
        let is_marked = pg_sys::panic::pgrx_extern_c_guard(|| oid_watch::examine(query, source));
        let plan = PREVIOUS.get().planner.unwrap_or(unguarded::standard_planner)(
            query, source, options, params,
        );
        if is_marked {
            pg_sys::panic::pgrx_extern_c_guard(|| oid_watch::mark(plan));
        }
        plan
    }
}

/// `get_relation_info_hook`: the planner has looked a table up.
///
/// # Safety
/// Only PostgreSQL calls it, as this hook.
#[pg_guard]
pub unsafe extern "C-unwind" fn relation_info(
    root: *mut pg_sys::PlannerInfo,
    table: pg_sys::Oid,
    is_parent: bool,
    relation: *mut pg_sys::RelOptInfo,
) {
    // SAFETY: the planner has just filled in `relation`, which is one of `root`'s.
    unsafe {
        if let Some(next) = PREVIOUS.get().relation_info {
            pg_guard_ffi_boundary(|| next(root, table, is_parent, relation));
        }
        sandbox::before_table();
        schema::keep_user_code_in_process(table, &mut *relation);
        small_tables::allow_for_growth(&*(*root).parse, &mut *relation);
    }
}

/// `ExecutorStart_hook`: settles the query's snapshot, builds or reuses its executor, and checks
/// what it is going to write.
///
/// # Safety
/// Only PostgreSQL calls it, as this hook.
pub unsafe extern "C-unwind" fn executor_start(query: *mut pg_sys::QueryDesc, flags: c_int) {
    // SAFETY: these are the arguments that the hook was called with, and this frame owns nothing.
    unsafe {
        rethrow::hook(|| {
            sandbox::before_plan(&*(*query).plannedstmt);
            session::before_query();
            let finds_row = barrier::before_start(&*query);
            crate::capture::rows::foreign_keys::read_own_snapshot(&mut *query);
            transaction::read_committed::before_statement();
            schema::replay::widened_types::before_plan(&*(*query).plannedstmt);
            rerun::before_start(query);
            let build = PREVIOUS.get().executor_start.unwrap_or(unguarded::standard_ExecutorStart);
            if keeps_executors() {
                rethrow::call(|| executors::start(&mut *query, flags, |query| build(query, flags)));
            } else {
                rethrow::call(|| build(query, flags));
            }
            if flags & pg_sys::EXEC_FLAG_EXPLAIN_ONLY as c_int != 0 {
                return;
            }
            if is_client() {
                schema::claims::snapshots::check_query(&*query);
            }
            if transaction::is_capturing() {
                transaction::guard::check_plan((*query).plannedstmt);
                transaction::abandoned::prepare(query);
                convoy::after_executor_start(query);
            } else if is_background() {
                transaction::guard::check_plan((*query).plannedstmt);
            }
            if finds_row {
                barrier::after_start(&*query);
            }
        });
    }
}

/// Runs a query, with its rows locked ahead, and again if its snapshot has missed a commit.
pub struct ExecutorRun;

impl RunHook for ExecutorRun {
    unsafe fn run(query: *mut pg_sys::QueryDesc, fetch: Fetch) {
        let next = PREVIOUS.get().executor_run;
        // SAFETY: these are the arguments that the hook was called with, and this frame owns nothing.
        unsafe {
            let execute = move |query| {
                select_ahead::around_run(query, fetch.count, fetch.is_last(), || {
                    read_ahead::around_run(query, fetch.count, || fetch.run(next, query))
                })
            };
            if rerun::before_run(query, fetch.direction, fetch.is_last()) {
                rethrow::hook(|| rerun::run(query, execute));
            } else {
                execute(query);
            }
        }
    }
}

/// `ExecutorEnd_hook`: notes the query's result, and ends its executor or keeps it for the next
/// run.
///
/// # Safety
/// Only PostgreSQL calls it, as this hook.
#[pg_guard]
pub unsafe extern "C-unwind" fn executor_end(query: *mut pg_sys::QueryDesc) {
    // SAFETY: this is the argument that the hook was called with.
    unsafe {
        if transaction::statement::at_executor_end(query) {
            session::after_statement();
        }
        match PREVIOUS.get().executor_end {
            Some(next) => pg_guard_ffi_boundary(|| next(query)),
            None if keeps_executors() && pg_guard_ffi_boundary(|| executors::park(&mut *query)) => {
            }
            None => pg_sys::standard_ExecutorEnd(query),
        }
    }
}

/// Whether executors may be kept from one run to the next. A convoy and a schema change must see
/// each executor being built, and so may a library that was loaded before this one.
fn keeps_executors() -> bool {
    let Previous { executor_start, executor_end, object_access, .. } = PREVIOUS.get();
    let is_alone = executor_start.is_none() && executor_end.is_none() && object_access.is_none();
    is_alone
        && is_client()
        && executors::is_enabled()
        && !convoy::is_running()
        && !schema::is_observing()
}

/// `ProcessUtility_hook`: runs a utility statement through the session and the schema modules.
///
/// # Safety
/// Only PostgreSQL calls it, as this hook.
#[allow(clippy::too_many_arguments)]
pub unsafe extern "C-unwind" fn process_utility(
    planned: *mut pg_sys::PlannedStmt,
    source: *const c_char,
    read_only_tree: bool,
    context: pg_sys::ProcessUtilityContext::Type,
    params: pg_sys::ParamListInfo,
    environment: *mut pg_sys::QueryEnvironment,
    destination: *mut pg_sys::DestReceiver,
    completion: *mut pg_sys::QueryCompletion,
) {
    let utility = Utility {
        planned,
        source,
        read_only_tree,
        context,
        params,
        environment,
        destination,
        completion,
    };
    convoy::mark_unfit();
    let run = || {
        transaction::read_committed::before_statement();
        // A read-only tree belongs to a cached plan, which is freed if the statement aborts a
        // transaction, as a procedure may. PostgreSQL would make this copy anyway.
        let utility = if read_only_tree { utility.with_own_tree() } else { utility };
        let is_top_level = transaction::statement::around_utility(&utility, || {
            sandbox::before_utility();
            session::around_utility(&utility, || schema::run(&utility));
        });
        if is_top_level {
            session::after_statement();
        }
    };
    // SAFETY: this is the outermost Rust frame, and it owns nothing.
    unsafe { rethrow::hook(run) };
}

/// `emit_log_hook`: tells the session of an error that nothing has caught, before the abort.
///
/// # Safety
/// Only PostgreSQL calls it, as this hook.
#[pg_guard]
pub unsafe extern "C-unwind" fn log(report: *mut pg_sys::ErrorData) {
    // SAFETY: this is the argument that the hook was called with.
    unsafe {
        if (*report).elevel == pgrx::PgLogLevel::ERROR as c_int {
            session::on_uncaught_error((*report).sqlerrcode);
        }
        if let Some(next) = PREVIOUS.get().log {
            pg_guard_ffi_boundary(|| next(report));
        }
    }
}
