//! Fails an optimistic query that gets a row's lock too late for its snapshot.
//!
//! The last holder may have sold through another connection, and then rolled back. No claim would tell.

use interlock_writeset::Position;
use pgrx::pg_sys;

use super::{Unused, held};
use crate::capture::transaction::{self, snapshot};
use crate::pg::backend::pointers;
use crate::pg::isolation;

/// `plan` has been run. Before that, [`held::last_release`] was `known`.
pub fn check(plan: &pg_sys::PlannedStmt, known: Position) {
    let released = held::last_release();
    // SAFETY: that is what the list holds. The other kinds of mark lock nothing.
    let locks_rows = || unsafe {
        pointers::<pg_sys::PlanRowMark>(plan.rowMarks)
            .any(|it| (*it).markType <= pg_sys::RowMarkType::ROW_MARK_KEYSHARE)
    };
    if released > known
        && isolation::is_optimistic()
        && locks_rows()
        && released > snapshot::position()
    {
        super::note_unheard(Unused::OfMessage);
        transaction::raise_missed_holder();
    }
}
