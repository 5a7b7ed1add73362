//! Fails a writer that may have found its table by a name which has since gone to another.
//!
//! A migration locks a table, copies it, and swaps two schemas. On one server a writer waits for that
//! lock, and then looks the name up again. The replay of a schema's rename locks no table, so here a
//! statement that was parsed before it would go on to write the old one.

use std::ffi::c_int;

use interlock_writeset::Position;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, SysCacheIdentifier};

use super::catalog::{self, Class};
use super::claims;
use crate::backend::Local;
use crate::transaction::snapshot;
use crate::{last_change, position};

/// The caches knew of every rename up to here before the running transaction looked up any name.
static KNOWN: Local<Position> = Local::new(Position(0));

/// Whether they have heard of a change to any schema since it began.
static HAS_HEARD: Local<bool> = Local::new(false);

pub fn watch() {
    let cache = SysCacheIdentifier::NAMESPACEOID as c_int;
    // SAFETY: it only adds to a static table, which every backend inherits.
    unsafe { pg_sys::CacheRegisterSyscacheCallback(cache, Some(on_invalidation), Datum::null()) };
}

#[pg_guard]
unsafe extern "C-unwind" fn on_invalidation(_argument: Datum, _cache: c_int, _hash: u32) {
    // SAFETY: it only reads the transaction's state. One that is still starting has used no name.
    if unsafe { pg_sys::IsTransactionState() } {
        HAS_HEARD.set(true);
    }
}

/// Brings what is known up to date, before a statement that may itself change a schema.
pub fn before_definition() {
    KNOWN.set(last_known());
}

/// No name that the transaction has looked up is older than this position.
fn last_known() -> Position {
    let announced = position::announced();
    // SAFETY: a transaction is running.
    unsafe { pg_sys::AcceptInvalidationMessages() };
    if HAS_HEARD.get() { KNOWN.get() } else { announced }
}

/// Raises `40001` if the schema of a table that was written or locked has been altered since the
/// transaction began. The transaction is about to be handed off.
pub fn check() {
    let since = last_known();
    if last_change::of_schema() <= since {
        return;
    }
    let modes = [pg_sys::RowShareLock, pg_sys::RowExclusiveLock];
    let is_locked = |&table: &_| modes.iter().any(|&mode| catalog::holds_lock(table, mode));
    let mut tables = snapshot::used().into_iter().filter(is_locked).filter_map(Class::of);
    if tables.any(|it| last_change::of_meaning(it.0.relnamespace) > since) {
        claims::lose_to_schema_change();
    }
}

pub fn on_transaction_end() {
    KNOWN.set(position::announced());
    HAS_HEARD.set(false);
}
