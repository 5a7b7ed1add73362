//! A commit whose backend waits for the verdict, and then goes on by itself.
//!
//! A procedure commits like this, and so does a transaction with temporary objects to keep. The
//! backend is not unwound. It stays leased and owes the same replies, so the gateway makes up for
//! nothing. What it must remember is that the running message has committed something.

use std::time::Duration;

use interlock_link::VerdictWaiter;
use interlock_replicator::CommitError;
use interlock_wire::Diagnostic;

use super::hand_off::HandedOff;
use super::transaction::{Doom, RunningTransaction};
use super::{ClientTransaction, Conversation, Phase};
use crate::{AbortCause, errors};

/// What has committed since the last ReadyForQuery, and must not be denied by an error.
#[derive(Clone, Copy, Default)]
pub struct CommittedInPlace {
    pub by_procedure: bool,
    /// A client's transaction, whose command tag has yet to come.
    pub is_unanswered: bool,
    /// A transaction whose outcome is unknown.
    pub is_in_doubt: bool,
}

impl CommittedInPlace {
    /// Whether anything is known to have committed.
    pub fn any(self) -> bool {
        self.by_procedure || self.is_unanswered
    }

    /// Rewrites an error that would say that nothing has committed.
    pub fn qualify(self, error: Diagnostic) -> Diagnostic {
        match self {
            Self { is_unanswered: true, .. } => errors::interrupted_after_commit(),
            Self { by_procedure: true, .. } => errors::after_procedure_committed(error),
            _ => error,
        }
    }
}

impl Conversation {
    /// What the running transaction's backend has committed in place.
    pub(super) fn committed(&self) -> CommittedInPlace {
        match &self.transaction {
            ClientTransaction::Running(running) => running.committed,
            _ => CommittedInPlace::default(),
        }
    }

    /// The backend that waits in place for its verdict, if there is one.
    pub(super) fn waiter(&self) -> Option<VerdictWaiter<'_>> {
        match &self.phase {
            Phase::AwaitingVerdict(handed_off) if self.is_running() => handed_off.report().waiter,
            _ => None,
        }
    }

    /// Tells a backend that waits in place that its outcome will not be known.
    pub(super) fn abandon_waiter(&mut self) {
        if self.is_running()
            && let Phase::AwaitingVerdict(handed_off) = &self.phase
            && let Some(waiter) = handed_off.report().waiter
        {
            self.signals.wake(waiter, CommitError::Unknown.sqlstate());
        }
    }

    /// Tells the waiting backend that its write set has committed, and lets it go on.
    pub(super) fn commit_in_place(
        &mut self,
        handed_off: &HandedOff,
        waiter: VerdictWaiter,
        now: Duration,
    ) {
        self.signals.wake(waiter, VerdictWaiter::COMMITTED);
        self.show();
        self.barriers.note_snapshot();
        let RunningTransaction { began, committed, .. } = self.running();
        // The locks that an applier may have seen until now are gone.
        *began = now;
        if waiter.is_procedure {
            committed.by_procedure = true;
            if handed_off.is_canceled {
                self.signals.interrupt();
            }
            self.interrupt_again();
        } else {
            committed.is_unanswered = true;
        }
    }

    /// Tells the waiting backend that its write set has not committed. Its error then leads to a
    /// retry, or is replaced with the one in `doom`.
    pub(super) fn lose_in_place(&mut self, waiter: VerdictWaiter, doom: Doom) {
        self.signals.wake(waiter, &doom.error.sqlstate);
        if doom.cause == AbortCause::Unknown {
            self.running().committed.is_in_doubt = true;
        }
        self.running().doom = Some(Box::new(doom));
    }
}
