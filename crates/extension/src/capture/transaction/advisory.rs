//! The claims of advisory locks.
//!
//! Under snapshot isolation a transaction may get such a lock after it has taken its snapshot, and
//! so miss what the last holder committed. It then fails with `40001` before it can act on what it
//! read.

use std::collections::BTreeSet;

use interlock_changes::keys;
use interlock_link::LockScope;
use interlock_link::{BackendReply, BackendRpc};
use interlock_writeset::{Claim, Position, Verdict, WriteSet, codec};
use pgrx::PgSqlErrorCode;
use pgrx::pg_sys::panic::ErrorReport;

use super::{guard, materialize_unchecked, snapshot, with};
use crate::capture::lock_client;
use crate::pg::error::raise;
use crate::pg::{isolation, link};

/// Advisory locks that a transaction claims one by one. With more it claims them all at once, and
/// so conflicts with every writer that holds any.
const LOCK_CLAIMS_MAX: usize = 16 << 10;

/// What the transaction knows of its advisory locks. No rollback to a savepoint changes it.
#[derive(Default)]
pub(super) struct AdvisoryClaims {
    /// Every advisory lock that it has held.
    held: BTreeSet<Claim>,
    /// Locks that it has taken for the session, and whose last holder its snapshot may miss.
    unchecked: Vec<Claim>,
    /// Those that another session released after the snapshot.
    late: BTreeSet<Claim>,
}

/// Claims an advisory lock from the snapshot, if the transaction turns out to write.
///
/// What it read under the lock may be older than the last holder's commit. Neither an unlock nor a
/// rollback to a savepoint takes back what it has learned, so the claim outlasts both.
pub fn claim_lock(claim: Claim) {
    with(|it| {
        let is_full = it.advisory.held.len() >= LOCK_CLAIMS_MAX;
        it.advisory.held.insert(Claim::shared(keys::ADVISORY));
        it.advisory.held.insert(if is_full { Claim::exclusive(keys::ADVISORY) } else { claim });
    });
}

/// Moves the snapshot past the earlier holders of an advisory lock that has been granted, or else
/// notes that it may miss their commits. Those are visible on this member by now. `released_at`
/// covers what they may have committed through other connections, with no claim on the lock.
pub fn lock_granted(claim: Claim, scope: LockScope, released_at: Position) {
    if !isolation::is_read_committed() && !snapshot::advance() {
        let is_late = snapshot::position() < released_at;
        with(|it| {
            it.advisory.unchecked.extend((scope == LockScope::Session).then_some(claim));
            it.advisory.late.extend(is_late.then_some(claim));
        });
    }
}

/// Whether the transaction has taken an advisory lock, or holds one that its session took earlier.
pub fn has_held_advisory_lock() -> bool {
    with(|it| !it.advisory.held.is_empty()) || lock_client::has_session_locks()
}

/// Raises `40001` if the snapshot misses the last holder of a session's lock. A statement is about
/// to use a table.
///
/// The commit would be too late to tell: this transaction may only read, or roll back, and a later
/// one may write on the strength of what it saw.
pub fn before_use_of_table() {
    check_locks(with(|it| it.advisory.unchecked.clone()));
}

/// Raises `40001` if the snapshot misses the last holder of any of its locks. The transaction is
/// about to do something that takes effect at once, whether it commits or not.
pub fn before_immediate_effect() {
    if isolation::is_read_committed() {
        return;
    }
    // Rows have their claims only once they are materialized.
    if guard::outstanding().is_empty() {
        materialize_unchecked();
    }
    check_locks(with(|it| it.advisory.held.iter().chain(&it.claims).copied().collect()));
}

/// Raises `40001` if the snapshot is older than the last release of any of its advisory locks. The
/// transaction is about to be handed off.
pub fn check_late_locks() {
    if with(|it| !it.advisory.late.is_empty()) {
        lock_client::note_late();
        raise_missed_holder();
    }
}

/// Adds the claims on its advisory locks to the write set.
pub fn claim_advisory_locks() {
    for lock in with(|it| std::mem::take(&mut it.advisory.held)) {
        if isolation::is_read_committed() {
            // Its statements saw the earlier holders' commits, and a lost lock fails it anyway.
            super::claim_from(Position::FUTURE_RESERVED, lock, "pg_locks");
        } else {
            super::claim(lock, "pg_locks");
        }
    }
}

/// Asks the certifier whether any of these keys has been claimed since the snapshot.
fn check_locks(checks: Vec<Claim>) {
    if checks.is_empty() {
        return;
    }
    if with(|it| checks.iter().any(|claim| it.advisory.late.contains(claim))) {
        raise_missed_holder();
    }
    let set = WriteSet { snapshot: snapshot::position(), checks, ..WriteSet::default() };
    if !matches!(
        link::call(&BackendRpc::Commit(&codec::encode(&set))),
        BackendReply::Verdict(Verdict::Commit)
    ) {
        raise_missed_holder();
    }
    with(|it| it.advisory.unchecked.clear());
}

fn raise_missed_holder() -> ! {
    let code = PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
    let message = "could not serialize access due to concurrent update";
    let detail = "Another session held one of its locks after this transaction began.";
    let hint = "Retry the transaction, or take the lock before it uses any table.";
    raise(ErrorReport::new(code, message, "interlock").set_detail(detail).set_hint(hint))
}
