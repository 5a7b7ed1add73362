//! Fails a writer that may have found its table by a name which has since gone to another.
//!
//! A migration locks a table, copies it, and swaps two schemas. On one server a writer waits for that
//! lock, and then looks the name up again. So it does here, unless its member has lost the group's locks.
//! A statement that was parsed before the rename would then go on to write the old table.

use std::collections::BTreeSet;
use std::ffi::c_int;

use interlock_writeset::Position;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, Oid, SysCacheIdentifier};

use crate::capture::transaction::snapshot;
use crate::data::{invalidations, last_change, position};
use crate::pg::backend::Local;
use crate::pg::catalog::{self, Class};
use crate::pg::isolation;
use crate::schema::claims;

/// The caches knew of every rename up to here before the running transaction looked up any name.
static KNOWN: Local<Position> = Local::new(Position(0));

/// The schemas of which they have heard a change since it began, by the hashes of their OIDs.
static HEARD: Local<BTreeSet<u32>> = Local::new(BTreeSet::new());

/// PostgreSQL's hash for all entries of a cache. It also stands for those past [`HEARD_MAX`].
const ALL: u32 = 0;
const HEARD_MAX: usize = 256;

const CACHE: c_int = SysCacheIdentifier::NAMESPACEOID as c_int;

pub fn watch() {
    // SAFETY: it only adds to a static table, which every backend inherits.
    unsafe { pg_sys::CacheRegisterSyscacheCallback(CACHE, Some(on_invalidation), Datum::null()) };
}

#[pg_guard]
unsafe extern "C-unwind" fn on_invalidation(_argument: Datum, _cache: c_int, hash: u32) {
    // SAFETY: it only reads the transaction's state. One that is still starting has used no name.
    if unsafe { pg_sys::IsTransactionState() } {
        HEARD.with(|heard| heard.insert(if heard.len() < HEARD_MAX { hash } else { ALL }));
    }
}

/// Brings what is known up to date, before a statement that may itself change a schema.
pub fn before_definition() {
    let announced = hear();
    if HEARD.with(|heard| heard.is_empty()) {
        KNOWN.set(announced);
    }
}

/// The backend may have been idle for long. As long as its transaction has heard no news, it knew of
/// all that has been announced when it began.
pub fn refresh() {
    let is_quiet = || invalidations::news_count() == 0;
    // SAFETY: it only reads the transaction's state.
    if !is_quiet() || unsafe { !pg_sys::IsTransactionState() } {
        return;
    }
    // A change is recorded before it is visible.
    let announced = position::announced();
    let announced = if last_change::of_schema() > KNOWN.get() { hear() } else { announced };
    if is_quiet() {
        KNOWN.with(|known| *known = announced.max(*known));
    }
}

/// A position whose schema changes were all heard of before the transaction looked up any name.
pub fn known() -> Position {
    KNOWN.get()
}

/// Has the caches hear of every change up to the position that it returns.
pub fn hear() -> Position {
    let announced = position::announced();
    // SAFETY: a transaction is running.
    unsafe { pg_sys::AcceptInvalidationMessages() };
    announced
}

fn has_heard_of(schema: Oid) -> bool {
    let none = Datum::null();
    // SAFETY: the cache has one key, an OID.
    let hash = unsafe { pg_sys::GetSysCacheHashValue(CACHE, schema.into(), none, none, none) };
    HEARD.with(|heard| heard.contains(&hash) || heard.contains(&ALL))
}

/// Makes the [`check`] at a statement that has its tables, so that the `COMMIT` is not the first to tell.
pub fn check_statement() {
    if isolation::takes_write_locks() && HEARD.with(|heard| !heard.is_empty()) {
        check();
    }
}

/// Raises `40001` if the schema of a table that was written or locked has been altered since the
/// transaction began, and a statement may have gone by how it was.
pub fn check() {
    let announced = hear();
    if last_change::of_schema() <= announced && HEARD.with(|heard| heard.is_empty()) {
        return;
    }
    // A change that was announced, and not heard of meanwhile, came before the transaction.
    let since = |schema| if has_heard_of(schema) { KNOWN.get() } else { announced };
    let modes = [pg_sys::RowShareLock, pg_sys::RowExclusiveLock];
    let is_locked = |&table: &_| modes.iter().any(|&mode| catalog::holds_lock(table, mode));
    let mut tables = snapshot::used().into_iter().filter(is_locked).filter_map(Class::of);
    let may_be_mistaken = |table: Class| {
        let (schema, since) = (table.0.relnamespace, since(table.0.relnamespace));
        // One snapshot may be from before the rows were copied to the table that now has the name.
        let is_outdated =
            !isolation::is_read_committed() && last_change::of_meaning(table.0.oid) > since;
        last_change::of_meaning(schema) > since && (is_outdated || !claims::have_stood_since(since))
    };
    if tables.any(may_be_mistaken) {
        claims::lose_to_schema_change();
    }
}

pub fn on_transaction_end() {
    KNOWN.set(position::announced());
    HEARD.with(BTreeSet::clear);
}
