//! The client's messages that run one statement, which a lane serves together.

use std::rc::Rc;

use interlock_link::may_read_the_clock;
use interlock_wire::frontend::{NO_TYPES, NO_VALUES, Request, Target};

use super::{BYTES_MAX, STATEMENTS_MAX};
use crate::conversation::statements::Statement;
use crate::conversation::{Conversation, Transaction};
use crate::sql::{self, Head, Kind};

const SYNC: &[u8] = b"S\0\0\0\x04";
const FLUSH_AND_SYNC: &[u8] = b"H\0\0\0\x04S\0\0\0\x04";

pub struct Execution<'a> {
    pub source: Source<'a>,
    /// The body of its Bind, after the two names.
    pub values: &'a [u8],
    pub messages: Messages,
}

/// Where its statement comes from.
#[derive(Clone, Copy)]
pub enum Source<'a> {
    Prepared(&'a Rc<Statement>),
    /// A Query, or a Parse of the unnamed statement.
    Text {
        text: &'a [u8],
        types: &'a [u8],
    },
}

/// Which messages it consists of, in their order. Unless it is a Query, it has a Bind and an Execute.
#[derive(Clone, Copy, Default)]
pub struct Messages {
    pub length: usize,
    pub is_query: bool,
    pub parses: bool,
    pub describes_statement: bool,
    /// Some drivers send that after the Bind.
    pub binds_first: bool,
    pub describes_portal: bool,
    pub rows_max: u32,
    pub closes_portal: bool,
    /// It is a Query, or a Sync follows.
    pub ends_batch: bool,
}

impl<'a> Source<'a> {
    pub fn text(self) -> &'a [u8] {
        match self {
            Self::Prepared(statement) => &statement.text,
            Self::Text { text, .. } => text,
        }
    }

    pub fn statement(self) -> Rc<Statement> {
        match self {
            Self::Prepared(statement) => statement.clone(),
            Self::Text { text, types } => Rc::new(Statement::new(text, types)),
        }
    }

    /// Whether it is a query that means the same whenever, and by whatever encoding, it is parsed.
    pub(super) fn can_be_shared(self) -> bool {
        let decide = |text: &[u8], kind| {
            matches!(kind, Kind::Select | Kind::Modify)
                && text.len() <= BYTES_MAX
                && text.is_ascii()
                && !text.contains(&b'\\')
                && !may_read_the_clock(text)
        };
        match self {
            Self::Prepared(it) => *it.can_be_shared.get_or_init(|| decide(&it.text, it.kind)),
            Self::Text { text, .. } => decide(text, Head::of(text).kind),
        }
    }
}

impl Conversation {
    /// The statement at the start of `unread`, if all its messages are there and a lane may try it.
    pub(super) fn execution_in<'a>(&'a self, unread: &'a [u8]) -> Option<Execution<'a>> {
        self.read_execution(unread)
            .filter(|it| it.messages.length <= BYTES_MAX && it.source.can_be_shared())
    }

    /// Like [`Self::execution_in`], but whatever the statement is.
    pub(super) fn read_execution<'a>(&'a self, unread: &'a [u8]) -> Option<Execution<'a>> {
        let (mut requests, mut length) = (self.messages_in(unread).peekable(), 0);
        let mut take = |is_wanted: fn(&Request) -> bool| {
            requests.next_if(|it| is_wanted(&it.0)).inspect(|it| length += it.1).map(|it| it.0)
        };
        let parsed =
            match take(|it| matches!(it, Request::Query { .. } | Request::Parse { name: b"", .. }))
            {
                Some(Request::Query { text }) => {
                    let source = Source::Text { text, types: NO_TYPES };
                    let messages =
                        Messages { length, is_query: true, ends_batch: true, ..<_>::default() };
                    let is_alone = length <= BYTES_MAX && sql::is_one_statement(text);
                    return is_alone.then_some(Execution { source, values: NO_VALUES, messages });
                }
                Some(Request::Parse { text, types, .. }) => Some(Source::Text { text, types }),
                _ => None,
            };
        let is_describe = |it: &Request| matches!(it, Request::Describe(Target::Statement(_)));
        let early_describe = take(is_describe);
        let Request::Bind { portal: b"", statement: name, values } = take(|_| true)? else {
            return None;
        };
        let describe = early_describe.or_else(|| take(is_describe));
        let describes_portal = take(|it| *it == Request::Describe(Target::Portal(b""))).is_some();
        let Request::Execute { portal: b"", rows_max } = take(|_| true)? else { return None };
        let closes_portal = take(|it| *it == Request::Close(Target::Portal(b""))).is_some();
        let source = match parsed {
            _ if describe.is_some_and(|it| it != Request::Describe(Target::Statement(name))) => {
                None
            }
            Some(source) => name.is_empty().then_some(source),
            None => self.statements.get(name).map(Source::Prepared),
        }?;
        // Only a Flush just before a Sync is a part of it.
        let flushes = unread[length..].starts_with(FLUSH_AND_SYNC);
        length += usize::from(flushes) * (FLUSH_AND_SYNC.len() - SYNC.len());
        let messages = Messages {
            length,
            is_query: false,
            parses: parsed.is_some(),
            describes_statement: describe.is_some(),
            binds_first: early_describe.is_none(),
            describes_portal,
            rows_max,
            closes_portal,
            ends_batch: unread[length..].starts_with(SYNC),
        };
        Some(Execution { source, values, messages })
    }

    /// Whether a lane may try the first statement of a block, or all of a transaction that is none.
    pub fn fits_lane(&self) -> bool {
        let is_in_block = matches!(self.transaction, Transaction::Deferred);
        let (unread, mut length) = (self.input.from(self.cursor.at), 0);
        for _ in 0..STATEMENTS_MAX {
            let Some(Execution { messages, .. }) = self.execution_in(&unread[length..]) else {
                break;
            };
            length += messages.length;
            if is_in_block || messages.ends_batch {
                return length <= BYTES_MAX && self.may_enter_lane();
            }
        }
        false
    }
}
