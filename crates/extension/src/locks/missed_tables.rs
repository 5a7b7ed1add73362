//! Remembers the locks that a schema change took without having guessed them, for its next try.
//!
//! It has such a table on its own member while the writers on the others go on. If one of those
//! commits, the applier rolls it back. So on a busy table it gets through only by asking beforehand.

use std::ffi::c_int;
use std::hash::BuildHasher;

use pgrx::PgSqlErrorCode::ERRCODE_QUERY_CANCELED;
use pgrx::pg_sys::{self, Oid};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::tables::{self, TableLock};
use crate::pg::backend::Local;
use crate::pg::catalog;
use crate::pg::lifetime::PerClient;
use crate::pg::tree::{Tree, word};

/// A statement's user, its kind, and a hash of the client's message.
type Statement = (Oid, pg_sys::NodeTag, u64);

static RUNNING: PerClient<Option<Statement>> = PerClient::new(None);

/// This backend's last statement that failed with locks that it had missed, and the mode of each of its locks.
static FAILED: Local<Option<(Statement, FxHashMap<Oid, u32>)>> = Local::new(None);

/// Notes that a statement begins. Returns the locks of its last try, if that failed for having missed any.
pub fn of(tree: Tree) -> Vec<TableLock> {
    // SAFETY: plain globals. The client's message lasts until its statements have ended.
    let (user, message) = unsafe { (pg_sys::GetUserId(), word(pg_sys::debug_query_string)) };
    let statement = (user, tree.tag(), FxBuildHasher.hash_one(message));
    RUNNING.set(Some(statement));
    let Some((_, modes)) = FAILED.with(|it| it.take_if(|it| it.0 == statement)) else {
        return Vec::new();
    };
    let tables = catalog::lockable(modes.keys().copied());
    let mut locks: Vec<_> = tables.iter().map(|it| TableLock::on(it, modes[&it.0.oid])).collect();
    locks.sort_unstable_by_key(|it| it.key);
    locks
}

/// Runs `take`, which takes in the group the locks that the running statement has on this member.
pub fn while_taking<R>(locks: &[TableLock], take: impl FnOnce() -> R) -> R {
    if locks.iter().all(|&it| it.mode < pg_sys::ShareLock || tables::has(it)) {
        return take();
    }
    let modes = || locks.iter().map(|it| (it.table, it.mode)).collect();
    FAILED.set(RUNNING.get().map(|statement| (statement, modes())));
    let result = take();
    FAILED.set(None);
    result
}

/// Notes the strong locks of a canceled statement, since an applier may stop it before it asks the group
/// for them. It reads no catalog, and so can run while the error is reported.
pub fn on_uncaught_error(code: c_int) {
    let is_cancel = code == ERRCODE_QUERY_CANCELED as c_int;
    let Some(statement) = RUNNING.get().filter(|_| is_cancel) else { return };
    if FAILED.with(|it| it.as_ref().is_some_and(|it| it.0 == statement)) {
        return;
    }
    let held = tables::held_tables();
    let locked = catalog::locked_against_writers().into_iter().filter(|it| !held.contains(it));
    let modes = locked.filter_map(|it| Some((it, catalog::strongest_lock(it)?)));
    FAILED.set(Some((statement, modes.collect())));
}

pub fn end() {
    RUNNING.set(None);
}
