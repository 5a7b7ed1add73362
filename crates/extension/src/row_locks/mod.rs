//! Locks a row in the group before the heap writes or locks it.
//!
//! [`heap`] is the way in, and `rows` works out what one operation needs. `../locks/README.md` explains the rules.

pub mod buffered;
pub mod heap;
mod keying;
pub mod local;
mod pages;
pub mod rerun;
mod rows;
mod twin_search;
mod upsert;

use pgrx::pg_sys::SubTransactionId;

use crate::locks;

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
    heap::roll_back_to(since);
    locks::refills::roll_back_to(since);
    pages::forget();
}
