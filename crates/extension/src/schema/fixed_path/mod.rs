//! Runs the functions that compute keys under one search path, whoever calls them.
//!
//! It is as if each had the clause `SET search_path = pg_catalog, pg_temp`. So a writer, a build, a replay,
//! a vacuum and a query all get the same key, and none runs code from a schema that it did not ask for.
//! One that needs another path is left alone. Only an older build can have let it in, and it still serves queries.
//!
//! The path never changes a function's meaning in silence. A name that it lacks fails, and so does one that it
//! would take for a built-in namesake.

pub mod missed_names;
mod overloads;

use std::ffi::{CStr, c_int};

use pgrx::pg_sys::panic::ErrorReport;
use pgrx::pg_sys::{self, Datum, Oid, SysCacheIdentifier};
use pgrx::{PgSqlErrorCode, pg_guard};

use crate::capture::transaction::caught_conflicts::ON_CATCHABLE_ERROR;
use crate::data::sandbox::is_user_code;
use crate::data::table::lookups::{self, FIXED_PATH, Lookups};
use crate::data::table::{Fault, KeyNames};
use crate::data::values::is_founding;
use crate::pg::backend::{Local, set_search_path};
use crate::pg::catalog::{self, Class, Memo};
use crate::pg::compiled::Scope;
use crate::pg::error::raise;
use crate::pg::lifetime::PerClient;
use crate::pg::sys::{self, unguarded};

/// How a function that computes keys gets the path.
#[derive(Clone, Copy)]
pub struct Fixed {
    function: Oid,
    /// PostgreSQL undoes its `SET` clauses when it returns, and with them the path.
    has_settings: bool,
}

/// A call of such a function.
struct Call {
    function: Oid,
    /// The level of settings that we have begun for it.
    level: Option<c_int>,
    _scope: Scope,
}

/// How the build ran such functions whose statement is being run.
#[derive(Clone, Copy, PartialEq)]
enum Rule {
    CallersPath,
    Unchecked,
    Checked,
}

static RULE: Local<Rule> = Local::new(Rule::Checked);

/// The error that is passing is our refusal of a name.
static IS_REFUSING: PerClient<bool> = PerClient::new(false);

static NEXT_HOOK: Local<pg_sys::post_parse_analyze_hook_type> = Local::new(None);

static KNOWN: Memo<Option<Fixed>> = Memo::new();

/// An item for each hooked call that is under way.
static CALLS: Local<Vec<Option<Call>>> = Local::new(Vec::new());

pub fn watch_catalog() {
    #[pg_guard]
    unsafe extern "C-unwind" fn relation_changed(_argument: Datum, _relation: Oid) {
        KNOWN.clear();
    }
    #[pg_guard]
    unsafe extern "C-unwind" fn code_changed(_argument: Datum, _cache: c_int, _hash: u32) {
        KNOWN.clear();
        lookups::forget();
    }
    ON_CATCHABLE_ERROR.set(missed_names::on_catchable_error);
    // SAFETY: the callbacks touch nothing of PostgreSQL's, and the postmaster is still starting.
    unsafe {
        NEXT_HOOK.set(pg_sys::post_parse_analyze_hook);
        pg_sys::post_parse_analyze_hook = Some(check_names);
        pg_sys::CacheRegisterRelcacheCallback(Some(relation_changed), Datum::null());
        for cache in [SysCacheIdentifier::PROCOID, SysCacheIdentifier::CONSTROID] {
            pg_sys::CacheRegisterSyscacheCallback(cache as _, Some(code_changed), Datum::null());
        }
    }
}

/// Replays a statement that a build of this format has run.
pub fn as_in_format<R>(format: u32, run: impl FnOnce() -> R) -> R {
    let rule = match format {
        ..=5 => Rule::CallersPath,
        6 | 7 => Rule::Unchecked,
        8.. => Rule::Checked,
    };
    RULE.during(rule, run)
}

/// `None` if the function goes by a client's path or its own. Any other must not be inlined.
pub fn of(function: Oid) -> Option<Fixed> {
    if is_founding(function) {
        return None;
    }
    let fixed = || Fixed { function, has_settings: !lookups::settings_of(function).is_empty() };
    if running().is_some() {
        // It has the path from its caller, and its names must be checked too.
        return (is_user_code(function) && lookups::own_path(function).is_none()).then(fixed);
    }
    KNOWN.get(function, || is_fixed(function).then(fixed))
}

fn is_fixed(function: Oid) -> bool {
    if !is_user_code(function) {
        return false;
    }
    let keyed = keyed_by(sys::ProcedureRelationId, function);
    let needs_path = |&it| KeyNames::of(it).is_some_and(|it| it.needs_path_for(function));
    !keyed.is_empty()
        && matches!(Lookups::of(&lookups::Call::new(function, &[])), Lookups::Builtins)
        && !(lookups::is_polymorphic(function) && keyed.iter().any(needs_path))
}

/// The indexes and partitioned tables that all members have, and whose keys use this function or operator.
fn keyed_by(catalog: Oid, object: Oid) -> Vec<Oid> {
    let has_keys = |it: Class| {
        let kinds = [
            pg_sys::RELKIND_INDEX,
            pg_sys::RELKIND_PARTITIONED_INDEX,
            pg_sys::RELKIND_PARTITIONED_TABLE,
        ];
        it.is_shared() && kinds.into_iter().any(|kind| it.is(kind))
    };
    let keyed = |(kind, dependent)| match kind {
        sys::RelationRelationId if Class::of(dependent).is_some_and(has_keys) => vec![dependent],
        sys::OperatorRelationId if catalog != kind => keyed_by(kind, dependent),
        _ => Vec::new(),
    };
    catalog::dependents(catalog, object).into_iter().flat_map(keyed).collect()
}

/// The function that is running under the fixed path.
fn running() -> Option<Oid> {
    CALLS.with(|all| Some(all.last()?.as_ref()?.function))
}

/// Refuses a statement or an expression of such a function in which the path has passed over an overload.
#[pg_guard]
unsafe extern "C-unwind" fn check_names(
    state: *mut pg_sys::ParseState,
    query: *mut pg_sys::Query,
    jumble: *mut pg_sys::JumbleState,
) {
    // SAFETY: these are the arguments that the hook was called with.
    let lookup = unsafe {
        if let Some(next) = NEXT_HOOK.get() {
            pg_sys::ffi::pg_guard_ffi_boundary(|| next(state, query, jumble));
        }
        let function = running().filter(|_| RULE.get() == Rule::Checked);
        function.and_then(|it| overloads::passed_over(it, query, (*state).p_sourcetext))
    };
    if let Some(lookup) = lookup {
        let Fault { message, hint } = Fault::of_lookup("an index or a partition key", &lookup);
        IS_REFUSING.set(true);
        // `WHEN OTHERS` does not catch this code. `leave` puts that of a refusal in its place.
        let code = PgSqlErrorCode::ERRCODE_ASSERT_FAILURE;
        raise(ErrorReport::new(code, message, "interlock").set_hint(hint));
    }
}

/// A hooked call begins. [`leave`] must follow.
pub fn enter(fixed: Option<Fixed>) {
    let fixed = fixed.filter(|_| RULE.get() != Rule::CallersPath);
    let call = fixed.map(|Fixed { function, has_settings }| {
        // SAFETY: the setting is a C string.
        let is_needed = unsafe { CStr::from_ptr(pg_sys::namespace_search_path) } != FIXED_PATH;
        // SAFETY: `leave` or the abort ends the level.
        let level = (is_needed && !has_settings).then(|| unsafe { pg_sys::NewGUCNestLevel() });
        if is_needed {
            set_search_path(FIXED_PATH);
        }
        Call { function, level, _scope: Scope::enter(FIXED_PATH) }
    });
    CALLS.with(|all| all.push(call));
}

/// That call has returned, or an error is passing through it.
pub fn leave(has_failed: bool) {
    let Some(call) = CALLS.with(Vec::pop).flatten() else { return };
    if has_failed && running().is_none() {
        missed_names::forget();
    }
    let unknown = [
        PgSqlErrorCode::ERRCODE_UNDEFINED_FUNCTION,
        PgSqlErrorCode::ERRCODE_UNDEFINED_OBJECT,
        PgSqlErrorCode::ERRCODE_UNDEFINED_TABLE,
    ];
    let hint = c"The functions of indexes and partition keys run with only pg_catalog on the search path. Qualify the name, or give the function a SET search_path clause.";
    // SAFETY: the level is the innermost one. An error stays open until somebody has handled it.
    unsafe {
        if !has_failed {
            call.level.inspect(|&level| pg_sys::AtEOXact_GUC(true, level));
            IS_REFUSING.set(false);
            lookups::take_failure();
        } else if IS_REFUSING.get() {
            lookups::note_failure(call.function);
            if running().is_none() {
                IS_REFUSING.set(false);
                unguarded::errcode(PgSqlErrorCode::ERRCODE_FEATURE_NOT_SUPPORTED as c_int);
            }
        } else if unknown.map(|it| it as c_int).contains(&unguarded::geterrcode()) {
            lookups::note_failure(call.function);
            unguarded::errhint(hint.as_ptr());
        }
    }
}
