//! Rows on their way out of a client's transaction.

use pgrx::pg_sys;

/// Puts the capture trigger on a table, unless it has one or holds no replicated rows (it is
/// temporary, or partitioned, or a view). Appliers must do so too, for their own member's clients.
pub fn attach(_table: pg_sys::Oid) {}

/// Captures every row that a table or materialized view holds now as an insert. For one that this
/// transaction filled inside [`crate::transaction::uncaptured`]; push its creation first.
pub fn capture_all(_table: pg_sys::Oid) {}
