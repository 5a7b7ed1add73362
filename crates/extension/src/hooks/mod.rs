//! Every PostgreSQL hook, installed once. Each calls into the modules in plain sequence.
//!
//! PostgreSQL calls them in this order for a client's transaction:
//!
//! | When | Hook | What it is for |
//! |---|---|---|
//! | A statement is parsed | [`analyzed`] | Notes its text and the tables that it names, before rules replace them. |
//! | It is planned, unless its plan is cached | [`planner`], [`relation_info`] | Edits the query, and notes what the plan depends on. |
//! | A query starts | [`executor_start`] | Settles its snapshot, and then checks the plan against that. |
//! | It runs | [`executor_run`](queries::ExecutorRun), [`executor_finish`] | Tells a second writer that it has lost. |
//! | It ends | [`executor_end`] | Notes its tag, which a hand-off would keep from the client. |
//! | Any other statement runs | [`process_utility`] | Has it replicated, kept in the session, or refused. |
//! | The transaction commits or aborts | [`transaction_event`] | Hands it off by [`commit::run`](crate::commit::run), and then forgets it. |
//! | Its locks go | [`resources_released`] | Waits for the group, which is safe once no applier can wait for us. |
//!
//! [`object_access`], [`call_hook`], [`subtransaction_event`] and [`log`] may come anywhere in between. Rows
//! pass no hook: `row_locks/heap.rs` locks each before it is written, and `capture/rows` notes it afterwards.
//!
//! Within a hook, a comment marks each step that relies on the one before.
//!
//! A [lane](crate::lane) runs statements too, and takes few of a backend's steps. So each step says what a lane
//! does instead, or it does not compile: see [`steps`].

mod functions;
mod queries;
mod steps;
mod transactions;

use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::{pg_guard, pg_sys};

use self::functions::{call_hook, needs_call_hook, object_access};
use self::queries::{
    ExecutorRun, analyzed, executor_end, executor_finish, executor_start, planner, process_utility,
    relation_info,
};
use self::transactions::{log, resources_released, subtransaction_event, transaction_event};
use crate::data::position;
use crate::pg::backend::Local;
use crate::pg::{compat, utility};
use crate::tuning::{memory, wal_writer};
use crate::{locks, schema, sequences};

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
