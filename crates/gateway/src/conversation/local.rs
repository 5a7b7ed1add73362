//! Answers what needs no backend: BEGIN, the end of a transaction that has not started or is
//! already rolled back, and everything that such a transaction refuses.

use std::rc::Rc;

use interlock_wire::backend::{self, put_command_complete};
use interlock_wire::frontend::{NO_TYPES, Request, Target};
use interlock_wire::{Diagnostic, Fields, Violation, put_message};

use super::requests::{ClientMessage, ServeStep};
use super::statements::PreparedStatement;
use super::transaction::Block;
use super::{Begin, BoundBlockEnd, ClientTransaction, Conversation, Need};
use crate::errors;
use crate::sql::{SqlKind, TransactionControl};

impl Conversation {
    /// Answers the message without a backend, or returns `None` if it must go to one. No
    /// transaction is running on a backend.
    pub(super) fn answer_locally(&mut self, message: ClientMessage) -> Option<ServeStep> {
        let rolled_back = self.is_rolled_back();
        match message.request {
            Request::Flush => self.show(),
            Request::Sync => match self.transaction {
                ClientTransaction::Doomed { block: Block::Outside, .. } => {
                    return Some(self.reject(message));
                }
                _ => self.ready(),
            },
            // Only a backend that the session has kept can have anything else to close.
            Request::Close(target) if rolled_back || self.backend.is_none() => {
                match target {
                    Target::Statement(name) => self.statements.remove(message.at, name),
                    Target::Portal(name) => {
                        drop(self.bound_block_end.take_if(|it| *it.portal == *name))
                    }
                }
                self.reply(backend::CLOSE_COMPLETE);
            }
            Request::Describe(Target::Statement(name))
                if matches!(self.transaction, ClientTransaction::Failed(_))
                    && let Some(types) = self.statements.types_if_rowless(name) =>
            {
                put_message(&mut self.output.bytes, backend::PARAMETER_DESCRIPTION, &[&types]);
                self.reply(backend::NO_DATA);
            }
            Request::Describe(Target::Portal(portal))
                if rolled_back && self.block_end_in(portal).is_some() =>
            {
                self.reply(backend::NO_DATA);
            }
            Request::Execute { portal, .. }
                if rolled_back && let Some(control) = self.block_end_in(portal) =>
            {
                if !self.execute(control, b"", message) {
                    return Some(ServeStep::Again);
                }
            }
            Request::Query { .. } if rolled_back && message.head.kind == SqlKind::Empty => {
                self.reply(backend::EMPTY_QUERY_RESPONSE);
                self.ready();
            }
            _ => {
                // PostgreSQL checks the syntax of a whole string before it runs any of it, so a
                // string is split here only if nothing can be lost by that.
                let kind = if rolled_back { message.head.kind } else { message.head.alone() };
                let step = self.allowed_control(kind).and_then(|it| self.control(it, message));
                return step.or_else(|| rolled_back.then(|| self.reject(message)));
            }
        }
        Some(ServeStep::Consumed(message.length))
    }

    fn is_rolled_back(&self) -> bool {
        matches!(self.transaction, ClientTransaction::Doomed { .. } | ClientTransaction::Failed(_))
    }

    /// The COMMIT or ROLLBACK that the client has bound to this portal, if any.
    pub(super) fn block_end_in(&self, portal: &[u8]) -> Option<TransactionControl> {
        self.bound_block_end.as_ref().filter(|it| *it.portal == *portal).map(|it| it.control)
    }

    fn allowed_control(&self, kind: SqlKind) -> Option<TransactionControl> {
        let SqlKind::Control(control) = kind else { return None };
        let is_idle = matches!(self.transaction, ClientTransaction::None);
        (is_idle == matches!(control, TransactionControl::Begin { .. })).then_some(control)
    }

    fn control(
        &mut self,
        control: TransactionControl,
        message: ClientMessage,
    ) -> Option<ServeStep> {
        match message.request {
            Request::Parse { name, text, types: NO_TYPES } => {
                let statement = PreparedStatement::new(text, NO_TYPES);
                if name.is_empty() {
                    statement.rowless_types.get_or_init(|| NO_TYPES.into());
                } else {
                    if self.statements.get(name).is_some() || self.statements.is_full() {
                        return None;
                    }
                    statement.signature.get_or_init(|| statement.describe(NO_TYPES, &[], 0));
                }
                self.statements.set(message.at, name, Some(Rc::new(statement)));
                self.reply(backend::PARSE_COMPLETE);
            }
            Request::Describe(Target::Statement(name)) => {
                self.parameterless(name)?;
                put_message(&mut self.output.bytes, backend::PARAMETER_DESCRIPTION, &[NO_TYPES]);
                self.reply(backend::NO_DATA);
            }
            // A named portal outlives its BEGIN.
            Request::Bind { portal: [_, ..], .. }
                if matches!(control, TransactionControl::Begin { .. }) =>
            {
                return None;
            }
            Request::Bind { portal, statement, values } if self.is_rolled_back() => {
                self.parameterless(statement).filter(|_| is_empty_bind(values) == Ok(true))?;
                self.bound_block_end = Some(BoundBlockEnd { portal: portal.into(), control });
                self.reply(backend::BIND_COMPLETE);
            }
            Request::Bind { .. } => return self.bind_and_execute(control, message),
            Request::Query { text } => {
                if !self.execute(control, text, message) {
                    return Some(ServeStep::Again);
                }
                if let Some(rest_at) = message.head.rest_at {
                    self.cursor.skip += rest_at;
                    return Some(ServeStep::Again);
                }
                self.statements.remove(message.at, b"");
                self.ready();
            }
            _ => return None,
        }
        Some(ServeStep::Consumed(message.length))
    }

    /// Answers a Bind of transaction control together with its Execute. A transaction that may
    /// still get a backend must have its portals there, so the Bind is not taken alone. Waiting for
    /// the Execute is allowed, since no reply is due before a Flush or a Sync.
    fn bind_and_execute(
        &mut self,
        control: TransactionControl,
        message: ClientMessage,
    ) -> Option<ServeStep> {
        let Request::Bind { portal, statement, values } = message.request else { return None };
        let statement =
            self.parameterless(statement).filter(|_| is_empty_bind(values) == Ok(true))?;
        let (mut length, mut described) = (0, false);
        loop {
            let next = Request::first(&message.following[length..], 0).ok()?;
            let Some((request, its_length)) = next else {
                return Some(ServeStep::Wait(Need::Nothing));
            };
            length += its_length;
            match request {
                Request::Describe(Target::Portal(it)) if it == portal && !described => {
                    described = true;
                }
                Request::Execute { portal: it, .. } if it == portal => break,
                _ => return None,
            }
        }
        self.reply(backend::BIND_COMPLETE);
        if described {
            self.reply(backend::NO_DATA);
        }
        let done = self.execute(control, &statement.text, message);
        Some(if done { ServeStep::Consumed(message.length + length) } else { ServeStep::Again })
    }

    fn parameterless(&self, name: &[u8]) -> Option<Rc<PreparedStatement>> {
        self.statements.get(name).filter(|statement| *statement.declared == *NO_TYPES).cloned()
    }

    /// Carries out BEGIN, COMMIT or ROLLBACK without a backend. Returns false if it failed.
    fn execute(
        &mut self,
        control: TransactionControl,
        text: &[u8],
        message: ClientMessage,
    ) -> bool {
        let (tag, in_block) = match (control, &self.transaction) {
            (TransactionControl::Begin { tag, plain }, _) => {
                self.begin = (!plain).then(|| Begin { text: text.into(), chained: false });
                (tag, true)
            }
            (TransactionControl::Commit { .. }, ClientTransaction::Doomed { error, .. }) => {
                self.fail(message.at, Diagnostic::clone(error), Block::Outside);
                return false;
            }
            (TransactionControl::Commit { chain }, ClientTransaction::Deferred) => {
                ("COMMIT", chain)
            }
            (TransactionControl::Commit { chain } | TransactionControl::Rollback { chain }, _) => {
                ("ROLLBACK", chain)
            }
        };
        if let Some(begin) = &mut self.begin {
            begin.chained = !matches!(control, TransactionControl::Begin { .. });
        }
        self.bound_block_end = None;
        self.transaction =
            if in_block { ClientTransaction::Deferred } else { ClientTransaction::None };
        put_command_complete(&mut self.output.bytes, tag);
        true
    }

    /// Fails a message of a transaction that has been rolled back. Its savepoints are gone too,
    /// and going back to one gets the first error again, which a retry loop will recognize.
    fn reject(&mut self, message: ClientMessage) -> ServeStep {
        match std::mem::replace(&mut self.transaction, ClientTransaction::None) {
            ClientTransaction::Doomed { error, block } => self.fail(message.at, *error, block),
            ClientTransaction::Failed(cause) => {
                let error = match message.head.kind {
                    SqlKind::RollbackToSavepoint => Diagnostic::clone(&cause),
                    _ => errors::in_failed_block(),
                };
                self.fail(message.at, error, Block::Outside);
                self.transaction = ClientTransaction::Failed(cause);
            }
            _ => unreachable!("only a transaction that was rolled back rejects messages"),
        }
        ServeStep::Again
    }

    fn reply(&mut self, tag: u8) {
        put_message(&mut self.output.bytes, tag, &[]);
    }
}

/// Whether a Bind is well formed and carries no parameters.
pub(super) fn is_empty_bind(values: &[u8]) -> Result<bool, Violation> {
    let mut fields = Fields(values);
    let formats = fields.u16()?;
    fields.take(2 * usize::from(formats))?;
    let (parameters, result_formats) = (fields.u16()?, fields.u16()?);
    fields.take(2 * usize::from(result_formats))?;
    fields.end().map(|()| formats <= 1 && parameters == 0)
}
