//! Keeps what follows a failed `COMMIT AND CHAIN` from committing statement by statement.
//!
//! A commit that fails begins no block. PostgreSQL fails one only for a constraint, so a script that
//! does not stop at our errors believes that it is in the next block.

use interlock_wire::frontend::Request;

use super::requests::{Message, Step};
use super::{Conversation, Parameters};
use crate::errors;
use crate::sql::{self, Control};

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Chain {
    #[default]
    None,
    /// Since the last ReadyForQuery, the last `COMMIT` or `ROLLBACK` was a `COMMIT AND CHAIN`.
    Asked,
    /// The group has then given an error.
    Failed,
    /// That has left the client outside a block, and it has yet to show that it knows.
    Lost,
}

impl Chain {
    /// Returns false if the message may have been meant for the block that never began.
    pub fn admits(&mut self, message: Message, parameters: &Parameters) -> bool {
        use Request::{Bind, FunctionCall, Query};
        let kind = message.head.kind;
        if *self == Self::Lost
            && matches!(message.request, Query { .. } | Bind { .. } | FunctionCall { .. })
        {
            // One who chains again believes that there is a block.
            let knows = kind.begins_block()
                || matches!(
                    kind.ending(),
                    Some(Control::Commit { chain: false } | Control::Rollback { chain: false })
                );
            if !knows {
                return false;
            }
            *self = Self::None;
        }
        let has_escapes = || parameters.get(b"standard_conforming_strings") == Some(b"off");
        let ending = match message.request {
            Request::Query { text } => {
                sql::last_ending(text, text.contains(&b'\\') && has_escapes())
            }
            Request::Bind { .. } => kind.ending(),
            _ => None,
        };
        match ending {
            Some(Control::Commit { chain: true }) => *self = Self::Asked,
            Some(_) => *self = Self::None,
            None => {}
        }
        true
    }

    /// The client is told an error of the gateway's or the extension's.
    pub fn on_error(&mut self) {
        if *self == Self::Asked {
            *self = Self::Failed;
        }
    }

    pub fn on_ready(&mut self, is_idle: bool) {
        let is_lost = is_idle && matches!(self, Self::Failed | Self::Lost);
        *self = if is_lost { Self::Lost } else { Self::None };
    }
}

impl Conversation {
    /// Fails the message at `at`, and leaves its client in a failed block.
    pub(super) fn fail_chained_block(&mut self, at: u64) -> Step {
        if !self.expected.is_empty() {
            return self.stall();
        }
        self.chain = Chain::None;
        match self.is_running() {
            true => self.abort(Some(at), None, errors::lost_chain(), true),
            false => self.fail(at, errors::lost_chain(), true),
        }
        Step::Again
    }
}
