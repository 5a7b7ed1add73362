//! A client's side of a convoy: a whole transaction is lifted off the tape, run elsewhere, and
//! comes back as replies.

use std::rc::Rc;
use std::time::Duration;

use interlock_link::{Consistency, Reading, Session};
use interlock_replicator::CommitError;
use interlock_wire::backend::{
    BIND_COMPLETE, NO_DATA, PARAMETER_DESCRIPTION, PARSE_COMPLETE, put_command_complete,
};
use interlock_wire::frontend::{NO_TYPES, NO_VALUES, Request, Target};
use interlock_wire::{Frame, put_message};
use interlock_writeset::codec;

use super::buffers::Cursor;
use super::local::is_empty_bind;
use super::statements::{Description, Form, Statement};
use super::{Conversation, Need, Phase, Skip, Transaction};
use crate::sql::{self, Control, Head, Kind};
use crate::{Cause, errors};

/// A longer transaction runs alone.
const TRIP_BYTES_MAX: usize = 16 << 10;

/// A transaction that has lost this often runs alone, where only its own writes can lose.
const RIDES_MAX: u32 = 3;

/// A transaction in a form that any loop can run.
#[derive(Clone, Default)]
pub struct BatchedTransaction {
    /// Extended-query messages with no Sync. Named statements go by [`name_of`] their form.
    pub(super) messages: Vec<u8>,
    pub(super) statements: Vec<(Box<[u8]>, Form)>,
    pub(super) executes: usize,
    /// The client sent a Query, and does not expect what only the extended protocol says.
    pub(super) is_simple: bool,
    pub(super) sequence_memory: Vec<u8>,
    /// When its `BEGIN` was answered, if it is a block.
    pub(super) begun_at: Option<Duration>,
}

/// What became of a trip.
#[derive(Debug, PartialEq, Eq)]
pub enum BatchOutcome {
    /// The sequence memory is empty if it has not changed.
    Committed {
        replies: Vec<u8>,
        sequence_memory: Vec<u8>,
    },
    Lost,
    /// It did not commit, and must be run alone. If it fails there too, that error is a true one.
    Alone,
    /// Likewise, and so must others like it.
    Unfit,
    Unknown,
}

/// What the conversation keeps meanwhile.
#[derive(Default)]
pub struct Ride {
    /// The Query, or the Sync that ends the transaction.
    end: u64,
    /// The client's unnamed statement afterwards, if that changes.
    unnamed: Option<Option<Rc<Statement>>>,
    /// The replies to the client's COMMIT, which the convoy does not run.
    closing: Vec<u8>,
    pub(super) is_canceled: bool,
}

pub(super) fn name_of(form: &Form) -> Vec<u8> {
    format!("{:x}", u128::from_le_bytes(form.digest)).into_bytes()
}

/// The messages that run one statement.
struct Leg<'a> {
    statement: Rc<Statement>,
    parse: Option<Request<'a>>,
    values: &'a [u8],
    is_described: bool,
    execute: Request<'a>,
}

impl Conversation {
    pub fn session(&self) -> &Session {
        &self.session
    }

    /// If the transaction that needs a backend has arrived whole and may ride, takes it. The
    /// conversation then needs [`Self::leave_convoy`].
    pub fn board(&mut self) -> Option<BatchedTransaction> {
        let (trip, ride) = self.trip()?;
        (self.phase, self.need) = (Phase::Riding(Box::new(ride)), Need::Convoy);
        Some(trip)
    }

    pub fn can_board(&self) -> bool {
        self.trip().is_some()
    }

    fn trip(&self) -> Option<(BatchedTransaction, Ride)> {
        let unit = self.unit.as_ref().filter(|it| it.start == self.cursor && !it.runs_alone)?;
        // So that a convoy's loss is never the one that its client is told of.
        if unit.retries >= RIDES_MAX.min(self.session.retries) || self.cursor.skip > 0 {
            return None;
        }
        // A convoy would commit without its session's lock.
        if self.session.pinned {
            return None;
        }
        // Its Bind has yet to be refused.
        if self.chain.is_lost {
            return None;
        }
        // It is to take locks, which the others of its session's line do not.
        if self.has_yielded && self.session.optimistic {
            return None;
        }
        let (mut trip, ride) = match (&self.transaction, self.ahead().next()?.0) {
            (Transaction::None, Request::Query { text }) => self.simple_trip(text)?,
            (Transaction::None, _) => self.extended_trip(false)?,
            (Transaction::Deferred, Request::Query { text }) if self.begin.is_none() => {
                let (trip, mut ride) = self.simple_trip(before_commit(text)?)?;
                put_command_complete(&mut ride.closing, "COMMIT");
                (trip, ride)
            }
            (Transaction::Deferred, _) if self.begin.is_none() => self.extended_trip(true)?,
            _ => return None,
        };
        // The first rider passes no barrier for its first statement, which may have come behind its Parse.
        let is_synchronized = self.session.consistency == Some(Consistency::Synchronized);
        if is_synchronized && ride.end >= self.synchronized_before {
            return None;
        }
        trip.begun_at = matches!(self.transaction, Transaction::Deferred).then_some(self.begun_at);
        trip.sequence_memory = self.session.sequence_memory().to_vec();
        Some((trip, ride))
    }

    fn simple_trip(&self, text: &[u8]) -> Option<(BatchedTransaction, Ride)> {
        let is_query = matches!(Head::of(text).kind, Kind::Select | Kind::Modify);
        if !is_query || text.len() > TRIP_BYTES_MAX || !sql::is_one_statement(text) {
            return None;
        }
        let mut trip =
            BatchedTransaction { executes: 1, is_simple: true, ..BatchedTransaction::default() };
        let requests = [
            Request::Parse { name: b"", text, types: NO_TYPES },
            Request::Bind { portal: b"", statement: b"", values: NO_VALUES },
            Request::Describe(Target::Portal(b"")),
            Request::Execute { portal: b"", rows_max: 0 },
        ];
        requests.into_iter().for_each(|request| request.put(&mut trip.messages));
        Some((trip, Ride { end: self.cursor.at, unnamed: Some(None), ..Ride::default() }))
    }

    fn extended_trip(&self, mut in_block: bool) -> Option<(BatchedTransaction, Ride)> {
        let (mut trip, mut ride) =
            (BatchedTransaction::default(), Ride { end: self.cursor.at, ..Ride::default() });
        let mut requests = Vec::new();
        let ends = self.ahead().any(|(request, length)| {
            if request != Request::Sync {
                requests.push(request);
                ride.end += length as u64;
            }
            request == Request::Sync
        });
        if !ends || ride.end - self.cursor.at > TRIP_BYTES_MAX as u64 {
            return None;
        }
        let mut rest = requests.strip_suffix(&[Request::Flush]).unwrap_or(&requests);
        while !rest.is_empty() {
            let leg = self.leg(&mut rest)?;
            if leg.parse.is_some() {
                ride.unnamed = Some(Some(leg.statement.clone()));
            }
            match leg.statement.kind {
                Kind::Select | Kind::Modify => trip.add(&leg)?,
                Kind::Control(Control::Commit { chain: false }) if in_block && rest.is_empty() => {
                    (ride.closing, in_block) = (leg.replies_to_commit()?, false);
                }
                _ => return None,
            }
        }
        // Its client may bind it again under other settings, and a convoy does not say how it was read.
        let kept = ride.unnamed.as_ref().and_then(Option::as_ref);
        let needs_reading = kept.is_some_and(|it| it.what_matters_of(Reading::default()).is_some());
        (!in_block && !needs_reading && trip.executes > 0).then_some((trip, ride))
    }

    /// Only this order of messages is sure to use no statement or portal of another rider.
    fn leg<'a>(&self, rest: &mut &[Request<'a>]) -> Option<Leg<'a>> {
        let mut take = |wanted: fn(&Request) -> bool| {
            rest.first().copied().filter(wanted).inspect(|_| *rest = &rest[1..])
        };
        let parse = take(|it| matches!(it, Request::Parse { name: b"", .. }));
        let bind = take(|it| matches!(it, Request::Bind { portal: b"", .. }))?;
        let is_described = take(|it| *it == Request::Describe(Target::Portal(b""))).is_some();
        let execute = take(|it| matches!(it, Request::Execute { portal: b"", .. }))?;
        let Request::Bind { statement: name, values, .. } = bind else { return None };
        let statement = match (parse, name) {
            (Some(Request::Parse { text, types, .. }), b"") => Rc::new(Statement::new(text, types)),
            (None, [_, ..]) => self.statements.get(name)?.clone(),
            _ => return None,
        };
        Some(Leg { statement, parse, values, is_described, execute })
    }

    pub fn is_ride_canceled(&self) -> bool {
        matches!(&self.phase, Phase::Riding(ride) if ride.is_canceled)
    }

    /// Passes a trip's replies on. Returns the description of the statement that it parsed last.
    fn pass_on(&mut self, mut replies: &[u8], closing: &[u8]) -> Option<Description> {
        let mut description = None;
        while let Ok(Some(frame)) = Frame::first(replies, usize::MAX) {
            replies = &replies[frame.bytes().len()..];
            if frame.tag() == PARAMETER_DESCRIPTION {
                description = codec::decode(frame.body()).ok();
            } else {
                self.output.bytes.extend(frame.bytes());
            }
        }
        self.output.bytes.extend(closing);
        description
    }

    /// A conversation that has been closed meanwhile stays so. Its last word has said that the outcome is unknown.
    pub fn leave_convoy(&mut self, arrival: BatchOutcome) {
        let Phase::Riding(ride) = &mut self.phase else { return };
        let ride = std::mem::take(&mut **ride);
        self.phase = Phase::Serving;
        self.cycle.may_have_committed |=
            matches!(arrival, BatchOutcome::Committed { .. } | BatchOutcome::Unknown);
        match arrival {
            BatchOutcome::Committed { replies, sequence_memory } => {
                let description = self.pass_on(&replies, &ride.closing);
                self.show();
                if !sequence_memory.is_empty() {
                    self.session = Rc::new(self.session.with_sequence_memory(&sequence_memory));
                }
                if let Some(unnamed) = ride.unnamed {
                    if let Some(statement) = &unnamed {
                        let of_commit = statement.kind.ends_block().then(Description::of_command);
                        of_commit
                            .or(description)
                            .into_iter()
                            .for_each(|it| _ = statement.description.set(it));
                    }
                    self.statements.set(self.cursor.at, b"", unnamed);
                }
                (self.needs_first_barrier, self.transaction) = (false, Transaction::None);
                (self.cursor, self.skip) = (Cursor::start_of(ride.end), Skip::Answered);
            }
            BatchOutcome::Unknown => {
                (self.needs_first_barrier, self.synchronized_before) = (true, 0);
                self.count_loss(Cause::Unknown, None, false);
                self.fail(self.cursor.at, errors::no_verdict(CommitError::Unknown), false);
            }
            _ if ride.is_canceled => self.refuse(None, |_| errors::canceled()),
            BatchOutcome::Lost => self.unit.iter_mut().for_each(|unit| unit.retries += 1),
            BatchOutcome::Alone | BatchOutcome::Unfit => {
                self.unit.iter_mut().for_each(|unit| unit.runs_alone = true);
            }
        }
    }
}

/// What a query string has before the `COMMIT` that ends it. If that lies within a literal or a block
/// comment, the result does not parse.
fn before_commit(text: &[u8]) -> Option<&[u8]> {
    let trimmed = text.trim_ascii_end();
    let trimmed = trimmed.strip_suffix(b";").unwrap_or(trimmed);
    let (statement, last) = trimmed.split_at(trimmed.iter().rposition(|&byte| byte == b';')?);
    let may_be_comment = statement.windows(2).any(|it| it == b"--");
    (last[1..].trim_ascii().eq_ignore_ascii_case(b"COMMIT") && !may_be_comment).then_some(statement)
}

impl BatchedTransaction {
    fn add(&mut self, leg: &Leg) -> Option<()> {
        let mut name = Vec::new();
        if let Some(parse) = leg.parse {
            parse.put(&mut self.messages);
        } else {
            let form = leg.statement.form.get()?;
            name = name_of(form);
            self.statements.push((leg.statement.text.clone(), form.clone()));
        }
        Request::Bind { portal: b"", statement: &name, values: leg.values }.put(&mut self.messages);
        if leg.is_described {
            Request::Describe(Target::Portal(b"")).put(&mut self.messages);
        }
        leg.execute.put(&mut self.messages);
        self.executes += 1;
        Some(())
    }
}

impl Leg<'_> {
    fn replies_to_commit(&self) -> Option<Vec<u8>> {
        if *self.statement.declared != *NO_TYPES || is_empty_bind(self.values) != Ok(true) {
            return None;
        }
        let mut out = Vec::new();
        let (parsed, described) = (self.parse.map(|_| PARSE_COMPLETE), self.is_described);
        for tag in [parsed, Some(BIND_COMPLETE), described.then_some(NO_DATA)].into_iter().flatten()
        {
            put_message(&mut out, tag, &[]);
        }
        put_command_complete(&mut out, "COMMIT");
        Some(out)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_plain_commit_ends_a_query_string() {
        assert_eq!(before_commit(b"SELECT 1; commit;\n"), Some(&b"SELECT 1"[..]));
        for text in ["COMMIT", "SELECT 1", "SELECT 1; COMMIT AND CHAIN", "SELECT 1 -- ; COMMIT"] {
            assert_eq!(before_commit(text.as_bytes()), None, "{text}");
        }
    }
}
