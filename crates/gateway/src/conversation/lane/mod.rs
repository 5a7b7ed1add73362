//! A transaction in a lane, which is only a snapshot and a buffer of writes.
//!
//! To the rest of the conversation its block is still [`Transaction::Deferred`]. At the first message
//! that the lane cannot serve it *falls back*: an ordinary backend takes it over, unseen, as a part of
//! the deferred BEGIN. `../../lane/README.md` has the design.

mod execution;
mod locks;
mod parse;
mod portal;
mod results;
mod run_ahead;

use std::rc::Rc;
use std::time::Duration;

use interlock_link::TableMode;
use interlock_link::lane::{self, Buffer, Continuation, Done, Locking, Reason, Run};
use interlock_replicator::Standing;
use interlock_wire::Diagnostic;
use interlock_writeset::Key;

use self::execution::{Execution, Messages, Source};
use self::locks::{HeldBack, Locks};
pub use self::locks::{LockQuestion, Locked};
pub use self::portal::SpentPortal;
use self::results::Results;
use super::buffers::Cursor;
use super::hand_off::CutShort;
use super::replies::HELD_BYTES_MAX;
use super::requests::{Message, Step};
use super::statements::{Statement, digest_of};
use super::states::Snapshots;
use super::{Conditions, Conversation, Drain, Need, Phase, Skip, Transaction};
use crate::lane::{Answer, Question, Snapshot};
use crate::stats::Fallback;
use crate::{Cause, errors};

/// A transaction falls back once it has run this many statements, or keeps this many bytes.
const STATEMENTS_MAX: usize = 32;
const BYTES_MAX: usize = 64 << 10;

#[derive(Default)]
pub struct LaneTransaction {
    /// No later than its first statement was run.
    pub entered_at: Duration,
    /// There is one from its first statement on.
    pub snapshot: Option<Snapshot>,
    pub buffer: Buffer,
    /// The values of sequences that the lane had drawn for the statement which falls back.
    drawn: Box<[u8]>,
    /// Likewise, the locks that only that statement had asked for.
    spare_locks: Box<[u8]>,
    pub locks: Locks,
    /// Those that the lane holds for it.
    tables: Vec<(Key, TableMode)>,
    statements: usize,
    pub bytes: usize,
    state: State,
    /// Its running statement has not waited for its barrier.
    is_ahead: bool,
    /// That of its last statement, if that returned rows and is still open.
    pub portal: Option<SpentPortal>,
}

/// What the views of sessions and locks say of a transaction in a lane.
pub struct LaneStatus<'a> {
    pub began: Duration,
    /// The number and the text of the statement that the lane is running.
    pub running: Option<(u64, &'a [u8])>,
    pub tables: &'a [(Key, TableMode)],
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    Running(Asked),
    Locking(Box<HeldBack>),
    /// It needs a backend. The reason is there until the shell has counted it.
    FallingBack(Option<Fallback>),
}

/// A statement that the lane is to run.
struct Asked {
    /// The answer to any other statement, which was canceled, is dropped.
    number: u64,
    statement: Rc<Statement>,
    values: Box<[u8]>,
    messages: Messages,
    /// The lane has asked for leave to draw, and may since have forgotten the text.
    draws: bool,
}

impl LaneTransaction {
    fn is_full(&self) -> bool {
        self.statements >= STATEMENTS_MAX || self.bytes >= BYTES_MAX
    }

    /// What a backend needs to take the transaction over, if it has run anything.
    pub fn continuation(&self) -> Option<Continuation<'_>> {
        let snapshot = self.snapshot.as_ref().map_or(&[][..], |it| &it.exported);
        let snapshot = self.locks.moved_start.as_deref().unwrap_or(snapshot);
        let (began, written) = (self.buffer.began.unwrap_or_default(), self.buffer.written());
        let is_needed = !(snapshot.is_empty() && self.drawn.is_empty());
        is_needed.then_some(Continuation {
            snapshot,
            horizon: self.buffer.horizon(),
            began,
            drawn: &self.drawn,
            written,
            locks: self.locks.held,
            spare_locks: &self.spare_locks,
            waiter: self.locks.waiter(),
        })
    }
}

impl Conversation {
    /// Whether the message at the cursor begins a transaction of a kind that lanes serve.
    fn may_enter_lane(&self) -> bool {
        let session = &self.session;
        !(session.pinned || (self.has_yielded && session.optimistic))
            && matches!(self.transaction, Transaction::None | Transaction::Deferred)
            && self.lane.is_none()
            && self.begin.is_none()
            && !self.chain.is_lost
            && self.postponed.is_none()
            && self.cursor.skip == 0
            && self.unit.as_ref().is_none_or(|it| it.line.is_none())
    }

    /// The text of the statement that needs a backend, if it begins such a transaction.
    /// With it comes whether the text is made to be used again, by a name or with parameters.
    pub fn lane_opening(&self) -> Option<(&[u8], bool)> {
        let source = self
            .may_enter_lane()
            .then(|| self.read_execution(self.input.from(self.cursor.at)))??
            .source;
        let is_named = matches!(source, Source::Prepared(it) if it.form.get().is_some());
        Some((source.text(), is_named || source.text().contains(&b'$')))
    }

    /// Begins a transaction that [`Self::fits_lane`]. It then has a [`Self::lane_question`].
    pub fn enter_lane(&mut self) {
        let number = self.draw_unique();
        let execution = self.read_execution(self.input.from(self.cursor.at));
        let state = State::Running(Asked::new(number, execution.expect("it fits a lane")));
        self.lane = Some(Box::new(LaneTransaction {
            entered_at: self.now,
            state,
            locks: Locks::new(self.lane_locking()),
            ..<_>::default()
        }));
        self.unit.iter_mut().for_each(|unit| _ = unit.began.get_or_insert(self.now));
        self.need = Need::Lane;
    }

    /// Whether the transaction has entered a lane, and has neither ended nor reached a backend.
    pub fn is_in_lane(&self) -> bool {
        self.lane.is_some()
    }

    pub fn lane_status(&self) -> Option<LaneStatus<'_>> {
        let lane = self.lane.as_deref()?;
        let began = if self.is_in_lane_block() { self.begun_at } else { lane.entered_at };
        let running = match &lane.state {
            State::Running(asked) => Some((asked.number, &*asked.statement.text)),
            _ => None,
        };
        Some(LaneStatus { began, running, tables: &lane.tables })
    }

    /// Whether the statement at the cursor has run already, or its barrier is under way beside it.
    pub(super) fn is_past_barrier_in_lane(&self) -> bool {
        self.lane.as_ref().is_some_and(|it| it.is_ahead || matches!(it.state, State::Locking(_)))
    }

    /// Whether that statement has passed all checks on its way to the lane, and would again.
    pub(super) fn is_only_waiting_for_lane(&self, conditions: &Conditions) -> bool {
        let is_asked =
            |it: &LaneTransaction| matches!(it.state, State::Running(_) | State::Locking(_));
        self.lane.as_deref().is_some_and(is_asked)
            && (self.cursor.at < self.synchronized_before || self.is_past_barrier_in_lane())
            && conditions.standing == Standing::Online
            && conditions.drain == Drain::No
            && !self.is_due_to_move()
    }

    /// Whether the transaction is in a lane, and has not turned out to need a backend.
    pub(super) fn stays_in_lane(&self) -> bool {
        self.lane.as_ref().is_some_and(|it| !matches!(it.state, State::FallingBack(_)))
    }

    pub fn has_run_in_lane(&self) -> bool {
        self.lane.as_ref().is_some_and(|it| it.snapshot.is_some())
    }

    /// Whether its write set may lack the history that a new replication slot needs. A backend can still tell that.
    pub(super) fn has_lane_written_before_slot(&self) -> bool {
        let buffer = self.lane.as_ref().map(|it| &it.buffer);
        buffer.is_some_and(|it| it.has_written() && it.position() < self.slots_changed_at)
    }

    /// What the message at the cursor waits for, when there is no backend.
    pub(super) fn wait_for_lane_or_backend(&mut self, message: Message) -> Step {
        let Some(lane) = &self.lane else { return Step::Wait(Need::Backend) };
        match (&lane.state, &lane.portal) {
            (State::Running(_) | State::Locking(_), _) => return Step::Wait(Need::Lane),
            (State::FallingBack(_), _) => return Step::Wait(Need::Backend),
            (_, Some(portal)) if portal.answer(message.request, &mut self.output.bytes) => {
                return Step::Consumed(message.length);
            }
            (State::Idle, _) => {}
        }
        let is_full = lane.is_full();
        let number = self.draw_unique();
        match self.execution_in(message.unread).map(|it| Asked::new(number, it)) {
            Some(_) if is_full => self.fall_back(Fallback::Size),
            Some(asked) => {
                self.lane().state = State::Running(asked);
                return Step::Wait(Need::Lane);
            }
            // The shell knows whether the lane is to serve it.
            None if self.parse_for_lane_in(message.unread).is_some() => {
                return Step::Wait(Need::Backend);
            }
            None if self.has_lane_written_before_slot() => self.fall_back(Fallback::NewSlot),
            None => self.fall_back(Fallback::Message),
        }
        Step::Again
    }

    fn lane(&mut self) -> &mut LaneTransaction {
        self.lane.as_mut().expect("the transaction is in a lane")
    }

    /// What [`Need::Lane`] is for, and its number for [`Self::lane_answered`].
    pub fn lane_question(&self) -> (u64, Question<'_>) {
        let Some(LaneTransaction { state: State::Running(asked), buffer, snapshot, locks, .. }) =
            self.lane.as_deref()
        else {
            unreachable!("nothing else needs the lane");
        };
        let (text, types) = (&*asked.statement.text, asked.statement.types());
        let form = asked.statement.form.get();
        let digest = form.map_or_else(|| digest_of(&[text, b"\0", types]), |it| it.digest);
        let run = Run {
            statement: 0,
            snapshot: None,
            began: buffer.began,
            block_begun_at: self.is_in_lane_block().then_some(self.begun_at),
            bind: &asked.values,
            describes: true,
            locking: locks.mode,
            is_last: snapshot.is_none()
                && locks.mode == Locking::Optimistic
                && asked.messages.ends_batch
                && !self.is_in_lane_block(),
            is_ahead: self.is_running_ahead(),
            may_draw: asked.draws,
            sequences: &self.session.state[self.session.settings_bytes..],
            written: buffer.written(),
        };
        (asked.number, Question { digest, text, types, snapshot: snapshot.clone(), run })
    }

    /// Whether the statement with this number still waits for the lane, and has not been canceled.
    pub(crate) fn is_asking_lane(&self, number: u64) -> bool {
        self.lane
            .as_ref()
            .is_some_and(|it| matches!(&it.state, State::Running(it) if it.number == number))
    }

    /// Takes the lane's answer, or the reason why there is none. Returns whether the statement has run.
    pub(crate) fn lane_answered(&mut self, number: u64, answer: Result<Answer, Fallback>) -> bool {
        let state = self.is_asking_lane(number).then(|| &mut self.lane().state);
        let Some(State::Running(asked)) = state.map(std::mem::take) else { return false };
        self.need = Need::Nothing;
        let outcome = answer.and_then(|answer| match answer.reply() {
            lane::Reply::Done(done) if self.lane().locks.differs_from_first_run(done) => {
                self.lane().drawn = done.needs.drawn[..].into();
                Err(Fallback::Refused(Reason::Rival))
            }
            // A backend locks only the rows that are fetched.
            lane::Reply::Done(done)
                if !done.needs.locks.is_empty()
                    && let Err(reason) = self.check_results(&asked, done) =>
            {
                self.lane().drawn = done.needs.drawn[..].into();
                Err(reason)
            }
            lane::Reply::Done(done)
                if let Some(question) = self.lock_question_for(&asked, done) =>
            {
                self.hold_back(asked, answer, question);
                Ok(false)
            }
            lane::Reply::Done(done) => {
                self.complete(asked, done, answer.snapshot.clone()).map(|()| true)
            }
            lane::Reply::FallBack(Reason::Draws, _) => {
                self.lane().state = State::Running(Asked { draws: true, ..asked });
                Ok(false)
            }
            &lane::Reply::FallBack(reason, drawn) => {
                self.lane().drawn = drawn.into();
                Err(Fallback::Refused(reason))
            }
            lane::Reply::Blockers(_) | lane::Reply::Described(_) => {
                unreachable!("those answer other requests")
            }
        });
        outcome.inspect_err(|&reason| self.fall_back(reason)) == Ok(true)
    }

    /// Answers a statement that the lane has run. Outside a block, its transaction ends with its batch.
    fn complete(
        &mut self,
        asked: Asked,
        done: &Done,
        snapshot: Option<Snapshot>,
    ) -> Result<(), Fallback> {
        let (statement, messages, at) = (&asked.statement, asked.messages, self.cursor.at);
        let results = self.check_results(&asked, done)?;
        let mut lane = self.lane.take().expect("it has just answered");
        lane.buffer.add(done);
        lane.locks.end_statement();
        if let Some(sequences) = done.sequences {
            let state = [self.session.settings(), sequences].concat();
            Rc::make_mut(&mut self.session).state = state;
        }
        lane.snapshot = snapshot;
        let ends = messages.ends_batch && matches!(self.transaction, Transaction::None);
        let commits = ends && lane.buffer.has_written();
        results.put(&mut self.output, messages, commits);
        if messages.parses {
            statement.description.get_or_init(|| results.description());
            self.statements.set(at, b"", Some(statement.clone()));
        }
        if messages.is_query {
            self.statements.set(at, b"", None);
            self.skip = Skip::Answered;
        } else {
            self.cursor = Cursor::start_of(at + messages.length as u64);
        }
        // A lane passes no barrier itself, so the next statement of a pipeline needs the gateway's.
        (self.needs_first_barrier, self.synchronized_before) = (false, 0);
        self.block.has_begin_portal = false;
        let served = &self.input.from(at)[..messages.length];
        self.messages_in(served).for_each(|(request, _)| self.habits.observe(request));
        if commits {
            self.hand_off_buffer(&lane, self.cursor.at, CutShort::Nothing, false);
        } else if !ends {
            let is_open = !messages.is_query && !messages.closes_portal;
            lane.portal = is_open.then(|| results.portal()).flatten();
            // A portal without rows behaves like that of a BEGIN.
            self.block.has_begin_portal = is_open && lane.portal.is_none();
            lane.tables.extend(&done.needs.tables);
            lane.statements += 1;
            lane.bytes += done.parts.len() + done.written.len();
            self.lane = Some(lane);
            if self.output.held_bytes() > HELD_BYTES_MAX {
                self.show();
            }
        }
        Ok(())
    }

    /// Refuses results with which PostgreSQL would not have answered the client's messages.
    fn check_results<'a>(&self, asked: &Asked, done: &Done<'a>) -> Result<Results<'a>, Fallback> {
        let results = Results::read(done.messages).filter(|it| it.has_shape_of(&asked.statement));
        let results = results.ok_or(Fallback::Refused(Reason::SchemaChange))?;
        results.is_within_limit_of(asked.messages).then_some(results).ok_or(Fallback::Message)
    }

    fn is_in_lane_block(&self) -> bool {
        matches!(self.transaction, Transaction::Deferred)
    }

    /// Has the transaction go on in an ordinary backend, unless its snapshot has gone with its lane.
    fn fall_back(&mut self, reason: Fallback) {
        if reason == Fallback::LaneEnded && self.has_run_in_lane() {
            return self.lose_in_lane(errors::lane_ended());
        }
        let lane = self.lane();
        (lane.state, lane.spare_locks) = (State::FallingBack(Some(reason)), lane.locks.spare());
    }

    /// Rolls the transaction back if its lane has found it in an applier's way.
    pub fn heed_lane_preemption(&mut self) {
        // Its verdict may be behind that very applier.
        if let Phase::Certifying(handed_off) = &mut self.phase {
            handed_off.lane_snapshot.take_if(|it| it.is_preempted());
        }
        let snapshot = match &self.transaction {
            Transaction::Running(running) => running.lane_snapshot.as_ref(),
            _ => self.lane.as_ref().and_then(|it| it.snapshot.as_ref()),
        };
        match snapshot.is_some_and(|it| it.is_preempted()) {
            true if self.is_running() => self.roll_back(Cause::Preempted, errors::preempted(None)),
            true => self.lose_in_lane(errors::preempted(None)),
            false => {}
        }
    }

    fn lose_in_lane(&mut self, error: Diagnostic) {
        (self.lane, self.need) = (None, Need::Nothing);
        if !self.retry(Some(Cause::Preempted), &error) {
            self.doom(error, self.is_in_lane_block());
        }
    }

    /// Rolls back a transaction that has waited too long for a backend to take it over. If its client has seen
    /// nothing of it, it begins anew.
    pub fn give_up_take_over(&mut self) {
        (self.lane, self.need) = (None, Need::Nothing);
        let error = errors::not_taken_over();
        if !self.retry(Some(Cause::Displaced), &error) {
            self.doom(error, self.is_in_lane_block());
        }
    }

    /// Whether the transaction has fallen back with nothing for a backend to take over.
    pub fn has_left_lane_unused(&self) -> bool {
        let is_unused = |it: &LaneTransaction| {
            matches!(it.state, State::FallingBack(_)) && it.continuation().is_none()
        };
        self.lane.as_deref().is_some_and(is_unused)
    }

    /// Lets such a transaction begin anew.
    pub fn forget_unused_lane(&mut self) {
        if self.has_left_lane_unused() {
            self.lane = None;
        }
    }

    /// Why the transaction has fallen back. This tells it once.
    pub(crate) fn take_fallback(&mut self) -> Option<Fallback> {
        match &mut self.lane.as_mut()?.state {
            State::FallingBack(reason) => reason.take(),
            _ => None,
        }
    }

    /// Whether this error of a BEGIN means that what had succeeded in a lane has since lost to another's commit.
    pub(super) fn is_overtaken_in_lane(&mut self, sqlstate: &[u8]) -> bool {
        self.running().lane_snapshot.is_some()
            && !errors::is_of_circumstance(sqlstate)
            && !errors::is_of_group(sqlstate)
    }

    /// The backend has been sent the BEGIN, at which it takes the transaction over.
    pub(super) fn leave_lane(&mut self) {
        let Some(lane) = self.lane.take().filter(|it| it.snapshot.is_some()) else { return };
        let running = self.running();
        (running.began, running.executed) = (lane.entered_at, true);
        running.snapshots = match lane.locks.mode {
            Locking::Optimistic => Snapshots::Fixed,
            Locking::StepByStep => Snapshots::PerStatement,
        };
        running.lane_locks = lane.locks.id;
        running.lane_snapshot = lane.snapshot;
        running.spent_portal = lane.portal.map(Box::new);
    }
}

impl Asked {
    fn new(number: u64, Execution { source, values, messages }: Execution) -> Self {
        Self {
            number,
            statement: source.statement(),
            values: values.into(),
            messages,
            draws: false,
        }
    }
}
