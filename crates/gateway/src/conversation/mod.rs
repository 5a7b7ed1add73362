//! One client's session as a state machine: bytes and events go in, bytes and a [`Need`] come out.
//!
//! A transaction that writes and commits passes through these modules, in this order:
//!
//! 1. `requests` walks the client's messages, and `freshness` holds one back for a read barrier.
//! 2. `local` answers BEGIN without a backend. `forward` sends the other messages to one, and
//!    `preparing` gives that backend the statements that they name.
//! 3. `replies` matches what the backend says with what was sent.
//! 4. `hand_off` takes the write set, with which the backend answers the COMMIT.
//! 5. `unwind` brings the backend back to idle, so that it can serve another client.
//! 6. `verdict` answers the client, once the shell has got the write set its verdict.
//!
//! The rest is off that path:
//!
//! - `backend_errors`, `abort` and `retry` deal with transactions that fail. `postponing` chooses
//!   when a pre-empted client is told, and `closing` ends the conversation.
//! - `activity` keeps what `interlock.clients` shows.
//! - `in_place` is for a backend that waits for its verdict, as a procedure's does.
//! - `preview`, `rider` and `convoy` are for transactions that want a hot row.

mod abort;
mod activity;
mod backend;
mod backend_errors;
mod buffers;
mod closing;
mod convoy;
mod delegated_barrier;
mod forward;
mod freshness;
#[cfg(test)]
mod fuzz;
mod hand_off;
mod in_place;
mod local;
mod pipeline;
mod postponing;
mod preparing;
mod preview;
mod quantum;
mod replies;
mod requests;
mod retry;
mod rider;
mod signals;
mod statements;
mod step_limit;
#[cfg(test)]
mod tests;
mod transaction;
mod unwind;
mod verdict;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

pub use activity::{ClientActivity, QUERY_BYTES_MAX};
pub use backend::{ADOPT_OID, BackendState, OPEN_SESSION_OID, Parameters};
pub use convoy::{ConvoyFailure, split_replies};
use interlock_link::{Abandoned, Session};
use interlock_replicator::ServiceState;
use interlock_wire::Diagnostic;
use interlock_wire::backend::{TransactionStatus, put_ready_for_query};
use interlock_writeset::Key;
pub use rider::{BatchOutcome, BatchedTransaction};

use self::buffers::{Cursor, Outbox, ReplayBuffer};
use self::closing::Departure;
use self::freshness::Barriers;
use self::hand_off::{HandedOff, Holdings};
use self::quantum::Quantum;
use self::replies::Expected;
use self::retry::RetryScope;
use self::signals::PendingSignals;
use self::statements::Statements;
use self::step_limit::StepLimit;
use self::transaction::{
    Begin, Block, BoundBlockEnd, ClientTransaction, RunningTransaction, SinceReady,
};
use self::unwind::AfterUnwind;
use crate::errors;
use crate::pool::LeaseActivity;
use crate::stats::Loss;

/// Unread input past which the client's socket is left alone, unless one message is longer.
const INPUT_BYTES_MAX: usize = 64 << 10;

/// Unwritten output past which the socket that feeds it is left alone.
const OUTPUT_BYTES_MAX: usize = 128 << 10;

/// What the shell must get for the conversation, besides moving bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    Nothing,
    /// A read barrier, and then [`Conversation::synchronized`].
    Barrier,
    /// [`Conversation::lease`] or [`Conversation::refuse`]. No snapshot has been taken yet, so
    /// this is where a transaction can be made to wait at no cost.
    Backend,
    /// [`Conversation::release`].
    Release,
    /// The verdict on [`Conversation::write_set`], and then [`Conversation::on_verdict`].
    Verdict,
    /// [`Conversation::complete_convoy`], after [`Conversation::enqueue_in_convoy`].
    Convoy,
    /// Write what is left and hang up. A backend that was not released is not fit for reuse.
    Close,
}

/// The state of the member, as far as a conversation depends on it.
#[derive(Clone, Copy, Debug)]
pub struct MemberConditions {
    /// On `CLOCK_MONOTONIC`.
    pub now: Duration,
    pub service_state: ServiceState,
    /// Whether clients that asked for local reads may read here.
    pub readable: bool,
    /// Whether a snapshot taken now is within the staleness bound.
    pub fresh: bool,
    /// Whether a statement can be parsed and planned without a barrier.
    pub has_current_schema: bool,
    pub drain: Drain,
}

/// How far the member has got with sending its clients away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Drain {
    No,
    /// A new transaction is answered with 57P01, which tells its client that it did not run.
    Refusing,
    /// Idle clients are closed as well.
    Closing,
}

/// What the conversation as a whole is doing.
enum Phase {
    Serving,
    /// The backend is being brought back to idle, and the client sees none of it.
    Unwinding(Box<AfterUnwind>),
    /// A write set has been handed off, and the shell must get its verdict.
    AwaitingVerdict(HandedOff),
    /// The transaction has been given to a convoy, which will report its outcome.
    InConvoy(Box<rider::RiderState>),
    Closed,
}

/// Messages that are passed over instead of served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Skip {
    Nothing,
    /// The one at the cursor has had its answer, but for ReadyForQuery.
    Answered,
    /// Likewise, but the answer was an error, so what follows it is skipped as in PostgreSQL.
    Failed,
    UntilSync,
}

/// The exceptions to the rule that a backend is released exactly when no transaction runs on it.
#[derive(Default)]
struct LeaseTerms {
    /// It has come for the message at the cursor, and is not to be released unused.
    is_new: bool,
    /// It is lent for a batch that only prepares, and goes back even within a block.
    is_for_preparing: bool,
}

impl LeaseTerms {
    /// Lets a new backend be released from now on, and returns whether it was new.
    fn take_is_new(&mut self) -> bool {
        std::mem::take(&mut self.is_new)
    }
}

/// One client's session. The shell feeds it bytes and events, and calls [`Self::advance`].
pub struct Conversation {
    pub quantum: Quantum,
    input: ReplayBuffer,
    /// The next message to serve.
    cursor: Cursor,
    skip: Skip,
    message_bytes_max: usize,
    output: Outbox,
    phase: Phase,
    transaction: ClientTransaction,
    /// The BEGIN to send for a deferred transaction, unless it is a plain one.
    begin: Option<Begin>,
    bound_block_end: Option<BoundBlockEnd>,
    retry_scope: Option<RetryScope>,
    /// The error of a doomed transaction, while another stands in for it to prepare statements.
    postponed: Option<Box<Diagnostic>>,

    session: Rc<Session>,
    /// The session's reported settings, and what the client has been told of them.
    parameters: Parameters,
    parameters_told: Parameters,
    statements: Statements,
    /// The source of numbers that no other client has.
    unique: u64,
    barriers: Barriers,
    since_ready: SinceReady,
    departure: Departure,
    /// See [`Self::track_activity`].
    tracked: Option<Rc<RefCell<ClientActivity>>>,

    backend: Option<Box<BackendState>>,
    lease: LeaseTerms,
    /// The replies that the backend owes, in order.
    expected: VecDeque<Expected>,
    signals: PendingSignals,
    /// See [`Self::termination_token`].
    termination_token: Option<u64>,
    /// What the last [`Self::advance`] returned.
    need: Need,

    // What has happened, until the shell takes it.
    losses: Vec<Loss>,
    abandoned: Option<Abandoned>,
    contended: Option<Key>,
    holdings: Option<Holdings>,
}

impl Conversation {
    /// Starts by ending a login: `greeting`, the settings, and ReadyForQuery. `unique` is random.
    pub fn new(
        greeting: Vec<u8>,
        session: Rc<Session>,
        parameters: Parameters,
        message_bytes_max: usize,
        unique: u64,
    ) -> Self {
        let mut conversation = Self {
            quantum: Quantum::unlimited(),
            input: ReplayBuffer::default(),
            cursor: Cursor::default(),
            skip: Skip::Nothing,
            message_bytes_max,
            output: Outbox::default(),
            phase: Phase::Serving,
            transaction: ClientTransaction::None,
            begin: None,
            bound_block_end: None,
            retry_scope: None,
            postponed: None,
            session,
            parameters,
            parameters_told: Parameters::default(),
            statements: Statements::default(),
            unique,
            barriers: Barriers::new(),
            since_ready: SinceReady::NoCommit,
            departure: Departure::None,
            tracked: None,
            backend: None,
            lease: LeaseTerms::default(),
            expected: VecDeque::new(),
            signals: PendingSignals::default(),
            termination_token: None,
            need: Need::Nothing,
            losses: Vec::new(),
            abandoned: None,
            contended: None,
            holdings: None,
        };
        conversation.output.bytes = greeting;
        conversation.ready();
        conversation
    }

    /// Does all that can be done without the shell. Call it after every input.
    pub fn advance(&mut self, conditions: &MemberConditions) -> Need {
        let mut steps = StepLimit::default();
        self.need = loop {
            if steps.is_exceeded(self.cursor) {
                self.terminate(&errors::no_progress());
            }
            let need = match self.phase {
                Phase::Unwinding(_) => self.unwind(),
                _ if self.can_release() => Some(Need::Release),
                Phase::Serving => self.serve(conditions, &mut steps),
                Phase::AwaitingVerdict(_) => Some(Need::Verdict),
                Phase::InConvoy(_) => Some(Need::Convoy),
                Phase::Closed => Some(Need::Close),
            };
            if let Some(need) = need {
                break need;
            }
        };
        if self.retry_scope.is_none() {
            self.output.show();
        }
        if let Some(backend) = &mut self.backend {
            backend.outgoing.show();
        }
        self.need
    }

    /// Whether the client's socket should be read.
    pub fn wants_client_bytes(&self) -> bool {
        self.input.from(self.cursor.at).len() < INPUT_BYTES_MAX
            || self.input.is_incomplete(self.cursor.at, self.message_bytes_max)
    }

    /// Takes bytes that were read from the client.
    pub fn receive_from_client(&mut self, bytes: &[u8]) {
        self.input.append(bytes);
    }

    /// What is kept of all that the client has sent, or has yet to read.
    pub fn held_bytes(&self) -> usize {
        let arriving = self.backend.as_ref().map_or(0, |backend| backend.partial.len());
        self.input.len() + self.statements.bytes() + arriving + self.output.bytes.len()
    }

    /// The bytes to write to the client.
    pub fn for_client(&mut self) -> &mut Outbox {
        &mut self.output
    }

    /// Whether the backend's socket should be read. One that is being unwound is drained, however
    /// slowly the client reads.
    pub fn wants_backend_bytes(&self) -> bool {
        !self.is_output_full() || matches!(self.phase, Phase::Unwinding(_))
    }

    /// The bytes to write to the backend, if there is one.
    pub fn for_backend(&mut self) -> Option<&mut Outbox> {
        self.backend.as_mut().map(|backend| &mut backend.outgoing)
    }

    /// Takes the backend that [`Need::Backend`] asked for.
    pub fn lease(&mut self, backend: Box<BackendState>) {
        assert!(self.backend.replace(backend).is_none(), "a client has one backend at a time");
        self.lease = LeaseTerms { is_new: true, is_for_preparing: false };
    }

    /// Gives up the backend. It is returned only if it can serve another client, and must be closed
    /// otherwise, as after a COPY that failed while its data was still being sent.
    pub fn release(&mut self) -> Option<Box<BackendState>> {
        assert!(self.can_release(), "the backend is in use");
        let mut backend = self.backend.take().expect("there is one to release");
        backend.shrink();
        (backend.is_clean() && self.expected.is_empty()).then_some(backend)
    }

    /// What the backend is doing, for the pool.
    pub fn activity(&self) -> LeaseActivity {
        if matches!(&self.phase, Phase::Unwinding(after) if matches!(**after, AfterUnwind::Close)) {
            return LeaseActivity::Abandoned;
        }
        match &self.transaction {
            ClientTransaction::Running(running) if !self.has_handed_off() => {
                let owed = !self.expected.is_empty() && !running.pipeline.needs_flush();
                let unsent = self.backend.as_ref().is_some_and(|it| !it.outgoing.bytes.is_empty());
                let busy = unsent || owed && !running.pipeline.is_copying;
                if busy && self.wants_backend_bytes() {
                    LeaseActivity::Executing
                } else {
                    LeaseActivity::AwaitingClient
                }
            }
            _ => LeaseActivity::Pinned,
        }
    }

    /// Whether the session is between transactions, and would keep a backend all the same.
    pub fn is_pinned(&self) -> bool {
        self.session.pinned && !self.is_running() && matches!(self.phase, Phase::Serving)
    }

    /// Whether the backend is reading the data of a COPY.
    pub fn is_copying(&self) -> bool {
        matches!(
            self.transaction,
            ClientTransaction::Running(ref it) if it.pipeline.is_copying)
    }

    /// Takes one attempt that has failed since the last call, for the statistics.
    pub fn take_loss(&mut self) -> Option<Loss> {
        self.losses.pop()
    }

    /// Takes the key of the last row that a statement has waited for.
    pub fn take_contended(&mut self) -> Option<Key> {
        self.contended.take()
    }

    /// Takes the tables of a batch that was rolled back before its commit.
    pub fn take_abandoned(&mut self) -> Option<Abandoned> {
        self.abandoned.take()
    }

    fn can_release(&self) -> bool {
        let pinned = match &self.phase {
            Phase::AwaitingVerdict(handed_off) => self.session.pinned || handed_off.pins,
            _ => self.session.pinned,
        };
        self.backend.is_some() && !pinned && !self.lease.is_new && !self.is_running()
    }

    fn is_running(&self) -> bool {
        matches!(self.transaction, ClientTransaction::Running(_))
    }

    fn running(&mut self) -> &mut RunningTransaction {
        match &mut self.transaction {
            ClientTransaction::Running(running) => running,
            _ => unreachable!("the backend is addressed only for a running transaction"),
        }
    }

    fn backend(&mut self) -> &mut BackendState {
        self.backend.as_mut().expect("a running transaction has a backend")
    }

    /// Whether so much waits to be written to the client that nothing more is served.
    pub fn is_output_full(&self) -> bool {
        self.output.writable().len() >= OUTPUT_BYTES_MAX
    }

    fn draw_unique(&mut self) -> u64 {
        self.unique = self.unique.wrapping_add(1);
        self.unique
    }

    /// Sends ReadyForQuery, after which the client has seen everything.
    fn ready(&mut self) {
        if self.parameters != self.parameters_told {
            self.parameters.put_changes(&self.parameters_told, &mut self.output.bytes);
            self.parameters_told = self.parameters.clone();
            self.tracked.iter().for_each(|it| it.borrow_mut().parameters = self.parameters.clone());
        }
        let status = match self.transaction {
            ClientTransaction::None | ClientTransaction::Doomed { block: Block::Outside, .. } => {
                TransactionStatus::Idle
            }
            ClientTransaction::Deferred | ClientTransaction::Doomed { .. } => {
                TransactionStatus::InBlock
            }
            ClientTransaction::Running(_) => self.backend().status,
            ClientTransaction::Failed(_) => TransactionStatus::FailedBlock,
        };
        if status == TransactionStatus::Idle {
            self.bound_block_end = None;
        }
        self.since_ready = SinceReady::NoCommit;
        put_ready_for_query(&mut self.output.bytes, status);
        self.show();
    }

    /// Lets the client see what has been held back, which ends the retry scope.
    fn show(&mut self) {
        self.retry_scope = None;
        self.output.show();
    }

    /// Goes back to a message, as if neither it nor any after it had been served.
    fn rewind(&mut self, cursor: Cursor) {
        self.statements.undo_from(cursor.at);
        self.cursor = cursor;
        self.skip = Skip::Nothing;
    }

    /// Goes on after the message at `at`, which has had its answer but for any ReadyForQuery.
    fn continue_after(&mut self, at: u64) {
        self.cursor = Cursor::start_of(at);
        self.skip = Skip::Answered;
    }
}
