//! Brings a backend back to idle, unseen by its client.
//!
//! Every commit does that, since a hand-off rolls back, and so does every abort. Then the [`Ending`] says what follows.

use interlock_wire::backend::Status;
use interlock_wire::frontend::Request;

use super::abort::Abort;
use super::forward::POISON;
use super::hand_off::HandedOff;
use super::replies::Reply;
use super::states::Batch;
use super::{Conversation, Need, Phase, Transaction};

/// What follows once the backend is idle.
pub enum Ending {
    Submit(HandedOff),
    Abort(Abort),
    /// The transaction has only prepared statements, and goes on without a backend.
    Defer,
    Close,
}

impl Conversation {
    /// Takes the next step towards an idle backend. `None` means that it is there.
    pub(super) fn unwind(&mut self) -> Option<Need> {
        if self.running().copying {
            self.end_copy(Request::CopyFail { reason: b"the transaction is being rolled back" });
        }
        if !self.expected.is_empty() {
            self.stall();
        } else if self.running().batch != Batch::Synced {
            // Sync alone would commit an implicit transaction.
            POISON.put(&mut self.backend().outgoing.bytes);
            self.send(Request::Sync, Reply::Sync);
        } else if self.backend().status != Status::Idle {
            if let Phase::Unwinding(ending) = &mut self.phase
                && let Ending::Abort(abort) = &mut **ending
            {
                (abort.in_block, abort.rolling_back) = (true, true);
            }
            self.interrupt = false;
            let reply = Reply::Query { empty: false, shift: 0 };
            self.send(Request::Query { text: b"ROLLBACK" }, reply);
        } else {
            self.conclude();
            return None;
        }
        Some(Need::Nothing)
    }

    fn conclude(&mut self) {
        let Phase::Unwinding(ending) = std::mem::replace(&mut self.phase, Phase::Serving) else {
            unreachable!("only an unwinding concludes");
        };
        let parameters = self.backend().parameters.clone();
        self.interrupt = false;
        self.transaction = match *ending {
            Ending::Submit(mut handed_off) => {
                (handed_off.parameters, handed_off.since) = (parameters, self.now);
                self.phase = Phase::Certifying(handed_off);
                Transaction::None
            }
            Ending::Abort(abort) => return self.conclude_abort(abort, parameters),
            Ending::Defer if self.running().deferred => Transaction::Deferred,
            Ending::Defer => Transaction::None,
            Ending::Close => {
                self.phase = Phase::Closed;
                Transaction::None
            }
        };
    }
}
