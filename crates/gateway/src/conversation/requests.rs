//! Walks the client's messages, and decides when each may go ahead.

use interlock_replicator::ServiceState;
use interlock_wire::frontend::{Request, Target};
use interlock_wire::{Diagnostic, Violation};

use super::ClientTransaction;
use super::buffers::{Cursor, ReplayBuffer};
use super::step_limit::StepLimit;
use super::transaction::SinceReady;
use super::{Conversation, Drain, MemberConditions, Need, OUTPUT_BYTES_MAX, Phase, Skip};
use crate::sql::{self, SqlHead, SqlKind};
use crate::{AbortCause, errors};

/// Messages kept because they may have to be sent again. Past it a retry scope can no longer be run
/// again, and a pipeline waits for its replies.
const KEPT_BYTES_MAX: u64 = 256 << 10;

/// The message at the cursor.
#[derive(Clone, Copy)]
pub struct ClientMessage<'a> {
    /// A Query's text is only what is still to run.
    pub request: Request<'a>,
    pub at: u64,
    pub length: usize,
    /// What has arrived after it.
    pub following: &'a [u8],
    /// How its statement starts, if it has or names one.
    pub head: SqlHead,
    /// The size of the prepared statement that it names.
    statement_bytes: usize,
}

impl ClientMessage<'_> {
    /// Rewrites `SHOW transaction_read_only` so that it says `on`. JDBC and older libpq ask this to
    /// find a server that takes writes, and PostgreSQL does not know that this member will refuse
    /// them.
    fn admit_to_being_read_only(&mut self) {
        if let Request::Query { text } | Request::Parse { name: b"", text, .. } = &mut self.request
            && sql::asks_if_read_only(text)
        {
            *text = b"SELECT 'on' AS transaction_read_only";
            self.head.kind = SqlKind::Select;
        }
    }
}

/// What came of looking at a message.
pub enum ServeStep {
    /// So many bytes of input are done with.
    Consumed(usize),
    /// Something else has changed, so look again.
    Again,
    Wait(Need),
}

impl Conversation {
    /// Serves messages until one must wait. `None` means that the caller should look again.
    pub(super) fn serve(
        &mut self,
        conditions: &MemberConditions,
        steps: &mut StepLimit,
    ) -> Option<Need> {
        if self.stop_waiting_for_interrupt() {
            return None;
        }
        let mut input = std::mem::take(&mut self.input);
        let need = loop {
            let step = if self.is_copying() && !self.is_dismissed() {
                self.relay_copy(&mut input)
            } else {
                self.step(&input, conditions)
            };
            match step {
                ServeStep::Consumed(length) => {
                    self.cursor = Cursor::start_of(self.cursor.at + length as u64);
                }
                ServeStep::Again => {}
                ServeStep::Wait(need) => break Some(need),
            }
            if !matches!(self.phase, Phase::Serving)
                || self.can_release()
                || steps.is_exceeded(self.cursor)
            {
                break None;
            }
        };
        self.input = input;
        if self.lease.take_is_new() && self.can_release() {
            return None;
        }
        if need.is_some() {
            self.tidy();
        }
        need
    }

    /// Serves the message at the cursor, or says what it waits for.
    fn step(&mut self, input: &ReplayBuffer, conditions: &MemberConditions) -> ServeStep {
        if self.is_dismissed() && (self.skip != Skip::Answered || self.is_output_full()) {
            self.close(Some(&errors::terminated()));
            return ServeStep::Again;
        }
        if self.quantum.is_exhausted() || self.is_output_full() || self.is_held_up() {
            return ServeStep::Wait(Need::Nothing);
        }
        let mut message = match self.message(input) {
            Ok(Some(message)) => message,
            Ok(None) if conditions.drain == Drain::Closing && self.is_between_transactions() => {
                return self.close_after_replies(Some(errors::shutting_down()));
            }
            Ok(None) => return ServeStep::Wait(Need::Nothing),
            Err(violation) => return self.close_after_replies(Some(errors::violation(violation))),
        };
        if !self.quantum.pay(message.at, self.cost_of(message)) {
            return ServeStep::Wait(Need::Nothing);
        }
        if let Some(step) = self.pass_over(message).or_else(|| self.postpone(message)) {
            return step;
        }
        self.note_query(message, conditions.now);
        // An error in place of these would be taken for the outcome of what came before them.
        if !matches!(message.request, Request::Sync | Request::Flush) {
            if conditions.drain >= Drain::Refusing && self.is_between_transactions() {
                return self.close_after_replies(Some(errors::shutting_down()));
            }
            if self.move_if_due() {
                return ServeStep::Again;
            }
        }
        if !self.is_running()
            && let Some(step) = self.answer_locally(message)
        {
            return step;
        }
        if conditions.service_state != ServiceState::Online {
            message.admit_to_being_read_only();
        }
        self.begin_retry_scope(message);
        if let Some(step) = self.check_freshness(message, conditions) {
            return step;
        }
        if self.backend.is_none() {
            return ServeStep::Wait(Need::Backend);
        }
        self.forward(message, conditions.now)
    }

    fn message<'a>(&self, input: &'a ReplayBuffer) -> Result<Option<ClientMessage<'a>>, Violation> {
        let (at, unread) = (self.cursor.at, input.from(self.cursor.at));
        let Some((mut request, length)) = Request::first(unread, self.message_bytes_max)? else {
            return Ok(None);
        };
        let mut head = SqlHead { kind: SqlKind::Other, rest_at: None };
        let mut statement_bytes = 0;
        match &mut request {
            Request::Query { text } => {
                *text = text.get(self.cursor.skip..).unwrap_or_default();
                head = SqlHead::of(text);
            }
            Request::Parse { text, .. } => head.kind = SqlHead::of(text).alone(),
            Request::Bind { statement: name, .. } | Request::Describe(Target::Statement(name)) => {
                if let Some(statement) = self.statements.get(name) {
                    head.kind = statement.kind;
                    statement_bytes = statement.bytes();
                }
            }
            _ => {}
        }
        Ok(Some(ClientMessage {
            request,
            at,
            length,
            following: &unread[length..],
            head,
            statement_bytes,
        }))
    }

    /// The most bytes that serving a message may have to read or copy.
    fn cost_of(&self, message: ClientMessage) -> usize {
        let begin = self.begin.as_ref().map_or(0, |begin| begin.text.len());
        let lookahead = if self.postponed.is_some() { message.following.len() } else { 0 };
        message.length + message.statement_bytes + begin + lookahead + 8 * self.expected.len()
    }

    /// Whether the backend must catch up before it is sent anything more.
    fn is_held_up(&mut self) -> bool {
        if self.cursor.at - self.oldest_needed() > KEPT_BYTES_MAX {
            self.show();
            if !self.expected.is_empty() {
                self.stall();
            }
        }
        matches!(&self.transaction, ClientTransaction::Running(it) if it.pipeline.is_stalled() || it.doom.is_some())
            || self.is_backend_full()
    }

    fn is_backend_full(&self) -> bool {
        self.backend.as_ref().is_some_and(|it| it.outgoing.bytes.len() >= OUTPUT_BYTES_MAX)
    }

    /// Whether the client has no transaction, and has been told how its last one ended.
    pub(super) fn is_between_transactions(&self) -> bool {
        matches!(self.transaction, ClientTransaction::None)
            && self.retry_scope.is_none()
            && self.skip == Skip::Nothing
            && self.cursor.skip == 0
            && self.since_ready == SinceReady::NoCommit
    }

    /// Ends the conversation once the messages before this one have had their replies.
    fn close_after_replies(&mut self, error: Option<Diagnostic>) -> ServeStep {
        if !self.expected.is_empty() {
            return self.stall();
        }
        self.close(error.as_ref());
        ServeStep::Again
    }

    /// Deals with messages that are not to be served.
    fn pass_over(&mut self, message: ClientMessage) -> Option<ServeStep> {
        use Request::*;
        let finished = self.cursor.skip > 0 && message.head.kind == SqlKind::Empty;
        match (self.skip, message.request) {
            (_, Terminate) => return Some(self.close_after_replies(None)),
            (Skip::Answered | Skip::Failed, Query { .. } | FunctionCall { .. } | Sync) => {
                self.skip = Skip::Nothing;
                self.ready();
            }
            (Skip::Answered, _) => self.skip = Skip::Nothing,
            (Skip::Failed, _) => self.skip = Skip::UntilSync,
            (Skip::UntilSync, Sync) => {
                self.skip = Skip::Nothing;
                return None;
            }
            // PostgreSQL too ignores what is left of a COPY that failed.
            (Skip::UntilSync, _) | (_, CopyData(_) | CopyDone | CopyFail { .. }) => {}
            // Passing this Flush on would only cost the retry scope its chance of being run again.
            (_, Flush) if message.following.starts_with(b"S\0\0\0\x04") => {}
            (_, Query { .. }) if finished => self.ready(),
            _ => return None,
        }
        Some(ServeStep::Consumed(message.length))
    }

    /// Fails the message that waits for a barrier or a backend.
    pub fn refuse(&mut self, cause: Option<AbortCause>, error: impl FnOnce(SqlKind) -> Diagnostic) {
        let message = self.message(&self.input).ok().flatten();
        let kind = message.expect("a need comes from a whole message").head.alone();
        self.fail_unsent(kind, cause, error(kind));
    }

    /// Fails the message that waits, because its client has asked to cancel.
    pub(super) fn refuse_as_canceled(&mut self) {
        let cause = None;
        self.refuse(cause, |_| errors::canceled());
    }

    /// Fails the message that waits for a backend, because it has been shed from the queue. It gets
    /// 53000 only if nothing of it has run. Returns false if it must queue again instead.
    pub fn shed(&mut self) -> bool {
        // An earlier statement of this query string may have committed.
        if self.cursor.skip > 0 {
            return false;
        }
        let has_run = self
            .retry_scope
            .as_ref()
            .is_some_and(|retry_scope| retry_scope.retries > 0 || retry_scope.runs_alone);
        let error = match self.postponed.as_deref() {
            Some(error) => error.clone(),
            None if has_run => errors::too_busy_to_retry(),
            None => errors::overloaded(),
        };
        self.refuse(Some(AbortCause::Shed), |_| error);
        true
    }

    /// Passes COPY data on. It is never sent twice, so it leaves the replay buffer at once.
    fn relay_copy(&mut self, input: &mut ReplayBuffer) -> ServeStep {
        let (unread, mut done) = (input.from(self.cursor.at), 0);
        let step = loop {
            if self.is_backend_full() {
                break ServeStep::Wait(Need::Nothing);
            }
            let (request, length) = match Request::first(&unread[done..], self.message_bytes_max) {
                Ok(Some(found)) => found,
                Ok(None) => break ServeStep::Wait(Need::Nothing),
                Err(violation) => {
                    self.close(Some(&errors::violation(violation)));
                    break ServeStep::Again;
                }
            };
            let tag = unread[done];
            done += length;
            match request {
                // PostgreSQL ignores these during COPY, unless it has just failed. Dropping them
                // here keeps the number of replies from depending on that race.
                Request::Flush | Request::Sync => {}
                Request::CopyData(_) => request.put(&mut self.backend().outgoing.bytes),
                Request::CopyDone | Request::CopyFail { .. } => {
                    self.end_copy(request);
                    break ServeStep::Again;
                }
                _ => {
                    self.close(Some(&errors::violation(Violation::Type(tag))));
                    break ServeStep::Again;
                }
            }
        };
        input.remove(self.cursor.at, done);
        self.barriers.forget_from(self.cursor.at);
        step
    }

    fn oldest_needed(&self) -> u64 {
        let unanswered = self.expected.front().map_or(self.cursor.at, |expected| expected.at);
        self.retry_scope.as_ref().map_or(unanswered, |retry_scope| retry_scope.start.at)
    }

    /// Frees what will not be needed again.
    fn tidy(&mut self) {
        let oldest = self.oldest_needed();
        self.input.release(oldest);
        self.statements.settle_before(oldest);
        if self.expected.is_empty() {
            self.input.shrink();
            self.output.shrink();
            self.statements.shrink();
            self.expected.shrink_to(16);
        }
    }
}
