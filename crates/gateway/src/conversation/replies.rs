//! Matches what the backend says with what it was sent.

use std::rc::Rc;
use std::time::Duration;

use interlock_link::REPORT_MESSAGE_TYPE;
use interlock_wire::backend::*;
use interlock_wire::frontend::{Request, Target};
use interlock_wire::{Diagnostic, Frame, Violation, put_message, put_moved_back};
use interlock_writeset::codec;

use super::backend::Slot;
use super::buffers::is_of_rows;
use super::housekeeping::BoundHousekeeping;
use super::in_place::Committed;
use super::statements::{Description, Form, Statement};
use super::states::{Batch, Flow, Snapshots};
use super::{BoundEnding, Conversation, Phase, Transaction};
use crate::errors;
use crate::sql::Control;

/// Replies held back for a unit. Past it they flow, and the unit cannot be run again.
pub const HELD_BYTES_MAX: usize = 64 << 10;

/// A reply that the backend owes.
pub struct Expected {
    /// The client's message that it is for.
    pub at: u64,
    pub reply: Reply,
}

pub enum Reply {
    // To the client's own messages.
    /// Of the unnamed statement, together with the gateway's Describe, which brings `types`.
    Parse {
        statement: Rc<Statement>,
        types: Box<[u8]>,
    },
    Bind {
        ending: Option<Control>,
        housekeeping: Option<Rc<Statement>>,
        source: Option<Source>,
        sets_config: bool,
    },
    Describe,
    Execute,
    Close,
    Sync,
    Query {
        empty: bool,
        /// How much further on its statements are than where the client put them, in bytes and in characters.
        shift: usize,
    },
    Call,
    // To the gateway's. The client sees only their errors.
    /// A Parse and a Describe.
    Prepare(Box<Preparation>),
    /// A Parse alone, such as of the client's unnamed statement on a new backend.
    Reload,
    /// A Parse and a Describe of an unnamed statement that must turn out as before.
    Reread(Rc<Statement>),
    Evict(Slot),
    /// All the messages of a deferred BEGIN.
    Begin {
        plain: bool,
    },
    /// The Close of that BEGIN's portal, which its client never had.
    BeginClosed,
    Adopt,
    /// An error, to be replaced with this one.
    Refusal(Box<Diagnostic>),
}

/// The client's statement that a Bind names, and where the backend has it.
pub struct Source {
    pub statement: Rc<Statement>,
    pub slot: Slot,
}

pub struct Preparation {
    pub statement: Rc<Statement>,
    pub slot: Slot,
    pub types: Vec<u8>,
    pub prepared_at: Duration,
}

impl Reply {
    pub fn ends_in_ready(&self) -> bool {
        matches!(self, Self::Sync | Self::Query { .. } | Self::Call | Self::Adopt)
    }

    fn runs_statement(&self) -> bool {
        matches!(self, Self::Bind { .. } | Self::Execute | Self::Query { .. } | Self::Call)
    }

    fn is_ended_by(&self, tag: u8) -> bool {
        match self {
            Self::Reload => tag == PARSE_COMPLETE,
            Self::Bind { .. } => tag == BIND_COMPLETE,
            Self::Parse { .. } | Self::Describe | Self::Prepare(_) | Self::Reread(_) => {
                matches!(tag, ROW_DESCRIPTION | NO_DATA)
            }
            Self::Execute | Self::Begin { .. } => {
                matches!(tag, COMMAND_COMPLETE | EMPTY_QUERY_RESPONSE | PORTAL_SUSPENDED)
            }
            Self::Close | Self::Evict(_) | Self::BeginClosed => tag == CLOSE_COMPLETE,
            Self::Sync | Self::Query { .. } | Self::Call | Self::Adopt | Self::Refusal(_) => false,
        }
    }

    pub fn is_for_client(&self) -> bool {
        use Reply::*;
        matches!(
            self,
            Parse { .. } | Bind { .. } | Describe | Execute | Close | Sync | Query { .. } | Call
        )
    }
}

impl Conversation {
    pub fn receive_from_backend(&mut self, bytes: &[u8]) {
        let Some(backend) = &mut self.backend else { return };
        let mut partial = std::mem::take(&mut backend.partial);
        let taken = if partial.is_empty() {
            self.take_replies(bytes).map(|taken| partial.extend_from_slice(&bytes[taken..]))
        } else {
            partial.extend_from_slice(bytes);
            self.take_replies(&partial).map(|taken| drop(partial.drain(..taken)))
        };
        match (taken, &mut self.backend) {
            (Ok(()), Some(backend)) => backend.partial = partial,
            (Ok(()), None) => {}
            (Err(_), _) => self.terminate(&errors::backend_lost()),
        }
        if self.output.held_bytes() > HELD_BYTES_MAX && self.is_serving() {
            self.output.overtake(HELD_BYTES_MAX / 2);
            self.show();
        }
    }

    /// Returns how many bytes were whole messages.
    fn take_replies(&mut self, bytes: &[u8]) -> Result<usize, Violation> {
        let mut taken = 0;
        while self.backend.is_some()
            && let Some(frame) = Frame::first(&bytes[taken..], usize::MAX)?
        {
            taken += frame.bytes().len();
            match frame.tag() {
                REPORT_MESSAGE_TYPE => self.on_report(frame.body())?,
                PARAMETER_STATUS => {
                    self.backend().parameters.update(frame)?;
                    self.unsettle();
                }
                NOTIFICATION_RESPONSE => self.on_notification(frame.bytes()),
                NOTICE_RESPONSE => self.on_notice(frame),
                ERROR_RESPONSE => self.on_error(frame),
                READY_FOR_QUERY => self.on_ready(frame)?,
                COMMAND_COMPLETE | PORTAL_SUSPENDED | FUNCTION_CALL_RESPONSE
                    if self.refuse_pin() => {}
                _ => self.on_result(frame)?,
            }
        }
        Ok(taken)
    }

    /// Whether the backend has yet to answer a deferred BEGIN, or to take over from a lane.
    pub(super) fn is_beginning(&self) -> bool {
        self.expected.iter().any(|it| matches!(it.reply, Reply::Begin { .. }))
    }

    pub(super) fn is_serving(&self) -> bool {
        matches!(self.phase, Phase::Serving)
    }

    pub(super) fn shift(&self) -> usize {
        match self.expected.front().map(|expected| &expected.reply) {
            Some(&Reply::Query { shift, .. }) => shift,
            _ => 0,
        }
    }

    /// Passes on an error or a notice, whose position must count the characters that the client sent.
    pub(super) fn pass_on_diagnostic(&mut self, frame: Frame, shift: usize) {
        match shift {
            0 => self.output.bytes.extend_from_slice(frame.bytes()),
            _ => put_moved_back(&mut self.output.bytes, frame, shift),
        }
    }

    fn on_notice(&mut self, frame: Frame) {
        let wanted = match self.expected.front().map(|expected| &expected.reply) {
            Some(Reply::Prepare(preparation)) => preparation.statement.form.get().is_none(),
            reply => reply.is_none_or(Reply::is_for_client),
        };
        if wanted && self.is_serving() {
            self.pass_on_diagnostic(frame, self.shift());
            self.unit.iter_mut().for_each(|unit| unit.has_notice = true);
            self.show_progress();
            // PostgreSQL sends a notice at once, with whatever came before it.
            if self.unit.is_none() {
                self.output.release_rows();
            }
        }
    }

    fn on_result(&mut self, frame: Frame) -> Result<(), Violation> {
        let (tag, serving) = (frame.tag(), self.is_serving());
        let reply = &mut self.expected.front_mut().ok_or(Violation::Type(tag))?.reply;
        let ended = reply.is_ended_by(tag);
        if let (Reply::Prepare(preparation), PARAMETER_DESCRIPTION) = (&mut *reply, tag) {
            preparation.types = frame.body().to_vec();
        } else if let Reply::Parse { types, .. } = reply {
            if tag == PARAMETER_DESCRIPTION {
                *types = frame.body().into();
            }
        } else if reply.is_for_client() {
            let ends_execute = ended && matches!(reply, Reply::Execute);
            let is_query = matches!(reply, Reply::Query { .. });
            if serving {
                // Some drivers take the first row for success, since PostgreSQL sends it with the tag.
                if is_of_rows(tag)
                    && (is_query && !self.is_convoy || self.may_stand_for_commit(frame))
                {
                    self.output.withhold_rows();
                }
                self.output.bytes.extend_from_slice(frame.bytes());
                if ends_execute && self.may_stand_for_commit(frame) {
                    self.output.withhold(frame.bytes().len());
                } else if ends_execute || tag == COMMAND_COMPLETE {
                    self.output.release_rows();
                } else if tag == CLOSE_COMPLETE {
                    self.output.withhold_too(frame.bytes().len());
                }
            }
            match tag {
                COMMAND_COMPLETE => self.on_command(frame.fields().string()?),
                COPY_IN_RESPONSE if self.expected.len() > 1 => return Err(Violation::Type(tag)),
                COPY_IN_RESPONSE => {
                    self.running().copying = true;
                    if serving {
                        self.drop_syncs_before_copy();
                        self.show();
                    }
                }
                _ => {}
            }
        }
        if ended {
            let at = self.expected[0].at;
            match self.pop_expected() {
                Reply::Bind { ending, housekeeping, sets_config, .. } if serving => {
                    if sets_config {
                        self.running().unsettled = Some(self.draw_unique());
                    }
                    self.on_bound(at, ending, housekeeping);
                }
                Reply::Prepare(preparation) => self.on_prepared(*preparation, frame.body()),
                Reply::Parse { statement, types } => {
                    self.on_parsed(&statement, Description::of(types, frame.body()));
                }
                Reply::Reread(statement) => {
                    let reading = statement.what_matters_of(self.backend().reading);
                    if statement.reading.get().is_some_and(|first| Some(*first) != reading) {
                        self.running().mismatch = Some(Box::new(errors::reading_changed()));
                    } else if statement.has_other_columns_than(frame.body()) {
                        self.running().mismatch = Some(Box::new(errors::result_type_changed()));
                    }
                }
                Reply::Close
                    if !self.statements.of_sql.is_empty()
                        && serving
                        && let Ok(Some((Request::Close(Target::Statement(name)), _))) =
                            Request::first(self.input.from(at), self.message_bytes_max) =>
                {
                    self.statements.of_sql.remove(name);
                }
                Reply::Begin { plain } => {
                    self.backend().has_begin |= plain;
                    if !self.is_beginning() {
                        self.running().lane_snapshot = None;
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// PostgreSQL ignores the Sync that some drivers send before their data. It must be gone before the
    /// `COPY` can fail, or the client would get a ReadyForQuery too many.
    fn drop_syncs_before_copy(&mut self) {
        let at = self.cursor.at;
        while let [b'S' | b'H', 0, 0, 0, 4, ..] = self.input.from(at) {
            self.input.cut(at, 5);
            self.synchronized_before = self.synchronized_before.min(at);
        }
    }

    /// Whether the last reply to an Execute may be the last before a Sync commits. Some drivers take
    /// that for success, since PostgreSQL sends it only once the commit is done.
    fn may_stand_for_commit(&self, frame: Frame) -> bool {
        let has_ended =
            self.committed().is_unanswered || matches!(frame.body(), b"COMMIT\0" | b"ROLLBACK\0");
        let execute = self.input.from(self.expected[0].at);
        let Ok(Some(execute_frame)) = Frame::first(execute, usize::MAX) else { return false };
        let mut following = &execute[execute_frame.bytes().len()..];
        // sqlx closes the portal first.
        while following.first() == Some(&b'C') {
            let close = Frame::first(following, usize::MAX).ok().flatten();
            following = close.map_or(&[], |it| &following[it.bytes().len()..]);
        }
        let may_be_sync = following.first().is_none_or(|&tag| tag == b'S')
            || following.starts_with(b"H\0\0\0\x04S\0\0\0\x04");
        may_be_sync && !has_ended && !self.is_convoy
    }

    fn pop_expected(&mut self) -> Reply {
        let expected = self.expected.pop_front().expect("the caller has looked at it");
        if self.running().flow == Flow::Stalled && self.expected.is_empty() {
            self.running().flow = Flow::Flushed;
        }
        expected.reply
    }

    /// Keeps track of which portal holds a COMMIT or ROLLBACK, and which holds housekeeping.
    fn on_bound(&mut self, at: u64, ending: Option<Control>, housekeeping: Option<Rc<Statement>>) {
        let is_known = self.block.bound_ending.is_some() || self.block.bound_housekeeping.is_some();
        if (ending.is_some() || housekeeping.is_some() || is_known)
            && let Ok(Some((Request::Bind { portal, .. }, _))) =
                Request::first(self.input.from(at), self.message_bytes_max)
        {
            let other = self.block.bound_ending.take().filter(|it| *it.portal != *portal);
            let bound = ending.map(|control| BoundEnding { portal: portal.into(), control });
            self.block.bound_ending = bound.or(other);
            let other = self.block.bound_housekeeping.take().filter(|it| *it.portal != *portal);
            let bound = housekeeping
                .map(|statement| BoundHousekeeping { portal: portal.into(), statement });
            self.block.bound_housekeeping = bound.or(other);
        }
    }

    fn on_command(&mut self, tag: &[u8]) {
        self.running().committed.is_unanswered = false;
        self.running().is_in_failed_block = false;
        if self.is_serving() {
            self.running().query.iter_mut().for_each(|query| query.completed += 1);
        }
        match tag {
            b"SET" | b"RESET" => self.unsettle(),
            b"SAVEPOINT" => self.block.has_savepoint |= self.is_serving(),
            b"COMMIT" | b"ROLLBACK" => {
                self.running().snapshots = Snapshots::None;
                // Something has ended for good, and must not happen twice.
                if self.is_serving() {
                    let is_last = !self.expected.iter().skip(1).any(|it| it.reply.runs_statement());
                    self.running().end.has_run = is_last && self.running().end.is_sent;
                    self.running().rolled_back = None;
                    // ROLLBACK TO has the same tag.
                    if tag == b"COMMIT" || self.is_executing_ending() {
                        self.running().spent_portal = None;
                        self.forget_block();
                    }
                    self.block.bound_ending = None;
                    self.show();
                }
            }
            _ if matches!(tag.get(..6), Some(b"SELECT" | b"INSERT" | b"UPDATE" | b"DELETE")) => {
                self.running().snapshots.note_used();
                if self.is_serving() && !self.running().only_resets {
                    self.needs_first_barrier = false;
                }
            }
            _ => {}
        }
    }

    fn is_executing_ending(&self) -> bool {
        let request = Request::first(self.input.from(self.expected[0].at), self.message_bytes_max);
        matches!(request, Ok(Some((Request::Execute { portal, .. }, _))) if self.ending_in(portal).is_some())
    }

    fn unsettle(&mut self) {
        let unique = self.draw_unique();
        if let (Transaction::Running(running), Some(expected)) =
            (&mut self.transaction, self.expected.front())
            && expected.reply.is_for_client()
        {
            running.unsettled = Some(unique);
        }
    }

    fn on_parsed(&mut self, unnamed: &Statement, description: Description) {
        if let Some(reading) = unnamed.what_matters_of(self.backend().reading) {
            unnamed.reading.get_or_init(|| reading);
        }
        if self.is_serving() {
            put_message(&mut self.output.bytes, PARSE_COMPLETE, &[]);
        }
        // The rider's own conversation takes it out again.
        if self.is_convoy && self.is_serving() {
            put_message(
                &mut self.output.bytes,
                PARAMETER_DESCRIPTION,
                &[&codec::encode(&description)],
            );
        }
        unnamed.description.get_or_init(|| description);
    }

    fn on_prepared(&mut self, preparation: Preparation, columns: &[u8]) {
        let Preparation { statement, slot, types, prepared_at } = preparation;
        let (unique, reading) = (self.draw_unique(), self.backend().reading);
        let described = statement.describe(&types, columns, unique, Some(reading));
        let is_unsettled = self.running().unsettled.is_some();
        let found = Form { prepared_at, is_unsettled, ..described };
        if statement.form.get().is_none() && self.is_serving() {
            put_message(&mut self.output.bytes, PARSE_COMPLETE, &[]);
        }
        let form = statement.form.get_or_init(|| found.clone());
        let mismatch = if form.reading.is_some() && form.reading != found.reading {
            errors::reading_changed()
        } else if form.shape != found.shape && statement.is_query() {
            errors::result_type_changed()
        } else {
            let (key, began) = (self.slot_key(form), self.running().began);
            return self.backend().keep(key, slot, began);
        };
        self.running().mismatch = Some(Box::new(mismatch));
        self.backend().unwanted.push(slot);
    }

    fn on_ready(&mut self, frame: Frame) -> Result<(), Violation> {
        let owed = self.expected.front().is_some_and(|expected| expected.reply.ends_in_ready());
        let status = Status::decode(frame.body()).filter(|_| owed).ok_or(Violation::Format)?;
        self.backend().status = status;
        let at = self.expected[0].at;
        let adopted = matches!(self.pop_expected(), Reply::Adopt);
        // It outran the interrupt, but the client need not see any of it.
        if status != Status::Idle && self.can_retry() {
            self.abort_if_doomed(Some(at), false);
        }
        if !self.is_serving() || adopted && !self.expected.is_empty() {
            return Ok(());
        }
        self.parameters = self.backend().parameters.clone();
        let running = self.running();
        if std::mem::take(&mut running.end.is_sent) {
            running.snapshots = Snapshots::None;
        }
        running.errored = false;
        running.is_in_failed_block = status == Status::FailedBlock;
        (running.committed, running.only_resets) = (Committed::default(), false);
        if status == Status::Idle {
            self.transaction = Transaction::None;
        }
        if !adopted {
            self.ready();
        }
        Ok(())
    }

    /// After an error in an extended query, PostgreSQL ignores all messages up to the next Sync.
    /// Forgets their replies, and returns false if the error was not of that sort.
    pub(super) fn skip_to_sync(&mut self) -> bool {
        self.running().copying = false;
        if self.expected.front().is_none_or(|expected| expected.reply.ends_in_ready()) {
            return false;
        }
        while self.expected.front().is_some_and(|it| !matches!(it.reply, Reply::Sync)) {
            match self.pop_expected() {
                Reply::Prepare(preparation) => self.backend().unwanted.push(preparation.slot),
                Reply::Evict(slot) => self.backend().unwanted.push(slot),
                _ => {}
            }
        }
        let (unsynced, running) = (self.expected.is_empty(), self.running());
        running.batch = if unsynced { running.batch.max(Batch::Open) } else { Batch::Synced };
        running.has_unnamed = false;
        true
    }
}
