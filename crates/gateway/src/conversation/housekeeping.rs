//! Keeps the news that a transaction is lost from being spent on a statement that cannot fail.
//!
//! PostgreSQL never fails a savepoint command, a `DEALLOCATE`, a `CLOSE` or an empty query in a sound
//! transaction. Drivers send these by themselves and ignore the answer, and would then take the
//! transaction for committed. So in a block that the gateway has rolled back they succeed, and the
//! error waits for a statement of the program's own, or for the COMMIT.
//!
//! Drivers also send queries of their own, which cannot succeed there. So the error is repeated,
//! in place of `25P02`, until a write has had it.
//!
//! An empty query is also a ping, whose success says that the block's locks stand. If it had any, the
//! session ends instead.

use std::rc::Rc;

use interlock_wire::Diagnostic;
use interlock_wire::backend::{self, put_command_complete};
use interlock_wire::frontend::{NO_TYPES, Request, Target};

use super::backend::SLOT_PREFIX;
use super::buffers::Cursor;
use super::local::is_empty_bind;
use super::replies::{Expected, Reply};
use super::requests::{Message, Step};
use super::statements::Statement;
use super::transaction::QueryProgress;
use super::{Conversation, Transaction};
use crate::errors;
use crate::sql::{self, Head, Housekeeping};

/// A housekeeping statement that the client has bound to a portal, and may yet execute.
pub struct BoundHousekeeping {
    pub portal: Box<[u8]>,
    pub statement: Rc<Statement>,
}

/// What a pinned backend has yet to close, because its client did so in a lost transaction.
#[derive(Default)]
pub struct Closures {
    /// Messages for the backend, in batches that each end in ReadyForQuery.
    pub bytes: Vec<u8>,
    batches: usize,
    drops_slots: bool,
}

impl Conversation {
    /// Answers a message that is part of housekeeping, if the state of the transaction allows that.
    pub(super) fn keep_house(&mut self, message: Message) -> Option<Step> {
        if !self.is_rolled_back() {
            return None;
        }
        let (housekeeping, rest_at) = self.housekeeping_in(message.request)?;
        match self.transaction {
            _ if housekeeping == Housekeeping::RollbackTo && !self.block.has_savepoint => {
                return None;
            }
            Transaction::Doomed { in_block: true, .. } => {}
            Transaction::Failed(_) if housekeeping == Housekeeping::RollbackTo => {}
            _ => return None,
        }
        let is_ping = housekeeping == Housekeeping::Empty && self.cursor.skip == 0;
        match message.request {
            Request::Query { .. } | Request::Execute { .. } if is_ping && self.block.has_locked => {
                self.terminate(&errors::pinged_without_locks());
                return Some(Step::Again);
            }
            Request::Query { .. } => {
                self.perform(&housekeeping, message.at);
                if let Some(rest_at) = rest_at {
                    self.cursor.skip += rest_at;
                    return Some(Step::Again);
                }
                self.statements.set(message.at, b"", None);
                self.ready();
            }
            Request::Parse { name, text, .. } => self.parse_locally(message.at, name, text)?,
            Request::Describe(Target::Statement(name)) => self.describe_locally(name)?,
            Request::Describe(Target::Portal(_)) => self.reply(backend::NO_DATA),
            Request::Bind { portal, statement, .. } => {
                let statement = self.statements.get(statement)?.clone();
                self.block.bound_ending.take_if(|it| *it.portal == *portal);
                self.block.bound_housekeeping =
                    Some(BoundHousekeeping { portal: portal.into(), statement });
                self.reply(backend::BIND_COMPLETE);
            }
            _ => self.perform(&housekeeping, message.at),
        }
        Some(Step::Consumed(message.length))
    }

    /// The housekeeping that a message parses, binds, describes or runs, and for a Query, where the
    /// statements after it begin.
    pub(super) fn housekeeping_in(
        &self,
        request: Request,
    ) -> Option<(Housekeeping, Option<usize>)> {
        let statement = match request {
            Request::Query { text } => return Housekeeping::first(text),
            Request::Parse { text, types: NO_TYPES, .. } => {
                return Housekeeping::alone(text).map(|it| (it, None));
            }
            Request::Bind { values, .. } if is_empty_bind(values) != Ok(true) => return None,
            Request::Bind { statement: name, .. } | Request::Describe(Target::Statement(name)) => {
                self.statements.get(name)?
            }
            Request::Execute { portal, .. } | Request::Describe(Target::Portal(portal)) => {
                &self
                    .block
                    .bound_housekeeping
                    .as_ref()
                    .filter(|it| *it.portal == *portal)?
                    .statement
            }
            _ => return None,
        };
        statement.housekeeping.clone().map(|it| (it, None))
    }

    fn perform(&mut self, housekeeping: &Housekeeping, at: u64) {
        match housekeeping {
            Housekeeping::Empty => return self.reply(backend::EMPTY_QUERY_RESPONSE),
            Housekeeping::Savepoint => self.block.has_savepoint = true,
            Housekeeping::Release => {}
            Housekeeping::RollbackTo => {
                if let Transaction::Failed(error) = &self.transaction {
                    self.doom(Diagnostic::clone(error), true);
                }
            }
            Housekeeping::Deallocate(name) => {
                let name = name.as_deref();
                if !name.is_some_and(|it| self.is_of_gateway(it)) {
                    self.close_later(name.map(Target::Statement), b"DEALLOCATE ALL");
                    self.closures.drops_slots |= name.is_none() && self.session.pinned;
                }
                self.statements.deallocate(at, name);
            }
            Housekeeping::Close(name) => {
                self.close_later(name.as_deref().map(Target::Portal), b"CLOSE ALL");
            }
        }
        put_command_complete(&mut self.output.bytes, housekeeping.tag());
    }

    /// A Close message can name what SQL has made, too.
    pub(super) fn close_on_pinned_backend(&mut self, target: Target) {
        if !matches!(target, Target::Statement(name) if self.is_of_gateway(name)) {
            self.close_later(Some(target), b"");
        }
    }

    fn is_of_gateway(&self, name: &[u8]) -> bool {
        self.statements.get(name).is_some() || name.starts_with(SLOT_PREFIX)
    }

    /// What SQL has prepared, and held cursors, outlive a rollback. Either pins the backend.
    fn close_later(&mut self, target: Option<Target>, all: &[u8]) {
        if !self.session.pinned {
            return;
        }
        let out = &mut self.closures.bytes;
        match target {
            Some(target) => {
                [Request::Close(target), Request::Sync].iter().for_each(|it| it.put(out))
            }
            None => Request::Query { text: all }.put(out),
        }
        self.closures.batches += 1;
    }

    /// Like an adoption, these go before the transaction, unseen, and must not fail.
    pub(super) fn send_closures(&mut self) {
        let Closures { bytes, batches, drops_slots } = std::mem::take(&mut self.closures);
        self.backend().outgoing.bytes.extend(bytes);
        if drops_slots {
            self.backend().discard_slots();
        }
        let at = self.cursor.at;
        self.expected.extend((0..batches).map(|_| Expected { at, reply: Reply::Adopt }));
    }

    /// The transaction has been rolled back, and its client is yet to be told.
    pub(super) fn doom(&mut self, error: Diagnostic, in_block: bool) {
        // A cancel was meant for one statement, and cannot be the answer to a later one.
        let is_cancel = in_block && errors::is_cancel(&error);
        let error = if is_cancel { errors::rolled_back_by_cancel() } else { error };
        self.transaction = Transaction::Doomed { error: Box::new(error), in_block };
        self.show();
    }

    /// Where to go on without a backend, if the message at `at` has lost its transaction and is not
    /// simply to fail. A COMMIT then fails and ends the block, a ROLLBACK succeeds, and after
    /// housekeeping the error is still to come.
    pub(super) fn place_to_go_on(
        &mut self,
        at: u64,
        progress: Option<QueryProgress>,
        in_block: bool,
    ) -> Option<Cursor> {
        // A later Parse may have replaced the statement that it names.
        self.statements.undo_from(at);
        let (place, request) = self.what_is_left(at, progress)?;
        let cannot_fail = matches!(request, Request::Sync | Request::Close(_))
            || self.housekeeping_in(request).is_some();
        (in_block && cannot_fail || self.is_part_of_ending(request)).then_some(place)
    }

    /// The COMMIT or ROLLBACK that the Query at `at` had got to. A backend that is interrupted between two
    /// statements stays in its block, and the client would take that error for the COMMIT's.
    pub(super) fn next_ending(&self, at: u64, progress: QueryProgress) -> Option<Cursor> {
        let (request, _) = Request::first(self.input.from(at), self.message_bytes_max).ok()??;
        let Request::Query { text } = request else { return None };
        let mut place = Some(progress.start).filter(|it| it.at == at)?;
        place.skip += sql::ending_after(text.get(place.skip..)?, progress.completed)?;
        Some(place)
    }

    /// Whether the backend was at housekeeping when it failed the message at `at`.
    pub(super) fn was_keeping_house(&mut self, at: u64) -> bool {
        let progress = self.running().query;
        self.what_is_left(at, progress).is_some_and(|(_, it)| self.housekeeping_in(it).is_some())
    }

    /// Whether the message at `at` asks about the catalogs or a setting, as drivers do by themselves.
    pub(super) fn was_inquiring(&self, at: u64) -> bool {
        match self.what_is_left(at, None).map(|it| it.1) {
            Some(Request::Query { text } | Request::Parse { text, .. }) => sql::is_inquiry(text),
            Some(Request::Bind { statement, .. }) => {
                self.statements.get(statement).is_some_and(|it| sql::is_inquiry(&it.text))
            }
            _ => false,
        }
    }

    /// The part of the message at `at` that has not been answered, if the gateway can tell.
    fn what_is_left(
        &self,
        at: u64,
        progress: Option<QueryProgress>,
    ) -> Option<(Cursor, Request<'_>)> {
        let (mut request, _) =
            Request::first(self.input.from(at), self.message_bytes_max).ok()??;
        let mut place = Cursor::start_of(at);
        if let Request::Query { text } = &mut request {
            let progress = progress.filter(|it| it.start.at == at).unwrap_or_default();
            place.skip = progress.start.skip;
            for _ in 0..progress.completed {
                let (_, rest_at) = Housekeeping::first(text.get(place.skip..)?)?;
                place.skip = rest_at.map_or(text.len(), |rest_at| place.skip + rest_at);
            }
            *text = text.get(place.skip..)?;
        }
        Some((place, request))
    }

    /// Whether a message parses, binds, describes or runs a COMMIT or a ROLLBACK.
    fn is_part_of_ending(&self, request: Request) -> bool {
        match request {
            Request::Query { text } => Head::of(text).kind.ends_block(),
            Request::Parse { text, .. } => Head::of(text).alone().ends_block(),
            Request::Bind { statement: name, .. } | Request::Describe(Target::Statement(name)) => {
                self.statements.get(name).is_some_and(|statement| statement.kind.ends_block())
            }
            Request::Execute { portal, .. } | Request::Describe(Target::Portal(portal)) => {
                self.ending_in(portal).is_some()
            }
            _ => false,
        }
    }
}
