//! Keeps one client's settings out of the cached statements that another client runs.
//!
//! A backend caches analyzed statements for the gateway's prepared statements and for PL/pgSQL. Each
//! holds its literals as they were read at the time, such as a `timestamptz` in that time zone. The
//! invariant: between transactions, all were analyzed under the settings of the backend's session.
//! Where that may not hold, all are invalidated, which PostgreSQL is free to do at any time.
//!
//! So they are if one holds what another client must not get: the time of its analysis, or the
//! result of a user's function. And so they are when a new name may hide what one refers to, or a
//! change of roles may have taken away the right to a schema that it names.

use std::ffi::{CStr, c_char, c_int, c_void};

use interlock_link::{Reading, Report, may_have_literal, may_read_the_clock};
use pgrx::pg_guard;
use pgrx::pg_sys::{self, SubTransactionId};

use super::settings::Settings;
use crate::capture::transaction::statement::{PLANNING_IN, is_planning};
use crate::pg::backend::Local;
use crate::pg::catalog::{self, C_LANGUAGE, SQL_LANGUAGE};
use crate::pg::compat;
use crate::pg::parser_settings::OF_ANALYSIS;
use crate::pg::settings::{builtin, is_client};

/// A hash of the settings under which the cached statements were analyzed.
static ANALYZED_UNDER: Local<Option<u64>> = Local::new(None);

/// Whether the running transaction may have cached a statement that is good only for itself.
static IS_MIXED: Local<bool> = Local::new(false);

/// Likewise for the constraints of a domain, which PostgreSQL plans once and keeps with the type.
static HAS_MIXED_DOMAIN: Local<bool> = Local::new(false);

/// How often the planner has met a function that not everyone may execute, or has read its body.
static GUARDED_CALLS: Local<u64> = Local::new(0);

/// What the gateway was last told.
static READING: Local<Option<Reading>> = Local::new(None);

pub fn roll_back_to(savepoint: SubTransactionId) {
    PLANNING_IN.with(|it| it.take_if(|&mut entered| entered >= savepoint));
}

/// In PostgreSQL a new table or function hides an old one from every new connection, though not from
/// the statements that older ones have cached. Here a new connection inherits those. The same goes
/// for a role's memberships, among them that of the database's owner.
pub fn watch_names() {
    use pg_sys::SysCacheIdentifier::*;
    #[pg_guard]
    unsafe extern "C-unwind" fn on_name(_argument: pg_sys::Datum, _cache: c_int, _hash: u32) {
        invalidate();
    }
    let names = [OPERNAMENSP, PROCNAMEARGSNSP, RELNAMENSP, TYPENAMENSP];
    for cache in names.into_iter().chain([AUTHMEMROLEMEM, AUTHOID, DATABASEOID]) {
        // SAFETY: the callback lives as long as the process.
        unsafe { pg_sys::CacheRegisterSyscacheCallback(cache as _, Some(on_name), 0.into()) };
    }
}

/// The right to a schema is checked only at analysis. Clients whose sessions have one role share statements, so
/// one that takes another role for a transaction must neither use their analysis nor leave them its own.
pub fn watch_roles() {
    static THEIRS: Local<[pg_sys::GucStringAssignHook; 2]> = Local::new([None; 2]);
    unsafe extern "C-unwind" fn assign<const AT: usize>(value: *const c_char, extra: *mut c_void) {
        if !super::IS_CHANGING_CLIENT.get() {
            invalidate();
        }
        // SAFETY: it is the hook that we replaced, and this frame owns nothing.
        THEIRS.get()[AT].into_iter().for_each(|theirs| unsafe { theirs(value, extra) });
    }
    let record = |name| builtin(name).cast::<pg_sys::config_string>();
    // SAFETY: both settings are strings, and their records live as long as the process.
    THEIRS.set(unsafe {
        [
            (*record(c"role")).assign_hook.replace(assign::<0>),
            (*record(c"session_authorization")).assign_hook.replace(assign::<1>),
        ]
    });
}

/// The planner folds a call into the plan if the function claims to be immutable. Many that do read a
/// setting or the user's name, which is harmless only while a plan stays with one client.
pub fn before_function(function: pg_sys::Oid) {
    let is_folded = |it: pg_sys::FormData_pg_proc| {
        it.prolang != C_LANGUAGE && it.provolatile as u8 == pg_sys::PROVOLATILE_IMMUTABLE
    };
    note_rights(function);
    if function.to_u32() < pg_sys::FirstNormalObjectId {
        return;
    }
    let is_for_domain = is_planning_domain();
    if (is_planning() || is_for_domain) && catalog::function(function).is_some_and(is_folded) {
        IS_MIXED.set(true);
        HAS_MIXED_DOMAIN.with(|it| *it |= is_for_domain);
    }
}

/// The planner may put this function's body in place of its call. It then reads the body's literals.
pub fn before_inlining(function: pg_sys::Oid) {
    note_rights(function);
    let is_for_domain = is_planning_domain();
    if !is_planning() && !is_for_domain
        || catalog::function(function).is_none_or(|it| it.prolang != SQL_LANGUAGE)
    {
        return;
    }
    // The right to the schemas that the body names is checked only now.
    GUARDED_CALLS.with(|count| *count += 1);
    let cache = pg_sys::SysCacheIdentifier::PROCOID;
    // SAFETY: the row is pinned, and every function has a source, which is copied.
    let read = |row| unsafe {
        let column = pg_sys::Anum_pg_proc_prosrc as _;
        let value = pg_sys::SysCacheGetAttr(cache as _, row, column, &mut false);
        CStr::from_ptr(pg_sys::text_to_cstring(value.cast_mut_ptr())).to_bytes()
    };
    let body = catalog::with_row(cache, function, read).unwrap_or_default();
    // A domain's constraints are not invalidated when another client's settings are installed.
    let mixes_domain = is_for_domain && may_have_literal(body);
    HAS_MIXED_DOMAIN.with(|it| *it |= mixes_domain);
    IS_MIXED.with(|it| *it |= mixes_domain || may_read_the_clock(body));
}

/// The right to a function that is inlined or folded is checked only by the planner.
fn note_rights(function: pg_sys::Oid) {
    let is_public = || compat::is_public_function(function);
    // The member's own queries must not open a shared catalog, since they run when the lock table is full.
    if is_planning() && is_client() && !is_public() {
        GUARDED_CALLS.with(|count| *count += 1);
    }
}

/// A plan during which this has grown must be made again for another role.
pub fn guarded_calls() -> u64 {
    GUARDED_CALLS.get()
}

/// That passes no hook, and shows only in the memory that is in use.
fn is_planning_domain() -> bool {
    // SAFETY: the current context and its ancestors are alive, and each has a name.
    unsafe {
        std::iter::successors(pg_sys::CurrentMemoryContext.as_ref(), |it| it.parent.as_ref())
            .any(|it| CStr::from_ptr(it.name) == c"Domain constraints")
    }
}

/// The session has these settings from now on.
pub fn keep_only_for(settings: &Settings) {
    let hash = settings.hash_of(OF_ANALYSIS);
    if ANALYZED_UNDER.with(|known| known.replace(hash)) != Some(hash) {
        super::inlined::changed_reading();
        invalidate();
    }
}

/// # Safety
/// `source` is null, or the text that has been analyzed.
pub unsafe fn after_analysis(source: *const c_char) {
    report_reading();
    // SAFETY: as the caller promises. The gateway sees to the statements of its clients.
    let of_function = unsafe {
        (!source.is_null() && source != pg_sys::debug_query_string).then(|| CStr::from_ptr(source))
    };
    if of_function.is_some_and(|it| may_read_the_clock(it.to_bytes())) {
        IS_MIXED.set(true);
    }
    note_settings();
}

/// Notes whether what is being analyzed or planned meets other settings than the session's. A function's
/// `SET` clause counts too: it holds for those that it calls, which other clients call without it.
pub fn note_settings() {
    if has_changed_analysis() {
        IS_MIXED.set(true);
    }
}

/// Whether the running transaction, or a function's `SET` clause, has set one of [`OF_ANALYSIS`].
pub fn has_changed_analysis() -> bool {
    static RECORDS: Local<Option<[*mut pg_sys::config_generic; OF_ANALYSIS.len()]>> =
        Local::new(None);
    let records = RECORDS.with(|it| *it.get_or_insert_with(|| OF_ANALYSIS.map(builtin)));
    // SAFETY: records live as long as the process.
    records.into_iter().any(|record| unsafe { !(*record).stack.is_null() })
}

fn report_reading() {
    // SAFETY: plain globals.
    let reading = unsafe {
        Reading {
            client_encoding: pg_sys::pg_get_client_encoding(),
            standard_conforming_strings: pg_sys::standard_conforming_strings,
        }
    };
    if crate::pg::link::is_pooled() && READING.with(|told| told.replace(reading)) != Some(reading) {
        crate::pg::link::tell_gateway(&Report::Reading(reading));
    }
}

pub fn after_transaction() {
    if HAS_MIXED_DOMAIN.with(std::mem::take) {
        // SAFETY: the callbacks only mark their caches, as for an invalidation message.
        unsafe { pg_sys::CallSyscacheCallbacks(pg_sys::SysCacheIdentifier::CONSTROID as _, 0) };
    }
    if IS_MIXED.with(std::mem::take) {
        invalidate();
    }
}

fn invalidate() {
    // SAFETY: it only marks the cached statements, as an invalidation message would.
    unsafe { pg_sys::ResetPlanCache() };
}
