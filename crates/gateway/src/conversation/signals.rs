//! What the shell must send to the backend outside its connection: two signals, and a datagram.

use interlock_link::VerdictWaiter;

use super::replies::{Expected, ReplyKind};
use super::unwind::AfterUnwind;
use super::{Conversation, Phase};

/// A verdict for a backend that commits in place, and the socket on which it waits for it.
pub struct Wakeup {
    pub socket: Box<str>,
    pub sqlstate: Box<str>,
}

/// What is due to be sent. Asking twice before the shell has looked sends it once.
#[derive(Default)]
pub struct PendingSignals {
    interrupt: bool,
    barrier: bool,
    wakeup: Option<Wakeup>,
}

impl PendingSignals {
    /// Asks for SIGINT, which cancels the running statement.
    pub fn interrupt(&mut self) {
        self.interrupt = true;
    }

    /// Withdraws a SIGINT that has not been sent yet.
    pub fn withdraw_interrupt(&mut self) {
        self.interrupt = false;
    }

    /// Asks for the signal that delegates the next statement's read barrier to the backend.
    pub fn delegate_barrier(&mut self) {
        self.barrier = true;
    }

    /// Asks that `waiter` be told the outcome of its commit.
    pub fn wake(&mut self, waiter: VerdictWaiter, sqlstate: &str) {
        self.wakeup = Some(Wakeup { socket: waiter.socket.into(), sqlstate: sqlstate.into() });
    }
}

impl Conversation {
    /// Whether to send the backend SIGINT now. Never while it adopts a session, which must not
    /// fail, and never once it has answered, when it may be about to serve someone else.
    pub fn take_interrupt(&mut self) -> bool {
        match self.expected.front() {
            Some(Expected { reply: ReplyKind::Adopt, .. }) => false,
            owed => std::mem::take(&mut self.signals.interrupt) && owed.is_some(),
        }
    }

    /// Whether to send the backend [`interlock_link::BARRIER_SIGNAL`], before any further bytes.
    pub fn take_barrier_signal(&mut self) -> bool {
        std::mem::take(&mut self.signals.barrier)
    }

    /// The verdict to send to a backend that waits for one, if it is due.
    pub fn take_wakeup(&mut self) -> Option<Wakeup> {
        self.signals.wakeup.take()
    }

    /// Repeats the interrupt of a transaction that is being rolled back. A signal is lost if it
    /// reaches the backend between two messages.
    pub(super) fn interrupt_again(&mut self) {
        let is_wanted = match &self.phase {
            Phase::Unwinding(after) => match &**after {
                AfterUnwind::Close => true,
                AfterUnwind::Abort(aborting) => aborting.may_interrupt(),
                AfterUnwind::Submit(_) | AfterUnwind::Defer => false,
            },
            _ => self.is_doomed(),
        };
        if is_wanted {
            self.signals.interrupt();
        }
    }
}
