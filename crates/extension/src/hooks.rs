//! Every PostgreSQL hook, installed once. Each calls into the modules in plain sequence.
//!
//! PostgreSQL calls them in this order for a client's transaction:
//!
//! | When | Hook | What it is for |
//! |---|---|---|
//! | A statement is parsed | [`analyzed`] | Notes its text and the tables that it names, before rules replace them. |
//! | It is planned, unless its plan is cached | [`planner`], [`relation_info`] | Edits the query, and notes what the plan depends on. |
//! | A query starts | [`executor_start`] | Settles its snapshot, and then checks the plan against that. |
//! | It runs | [`executor_run`], [`executor_finish`] | Tells a second writer that it has lost. |
//! | It ends | [`executor_end`] | Notes its tag, which a hand-off would keep from the client. |
//! | Any other statement runs | [`process_utility`] | Has it replicated, kept in the session, or refused. |
//! | The transaction commits or aborts | [`transaction_event`] | Hands it off by [`commit::run`], and then forgets it. |
//! | Its locks go | [`resources_released`] | Waits for the group, which is safe once no applier can wait for us. |
//!
//! [`object_access`], [`call_hook`], [`subtransaction_event`] and [`log`] may come anywhere in between. Rows
//! pass no hook: `row_locks/heap.rs` locks each before it is written, and `capture/rows` notes it afterwards.
//!
//! Within a hook, a comment marks each step that relies on the one before.
//!
//! A lane has no client, and no transaction of one. So there most hooks only pass the call on.

use std::ffi::{c_char, c_int, c_void};

use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{SubXactEvent, XactEvent};
use pgrx::{pg_guard, pg_sys};

use crate::capture::transaction::{self, statement};
use crate::capture::{convoy, reads, serializable};
use crate::commit::{self, hand_off, in_place};
use crate::data::values::oid_watch;
use crate::data::{findings, invalidations, position, sandbox};
use crate::pg::backend::Local;
use crate::pg::settings::{is_background, is_client};
use crate::pg::sys::unguarded::{
    standard_ExecutorFinish, standard_ExecutorStart, standard_planner,
};
use crate::pg::utility::{self, Utility};
use crate::pg::{compat, lifetime, rethrow, running};
use crate::row_locks::{self, rerun};
use crate::schema::claims::kept_queries;
use crate::session::local_ids::{addresses, system_columns};
use crate::tuning::{executors, memory, small_tables, wal_writer};
use crate::{lane, locks, schema, sequences, session, write_set};

/// The hooks that other libraries installed before ours.
#[derive(Clone, Copy)]
struct Previous {
    executor_start: pg_sys::ExecutorStart_hook_type,
    executor_run: pg_sys::ExecutorRun_hook_type,
    executor_finish: pg_sys::ExecutorFinish_hook_type,
    executor_end: pg_sys::ExecutorEnd_hook_type,
    object_access: pg_sys::object_access_hook_type,
    analyzed: pg_sys::post_parse_analyze_hook_type,
    planner: pg_sys::planner_hook_type,
    relation_info: pg_sys::get_relation_info_hook_type,
    needs_call_hook: pg_sys::needs_fmgr_hook_type,
    call_hook: pg_sys::fmgr_hook_type,
    log: pg_sys::emit_log_hook_type,
    memory_request: pg_sys::shmem_request_hook_type,
    memory_startup: pg_sys::shmem_startup_hook_type,
}

static PREVIOUS: Local<Previous> = Local::new(Previous {
    executor_start: None,
    executor_run: None,
    executor_finish: None,
    executor_end: None,
    object_access: None,
    analyzed: None,
    planner: None,
    relation_info: None,
    needs_call_hook: None,
    call_hook: None,
    log: None,
    memory_request: None,
    memory_startup: None,
});

pub fn install() {
    // SAFETY: the postmaster is loading libraries, which is when hooks are to be set.
    unsafe {
        PREVIOUS.set(Previous {
            executor_start: pg_sys::ExecutorStart_hook,
            executor_run: pg_sys::ExecutorRun_hook,
            executor_finish: pg_sys::ExecutorFinish_hook,
            executor_end: pg_sys::ExecutorEnd_hook,
            object_access: pg_sys::object_access_hook,
            analyzed: pg_sys::post_parse_analyze_hook,
            planner: pg_sys::planner_hook,
            relation_info: pg_sys::get_relation_info_hook,
            needs_call_hook: pg_sys::needs_fmgr_hook,
            call_hook: pg_sys::fmgr_hook,
            log: pg_sys::emit_log_hook,
            memory_request: pg_sys::shmem_request_hook,
            memory_startup: pg_sys::shmem_startup_hook,
        });
        utility::NEXT_HOOK.set(pg_sys::ProcessUtility_hook);
        pg_sys::ProcessUtility_hook = Some(process_utility);
        pg_sys::ExecutorStart_hook = Some(executor_start);
        pg_sys::object_access_hook = Some(object_access);
        pg_sys::post_parse_analyze_hook = Some(analyzed);
        pg_sys::planner_hook = Some(planner);
        pg_sys::get_relation_info_hook = Some(relation_info);
        pg_sys::needs_fmgr_hook = Some(needs_call_hook);
        pg_sys::fmgr_hook = Some(call_hook);
        pg_sys::emit_log_hook = Some(log);
        pg_sys::ExecutorRun_hook = Some(compat::run_hook::<ExecutorRun>);
        pg_sys::ExecutorFinish_hook = Some(executor_finish);
        pg_sys::ExecutorEnd_hook = Some(executor_end);
        pg_sys::shmem_request_hook = Some(memory_request);
        pg_sys::shmem_startup_hook = Some(memory_startup);
        pg_sys::RegisterXactCallback(Some(transaction_event), std::ptr::null_mut());
        pg_sys::RegisterResourceReleaseCallback(Some(resources_released), std::ptr::null_mut());
        pg_sys::RegisterSubXactCallback(Some(subtransaction_event), std::ptr::null_mut());
    }
    schema::claims::renames::watch();
    schema::claims::fresh_plans::watch();
    schema::claims::outdated_plans::watch();
}

#[pg_guard]
unsafe extern "C-unwind" fn memory_request() {
    if let Some(next) = PREVIOUS.get().memory_request {
        // SAFETY: it was installed to be called at this point.
        unsafe { pg_guard_ffi_boundary(|| next()) };
    }
    // This is the first hook to run once all libraries are loaded.
    crate::capture::pg_cron::stop_launcher();
    position::request_memory();
    crate::data::last_change::request_memory();
    crate::data::lasting_snapshots::request_memory();
    locks::lasting::request_memory();
    locks::lane_rows::request_memory();
    crate::indexes::busy_rows::request_memory();
    wal_writer::request_memory();
    crate::locks::undecided::request_memory();
    crate::pg::deputy::request_memory();
    sequences::request_memory();
    schema::request_memory();
    memory::prepare_place();
}

#[pg_guard]
unsafe extern "C-unwind" fn memory_startup() {
    if let Some(next) = PREVIOUS.get().memory_startup {
        // SAFETY: it was installed to be called at this point.
        unsafe { pg_guard_ffi_boundary(|| next()) };
    }
    position::attach_memory();
    crate::data::last_change::attach_memory();
    crate::data::lasting_snapshots::attach_memory();
    locks::lasting::attach_memory();
    locks::lane_rows::attach_memory();
    crate::indexes::busy_rows::attach_memory();
    wal_writer::attach_memory();
    crate::locks::undecided::attach_memory();
    crate::pg::deputy::attach_memory();
    sequences::attach_memory();
    schema::attach_memory();
}

#[pg_guard]
unsafe extern "C-unwind" fn relation_info(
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

/// Runs any statement that is no query, in a client or in an applier.
#[allow(clippy::too_many_arguments)]
unsafe extern "C-unwind" fn process_utility(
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
            session::around_utility(&utility, || schema::run(&utility));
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

/// PostgreSQL is about to use a function or a schema, or is creating, altering or dropping an object.
#[pg_guard]
unsafe extern "C-unwind" fn object_access(
    access: pg_sys::ObjectAccessType::Type,
    catalog: pg_sys::Oid,
    object: pg_sys::Oid,
    part: c_int,
    argument: *mut c_void,
) {
    if let Some(next) = PREVIOUS.get().object_access {
        // SAFETY: these are the arguments that the hook was called with.
        unsafe { pg_guard_ffi_boundary(|| next(access, catalog, object, part, argument)) };
    }
    if access == pg_sys::ObjectAccessType::OAT_FUNCTION_EXECUTE && lane::is_serving() {
        return lane::admission::before_function(object);
    }
    if access == pg_sys::ObjectAccessType::OAT_FUNCTION_EXECUTE && is_client() {
        session::before_function(object);
        transaction::refuse_local_outcome(object);
        convoy::before_function(object);
        if convoy::may_read_clock(object) {
            locks::owed::forbid();
        }
        transaction::workers::before_function(object);
        executors::before_function(object);
        rerun::before_function(object);
        schema::claims::fresh_plans::before_function(object);
    }
    if access == pg_sys::ObjectAccessType::OAT_NAMESPACE_SEARCH {
        // SAFETY: that is the argument for this kind of access.
        session::search_path::on_schema_search(object, unsafe { &mut *argument.cast() });
    }
    if access == pg_sys::ObjectAccessType::OAT_POST_CREATE && part == 0 && is_client() {
        session::note_created(catalog, object);
    }
    if catalog == pg_sys::AuthIdRelationId {
        session::on_role_access(access, object);
    }
    if access == pg_sys::ObjectAccessType::OAT_FUNCTION_EXECUTE {
        // The start of its call would be too late for the snapshot of the query that makes it.
        if object.to_u32() >= pg_sys::FirstNormalObjectId {
            schema::note_call(object);
        }
        schema::before_function(object);
        sandbox::before_function(object);
        crate::feed::messages::before_function(object);
    }
    schema::on_object_access(access, catalog, object, part);
}

/// A function that is not built in may be about to be called. PostgreSQL tells us of most when it looks
/// them up, but of one with `SECURITY DEFINER` or `SET` only as each call starts.
fn before_call(function: pg_sys::Oid) {
    if lane::is_serving() {
        return lane::admission::before_call(function);
    }
    executors::before_function(function);
    schema::note_call(function);
    session::libraries::before_call(function);
    session::effects::before_call(function);
    sequences::bypass::check_alias(function);
}

#[pg_guard]
unsafe extern "C-unwind" fn needs_call_hook(function: pg_sys::Oid) -> bool {
    // SAFETY: this is the argument that the hook was called with.
    let asks = |next: unsafe extern "C-unwind" fn(_) -> bool| unsafe {
        pg_guard_ffi_boundary(|| next(function))
    };
    // Inlining passes no other hook, and reads the body by the session's settings and clock.
    session::before_inlining(function);
    session::inlined::before_function(function);
    before_call(function);
    schema::record::event_triggers::is_of_interest(function)
        || sandbox::needs_hook(function)
        || session::dblink::needs_hook(function)
        || crate::capture::pg_cron::is_unschedule(function)
        || schema::fixed_path::of(function).is_some()
        || oid_watch::forbids_inlining(function)
        || system_columns::forbids_inlining(function)
        || PREVIOUS.get().needs_call_hook.is_some_and(asks)
}

/// A call of a function for which [`needs_call_hook`] said yes starts or ends.
#[pg_guard]
unsafe extern "C-unwind" fn call_hook(
    event: pg_sys::FmgrHookEventType::Type,
    function: *mut pg_sys::FmgrInfo,
    private: *mut pg_sys::Datum,
) {
    // SAFETY: these are the arguments that the hook was called with.
    unsafe {
        if let Some(next) = PREVIOUS.get().call_hook {
            pg_guard_ffi_boundary(|| next(event, function, private));
        }
        let starts = event == pg_sys::FmgrHookEventType::FHET_START;
        let mut path = None;
        if starts {
            before_call((*function).fn_oid);
            crate::capture::pg_cron::before_call(&mut *function);
            path = schema::fixed_path::of((*function).fn_oid);
        } else {
            schema::fixed_path::leave(event == pg_sys::FmgrHookEventType::FHET_ABORT);
        }
        if event == pg_sys::FmgrHookEventType::FHET_END {
            session::dblink::after_call((*function).fn_oid);
        }
        schema::record::event_triggers::on_call(event, (*function).fn_oid);
        sandbox::on_call(event, &mut *function, &mut *private);
        // This comes last, since PostgreSQL reports no end of a call whose start has failed.
        if starts {
            schema::fixed_path::enter(path);
        } else if event == pg_sys::FmgrHookEventType::FHET_END {
            schema::fixed_path::missed_names::after_call();
        }
    }
}

/// An error comes here only if nothing has caught it, and before the abort.
#[pg_guard]
unsafe extern "C-unwind" fn log(report: *mut pg_sys::ErrorData) {
    // SAFETY: this is the argument that the hook was called with.
    unsafe {
        if (*report).elevel == pgrx::PgLogLevel::ERROR as c_int {
            transaction::overtaken::on_uncaught_error(&mut *report);
            session::new_names::on_uncaught_error(&mut *report);
            transaction::caught_conflicts::on_uncaught_error();
            session::on_uncaught_error((*report).sqlerrcode);
            schema::record::interrupted::on_uncaught_error((*report).sqlerrcode);
            locks::missed_tables::on_uncaught_error((*report).sqlerrcode);
        }
        if let Some(next) = PREVIOUS.get().log {
            pg_guard_ffi_boundary(|| next(report));
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn analyzed(
    state: *mut pg_sys::ParseState,
    query: *mut pg_sys::Query,
    jumble: *mut pg_sys::JumbleState,
) {
    // SAFETY: these are the arguments that the hook was called with.
    unsafe {
        if let Some(next) = PREVIOUS.get().analyzed {
            pg_guard_ffi_boundary(|| next(state, query, jumble));
        }
        if lane::is_serving() {
            return;
        }
        session::libraries::redirect_if_loaded();
        session::portals::watch_message();
        session::query_text::after_analysis((*state).p_sourcetext);
        session::after_analysis((*state).p_sourcetext);
        schema::claims::fresh_plans::after_analysis();
        schema::claims::named_tables::after_analysis(query);
        transaction::statement::before_rules((*state).p_sourcetext, (*query).commandType);
    }
}

unsafe extern "C-unwind" fn planner(
    query: *mut pg_sys::Query,
    source: *const c_char,
    options: c_int,
    params: pg_sys::ParamListInfo,
) -> *mut pg_sys::PlannedStmt {
    // SAFETY: these are the arguments that the hook was called with. This frame owns nothing, so
    // an error in the planner may jump over it.
    unsafe {
        let query = pg_sys::panic::pgrx_extern_c_guard(|| sequences::identity::redirect(query));
        let next = PREVIOUS.get().planner.unwrap_or(standard_planner);
        if lane::is_serving() {
            return next(query, source, options, params);
        }
        let is_marked = pg_sys::panic::pgrx_extern_c_guard(|| oid_watch::examine(query, source));
        pg_sys::panic::pgrx_extern_c_guard(session::before_planning);
        let named =
            pg_sys::panic::pgrx_extern_c_guard(|| schema::claims::named_tables::entries_of(query));
        let kept = pg_sys::panic::pgrx_extern_c_guard(|| kept_queries::copy(query, source, named));
        let system_columns = pg_sys::panic::pgrx_extern_c_guard(|| system_columns::examine(query));
        let writes = schema::record::inlined_writes::declared(&*query);
        let plan_start =
            pg_sys::panic::pgrx_extern_c_guard(schema::claims::outdated_plans::before_planning);
        let guarded_calls = session::guarded_calls();
        let plan = statement::around_planner(|| {
            system_columns.plan(query, |query| next(query, source, options, params))
        });
        (*plan).dependsOnRole |= session::guarded_calls() != guarded_calls;
        schema::claims::outdated_plans::after_planning(&*plan, plan_start);
        pg_sys::panic::pgrx_extern_c_guard(|| {
            schema::record::inlined_writes::check(&*plan, writes)
        });
        pg_sys::panic::pgrx_extern_c_guard(|| {
            schema::claims::named_tables::after_planning(&*plan, source, !params.is_null());
            schema::claims::named_tables::complete(&mut *plan, named);
            kept.inspect(|&it| kept_queries::keep(&mut *plan, it, options));
            crate::pg::compat::interpret_if_replaced(&mut *plan);
        });
        if is_marked {
            pg_sys::panic::pgrx_extern_c_guard(|| oid_watch::mark(plan));
        }
        plan
    }
}

/// Readies a query, whose plan may have been cached before another member's migration.
unsafe extern "C-unwind" fn executor_start(query: *mut pg_sys::QueryDesc, flags: c_int) {
    // SAFETY: these are the arguments that the hook was called with, and this frame owns nothing.
    unsafe {
        rethrow::hook(|| {
            if lane::is_serving() {
                let build = || pg_guard_ffi_boundary(|| build_executor(query, flags));
                return lane::executor::start(query, build);
            }
            session::libraries::redirect_if_loaded();

            // Note what the plan was made from, before anything takes in news of the catalogs.
            let mut plan_start = schema::claims::fresh_plans::plan_start(&*query);
            let news = invalidations::news_count();
            sandbox::before_plan(&*(*query).plannedstmt);
            locks::owed::at_edge_of(&*query, flags);
            session::copies::before_start(&*query);

            // Settle the snapshot. A barrier, or a query that locks rows, may move it forward.
            session::before_settings_are_used();
            let is_later = !session::barriers::has_just_passed();
            session::before_query(
                (*query).plannedstmt.as_ref(),
                running::is_for_foreign_key(&*query, flags),
            );
            lane::take_over::before_query(&*query);
            transaction::read_committed::before_statement();
            schema::replay::widened_types::before_plan(&*(*query).plannedstmt);
            rerun::before_start(query);

            // That snapshot may see a migration which the plan lacks. Then plan again, or fail.
            if is_client() {
                if is_later && session::barriers::has_just_passed() {
                    schema::claims::hidden_tables::after_late_barrier(&*query);
                }
                schema::claims::snapshots::before_start(&*query);
                schema::claims::renames::refresh();
                plan_start = schema::claims::fresh_plans::before_start(&mut *query, plan_start);
            }
            if transaction::is_capturing() {
                schema::claims::outdated_plans::before_start(&*(*query).plannedstmt, news);
            }
            transaction::workers::refuse_nested(&*query);

            // Build the executor. `workers` counts the functions that this looks up.
            let readied = transaction::workers::before_start(&*(*query).plannedstmt);
            rethrow::call(|| build_executor(query, flags));
            if flags & pg_sys::EXEC_FLAG_EXPLAIN_ONLY as c_int != 0 {
                return;
            }

            // Only now is it known which tables the query opens, and which partitions are pruned.
            // Their check may move the snapshot once more, so the plan is checked again behind it.
            if is_client() {
                let is_final = !session::barriers::is_left_by(&*(*query).plannedstmt);
                schema::claims::snapshots::check_query(&*query, is_final);
                schema::claims::fresh_plans::check_since(&*query, plan_start);
                system_columns::before_run(&*(*query).plannedstmt);
                addresses::check_caller(&*(*query).plannedstmt);
                crate::capture::rows::routing::omit_detaching(&*query);
            }
            if transaction::is_capturing() {
                transaction::guard::check_plan((*query).plannedstmt);
                transaction::abandoned::prepare(query);
                convoy::after_executor_start(query);
            } else if is_background() {
                transaction::guard::check_plan((*query).plannedstmt);
            }
            if let Some(readied) = readied {
                transaction::workers::after_start(&mut *query, readied);
            }
            // Only now is it known whether the query gets workers.
            if serializable::is_watching() {
                reads::watch_serializable(query, flags);
            }
        });
    }
}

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

struct ExecutorRun;

impl compat::RunHook for ExecutorRun {
    const RUN: unsafe fn(*mut pg_sys::QueryDesc, compat::Fetch) = executor_run;
}

unsafe fn executor_run(query: *mut pg_sys::QueryDesc, fetch: compat::Fetch) {
    let next = PREVIOUS.get().executor_run;
    let (direction, is_last) = (fetch.direction, fetch.is_last());
    // SAFETY: these are the arguments that the hook was called with, and this frame owns nothing.
    unsafe {
        if lane::is_serving() {
            return fetch.run(next, query);
        }
        // A portal that is taken up again passes no other hook.
        schema::claims::fresh_plans::note_statement();
        if (*query).already_executed && is_client() {
            rethrow::hook(|| locks::before_statement(false));
        }
        session::barriers::note_work();
        let execute = move |query| {
            let run = || row_locks::read_ahead::around(query, || fetch.run(next, query));
            running::around(query, fetch.is_exhaustive(), run);
        };
        let last_release = locks::held::last_release();
        addresses::record_result(query, || {
            if rerun::before_run(query, direction, is_last) {
                rethrow::hook(|| rerun::run(query, execute));
            } else {
                execute(query);
            }
        });
        rethrow::hook(|| locks::owed::at_edge_of(&*query, (*(*query).estate).es_top_eflags));
        rethrow::hook(|| locks::late_holder::check(&*(*query).plannedstmt, last_release));
        // The portal of a query that only locks is not finished until it is dropped, perhaps by the COMMIT.
        let plan = &*(*query).plannedstmt;
        if plan.commandType == pg_sys::CmdType::CMD_SELECT && !plan.hasModifyingCTE {
            rethrow::hook(locks::spare::after_query);
            rethrow::hook(locks::first_writer::check);
        }
        rethrow::hook(after_statement_work);
    }
}

/// This is where the rest of a `WITH` that writes is run.
unsafe extern "C-unwind" fn executor_finish(query: *mut pg_sys::QueryDesc) {
    let next = PREVIOUS.get().executor_finish.unwrap_or(standard_ExecutorFinish);
    if lane::is_serving() {
        // SAFETY: this is the argument that the hook was called with, and this frame owns nothing.
        return unsafe { next(query) };
    }
    // SAFETY: this is the argument that the hook was called with, and this frame owns nothing.
    running::around(query, false, || unsafe { next(query) });
    // SAFETY: likewise.
    unsafe {
        rethrow::hook(|| {
            locks::owed::at_edge_of(&*query, (*(*query).estate).es_top_eflags);
            locks::spare::after_query();
            locks::first_writer::check();
            after_statement_work();
        });
    }
}

/// A query or a utility statement has done its work, or a part of it.
fn after_statement_work() {
    if running::query().is_null() && !transaction::statement::is_in_utility() {
        transaction::caught_conflicts::before_success();
        if !transaction::statement::is_at_commit() {
            locks::recheck_before_next_statement();
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn executor_end(query: *mut pg_sys::QueryDesc) {
    // SAFETY: this is the argument that the hook was called with.
    unsafe {
        if !lane::is_serving() {
            transaction::statement::at_executor_end(query, locks::advisory::after_statement);
            sequences::batches::after_statement();
        }
        if running::query().is_null() {
            sequences::supplied::forget();
            lane::take_over::after_statement();
        }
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

/// Not guarded itself: the rollback after a hand-off is on the hot path, and jumping from a frame
/// that owns nothing spares it the cost of unwinding.
unsafe extern "C-unwind" fn transaction_event(event: XactEvent::Type, _: *mut c_void) {
    // SAFETY: this is the outermost Rust frame, and it owns nothing.
    unsafe {
        if !lane::is_serving() && pg_sys::panic::pgrx_extern_c_guard(|| on_transaction_event(event))
        {
            hand_off::roll_back();
        }
    }
}

/// Returns whether the transaction was handed off.
fn on_transaction_event(event: XactEvent::Type) -> bool {
    if event == XactEvent::XACT_EVENT_PRE_COMMIT && !is_client() {
        session::terminate::note_locked_out();
        session::notify::queue_as_sender();
    }
    match event {
        XactEvent::XACT_EVENT_PRE_COMMIT if is_client() => {
            let is_handed_off = commit::run();
            if is_handed_off {
                return true;
            }
        }
        XactEvent::XACT_EVENT_PRE_COMMIT if is_background() => {
            transaction::guard::check(transaction::guard::Occasion::Commit { ran_ddl: true });
        }
        XactEvent::XACT_EVENT_PRE_PREPARE => hand_off::refuse_to_prepare(),
        XactEvent::XACT_EVENT_COMMIT => {
            in_place::at_commit();
            session::terminate::at_commit();
            position::at_commit();
            // The steps above finish the commit. Those below forget the transaction.
            lifetime::end_transaction();
            transaction::end();
            if !schema::claims::fences::outlasts_commit() {
                row_locks::end();
            }
            schema::on_transaction_end();
            session::after_transaction(true);
            // The locks and the session ask above whether this was a convoy.
            convoy::after_transaction();
        }
        XactEvent::XACT_EVENT_ABORT => {
            position::at_abort();
            sequences::batches::at_abort();
            sequences::supplied::forget();
            crate::data::last_change::at_abort();
            // This tells the gateway of state that is reset below.
            row_locks::report_batch();
            transaction::abandoned::at_abort();
            transaction::statement::at_abort();
            lifetime::end_transaction();
            transaction::end();
            row_locks::end();
            schema::on_transaction_end();
            session::after_transaction(false);
            // The locks and the session ask above whether this was a convoy.
            convoy::after_transaction();
        }
        _ => {}
    }
    if event == XactEvent::XACT_EVENT_PRE_COMMIT {
        crate::data::checkpoints::delay_until_committed();
    }
    false
}

/// Is called in three phases after a transaction or a savepoint has ended: before, at and after the release of its locks.
#[pg_guard]
unsafe extern "C-unwind" fn resources_released(
    phase: pg_sys::ResourceReleasePhase::Type,
    has_committed: bool,
    is_top_level: bool,
    _argument: *mut c_void,
) {
    if lane::is_serving() {
        return;
    }
    if is_top_level && phase == pg_sys::ResourceReleasePhase::RESOURCE_RELEASE_LOCKS {
        position::before_locks_released();
    }
    if phase == pg_sys::ResourceReleasePhase::RESOURCE_RELEASE_AFTER_LOCKS {
        locks::send_releases();
        schema::claims::fences::after_locks_released();
    }
    if is_top_level && phase == pg_sys::ResourceReleasePhase::RESOURCE_RELEASE_AFTER_LOCKS {
        schema::record::interrupted::after_transaction(transaction::statement::is_in_utility());
        position::after_locks_released(has_committed);
        // This is also called for each of its children, such as PL/pgSQL's, and before it.
        // SAFETY: plain globals.
        if unsafe { pg_sys::CurrentResourceOwner == pg_sys::TopTransactionResourceOwner } {
            session::before_next_transaction();
        }
    }
    if phase == pg_sys::ResourceReleasePhase::RESOURCE_RELEASE_AFTER_LOCKS {
        if !is_top_level && !has_committed {
            schema::after_locks_released();
        }
        locks::confirm_releases();
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn subtransaction_event(
    event: SubXactEvent::Type,
    id: pg_sys::SubTransactionId,
    _parent: pg_sys::SubTransactionId,
    _argument: *mut c_void,
) {
    match event {
        _ if lane::is_serving() => {}
        SubXactEvent::SUBXACT_EVENT_START_SUB => transaction::savepoint(),
        SubXactEvent::SUBXACT_EVENT_COMMIT_SUB => transaction::release_savepoint(),
        SubXactEvent::SUBXACT_EVENT_ABORT_SUB => {
            transaction::roll_back_to_savepoint();
            transaction::statement::at_savepoint_abort();
            // The group's locks are released here, and `resources_released` waits until that is known.
            row_locks::roll_back_to(id);
            schema::on_savepoint_rollback(id);
            schema::record::interrupted::on_unknown_error();
            session::after_savepoint_rollback(id);
            convoy::after_savepoint_rollback();
            crate::pg::deadline::after_savepoint_rollback();
        }
        _ => {}
    }
}
