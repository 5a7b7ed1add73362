//! The end of a client's transaction: its write set goes to the member, and it rolls back.

use interlock_link::{HAND_OFF_SQLSTATE, HandOff, Report, Resume, Session, Waiter};
use interlock_writeset::{JobSpec, codec};
use pgrx::pg_sys;

use crate::capture::convoy;
use crate::capture::transaction;
use crate::capture::transaction::guard::{self, Occasion};
use crate::capture::transaction::seal::{self, Sealed};
use crate::capture::transaction::statement::{self, IN_UTILITY, LAST};
use crate::data::position;
use crate::locks::{self, last_holders, owed, patience, undecided, unlocked};
use crate::pg::error::{self, refuse};
use crate::schema::claims::{named_tables, outdated_plans, renames, table_locks};
use crate::write_set;

/// Whether the transaction that is about to commit must be certified. Refuses it if it can be
/// neither certified nor committed here.
pub fn is_needed() -> bool {
    // SAFETY: a transaction is running. Without an id it has written nothing.
    let has_written = unsafe { pg_sys::GetTopTransactionIdIfAny() } != pg_sys::InvalidTransactionId;
    if has_written {
        guard::check(Occasion::of_clients_commit());
    }
    let is_needed = transaction::has_changes() || transaction::name().is_some();
    if has_written && !is_needed {
        guard::check_local_commit();
    }
    if is_needed {
        crate::pg::link::require_gateway();
    }
    if is_needed && IN_UTILITY.get() && !statement::is_in_procedure() {
        refuse(
            "cannot commit replicated changes from within a maintenance command",
            "Make those changes in a transaction of their own.",
        );
    }
    is_needed
}

pub fn refuse_to_prepare() -> ! {
    refuse(
        "cannot prepare a transaction in a group",
        "Use COMMIT, which is atomic across all members.",
    )
}

/// A trial repeats statements that have each kept within `statement_timeout` here. So it gets that
/// on top of what they took, as far as pacing can stretch it. Rows alone need no limit: they always end.
/// Without that timeout it gets `interlock.trial_patience`, and that again for each [`PATIENCE_STEP_MS`].
fn trial_timeout_ms() -> Option<u64> {
    const STRETCH_MAX: u64 = 16;
    // SAFETY: a plain global, and a transaction is running.
    let (timeout_ms, took_us) = unsafe {
        let took_us = pg_sys::GetCurrentTimestamp() - pg_sys::GetCurrentTransactionStartTimestamp();
        (pg_sys::StatementTimeout as u64, took_us.max(0) as u64)
    };
    let (took_ms, patience_ms) =
        (took_us / 1000, crate::pg::settings::TRIAL_PATIENCE_MS.get() as u64);
    let limit_ms = match (timeout_ms, patience_ms) {
        (0, 0) => None,
        (0, _) => Some(patience_ms + patience_ms.saturating_mul(took_ms) / PATIENCE_STEP_MS),
        _ => Some(timeout_ms + STRETCH_MAX * took_ms),
    };
    limit_ms.filter(|_| transaction::is_job())
}

/// By default that makes 240 times what the transaction took, which is far more than pacing and a
/// slower machine need together.
const PATIENCE_STEP_MS: u64 = 250;

/// Turns the transaction into the report that hands it off.
pub fn encode(session: Option<Session>, waiter: Option<Waiter>) -> Vec<u8> {
    last_holders::check_late_locks();
    // A procedure commits in the middle of its statement.
    owed::settle();
    crate::sequences::batches::before_hand_off();
    crate::schema::before_hand_off();
    let snapshot = position::of_transaction();
    // Names in the write set must be no older than that position.
    // SAFETY: a transaction is running.
    unsafe { pg_sys::AcceptInvalidationMessages() };
    write_set::encode_events();
    transaction::audit::at_hand_off(locks::held::dates, locks::tables::has_every_row);
    let snapshot = seal::no_later_than_cuts(snapshot);
    renames::check();
    outdated_plans::claim();
    named_tables::claim();
    table_locks::claim_used();
    let draws_from = seal::late_claim_count();
    crate::sequences::claim_draws();
    let draws = draws_from..seal::late_claim_count();
    last_holders::add_claims();
    convoy::refuse_job();
    // Even a job that is merely large may wait, with its locks, for another that waits for readers.
    let job = seal::take_job_spec();
    let job = job.map(|spec| JobSpec { running: locks::begin_wait_for_workers(), ..spec });
    let trial_timeout_ms = trial_timeout_ms();
    let (is_job, locks) = (job.is_some(), locks::held());

    let Sealed { write_set, tables, draws } =
        seal::seal(snapshot, job, locks, draws, patience::date_claims);
    let last = LAST.get();
    let (tag, chain) = (last.tag(), last.chain.map(|chain| chain.begin()));
    codec::encode(&Report::HandOff(HandOff {
        write_set: &write_set,
        is_job,
        trial_timeout_ms,
        fence: transaction::fence(),
        locks,
        writes: unlocked::writes(),
        xid: undecided::mark(is_job),
        tables: tables.iter().map(|(length, table)| (*length, &**table)).collect(),
        draws,
        resume: Resume { tag: &tag, rest_at: last.rest_at, chain: chain.as_deref() },
        session,
        waiter,
    }))
}

/// Raises the error that rolls the transaction back. It is never logged. Nor is it sent, when
/// ReadyForQuery is sure to follow: an error is flushed on its own, which wakes the gateway twice.
///
/// # Safety
/// As for [`error::jump`].
pub unsafe fn roll_back() {
    let audience =
        if statement::is_ready_next() { error::Audience::Nobody } else { error::Audience::Client };
    // SAFETY: as the caller promises.
    unsafe {
        error::jump(error::sqlstate(HAND_OFF_SQLSTATE), c"transaction was handed off", audience);
    }
}
