//! Writes the record of a batch into the WAL, where a point-in-time recovery looks for it.

use interlock_link::BATCH_RECORD_PREFIX;
use pgrx::{IntoDatum, pg_sys};

use crate::pg::error::refuse;
use crate::pg::settings::is_applier;

/// The two forms of `pg_logical_emit_message`. Their names in `fmgroids.h` differ between versions.
const EMIT_MESSAGE_OIDS: [u32; 2] = [3577, 3578];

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

/// Refuses `pg_logical_emit_message`, by which any role could forge a record. A restore would apply
/// that as a superuser.
pub fn before_function(function: pg_sys::Oid) {
    if EMIT_MESSAGE_OIDS.contains(&function.to_u32()) && !is_applier() {
        refuse("cannot emit a logical decoding message", "Use NOTIFY, or insert into a table.");
    }
}
