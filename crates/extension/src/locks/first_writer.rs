//! Tells the second writer of a row at its statement that it has lost.
//!
//! The rows that a transaction writes are certified from its [start]. So that its `COMMIT` need not be
//! the one to fail, each statement asks the member's certifier the same question, once it has its locks.

use std::rc::Rc;

use indexmap::IndexMap;
use interlock_link::SECOND_WRITER_HINT;
use interlock_writeset::{Claim, Key, Position};
use pgrx::PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
use pgrx::pg_sys::panic::ErrorReport;
use pgrx::pg_sys::{self, SubTransactionId, TransactionId};
use rustc_hash::FxBuildHasher;

use super::{Unused, held};
use crate::capture::transaction::{self, start};
use crate::data::table::Table;
use crate::pg::backend::Local;
use crate::pg::error::raise;
use crate::pg::isolation;

/// Claims that wait to be checked. It takes one question to the member for each table and position among them.
const UNCHECKED_CLAIMS_MAX: usize = 4096;

/// Claims of the running statement which have yet to be checked.
#[derive(Default)]
struct Unchecked {
    subtransaction: SubTransactionId,
    /// One row may have claims from several positions, and the next may be in another partition.
    batches: IndexMap<(Key, Position), Batch, FxBuildHasher>,
    claim_count: usize,
    /// A table with a new primary key, which a rival may have removed under a key that it no longer has.
    in_doubt: Option<Rc<Table>>,
}

struct Batch {
    table: Rc<Table>,
    claims: Vec<Claim>,
}

static UNCHECKED: Local<Option<Unchecked>> = Local::new(None);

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
    let claims: Vec<_> = claims.collect();
    add(|it| {
        it.claim_count += claims.len();
        let new = || Batch { table: table.clone(), claims: Vec::new() };
        it.batches.entry((table.key, since)).or_insert_with(new).claims.extend(claims);
    });
}

/// Has the statement fail at its next [`check`], since a rival may have removed its new primary key under another key.
pub fn doubt_new_key(table: &Rc<Table>) {
    add(|it| it.in_doubt = Some(table.clone()));
}

fn add(change: impl FnOnce(&mut Unchecked)) {
    // SAFETY: a transaction is running.
    let subtransaction = unsafe { pg_sys::GetCurrentSubTransactionId() };
    let is_closed = |it: &Unchecked| {
        it.subtransaction != subtransaction || it.claim_count >= UNCHECKED_CLAIMS_MAX
    };
    if UNCHECKED.with(|it| it.as_ref().is_some_and(is_closed)) {
        check();
    }
    let new = || Unchecked { subtransaction, ..Unchecked::default() };
    UNCHECKED.with(|it| change(it.get_or_insert_with(new)));
}

/// Raises `40001` if any claim that is still to be checked would lose.
pub fn check() {
    let Some(Unchecked { batches, in_doubt, .. }) = UNCHECKED.with(Option::take) else { return };
    if let Some(table) = in_doubt {
        lose_because(format!(
            "Since this transaction began, rows of table \"{}\" were deleted, and then its name or \
             its primary key was changed.",
            table.name
        ));
    }
    for ((_, since), Batch { table, claims }) in batches {
        // Nobody hears of a follower before its verdict.
        if !claims.is_empty()
            && !crate::capture::convoy::is_following()
            && let Some(key) = transaction::known_rival(since, table.key, claims)
        {
            super::report_contention(|| key);
            lose(&table);
        }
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
