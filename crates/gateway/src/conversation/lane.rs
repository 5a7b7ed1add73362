//! A transaction in a lane, which is only a snapshot and a buffer of writes.
//!
//! To the rest of the conversation its block is still [`Transaction::Deferred`]. At the first message
//! that the lane cannot serve it *falls back*: an ordinary backend takes over the snapshot, and runs
//! the earlier statements again, unseen, as a part of the deferred BEGIN.

use std::rc::Rc;

use interlock_link::lane::{self, Buffer, Done, Reason, Run};
use interlock_link::{Reading, may_read_the_clock};
use interlock_wire::Frame;
use interlock_wire::backend::{COMMAND_COMPLETE, NO_DATA, PARSE_COMPLETE, ROW_DESCRIPTION};
use interlock_wire::frontend::Request;
use interlock_writeset::codec;

use super::buffers::Place;
use super::hand_off::CutShort;
use super::replies::Reply;
use super::requests::Step;
use super::statements::{Digest, Statement, digest_of, shape_of};
use super::{Conversation, Need, Transaction};
use crate::lane::{Answer, Question, Snapshot};
use crate::sql::Kind;
use crate::stats::LaneOutcome;
use crate::{Cause, errors};

/// A transaction falls back once it has run this many statements, or keeps this many bytes.
const STATEMENTS_MAX: usize = 32;
const BYTES_MAX: usize = 64 << 10;

#[derive(Default)]
pub struct LaneTransaction {
    /// There is one from its first statement on.
    snapshot: Option<Snapshot>,
    pub buffer: Buffer,
    history: Vec<Execution>,
    pub bytes: usize,
    state: State,
    /// Names the last question. The answer to an earlier one, which was canceled, is dropped.
    ticket: u64,
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    Running(Execution),
    Exporting(&'static str),
    /// It needs a backend, and has its snapshot for that if it took one.
    FallingBack(Option<Vec<u8>>),
}

/// The messages that run one statement.
struct Execution {
    statement: Rc<Statement>,
    digest: Digest,
    values: Vec<u8>,
    is_parsed: bool,
    is_described: bool,
    length: usize,
}

impl Execution {
    fn types(&self) -> &[u8] {
        self.statement.form.get().map_or(&self.statement.declared, |form| &form.types)
    }

    /// Whether the result has the columns that the client found when it prepared the statement.
    fn has_its_shape(&self, done: &Done) -> bool {
        let Some(form) = self.statement.form.get() else { return true };
        match frames(done.messages).find(|it| it.tag() == ROW_DESCRIPTION) {
            Some(columns) => shape_of(columns.body()) == Ok(form.shape),
            None => !form.returns_rows,
        }
    }
}

impl LaneTransaction {
    fn fall_back(&mut self, reason: &'static str) -> Option<LaneOutcome> {
        let has_snapshot = self.snapshot.is_some();
        self.state = if has_snapshot { State::Exporting(reason) } else { State::FallingBack(None) };
        (!has_snapshot).then_some(LaneOutcome::FellBack(reason))
    }

    pub fn exported_snapshot(&self) -> Option<&[u8]> {
        match &self.state {
            State::FallingBack(snapshot) => snapshot.as_deref(),
            _ => None,
        }
    }
}

impl Conversation {
    /// Whether the transaction that needs a backend could begin in a lane.
    pub fn fits_lane(&self) -> bool {
        self.session.optimistic
            && !self.session.pinned
            && !self.has_yielded
            && self.lane.is_none()
            && self.begin.is_none()
            && self.postponed.is_none()
            && self.execution_in(self.input.from(self.cursor.at)).is_some()
    }

    pub fn enter_lane(&mut self) {
        self.lane = Some(Box::default());
    }

    /// Whether the transaction has entered a lane, and has neither ended nor reached a backend.
    pub fn is_in_lane(&self) -> bool {
        self.lane.is_some()
    }

    pub(super) fn has_run_in_lane(&self) -> bool {
        self.lane.as_ref().is_some_and(|it| it.snapshot.is_some())
    }

    /// The statement at the start of `unread`, if all its messages are there and a lane may try it.
    fn execution_in(&self, unread: &[u8]) -> Option<Execution> {
        let (mut requests, mut lengths) = ([Request::Flush; 5], [0; 5]);
        for (at, message) in self.messages_in(unread).take(requests.len()).enumerate() {
            (requests[at], lengths[at]) = message;
        }
        let mut rest = &requests[..];
        let leg = self.leg(&mut rest)?;
        let (statement, length) = (leg.statement, lengths[..5 - rest.len()].iter().sum());
        let is_placed = match self.transaction {
            Transaction::None => rest[0] == Request::Sync,
            Transaction::Deferred => true,
            _ => false,
        };
        let fits = is_placed
            && length <= BYTES_MAX
            && matches!(statement.kind, Kind::Select | Kind::Modify)
            && matches!(leg.execute, Request::Execute { rows_max: 0, .. })
            && statement.what_matters_of(Reading::default()).is_none()
            && !may_read_the_clock(&statement.text);
        let digest = match statement.form.get() {
            _ if !fits => return None,
            Some(form) => form.digest,
            None => digest_of(&[&statement.text, b"\0", &statement.declared]),
        };
        let (is_parsed, is_described) = (leg.parse.is_some(), leg.is_described);
        Some(Execution {
            statement,
            digest,
            values: leg.values.into(),
            is_parsed,
            is_described,
            length,
        })
    }

    /// What the message at the cursor waits for, when there is no backend.
    pub(super) fn wait_for_lane_or_backend(&mut self, unread: &[u8]) -> Step {
        let Some(mut lane) = self.lane.take() else { return Step::Wait(Need::Backend) };
        if matches!(lane.state, State::Idle) {
            lane.ticket = self.draw_unique();
            let is_full = lane.history.len() >= STATEMENTS_MAX || lane.bytes >= BYTES_MAX;
            match self.execution_in(unread) {
                Some(_) if is_full => _ = lane.fall_back("size"),
                Some(execution) => lane.state = State::Running(execution),
                None => _ = lane.fall_back("message"),
            }
        }
        let is_falling_back = matches!(lane.state, State::FallingBack(_));
        self.lane = Some(lane);
        Step::Wait(if is_falling_back { Need::Backend } else { Need::Lane })
    }

    /// What [`Need::Lane`] is for, and the ticket for [`Self::lane_answered`].
    pub fn lane_question(&self) -> (u64, Question<'_>) {
        let lane = self.lane.as_ref().expect("only a transaction in a lane needs it");
        let question = match (&lane.state, lane.snapshot.as_deref().copied(), lane.buffer.began) {
            (State::Running(it), snapshot, began) => {
                let (bind, written) = (&it.values, lane.buffer.written());
                let run = Run { statement: 0, snapshot, began, bind, describes: true, written };
                Question::Run {
                    digest: it.digest,
                    text: &it.statement.text,
                    types: it.types(),
                    run,
                }
            }
            (State::Exporting(_), Some(snapshot), Some(began)) => Question::Export(snapshot, began),
            _ => unreachable!("nothing else needs the lane"),
        };
        (lane.ticket, question)
    }

    /// Takes the lane's answer, or none if its backend has gone. Returns what there is to count.
    pub(crate) fn lane_answered(
        &mut self,
        ticket: u64,
        answer: Option<Answer>,
    ) -> Option<LaneOutcome> {
        let lane = self.lane.as_mut().filter(|it| it.ticket == ticket)?;
        self.need = Need::Nothing;
        let reply = answer.as_ref().and_then(|it| codec::decode(&it.reply).ok());
        match (std::mem::take(&mut lane.state), reply) {
            (State::Running(execution), Some(lane::Reply::Done(done))) => {
                if !execution.has_its_shape(&done) {
                    return lane.fall_back(name_of(Reason::SchemaChange));
                }
                lane.snapshot = answer.as_ref().and_then(|it| it.snapshot.clone());
                self.complete(execution, &done);
                Some(LaneOutcome::Ran)
            }
            (State::Running(_), Some(lane::Reply::FallBack(reason))) => {
                lane.fall_back(name_of(reason))
            }
            (State::Exporting(reason), Some(lane::Reply::Exported(snapshot))) => {
                lane.state = State::FallingBack(Some(snapshot.to_vec()));
                Some(LaneOutcome::FellBack(reason))
            }
            _ if lane.snapshot.is_none() => lane.fall_back("lane_lost"),
            _ => {
                let error = errors::lane_lost();
                self.lane = None;
                if !self.retry(Some(Cause::Preempted), &error) {
                    self.doom(error, true);
                }
                None
            }
        }
    }

    /// Answers a statement that the lane has run. Outside a block, its transaction ends with it.
    fn complete(&mut self, execution: Execution, done: &Done) {
        let mut lane = self.lane.take().expect("it has just answered");
        lane.buffer.add(done);
        let is_in_block = matches!(self.transaction, Transaction::Deferred);
        let commits = !is_in_block && lane.buffer.has_written();
        if execution.is_parsed {
            self.statements.set(self.cursor.at, b"", Some(execution.statement.clone()));
            self.reply(PARSE_COMPLETE);
        }
        if commits {
            self.output.withhold_rows();
        }
        for frame in frames(done.messages) {
            if execution.is_described || !matches!(frame.tag(), ROW_DESCRIPTION | NO_DATA) {
                self.output.bytes.extend_from_slice(frame.bytes());
            }
            if commits && frame.tag() == COMMAND_COMPLETE {
                self.output.withhold(frame.bytes().len());
            }
        }
        self.cursor = Place::start_of(self.cursor.at + execution.length as u64);
        (self.first, self.has_begin_portal) = (false, false);
        if commits {
            self.hand_off_buffer(&lane.buffer, self.cursor.at, CutShort::Nothing, false);
        } else if is_in_block {
            lane.bytes += execution.length + done.changes.len();
            lane.history.push(execution);
            self.lane = Some(lane);
        }
    }

    /// Sends the statements that ran in the lane after the BEGIN, whose fate they share.
    pub(super) fn replay_lane(&mut self) {
        let Some(lane) = self.lane.take().filter(|it| it.snapshot.is_some()) else { return };
        for it in &lane.history {
            let out = &mut self.backend().outgoing.bytes;
            Request::Parse { name: b"", text: &it.statement.text, types: it.types() }.put(out);
            Request::Bind { portal: b"", statement: b"", values: &it.values }.put(out);
            self.send(Request::Execute { portal: b"", rows_max: 0 }, Reply::Begin { plain: false });
        }
        let running = self.running();
        (running.executed, running.has_snapshot) = (true, true);
        running.lane_snapshot = lane.snapshot;
    }
}

fn frames(mut bytes: &[u8]) -> impl Iterator<Item = Frame<'_>> {
    std::iter::from_fn(move || {
        let frame = Frame::first(bytes, usize::MAX).ok()??;
        bytes = &bytes[frame.bytes().len()..];
        Some(frame)
    })
}

fn name_of(reason: Reason) -> &'static str {
    match reason {
        Reason::NotAdmitted => "not_admitted",
        Reason::Error => "error",
        Reason::OwnWrites => "own_writes",
        Reason::Rival => "rival",
        Reason::SchemaChange => "schema_change",
        Reason::Slow => "slow",
    }
}
