//! Locks a row in the group before the heap writes or locks it.
//!
//! [`heap`] is the way in, and `rows` works out what one operation needs. `../locks/README.md` explains the rules.

pub mod buffered;
pub mod heap;
mod keying;
pub mod local;
pub mod read_ahead;
pub mod rerun;
mod rows;
mod twin_search;
mod upsert;

use indexmap::IndexSet;
use interlock_link::{BATCH_ROWS_MIN, Report};
use pgrx::pg_sys::SubTransactionId;

use crate::capture::transaction::abandoned;
use crate::locks::{self, held, spare};
use crate::pg::link;
use crate::pg::settings::threshold;

/// Tells the gateway the rows of a batch that is being rolled back, so that its next try can have them from its start.
/// One that is large enough to lock all rows of its table wants more than it knows.
pub fn report_batch() {
    if !abandoned::may_be_batch() || held::count() > threshold(rows::LOCKS_MAX) {
        return;
    }
    let locks = held::all().into_iter().chain(read_ahead::foreseen());
    let rows: IndexSet<_> = locks.filter(spare::is_for_write).map(|it| it.key).collect();
    if (BATCH_ROWS_MIN..threshold(rows::BULK_ROWS_MIN)).contains(&rows.len()) {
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
    heap::roll_back_to(since);
    locks::refills::roll_back_to(since);
    read_ahead::roll_back_to(since);
}
