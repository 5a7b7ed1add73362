//! Matches what the backend says with what it was sent.

use std::rc::Rc;

use interlock_link::{REPORT_MESSAGE_TYPE, Report};
use interlock_wire::backend::*;
use interlock_wire::frontend::Request;
use interlock_wire::{Diagnostic, Frame, Violation, put_message};
use interlock_writeset::codec;

use super::backend::{SLOT_PREFIX, StatementSlot};
use super::in_place::CommittedInPlace;
use super::statements::PreparedStatement;
use super::transaction::{Block, ErrorsSent};
use super::unwind::AfterUnwind;
use super::{BoundBlockEnd, ClientTransaction, Conversation, Phase};
use crate::errors;
use crate::sql::{SqlKind, TransactionControl};

/// Replies held back for a retry scope. Past it they flow, and the retry scope cannot be run again.
const HELD_BYTES_MAX: usize = 64 << 10;

/// A reply that the backend owes.
pub struct Expected {
    /// The client's message that it is for.
    pub at: u64,
    pub reply: ReplyKind,
}

/// Which message a reply is owed to.
pub enum ReplyKind {
    // To the client's own messages.
    /// Of the unnamed statement, together with the gateway's Describe, which brings `types`.
    Parse {
        statement: Rc<PreparedStatement>,
        types: Box<[u8]>,
    },
    Bind {
        ending: Option<TransactionControl>,
    },
    Describe,
    Execute,
    Close,
    Sync,
    Query {
        empty: bool,
    },
    Call,
    // To the gateway's. The client sees only their errors.
    /// A Parse and a Describe.
    Prepare(Box<Preparation>),
    /// A Parse alone, such as of the client's unnamed statement on a new backend.
    Reload,
    Evict(StatementSlot),
    /// All the messages of a deferred BEGIN.
    Begin {
        plain: bool,
    },
    Adopt,
    /// An error, to be replaced with this one.
    Refusal(Box<Diagnostic>),
}

/// A statement that is being prepared in a slot, and its parameter types once they have come.
pub struct Preparation {
    pub statement: Rc<PreparedStatement>,
    pub slot: StatementSlot,
    pub types: Vec<u8>,
}

impl ReplyKind {
    /// Whether the reply's last message is ReadyForQuery.
    pub fn ends_in_ready(&self) -> bool {
        matches!(self, Self::Sync | Self::Query { .. } | Self::Call | Self::Adopt)
    }

    fn is_ended_by(&self, tag: u8) -> bool {
        match self {
            Self::Reload => tag == PARSE_COMPLETE,
            Self::Bind { .. } => tag == BIND_COMPLETE,
            Self::Parse { .. } | Self::Describe | Self::Prepare(_) => {
                matches!(tag, ROW_DESCRIPTION | NO_DATA)
            }
            Self::Execute | Self::Begin { .. } => {
                matches!(tag, COMMAND_COMPLETE | EMPTY_QUERY_RESPONSE | PORTAL_SUSPENDED)
            }
            Self::Close | Self::Evict(_) => tag == CLOSE_COMPLETE,
            Self::Sync | Self::Query { .. } | Self::Call | Self::Adopt | Self::Refusal(_) => false,
        }
    }

    /// Whether the client sent the message, and so gets the reply.
    fn is_for_client(&self) -> bool {
        use ReplyKind::*;
        matches!(
            self,
            Parse { .. } | Bind { .. } | Describe | Execute | Close | Sync | Query { .. } | Call
        )
    }
}

impl Conversation {
    /// Takes bytes that were read from the backend, and handles each whole message among them.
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
        if self.output.held_bytes() > HELD_BYTES_MAX && matches!(self.phase, Phase::Serving) {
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
                    self.note_settings_change();
                }
                NOTIFICATION_RESPONSE => self.output.bytes.extend_from_slice(frame.bytes()),
                NOTICE_RESPONSE => self.on_notice(frame),
                ERROR_RESPONSE => self.on_error(frame),
                READY_FOR_QUERY => self.on_ready(frame)?,
                _ => self.on_result(frame)?,
            }
        }
        Ok(taken)
    }

    /// Whether the client is being served, and so may be given what the backend says.
    pub(super) fn is_serving(&self) -> bool {
        matches!(self.phase, Phase::Serving)
    }

    /// Handles a message from the extension, such as a hand-off.
    fn on_report(&mut self, body: &[u8]) -> Result<(), Violation> {
        match codec::decode(body).map_err(|_| Violation::Format)? {
            Report::HandOff(hand_off) => self.on_hand_off(body, &hand_off)?,
            Report::Session(session) => {
                // A procedure has committed a SET, which a second run would find in force.
                let has_committed = session.settings() != self.session.settings()
                    && self.expected.front().is_some_and(|it| it.reply.is_for_client());
                self.session = Rc::new(session);
                self.backend().session = Some(self.session.clone());
                if self.session.pinned || has_committed {
                    self.show();
                }
            }
            Report::Deallocate(name) => {
                let name = name.map(str::as_bytes);
                if name.is_none_or(|name| name.starts_with(SLOT_PREFIX)) {
                    self.backend().discard_slots();
                }
                let at = self.expected.front().ok_or(Violation::Format)?.at;
                self.statements.deallocate(at, name);
                self.show();
            }
            Report::Contended(row) => self.contended = Some(row),
            Report::Abandoned(tables) => self.abandoned = Some(tables),
            Report::IndexLogged => {
                self.running().index_logged = true;
                self.show();
            }
            Report::Terminating(token) => self.termination_token = Some(token),
            Report::Canceled => {
                if let Phase::AwaitingVerdict(handed_off) = &mut self.phase {
                    handed_off.is_canceled = true;
                }
            }
            Report::Blocked { .. } | Report::Committed => {}
        }
        Ok(())
    }

    fn on_notice(&mut self, frame: Frame) {
        let wanted = match self.expected.front().map(|expected| &expected.reply) {
            Some(ReplyKind::Prepare(preparation)) => {
                preparation.statement.signature.get().is_none()
            }
            reply => reply.is_none_or(ReplyKind::is_for_client),
        };
        if wanted && self.is_serving() {
            self.output.bytes.extend_from_slice(frame.bytes());
            self.note_notice();
        }
    }

    /// Handles a row, a description, a command tag or another part of an ordinary reply.
    fn on_result(&mut self, frame: Frame) -> Result<(), Violation> {
        let tag = frame.tag();
        let serving = self.is_serving();
        let reply = &mut self.expected.front_mut().ok_or(Violation::Type(tag))?.reply;
        let ended = reply.is_ended_by(tag);
        if let (ReplyKind::Prepare(preparation), PARAMETER_DESCRIPTION) = (&mut *reply, tag) {
            preparation.types = frame.body().to_vec();
        } else if let ReplyKind::Parse { types, .. } = reply {
            if tag == PARAMETER_DESCRIPTION {
                *types = frame.body().into();
            }
        } else if reply.is_for_client() {
            if serving {
                self.output.bytes.extend_from_slice(frame.bytes());
            }
            match tag {
                COMMAND_COMPLETE => self.on_command(frame.fields().string()?),
                COPY_IN_RESPONSE if self.expected.len() > 1 => return Err(Violation::Type(tag)),
                COPY_IN_RESPONSE => {
                    self.running().pipeline.is_copying = true;
                    if serving {
                        self.show();
                    }
                }
                _ => {}
            }
        }
        if ended {
            let at = self.expected[0].at;
            match self.pop_expected() {
                ReplyKind::Bind { ending } if serving => self.on_bound(at, ending),
                ReplyKind::Prepare(preparation) => self.on_prepared(*preparation, frame.body()),
                ReplyKind::Parse { statement, types } => {
                    if tag == NO_DATA {
                        statement.rowless_types.get_or_init(|| types);
                    }
                    if serving {
                        put_message(&mut self.output.bytes, PARSE_COMPLETE, &[]);
                    }
                }
                ReplyKind::Begin { plain: true } => self.backend().has_begin = true,
                _ => {}
            }
        }
        Ok(())
    }

    fn pop_expected(&mut self) -> ReplyKind {
        let expected = self.expected.pop_front().expect("the caller has looked at it");
        if self.expected.is_empty() {
            self.running().pipeline.all_answered();
        }
        expected.reply
    }

    /// Keeps track of which portal holds a COMMIT or ROLLBACK.
    fn on_bound(&mut self, at: u64, ending: Option<TransactionControl>) {
        if (ending.is_some() || self.bound_block_end.is_some())
            && let Ok(Some((Request::Bind { portal, .. }, _))) =
                Request::first(self.input.from(at), self.message_bytes_max)
        {
            let other = self.bound_block_end.take().filter(|it| *it.portal != *portal);
            let bound = ending.map(|control| BoundBlockEnd { portal: portal.into(), control });
            self.bound_block_end = bound.or(other);
        }
    }

    /// Notes what a command tag says about the transaction.
    fn on_command(&mut self, tag: &[u8]) {
        self.running().committed.is_unanswered = false;
        self.running().errors.is_in_failed_block = false;
        match tag {
            b"SET" | b"RESET" => self.note_settings_change(),
            b"COMMIT" | b"ROLLBACK" => {
                self.running().progress.has_snapshot = false;
                // Something has ended for good, and must not happen twice.
                if self.is_serving() {
                    self.running().progress.query_ends_block = false;
                    self.bound_block_end = None;
                    self.show();
                }
            }
            _ if matches!(tag.get(..6), Some(b"SELECT" | b"INSERT" | b"UPDATE" | b"DELETE")) => {
                self.running().progress.has_snapshot = true;
                if self.is_serving() {
                    self.barriers.note_snapshot();
                }
            }
            _ => {}
        }
    }

    fn note_settings_change(&mut self) {
        let unique = self.draw_unique();
        if let (ClientTransaction::Running(running), Some(expected)) =
            (&mut self.transaction, self.expected.front())
            && expected.reply.is_for_client()
        {
            running.parsing.unreported_settings = Some(unique);
        }
    }

    fn on_prepared(&mut self, preparation: Preparation, columns: &[u8]) {
        let Preparation { statement, slot, types } = preparation;
        let found = statement.describe(&types, columns, self.draw_unique());
        if statement.signature.get().is_none() && self.is_serving() {
            put_message(&mut self.output.bytes, PARSE_COMPLETE, &[]);
        }
        let signature = statement.signature.get_or_init(|| found.clone());
        // PostgreSQL holds only queries to their first result type, not FETCH or EXECUTE.
        if signature.shape != found.shape
            && matches!(statement.kind, SqlKind::Select | SqlKind::Modify)
        {
            self.running().parsing.shape_changed = true;
            self.backend().unwanted.push(slot);
        } else {
            let key = self.slot_key(signature);
            self.backend().keep(key, slot);
        }
    }

    /// Handles ReadyForQuery, which ends the transaction if the backend is idle.
    fn on_ready(&mut self, frame: Frame) -> Result<(), Violation> {
        let owed = self.expected.front().is_some_and(|expected| expected.reply.ends_in_ready());
        let status =
            TransactionStatus::decode(frame.body()).filter(|_| owed).ok_or(Violation::Format)?;
        self.backend().status = status;
        let at = self.expected[0].at;
        let adopted = matches!(self.pop_expected(), ReplyKind::Adopt);
        // It outran the interrupt, but the client need not see any of it.
        if status != TransactionStatus::Idle && self.can_retry() {
            self.abort_if_doomed(Some(at), Block::Outside);
        }
        if !self.is_serving() || adopted && !self.expected.is_empty() {
            return Ok(());
        }
        self.parameters = self.backend().parameters.clone();
        let running = self.running();
        running.progress.pass_block_end();
        running.errors = ErrorsSent::after_ready(status);
        running.committed = CommittedInPlace::default();
        if status == TransactionStatus::Idle {
            self.transaction = ClientTransaction::None;
        }
        if !adopted {
            self.ready();
            let is_unused = matches!(&self.transaction, ClientTransaction::Running(it) if it.progress.is_empty_block());
            if std::mem::take(&mut self.lease.is_for_preparing) && is_unused {
                self.phase = Phase::Unwinding(Box::new(AfterUnwind::Defer));
            }
        }
        Ok(())
    }

    /// After an error in an extended query, PostgreSQL ignores all messages up to the next Sync.
    /// Forgets their replies, and returns false if the error was not of that sort.
    pub(super) fn skip_to_sync(&mut self) -> bool {
        self.running().pipeline.is_copying = false;
        if self.expected.front().is_none_or(|expected| expected.reply.ends_in_ready()) {
            return false;
        }
        while self.expected.front().is_some_and(|it| !matches!(it.reply, ReplyKind::Sync)) {
            match self.pop_expected() {
                ReplyKind::Prepare(preparation) => self.backend().unwanted.push(preparation.slot),
                ReplyKind::Evict(slot) => self.backend().unwanted.push(slot),
                _ => {}
            }
        }
        if self.expected.is_empty() {
            self.running().pipeline.skips_without_sync();
        }
        self.running().parsing.has_unnamed = false;
        true
    }
}
