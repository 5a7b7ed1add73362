//! Delegates a statement's read barrier to its backend, whose locks may bring all that it must see.
//! `extension/src/locks/README.md` has the argument.

use interlock_wire::frontend::Request;

use super::requests::ClientMessage;
use super::{ClientTransaction, Conversation, MemberConditions};
use crate::sql::{self, SqlKind};

impl Conversation {
    /// Delegates this message's barrier if it looks like a statement that locks its rows, and
    /// returns whether it did. A wrong guess costs only a detour. Statements that arrive together
    /// keep their one barrier.
    pub(super) fn delegate_barrier(
        &mut self,
        message: ClientMessage,
        has_snapshot: bool,
        conditions: &MemberConditions,
    ) -> bool {
        // A transaction that has a snapshot already needs no barrier at any other level.
        let is_read_committed = match self.transaction {
            ClientTransaction::None => self.session.read_committed,
            ClientTransaction::Deferred => self.session.read_committed && self.begin.is_none(),
            _ => has_snapshot,
        };
        if self.barriers.needs_first()
            || !conditions.has_current_schema
            || !is_read_committed
            || !self.locks_rows(message)
        {
            return false;
        }
        lone_statement(message)
            .map(|length| self.barriers.delegate_before(message.at + length as u64))
            .is_some()
    }

    fn locks_rows(&self, message: ClientMessage) -> bool {
        match (message.head.alone(), message.request) {
            (SqlKind::Modify, _) => true,
            (SqlKind::Select, Request::Query { text } | Request::Parse { text, .. }) => {
                sql::may_lock_one_row(text)
            }
            (SqlKind::Select, Request::Bind { statement, .. }) => {
                self.statements.get(statement).is_some_and(|it| sql::may_lock_one_row(&it.text))
            }
            _ => false,
        }
    }

    /// Whether the barrier of the message at the cursor is delegated.
    pub(super) fn is_barrier_delegated(&self) -> bool {
        self.barriers.is_delegated(self.cursor.at)
    }

    /// Takes back the delegated barrier of a statement that is a whole transaction, and returns
    /// whether it did. Such a statement must pass its barrier in the gateway before it can join a
    /// convoy.
    pub fn take_barrier_back(&mut self) -> bool {
        let does =
            self.is_barrier_delegated() && matches!(self.transaction, ClientTransaction::None);
        if does {
            self.barriers.take_back();
        }
        does
    }
}

/// The length of the messages from this one on, if they run one statement and nothing else has
/// arrived.
fn lone_statement(message: ClientMessage) -> Option<usize> {
    use Request::*;
    let mut unread = message.following;
    let mut next = || {
        let (request, length) = Request::first(unread, unread.len()).ok()??;
        unread = &unread[length..];
        Some(request)
    };
    let mut next = || std::iter::from_fn(&mut next).take(3).find(|it| !matches!(it, Describe(_)));
    let bound = match message.request {
        Query { text } => {
            return (sql::is_one_statement(text) && message.following.is_empty())
                .then_some(message.length);
        }
        Parse { name, .. } => {
            next().filter(|it| matches!(it, Bind { statement, .. } if *statement == name))?
        }
        other => other,
    };
    let (Bind { portal, .. }, Execute { portal: run, .. }, Sync) = (bound, next()?, next()?) else {
        return None;
    };
    (portal == run && unread.is_empty()).then_some(message.length + message.following.len())
}
