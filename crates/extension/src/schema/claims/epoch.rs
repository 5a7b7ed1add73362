//! The schema epoch, which a change moves if it could invalidate the rows in flight of any table.
//!
//! Such a change locks every table as it commits, so it waits for those who have written. One who has yet to
//! write is told at that statement.

use interlock_changes::keys;
use interlock_writeset::{Claim, Position};
use pgrx::pg_sys::{self, Oid};

use super::{Purpose, rekeying, subject_locks};
use crate::capture::transaction::{self, snapshot};
use crate::data::position;
use crate::pg::{catalog, isolation};

/// Beats every transaction that has begun by the commit.
pub fn move_on() {
    subject_locks::claim(&[(Position::FUTURE, Claim::exclusive(keys::SCHEMA_EPOCH))]);
}

/// Raises `40001` if the epoch has moved since the transaction began. It has just got a lock that the next
/// move would wait for.
pub fn check() {
    // SAFETY: a plain global. A transaction without a snapshot has not begun.
    if isolation::takes_write_locks() && unsafe { pg_sys::FirstSnapshotSet } {
        let began = snapshot::before_schema_change().unwrap_or_else(position::of_transaction);
        subject_locks::lose_to_any_rival(began, [Claim::shared(keys::SCHEMA_EPOCH)]);
    }
}

/// A transaction that has moved the epoch claims as a whole each table that it goes on to write, since it may
/// hash values otherwise than its rivals do. So it locks that table, and learns now whether it has lost.
pub fn before_write(table: Oid) {
    if transaction::is_job()
        && isolation::takes_write_locks()
        && transaction::overturns(keys::SCHEMA_EPOCH)
    {
        let mut tables = catalog::replicated(catalog::family(table));
        tables.retain(|it| !rekeying::has_locked_rows(it));
        rekeying::lock_rows(tables.iter(), Purpose::Guard);
        let claims: Vec<_> =
            tables.iter().flat_map(|it| super::against_row_claims(&it.name())).collect();
        if !claims.is_empty() && transaction::has_rival_after(position::of_transaction(), claims) {
            super::lose_to_schema_change();
        }
    }
}

pub fn before_commit() {
    if transaction::overturns(keys::SCHEMA_EPOCH) {
        let all = catalog::lockable(catalog::query_oids(c"SELECT oid FROM pg_class", &[]));
        let kinds = [pg_sys::RELKIND_SEQUENCE, pg_sys::RELKIND_VIEW];
        let all = all.iter().filter(|it| !kinds.iter().any(|&kind| it.is(kind)));
        rekeying::lock_rows(all, Purpose::Change);
    }
}
