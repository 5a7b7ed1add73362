//! The hooks that a statement passes, from its analysis to its end.

use std::ffi::{c_char, c_int};

use pgrx::pg_sys;
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::panic::pgrx_extern_c_guard as guarded;

use super::steps::hook;
use super::{PREVIOUS, Previous};
use crate::capture::transaction::{self, statement};
use crate::capture::{convoy, reads, serializable};
use crate::data::values::oid_watch;
use crate::data::{findings, invalidations, sandbox};
use crate::pg::settings::{is_background, is_client};
use crate::pg::sys::unguarded::{
    standard_ExecutorFinish, standard_ExecutorStart, standard_planner,
};
use crate::pg::utility::Utility;
use crate::pg::{compat, rethrow, running};
use crate::row_locks::{self, rerun};
use crate::schema::claims::kept_queries;
use crate::session::local_ids::{addresses, system_columns};
use crate::tuning::{executors, small_tables};
use crate::{lane, locks, schema, sequences, session, write_set};

hook!(
    #[guarded]
    pub(super) unsafe extern "C-unwind" fn analyzed(
        state: *mut pg_sys::ParseState,
        query: *mut pg_sys::Query,
        jumble: *mut pg_sys::JumbleState,
    ) {
        if let Some(next) = PREVIOUS.get().analyzed {
            #[lane(too)]
            pg_guard_ffi_boundary(|| next(state, query, jumble));
        }
        #[lane(skips = NotAdmitted)]
        session::libraries::redirect_if_loaded();
        #[lane(skips = Gateway)]
        session::portals::watch_message();
        #[lane(skips = Gateway)]
        session::query_text::after_analysis((*state).p_sourcetext);
        #[lane(skips = NotAdmitted)]
        session::after_analysis((*state).p_sourcetext);
        #[lane(skips = SameCatalog)]
        schema::claims::fresh_plans::after_analysis();
        #[lane(skips = Log)]
        schema::claims::named_tables::after_analysis(query);
        #[lane(skips = NotAdmitted)]
        transaction::statement::before_rules((*state).p_sourcetext, (*query).commandType);
    }
);

hook!(
    /// This frame owns nothing, so an error in the planner may jump over it.
    pub(super) unsafe extern "C-unwind" fn planner(
        query: *mut pg_sys::Query,
        source: *const c_char,
        options: c_int,
        params: pg_sys::ParamListInfo,
    ) -> *mut pg_sys::PlannedStmt {
        #[lane(too)]
        let query = guarded(|| sequences::identity::redirect(query));
        #[lane(too)]
        let next = PREVIOUS.get().planner.unwrap_or(standard_planner);
        #[lane(instead = false)]
        let is_marked = guarded(|| oid_watch::examine(query, source));
        #[lane(skips = NoState)]
        guarded(session::before_planning);
        #[lane(skips = Log)]
        let named = guarded(|| schema::claims::named_tables::entries_of(query));
        #[lane(skips = SameCatalog)]
        let kept = guarded(|| kept_queries::copy(query, source, named));
        #[lane(skips = NotAdmitted)]
        let system_columns = guarded(|| system_columns::examine(query));
        #[lane(skips = NotAdmitted)]
        let writes = schema::record::inlined_writes::declared(&*query);
        #[lane(skips = SameCatalog)]
        let plan_start = guarded(schema::claims::outdated_plans::before_planning);
        #[lane(skips = NotAdmitted)]
        let guarded_calls = session::guarded_calls();
        #[lane(instead = next(query, source, options, params))]
        let plan = statement::around_planner(|| {
            system_columns.plan(query, |query| next(query, source, options, params))
        });
        #[lane(skips = NotAdmitted)]
        (*plan).dependsOnRole |= session::guarded_calls() != guarded_calls;
        #[lane(skips = SameCatalog)]
        schema::claims::outdated_plans::after_planning(&*plan, plan_start);
        #[lane(skips = NotAdmitted)]
        guarded(|| schema::record::inlined_writes::check(&*plan, writes));
        #[lane(skips = Log)]
        guarded(|| schema::claims::named_tables::after_planning(&*plan, source, !params.is_null()));
        #[lane(skips = Log)]
        guarded(|| schema::claims::named_tables::complete(&mut *plan, named));
        #[lane(skips = SameCatalog)]
        guarded(|| kept.into_iter().for_each(|it| kept_queries::keep(&mut *plan, it, options)));
        #[lane(skips = NotAdmitted)]
        guarded(|| compat::interpret_if_replaced(&mut *plan));
        if is_marked {
            #[lane(skips = NotAdmitted)]
            guarded(|| oid_watch::mark(plan));
        }
        plan
    }
);

hook!(
    #[guarded]
    pub(super) unsafe extern "C-unwind" fn relation_info(
        root: *mut pg_sys::PlannerInfo,
        table: pg_sys::Oid,
        is_parent: bool,
        relation: *mut pg_sys::RelOptInfo,
    ) {
        if let Some(next) = PREVIOUS.get().relation_info {
            #[lane(too)]
            pg_guard_ffi_boundary(|| next(root, table, is_parent, relation));
        }
        #[lane(too)]
        sandbox::before_table();
        #[lane(too)]
        schema::keep_user_code_in_process(table, &mut *relation);
        #[lane(too)]
        small_tables::allow_for_growth(&*(*root).parse, &mut *relation);
        #[lane(skips = NoState)]
        schema::online::young_indexes::before_planning(&*relation);
    }
);

/// Runs any statement that is no query, in a client or in an applier. A lane runs none.
#[allow(clippy::too_many_arguments)]
pub(super) unsafe extern "C-unwind" fn process_utility(
    planned: *mut pg_sys::PlannedStmt,
    source: *const c_char,
    read_only_tree: bool,
    context: pg_sys::ProcessUtilityContext::Type,
    params: pg_sys::ParamListInfo,
    environment: *mut pg_sys::QueryEnvironment,
    destination: *mut pg_sys::DestReceiver,
    completion: *mut pg_sys::QueryCompletion,
) {
    if lane::is_serving() {
        // SAFETY: this is the outermost Rust frame, and it owns nothing.
        return unsafe { rethrow::hook(lane::refuse) };
    }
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
    rerun::before_utility();
    schema::record::interrupted::before_utility(utility.tag());
    let run = || {
        transaction::read_committed::before_statement();
        // A read-only tree belongs to a cached plan, which is freed if the statement aborts a
        // transaction, as a procedure may. PostgreSQL would make this copy anyway.
        let utility = if read_only_tree { utility.with_own_tree() } else { utility };
        write_set::before_utility(&utility);
        transaction::statement::around_utility(&utility, locks::advisory::after_statement, || {
            sandbox::before_utility();
            locks::owed::flush();
            // The session goes outside, so that its barrier comes before the statement takes any lock.
            session::around_utility(&utility, || {
                crate::feed::publications::before_statement(crate::pg::tree::Tree(utility.node()));
                schema::run(&utility);
            });
            // A follower's debts last until the hand-off, so that it can roll back without them.
            if !convoy::is_following() {
                locks::owed::settle();
            }
            lane::take_over::after_utility();
            locks::first_writer::check();
            session::libraries::redirect_if_loaded();
        });
        sequences::batches::after_statement();
        after_statement_work();
    };
    // SAFETY: this is the outermost Rust frame, and it owns nothing.
    unsafe { rethrow::hook(run) };
}

pub(super) unsafe extern "C-unwind" fn executor_start(query: *mut pg_sys::QueryDesc, flags: c_int) {
    // SAFETY: these are the arguments that the hook was called with, and this frame owns nothing.
    unsafe { rethrow::hook(|| start_query(query, flags)) };
}

hook!(
    /// Readies a query, whose plan may have been cached before another member's migration.
    unsafe fn start_query(query: *mut pg_sys::QueryDesc, flags: c_int) {
        #[lane(skips = NotAdmitted)]
        session::libraries::redirect_if_loaded();

        // Note what the plan was made from, before anything takes in news of the catalogs.
        #[lane(skips = SameCatalog)]
        let mut plan_start = schema::claims::fresh_plans::plan_start(&*query);
        #[lane(skips = SameCatalog)]
        let news = invalidations::news_count();
        #[lane(skips = NotAdmitted)]
        sandbox::before_plan(&*(*query).plannedstmt);
        #[lane(skips = Gateway)]
        locks::owed::at_edge_of(&*query, flags);
        #[lane(instead = lane::admission::refuse_stale_copy(&*(*query).plannedstmt))]
        session::copies::before_start(&*query);

        // Settle the snapshot. A barrier, or a query that locks rows, may move it forward.
        #[lane(skips = NoState)]
        session::before_settings_are_used();
        #[lane(instead = false)]
        let is_later = !session::barriers::has_just_passed();
        #[lane(skips = Gateway)]
        session::before_query(
            (*query).plannedstmt.as_ref(),
            running::is_for_foreign_key(&*query, flags),
        );
        #[lane(skips = NoState)]
        lane::take_over::before_query(&*query);
        #[lane(skips = Log)]
        transaction::read_committed::before_statement();
        #[lane(skips = NotAdmitted)]
        schema::replay::widened_types::before_plan(&*(*query).plannedstmt);
        #[lane(skips = Gateway)]
        rerun::before_start(query);

        // That snapshot may see a migration which the plan lacks. Then plan again, or fail.
        if is_client() {
            if is_later && session::barriers::has_just_passed() {
                #[lane(skips = SameCatalog)]
                schema::claims::hidden_tables::after_late_barrier(&*query);
            }
            #[lane(skips = NotAdmitted)]
            schema::claims::snapshots::before_start(&*query);
            #[lane(skips = SameCatalog)]
            schema::claims::renames::refresh();
            #[lane(skips = SameCatalog)]
            plan_start = schema::claims::fresh_plans::before_start(&mut *query, plan_start);
        }
        if transaction::is_capturing() {
            #[lane(skips = SameCatalog)]
            schema::claims::outdated_plans::before_start(&*(*query).plannedstmt, news);
        }
        #[lane(skips = NotAdmitted)]
        transaction::workers::refuse_nested(&*query);

        // Build the executor. `workers` counts the functions that this looks up.
        #[lane(skips = NotAdmitted)]
        let readied = transaction::workers::before_start(&*(*query).plannedstmt);
        #[lane(instead = lane::executor::start(query, || pg_guard_ffi_boundary(|| build_executor(query, flags))))]
        rethrow::call(|| build_executor(query, flags));
        if flags & pg_sys::EXEC_FLAG_EXPLAIN_ONLY as c_int != 0 {
            #[lane(skips = NotAdmitted)]
            return;
        }

        // Only now is it known which tables the query opens, and which partitions are pruned.
        // Their check may move the snapshot once more, so the plan is checked again behind it.
        if is_client() {
            #[lane(skips = Gateway)]
            let is_final = !session::barriers::is_left_by(&*(*query).plannedstmt);
            #[lane(skips = Log)]
            schema::claims::snapshots::check_query(&*query, is_final);
            #[lane(skips = SameCatalog)]
            schema::claims::fresh_plans::check_since(&*query, plan_start);
            #[lane(skips = NotAdmitted)]
            system_columns::before_run(&*(*query).plannedstmt);
            #[lane(skips = NotAdmitted)]
            addresses::check_caller(&*(*query).plannedstmt);
            #[lane(skips = NotAdmitted)]
            crate::capture::rows::routing::omit_detaching(&*query);
        }
        if transaction::is_capturing() || is_background() {
            #[lane(skips = NotAdmitted)]
            transaction::guard::check_plan((*query).plannedstmt);
        }
        if transaction::is_capturing() {
            #[lane(skips = NotAdmitted)]
            transaction::abandoned::prepare(query);
            #[lane(skips = NotAdmitted)]
            convoy::after_executor_start(query);
        }
        #[lane(skips = NotAdmitted)]
        readied.into_iter().for_each(|it| transaction::workers::after_start(&mut *query, it));
        // Only now is it known whether the query gets workers.
        if serializable::is_watching() {
            #[lane(skips = NotAdmitted)]
            reads::watch_serializable(query, flags);
        }
    }
);

/// # Safety
/// The arguments are those of `ExecutorStart`, and the caller owns nothing.
unsafe fn build_executor(query: *mut pg_sys::QueryDesc, flags: c_int) {
    let build = PREVIOUS.get().executor_start.unwrap_or(standard_ExecutorStart);
    // SAFETY: as the caller promises.
    unsafe {
        match keeps_executors() {
            true => executors::start(&mut *query, flags, |query| build(query, flags)),
            false => build(query, flags),
        }
    }
}

pub(super) struct ExecutorRun;

impl compat::RunHook for ExecutorRun {
    const RUN: unsafe fn(*mut pg_sys::QueryDesc, compat::Fetch) = executor_run;
}

hook!(
    /// This frame owns nothing.
    unsafe fn executor_run(query: *mut pg_sys::QueryDesc, fetch: compat::Fetch) {
        #[lane(too)]
        let next = PREVIOUS.get().executor_run;
        // A portal that is taken up again passes no other hook.
        #[lane(skips = SameCatalog)]
        schema::claims::fresh_plans::note_statement();
        if (*query).already_executed && is_client() {
            #[lane(skips = NotAdmitted)]
            rethrow::hook(|| locks::before_statement(false));
        }
        #[lane(skips = Gateway)]
        session::barriers::note_work();
        #[lane(skips = Gateway)]
        let last_release = locks::held::last_release();
        #[lane(instead = fetch.run(next, query))]
        addresses::record_result(query, || run_with_locks(query, fetch, next));
        #[lane(skips = Gateway)]
        rethrow::hook(|| locks::owed::at_edge_of(&*query, (*(*query).estate).es_top_eflags));
        #[lane(skips = Gateway)]
        rethrow::hook(|| locks::late_holder::check(&*(*query).plannedstmt, last_release));
        // The portal of a query that only locks is not finished until it is dropped, perhaps by the COMMIT.
        #[lane(too)]
        let plan = &*(*query).plannedstmt;
        if plan.commandType == pg_sys::CmdType::CMD_SELECT && !plan.hasModifyingCTE {
            #[lane(skips = Gateway)]
            rethrow::hook(locks::spare::after_query);
            #[lane(skips = NoState)]
            rethrow::hook(locks::lineage::after_query);
            #[lane(skips = Gateway)]
            rethrow::hook(locks::first_writer::check);
        }
        #[lane(skips = Gateway)]
        rethrow::hook(after_statement_work);
    }
);

/// Runs a query that may ask for its rows' locks in advance, and may be run again once it has them.
///
/// # Safety
/// The arguments are those of `ExecutorRun`, and the caller owns nothing.
unsafe fn run_with_locks(
    query: *mut pg_sys::QueryDesc,
    fetch: compat::Fetch,
    next: pg_sys::ExecutorRun_hook_type,
) {
    let (direction, is_last) = (fetch.direction, fetch.is_last());
    // SAFETY: as the caller promises.
    unsafe {
        let execute = move |query| {
            let run = || row_locks::read_ahead::around(query, || fetch.run(next, query));
            running::around(query, fetch.is_exhaustive(), run);
        };
        if rerun::before_run(query, direction, is_last) {
            rethrow::hook(|| rerun::run(query, execute));
        } else {
            execute(query);
        }
    }
}

hook!(
    /// This is where the rest of a `WITH` that writes is run. This frame owns nothing.
    pub(super) unsafe extern "C-unwind" fn executor_finish(query: *mut pg_sys::QueryDesc) {
        #[lane(too)]
        let next = PREVIOUS.get().executor_finish.unwrap_or(standard_ExecutorFinish);
        #[lane(instead = next(query))]
        running::around(query, false, || next(query));
        #[lane(skips = Gateway)]
        rethrow::hook(|| locks::owed::at_edge_of(&*query, (*(*query).estate).es_top_eflags));
        #[lane(skips = Gateway)]
        rethrow::hook(locks::spare::after_query);
        #[lane(skips = Gateway)]
        rethrow::hook(locks::first_writer::check);
        #[lane(skips = Gateway)]
        rethrow::hook(after_statement_work);
    }
);

/// A query or a utility statement has done its work, or a part of it.
fn after_statement_work() {
    if running::query().is_null() && !transaction::statement::is_in_utility() {
        transaction::caught_conflicts::before_success();
        if !transaction::statement::is_at_commit() {
            locks::recheck_before_next_statement();
        }
    }
}

hook!(
    #[guarded]
    pub(super) unsafe extern "C-unwind" fn executor_end(query: *mut pg_sys::QueryDesc) {
        #[lane(skips = Gateway)]
        transaction::statement::at_executor_end(query, locks::advisory::after_statement);
        #[lane(skips = NoState)]
        sequences::batches::after_statement();
        if running::query().is_null() {
            #[lane(skips = NoState)]
            sequences::supplied::forget();
            #[lane(skips = NoState)]
            lane::take_over::after_statement();
        }
        #[lane(too)]
        end_executor(query);
    }
);

/// # Safety
/// The argument is that of `ExecutorEnd`.
unsafe fn end_executor(query: *mut pg_sys::QueryDesc) {
    // SAFETY: as the caller promises.
    unsafe {
        match PREVIOUS.get().executor_end {
            Some(next) => pg_guard_ffi_boundary(|| next(query)),
            None if keeps_executors() && pg_guard_ffi_boundary(|| executors::park(&mut *query)) => {
            }
            None => pg_sys::standard_ExecutorEnd(query),
        }
    }
}

/// A convoy and a schema change must see each executor being built, and so may a library that was
/// loaded before this one.
fn keeps_executors() -> bool {
    let Previous { executor_start, executor_end, object_access, .. } = PREVIOUS.get();
    let is_alone = executor_start.is_none() && executor_end.is_none() && object_access.is_none();
    is_alone && is_client() && !convoy::is_running() && !findings::is_watching()
}
