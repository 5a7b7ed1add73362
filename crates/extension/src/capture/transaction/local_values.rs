//! Keeps this member's transaction ids, snapshots and WAL positions out of replicated data.
//!
//! Stored, they would not rise from member to member, nor say which rows a reader has yet to see. A value
//! can travel through variables and through the client, so no expression is followed: a transaction may
//! read one or write, and is refused at whichever comes second.

use crate::pg::error::refuse;
use crate::pg::lifetime::PerTransaction;

/// The last function that gave this transaction such a value.
static SOURCE: PerTransaction<Option<&'static str>> = PerTransaction::new(None);
static HAS_WRITTEN: PerTransaction<bool> = PerTransaction::new(false);

/// The transaction is about to get such a value from this function.
pub fn before_read(function: &'static str) {
    if HAS_WRITTEN.get() {
        refuse_to_mix(function);
    }
    SOURCE.set(Some(function));
}

/// The transaction is about to change something that is replicated.
pub fn before_write() {
    if let Some(function) = SOURCE.get() {
        refuse_to_mix(function);
    }
    HAS_WRITTEN.set(true);
}

fn refuse_to_mix(function: &str) -> ! {
    refuse(
        format!(
            "cannot use {function}() in a transaction that writes, since it differs between members"
        ),
        "Name a transaction with interlock.transaction_id(). \
         Read an outbox by deleting or marking its rows, with FOR UPDATE SKIP LOCKED.",
    )
}
