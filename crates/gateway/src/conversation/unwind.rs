//! Brings a backend back to idle, unseen by the client.
//!
//! Every transaction that writes passes through here on its way to commit, because a hand-off
//! rolls the backend back and may leave it skipping messages or in a block. So does a transaction
//! that is aborted, and one whose client has gone.

use interlock_wire::backend::TransactionStatus;
use interlock_wire::frontend::Request;

use super::abort::Aborting;
use super::forward::FAILING_REQUEST;
use super::hand_off::HandedOff;
use super::replies::ReplyKind;
use super::{ClientTransaction, Conversation, Need, Phase};

/// What follows once the backend is idle.
pub enum AfterUnwind {
    /// The write set goes to the group for its verdict.
    Submit(HandedOff),
    Abort(Aborting),
    /// Nothing has been executed, and the block is deferred again.
    Defer,
    /// The conversation ends.
    Close,
}

impl Conversation {
    /// Takes the next step towards an idle backend. `None` means that it is there.
    pub(super) fn unwind(&mut self) -> Option<Need> {
        if self.is_copying() {
            self.end_copy(Request::CopyFail { reason: b"the transaction is being rolled back" });
        }
        if !self.expected.is_empty() {
            self.stall();
        } else if self.running().pipeline.needs_sync() {
            // Sync alone would commit an implicit transaction.
            FAILING_REQUEST.put(&mut self.backend().outgoing.bytes);
            self.send(Request::Sync, ReplyKind::Sync);
        } else if self.backend().status != TransactionStatus::Idle {
            if let Phase::Unwinding(after) = &mut self.phase
                && let AfterUnwind::Abort(aborting) = &mut **after
            {
                aborting.note_rollback();
            }
            self.signals.withdraw_interrupt();
            self.send(Request::Query { text: b"ROLLBACK" }, ReplyKind::Query { empty: false });
        } else {
            self.finish_unwinding();
            return None;
        }
        Some(Need::Nothing)
    }

    /// Forgets the transaction on the backend, and goes on with what was to follow.
    fn finish_unwinding(&mut self) {
        let phase = std::mem::replace(&mut self.phase, Phase::Serving);
        let transaction = std::mem::replace(&mut self.transaction, ClientTransaction::None);
        let (Phase::Unwinding(after), ClientTransaction::Running(running)) = (phase, transaction)
        else {
            unreachable!("only a running transaction is unwound");
        };
        let parameters = self.backend().parameters.clone();
        self.signals.withdraw_interrupt();
        match *after {
            AfterUnwind::Submit(mut handed_off) => {
                handed_off.parameters = parameters;
                self.phase = Phase::AwaitingVerdict(handed_off);
            }
            AfterUnwind::Abort(aborting) => {
                self.parameters = parameters;
                self.conclude_abort(aborting, &running);
            }
            AfterUnwind::Defer => self.transaction = ClientTransaction::Deferred,
            AfterUnwind::Close => self.phase = Phase::Closed,
        }
    }
}
