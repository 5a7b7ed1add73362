//! Sends a client's message to its backend, with whatever must go before it.

use std::rc::Rc;
use std::time::Duration;

use interlock_link::lane::Duty;
use interlock_link::{Adoption, Begun, WriteLocks, resumed};
use interlock_wire::frontend::{NO_TYPES, NO_VALUES, Request, Target};
use interlock_wire::{Diagnostic, put_message};

use super::backend::{ADOPT_OID, OPEN_SESSION_OID, Slot};
use super::preparing::Resolved;
use super::replies::{Expected, Reply, Source};
use super::requests::{Message, Step};
use super::states::{Batch, End, Extent, Flow, Snapshots};
use super::transaction::QueryProgress;
use super::{Conversation, Need, Running, Transaction};
use crate::errors;
use crate::sql::{self, Kind};

/// How long a lone COMMIT or ROLLBACK is left to free its locks by itself.
const CLOSING_GRACE: Duration = Duration::from_millis(20);

/// Fails in any state, and so stands in for an error that the gateway has found.
pub const POISON: Request = Request::Execute { portal: b"interlock/refusal", rows_max: 0 };

impl Conversation {
    pub(super) fn forward(&mut self, message: Message, now: Duration) -> Step {
        let Message { request, at, .. } = message;
        if let Request::FunctionCall { function: OPEN_SESSION_OID | ADOPT_OID, .. } = request {
            if !self.expected.is_empty() {
                return self.stall();
            }
            self.turn_away(Kind::Other, false, None, errors::forbidden_function());
            return Step::Again;
        }
        if !self.is_running() {
            self.start_running(now);
        }
        if let Some(step) = self.use_spent_portal(message) {
            return step;
        }
        match request {
            Request::Query { text } => self.query(text, message, now),
            Request::Parse { name: b"", text, types } => self.parse_unnamed(at, text, types),
            // A DEALLOCATE may be on its way. An adoption is none, and must not be waited for: alone
            // it ends idle, which gives the backend away before this message has been sent.
            Request::Parse { name, .. }
                if self.statements.get(name).is_some()
                    && self.expected.iter().any(|it| !matches!(it.reply, Reply::Adopt)) =>
            {
                return self.stall();
            }
            Request::Bind { statement: [_, ..], .. }
                if self.running().bound.may_deallocate && self.is_executing() =>
            {
                return self.stall();
            }
            Request::Describe(Target::Statement([_, ..])) if self.is_executing() => {
                return self.stall();
            }
            Request::Parse { name, text, types } => self.parse_named(name, text, types, now),
            // PostgreSQL describes these even in a failed block, or once their table is gone, when
            // they could not be prepared again. An empty statement gets the same description.
            Request::Describe(Target::Statement(name))
                if self.statements.types_if_rowless(name).is_some() =>
            {
                let types = &self.statements.types_if_rowless(name).expect("just seen");
                let slot = self.new_slot();
                self.send(Request::Parse { name: slot.name(), text: b"", types }, Reply::Reload);
                self.send(Request::Describe(Target::Statement(slot.name())), Reply::Describe);
                self.backend().unwanted.push(slot);
            }
            Request::Bind { statement: name, .. } | Request::Describe(Target::Statement(name)) => {
                match self.resolve(name) {
                    Resolved::Slot(slot) if self.is_bound_for_another(slot, name) => {
                        return self.stall();
                    }
                    Resolved::Slot(slot) => self.use_statement(name, Some(slot), message, now),
                    Resolved::Same => self.use_statement(name, None, message, now),
                    Resolved::Refused(error) => self.send_refusal(error),
                    Resolved::Later => return self.stall(),
                }
            }
            Request::Describe(Target::Portal(_)) => self.send(request, Reply::Describe),
            Request::Execute { portal, .. } => {
                let running = self.running();
                running.end.is_sent |=
                    running.bound.ending_portal.take_if(|it| **it == *portal).is_some();
                self.running().executed = true;
                self.send(request, Reply::Execute);
                if self.running().bound.has_copy {
                    // Whatever followed it would be read as part of the COPY.
                    self.stall();
                }
            }
            Request::Close(target) => self.close_target(target),
            Request::FunctionCall { .. } => {
                self.note_statement(Kind::Other, now);
                self.send(request, Reply::Call);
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
        Step::Consumed(message.length)
    }

    /// Sends the client's Sync.
    ///
    /// PostgreSQL 18 stays in a pipeline's implicit block through a Query. A Sync that follows with
    /// no statement before it then reports the backend as idle without committing, and the next
    /// statement, which may be another client's, fails. So we give that Sync an empty statement.
    fn sync(&mut self) {
        let running = self.running();
        if running.has_mixed_protocols && !running.errored {
            let slot = self.new_slot();
            let empty = Request::Parse { name: slot.name(), text: b"", types: NO_TYPES };
            self.send(empty, Reply::Reload);
            self.backend().unwanted.push(slot);
        }
        self.send(Request::Sync, Reply::Sync);
    }

    /// Queues the session and the deferred BEGIN, so that they leave in one write with the first
    /// statement. BEGIN goes without a Sync, so its reply comes back with that statement's too.
    pub(super) fn start_running(&mut self, now: Duration) {
        let deferred = matches!(self.transaction, Transaction::Deferred);
        let extent = if deferred { Extent::Block } else { Extent::Implicit };
        self.transaction =
            Transaction::Running(Running { began: now, deferred, extent, ..Running::default() });
        self.unit.iter_mut().for_each(|unit| _ = unit.began.get_or_insert(now));
        let is_chained = self.begin.as_ref().is_some_and(|it| it.chained);
        let is_patient = self.has_begun_like_knex();
        let is_late = deferred
            && (self.begun_at < now || is_patient)
            && self.postponed.is_none()
            && !self.is_convoy;
        self.adopt(is_late.then_some(Begun { at: self.begun_at, is_chained, is_patient }));
        self.send_closures();
        match self.begin.take() {
            // Any utility statement that takes no snapshot will do, for a backend to take over from a lane.
            _ if !deferred && self.has_run_in_lane() => {
                self.send_begin(b"", Some(b"SHOW transaction_isolation"))
            }
            _ if !deferred => {}
            None => {
                let has_begin = self.backend().has_begin;
                self.send_begin(Slot::BEGIN.name(), (!has_begin).then_some(b"BEGIN"));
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
        if deferred && !self.block.has_begin_portal {
            self.send(Request::Close(Target::Portal(b"")), Reply::BeginClosed);
        }
        self.leave_lane();
        // The lane must let go of its tables, even if the statement that follows waits.
        if self.running().lane_snapshot.is_some() {
            self.flush();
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
        self.send(Request::Execute { portal: b"", rows_max: 0 }, Reply::Begin { plain });
    }

    /// Makes the backend this client's session, and tells it about the locks and the start of its next
    /// transaction. It sends nothing if the backend knows all that.
    pub(super) fn adopt(&mut self, begun: Option<Begun>) {
        let write_locks = if self.has_yielded { WriteLocks::Taken } else { WriteLocks::ByMode };
        let backend = self.backend.as_mut().expect("a session is adopted by a backend");
        let same = |it: &Rc<_>| Rc::ptr_eq(it, &self.session) || it.state == self.session.state;
        let state = (!backend.session.as_ref().is_some_and(same)).then_some(&*self.session.state);
        let lane = self.lane.as_ref().and_then(|it| it.continuation()).map(Duty::Continue);
        let line = self.unit.as_mut().and_then(|it| it.line.take());
        let queued = line.as_ref().map(|it| it.until(self.now));
        let has_duty = lane.is_some() || queued.is_some() || backend.has_duty;
        let is_another_client = std::mem::replace(&mut backend.client, self.client) != self.client;
        if state.is_some()
            || is_another_client
            || has_duty
            || backend.write_locks != write_locks
            || begun.is_some()
        {
            let mut out = std::mem::take(&mut backend.outgoing.bytes);
            backend.put_adoption(
                &mut out,
                Adoption { lane, write_locks, is_another_client, state, begun, queued },
            );
            backend.outgoing.bytes = out;
            backend.session = Some(self.session.clone());
            self.expected.push_back(Expected { at: self.cursor.at, reply: Reply::Adopt });
        }
    }

    /// Sends a message on behalf of the one at the cursor.
    pub(super) fn send(&mut self, request: Request, reply: Reply) {
        request.put(&mut self.backend().outgoing.bytes);
        self.expect(reply);
    }

    /// Nothing is sent past a message that ends in ReadyForQuery until that has come: if the
    /// transaction is handed off, the next one must not start before the verdict.
    fn expect(&mut self, reply: Reply) {
        let (last, running) = (reply.ends_in_ready(), self.running());
        let has_open_execute = running.batch == Batch::Executing;
        running.has_mixed_protocols |= last && has_open_execute && !matches!(reply, Reply::Sync);
        running.batch = if last {
            Batch::Synced
        } else if has_open_execute || matches!(reply, Reply::Execute) {
            Batch::Executing
        } else {
            Batch::Open
        };
        running.flow = if last { Flow::Stalled } else { Flow::Unflushed };
        self.expected.push_back(Expected { at: self.cursor.at, reply });
    }

    /// Sends nothing more until the backend has answered all that it has been sent.
    pub(super) fn stall(&mut self) -> Step {
        self.flush();
        self.running().flow = Flow::Stalled;
        Step::Wait(Need::Nothing)
    }

    /// The client has sent something that its backend does not get yet. Any message stops PostgreSQL's
    /// `idle_in_transaction_session_timeout` until the next ReadyForQuery.
    pub(super) fn stop_idle_timer(&mut self) {
        if let Transaction::Running(running) = &mut self.transaction
            && (self.session.idle_in_block_timeout_ms > 0 || running.unsettled.is_some())
            && running.roused_at.replace(self.cursor.at) != Some(self.cursor.at)
        {
            Request::Flush.put(&mut self.backend().outgoing.bytes);
        }
    }

    fn flush(&mut self) {
        if self.running().flow == Flow::Unflushed {
            self.running().flow = Flow::Flushed;
            Request::Flush.put(&mut self.backend().outgoing.bytes);
        }
    }

    pub(super) fn end_copy(&mut self, request: Request) {
        request.put(&mut self.backend().outgoing.bytes);
        let running = self.running();
        running.copying = false;
        if running.flow == Flow::Unflushed {
            running.flow = Flow::Flushed;
        }
        if running.batch != Batch::Synced {
            Request::Flush.put(&mut self.backend().outgoing.bytes);
        }
    }

    /// The backend is made to fail at this very point, so that its transaction, its savepoints
    /// and the rest of the pipeline fare as they would after an error of its own.
    pub(super) fn send_refusal(&mut self, error: Diagnostic) {
        self.send(POISON, Reply::Refusal(Box::new(error)));
    }

    /// What is done with goes ahead as a comment, for `current_query()` to show.
    fn query(&mut self, text: &[u8], message: Message, now: Duration) {
        self.note_statement(message.head.alone(), now);
        self.statements.set(message.at, b"", None);
        self.running().has_unnamed = false;
        self.running().query = Some(QueryProgress { start: self.cursor, completed: 0 });
        self.running().only_resets = sql::only_resets(text);
        if sql::may_end_block(text) {
            self.running().extent = Extent::MayEnd;
        }
        let preamble = resumed::preamble(message.done, text);
        let remark = self.remark_for(text);
        let parts = [&preamble, text, remark.as_bytes(), b"\0"];
        put_message(&mut self.backend().outgoing.bytes, b'Q', &parts);
        let shift = preamble.len() - message.done.len();
        self.expect(Reply::Query { empty: message.head.kind == Kind::Empty, shift });
    }

    fn use_statement(&mut self, name: &[u8], slot: Option<Slot>, message: Message, now: Duration) {
        let name = slot.as_ref().map_or(name, Slot::name);
        if let Request::Bind { portal, statement, values } = message.request {
            let resets = self.cycle.is_whole_reset
                || message.head.kind == Kind::Setting
                    && self.statements.get(statement).is_some_and(|it| sql::only_resets(&it.text));
            let running = self.running();
            running.only_resets = resets && (running.only_resets || !running.executed);
            self.note_statement(message.head.kind, now);
            let running = self.running();
            running.bound.ending_portal.take_if(|it| **it == *portal);
            running.bound.earlier_ending_portal.take_if(|it| **it == *portal);
            running.bound.setting_portal =
                (message.head.kind == Kind::Setting).then(|| portal.into());
            if message.head.kind.ends_block() {
                let bound = &mut running.bound;
                bound.earlier_ending_portal = bound.ending_portal.replace(portal.into());
                bound.has_other_ending |= bound.earlier_ending_portal.is_some();
            }
            self.running().bound.has_copy |= message.head.kind == Kind::Copy;
            let statement = self.statements.get(statement).cloned();
            self.running().bound.may_deallocate |=
                statement.as_ref().is_some_and(|it| it.deallocates);
            let sets_config = statement.as_ref().is_some_and(|it| it.sets_config);
            let housekeeping = statement.clone().filter(|it| it.housekeeping.is_some());
            let source = statement.zip(slot).map(|(statement, slot)| Source { statement, slot });
            let reply = Reply::Bind {
                ending: message.head.kind.ending(),
                housekeeping,
                source,
                sets_config,
            };
            self.send(Request::Bind { portal, statement: name, values }, reply);
        } else {
            self.send(Request::Describe(Target::Statement(name)), Reply::Describe);
        }
    }

    fn note_statement(&mut self, kind: Kind, now: Duration) {
        let closing = kind.ends_block();
        let alone = closing && !self.is_executing();
        let running = self.running();
        running.executed = true;
        running.bound.setting_portal = None;
        running.extent = running.extent.after(kind);
        if running.end.is_sent {
            running.snapshots = Snapshots::None;
        }
        running.end = End { is_sent: closing, has_run: false };
        running.spared_until = if alone { now + CLOSING_GRACE } else { Duration::ZERO };
    }
}
