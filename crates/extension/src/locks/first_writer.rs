//! Tells the second writer of a row at its statement that it has lost.
//!
//! The rows that a transaction writes are certified from its [start]. So that its `COMMIT` need not be
//! the one to fail, each statement asks the member's certifier the same question, once it has its locks.

use std::rc::Rc;

use interlock_link::SECOND_WRITER_HINT;
use interlock_writeset::{Claim, Position};
use pgrx::PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
use pgrx::pg_sys::panic::ErrorReport;
use pgrx::pg_sys::{self, SubTransactionId, TransactionId};

use super::{Unused, held};
use crate::capture::transaction::{self, start};
use crate::data::table::Table;
use crate::pg::backend::Local;
use crate::pg::error::raise;
use crate::pg::isolation;

/// Claims that are checked by one question to the member.
const BATCH_CLAIMS_MAX: usize = 4096;

/// Claims of the running statement on one table, which have yet to be checked.
struct Batch {
    table: Rc<Table>,
    subtransaction: SubTransactionId,
    since: Position,
    claims: Vec<Claim>,
    /// One is on a new primary key, which a rival may have removed under a key that it no longer has.
    is_in_doubt: bool,
}

static UNCHECKED: Local<Option<Batch>> = Local::new(None);

/// Raises `40001` if `writer` committed its version of a row after the start.
pub fn check_writer(table: &Table, writer: TransactionId) {
    if start::is_before(writer) {
        lose(table);
    }
}

/// Has these claims checked from the start, by the end of the statement at the latest.
pub fn check_later(table: &Rc<Table>, claims: impl Iterator<Item = Claim>) {
    check_later_from(start::position(), table, claims);
}

/// Like [`check_later`], for claims that have their locks, each from a position of its own.
pub fn check_granted(table: &Rc<Table>, mut claims: Vec<(Position, Claim)>) {
    crate::capture::transaction::audit::note_check(claims.iter().map(|it| it.1));
    claims.retain(|&(since, _)| since < held::last_conflict());
    claims.sort_unstable();
    for run in claims.chunk_by(|one, other| one.0 == other.0) {
        check_later_from(run[0].0, table, run.iter().map(|it| it.1));
    }
}

fn check_later_from(since: Position, table: &Rc<Table>, claims: impl Iterator<Item = Claim>) {
    // SAFETY: a transaction is running.
    let subtransaction = unsafe { pg_sys::GetCurrentSubTransactionId() };
    let is_closed = |it: &Batch| {
        it.table.key != table.key
            || it.subtransaction != subtransaction
            || it.since != since
            || it.claims.len() >= BATCH_CLAIMS_MAX
    };
    if UNCHECKED.with(|it| it.as_ref().is_some_and(is_closed)) {
        check();
    }
    let new = || Batch {
        table: table.clone(),
        subtransaction,
        since,
        claims: Vec::new(),
        is_in_doubt: false,
    };
    let claims: Vec<_> = claims.collect();
    UNCHECKED.with(|it| it.get_or_insert_with(new).claims.extend(claims));
}

/// Has the statement fail at its next [`check`], since a rival may have removed its new primary key under another key.
pub fn doubt_new_key(table: &Rc<Table>) {
    check_later(table, std::iter::empty());
    UNCHECKED.with(|it| it.iter_mut().for_each(|batch| batch.is_in_doubt = true));
}

/// Raises `40001` if any claim that is still to be checked would lose.
pub fn check() {
    let Some(Batch { table, since, claims, is_in_doubt, .. }) = UNCHECKED.with(Option::take) else {
        return;
    };
    if is_in_doubt {
        lose_because(format!(
            "Since this transaction began, rows of table \"{}\" were deleted, and then its name or \
             its primary key was changed.",
            table.name
        ));
    }
    // Nobody hears of a follower before its verdict.
    if !claims.is_empty()
        && !crate::capture::convoy::is_following()
        && let Some(key) = transaction::known_rival(since, table.key, claims)
    {
        super::report_contention(|| key);
        lose(&table);
    }
}

fn lose(table: &Table) -> ! {
    lose_because(format!(
        "Another transaction has committed the same row of table \"{}\" since this one began.",
        table.name
    ))
}

pub fn lose_because(detail: String) -> ! {
    let hint =
        if isolation::first_writer_wins() { SECOND_WRITER_HINT } else { "Retry the transaction." };
    lose_with_hint(detail, hint)
}

pub(super) fn lose_with_hint(detail: String, hint: &str) -> ! {
    super::note_unheard(Unused::Last);
    let message = "could not serialize access due to concurrent update";
    let report = ErrorReport::new(ERRCODE_T_R_SERIALIZATION_FAILURE, message, "interlock");
    raise(report.set_detail(detail).set_hint(hint))
}

/// Forgets the claims of a statement that has failed with this subtransaction, or with the transaction if it is 0.
pub fn roll_back_to(subtransaction: SubTransactionId) {
    UNCHECKED.with(|it| it.take_if(|it| it.subtransaction >= subtransaction));
}
