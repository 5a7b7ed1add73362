//! Walks the client's messages, and decides when each may go ahead.

use interlock_link::Consistency;
use interlock_link::{BOARD_SQL, CLIENTS_BOARD_SQL};
use interlock_replicator::Standing;
use interlock_wire::frontend::{Request, Target};
use interlock_wire::{Diagnostic, Violation};

use super::buffers::{Cursor, ReplayBuffer};
use super::replies::Reply;
use super::states::Flow;
use super::step_limit::StepLimit;
use super::{
    Conditions, Conversation, Drain, Need, OUTPUT_BYTES_MAX, Phase, Skip, Transaction, Unit,
};
use crate::sql::{self, Head, Kind};
use crate::{Cause, Overload, errors};

/// Messages kept because they may have to be sent again. Past it a unit can no longer be run
/// again, and a pipeline waits for its replies.
pub const KEPT_BYTES_MAX: u64 = 256 << 10;

/// The message at the cursor.
#[derive(Clone, Copy)]
pub struct Message<'a> {
    /// A Query's text is only what is still to run.
    pub request: Request<'a>,
    /// The text before that.
    pub done: &'a [u8],
    pub at: u64,
    pub length: usize,
    /// What has arrived from its start on, and after its end.
    pub unread: &'a [u8],
    pub following: &'a [u8],
    /// How its statement starts, if it has or names one.
    pub head: Head,
    /// The size of the prepared statement that it names.
    pub statement_bytes: usize,
}

impl Message<'_> {
    /// Whether it is a Sync, or a Flush just before one.
    fn is_sync(&self) -> bool {
        self.request == Request::Sync
            || self.request == Request::Flush && self.following.starts_with(b"S\0\0\0\x04")
    }

    /// Drivers ask to find a server that takes writes, and PostgreSQL does not know that this member
    /// will refuse them.
    fn admit_to_being_read_only(&mut self, is_replica: bool) {
        if let Request::Query { text } | Request::Parse { name: b"", text, .. } = &mut self.request
            && let Some(answer) = sql::answer_as_standby(text, is_replica)
        {
            *text = answer;
            self.head.kind = Kind::Select;
        }
    }
}

/// What came of looking at a message.
pub enum Step {
    /// So many bytes of input are done with.
    Consumed(usize),
    /// Something else has changed, so look again.
    Again,
    Wait(Need),
}

impl Conversation {
    /// Serves messages until one must wait. `None` means that the caller should look again.
    pub(super) fn serve(&mut self, conditions: &Conditions, steps: &mut StepLimit) -> Option<Need> {
        if self.stop_waiting_for_interrupt() {
            return None;
        }
        let mut input = std::mem::take(&mut self.input);
        let need = loop {
            let step = if self.is_copying() && !self.departure.is_dismissed {
                self.relay_copy(&mut input)
            } else {
                self.step(&input, conditions)
            };
            match step {
                Step::Consumed(length) => {
                    self.cursor = Cursor::start_of(self.cursor.at + length as u64);
                }
                Step::Again => {}
                Step::Wait(need) => break Some(need),
            }
            if !matches!(self.phase, Phase::Serving)
                || self.can_release()
                || steps.is_exceeded(self.cursor)
            {
                break None;
            }
        };
        self.input = input;
        if std::mem::take(&mut self.loan.is_new) && self.can_release() {
            return None;
        }
        if need.is_some() {
            self.tidy();
        }
        need
    }

    fn step(&mut self, input: &ReplayBuffer, conditions: &Conditions) -> Step {
        let ends_batch =
            !self.is_running() && input.from(self.cursor.at).starts_with(b"S\0\0\0\x04");
        let is_answering =
            self.skip == Skip::Answered || self.cycle.may_have_committed && ends_batch;
        if self.departure.is_dismissed && (!is_answering || self.is_output_full()) {
            self.close(Some(&errors::terminated()));
            return Step::Again;
        }
        if self.quantum.is_exhausted() || self.is_output_full() || self.is_held_up() {
            return Step::Wait(Need::Nothing);
        }
        if self.is_only_waiting_for_lane(conditions) {
            return Step::Wait(Need::Lane);
        }
        let message = self.message(input);
        if let Some(step) = self.leave_spare(message.ok().flatten().map(|it| it.request)) {
            return step;
        }
        let mut message = match message {
            Ok(Some(message)) => message,
            Ok(None) if self.is_due_to_be_drained(conditions) => {
                return self.close_in_turn(Some(errors::drained(conditions.is_staying)));
            }
            Ok(None) => return Step::Wait(Need::Nothing),
            Err(violation) => return self.close_in_turn(Some(errors::violation(violation))),
        };
        if !self.quantum.pay(message.at, self.cost_of(message)) {
            return Step::Wait(Need::Nothing);
        }
        self.cycle.has_begun = true;
        self.habits.observe(message.request);
        self.follow_chain(message);
        if !message.is_sync() && !matches!(message.request, Request::Close(_)) {
            self.output.release();
        }
        if let Some(step) = self.pass_over(message).or_else(|| self.postpone(message)) {
            return step;
        }
        if !self.chain.admits(message) {
            return self.fail_chained_block(message.at);
        }
        self.cycle.is_whole_reset = self.cycle.is_whole_reset || self.begins_whole_reset(message);
        if let Some(step) = self.send_away(message, conditions) {
            return step;
        }
        if !self.is_running()
            && let Some(step) = self.answer_locally(message)
        {
            return step;
        }
        if conditions.standing != Standing::Online || conditions.is_replica {
            message.admit_to_being_read_only(conditions.is_replica);
        }
        self.begin_unit(message);
        if let Some(step) = self.check_freshness(message, conditions) {
            return step;
        }
        if self.backend.is_none() {
            return self.wait_for_lane_or_backend(message);
        }
        if self.begins_on_kept_backend() {
            return Step::Wait(Need::Backend);
        }
        self.forward(message, conditions.now)
    }

    /// Closes the session in place of a new transaction, if its client is to go to another member.
    fn send_away(&mut self, message: Message, conditions: &Conditions) -> Option<Step> {
        let is_refusing = self.drain(conditions) >= Drain::Refusing;
        if !is_refusing && !self.is_due_to_move()
            || !self.is_between_transactions()
            || message.is_sync()
            || matches!(message.request, Request::Close(_))
            || self.only_resets(message)
        {
            return None;
        }
        if is_refusing {
            return Some(self.close_in_turn(Some(errors::drained(conditions.is_staying))));
        }
        self.move_if_free().then_some(Step::Again)
    }

    fn message<'a>(&self, input: &'a ReplayBuffer) -> Result<Option<Message<'a>>, Violation> {
        let (at, unread) = (self.cursor.at, input.from(self.cursor.at));
        let Some((mut request, length)) = Request::first(unread, self.message_bytes_max)? else {
            return Ok(None);
        };
        let mut head = Head { kind: Kind::Other, rest_at: None };
        let (mut statement_bytes, mut done) = (0, &[][..]);
        match &mut request {
            Request::Query { text } => {
                (done, *text) = text.split_at_checked(self.cursor.skip).unwrap_or_default();
                head = Head::of(text);
            }
            // With that text a client could set its `currval` to anything.
            Request::Parse { text, .. } if *text == BOARD_SQL.as_bytes() => {
                *text = CLIENTS_BOARD_SQL.as_bytes();
                head.kind = Head::of(text).alone();
            }
            Request::Parse { text, .. } => head.kind = Head::of(text).alone(),
            Request::Bind { statement: name, .. } | Request::Describe(Target::Statement(name)) => {
                if let Some(statement) = self.statements.get(name) {
                    head.kind = statement.kind;
                    statement_bytes = statement.bytes();
                }
            }
            Request::Execute { portal, .. }
                if let Transaction::Running(it) = &self.transaction
                    && it.bound.setting_portal.as_deref() == Some(portal) =>
            {
                head.kind = Kind::Setting;
            }
            _ => {}
        }
        Ok(Some(Message {
            request,
            done,
            at,
            length,
            unread,
            following: &unread[length..],
            head,
            statement_bytes,
        }))
    }

    /// The most bytes that serving a message may have to read or copy.
    fn cost_of(&self, message: Message) -> usize {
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
        matches!(&self.transaction, Transaction::Running(it) if it.flow == Flow::Stalled || it.doom.is_some())
            || self.is_backend_full()
    }

    fn is_backend_full(&self) -> bool {
        self.backend.as_ref().is_some_and(|it| it.outgoing.bytes.len() >= OUTPUT_BYTES_MAX)
    }

    pub(super) fn is_between_transactions(&self) -> bool {
        matches!(self.transaction, Transaction::None)
            && self.unit.is_none()
            && self.skip == Skip::Nothing
            && self.cursor.skip == 0
            && !self.cycle.may_have_committed
    }

    /// Ends the conversation once the messages before this one have had their replies.
    fn close_in_turn(&mut self, error: Option<Diagnostic>) -> Step {
        if !self.expected.is_empty() {
            return self.stall();
        }
        self.close(error.as_ref());
        Step::Again
    }

    /// Deals with messages that are not to be served.
    fn pass_over(&mut self, message: Message) -> Option<Step> {
        use Request::*;
        let finished = self.cursor.skip > 0 && message.head.kind == Kind::Empty;
        // No driver writes by itself, so this error has reached the program.
        if self.skip == Skip::Failed && matches!(message.head.kind, Kind::Modify | Kind::Copy) {
            self.block.is_error_due = false;
        }
        // PostgreSQL drops the unnamed statement before it looks at these.
        if self.skip == Skip::Failed
            && matches!(message.request, Parse { name: b"", .. } | Query { .. })
        {
            self.statements.forget_unnamed();
        }
        match (self.skip, message.request) {
            (_, Terminate) => return Some(self.close_in_turn(None)),
            (Skip::Failed, Sync) if self.is_misled_by_failed_sync(true) => {
                self.close(Some(&errors::out_of_step()));
            }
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
            // tokio-postgres gives up so on a COPY that failed before it began, and expects no answer.
            (Skip::Nothing, CopyFail { reason: b"" })
                if matches!(self.transaction, Transaction::Failed(_))
                    && message.following.starts_with(b"S\0\0\0\x04") =>
            {
                return Some(Step::Consumed(message.length + 5));
            }
            // PostgreSQL too ignores what is left of a COPY that failed.
            (Skip::UntilSync, _) | (_, CopyData(_) | CopyDone | CopyFail { .. }) => {}
            // Passing this Flush on would only cost the unit its chance of being run again.
            (_, Flush) if message.is_sync() => {}
            (_, Query { .. }) if finished => self.ready(),
            _ => return None,
        }
        Some(Step::Consumed(message.length))
    }

    /// Nothing is run twice in a session with state that a rollback does not undo.
    fn begin_unit(&mut self, message: Message) {
        let deferred = match &self.transaction {
            Transaction::None => false,
            Transaction::Deferred if !self.has_run_in_lane() => true,
            Transaction::Running(running) if !running.executed => running.deferred,
            _ => return,
        };
        if self.unit.is_none()
            && self.expected.is_empty()
            && self.session.retries > 0
            && !self.session.forbids_reruns()
            && !matches!(message.request, Request::Sync | Request::Flush)
        {
            let (start, output_before) = (self.cursor, self.output.held_bytes());
            let session = Some(self.session.clone());
            self.unit = Some(Unit { start, output_before, deferred, session, ..Unit::default() });
        }
    }

    /// Stops a message that may take a snapshot staler than its client is promised. Parse takes
    /// one too. One that keeps its transaction's snapshot still goes by the newest rights.
    fn check_freshness(&mut self, message: Message, conditions: &Conditions) -> Option<Step> {
        use Request::*;
        let kind = message.head.alone();
        // Writes and utility statements take theirs when they are executed, and functions at any time.
        let may_read = |portal| {
            let Transaction::Running(it) = &self.transaction else { return false };
            let endings = [&it.bound.ending_portal, &it.bound.earlier_ending_portal];
            !endings.map(Option::as_deref).contains(&Some(portal))
        };
        let takes_none = matches!(message.request, Close(_) | Flush | Sync)
            || matches!(message.request, Execute { portal, .. } if !may_read(portal))
            || matches!(message.request, Describe(Target::Portal(_)))
            || kind.ends_block();
        let has_one = self.has_run_in_lane()
            || matches!(&self.transaction, Transaction::Running(it)
                if it.snapshots.is_used() && !it.end.is_sent && !it.bound.has_other_ending);
        let consistency = match &self.transaction {
            Transaction::Running(it) if it.reported.is_synchronized => {
                Some(Consistency::Synchronized)
            }
            _ => self.session.consistency,
        };
        let is_synchronized = consistency == Some(Consistency::Synchronized);
        let is_fixed = self.keeps_lane_snapshot()
            || matches!(&self.transaction, Transaction::Running(it) if it.snapshots.is_fixed());
        let may_take_another = is_synchronized
            && (self.session.locking
                || !is_fixed
                || matches!(message.request, Query { text } if sql::may_hold_several(text)));
        let is_waived = self.barrier_waived_at.is_some_and(|at| {
            self.cycle.is_whole_reset || at == message.at && self.only_resets(message)
        });
        let keeps_snapshot = has_one && !may_take_another;
        let needs_rights = || is_synchronized && self.may_reveal_by_a_right(message);
        if takes_none || is_waived || keeps_snapshot && !needs_rights() {
            return None;
        }
        self.needs_only_rights = keeps_snapshot;
        let wants_barrier = match consistency {
            Some(Consistency::Local) => false,
            Some(Consistency::Synchronized) => true,
            None => self.needs_first_barrier || !conditions.fresh,
        };
        let needs_barrier = wants_barrier
            && message.at >= self.synchronized_before
            && !(keeps_snapshot && message.at < self.rights_known_before)
            && !self.is_past_barrier_in_lane();
        if !self.expected.is_empty() {
            // Only the replies can tell whether a snapshot has been taken.
            return needs_barrier.then(|| self.stall());
        }
        if conditions.standing == Standing::Online {
            if needs_barrier {
                self.stop_idle_timer();
            }
            return needs_barrier.then_some(Step::Wait(Need::Barrier));
        }
        let local = consistency == Some(Consistency::Local) && conditions.readable;
        if local || kind == Kind::Setting || self.may_go_unsynchronized(message) {
            return None;
        }
        let error = errors::unavailable(conditions.standing, kind == Kind::Select);
        let is_housekeeping = self.housekeeping_in(message.request).is_some();
        self.turn_away(kind, is_housekeeping, Some(Cause::Unavailable), error);
        Some(Step::Again)
    }

    /// Whether a message may show its client what only a right allows. A lane's plain write does not, and its
    /// rights are certified with it. The backend sees to those of a setting.
    fn may_reveal_by_a_right(&self, message: Message) -> bool {
        let text = match message.request {
            Request::Query { text } | Request::Parse { text, .. } => Some(text),
            Request::Bind { statement, .. } => self.statements.get(statement).map(|it| &*it.text),
            _ => None,
        };
        let is_blind = || self.stays_in_lane() && text.is_some_and(sql::is_plain_write);
        !matches!(message.head.alone(), Kind::Setting | Kind::Empty)
            && !matches!(self.housekeeping_in(message.request), Some((_, None)))
            && !is_blind()
    }

    /// The barrier that a message waits for has failed.
    pub fn miss_barrier(&mut self, standing: Standing) {
        let message = self.message(&self.input).ok().flatten();
        if message.is_some_and(|it| self.may_go_unsynchronized(it)) {
            self.barrier_waived_at = Some(self.cursor.at);
            return;
        }
        // A member that is out of service lets it pass.
        if message.is_some_and(|it| it.head.alone() == Kind::Setting) {
            return;
        }
        let error = |kind| errors::unavailable(standing, kind == Kind::Select);
        self.refuse(Some(Cause::Unavailable), error);
    }

    /// Fails the message that waits for a barrier or a backend.
    pub fn refuse(&mut self, cause: Option<Cause>, error: impl FnOnce(Kind) -> Diagnostic) {
        let message = self.message(&self.input).ok().flatten();
        let message = message.expect("a need comes from a whole message");
        let (kind, housekeeping) = (message.head.alone(), self.housekeeping_in(message.request));
        self.turn_away(kind, housekeeping.is_some(), cause, error(kind));
    }

    /// Cancels the message that waits for a barrier within its backend, so that savepoints survive.
    pub(super) fn cancel_in_backend(&mut self) {
        let message = self.message(&self.input).ok().flatten();
        let Message { request, at, length, .. } =
            message.expect("a need comes from a whole message");
        // It was meant for an earlier statement. Drivers would ignore the error, and confirm the block.
        if matches!(self.housekeeping_in(request), Some((_, None))) {
            return;
        }
        let ends_in_ready = matches!(request, Request::Query { .. } | Request::FunctionCall { .. });
        self.send_refusal(errors::canceled());
        if ends_in_ready {
            self.send(Request::Sync, Reply::Sync);
        }
        (self.cursor, self.need) = (Cursor::start_of(at + length as u64), Need::Nothing);
    }

    /// The message that waits for a backend has lost its place in the queue. It gets 53000 only if
    /// nothing of it has run. Returns false if it must queue again instead.
    ///
    /// A member that has stepped aside meanwhile says that instead, since its client should not wait here.
    pub fn shed(&mut self, cause: Overload, standing: Standing) -> bool {
        if !self.may_shed() {
            return false;
        }
        let (postponed, has_run) = (self.postponed.as_deref().cloned(), self.has_run_before());
        self.refuse(Some(Cause::Shed), |kind| match postponed {
            Some(error) => error,
            None if has_run => errors::too_busy_to_retry(),
            None if standing == Standing::Lagging => {
                errors::unavailable(standing, kind == Kind::Select)
            }
            None => errors::overloaded(cause),
        });
        true
    }

    pub fn may_shed(&self) -> bool {
        let message = self.message(&self.input).ok().flatten();
        // An earlier statement of this query string or batch may have committed.
        let is_under_way =
            self.cursor.skip > 0 || self.cycle.may_have_committed || self.has_run_in_lane();
        !is_under_way && !message.is_some_and(|it| self.only_resets(it))
    }

    /// Whether the work in hand has been run and rolled back, unseen by its client.
    pub fn has_run_before(&self) -> bool {
        self.unit.as_ref().is_some_and(|unit| unit.retries > 0 || unit.runs_alone)
    }

    /// Passes COPY data on. It is never sent twice, so it leaves the tape at once.
    fn relay_copy(&mut self, input: &mut ReplayBuffer) -> Step {
        let (unread, mut done) = (input.from(self.cursor.at), 0);
        let step = loop {
            if self.is_backend_full() {
                break Step::Wait(Need::Nothing);
            }
            let (request, length) = match Request::first(&unread[done..], self.message_bytes_max) {
                Ok(Some(found)) => found,
                Ok(None) => break Step::Wait(Need::Nothing),
                Err(violation) => {
                    self.close(Some(&errors::violation(violation)));
                    break Step::Again;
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
                    break Step::Again;
                }
                _ => {
                    self.close(Some(&errors::violation(Violation::Type(tag))));
                    break Step::Again;
                }
            }
        };
        input.cut(self.cursor.at, done);
        self.synchronized_before = self.synchronized_before.min(self.cursor.at);
        step
    }

    fn oldest_needed(&self) -> u64 {
        let unanswered = self.expected.front().map_or(self.cursor.at, |expected| expected.at);
        self.unit.as_ref().map_or(unanswered, |unit| unit.start.at)
    }

    fn tidy(&mut self) {
        let oldest = self.oldest_needed();
        self.input.release(oldest);
        self.statements.settle_before(oldest);
        if self.expected.is_empty() {
            self.input.shrink();
            self.output.shrink();
            self.statements.shrink();
            self.backend.iter_mut().for_each(|backend| backend.shrink());
            self.expected.shrink_to(16);
        }
    }
}
