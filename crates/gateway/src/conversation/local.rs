//! Answers what needs no backend: BEGIN, the end of a transaction that has not started or is
//! already rolled back, and everything that such a transaction refuses.

use std::rc::Rc;

use interlock_wire::backend::{self, put_command_complete};
use interlock_wire::frontend::{NO_TYPES, Request, Target};
use interlock_wire::{Diagnostic, Fields, Violation, put_message};

use super::hand_off::CutShort;
use super::requests::{Message, Step};
use super::statements::{Description, Statement};
use super::{Begin, BoundEnding, Conversation, Need, Transaction};
use crate::errors;
use crate::sql::{Control, Kind};

impl Conversation {
    /// `None` if the message must go to a backend. No transaction is running on one.
    pub(super) fn answer_locally(&mut self, message: Message) -> Option<Step> {
        if let Some(step) = self.keep_house(message) {
            return Some(step);
        }
        let rolled_back = self.is_rolled_back();
        let has_failed = matches!(self.transaction, Transaction::Failed(_));
        match message.request {
            Request::Flush => self.show(),
            Request::Sync => match self.transaction {
                Transaction::Doomed { in_block: false, .. } => return Some(self.reject(message)),
                _ => self.ready(),
            },
            // Only a backend that the session has kept can have anything else to close.
            Request::Close(target) if rolled_back || self.backend.is_none() => {
                self.close_on_pinned_backend(target);
                match target {
                    Target::Statement(name) => {
                        self.statements.set(message.at, name, None);
                        self.statements.of_sql.remove(name);
                    }
                    Target::Portal(name) => {
                        self.block.has_begin_portal &= !name.is_empty();
                        self.lane
                            .iter_mut()
                            .filter(|_| name.is_empty())
                            .for_each(|it| it.portal = None);
                        self.block.bound_ending.take_if(|it| *it.portal == *name);
                        self.block.bound_housekeeping.take_if(|it| *it.portal == *name);
                    }
                }
                self.reply(backend::CLOSE_COMPLETE);
            }
            Request::Describe(Target::Statement(name))
                if has_failed && let Some(types) = self.statements.types_if_rowless(name) =>
            {
                put_message(&mut self.output.bytes, backend::PARAMETER_DESCRIPTION, &[&types]);
                self.reply(backend::NO_DATA);
            }
            Request::Describe(Target::Portal(portal))
                if rolled_back && self.ending_in(portal).is_some() =>
            {
                self.reply(backend::NO_DATA);
            }
            Request::Execute { portal, .. }
                if rolled_back && let Some(control) = self.ending_in(portal) =>
            {
                if !self.execute(control, b"", message) {
                    return Some(Step::Again);
                }
            }
            Request::Query { .. } if has_failed && message.head.kind == Kind::Empty => {
                self.reply(backend::EMPTY_QUERY_RESPONSE);
                self.statements.set(message.at, b"", None);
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
        Some(Step::Consumed(message.length))
    }

    pub(super) fn is_rolled_back(&self) -> bool {
        matches!(self.transaction, Transaction::Doomed { .. } | Transaction::Failed(_))
    }

    /// The COMMIT or ROLLBACK that the client has bound to this portal, if any.
    pub(super) fn ending_in(&self, portal: &[u8]) -> Option<Control> {
        self.block.bound_ending.as_ref().filter(|it| *it.portal == *portal).map(|it| it.control)
    }

    fn allowed_control(&self, kind: Kind) -> Option<Control> {
        let Kind::Control(control) = kind else { return None };
        let is_idle = matches!(self.transaction, Transaction::None);
        (is_idle == matches!(control, Control::Begin { .. })).then_some(control)
    }

    fn control(&mut self, control: Control, message: Message) -> Option<Step> {
        if matches!(control, Control::Commit { .. }) && self.has_lane_written_before_slot() {
            return None;
        }
        match message.request {
            Request::Parse { name, text, types: NO_TYPES } => {
                self.parse_locally(message.at, name, text)?;
            }
            Request::Describe(Target::Statement(name)) => self.describe_locally(name)?,
            // A named portal outlives its BEGIN.
            Request::Bind { portal: [_, ..], .. } if matches!(control, Control::Begin { .. }) => {
                return None;
            }
            Request::Bind { portal, statement, values } if self.is_rolled_back() => {
                self.parameterless(statement).filter(|_| is_empty_bind(values) == Ok(true))?;
                self.block.bound_housekeeping.take_if(|it| *it.portal == *portal);
                self.block.bound_ending = Some(BoundEnding { portal: portal.into(), control });
                self.reply(backend::BIND_COMPLETE);
            }
            Request::Bind { .. } => return self.bind_and_execute(control, message),
            Request::Query { text } => {
                if !self.execute(control, text, message) {
                    return Some(Step::Again);
                }
                if let Some(rest_at) = message.head.rest_at {
                    self.cursor.skip += rest_at;
                    return Some(Step::Again);
                }
                self.statements.set(message.at, b"", None);
                self.ready();
            }
            _ => return None,
        }
        Some(Step::Consumed(message.length))
    }

    /// Parses a statement that has no parameters and returns no rows.
    pub(super) fn parse_locally(&mut self, at: u64, name: &[u8], text: &[u8]) -> Option<()> {
        let statement = Statement::new(text, NO_TYPES);
        if name.is_empty() {
            statement.description.get_or_init(Description::of_command);
        } else {
            if self.statements.get(name).is_some() || self.statements.is_full() {
                return None;
            }
            statement.form.get_or_init(|| statement.describe(NO_TYPES, &[], 0, None));
        }
        self.statements.set(at, name, Some(Rc::new(statement)));
        self.reply(backend::PARSE_COMPLETE);
        Some(())
    }

    pub(super) fn describe_locally(&mut self, name: &[u8]) -> Option<()> {
        self.parameterless(name)?;
        put_message(&mut self.output.bytes, backend::PARAMETER_DESCRIPTION, &[NO_TYPES]);
        self.reply(backend::NO_DATA);
        Some(())
    }

    /// A transaction that may still get a backend must have its portals there, so the gateway takes
    /// its Bind only together with the Execute. Waiting for that is allowed, since no reply is due
    /// before a Flush or a Sync.
    fn bind_and_execute(&mut self, control: Control, message: Message) -> Option<Step> {
        let Request::Bind { portal, statement, values } = message.request else { return None };
        let statement =
            self.parameterless(statement).filter(|_| is_empty_bind(values) == Ok(true))?;
        let (mut length, mut described) = (0, false);
        let execute_length = loop {
            let next = Request::first(&message.following[length..], 0).ok()?;
            let Some((request, its_length)) = next else { return Some(Step::Wait(Need::Nothing)) };
            length += its_length;
            match request {
                Request::Describe(Target::Portal(it)) if it == portal && !described => {
                    described = true;
                }
                Request::Execute { portal: it, .. } if it == portal => break its_length,
                _ => return None,
            }
        };
        self.reply(backend::BIND_COMPLETE);
        if described {
            self.reply(backend::NO_DATA);
        }
        let at = message.at + (message.length + length - execute_length) as u64;
        let done = self.execute(control, &statement.text, Message { at, ..message });
        Some(if done { Step::Consumed(message.length + length) } else { Step::Again })
    }

    fn parameterless(&self, name: &[u8]) -> Option<Rc<Statement>> {
        self.statements.get(name).filter(|statement| *statement.declared == *NO_TYPES).cloned()
    }

    /// Returns false if it failed, or needs a verdict.
    fn execute(&mut self, control: Control, text: &[u8], message: Message) -> bool {
        let (tag, in_block) = match (control, &self.transaction) {
            (Control::Begin { tag, plain }, _) => {
                self.begin = (!plain).then(|| Begin { text: text.into(), chained: false });
                (tag, true)
            }
            // Drivers take the tag ROLLBACK for success, and may have swallowed the first error.
            (
                Control::Commit { chain },
                Transaction::Doomed { error, .. } | Transaction::Failed(error),
            ) if !((errors::is_cancel(error) || self.block.has_failed_by_itself)
                && matches!(self.transaction, Transaction::Failed(_))) =>
            {
                // PostgreSQL chains from a failed block, so what follows must not run as if it stood alone.
                let in_block = chain && matches!(self.transaction, Transaction::Failed(_));
                let error = Diagnostic::clone(error);
                self.forget_block();
                self.fail(message.at, error, in_block);
                return false;
            }
            (Control::Commit { chain }, Transaction::Deferred)
                if let Some(lane) = self.lane.take_if(|it| it.buffer.has_written()) =>
            {
                let mut cut_short = CutShort::Execute;
                if let Request::Query { .. } = message.request {
                    self.statements.set(message.at, b"", None);
                    cut_short = CutShort::Query;
                }
                self.hand_off_buffer(&lane, message.at, cut_short, chain);
                return false;
            }
            (Control::Commit { chain }, Transaction::Deferred) => ("COMMIT", chain),
            (Control::Commit { chain } | Control::Rollback { chain }, _) => ("ROLLBACK", chain),
        };
        if let Some(begin) = &mut self.begin {
            begin.chained = !matches!(control, Control::Begin { .. });
        }
        if self.is_in_lane() {
            self.show();
        }
        self.forget_block();
        self.begun_at = self.now;
        self.block.has_begin_portal =
            matches!((control, message.request), (Control::Begin { .. }, Request::Bind { .. }));
        self.transaction = if in_block { Transaction::Deferred } else { Transaction::None };
        put_command_complete(&mut self.output.bytes, tag);
        true
    }

    /// Fails a message of a transaction that has been rolled back.
    fn reject(&mut self, message: Message) -> Step {
        match std::mem::replace(&mut self.transaction, Transaction::None) {
            Transaction::Doomed { error, in_block } => self.fail(message.at, *error, in_block),
            Transaction::Failed(cause)
                if self.block.is_error_due && self.housekeeping_in(message.request).is_none() =>
            {
                self.fail(message.at, *cause, true);
            }
            Transaction::Failed(cause) => {
                let is_error_due = self.block.is_error_due;
                self.fail(message.at, self.error_in_failed_block(message.request), false);
                (self.transaction, self.block.is_error_due) =
                    (Transaction::Failed(cause), is_error_due);
            }
            _ => unreachable!("only a transaction that was rolled back rejects messages"),
        }
        Step::Again
    }

    /// PostgreSQL looks for a statement before it looks at the block.
    fn error_in_failed_block(&self, request: Request) -> Diagnostic {
        match request {
            Request::Bind { statement: name, .. } | Request::Describe(Target::Statement(name))
                if self.statements.get(name).is_none()
                    && !self.statements.of_sql.contains(name) =>
            {
                errors::unknown_statement(name)
            }
            _ => errors::in_failed_block(),
        }
    }

    pub(super) fn reply(&mut self, tag: u8) {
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
