//! The slots that a transaction has read by SQL. They move once it has ended without an error, and its
//! client has the rows. `crates/feed/README.md` has the argument.

use std::time::Duration;

use interlock_link::{SlotRead, Waiter};

use super::in_place::Wakeup;
use super::{Conversation, Phase};

#[derive(Default)]
pub(super) struct SlotsRead {
    /// The holders' tokens that the shell has yet to take.
    new_tokens: Vec<u64>,
    patience: Duration,
    /// Encoded write sets.
    advances: Vec<Vec<u8>>,
    /// The transaction has ended, and its last reply is on its way.
    is_answered: bool,
}

impl Conversation {
    pub(super) fn on_slots_read(
        &mut self,
        reads: Vec<SlotRead>,
        patience_ms: u32,
        socket: Option<&str>,
    ) {
        let is_serving = self.is_serving();
        let slots = self.slots.get_or_insert_default();
        slots.patience = Duration::from_millis(patience_ms.into());
        slots.new_tokens.extend(reads.iter().map(|it| it.token));
        slots.advances = reads.into_iter().filter(|_| is_serving).map(|it| it.advance).collect();
        if let Some(socket) = socket {
            let (socket, sqlstate) = (socket.into(), Waiter::COMMITTED.into());
            self.wakeup = Some(Wakeup { socket, sqlstate, is_verdict: false });
        }
    }

    /// The client gets an error, or may lack some rows. So the slots stay where they were.
    pub(super) fn leave_slots_unmoved(&mut self) {
        self.slots.iter_mut().for_each(|it| it.advances.clear());
        self.slots.take_if(|it| it.is_answered);
    }

    /// The session is about to be told that it is between transactions.
    pub(super) fn end_slot_reads(&mut self) {
        self.slots.take_if(|it| it.advances.is_empty());
        self.slots.iter_mut().for_each(|it| it.is_answered = true);
    }

    /// As on PostgreSQL, slots also move for a client that has read all and leaves without a `COMMIT`.
    pub(super) fn are_slots_due(&self) -> bool {
        let is_closed = matches!(self.phase, Phase::Closed);
        self.slots.as_ref().is_some_and(|it| {
            it.is_answered && !self.departure.is_dismissed || is_closed && !it.advances.is_empty()
        })
    }

    /// Whether any further byte for the client would hide that it has all its rows.
    pub(super) fn awaits_delivery(&self) -> bool {
        self.slots.is_some() && (self.expected.is_empty() || !self.is_serving())
    }

    /// The tokens of new holders and how long their client may take no data, unless no slot need be kept any more.
    pub fn take_slot_tokens(&mut self) -> Option<(Vec<u64>, Duration)> {
        self.slots.as_mut().map(|it| (std::mem::take(&mut it.new_tokens), it.patience))
    }

    pub fn slot_advances(&self) -> Vec<Vec<u8>> {
        self.slots.iter().flat_map(|it| it.advances.clone()).collect()
    }

    /// Meets [`Need::Slots`](super::Need::Slots).
    pub fn slots_settled(&mut self) {
        self.slots = None;
    }
}
