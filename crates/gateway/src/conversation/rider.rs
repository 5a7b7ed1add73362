//! A client's side of a convoy: a whole transaction is copied out of the replay buffer, run
//! elsewhere, and comes back as replies.

use std::rc::Rc;

use interlock_link::Session;
use interlock_replicator::CommitError;
use interlock_wire::backend::{BIND_COMPLETE, NO_DATA, PARSE_COMPLETE, put_command_complete};
use interlock_wire::frontend::{NO_TYPES, NO_VALUES, Request, Target};
use interlock_wire::put_message;

use super::local::is_empty_bind;
use super::statements::{PreparedStatement, Signature};
use super::transaction::Block;
use super::{ClientTransaction, Conversation, Need, Phase};
use crate::sql::{self, SqlHead, SqlKind, TransactionControl};
use crate::stats::Loss;
use crate::{AbortCause, errors};

/// A longer transaction runs alone.
const BATCHED_BYTES_MAX: usize = 16 << 10;

/// A transaction that has lost this often runs alone, where only its own writes can lose.
const CONVOY_TRIES_MAX: u32 = 3;

/// A transaction in a form that any loop can run.
#[derive(Clone, Default)]
pub struct BatchedTransaction {
    /// Extended-query messages with no Sync. Named statements go by [`name_of`] their signature.
    pub(super) messages: Vec<u8>,
    pub(super) statements: Vec<(Box<[u8]>, Signature)>,
    pub(super) executes: usize,
    /// The client sent a Query, and does not expect what only the extended protocol says.
    pub(super) is_simple: bool,
    pub(super) sequence_memory: Vec<u8>,
}

/// What became of a transaction that was given to a convoy.
#[derive(Debug, PartialEq, Eq)]
pub enum BatchOutcome {
    /// The sequence memory is empty if it has not changed.
    Committed { replies: Vec<u8>, sequence_memory: Vec<u8> },
    /// The convoy lost, and the transaction may be tried again.
    Lost,
    /// It did not commit, and must be run alone. If it fails there too, that error is a true one.
    Alone,
    /// Like `Alone`, and others of its shape must run alone too.
    Unfit,
    /// The convoy may or may not have committed.
    Unknown,
}

/// What the conversation keeps while its transaction is in a convoy.
#[derive(Default)]
pub struct RiderState {
    /// The Query, or the Sync that ends the transaction.
    end: u64,
    /// The client's unnamed statement afterwards, if that changes.
    unnamed: Option<Option<Rc<PreparedStatement>>>,
    /// The replies to the client's COMMIT, which the convoy does not run.
    closing: Vec<u8>,
    pub(super) is_canceled: bool,
}

/// The name under which a convoy prepares a statement with this signature.
pub(super) fn name_of(signature: &Signature) -> Vec<u8> {
    format!("{:x}", u128::from_le_bytes(signature.digest)).into_bytes()
}

/// The messages that run one statement.
struct StatementMessages<'a> {
    statement: Rc<PreparedStatement>,
    parse: Option<Request<'a>>,
    values: &'a [u8],
    is_described: bool,
    execute: Request<'a>,
}

impl Conversation {
    /// The session's settings and state, as a backend last reported them.
    pub fn session(&self) -> &Session {
        &self.session
    }

    /// Takes the transaction that needs a backend, if it has arrived whole and may run in a convoy.
    /// The conversation then needs [`Self::complete_convoy`].
    pub fn enqueue_in_convoy(&mut self) -> Option<BatchedTransaction> {
        let retry_scope =
            self.retry_scope.as_ref().filter(|it| it.start == self.cursor && !it.runs_alone)?;
        // So that a convoy's loss is never the one that its client is told of.
        if retry_scope.retries >= CONVOY_TRIES_MAX.min(self.session.retries) || self.cursor.skip > 0
        {
            return None;
        }
        let (mut batched, rider) = match (&self.transaction, self.ahead().next()?.0) {
            _ if self.is_barrier_delegated() => return None,
            (ClientTransaction::None, Request::Query { text }) => self.batch_simple_query(text)?,
            (ClientTransaction::None, _) => self.batch_extended_query(Block::Outside)?,
            (ClientTransaction::Deferred, _) if self.begin.is_none() => {
                self.batch_extended_query(Block::Inside)?
            }
            _ => return None,
        };
        batched.sequence_memory = self.session.sequence_memory().to_vec();
        self.phase = Phase::InConvoy(Box::new(rider));
        self.need = Need::Convoy;
        Some(batched)
    }

    fn batch_simple_query(&self, text: &[u8]) -> Option<(BatchedTransaction, RiderState)> {
        let is_query = matches!(SqlHead::of(text).kind, SqlKind::Select | SqlKind::Modify);
        if !is_query || text.len() > BATCHED_BYTES_MAX || !sql::is_one_statement(text) {
            return None;
        }
        let mut batched =
            BatchedTransaction { executes: 1, is_simple: true, ..BatchedTransaction::default() };
        let requests = [
            Request::Parse { name: b"", text, types: NO_TYPES },
            Request::Bind { portal: b"", statement: b"", values: NO_VALUES },
            Request::Describe(Target::Portal(b"")),
            Request::Execute { portal: b"", rows_max: 0 },
        ];
        requests.into_iter().for_each(|request| request.put(&mut batched.messages));
        Some((
            batched,
            RiderState { end: self.cursor.at, unnamed: Some(None), ..RiderState::default() },
        ))
    }

    fn batch_extended_query(&self, mut block: Block) -> Option<(BatchedTransaction, RiderState)> {
        let mut batched = BatchedTransaction::default();
        let mut rider = RiderState { end: self.cursor.at, ..RiderState::default() };
        let mut requests = Vec::new();
        let ends = self.ahead().any(|(request, length)| {
            if request != Request::Sync {
                requests.push(request);
                rider.end += length as u64;
            }
            request == Request::Sync
        });
        if !ends || rider.end - self.cursor.at > BATCHED_BYTES_MAX as u64 {
            return None;
        }
        let mut rest = requests.strip_suffix(&[Request::Flush]).unwrap_or(&requests);
        while !rest.is_empty() {
            let messages = self.next_statement(&mut rest)?;
            if messages.parse.is_some() {
                rider.unnamed = Some(Some(messages.statement.clone()));
            }
            match messages.statement.kind {
                SqlKind::Select | SqlKind::Modify => batched.add(&messages)?,
                SqlKind::Control(TransactionControl::Commit { chain: false })
                    if block == Block::Inside && rest.is_empty() =>
                {
                    rider.closing = messages.replies_to_commit()?;
                    block = Block::Outside;
                }
                _ => return None,
            }
        }
        (block == Block::Outside && batched.executes > 0).then_some((batched, rider))
    }

    /// Takes the messages of one statement off `rest`. Only this order of messages is sure to use
    /// no statement or portal of another rider.
    fn next_statement<'a>(&self, rest: &mut &[Request<'a>]) -> Option<StatementMessages<'a>> {
        let mut take = |wanted: fn(&Request) -> bool| {
            rest.first().copied().filter(wanted).inspect(|_| *rest = &rest[1..])
        };
        let parse = take(|it| matches!(it, Request::Parse { name: b"", .. }));
        let bind = take(|it| matches!(it, Request::Bind { portal: b"", .. }))?;
        let is_described = take(|it| *it == Request::Describe(Target::Portal(b""))).is_some();
        let execute = take(|it| matches!(it, Request::Execute { portal: b"", .. }))?;
        let Request::Bind { statement: name, values, .. } = bind else { return None };
        let statement = match (parse, name) {
            (Some(Request::Parse { text, types, .. }), b"") => {
                Rc::new(PreparedStatement::new(text, types))
            }
            (None, [_, ..]) => self.statements.get(name)?.clone(),
            _ => return None,
        };
        Some(StatementMessages { statement, parse, values, is_described, execute })
    }

    /// Whether the transaction has been canceled since it was given to a convoy.
    pub fn is_rider_canceled(&self) -> bool {
        matches!(&self.phase, Phase::InConvoy(rider) if rider.is_canceled)
    }

    /// Takes the answer to [`Need::Convoy`]: answers the client, or has its transaction run again.
    pub fn complete_convoy(&mut self, outcome: BatchOutcome) {
        let Phase::InConvoy(rider) = std::mem::replace(&mut self.phase, Phase::Serving) else {
            unreachable!("only a rider gets the outcome of a convoy");
        };
        match outcome {
            BatchOutcome::Committed { replies, sequence_memory } => {
                self.since_ready.note_commit();
                self.output.bytes.extend(replies.iter().chain(&rider.closing));
                self.show();
                if !sequence_memory.is_empty() {
                    self.session = Rc::new(self.session.with_sequence_memory(&sequence_memory));
                }
                if let Some(unnamed) = rider.unnamed {
                    self.statements.set(self.cursor.at, b"", unnamed);
                }
                self.barriers.note_snapshot();
                self.transaction = ClientTransaction::None;
                self.continue_after(rider.end);
            }
            BatchOutcome::Unknown => {
                self.note_unknown_outcome();
                self.losses.push(Loss { cause: AbortCause::Unknown, table: None, retried: false });
                self.fail(self.cursor.at, errors::no_verdict(CommitError::Unknown), Block::Outside);
            }
            _ if rider.is_canceled => self.refuse_as_canceled(),
            BatchOutcome::Lost => {
                self.retry_scope.iter_mut().for_each(|retry_scope| retry_scope.retries += 1)
            }
            BatchOutcome::Alone | BatchOutcome::Unfit => {
                self.retry_scope.iter_mut().for_each(|retry_scope| retry_scope.runs_alone = true);
            }
        }
    }
}

impl BatchedTransaction {
    fn add(&mut self, messages: &StatementMessages) -> Option<()> {
        let mut name = Vec::new();
        if let Some(parse) = messages.parse {
            parse.put(&mut self.messages);
        } else {
            let signature = messages.statement.signature.get()?;
            name = name_of(signature);
            self.statements.push((messages.statement.text.clone(), signature.clone()));
        }
        Request::Bind { portal: b"", statement: &name, values: messages.values }
            .put(&mut self.messages);
        if messages.is_described {
            Request::Describe(Target::Portal(b"")).put(&mut self.messages);
        }
        messages.execute.put(&mut self.messages);
        self.executes += 1;
        Some(())
    }
}

impl StatementMessages<'_> {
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
