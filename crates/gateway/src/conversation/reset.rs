//! Recognizes what only resets the session. A pool sends that when it takes a connection back, and
//! raises any error for the sale before it. So it is never turned away.

use interlock_wire::frontend::{Request, Target};

use super::requests::Message;
use super::{Conversation, Transaction};
use crate::sql::{self, Kind};

/// A longer batch is not taken for a reset.
const MESSAGES_MAX: usize = 64;

impl Conversation {
    /// Whether a message comes outside any transaction, and its statement only resets the session.
    pub(super) fn only_resets(&self, message: Message) -> bool {
        matches!(self.transaction, Transaction::None)
            && match message.request {
                Request::Query { text } | Request::Parse { text, .. } => sql::only_resets(text),
                Request::Bind { statement, .. } => self.names_reset(statement),
                _ => false,
            }
    }

    fn names_reset(&self, name: &[u8]) -> bool {
        self.statements.get(name).is_some_and(|it| sql::only_resets(&it.text))
    }

    /// Whether all that follows it up to the next ReadyForQuery has arrived, and does so too.
    pub(super) fn begins_whole_reset(&self, message: Message) -> bool {
        if !self.only_resets(message) {
            return false;
        }
        let (mut request, mut unread, mut parsed) = (message.request, message.following, vec![]);
        for _ in 0..MESSAGES_MAX {
            match request {
                Request::Sync => return true,
                Request::Query { text } => return sql::only_resets(text),
                Request::Parse { name, text, .. } if sql::only_resets(text) => parsed.push(name),
                Request::Bind { statement: name, .. }
                | Request::Describe(Target::Statement(name))
                    if parsed.contains(&name) || self.names_reset(name) => {}
                Request::Describe(Target::Portal(_))
                | Request::Execute { .. }
                | Request::Close(_)
                | Request::Flush => {}
                _ => break,
            }
            let Ok(Some((next, length))) = Request::first(unread, self.message_bytes_max) else {
                break;
            };
            (request, unread) = (next, &unread[length..]);
        }
        false
    }

    /// Any other reset would leave its snapshot to whatever follows it.
    pub(super) fn may_go_unsynchronized(&self, message: Message) -> bool {
        self.cycle.is_whole_reset || message.head.kind == Kind::Setting && self.only_resets(message)
    }

    /// Whether the client waits for the answer to a reset.
    pub(super) fn is_resetting(&self) -> bool {
        self.cycle.is_whole_reset
            || matches!(&self.transaction, Transaction::Running(it) if it.only_resets)
    }
}
