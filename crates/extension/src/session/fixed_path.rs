//! Runs the functions that compute keys under one search path, whoever calls them.
//!
//! It is as if each had the clause `SET search_path = pg_catalog, pg_temp`. So a writer, a build, a replay,
//! a vacuum and a query all get the same key, and none runs code from a schema that it did not ask for.
//! One that needs another path is left alone. Only an older build can have let it in, and it still serves queries.

use std::ffi::{CStr, c_int};

use pgrx::pg_sys::{self, Datum, Oid, SysCacheIdentifier};
use pgrx::{PgSqlErrorCode, pg_guard};

use crate::data::sandbox::is_user_code;
use crate::data::table::lookups::{self, FIXED_PATH, Lookups};
use crate::data::values::is_founding;
use crate::pg::backend::{Local, set_search_path};
use crate::pg::catalog::{self, Class, Memo};
use crate::pg::compiled::Scope;
use crate::pg::sys::{self, unguarded};

/// How a function that computes keys gets the path.
#[derive(Clone, Copy)]
pub struct Fixed {
    /// PostgreSQL undoes its `SET` clauses when it returns, and with them the path.
    has_settings: bool,
}

/// A call of such a function.
struct Call {
    /// The level of settings that we have begun for it.
    level: Option<c_int>,
    _scope: Scope,
}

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
    // SAFETY: the callbacks touch nothing of PostgreSQL's.
    unsafe {
        pg_sys::CacheRegisterRelcacheCallback(Some(relation_changed), Datum::null());
        for cache in [SysCacheIdentifier::PROCOID, SysCacheIdentifier::CONSTROID] {
            pg_sys::CacheRegisterSyscacheCallback(cache as _, Some(code_changed), Datum::null());
        }
    }
}

/// `None` if the function goes by its caller's path or its own. Any other must not be inlined.
pub fn of(function: Oid) -> Option<Fixed> {
    if is_founding(function) {
        return None;
    }
    KNOWN.get(function, || {
        let is_fixed = is_user_code(function)
            && computes_keys(sys::ProcedureRelationId, function)
            && matches!(Lookups::of(function), Lookups::Builtins);
        is_fixed.then(|| Fixed { has_settings: !lookups::settings_of(function).is_empty() })
    })
}

/// Whether an index or a partition key that all members have uses this function or operator.
fn computes_keys(catalog: Oid, object: Oid) -> bool {
    let has_keys = |it: Class| {
        let kinds = [
            pg_sys::RELKIND_INDEX,
            pg_sys::RELKIND_PARTITIONED_INDEX,
            pg_sys::RELKIND_PARTITIONED_TABLE,
        ];
        it.is_shared() && kinds.into_iter().any(|kind| it.is(kind))
    };
    catalog::dependents(catalog, object).into_iter().any(|(kind, dependent)| match kind {
        sys::RelationRelationId => Class::of(dependent).is_some_and(has_keys),
        sys::OperatorRelationId => catalog != kind && computes_keys(kind, dependent),
        _ => false,
    })
}

/// A hooked call begins. [`leave`] must follow.
pub fn enter(fixed: Option<Fixed>) {
    let call = fixed.map(|Fixed { has_settings }| {
        // SAFETY: the setting is a C string.
        let is_needed = unsafe { CStr::from_ptr(pg_sys::namespace_search_path) } != FIXED_PATH;
        // SAFETY: `leave` or the abort ends the level.
        let level = (is_needed && !has_settings).then(|| unsafe { pg_sys::NewGUCNestLevel() });
        if is_needed {
            set_search_path(FIXED_PATH);
        }
        Call { level, _scope: Scope::enter(FIXED_PATH) }
    });
    CALLS.with(|all| all.push(call));
}

/// That call has returned, or an error is passing through it.
pub fn leave(has_failed: bool) {
    let Some(call) = CALLS.with(Vec::pop).flatten() else { return };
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
        } else if unknown.map(|it| it as c_int).contains(&unguarded::geterrcode()) {
            unguarded::errhint(hint.as_ptr());
        }
    }
}
