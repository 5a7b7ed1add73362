//! What a member's proxy and the manager of the counters say to each other.

use interlock_link::{Draw, Drawn};
use interlock_writeset::{Position, Registration};
use serde::{Deserialize, Serialize};

use crate::channel::{Message, Packet};

/// A packet of the channel between one registration and the manager of one epoch. It is dropped
/// if the receiver knows of no such channel.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note {
    pub(super) epoch: Position,
    pub(super) registration: Registration,
    pub(super) body: Body,
}

impl Note {
    pub fn is_for_manager(&self) -> bool {
        matches!(self.body, Body::ToManager(_))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    ToManager(Packet<ToManager>),
    ToProxy(Packet<Answer>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToManager {
    /// A request, with the number that its answer repeats.
    Draw(u64, Draw),
    /// This much of the log is visible on the sender.
    Applied(Position),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub number: u64,
    pub drawn: Drawn,
    /// The backend must not be told before this position is visible.
    pub after: Position,
    /// How far the manager had read the log.
    pub certified: Position,
}

impl Message for ToManager {
    fn bytes(&self) -> usize {
        match self {
            Self::Draw(_, it) => 64 + it.sequence.schema.len() + it.sequence.relation.len(),
            Self::Applied(_) => 8,
        }
    }
}

impl Message for Answer {
    fn bytes(&self) -> usize {
        48
    }
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::current::<Note>("sequence-note");
    }
}
