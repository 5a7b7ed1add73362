//! Takes the group's locks on rows before the heap locks them, and makes READ COMMITTED work on
//! top of that. See `README.md`. The locks themselves are asked for by [`lock_client`].

pub mod barrier;
mod bulk;
pub mod heap;
mod local;
mod needs;
pub mod read_ahead;
pub mod rerun;
mod rows;
pub mod select_ahead;
mod twins;
mod upsert;

use pgrx::pg_sys;

use crate::capture::lock_client;

/// Releases the locks that were taken since this subtransaction began, and forgets its operations.
pub fn roll_back_to(subtransaction: pg_sys::SubTransactionId) {
    heap::forget_speculation();
    read_ahead::roll_back_to(subtransaction);
    select_ahead::roll_back_to(subtransaction);
    rows::set_next_mark(None);
    lock_client::roll_back_to(subtransaction);
}

/// Releases the locks of a transaction that has ended in this backend, and forgets it.
pub fn end() {
    roll_back_to(0);
    rows::end();
    twins::end();
    rerun::end_transaction();
    lock_client::end();
}
