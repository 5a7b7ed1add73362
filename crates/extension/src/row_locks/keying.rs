//! Fails a writer whose claims may miss a rival, because the table's rows have got other keys since its start.

use std::rc::Rc;

use interlock_writeset::Position;
use pgrx::pg_sys::{self, Oid, Relation};

use crate::capture::transaction::{start, statement};
use crate::data::last_change;
use crate::data::table::{Change, Table};
use crate::locks::first_writer::{self, lose_because};
use crate::locks::tables;
use crate::pg::{catalog, compat, isolation};
use crate::schema::claims::has_stopped_writers_of;

/// The statement has brought in a primary key. Has it fail if claims cannot show that no rival has removed that.
pub fn note_new_key(table: &Rc<Table>) {
    let start = start::position();
    let is_hidden = |keying| last_change::of_removal_not_under(table.oid, keying) > start;
    let is_hidden_by_itself = has_stopped_writers_of(table.oid)
        && last_change::of_removal(table.oid) > start
        && is_rekeyed_by_itself(table);
    if is_hidden_by_itself
        || last_change::of_schema() > start && table.keying().is_some_and(is_hidden)
    {
        first_writer::doubt_new_key(table);
    }
}

/// Raises `40001` if the table's rows may have got other keys since the start, and only a claim under a former
/// key could tell of a rival. That is so if it has only locked its row, or if our own rewrite may have hidden it.
pub fn check_keying(table: &Table) {
    let has_locker = has_locker(table.oid);
    let has_rival = has_locker || last_change::of_rows(table.oid) > start::position();
    if has_locker && is_rekeyed_by_another(table)
        || has_rival && start::is_left_behind() && is_rekeyed_by_itself(table)
    {
        lose_to_keying(table);
    }
}

/// Like [`check_keying`], for a transaction with one snapshot. That has failed already if others have written the table.
///
/// # Safety
/// `relation` is an open, replicated table.
pub unsafe fn check_keying_of_snapshot(relation: Relation) {
    // SAFETY: as the caller promises.
    if has_locker(unsafe { (*relation).rd_id }) {
        // SAFETY: likewise.
        let table = unsafe { Table::of(relation) };
        if is_rekeyed_by_another(&table) || is_rekeyed_by_itself(&table) {
            lose_to_keying(&table);
        }
    }
}

/// A deferred trigger that takes locks loses to nobody who has only locked its row, since it would fail the `COMMIT`.
fn has_locker(table: Oid) -> bool {
    last_change::of_locker(table) > start::position()
        && !(statement::is_at_commit() && isolation::takes_write_locks())
}

fn lose_to_keying(table: &Table) -> ! {
    lose_because(format!(
        "Since this transaction began, the name or the key of table \"{}\" may have changed.",
        table.name
    ))
}

fn is_rekeyed_by_another(table: &Table) -> bool {
    let is_recent = |change: fn(Oid) -> Position| change(table.oid) > start::position();
    let change = || Change {
        is_author: start::is_before,
        is_exclusive: is_recent(last_change::of_definition),
        may_redefine_types: is_recent(last_change::of_meaning),
    };
    // Without a primary key, a unique index that is gone has left no trace.
    table.row_index().is_none() && is_recent(last_change::of_indexes)
        || is_recent(last_change::of_lock) && change().may_rekey(table)
}

fn is_rekeyed_by_itself(table: &Table) -> bool {
    let change = Change {
        // SAFETY: it only compares ids.
        is_author: |it| unsafe { pg_sys::TransactionIdIsCurrentTransactionId(it) },
        is_exclusive: catalog::holds_lock(table.oid, pg_sys::AccessExclusiveLock),
        may_redefine_types: tables::has_every_row(table.key),
    };
    change.may_rekey(table)
        && !compat::is_created_by_this_transaction(&catalog::open(table.oid, pg_sys::NoLock))
}
