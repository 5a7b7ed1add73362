//! Keeps a function that was inlined for one client out of the keys and checks that another uses.
//!
//! A backend simplifies the expressions of an index, a partition key or a domain once, and keeps
//! them. That builds in users' functions, as they were defined then and as that search path read them.
//! The invariant: between transactions, what is kept was built under the session's own path, role and
//! settings for literals, from functions that still stand. Where that may not hold, it is thrown away.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{c_int, c_void};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, Oid, ResourceReleasePhase, SysCacheIdentifier};

use crate::data::sandbox;
use crate::pg::backend::Local;
use crate::pg::constraint::{self, Constraint};
use crate::pg::settings::{builtin, is_client};
use crate::pg::{catalog, compat};

/// The functions whose dependents have been looked up, and whether any of those is kept.
static IS_BUILT_IN: Local<BTreeMap<u32, bool>> = Local::new(BTreeMap::new());

/// The indexes and partitions whose cached keys may have a user's function built in.
static RELATIONS: Local<BTreeSet<u32>> = Local::new(BTreeSet::new());

/// Whether this backend has ever met a function that a domain's check calls.
static HAS_DOMAIN: Local<bool> = Local::new(false);

/// Whether all that must go when the transaction ends.
static IS_STALE: Local<bool> = Local::new(false);

static IS_WATCHING: Local<bool> = Local::new(false);

/// PostgreSQL is about to inline this function, or to call it.
pub fn before_function(function: Oid) {
    // The commit computes entries from the expressions as they were written.
    if !is_client() || function.to_u32() < pg_sys::FirstNormalObjectId || sandbox::is_read_only() {
        return;
    }
    watch();
    let known = IS_BUILT_IN.with(|all| all.get(&function.to_u32()).copied());
    let is_built_in = known.unwrap_or_else(|| {
        sandbox::is_user_code(function) && note_dependents(pg_sys::ProcedureRelationId, function)
    });
    IS_BUILT_IN.with(|all| all.insert(function.to_u32(), is_built_in));
    // SAFETY: plain globals.
    let is_borrowed = || unsafe { pg_sys::GetUserId() != pg_sys::GetOuterUserId() };
    if is_built_in && (has_set_reading() || is_borrowed()) {
        IS_STALE.set(true);
    }
}

/// Names or literals are read otherwise from now on.
pub fn changed_reading() {
    IS_STALE.set(true);
}

/// Returns whether any dependent of this function or operator keeps its expressions.
fn note_dependents(catalog: Oid, object: Oid) -> bool {
    let mut has_any = false;
    for (kind, dependent) in catalog::dependents(catalog, object) {
        if kind == pg_sys::RelationRelationId {
            let family = catalog::family(dependent);
            RELATIONS.with(|all| all.extend(family.into_iter().map(Oid::to_u32)));
            has_any = true;
        } else if kind == constraint::CONSTRAINTS && is_of_domain(dependent) {
            HAS_DOMAIN.set(true);
            has_any = true;
        } else if kind == pg_sys::OperatorRelationId && catalog != kind {
            has_any |= note_dependents(kind, dependent);
        }
    }
    has_any
}

fn is_of_domain(constraint: Oid) -> bool {
    Constraint::of(constraint).is_some_and(|it| it.table == Oid::INVALID)
}

/// Whether the running transaction, or a function's `SET` clause, has changed how a text is read.
fn has_set_reading() -> bool {
    static RECORDS: Local<Option<[*mut pg_sys::config_generic; 3]>> = Local::new(None);
    let names = [c"search_path", c"role", c"session_authorization"];
    let records = RECORDS.with(|it| *it.get_or_insert_with(|| names.map(builtin)));
    // SAFETY: records live as long as the process.
    records.into_iter().any(|it| unsafe { !(*it).stack.is_null() })
        || super::plans::has_changed_analysis()
}

fn watch() {
    if IS_WATCHING.with(|it| std::mem::replace(it, true)) {
        return;
    }
    let (functions, nothing) = (SysCacheIdentifier::PROCOID as _, Datum::null());
    // SAFETY: the callbacks live as long as the process.
    unsafe {
        pg_sys::CacheRegisterSyscacheCallback(functions, Some(on_function), nothing);
        pg_sys::CacheRegisterSyscacheCallback(CONSTRAINTS, Some(on_constraint), nothing);
        pg_sys::CacheRegisterRelcacheCallback(Some(on_relation), nothing);
        pg_sys::RegisterResourceReleaseCallback(Some(on_release), catalog::null());
    }
}

const CONSTRAINTS: c_int = SysCacheIdentifier::CONSTROID as c_int;

/// A rollback comes here too, for the functions that it has put back.
#[pg_guard]
unsafe extern "C-unwind" fn on_function(_argument: Datum, _cache: c_int, _hash: u32) {
    IS_STALE.set(true);
    forget_domains();
}

/// A function may have gained a dependent.
#[pg_guard]
unsafe extern "C-unwind" fn on_constraint(_argument: Datum, _cache: c_int, _hash: u32) {
    IS_BUILT_IN.with(BTreeMap::clear);
}

/// Likewise.
#[pg_guard]
unsafe extern "C-unwind" fn on_relation(_argument: Datum, _relation: Oid) {
    IS_BUILT_IN.with(BTreeMap::clear);
}

/// An entry that is open would keep its keys, so this waits until the transaction has closed them.
#[pg_guard]
unsafe extern "C-unwind" fn on_release(
    phase: ResourceReleasePhase::Type,
    _is_commit: bool,
    _is_top_level: bool,
    _argument: *mut c_void,
) {
    // SAFETY: plain globals.
    let is_over = phase == ResourceReleasePhase::RESOURCE_RELEASE_AFTER_LOCKS
        && unsafe { pg_sys::CurrentResourceOwner == pg_sys::TopTransactionResourceOwner };
    if is_over && (IS_STALE.with(std::mem::take) || has_set_reading()) {
        forget_domains();
        RELATIONS.with(std::mem::take).into_iter().map(Oid::from).for_each(compat::forget_relation);
    }
}

fn forget_domains() {
    /// Any hash will do for domains, and zero would also reach all foreign keys.
    const ANY_HASH: u32 = 1;
    if HAS_DOMAIN.get() {
        // SAFETY: the callbacks only mark their caches, as for an invalidation message.
        unsafe { pg_sys::CallSyscacheCallbacks(CONSTRAINTS, ANY_HASH) };
    }
}
