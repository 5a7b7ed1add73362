//! The hooks for calls of functions, and for the objects that a statement creates, alters or drops.

use std::ffi::{c_int, c_void};

use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::{pg_guard, pg_sys};

use super::PREVIOUS;
use crate::capture::{convoy, pg_cron};
use crate::data::sandbox;
use crate::data::values::oid_watch;
use crate::locks::rerun;
use crate::pg::settings::is_client;
use crate::tuning::executors;
use crate::{schema, session};

/// `object_access_hook`: an object is created, altered or dropped, or a function is about to run.
///
/// # Safety
/// Only PostgreSQL calls it, as this hook.
#[pg_guard]
pub unsafe extern "C-unwind" fn object_access(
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
    if access == pg_sys::ObjectAccessType::OAT_FUNCTION_EXECUTE && is_client() {
        session::before_function(object);
        convoy::before_function(object);
        executors::before_function(object);
        rerun::before_function(object);
    }
    if access == pg_sys::ObjectAccessType::OAT_NAMESPACE_SEARCH {
        // SAFETY: that is what the argument points to, for this kind of access.
        session::on_schema_search(object, unsafe { &mut *argument.cast() });
    }
    if catalog == pg_sys::AuthIdRelationId {
        session::on_role_access(access, object);
    }
    if access == pg_sys::ObjectAccessType::OAT_FUNCTION_EXECUTE {
        crate::apply::forbid_forged_records(object);
        schema::before_function(object);
        sandbox::before_function(object);
    }
    schema::on_object_access(access, catalog, object, part);
}

/// `needs_fmgr_hook`: whether calls of this function must pass [`call_hook`], and not be inlined.
///
/// # Safety
/// Only PostgreSQL calls it, as this hook.
#[pg_guard]
pub unsafe extern "C-unwind" fn needs_call_hook(function: pg_sys::Oid) -> bool {
    // SAFETY: this is the argument that the hook was called with.
    let asks = |next: unsafe extern "C-unwind" fn(_) -> bool| unsafe {
        pg_guard_ffi_boundary(|| next(function))
    };
    // Inlining passes no other hook, and reads the body by the session's settings and clock.
    executors::before_function(function);
    schema::note_call(function);
    schema::record::event_triggers::is_of_interest(function)
        || sandbox::needs_hook(function)
        || oid_watch::forbids_inlining(function)
        || pg_cron::is_unschedule(function)
        || PREVIOUS.get().needs_call_hook.is_some_and(asks)
}

/// `fmgr_hook`: a function that [`needs_call_hook`] starts, ends or fails.
///
/// # Safety
/// Only PostgreSQL calls it, as this hook.
#[pg_guard]
pub unsafe extern "C-unwind" fn call_hook(
    event: pg_sys::FmgrHookEventType::Type,
    function: *mut pg_sys::FmgrInfo,
    private: *mut pg_sys::Datum,
) {
    // SAFETY: these are the arguments that the hook was called with.
    unsafe {
        if let Some(next) = PREVIOUS.get().call_hook {
            pg_guard_ffi_boundary(|| next(event, function, private));
        }
        schema::record::event_triggers::on_call(event, (*function).fn_oid);
        pg_cron::on_call(event, (*function).fn_oid);
        sandbox::on_call(event, &mut *function, &mut *private);
    }
}
