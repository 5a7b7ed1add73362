//! One client's session as a state machine: bytes and events go in, bytes and a [`Need`] come out.
//!
//! - `requests` walks the client's messages, and decides when each may go ahead.
//! - `local` answers those that need no backend. `forward` sends the others to one, and `preparing`
//!   gives that backend the statements they name. `spare` is for a backend that may only prepare.
//! - `replies` matches what the backend says with what was sent, and passes on `reports` and `backend_errors`.
//! - A commit goes through `hand_off`, `unwind` and `verdict`, or ends in `failed_commit`. `in_place` is
//!   for a backend that waits for the verdict.
//! - `abort` rolls a transaction back under its client, and runs a unit again. `postponing` and
//!   `housekeeping` choose when its client is told, and `closing` ends the conversation.
//! - `lane` runs a transaction without a backend of its own, for as long as that works.
//! - `slots` moves the replication slots that a transaction has read.
//! - `preview`, `rider` and `convoy` are for transactions that want a hot row.

mod abort;
mod backend;
mod backend_errors;
mod buffers;
mod closing;
mod convoy;
mod failed_commit;
mod forward;
#[cfg(test)]
mod fuzz;
mod hand_off;
mod housekeeping;
mod in_place;
mod lane;
mod libraries;
mod local;
mod lost_chain;
mod notifications;
mod postponing;
mod preparing;
mod preview;
mod quantum;
mod replies;
mod reports;
mod requests;
mod reset;
mod rider;
mod slots;
mod spare;
mod statements;
mod states;
mod step_limit;
#[cfg(test)]
mod tests;
mod time_limit;
mod transaction;
mod unwind;
mod verdict;

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

pub use backend::{Backend, OPEN_SESSION_OID, Parameters};
pub use convoy::{Breakdown, Dealt, deal};
use interlock_link::{Abandoned, ClientState, Session};
use interlock_replicator::Standing;
use interlock_wire::Diagnostic;
use interlock_wire::backend::{Status, put_ready_for_query};
use interlock_writeset::{FenceId, HeldLocks, Key, Position};
pub use rider::{BatchOutcome, BatchedTransaction};

use self::buffers::{Cursor, Outbox, ReplayBuffer};
use self::hand_off::HandedOff;
use self::housekeeping::Closures;
use self::in_place::Wakeup;
use self::lane::LaneTransaction;
pub(crate) use self::lane::{LaneStatus, LockQuestion, Locked};
use self::quantum::Quantum;
use self::replies::{Expected, Reply};
use self::statements::Statements;
use self::states::{Block, Cycle, Departure, Flow, Loan, Pinning};
use self::step_limit::StepLimit;
use self::transaction::{Begin, BoundEnding, Running, Transaction, Unit};
use crate::conversation::unwind::Ending;
use crate::errors;
use crate::pool::Activity;
use crate::prefetch;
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
    /// this is where a transaction can be made to wait at no cost. So a session that has kept its
    /// backend stops here too, until [`Conversation::go_ahead`].
    Backend,
    /// The answer to [`Conversation::lane_question`].
    Lane,
    /// [`Conversation::release`].
    Release,
    /// The verdict on [`Conversation::write_set`], and then [`Conversation::decided`].
    Verdict,
    /// [`Conversation::leave_convoy`], after [`Conversation::board`].
    Convoy,
    /// The commit of [`Conversation::slot_advances`], and then [`Conversation::slots_settled`].
    Slots,
    /// Write what is left and hang up. A backend that was not released is not fit for reuse.
    Close,
}

/// The world outside the conversation.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    /// On `CLOCK_MONOTONIC`.
    pub now: Duration,
    pub standing: Standing,
    pub is_replica: bool,
    /// Whether clients that asked for local reads may read here.
    pub readable: bool,
    /// Whether a snapshot taken now is within the staleness bound.
    pub fresh: bool,
    pub drain: Drain,
    /// The member drains only to step aside, and so spares sessions that have something to lose.
    pub is_staying: bool,
    /// When a replication slot was last made or dropped.
    pub slots_changed_at: Position,
}

/// How far the member has got with sending its clients away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Drain {
    No,
    /// A new transaction is answered with 57P01, which tells its client that it did not run.
    Refusing,
    /// Idle clients are closed as well, unless they have only just committed.
    Closing,
}

enum Phase {
    Serving,
    /// The backend is being brought back to idle, and the client sees none of it.
    Unwinding(Box<Ending>),
    Certifying(HandedOff),
    Riding(Box<rider::Ride>),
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

pub struct Conversation {
    pub quantum: Quantum,
    pub pinning: Pinning,
    input: ReplayBuffer,
    /// The next message to serve.
    cursor: Cursor,
    skip: Skip,
    message_bytes_max: usize,
    output: Outbox,
    phase: Phase,
    transaction: Transaction,
    block: Block,
    cycle: Cycle,
    lane: Option<Box<LaneTransaction>>,
    /// The BEGIN to send for a deferred transaction, unless it is a plain one.
    begin: Option<Begin>,
    /// When that transaction began.
    begun_at: Duration,
    /// As of the last [`Self::advance`].
    now: Duration,
    slots_changed_at: Position,
    /// What the last ReadyForQuery has said.
    is_in_block: bool,
    /// Those that wait for the end of that block.
    notifications: Vec<u8>,
    /// A write set has yielded to a holder, and none has committed since. Its retry joins the lock's queue.
    has_yielded: bool,
    habits: libraries::Habits,
    chain: lost_chain::Chain,
    closures: Closures,
    unit: Option<Unit>,
    /// When a transaction last committed, or may have.
    committed_at: Option<Duration>,
    /// It has no client, and its replies are dealt out to its riders.
    is_convoy: bool,
    /// The error of a doomed transaction, while another stands in for it to prepare statements.
    postponed: Option<Box<Diagnostic>>,

    session: Rc<Session>,
    /// The session's reported settings, and what the client has been told of them.
    parameters: Parameters,
    parameters_told: Parameters,
    /// On a replica, the client is told other parameters than the backend's. These are the last that were.
    parameters_on_replica: Option<Parameters>,
    statements: Statements,
    /// Tells this client from every other, for the backends that they share.
    client: u64,
    /// The source of numbers that no other client has.
    unique: u64,
    /// No transaction has read anything yet, so by default the next one is synchronized.
    needs_first_barrier: bool,
    /// Messages that start before this had arrived when the last barrier began.
    synchronized_before: u64,
    /// Likewise for the last one that stood only for rights.
    rights_known_before: u64,
    /// The barrier that is needed now is such a one, since the transaction has its snapshot.
    needs_only_rights: bool,
    /// The message that goes ahead although its barrier has failed, since it only resets the session.
    barrier_waived_at: Option<u64>,

    backend: Option<Box<Backend>>,
    loan: Loan,
    /// The replies that the backend owes, in order.
    expected: VecDeque<Expected>,
    /// The backend is to be sent SIGINT.
    interrupt: bool,
    departure: Departure,
    termination_token: Option<u64>,
    /// What the last [`Self::advance`] returned.
    need: Need,
    losses: Vec<Loss>,
    abandoned: Option<Abandoned>,
    /// The rows that it had locked or read ahead.
    batch_rows: Option<Box<[Key]>>,
    contended: Option<Key>,
    queued: Option<Key>,
    /// What came with the last hand-off, until the shell takes it.
    fence: Option<FenceId>,
    locks: Option<HeldLocks>,
    xid: Option<u32>,
    wakeup: Option<Wakeup>,
    slots: Option<Box<slots::SlotsRead>>,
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
            pinning: Pinning { is_allowed: true, is_promised: false, went_ahead_at: None },
            input: ReplayBuffer::default(),
            cursor: Cursor::default(),
            skip: Skip::Nothing,
            message_bytes_max,
            output: Outbox::default(),
            phase: Phase::Serving,
            transaction: Transaction::None,
            block: Block::default(),
            cycle: Cycle::default(),
            lane: None,
            begin: None,
            begun_at: Duration::ZERO,
            now: Duration::ZERO,
            slots_changed_at: Position(0),
            is_in_block: false,
            notifications: Vec::new(),
            has_yielded: false,
            habits: <_>::default(),
            chain: <_>::default(),
            closures: Closures::default(),
            unit: None,
            committed_at: None,
            is_convoy: false,
            postponed: None,
            session,
            parameters,
            parameters_told: Parameters::default(),
            parameters_on_replica: None,
            statements: Statements::default(),
            client: unique,
            unique,
            needs_first_barrier: true,
            synchronized_before: 0,
            rights_known_before: 0,
            needs_only_rights: false,
            barrier_waived_at: None,
            backend: None,
            loan: Loan::default(),
            expected: VecDeque::new(),
            interrupt: false,
            departure: Departure::default(),
            termination_token: None,
            need: Need::Nothing,
            losses: Vec::new(),
            abandoned: None,
            batch_rows: None,
            contended: None,
            queued: None,
            fence: None,
            locks: None,
            xid: None,
            wakeup: None,
            slots: None,
        };
        conversation.output.bytes = greeting;
        conversation.ready();
        conversation
    }

    /// Has the processor fetch what [`Self::advance`] mostly uses outside of this struct.
    pub fn prefetch(&self) {
        self.lane.as_deref().into_iter().for_each(prefetch::value);
        prefetch::value(&*self.session);
        self.input.prefetch();
        prefetch::end_of(&self.output.bytes);
    }

    /// Does all that can be done without the shell. Call it after every input.
    pub fn advance(&mut self, conditions: &Conditions) -> Need {
        let mut steps = StepLimit::default();
        (self.now, self.slots_changed_at) = (conditions.now, conditions.slots_changed_at);
        if conditions.is_replica != self.parameters_on_replica.is_some() {
            self.parameters_on_replica = conditions.is_replica.then(Parameters::default);
        }
        if self.cycle.may_have_committed {
            self.committed_at = Some(conditions.now);
        }
        self.need = loop {
            if steps.is_exceeded(self.cursor) {
                self.terminate(&errors::no_progress());
            }
            let need = match self.phase {
                Phase::Unwinding(_) => self.unwind(),
                _ if self.can_release() => Some(Need::Release),
                _ if self.are_slots_due() => Some(Need::Slots),
                Phase::Serving => {
                    self.serve(conditions, &mut steps).filter(|_| !self.are_slots_due())
                }
                Phase::Certifying(_) => Some(Need::Verdict),
                Phase::Riding(_) => Some(Need::Convoy),
                Phase::Closed => Some(Need::Close),
            };
            if let Some(need) = need.filter(|&need| !self.close_if_served(need)) {
                break need;
            }
        };
        if self.unit.is_none() {
            self.output.show();
        }
        if let Some(backend) = &mut self.backend {
            backend.outgoing.show();
        }
        self.need
    }

    pub fn wants_client_bytes(&self) -> bool {
        self.input.from(self.cursor.at).len() < INPUT_BYTES_MAX
            || self.input.is_incomplete(self.cursor.at, self.message_bytes_max)
    }

    pub fn receive_from_client(&mut self, bytes: &[u8]) {
        self.input.append(bytes);
    }

    /// What is kept of all that the client has sent, or has yet to read.
    pub fn held_bytes(&self) -> usize {
        let arriving = self.backend.as_ref().map_or(0, |backend| backend.partial.len());
        let begin = self.begin.as_ref().map_or(0, |begin| begin.text.len());
        let bound = self.block.bound_housekeeping.as_ref().map_or(0, |it| it.statement.bytes());
        let lane = self.lane.as_ref().map_or(0, |it| it.bytes);
        let kept = self.session.state.len() + lane + begin + bound + self.closures.bytes.len();
        self.input.len() + self.statements.bytes() + arriving + self.output.bytes.len() + kept
    }

    pub fn for_client(&mut self) -> &mut Outbox {
        &mut self.output
    }

    /// A backend that is being unwound is drained, however slowly the client reads.
    pub fn wants_backend_bytes(&self) -> bool {
        !self.is_output_full() || matches!(self.phase, Phase::Unwinding(_))
    }

    pub fn for_backend(&mut self) -> Option<&mut Outbox> {
        self.backend.as_mut().map(|backend| &mut backend.outgoing)
    }

    /// How far the client has got. Read it before a barrier begins, for [`Self::synchronized`].
    pub fn received(&self) -> u64 {
        self.input.end()
    }

    pub fn synchronized(&mut self, received: u64) {
        self.synchronized_before = received;
    }

    /// Whether [`Need::Barrier`] is only for changes to rights. [`Self::knows_rights`] then ends it.
    pub fn needs_only_rights(&self) -> bool {
        self.needs_only_rights
    }

    pub fn knows_rights(&mut self, received: u64) {
        self.rights_known_before = received;
    }

    pub fn lease(&mut self, backend: Box<Backend>) {
        assert!(self.backend.replace(backend).is_none(), "a client has one backend at a time");
        self.loan = Loan { is_new: true, is_spare: false };
    }

    /// Lets a transaction begin on the backend that its session has kept.
    pub fn go_ahead(&mut self) {
        self.pinning.went_ahead_at = Some(self.cursor);
    }

    /// Whether that transaction has ended. This tells it once.
    pub fn take_end_on_kept_backend(&mut self) -> bool {
        let (is_between, cursor) = (self.is_pinned(), self.cursor);
        self.pinning.went_ahead_at.take_if(|at| is_between && *at != cursor).is_some()
    }

    /// Whether the message at the cursor begins a transaction that has yet to [go ahead](Self::go_ahead).
    fn begins_on_kept_backend(&self) -> bool {
        self.is_pinned()
            && !self.loan.is_new
            && self.expected.is_empty()
            && self.pinning.went_ahead_at != Some(self.cursor)
    }

    /// Gives up the backend. It is returned only if it can serve another client, and must be closed
    /// otherwise, as after a COPY that failed while its data was still being sent.
    pub fn release(&mut self) -> Option<Box<Backend>> {
        assert!(self.can_release(), "the backend is in use");
        let mut backend = self.backend.take().expect("there is one to release");
        backend.shrink();
        (backend.is_clean() && self.expected.is_empty()).then_some(backend)
    }

    pub fn activity(&self) -> Activity {
        if matches!(&self.phase, Phase::Unwinding(ending) if matches!(**ending, Ending::Close)) {
            return Activity::Abandoned;
        }
        match &self.transaction {
            Transaction::Running(running) if !self.has_handed_off() => {
                let owed = !self.expected.is_empty() && running.flow != Flow::Unflushed;
                let unsent = self.backend.as_ref().is_some_and(|it| !it.outgoing.bytes.is_empty());
                let busy = unsent || owed && !running.copying;
                if busy && self.wants_backend_bytes() {
                    Activity::Executing
                } else {
                    Activity::AwaitingClient
                }
            }
            _ => Activity::Pinned,
        }
    }

    /// What `pg_stat_activity` says of the client, where no backend speaks for it.
    pub fn client_state(&self) -> ClientState {
        let is_served = !self.cycle.has_begun
            && self.need == Need::Nothing
            && self.expected.is_empty()
            && matches!(self.phase, Phase::Serving);
        let has_failed = self.backend.as_ref().is_some_and(|it| it.status == Status::FailedBlock);
        match self.transaction {
            _ if !is_served => ClientState::Active,
            Transaction::None | Transaction::Doomed { in_block: false, .. } => ClientState::Idle,
            Transaction::Failed(_) => ClientState::IdleInFailedTransaction,
            _ if has_failed => ClientState::IdleInFailedTransaction,
            _ => ClientState::IdleInTransaction,
        }
    }

    /// The session's settings that PostgreSQL reports.
    pub fn parameters(&self) -> &Parameters {
        &self.parameters
    }

    /// Whether the session is between transactions, and would keep a backend all the same.
    pub fn is_pinned(&self) -> bool {
        self.session.pinned && !self.is_running() && matches!(self.phase, Phase::Serving)
    }

    pub fn is_copying(&self) -> bool {
        matches!(self.transaction, Transaction::Running(Running { copying: true, .. }))
    }

    /// Whether to send the backend SIGINT now. Never while it adopts a session, which must not
    /// fail, and never once it has answered, when it may be about to serve someone else.
    pub fn take_interrupt(&mut self) -> bool {
        match self.expected.front() {
            Some(Expected { reply: Reply::Adopt, .. }) => false,
            owed => std::mem::take(&mut self.interrupt) && owed.is_some(),
        }
    }

    pub fn take_loss(&mut self) -> Option<Loss> {
        self.losses.pop()
    }

    /// The last row that a statement has waited for.
    pub fn take_contended(&mut self) -> Option<Key> {
        self.contended.take()
    }

    /// The last row whose lock it has waited for in the group.
    pub fn take_queued(&mut self) -> Option<Key> {
        self.queued.take()
    }

    /// The tables of a batch that was rolled back before its commit.
    pub fn take_abandoned(&mut self) -> Option<Abandoned> {
        self.abandoned.take()
    }

    /// The rows that a batch wanted when it was rolled back.
    pub fn take_batch_rows(&mut self) -> Option<Box<[Key]>> {
        self.batch_rows.take()
    }

    /// The running statement has turned out to be long.
    pub fn linger(&mut self) {
        if matches!(self.phase, Phase::Serving) {
            self.unit.iter_mut().for_each(|unit| unit.is_long = true);
            self.show_progress();
        }
        self.interrupt_again();
    }

    /// Ends the unit of a long statement that has sent a notice.
    fn show_progress(&mut self) {
        if self.unit.as_ref().is_some_and(|it| it.is_long && it.has_notice) {
            self.unit = None;
        }
    }

    fn can_release(&self) -> bool {
        let pinned = match &self.phase {
            Phase::Certifying(handed_off) => self.session.pinned || handed_off.pins,
            _ => self.session.pinned,
        };
        self.backend.is_some() && !pinned && !self.loan.is_new && !self.is_running()
    }

    fn is_running(&self) -> bool {
        matches!(self.transaction, Transaction::Running(_))
    }

    fn running(&mut self) -> &mut Running {
        match &mut self.transaction {
            Transaction::Running(running) => running,
            _ => unreachable!("the backend is addressed only for a running transaction"),
        }
    }

    fn backend(&mut self) -> &mut Backend {
        self.backend.as_mut().expect("a running transaction has a backend")
    }

    pub fn is_output_full(&self) -> bool {
        self.output.writable().len() >= OUTPUT_BYTES_MAX
    }

    fn draw_unique(&mut self) -> u64 {
        self.unique = self.unique.wrapping_add(1);
        self.unique
    }

    /// Sends ReadyForQuery, after which the client has seen everything.
    fn ready(&mut self) {
        self.output.release();
        // What has arrived already begins only now, so it needs a barrier of its own.
        (self.synchronized_before, self.rights_known_before) = (0, 0);
        self.barrier_waived_at = None;
        let Cycle { may_have_committed, follows_commit, is_whole_reset, .. } = self.cycle;
        let follows_commit = may_have_committed || follows_commit && is_whole_reset;
        self.cycle = Cycle { follows_commit, ..Cycle::default() };
        let news = match &mut self.parameters_on_replica {
            None => (self.parameters != self.parameters_told).then(|| self.parameters.clone()),
            Some(last) if *last == self.parameters => None,
            Some(last) => {
                *last = self.parameters.clone();
                Some(last.of_standby())
            }
        };
        if let Some(parameters) = news {
            parameters.put_news(&self.parameters_told, &mut self.output.bytes);
            self.parameters_told = parameters;
        }
        let status = match self.transaction {
            Transaction::None | Transaction::Doomed { in_block: false, .. } => Status::Idle,
            Transaction::Deferred | Transaction::Doomed { .. } => Status::InBlock,
            Transaction::Running(_) => self.backend().status,
            Transaction::Failed(_) => Status::FailedBlock,
        };
        if status == Status::Idle {
            self.forget_block();
            self.begin = None;
            self.pass_on_notifications();
            self.end_slot_reads();
        }
        self.is_in_block = status != Status::Idle;
        self.habits.on_ready(status == Status::Idle);
        self.chain.on_ready(status == Status::Idle);
        put_ready_for_query(&mut self.output.bytes, status);
        self.show();
    }

    /// The transaction has ended, and its portals and savepoints with it.
    fn forget_block(&mut self) {
        self.block = Block::default();
        self.lane = None;
    }

    /// Lets the client see what has been held back, which ends the unit.
    fn show(&mut self) {
        self.unit = None;
        self.output.show();
    }

    /// Goes back to a message, as if neither it nor any after it had been served.
    fn rewind(&mut self, place: Cursor) {
        self.statements.undo_from(place.at);
        (self.cursor, self.skip) = (place, Skip::Nothing);
    }
}
