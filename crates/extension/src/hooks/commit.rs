//! A client's commit, from PostgreSQL's pre-commit callback to the report that hands it off.

use interlock_link::VerdictWaiter;

use crate::capture::hand_off::{self, Continuation, in_place};
use crate::capture::lock_client;
use crate::capture::transaction::{self, write_set};
use crate::pg::link::{self, VerdictSocket};
use crate::schema::claims::{fences, lock_transfer, table_locks};
use crate::session::{self, SavedSession};
use crate::{schema, sequences};

/// Lets a client's transaction commit locally if it has changed nothing that is replicated, and
/// otherwise hands it off. Returns whether the caller must now [roll it back](hand_off::roll_back).
pub fn before_client_commit() -> bool {
    // Sessions, sequences and schema changes complete their parts of the write set. A transaction
    // that has only written rows has none of those.
    session::on_commit_begun();
    transaction::caught_conflicts::check();
    schema::before_client_commit();
    sequences::private::ship_changed();
    schema::claims::before_commit();
    schema::claim_weak_locks();
    session::before_commit();

    if !hand_off::is_needed() {
        transaction::read_committed::release_snapshot();
        session::before_local_commit();
        return false;
    }
    if in_place::is_in_procedure() || SavedSession::is_needed() {
        in_place::commit(hand_off_and_wait);
        return false;
    }
    let session = session::before_hand_off();
    link::send_report(&encode_report(Continuation::Gateway { session }));
    leave_locks_to_verdict();
    true
}

/// Completes the write set, and encodes the [report](hand_off::report) that hands it off.
fn encode_report(continuation: Continuation) -> Vec<u8> {
    let snapshot = hand_off::materialize_rows();
    table_locks::claim_used();
    transaction::claim_advisory_locks();
    let job = transaction::take_job_spec().map(|spec| {
        fences::before_job();
        hand_off::complete_job(spec)
    });
    let set = write_set::encode(snapshot, job);
    lock_transfer::offer(set.is_job);
    hand_off::report(&set, continuation)
}

/// Keeps the rollback from releasing the transaction's fence and its locks in the group.
fn leave_locks_to_verdict() {
    fences::on_hand_off();
    lock_client::handed_off();
}

/// Commits [in place](in_place): rolls back, hands off, waits for the verdict, and restores in a
/// new transaction what the session keeps.
fn hand_off_and_wait() {
    let socket = VerdictSocket::bind();
    let saved = SavedSession::save();
    let waiter = VerdictWaiter { socket: socket.path(), is_procedure: in_place::is_in_procedure() };
    let report = encode_report(Continuation::InPlace(waiter));
    leave_locks_to_verdict();
    saved.before_rollback();
    // SAFETY: `in_place::commit` has called this function.
    unsafe { in_place::roll_back() };

    saved.after_rollback();
    link::send_report(&report);
    drop(report);
    let verdict = socket.wait();
    if verdict != VerdictWaiter::COMMITTED {
        saved.discard();
        in_place::raise_abort(&verdict);
    }
    saved.restore();
    session::before_local_commit();
}
