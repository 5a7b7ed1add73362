//! The hooks that tell of functions and other objects as they are used.

use std::ffi::{c_int, c_void};

use pgrx::pg_sys;
use pgrx::pg_sys::FmgrHookEventType::{self, FHET_ABORT, FHET_END, FHET_START};
use pgrx::pg_sys::ObjectAccessType::{
    self, OAT_FUNCTION_EXECUTE, OAT_NAMESPACE_SEARCH, OAT_POST_CREATE,
};
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;

use super::PREVIOUS;
use super::steps::hook;
use crate::capture::{convoy, transaction};
use crate::data::sandbox;
use crate::data::values::oid_watch;
use crate::pg::settings::is_client;
use crate::row_locks::rerun;
use crate::session::local_ids::system_columns;
use crate::tuning::executors;
use crate::{lane, locks, schema, sequences, session};

hook!(
    /// PostgreSQL is about to use a function or a schema, or is creating, altering or dropping an object.
    #[guarded]
    pub(super) unsafe extern "C-unwind" fn object_access(
        access: ObjectAccessType::Type,
        catalog: pg_sys::Oid,
        object: pg_sys::Oid,
        part: c_int,
        argument: *mut c_void,
    ) {
        if let Some(next) = PREVIOUS.get().object_access {
            #[lane(too)]
            pg_guard_ffi_boundary(|| next(access, catalog, object, part, argument));
        }
        if access == OAT_FUNCTION_EXECUTE {
            #[lane(too)]
            before_function(object);
        }
        if access == OAT_NAMESPACE_SEARCH {
            #[lane(too)]
            session::search_path::on_schema_search(object, &mut *argument.cast());
        }
        if access == OAT_POST_CREATE && part == 0 && is_client() {
            #[lane(skips = NotAdmitted)]
            session::note_created(catalog, object);
        }
        if catalog == pg_sys::AuthIdRelationId {
            #[lane(skips = NotAdmitted)]
            session::on_role_access(access, object);
        }
        #[lane(skips = NotAdmitted)]
        crate::feed::publications::on_object_access(catalog);
        #[lane(skips = NotAdmitted)]
        schema::on_object_access(access, catalog, object, part);
    }
);

hook!(
    /// A function is being compiled into an expression.
    unsafe fn before_function(function: pg_sys::Oid) {
        if is_client() {
            #[lane(skips = NotAdmitted)]
            session::before_function(function);
            #[lane(skips = NotAdmitted)]
            transaction::refuse_local_outcome(function);
            #[lane(skips = NotAdmitted)]
            transaction::guard::before_function(function);
            #[lane(skips = NotAdmitted)]
            convoy::before_function(function);
            if convoy::may_read_clock(function) {
                #[lane(skips = NotAdmitted)]
                locks::owed::forbid();
            }
            #[lane(skips = NotAdmitted)]
            transaction::workers::before_function(function);
            #[lane(skips = NotAdmitted)]
            executors::before_function(function);
            #[lane(skips = NotAdmitted)]
            rerun::before_function(function);
            #[lane(skips = NotAdmitted)]
            schema::claims::fresh_plans::before_function(function);
        }
        // The start of its call would be too late for the snapshot of the query that makes it.
        if function.to_u32() >= pg_sys::FirstNormalObjectId {
            #[lane(skips = NotAdmitted)]
            schema::note_call(function);
        }
        #[lane(instead = lane::functions::before_function(function))]
        schema::before_function(function);
        #[lane(skips = NotAdmitted)]
        sandbox::before_function(function);
        #[lane(skips = NotAdmitted)]
        crate::feed::messages::before_function(function);
    }
);

hook!(
    /// A function that is not built in may be about to be called. PostgreSQL tells us of most when it looks
    /// them up, but of one with `SECURITY DEFINER` or `SET` only as each call starts.
    unsafe fn before_call(function: pg_sys::Oid) {
        #[lane(instead = lane::functions::before_call(function))]
        executors::before_function(function);
        #[lane(skips = NotAdmitted)]
        schema::note_call(function);
        #[lane(skips = NotAdmitted)]
        session::libraries::before_call(function);
        #[lane(skips = NotAdmitted)]
        session::effects::before_call(function);
        #[lane(skips = NotAdmitted)]
        sequences::bypass::check_alias(function);
    }
);

hook!(
    #[guarded]
    pub(super) unsafe extern "C-unwind" fn needs_call_hook(function: pg_sys::Oid) -> bool {
        // Inlining passes no other hook, and reads the body by the session's settings and clock.
        #[lane(too)]
        session::before_inlining(function);
        #[lane(too)]
        session::inlined::before_function(function);
        #[lane(too)]
        before_call(function);
        #[lane(too)]
        let asks =
            |next: unsafe extern "C-unwind" fn(_) -> bool| pg_guard_ffi_boundary(|| next(function));
        #[lane(too)]
        let is_needed = schema::record::event_triggers::is_of_interest(function)
            || sandbox::needs_hook(function)
            || session::dblink::needs_hook(function)
            || crate::capture::pg_cron::is_unschedule(function)
            || schema::fixed_path::of(function).is_some()
            || oid_watch::forbids_inlining(function)
            || system_columns::forbids_inlining(function)
            || PREVIOUS.get().needs_call_hook.is_some_and(asks);
        is_needed
    }
);

hook!(
    /// A call of a function for which [`needs_call_hook`] said yes starts or ends.
    #[guarded]
    pub(super) unsafe extern "C-unwind" fn call_hook(
        event: FmgrHookEventType::Type,
        function: *mut pg_sys::FmgrInfo,
        private: *mut pg_sys::Datum,
    ) {
        if let Some(next) = PREVIOUS.get().call_hook {
            #[lane(too)]
            pg_guard_ffi_boundary(|| next(event, function, private));
        }
        #[lane(too)]
        let starts = event == FHET_START;
        if starts {
            #[lane(too)]
            before_call((*function).fn_oid);
            #[lane(too)]
            crate::capture::pg_cron::before_call(&mut *function);
        }
        #[lane(too)]
        let path = starts.then(|| schema::fixed_path::of((*function).fn_oid)).flatten();
        if !starts {
            #[lane(too)]
            schema::fixed_path::leave(event == FHET_ABORT);
        }
        if event == FHET_END {
            #[lane(too)]
            session::dblink::after_call((*function).fn_oid);
        }
        #[lane(too)]
        schema::record::event_triggers::on_call(event, (*function).fn_oid);
        #[lane(too)]
        sandbox::on_call(event, &mut *function, &mut *private);
        // This comes last, since PostgreSQL reports no end of a call whose start has failed.
        if starts {
            #[lane(too)]
            schema::fixed_path::enter(path);
        }
        if event == FHET_END {
            #[lane(too)]
            schema::fixed_path::missed_names::after_call();
        }
    }
);
