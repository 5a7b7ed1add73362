//! A commit whose backend waits for the verdict, and then goes on by itself.
//!
//! A procedure commits like this, and so does a transaction with temporary objects to keep. The
//! backend is not unwound. It stays leased and owes the same replies, so the gateway makes up for
//! nothing. What it must remember is that the running message has committed something.

use std::time::Duration;

use interlock_link::Waiter;
use interlock_wire::Diagnostic;

use super::hand_off::HandedOff;
use super::transaction::{Doom, Running};
use super::{Conversation, Phase, Transaction};
use crate::{Cause, errors};

/// What the shell must send to a waiting backend.
pub struct Wakeup {
    pub socket: Box<str>,
    pub sqlstate: Box<str>,
    /// For anything else the backend may have stopped waiting.
    pub is_verdict: bool,
}

/// What has committed since the last ReadyForQuery, and must not be denied by an error.
#[derive(Clone, Copy, Default)]
pub struct Committed {
    pub by_procedure: bool,
    /// A client's transaction, whose command tag has yet to come.
    pub is_unanswered: bool,
    /// A transaction whose outcome is unknown.
    pub is_in_doubt: bool,
}

impl Committed {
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
    pub fn take_wakeup(&mut self) -> Option<Wakeup> {
        self.wakeup.take()
    }

    pub(super) fn wake(&mut self, waiter: Waiter, sqlstate: &str) {
        let (socket, sqlstate) = (waiter.socket.into(), sqlstate.into());
        self.wakeup = Some(Wakeup { socket, sqlstate, is_verdict: true });
    }

    pub(super) fn committed(&self) -> Committed {
        match &self.transaction {
            Transaction::Running(running) => running.committed,
            _ => Committed::default(),
        }
    }

    pub(super) fn waiter(&self) -> Option<Waiter<'_>> {
        match &self.phase {
            Phase::Certifying(handed_off) if self.is_running() => handed_off.report().waiter,
            _ => None,
        }
    }

    pub(super) fn commit_in_place(
        &mut self,
        handed_off: &HandedOff,
        waiter: Waiter,
        now: Duration,
    ) {
        self.wake(waiter, Waiter::COMMITTED);
        self.output.release();
        self.show();
        self.needs_first_barrier = false;
        let Running { began, committed, .. } = self.running();
        // The locks that an applier may have seen until now are gone.
        *began = now;
        if waiter.is_procedure {
            committed.by_procedure = true;
            self.interrupt |= handed_off.is_canceled;
            self.interrupt_again();
        } else {
            committed.is_unanswered = true;
        }
    }

    /// The backend's error then leads to the unit's retry, or is replaced with the doom's.
    pub(super) fn lose_in_place(&mut self, waiter: Waiter, doom: Doom) {
        self.wake(waiter, &doom.error.sqlstate);
        self.running().committed.is_in_doubt |= doom.cause == Cause::Unknown;
        self.running().doom = Some(Box::new(doom));
    }
}
