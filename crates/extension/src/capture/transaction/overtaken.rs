//! Turns an error that comes of a rival's migration into `40001`.
//!
//! A migration tool first inserts the migration's number, and PostgreSQL has its rivals wait there.
//! Here an optimistic rival goes on, and would lose at its commit. But the catalogs have no snapshot, so its next
//! statement may find the migration done, and fail with an error that nobody retries.

use std::ffi::{CStr, c_char, c_int};

use pgrx::PgSqlErrorCode;
use pgrx::pg_sys::{self, Oid, Relation};
use rustc_hash::{FxBuildHasher, FxHashSet};

use super::snapshot;
use crate::data::last_change;
use crate::data::table::Table;
use crate::pg::error::sqlstate;
use crate::pg::lifetime::PerTransaction;
use crate::pg::settings::is_client;
use crate::pg::{compat, isolation};

pub const SCHEMA_CONFLICT: &CStr = c"could not serialize access due to concurrent schema change";

/// The tables with a unique or exclusion constraint that the transaction has inserted into. In any
/// other, PostgreSQL has no rival wait either.
static KEYED: PerTransaction<FxHashSet<Oid>> =
    PerTransaction::cleared_by(FxHashSet::with_hasher(FxBuildHasher), FxHashSet::clear);

/// A client has inserted a row. The catalog cannot be read any more once an error is reported.
///
/// # Safety
/// `relation` is open and locked.
pub unsafe fn note_insert(relation: Relation) {
    // SAFETY: as the caller promises.
    let (oid, table) = unsafe { ((*relation).rd_id, Table::of(relation)) };
    if table.indexes.iter().any(|index| index.constraint.is_some()) {
        KEYED.with(|keyed| keyed.insert(oid));
    }
}

/// An error is ending the client's statement. It may well be true, so the detail tells it.
pub fn on_uncaught_error(error: &mut pg_sys::ErrorData) {
    let is_overtaken = is_of_schema(error.sqlerrcode) && has_inserted_beside_a_migration();
    if is_overtaken || has_met_rival_in_catalog(error) {
        recode_as_conflict(error);
    }
}

/// Blames an error that is being reported on a concurrent schema change.
pub fn recode_as_conflict(error: &mut pg_sys::ErrorData) {
    // SAFETY: an error's texts are null or terminated, and stay while it is reported.
    let [function, message, detail] = [error.funcname, error.message, error.detail]
        .map(|text| (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }.to_bytes()));
    // A `RAISE` is the program's own doing.
    if function == Some(b"exec_stmt_raise") {
        return;
    }
    let mut told = [b"The statement failed with: ", message.unwrap_or_default()].concat();
    if let Some(detail) = detail {
        told.extend([b"\n", detail].concat());
    }
    error.sqlerrcode = PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE as c_int;
    error.message = copy(SCHEMA_CONFLICT.to_bytes());
    error.detail = copy(&told);
    error.hint = copy(b"A schema change has committed since this transaction began. Retry it.");
}

/// Whether an error says that the schema is not what a statement expects. The rest of class 55 is
/// about locks, and about what the session itself has done.
fn is_of_schema(code: c_int) -> bool {
    let class = code & 0xfff;
    ["0A000", "2B000", "3F000", "42000"].map(sqlstate).contains(&class) || code == sqlstate("55000")
}

/// Whether the statement has waited for a rival's row in a catalog, after an insert at which it might
/// have waited instead. That rival's commit may be too recent to have been recorded.
fn has_met_rival_in_catalog(error: &pg_sys::ErrorData) -> bool {
    // SAFETY: an error's texts are null or terminated.
    let is_of_catalog = !error.schema_name.is_null()
        && unsafe { CStr::from_ptr(error.schema_name) } == c"pg_catalog";
    error.sqlerrcode == sqlstate("23505")
        && is_of_catalog
        && is_client()
        && !isolation::takes_write_locks()
        && KEYED.with(|it| !it.is_empty())
}

/// The copy is made among the error's other texts, and freed with them.
fn copy(text: &[u8]) -> *mut c_char {
    // SAFETY: it reads no more than that length.
    unsafe { pg_sys::pnstrdup(text.as_ptr().cast(), text.len()) }
}

/// Whether both the schema, and a table that the transaction has inserted a key into, have changed since its snapshot.
fn has_inserted_beside_a_migration() -> bool {
    // SAFETY: it only reads the transaction's state.
    if !is_client() || !unsafe { pg_sys::IsTransactionState() } || isolation::is_read_committed() {
        return false;
    }
    let Some(seen) = snapshot::known_position() else { return false };
    let mut found = false;
    compat::written_tables(|table, counts| {
        found |= counts.inserted > 0
            && KEYED.with(|keyed| keyed.contains(&table))
            && last_change::of_rows(table) > seen;
    });
    found && last_change::of_schema() > seen
}
