//! The write set of the running transaction. All but its name and fence follows savepoints.

pub mod hand_off;
pub mod statement;

use std::rc::Rc;

use interlock_changes::Change;
use interlock_writeset::{Claim, FenceId, Position, TransactionId};

use crate::backend::Local;

#[derive(Default)]
struct Transaction {
    changes: Vec<u8>,
    claims: Vec<Claim>,
    /// Runs of `claims`, each by its length and its table.
    tables: Vec<(u32, Rc<str>)>,
    late_claims: Vec<(Position, Claim, Rc<str>)>,
    alone: bool,
    name: Option<TransactionId>,
    fence: Option<FenceId>,
    savepoints: Vec<Savepoint>,
}

/// How far a [`Transaction`] had got.
struct Savepoint {
    changes: usize,
    claims: usize,
    tables: usize,
    late_claims: usize,
    alone: bool,
}

static CURRENT: Local<Option<Transaction>> = Local::new(None);
static CAPTURING: Local<bool> = Local::new(true);

fn with<R>(use_it: impl FnOnce(&mut Transaction) -> R) -> R {
    CURRENT.with(|current| use_it(current.get_or_insert_default()))
}

/// Adds a claim that is checked from the transaction's snapshot. `table` is for error messages.
pub fn claim(claim: Claim, table: &str) {
    with(|transaction| {
        transaction.claims.push(claim);
        transaction.tables.push((1, table.into()));
    });
}

/// Adds a claim that is checked only against commits that are not yet visible on this member.
pub fn claim_late(claim: Claim, table: &str) {
    let position = visible_position();
    with(|transaction| transaction.late_claims.push((position, claim, table.into())));
}

/// Adds a change after all rows written so far. If it alters the tables of those rows, they must
/// have been [`cut`] before it ran.
pub fn push(change: &Change) {
    cut();
    with(|transaction| change.write(&mut transaction.changes));
}

/// Turns the rows written so far into changes, as their tables stand now.
pub fn cut() {}

/// Cuts, then runs a statement that every member will run again. Whatever it writes or locks is
/// neither captured nor held against the transaction by the guard.
pub fn uncaptured<R>(run: impl FnOnce() -> R) -> R {
    cut();
    CAPTURING.during(false, run)
}

/// Has the write set applied with no other batch under way.
pub fn set_alone() {
    with(|transaction| transaction.alone = true);
}

pub fn name() -> Option<TransactionId> {
    with(|transaction| transaction.name)
}

/// A named transaction is always handed off, so that the group knows its outcome.
pub fn set_name(name: TransactionId) {
    with(|transaction| transaction.name = Some(name));
}

pub fn fence() -> Option<FenceId> {
    with(|transaction| transaction.fence)
}

pub fn set_fence(fence: FenceId) {
    with(|transaction| transaction.fence = Some(fence));
}

/// The newest position that this member has made visible.
pub fn visible_position() -> Position {
    Position(0)
}

pub fn savepoint() {
    with(|transaction| {
        let savepoint = Savepoint {
            changes: transaction.changes.len(),
            claims: transaction.claims.len(),
            tables: transaction.tables.len(),
            late_claims: transaction.late_claims.len(),
            alone: transaction.alone,
        };
        transaction.savepoints.push(savepoint);
    });
}

pub fn release_savepoint() {
    with(|transaction| transaction.savepoints.pop());
}

pub fn roll_back_to_savepoint() {
    with(|transaction| {
        let Some(savepoint) = transaction.savepoints.pop() else { return };
        transaction.changes.truncate(savepoint.changes);
        transaction.claims.truncate(savepoint.claims);
        transaction.tables.truncate(savepoint.tables);
        transaction.late_claims.truncate(savepoint.late_claims);
        transaction.alone = savepoint.alone;
    });
}

pub fn end() {
    CURRENT.set(None);
}
