//! Sends a client's message to its backend, with whatever must go before it.

use std::rc::Rc;
use std::time::Duration;

use interlock_link::UNKNOWN_NAME_REMARK;
use interlock_wire::frontend::{NO_TYPES, NO_VALUES, Request, Target, put_function_call};
use interlock_wire::{Diagnostic, put_message};

use super::backend::{ADOPT_OID, OPEN_SESSION_OID, StatementSlot};
use super::preparing::Resolved;
use super::replies::{Expected, ReplyKind};
use super::requests::{ClientMessage, ServeStep};
use super::transaction::Progress;
use super::{ClientTransaction, Conversation, Need, RunningTransaction};
use crate::errors;
use crate::sql::{self, SqlKind};

/// How long a lone COMMIT or ROLLBACK is left to free its locks by itself.
const CLOSING_GRACE: Duration = Duration::from_millis(20);

/// A request that fails in any state, and so stands in for an error that the gateway has found.
pub const FAILING_REQUEST: Request = Request::Execute { portal: b"interlock/refusal", rows_max: 0 };

impl Conversation {
    /// Sends the message at the cursor to the backend, and starts the transaction there if need be.
    pub(super) fn forward(&mut self, message: ClientMessage, now: Duration) -> ServeStep {
        let ClientMessage { request, at, .. } = message;
        if let Request::FunctionCall { function: OPEN_SESSION_OID | ADOPT_OID, .. } = request {
            if !self.expected.is_empty() {
                return self.stall();
            }
            let cause = None;
            self.fail_unsent(SqlKind::Other, cause, errors::forbidden_function());
            return ServeStep::Again;
        }
        if !self.is_running() {
            self.start_running(now);
        }
        let may_run_query =
            matches!(request, Request::Query { .. } | Request::Parse { .. } | Request::Bind { .. });
        if may_run_query && self.is_barrier_delegated() {
            self.signals.delegate_barrier();
        }
        match request {
            Request::Query { text } => self.query(text, message, now),
            Request::Parse { name: b"", text, types } => self.parse_unnamed(at, text, types),
            // A DEALLOCATE may be on its way. An adoption is none, and must not be waited for:
            // alone it ends idle, which gives the backend away before this message has been sent.
            Request::Parse { name, .. }
                if self.statements.get(name).is_some()
                    && self.expected.iter().any(|it| !matches!(it.reply, ReplyKind::Adopt)) =>
            {
                return self.stall();
            }
            Request::Parse { name, text, types } => self.parse_named(at, name, text, types),
            // PostgreSQL describes these even in a failed block, or once their table is gone, when
            // they could not be prepared again. An empty statement gets the same description.
            Request::Describe(Target::Statement(name))
                if self.statements.types_if_rowless(name).is_some() =>
            {
                let types = &self.statements.types_if_rowless(name).expect("just seen");
                let slot = self.new_slot();
                self.send(
                    Request::Parse { name: slot.name(), text: b"", types },
                    ReplyKind::Reload,
                );
                self.send(Request::Describe(Target::Statement(slot.name())), ReplyKind::Describe);
                self.backend().unwanted.push(slot);
            }
            Request::Bind { statement: name, .. } | Request::Describe(Target::Statement(name)) => {
                match self.resolve(name) {
                    Resolved::Slot(slot) => self.use_statement(slot.name(), message, now),
                    Resolved::Same => self.use_statement(name, message, now),
                    Resolved::Refused(error) => self.send_refusal(error),
                    Resolved::Later => return self.stall(),
                }
            }
            Request::Describe(Target::Portal(_)) => self.send(request, ReplyKind::Describe),
            Request::Execute { .. } => {
                self.running().progress.has_executed = true;
                self.send(request, ReplyKind::Execute);
                if self.running().pipeline.has_bound_copy {
                    // Whatever followed it would be read as part of the COPY.
                    self.stall();
                }
            }
            Request::Close(target) => self.close_target(target),
            Request::FunctionCall { .. } => {
                self.note_statement(SqlKind::Other, now);
                self.send(request, ReplyKind::Call);
            }
            Request::Sync => self.sync(),
            Request::Flush => {
                self.show();
                self.flush();
            }
            Request::CopyData(_)
            | Request::CopyDone
            | Request::CopyFail { .. }
            | Request::Terminate => {
                unreachable!("these are passed over")
            }
        }
        ServeStep::Consumed(message.length)
    }

    /// Sends the client's Sync.
    ///
    /// PostgreSQL 18 stays in a pipeline's implicit block through a Query. A Sync that follows with
    /// no statement before it then reports the backend as idle without committing, and the next
    /// statement, which may be another client's, fails. So we give that Sync an empty statement.
    fn sync(&mut self) {
        let running = self.running();
        if running.pipeline.may_be_left_in_implicit_block() && !running.errors.since_ready {
            let slot = self.new_slot();
            let empty = Request::Parse { name: slot.name(), text: b"", types: NO_TYPES };
            self.send(empty, ReplyKind::Reload);
            self.backend().unwanted.push(slot);
        }
        self.send(Request::Sync, ReplyKind::Sync);
    }

    /// Queues the session and the deferred BEGIN, so that they leave in one write with the first
    /// statement. BEGIN goes without a Sync, so its reply comes back with that statement's too.
    pub(super) fn start_running(&mut self, now: Duration) {
        let deferred = matches!(self.transaction, ClientTransaction::Deferred);
        let progress = Progress { was_deferred: deferred, ..Progress::default() };
        let running = RunningTransaction { began: now, progress, ..RunningTransaction::default() };
        self.transaction = ClientTransaction::Running(running);
        self.adopt();
        match self.begin.take() {
            _ if !deferred => {}
            None => {
                let has_begin = self.backend().has_begin;
                self.send_begin(StatementSlot::BEGIN.name(), (!has_begin).then_some(b"BEGIN"));
            }
            Some(begin) => {
                self.send_begin(b"", Some(&begin.text));
                if begin.chained {
                    // PostgreSQL keeps the modes of a chained transaction through an error, but
                    // not those that BEGIN gave.
                    self.send_begin(b"", Some(b"COMMIT AND CHAIN"));
                }
                self.begin = Some(begin);
            }
        }
    }

    /// Runs the statement with this name, which is first prepared from `text` if that is given.
    fn send_begin(&mut self, name: &[u8], text: Option<&[u8]>) {
        let out = &mut self.backend().outgoing.bytes;
        if let Some(text) = text {
            Request::Close(Target::Statement(name)).put(out);
            Request::Parse { name, text, types: NO_TYPES }.put(out);
        }
        Request::Bind { portal: b"", statement: name, values: NO_VALUES }.put(out);
        let plain = !name.is_empty();
        self.send(Request::Execute { portal: b"", rows_max: 0 }, ReplyKind::Begin { plain });
    }

    /// Makes the backend this client's session, unless it is that already.
    pub(super) fn adopt(&mut self) {
        let backend = self.backend.as_mut().expect("a session is adopted by a backend");
        let same = |it: &Rc<_>| Rc::ptr_eq(it, &self.session) || it.state == self.session.state;
        if !backend.session.as_ref().is_some_and(same) {
            put_function_call(&mut backend.outgoing.bytes, ADOPT_OID, &self.session.state);
            backend.session = Some(self.session.clone());
            self.expected.push_back(Expected { at: self.cursor.at, reply: ReplyKind::Adopt });
        }
    }

    /// Sends a message on behalf of the one at the cursor.
    pub(super) fn send(&mut self, request: Request, reply: ReplyKind) {
        request.put(&mut self.backend().outgoing.bytes);
        self.expect(reply);
    }

    /// Records the reply that the message which was just sent will get.
    fn expect(&mut self, reply: ReplyKind) {
        match reply {
            ReplyKind::Execute => self.running().pipeline.sent_execute(),
            ReplyKind::Query { .. } | ReplyKind::Call => self.running().pipeline.sent_simple(),
            _ => {}
        }
        if reply.ends_in_ready() {
            self.running().pipeline.sent_sync();
        } else {
            self.running().pipeline.sent_extended();
        }
        self.expected.push_back(Expected { at: self.cursor.at, reply });
    }

    /// Sends nothing more until the backend has answered all that it has been sent.
    pub(super) fn stall(&mut self) -> ServeStep {
        self.running().pipeline.stall();
        self.flush();
        ServeStep::Wait(Need::Nothing)
    }

    fn flush(&mut self) {
        if self.running().pipeline.take_flush() {
            Request::Flush.put(&mut self.backend().outgoing.bytes);
        }
    }

    /// Sends the CopyDone or CopyFail that ends the client's data.
    pub(super) fn end_copy(&mut self, request: Request) {
        request.put(&mut self.backend().outgoing.bytes);
        self.running().pipeline.sent_copy_end();
        self.flush();
    }

    /// Fails the message at the cursor with `error`. The backend is made to fail at this very
    /// point, so that its transaction, its savepoints and the rest of the pipeline fare as they
    /// would after an error of its own.
    pub(super) fn send_refusal(&mut self, error: Diagnostic) {
        self.send(FAILING_REQUEST, ReplyKind::Refusal(Box::new(error)));
    }

    /// Sends what is left of a Query. The statements that have been served are replaced with
    /// blanks, so that offsets still mean the same.
    fn query(&mut self, text: &[u8], message: ClientMessage, now: Duration) {
        self.note_statement(message.head.alone(), now);
        self.statements.remove(message.at, b"");
        self.running().parsing.has_unnamed = false;
        self.running().progress.query_ends_block =
            self.cursor.skip == 0 && message.head.kind.ends_block();
        let blanks = vec![b' '; self.cursor.skip];
        let is_unknown = message.head.kind == SqlKind::Setting
            && sql::deallocated_name(text).is_some_and(|name| self.statements.get(&name).is_none());
        let remark = if is_unknown { UNKNOWN_NAME_REMARK.as_bytes() } else { b"" };
        put_message(&mut self.backend().outgoing.bytes, b'Q', &[&blanks, text, remark, b"\0"]);
        self.expect(ReplyKind::Query { empty: message.head.kind == SqlKind::Empty });
    }

    fn use_statement(&mut self, name: &[u8], message: ClientMessage, now: Duration) {
        if let Request::Bind { portal, values, .. } = message.request {
            self.note_statement(message.head.kind, now);
            if message.head.kind == SqlKind::Copy {
                self.running().pipeline.has_bound_copy = true;
            }
            let reply = ReplyKind::Bind { ending: message.head.kind.ending() };
            self.send(Request::Bind { portal, statement: name, values }, reply);
        } else {
            self.send(Request::Describe(Target::Statement(name)), ReplyKind::Describe);
        }
    }

    fn note_statement(&mut self, kind: SqlKind, now: Duration) {
        let alone = kind.ends_block()
            && !self.expected.iter().any(|it| matches!(it.reply, ReplyKind::Execute));
        let running = self.running();
        running.progress.note_statement(kind);
        running.spared_until = if alone { now + CLOSING_GRACE } else { Duration::ZERO };
    }
}
