//! Delivers messages once and in order, over notes that may be lost, repeated or overtaken.
//!
//! Messages are numbered, and each packet acknowledges what has arrived from the other side. If
//! nothing is acknowledged for a while, all that is outstanding is sent again (go-back-N).

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// A packet is closed at about this size, which keeps it on the peers' control lane.
const PACKET_BYTES: usize = 32 << 10;

/// What may be sent and not acknowledged. The control lane queues a few times as much.
const WINDOW_BYTES: usize = 256 << 10;

/// Ticks without progress before sending again. An acknowledgement may wait for one.
const RESEND_TICKS: u32 = 3;

pub trait Message: Clone {
    /// An estimate of its encoded size.
    fn bytes(&self) -> usize;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packet<M> {
    /// The number of the first message, counting from zero.
    first: u64,
    messages: Vec<M>,
    /// How many messages its sender has received.
    received: u64,
}

/// One end of a channel.
pub struct Channel<M> {
    /// Messages that are not acknowledged. The first `sent` have left, and have `sent_bytes`.
    outgoing: VecDeque<M>,
    sent: usize,
    sent_bytes: usize,
    acknowledged: u64,
    stalled_ticks: u32,
    received: u64,
    /// What has arrived since the last packet left.
    unacknowledged_bytes: usize,
    owes_acknowledgement: bool,
}

impl<M> Default for Channel<M> {
    fn default() -> Self {
        Self {
            outgoing: VecDeque::new(),
            sent: 0,
            sent_bytes: 0,
            acknowledged: 0,
            stalled_ticks: 0,
            received: 0,
            unacknowledged_bytes: 0,
            owes_acknowledgement: false,
        }
    }
}

impl<M: Message> Channel<M> {
    pub fn send(&mut self, message: M) {
        self.outgoing.push_back(message);
    }

    /// For how many ticks messages have been waiting without any being acknowledged.
    pub fn stalled_ticks(&self) -> u32 {
        self.stalled_ticks
    }

    /// Whether a new message would have to wait for an acknowledgement.
    pub fn is_window_full(&self) -> bool {
        self.sent_bytes >= WINDOW_BYTES
    }

    /// Returns the packet's messages that are next in order.
    pub fn receive<N: Message>(&mut self, packet: Packet<N>) -> Vec<N> {
        while self.acknowledged < packet.received
            && let Some(message) = self.outgoing.pop_front()
        {
            (self.acknowledged, self.stalled_ticks) = (self.acknowledged + 1, 0);
            if self.sent > 0 {
                (self.sent, self.sent_bytes) = (self.sent - 1, self.sent_bytes - message.bytes());
            }
        }
        let mut messages = packet.messages;
        self.unacknowledged_bytes += messages.iter().map(N::bytes).sum::<usize>();
        self.owes_acknowledgement |= self.unacknowledged_bytes > WINDOW_BYTES / 4;
        let repeated = self.received.checked_sub(packet.first).unwrap_or(u64::MAX);
        messages.drain(..repeated.min(messages.len() as u64) as usize);
        self.received += messages.len() as u64;
        messages
    }

    pub fn tick(&mut self) {
        self.owes_acknowledgement |= self.unacknowledged_bytes > 0;
        if !self.outgoing.is_empty() {
            self.stalled_ticks += 1;
            if self.stalled_ticks.is_multiple_of(RESEND_TICKS) {
                (self.sent, self.sent_bytes) = (0, 0);
            }
        }
    }

    /// Whether there may be reason to send a packet.
    pub fn has_packet(&self) -> bool {
        self.sent < self.outgoing.len() || self.owes_acknowledgement
    }

    /// The next packet to send, if there is reason to send one.
    pub fn next_packet(&mut self) -> Option<Packet<M>> {
        let (first, mut messages) = (self.acknowledged + self.sent as u64, Vec::new());
        let limit = WINDOW_BYTES.min(self.sent_bytes + PACKET_BYTES);
        while let Some(message) = self.outgoing.get(self.sent).filter(|_| self.sent_bytes < limit) {
            (self.sent, self.sent_bytes) = (self.sent + 1, self.sent_bytes + message.bytes());
            messages.push(message.clone());
        }
        if messages.is_empty() && !self.owes_acknowledgement {
            return None;
        }
        (self.unacknowledged_bytes, self.owes_acknowledgement) = (0, false);
        Some(Packet { first, messages, received: self.received })
    }
}
