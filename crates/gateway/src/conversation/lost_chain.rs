//! Keeps what follows a failed `COMMIT AND CHAIN` or `COMMIT; BEGIN` from committing statement by statement.
//!
//! A commit that fails begins no block. PostgreSQL fails one only for a constraint, so a script that
//! does not stop at our errors believes that it is in the next block.

use interlock_wire::frontend::Request;

use super::requests::{Message, Step};
use super::{Conversation, Skip};
use crate::errors;
use crate::sql::{self, Control, Kind};

/// But for `is_lost`, this is about the messages since the last ReadyForQuery, skipped ones included.
#[derive(Default)]
pub struct Chain {
    has_commit: bool,
    /// The group has given an error since.
    has_failed: bool,
    /// If all had succeeded, the client would be in a block that they began.
    opens_block: bool,
    /// The last Parse that was skipped, and so has defined nothing.
    skipped: Option<(Box<[u8]>, Kind)>,
    /// Such an error has left the client outside that block, and it has yet to show that it knows.
    pub is_lost: bool,
}

impl Chain {
    /// Returns false if the message may have been meant for the block that never began.
    pub fn admits(&mut self, message: Message) -> bool {
        use Request::{Bind, FunctionCall, Query};
        if !matches!(message.request, Query { .. } | Bind { .. } | FunctionCall { .. }) {
            return true;
        }
        // One who chains again believes that there is a block.
        let knows = message.head.kind.begins_block()
            || matches!(
                message.head.kind.ending(),
                Some(Control::Commit { chain: false } | Control::Rollback { chain: false })
            );
        self.is_lost &= !knows;
        !self.is_lost
    }

    fn follow(&mut self, kind: Kind) {
        self.has_commit |= matches!(kind, Kind::Control(Control::Commit { .. }));
        self.opens_block = match kind {
            Kind::Control(Control::Commit { chain } | Control::Rollback { chain }) => chain,
            _ => self.opens_block || kind.begins_block(),
        };
    }

    /// The client is told an error of the gateway's or the extension's.
    pub fn on_error(&mut self) {
        self.has_failed |= self.has_commit;
    }

    pub fn on_ready(&mut self, is_idle: bool) {
        let is_lost = is_idle && (self.is_lost || self.has_failed && self.opens_block);
        *self = Self { is_lost, ..Self::default() };
    }
}

impl Conversation {
    /// Notes where a message is meant to leave its client. It may be shown one more than once.
    pub(super) fn follow_chain(&mut self, message: Message) {
        match message.request {
            Request::Query { text } => {
                let has_escapes = text.contains(&b'\\')
                    && self.parameters.get(b"standard_conforming_strings") == Some(b"off");
                sql::kinds(text, has_escapes).for_each(|kind| self.chain.follow(kind));
            }
            Request::Parse { name, .. } if self.skip != Skip::Nothing => {
                self.chain.skipped = Some((name.into(), message.head.kind));
            }
            Request::Bind { statement, .. } => {
                let skipped = self.chain.skipped.as_ref().filter(|it| *it.0 == *statement);
                self.chain.follow(skipped.map_or(message.head.kind, |it| it.1));
            }
            _ => {}
        }
    }

    /// Fails the message at `at`, and leaves its client in a failed block.
    pub(super) fn fail_chained_block(&mut self, at: u64) -> Step {
        if !self.expected.is_empty() {
            return self.stall();
        }
        self.chain = Chain::default();
        match self.is_running() {
            true => self.abort(Some(at), None, errors::lost_chain(), true),
            false => self.fail(at, errors::lost_chain(), true),
        }
        Step::Again
    }
}
