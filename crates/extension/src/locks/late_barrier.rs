//! The read barriers that are put off until a constraint needs them.
//!
//! The lock on a primary key brings the commit that gave that value up. Those on other constrained
//! values need not, since that commit has not claimed them.

use pgrx::pg_sys::{ItemPointerData, Relation};

use crate::data::table::{Table, Version, place_of};
use crate::pg::lifetime::PerClient;

/// A trigger's `INSERT` has begun without its barrier.
static IS_OWED: PerClient<bool> = PerClient::new(false);

/// A value of an exclusion constraint has been locked, and its check has yet to find another's row.
static IS_EXCLUSION_IN_DOUBT: PerClient<bool> = PerClient::new(false);

pub fn is_owed() -> bool {
    IS_OWED.get()
}

pub fn set_owed(is_owed: bool) {
    IS_OWED.set(is_owed);
}

pub fn before_insert(table: &Table) {
    let mut indexes = table.indexes.iter().enumerate();
    if is_owed() && indexes.any(|(at, it)| it.constraint.is_some() && table.row_index() != Some(at))
    {
        super::patience::synchronize();
        set_owed(false);
    }
}

/// A write has been granted its new values. If a row had one that `is_taken`, that row may be gone elsewhere.
pub fn after_grant(table: &Table, is_taken: bool) {
    if is_taken {
        super::patience::synchronize();
    } else if table.indexes.iter().any(|it| it.excludes()) {
        IS_EXCLUSION_IN_DOUBT.set(true);
    }
}

/// A constraint's check has found the version at `tid`. Returns whether it must look again.
///
/// # Safety
/// `relation` is open, and the caller has that version's page pinned and not locked.
pub unsafe fn before_clash(relation: Relation, tid: ItemPointerData) -> bool {
    if !IS_EXCLUSION_IN_DOUBT.get() {
        return false;
    }
    // SAFETY: as the caller promises.
    let version = unsafe { Version::pin(relation, place_of(tid)) };
    let is_anothers = !version.is_own();
    version.release();
    if is_anothers {
        super::patience::synchronize();
        IS_EXCLUSION_IN_DOUBT.set(false);
    }
    is_anothers
}

/// The transaction has ended.
pub fn end() {
    IS_EXCLUSION_IN_DOUBT.set(false);
}
