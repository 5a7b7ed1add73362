//! Writes the record of a batch into the WAL, where a point-in-time recovery looks for it.

use interlock_link::BATCH_RECORD_PREFIX;
use pgrx::{IntoDatum, pg_sys};

/// Writes a record as a logical message, unless it is empty. Recovery passes over such messages.
pub(super) fn write(record: &[u8]) {
    if !record.is_empty() {
        let [is_transactional, flushes] = [false.into_datum(); 2];
        let arguments =
            [is_transactional, BATCH_RECORD_PREFIX.into_datum(), record.into_datum(), flushes];
        // SAFETY: the arguments are of the types that it takes. Before version 17 it ignores the last.
        unsafe {
            pgrx::direct_function_call_as_datum(pg_sys::pg_logical_emit_message_bytea, &arguments)
        };
    }
}
