//! Locks a row in the group before the heap writes or locks it.
//!
//! [`heap`] is the way in, and `rows` works out what one operation needs. `../locks/README.md` explains the rules.

pub mod ahead;
pub mod buffered;
pub mod heap;
pub mod local;
pub mod rerun;
mod rows;
mod twin_search;
mod upsert;
mod value_locks;
mod versions;

use indexmap::IndexSet;
use interlock_link::{BATCH_ROWS_MIN, LOCKS_PER_REQUEST_MAX, LockMode, Report};
use pgrx::pg_sys::SubTransactionId;

use crate::locks::{self, held};
use crate::pg::link;

/// Tells the gateway the rows of a batch that is being rolled back, if one request can reserve them for its next try.
pub fn report_batch() {
    // Each row may bring a few locks on its unique values.
    if !locks::has_any() || held::count() > 8 * LOCKS_PER_REQUEST_MAX {
        return;
    }
    let locks = held::all().into_iter().chain(ahead::foreseen());
    let written = locks.filter(|it| matches!(it.mode, LockMode::WriteNoKey | LockMode::WriteKey));
    let rows: IndexSet<_> = written.map(|it| it.key).collect();
    // A reader that is full may have more to come.
    if (BATCH_ROWS_MIN..LOCKS_PER_REQUEST_MAX - 1).contains(&rows.len()) {
        link::tell_gateway(&Report::BatchRows(rows.into_iter().collect()));
    }
}

/// Forgets the operations under way since this subtransaction began, and releases all locks taken since.
pub fn roll_back_to(subtransaction: SubTransactionId) {
    forget_operations(subtransaction);
    locks::roll_back_to(subtransaction);
}

/// Releases all locks of the transaction, which has ended in this backend.
pub fn end() {
    forget_operations(0);
    locks::end();
    rows::end();
    twin_search::end();
    rerun::end_transaction();
}

fn forget_operations(since: SubTransactionId) {
    heap::forget_speculation();
    ahead::roll_back_to(since);
}
