//! Answers a client whose write set has lost, was refused, or has an unknown outcome.

use interlock_link::HandOff;
use interlock_replicator::CommitError;
use interlock_writeset::{Verdict, WriteSet, codec};

use super::Conversation;
use super::hand_off::HandedOff;
use super::transaction::Doom;
use crate::{Cause, errors};

impl Conversation {
    /// Runs the transaction again if its client has seen nothing of it, and otherwise tells the client why it failed.
    pub(super) fn fail_commit(
        &mut self,
        handed_off: &HandedOff,
        hand_off: HandOff,
        outcome: Result<Verdict, CommitError>,
    ) {
        let is_read = |claim| {
            codec::decode::<WriteSet>(hand_off.write_set).is_ok_and(|it| it.is_check(claim))
        };
        let (cause, error) = match outcome {
            Ok(Verdict::Commit) => unreachable!("the caller has answered a commit"),
            Ok(Verdict::Conflict { claim, .. }) if hand_off.draws.contains(&claim) => {
                (Cause::Conflict, errors::sequence_changed(hand_off.table_of(claim)))
            }
            Ok(Verdict::Fenced { claim, .. } | Verdict::Reserved { claim, .. })
                if hand_off.draws.contains(&claim) =>
            {
                (Cause::Fenced, errors::sequence_changed(hand_off.table_of(claim)))
            }
            Ok(Verdict::Conflict { claim, .. }) if is_read(claim) => {
                (Cause::Conflict, errors::stale_read(hand_off.table_of(claim)))
            }
            Ok(Verdict::Conflict { claim, .. }) => {
                (Cause::Conflict, errors::conflict(hand_off.table_of(claim)))
            }
            Ok(Verdict::Fenced { claim, .. } | Verdict::Reserved { claim, .. }) => {
                (Cause::Fenced, errors::fenced(hand_off.table_of(claim)))
            }
            Ok(Verdict::Yielded { claim, .. }) => {
                (Cause::Yielded, errors::yielded(hand_off.table_of(claim)))
            }
            Ok(Verdict::NeedsLocks) => unreachable!("only an earlier format's commands get that"),
            Ok(Verdict::Unscreened) => unreachable!("the replicator submits such a one again"),
            Ok(Verdict::SnapshotTooOld) => (Cause::SnapshotTooOld, errors::snapshot_too_old()),
            Ok(Verdict::Disowned) => (Cause::Disowned, errors::disowned()),
            Ok(Verdict::LocksLost) => (Cause::LocksLost, errors::locks_lost()),
            Err(error @ CommitError::Unknown) => {
                // Whatever the client reads next must include this commit, if there was one.
                (self.needs_first_barrier, self.synchronized_before) = (true, 0);
                (Cause::Unknown, errors::no_verdict(error))
            }
            Err(error @ CommitError::TooLarge) => (Cause::TooLarge, errors::no_verdict(error)),
            Err(error @ CommitError::Aborted(_)) => (Cause::JobFailed, errors::no_verdict(error)),
            Err(error) => (Cause::Unavailable, errors::no_verdict(error)),
        };
        // The index exists, so no error will do that says that nothing has committed.
        let has_index = handed_off.index_logged && cause != Cause::Unknown;
        let error = if has_index { errors::index_left_invalid() } else { error };
        if let Some(waiter) = hand_off.waiter {
            return self.lose_in_place(waiter, Doom { cause, error });
        }
        let error = handed_off.earlier.qualify(error);
        self.parameters = handed_off.parameters.clone();
        if !self.retry(Some(cause), &error) {
            self.fail(handed_off.at, error, false);
        }
    }
}
