//! Has a commit wait out a fault of its member before its hand-off, if its client would take an error for success.
//!
//! Deferred checks and tables without a key need the group at that time. Lost locks are taken again as for a write set,
//! and on the same terms: see `crates/locks/README.md`.

use std::ffi::CStr;
use std::time::Duration;

use interlock_link::{Ask, COMMIT_PATIENCE, LockAnswer, LockAsk};
use interlock_writeset::{Position, WriteSet};
use pgrx::pg_sys;

use super::STATE;
use crate::capture::transaction::statement;
use crate::pg::backend::now;
use crate::pg::lifetime::PerClient;

#[derive(Clone, Copy, Default)]
struct Block {
    deadline: Option<Duration>,
    /// The last commit before it first lost its locks.
    stood_until: Option<Position>,
}

/// The running block, if it is such a client's.
static BLOCK: PerClient<Option<Block>> = PerClient::new(None);

pub fn begin_block(is_patient: bool) {
    BLOCK.set(is_patient.then(Block::default));
}

pub(super) fn end() {
    BLOCK.set(None);
}

pub(super) fn is_due() -> bool {
    // SAFETY: a plain global, which is null or the text of the client's message.
    let is_knexs = || unsafe {
        let text = pg_sys::debug_query_string;
        !text.is_null() && CStr::from_ptr(text) == c"COMMIT;"
    };
    BLOCK.get().is_some() && statement::is_at_commit() && is_knexs()
}

/// The member has refused something. Returns true once it is worth asking again, with all locks in place.
pub(super) fn outlast_fault() -> bool {
    let Some(mut block) = BLOCK.get().filter(|_| is_due()) else { return false };
    let deadline = *block.deadline.get_or_insert(now() + COMMIT_PATIENCE);
    let Some(patience) = deadline.checked_sub(now()) else { return false };
    BLOCK.set(Some(block));
    let held = super::held();
    // Unless this succeeds they stay lost, even if a trigger catches the error.
    let mut registration = STATE.with(|state| {
        // The lock that stands for its tables comes back under that number.
        state.first_requests.iter_mut().take(1).for_each(|(_, first)| *first = 0);
        state.registration.take()
    });
    // As that for a table, this wait must end if its client leaves.
    let ask = || super::try_ask(&LockAsk::Outlast { held, patience });
    let LockAnswer::Outlasted(retaken) = super::while_awaiting_table(ask) else {
        return false;
    };
    if let Some((new, stood_until)) = retaken {
        registration = Some(new);
        block.stood_until.get_or_insert(stood_until);
    }
    STATE.with(|state| state.registration = registration);
    BLOCK.set(Some(block));
    true
}

/// Passes a read barrier, which a commit may need.
pub fn synchronize() {
    crate::pg::link::ask_patiently(&Ask::Synchronize, outlast_fault);
}

/// Also brings the caches of the catalogs up to date, for a check of rights that no claim will stand behind.
pub fn synchronize_catalogs() {
    synchronize();
    // SAFETY: a transaction is running.
    unsafe { pgrx::pg_sys::AcceptInvalidationMessages() };
}

pub fn date_claims(set: &mut WriteSet) {
    if let Some(position) = BLOCK.get().and_then(|it| it.stood_until) {
        set.check_claims_from(position);
    }
}
