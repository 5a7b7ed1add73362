//! Turns an error that comes of a rival's migration into `40001`.
//!
//! A migration tool first inserts the migration's number, and PostgreSQL has its rivals wait there.
//! Here a rival goes on, and would lose at its commit. But the catalogs have no snapshot, so its next
//! statement may find the migration done, and fail with an error that nobody retries.

use std::ffi::c_int;

use pgrx::{PgSqlErrorCode, pg_sys};

use super::snapshot;
use crate::error::sqlstate;
use crate::settings::is_client;
use crate::{compat, isolation, last_change};

/// The classes of errors that say that the schema is not what a statement expects.
const OF_SCHEMA: [&str; 5] = ["0A000", "2B000", "3F000", "42000", "55000"];

/// An error is ending the client's statement. Its message stays, since it may well be true.
pub fn on_uncaught_error(error: &mut pg_sys::ErrorData) {
    let class: c_int = error.sqlerrcode & 0xfff;
    if OF_SCHEMA.map(sqlstate).contains(&class) && has_inserted_beside_a_migration() {
        error.sqlerrcode = PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE as c_int;
        let hint = c"A schema change has committed since this transaction began. Retry it.";
        // SAFETY: the copy is made among the error's other texts, and freed with them.
        error.hint = unsafe { pg_sys::pstrdup(hint.as_ptr()) };
    }
}

/// Whether both the schema, and a table that the transaction has inserted into, have changed since its snapshot.
fn has_inserted_beside_a_migration() -> bool {
    // SAFETY: it only reads the transaction's state.
    if !is_client() || !unsafe { pg_sys::IsTransactionState() } || !isolation::holds() {
        return false;
    }
    let Some(seen) = snapshot::known_position() else { return false };
    let mut found = false;
    compat::written_tables(|table, counts| {
        found |= table.to_u32() >= pg_sys::FirstNormalObjectId
            && counts.inserted > 0
            && last_change::of_rows(table) > seen;
    });
    found && last_change::of_schema() > seen
}
