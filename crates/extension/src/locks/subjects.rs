//! Takes the group's locks on parts of the schema. `../schema/claims/subject_locks.rs` says which.

use std::time::Duration;

use interlock_link::{LOCKS_PER_REQUEST_MAX, Lock, LockRefusal, LockScope, WaitPolicy};

use super::held;
use crate::capture::transaction;
use crate::data::position;
use crate::pg::{commit_timer, deputy};

/// Why [`acquire`] did not get its locks.
pub enum GaveUp {
    Deadlock,
    OutOfPatience,
}

/// Takes locks, unless that takes longer than `patience` or would deadlock. What their earlier holders have
/// committed is then visible, and announced to the caches.
pub fn acquire(locks: Vec<Lock>, patience: Option<Duration>) -> Result<(), GaveUp> {
    let timeout = super::timeout().filter(|&it| patience.is_none_or(|patience| it <= patience));
    match request(locks, timeout.or(patience)) {
        Ok(_) => Ok(()),
        Err(LockRefusal::Deadlock(_)) => Err(GaveUp::Deadlock),
        Err(LockRefusal::TimedOut) if timeout.is_none() => Err(GaveUp::OutOfPatience),
        Err(refusal) => super::raise_refusal(refusal),
    }
}

/// Like [`acquire`], for locks whose holders are committing. `lock_timeout` does not count.
pub fn acquire_at_commit(locks: Vec<Lock>) {
    match request(locks, None) {
        // Its claims will decide.
        Ok(_) | Err(LockRefusal::Deadlock(_)) => {}
        Err(refusal) => super::raise_refusal(refusal),
    }
}

/// Waits until locks could be granted, and keeps none. Returns whether it had to wait.
pub fn await_free(locks: Vec<Lock>) -> bool {
    let mark = held::mark();
    let has_waited = request(locks, super::timeout()).unwrap_or_else(|it| super::raise_refusal(it));
    held::release_since(mark);
    has_waited
}

/// Lets a timeout end a wait, or the leaving of a migration's client. Neither fails the `COMMIT` of a sale.
fn heed_client<R>(wait: impl FnOnce() -> R) -> R {
    // SAFETY: it only reads the transaction's state.
    match (transaction::is_job(), unsafe { pgrx::pg_sys::IsTransactionBlock() }) {
        (true, _) => super::while_awaiting_table(|| commit_timer::limit(wait)),
        (false, false) => commit_timer::limit(wait),
        (false, true) => wait(),
    }
}

/// Returns whether it had to wait.
fn request(mut locks: Vec<Lock>, timeout: Option<Duration>) -> Result<bool, LockRefusal> {
    locks.retain(|&it| !held::covers(it) && !deputy::rehearses());
    locks.sort_unstable_by_key(|it| (it.key, it.mode));
    locks.dedup();
    let mut has_waited = false;
    for locks in locks.chunks(LOCKS_PER_REQUEST_MAX) {
        let ask =
            |policy, timeout| super::try_request(locks, LockScope::Transaction, policy, timeout);
        // A slow manager is no holder, so the first try has no timeout.
        let answer = match ask(WaitPolicy::AllOrNone, None) {
            Ok((_, grant)) if grant.granted.is_empty() => {
                has_waited = true;
                heed_client(|| ask(WaitPolicy::Block, timeout))
            }
            answer => answer,
        };
        let (number, grant) = answer?;
        super::note_grant(locks, number, &grant);
        held::add(locks, &grant);
        position::wait_until_announced(position::visible());
    }
    Ok(has_waited)
}
