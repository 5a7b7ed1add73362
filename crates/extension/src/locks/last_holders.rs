//! Fails a transaction whose snapshot misses the commit of the last holder of one of its advisory locks.

use std::collections::BTreeSet;

use interlock_changes::keys;
use interlock_writeset::{Claim, Position};
use pgrx::pg_sys;

use crate::capture::transaction::{
    self, claims_from_snapshot, has_rival, known_rival, raise_missed_holder, snapshot, start,
};
use crate::pg::lifetime::PerTransaction;

/// Advisory locks that a transaction claims one by one. With more it claims them all at once, and
/// so conflicts with every writer that holds any.
const LOCK_CLAIMS_MAX: usize = 16 << 10;

/// Every advisory lock that the running transaction has held.
static CLAIMS: PerTransaction<BTreeSet<Claim>> = PerTransaction::new(BTreeSet::new());

/// Locks that it has taken, and whose last holder its snapshot may miss.
static UNCHECKED: PerTransaction<Vec<Claim>> = PerTransaction::new(Vec::new());

/// Those that another session released after the snapshot.
static LATE: PerTransaction<BTreeSet<Claim>> = PerTransaction::new(BTreeSet::new());

/// An advisory lock has been granted, and its earlier holders' commits are visible on this member.
/// The snapshot moves past them if it can. `released_at` covers what they may have committed
/// through other connections, with no claim on the lock.
pub fn lock_granted(claim: Claim, is_for_session: bool, released_at: Position) {
    start::move_to_present();
    if crate::pg::isolation::is_read_committed()
        || snapshot::advance()
        || snapshot::advance_in_first_statement()
    {
        return;
    }
    let is_late = snapshot::position() < released_at;
    if is_for_session {
        UNCHECKED.with(|all| all.push(claim));
        return LATE.with(|all| all.extend(is_late.then_some(claim)));
    }
    // SAFETY: a plain global. One that cannot write cannot lose at its commit either.
    let may_write = unsafe { !pg_sys::XactReadOnly };
    if is_late || may_write && known_rival(start::position(), keys::ADVISORY, vec![claim]).is_some()
    {
        crate::locks::note_unheard(crate::locks::Unused::Last);
        raise_missed_holder();
    }
}

/// Raises `40001` if the snapshot is older than the last release of any of its advisory locks. The
/// transaction is about to be handed off.
pub fn check_late_locks() {
    if LATE.with(|all| !all.is_empty()) {
        crate::locks::note_unheard(crate::locks::Unused::OfMessage);
        raise_missed_holder();
    }
}

/// Raises `40001` if the snapshot misses the last holder of one of its locks. A statement is about
/// to use a table.
///
/// The commit would be too late to tell: this transaction may only read, or roll back, and a later
/// one may write on the strength of what it saw.
pub fn before_use_of_table() {
    check_locks(UNCHECKED.with(|all| all.clone()));
}

/// Raises `40001` if the snapshot misses the last holder of an advisory lock, or of a row that has been cut.
pub fn check_all() {
    check_locks(CLAIMS.with(|all| all.iter().copied().chain(claims_from_snapshot()).collect()));
}

/// Whether it has held an advisory lock at any time, or holds one that its session took earlier.
pub fn has_held_advisory_lock() -> bool {
    CLAIMS.with(|all| !all.is_empty()) || crate::locks::advisory::any_for_session()
}

fn check_locks(checks: Vec<Claim>) {
    if checks.is_empty() {
        return;
    }
    if LATE.with(|late| checks.iter().any(|claim| late.contains(claim))) {
        raise_missed_holder();
    }
    if has_rival(checks) {
        raise_missed_holder();
    }
    UNCHECKED.with(Vec::clear);
}

/// Claims an advisory lock from the snapshot, if the transaction turns out to write.
///
/// What it read under the lock may be older than the last holder's commit. Neither an unlock nor a
/// rollback to a savepoint takes back what it has learned, so the claim outlasts both.
pub fn claim_lock(claim: Claim) {
    CLAIMS.with(|all| {
        let is_full = all.len() >= LOCK_CLAIMS_MAX;
        all.insert(Claim::shared(keys::ADVISORY));
        all.insert(if is_full { Claim::exclusive(keys::ADVISORY) } else { claim });
    });
}

/// Adds what [`claim_lock`] has noted to the write set, which is being handed off.
pub fn add_claims() {
    for lock in CLAIMS.with(std::mem::take) {
        if crate::pg::isolation::is_read_committed() {
            // Its statements saw the earlier holders' commits, and a lost lock fails it anyway.
            transaction::claim_from(Position::FUTURE, lock, "pg_locks");
        } else {
            transaction::claim(lock, "pg_locks");
        }
    }
}
