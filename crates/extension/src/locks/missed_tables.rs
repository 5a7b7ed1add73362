//! Remembers the locks that a schema change took without having guessed them, for its next try.
//!
//! It has such a table on its own member while it waits for the writers on the others. If one of those
//! commits, the applier rolls it back. So on a busy table it gets through only by asking beforehand.

use std::hash::BuildHasher;

use pgrx::pg_sys::{self, Oid};
use rustc_hash::FxBuildHasher;

use super::tables::{self, TableLock};
use crate::pg::backend::Local;
use crate::pg::catalog::Class;
use crate::pg::tree::{Tree, word};

/// A statement's user, its kind, and a hash of the client's message.
type Statement = (Oid, pg_sys::NodeTag, u64);

static RUNNING: Local<Option<Statement>> = Local::new(None);

/// This backend's last statement that failed while it took locks that it had missed, with all of its locks.
static FAILED: Local<Option<(Statement, Vec<TableLock>)>> = Local::new(None);

/// Notes that a statement begins. Returns the locks of its last try, if that failed for having missed any.
pub fn of(tree: Tree) -> Vec<TableLock> {
    // SAFETY: plain globals. The client's message lasts until its statements have ended.
    let (user, message) = unsafe { (pg_sys::GetUserId(), word(pg_sys::debug_query_string)) };
    let statement = (user, tree.tag(), FxBuildHasher.hash_one(message));
    RUNNING.set(Some(statement));
    let failed = FAILED.with(|it| it.take_if(|it| it.0 == statement));
    let as_of_now = |it: TableLock| Some(TableLock::on(&Class::of(it.table)?, it.mode));
    failed.into_iter().flat_map(|it| it.1).filter_map(as_of_now).collect()
}

/// Runs `take`, which takes in the group the locks that the running statement has on this member.
pub fn while_taking<R>(locks: &[TableLock], take: impl FnOnce() -> R) -> R {
    if locks.iter().all(|&it| it.mode < pg_sys::ShareLock || tables::has(it)) {
        return take();
    }
    FAILED.set(RUNNING.get().map(|statement| (statement, locks.to_vec())));
    let result = take();
    FAILED.set(None);
    result
}

pub fn end() {
    RUNNING.set(None);
}
