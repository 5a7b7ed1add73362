//! Installs each of PostgreSQL's hooks once. A hook calls the modules that need it in plain
//! sequence, and is the only place where that order is written down.

mod commit;
mod convoy;
mod objects;
mod statements;
mod transactions;

use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::{pg_guard, pg_sys};

use crate::data::position;
use crate::pg::backend::Local;
use crate::pg::compat;
use crate::pg::utility;
use crate::{schema, sequences};

/// The hooks that other libraries installed before ours.
#[derive(Clone, Copy)]
struct Previous {
    executor_start: pg_sys::ExecutorStart_hook_type,
    executor_run: pg_sys::ExecutorRun_hook_type,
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

/// Installs our hooks and callbacks, and remembers the hooks that they replace.
pub fn install() {
    // SAFETY: the postmaster is loading libraries, which is when hooks are to be set.
    unsafe {
        PREVIOUS.set(Previous {
            executor_start: pg_sys::ExecutorStart_hook,
            executor_run: pg_sys::ExecutorRun_hook,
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
        utility::PREVIOUS_HOOK.set(pg_sys::ProcessUtility_hook);
        pg_sys::ProcessUtility_hook = Some(statements::process_utility);
        pg_sys::ExecutorStart_hook = Some(statements::executor_start);
        pg_sys::object_access_hook = Some(objects::object_access);
        pg_sys::post_parse_analyze_hook = Some(statements::analyzed);
        pg_sys::planner_hook = Some(statements::planner);
        pg_sys::get_relation_info_hook = Some(statements::relation_info);
        pg_sys::needs_fmgr_hook = Some(objects::needs_call_hook);
        pg_sys::fmgr_hook = Some(objects::call_hook);
        pg_sys::emit_log_hook = Some(statements::log);
        pg_sys::ExecutorRun_hook = Some(compat::run_hook::<statements::ExecutorRun>);
        pg_sys::ExecutorEnd_hook = Some(statements::executor_end);
        pg_sys::shmem_request_hook = Some(memory_request);
        pg_sys::shmem_startup_hook = Some(memory_startup);
        pg_sys::RegisterXactCallback(Some(transactions::transaction_event), std::ptr::null_mut());
        pg_sys::RegisterResourceReleaseCallback(
            Some(transactions::resources_released),
            std::ptr::null_mut(),
        );
        pg_sys::RegisterSubXactCallback(
            Some(transactions::subtransaction_event),
            std::ptr::null_mut(),
        );
    }
}

/// `shmem_request_hook`: asks for the shared memory of all modules.
///
/// # Safety
/// Only PostgreSQL calls it, as this hook.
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
    crate::capture::hand_off::undecided::request_memory();
    sequences::request_memory();
    schema::request_memory();
    crate::tuning::request_memory();
}

/// `shmem_startup_hook`: gives each module its shared memory.
///
/// # Safety
/// Only PostgreSQL calls it, as this hook.
#[pg_guard]
unsafe extern "C-unwind" fn memory_startup() {
    if let Some(next) = PREVIOUS.get().memory_startup {
        // SAFETY: it was installed to be called at this point.
        unsafe { pg_guard_ffi_boundary(|| next()) };
    }
    position::attach_memory();
    crate::data::last_change::attach_memory();
    crate::capture::hand_off::undecided::attach_memory();
    sequences::attach_memory();
    schema::attach_memory();
    crate::tuning::attach_memory();
}
