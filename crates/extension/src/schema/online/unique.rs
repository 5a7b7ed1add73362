//! Takes a unique index from empty to valid, in the backend of the client that asked for it.

use std::panic::AssertUnwindSafe;

use interlock_changes::schema::{IndexStep, Schema};
use pgrx::pg_sys::panic::CaughtError;
use pgrx::pg_sys::{Oid, SysCacheIdentifier, TransactionId};
use pgrx::{PgSqlErrorCode, PgTryBuilder};

use super::{sort, steps};
use crate::data::table::stage::{self, Stage};
use crate::pg::catalog::{self, Class};
use crate::pg::subtransaction::Subtransaction;
use crate::schema::online::index;
use crate::schema::record::effects::watch;
use crate::schema::replay::resend;
use crate::write_set;

/// Makes an index valid that awaits the log, at whichever stage it was left.
pub fn complete(index: Oid) {
    let name = Class::of(index).map(|it| it.name());
    let definition = |it| catalog::query(c"SELECT coalesce(pg_get_indexdef($1[1]), '')", &[it]);
    let wanted = definition(index);
    // A change of a column's type builds it anew, and another session may finish it.
    let is_finished = || {
        let now = name.as_ref().and_then(catalog::find).filter(|&it| !Stage::of(it).awaits_log());
        now.filter(|&it| definition(it) == wanted)
            .and_then(stage::flags)
            .is_some_and(|it| it.indisvalid)
    };
    PgTryBuilder::new(|| take_steps(index))
        .catch_when(PgSqlErrorCode::ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE, |error| match error {
            // One of our own, which has left nothing of PostgreSQL's half done.
            CaughtError::ErrorReport(_) if is_finished() => {}
            error => error.rethrow(),
        })
        .execute();
}

fn take_steps(index: Oid) {
    let is_disabled = || stage::flags(index).is_some_and(|it| !it.indisready);
    if is_disabled() {
        steps::submit(index, IndexStep::Restart, || require(is_disabled()));
    }
    // This first look fails early, and shows whether the other members can compute the entries.
    resend::forget_folded(vec![index]);
    let effects = write_set::excused(|| watch(|| check_or_disable(index)));
    if effects.left_sandbox || effects.exposed_oid && index::is_unique(index) {
        return index::send_entries(index, || {
            sort::check_unique(index);
            let index = Class::of(index).unwrap_or_else(|| steps::interfered()).name();
            Some(Schema::Index { index, step: IndexStep::ValidateEmptied, nonce: 0 })
        });
    }
    steps::submit(index, IndexStep::Fill, || {
        require(Stage::of(index).awaits_log() && !is_disabled())
    });

    // Every member's index must stay complete from here until it is valid.
    let filled = version(index);
    let is_untouched = || require(Stage::of(index) == Stage::Filled && version(index) == filled);
    if index::is_unique(index) {
        steps::submit(index, IndexStep::Enforce, is_untouched);
        check_or_disable(index);
    }
    steps::submit(index, IndexStep::Validate, is_untouched);
}

fn require(is_as_expected: bool) {
    if !is_as_expected {
        steps::interfered();
    }
}

/// The transaction that last changed the index's flags.
fn version(index: Oid) -> Option<TransactionId> {
    // SAFETY: the row is pinned while it is read.
    catalog::with_row(SysCacheIdentifier::INDEXRELID, index, |row| unsafe {
        (*(*row).t_data).t_choice.t_heap.t_xmin
    })
}

/// Raises `23505` for a duplicate. The index is then left as PostgreSQL leaves it: invalid, and no
/// longer in the way of those who update the rows.
fn check_or_disable(index: Oid) {
    require(stage::flags(index).is_some());
    PgTryBuilder::new(AssertUnwindSafe(|| {
        let subtransaction = Subtransaction::begin();
        sort::check_unique(index);
        subtransaction.keep();
    }))
    .catch_when(PgSqlErrorCode::ERRCODE_UNIQUE_VIOLATION, |error| {
        steps::submit(index, IndexStep::Disable, || require(Stage::of(index).awaits_log()));
        error.rethrow()
    })
    .execute();
}
