//! One client's task: moves bytes for its conversation, and gets it what it needs.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll};
use std::time::Duration;

use interlock_link::ClientWait;
use interlock_replicator::Unavailable;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::task::coop::consume_budget;
use tokio::time::timeout;

use super::backlog::Backlogged;
use super::balance::Placement;
use super::budget::Share;
use super::client_log::ClientEvent;
use super::commit::HandOffGuards;
use super::event_loop::{ClientSlot, EventLoop};
use super::lease::{BackendLease, LeaseRefusal, PoolRole};
use super::lock_waits::TableLock;
use super::login::{self, Admission, Admitted, Arrival, ClientStream};
use super::meter::{Meter, Reading};
use super::turns::Contention;
use super::{Attachment, now};
use crate::conversation::{BackendState, Conversation, MemberConditions, Need};
use crate::pool::{LeasePurpose, RoleId, SHED_COUNT_PERIOD};
use crate::sql::SqlKind;
use crate::{AbortCause, LatencyStage, errors};

/// How long a client that is being closed may take to read its last bytes.
const LAST_WRITE_TIME_MAX: Duration = Duration::from_secs(2);

/// A client that hangs up this soon after 53000 is taken to be reconnecting because of it.
const RECONNECT_TIME_MAX: Duration = Duration::from_secs(1);

/// Rounds of moving bytes after which a task joins the backlog.
const ROUNDS_MAX: u32 = 32;

/// Serves one connection, from its login until it is closed.
pub async fn serve(event_loop: &Rc<EventLoop>, arrival: Arrival) {
    let limits = &event_loop.shared.config.limits;
    let slot = ClientSlot::take(event_loop.clone()).await;
    // Boxed, or every idle client would carry the room that a login takes.
    let login = Box::pin(timeout(limits.login_time_max, login::log_in(&slot, arrival)));
    let login = event_loop.pending_logins.run(event_loop.shared.pending_logins_max(), login);
    let admitted = match login.await {
        Some(Ok(Some(admitted))) => admitted,
        Some(Ok(None)) => return,
        Some(Err(_)) => return slot.log(ClientEvent::LoginAbandoned, "it took too long"),
        None => {
            return slot.log(ClientEvent::LoginAbandoned, "too many newer logins are under way");
        }
    };

    let Admitted { stream, greeting, admission } = admitted;
    let Admission { attachment, role, opened, mut placement, connection: _connection } = admission;
    let mut conversation = Conversation::new(
        greeting,
        opened.session,
        opened.parameters,
        limits.message_bytes_max,
        rand::random(),
    );
    slot.mailbox
        .entry
        .get_or_init(|| event_loop.shared.client_ids.enter(conversation.track_activity(now())));
    let mut client = ClientTask::new(&slot, &attachment, role.id, conversation);
    client.stream = Some(stream);
    client.run(&role, &mut placement).await;
    if client.conversation.has_moved() {
        event_loop.shared.balance.balancer.lock().closed(now());
        event_loop.stats().sessions_moved += 1;
        slot.log_error(ClientEvent::SessionClosed, &errors::moved());
    }
    if client.shed_at.is_some_and(|at| now() - at < RECONNECT_TIME_MAX) {
        event_loop.pool.borrow_mut().throttle_logins(role.id, now());
    }
    if let Some(lease) = client.lease.take() {
        lease.socket.interrupt();
    }
    let _ = Box::pin(timeout(LAST_WRITE_TIME_MAX, client.finish_writing())).await;
}

/// The I/O around one [`Conversation`]: its client's socket, its backend, and what it holds.
pub(super) struct ClientTask<'a> {
    pub slot: &'a ClientSlot,
    pub attachment: &'a Arc<Attachment>,
    pub role: RoleId,
    /// A convoy has none, and its replies stay in the conversation.
    stream: Option<ClientStream>,
    pub conversation: Conversation,
    pub contention: Contention,
    lease: Option<BackendLease>,
    pub guards: HandOffGuards,
    /// The lock that its transaction was waiting for when it was last displaced.
    awaited_lock: Option<TableLock>,
    /// What it waits for while it needs a backend.
    queue: ClientWait,
    /// It runs from when a statement turns out to be long until the backend is given back.
    meter: Option<Meter>,
    memory: Share<'a>,
    /// Which halves of the client's socket still work.
    reading: bool,
    writing: bool,
    /// TLS may be holding on to bytes that it took.
    unflushed: bool,
    logged_in_at: Duration,
    /// When it was last shed, and when the pool last counted it for that.
    shed_at: Option<Duration>,
    counted_at: Option<Duration>,
}

impl<'a> ClientTask<'a> {
    /// A task that has no client's socket yet. A convoy's never gets one.
    pub fn new(
        slot: &'a ClientSlot,
        attachment: &'a Arc<Attachment>,
        role: RoleId,
        conversation: Conversation,
    ) -> Self {
        Self {
            slot,
            role,
            awaited_lock: None,
            queue: ClientWait::Backend,
            meter: None,
            memory: slot.event_loop.shared.budget.share(role),
            attachment,
            stream: None,
            conversation,
            contention: Contention::default(),
            lease: None,
            guards: HandOffGuards::default(),
            reading: true,
            writing: true,
            unflushed: false,
            logged_in_at: now(),
            shed_at: None,
            counted_at: None,
        }
    }

    /// Gives the conversation a backend that has been leased for it.
    pub fn lease(&mut self, (lease, backend): (BackendLease, Box<BackendState>)) {
        self.lease = Some(lease);
        self.conversation.lease(backend);
    }

    /// Serves the client until its conversation is closed.
    async fn run(&mut self, role: &PoolRole, placement: &mut Placement) {
        loop {
            // Whatever is needed may be there at once, time after time. This yields now and then.
            consume_budget().await;
            match poll_fn(|cx| self.poll_until_not(Need::Nothing, cx)).await {
                Need::Barrier => self.pass_barrier().await,
                Need::Backend => {
                    if placement.is_due_to_move(&self.slot.event_loop.shared) {
                        self.conversation.schedule_move();
                    }
                    self.acquire_backend(role).await;
                }
                Need::Verdict => self.commit().await,
                Need::Close => return,
                Need::Nothing | Need::Release | Need::Convoy => {
                    unreachable!("these are dealt with where they arise")
                }
            }
        }
    }

    /// Waits until this member has applied every commit that has been acknowledged so far.
    async fn pass_barrier(&mut self) {
        let received = self.conversation.received();
        let began = now();
        let barrier = Box::pin(self.attachment.replicator.synchronize());
        match self.during(Need::Barrier, barrier).await {
            Some(Ok(())) => self.conversation.synchronized(received),
            Some(Err(Unavailable(state))) => {
                let error = |kind| errors::unavailable(state, kind == SqlKind::Select);
                self.conversation.refuse(Some(AbortCause::Unavailable), error);
            }
            None => {}
        }
        self.slot.event_loop.record(LatencyStage::Barrier, now() - began);
    }

    /// Leases a backend from the pool for the conversation, or tells it why there is none.
    async fn acquire_backend(&mut self, role: &PoolRole) {
        self.count_losses();
        self.queue = ClientWait::Lock;
        // Both return at once, unless the transaction was displaced or some row is contended.
        if !self.wait_for_table_lock().await || !self.contend(role).await {
            return;
        }
        self.queue = ClientWait::Backend;
        let slot = self.slot;
        let purpose = self.purpose();
        match self.during(Need::Backend, pin!(BackendLease::take(slot, role, purpose))).await {
            Some(Ok(leased)) => {
                self.lease(leased);
                if purpose == LeasePurpose::Preparation
                    && slot.event_loop.pool.borrow().is_saturated(role.id)
                {
                    self.conversation.give_back_after_preparing();
                }
            }
            Some(Err(LeaseRefusal::Shed)) => {
                self.note_shed(now());
                self.conversation.shed();
            }
            Some(Err(LeaseRefusal::Failed(error))) => self.conversation.close(Some(&error)),
            None => {}
        }
    }

    /// Holds a displaced transaction back until its lock is free. Returns false if it no longer
    /// needs a backend.
    async fn wait_for_table_lock(&mut self) -> bool {
        let lock = self.awaited_lock.take().filter(|_| self.conversation.is_retrying());
        let Some(lock) = lock else { return true };
        let free = Box::pin(self.slot.event_loop.lock_waits.wait_until_free(lock));
        self.during(Need::Backend, free).await.is_some()
    }

    /// Awaits `work` while serving the sockets. Gives it up if it stops being what is needed.
    pub async fn during<F: Future + Unpin>(
        &mut self,
        need: Need,
        mut work: F,
    ) -> Option<F::Output> {
        poll_fn(|cx| match Pin::new(&mut work).poll(cx) {
            Poll::Ready(output) => Poll::Ready(Some(output)),
            Poll::Pending => self.poll_until_not(need, cx).map(|_| None),
        })
        .await
    }

    /// Moves bytes until none will move, or until the conversation needs something else.
    pub fn poll_until_not(&mut self, current: Need, cx: &mut Context) -> Poll<Need> {
        let replicator = &self.attachment.replicator;
        let conditions = MemberConditions {
            now: now(),
            service_state: replicator.service_state(),
            readable: replicator.readable(),
            fresh: replicator.fresh(),
            has_current_schema: self.conversation.session().locking
                && replicator.has_current_schema(),
            drain: self.slot.event_loop.shared.drain(),
        };
        if let Some(Reading { elapsed, work }) =
            self.meter.as_mut().map(|it| it.read(conditions.now))
        {
            self.conversation.charge(elapsed, work);
        }
        let mut progressed = self.read_backend(cx);
        self.read_client(cx);
        self.read_mailbox(conditions.now);
        let rounds_max = self.begin_quantum();
        let mut rounds = 0;
        let need = loop {
            rounds += 1;
            let need = self.conversation.advance(&conditions);
            self.guard_hand_off();
            if !self.wake_backend() {
                continue;
            }
            if self.stream.is_some() && !self.memory.resize(self.conversation.held_bytes()) {
                self.reading = false;
                self.slot.log_error(ClientEvent::SessionClosed, &errors::out_of_memory());
                self.conversation.close(Some(&errors::out_of_memory()));
                continue;
            }
            if need == Need::Release {
                self.give_back();
                continue;
            }
            if need != current && need != Need::Nothing {
                return Poll::Ready(need);
            }
            if rounds > rounds_max {
                break need;
            }
            let with_backend = self.write_backend(cx) | self.read_backend(cx);
            progressed |= with_backend;
            if !(with_backend | self.write_client(cx) | self.read_client(cx) | self.check_pin()) {
                break need;
            }
        };
        if rounds > rounds_max || self.conversation.quantum.is_exhausted() {
            self.slot.event_loop.backlog.join(&self.slot.mailbox);
        }
        if let Some(lease) = &mut self.lease {
            lease.report(self.conversation.activity(), progressed, conditions.now);
        }
        self.count_losses();
        self.contention.poll_expiry(cx);
        self.conversation.note_state(self.queue, conditions.now);
        if need == current { Poll::Pending } else { Poll::Ready(need) }
    }

    /// Allows the conversation more work if it is due any. Returns how many rounds of moving bytes
    /// the task may make. A convoy's work is bounded already, and others are waiting for it.
    fn begin_quantum(&mut self) -> u32 {
        let backlogged = &self.slot.mailbox.backlogged;
        match backlogged.get() {
            _ if self.stream.is_none() => {}
            Backlogged::Waiting => return 1,
            Backlogged::No => self.conversation.quantum.renew(),
            Backlogged::Granted => {
                backlogged.set(Backlogged::No);
                self.conversation.quantum.grant();
            }
        }
        ROUNDS_MAX
    }

    /// Passes the conversation's lost attempts and lock waits on, to the statistics and to what is
    /// known about hot rows.
    pub fn count_losses(&mut self) {
        if let Some(row) = self.conversation.take_contended() {
            self.contention.waited(&self.attachment.hot, row);
        }
        if let Some(tables) = self.conversation.take_abandoned() {
            self.contention.escalation.abandoned(tables);
        }
        while let Some(loss) = self.conversation.take_loss() {
            self.contention.lost(loss.cause);
            self.slot.log_loss(loss.cause);
            self.slot.event_loop.stats().record_loss(loss);
        }
    }

    fn purpose(&self) -> LeasePurpose {
        let since = self.shed_at.unwrap_or(self.logged_in_at);
        if self.contention.keeps_others_waiting() {
            LeasePurpose::Turn
        } else if self.conversation.can_prepare_apart() {
            LeasePurpose::Preparation
        } else if self.slot.event_loop.pool.borrow_mut().is_established(self.role, since, now()) {
            LeasePurpose::Established
        } else {
            LeasePurpose::Transaction
        }
    }

    fn note_shed(&mut self, now: Duration) {
        self.shed_at = Some(now);
        if self.counted_at.is_none_or(|at| now - at >= SHED_COUNT_PERIOD) {
            self.counted_at = Some(now);
            self.slot.event_loop.pool.borrow_mut().count_shed_client(self.role, now);
        }
    }

    /// Passes on to the conversation what the rest of the loop has asked of it.
    fn read_mailbox(&mut self, now: Duration) {
        let (mailbox, conversation) = (&self.slot.mailbox, &mut self.conversation);
        if self.attachment.ended.load(SeqCst) {
            conversation.terminate(&errors::shutting_down());
        }
        let token = conversation.termination_token();
        if mailbox.identity.is_terminated(&self.attachment.terminations, token) {
            conversation.dismiss();
        }
        if let Some((seen_at, table)) = mailbox.preempt.take() {
            conversation.preempt(seen_at, table.as_deref(), now);
        }
        if mailbox.evict.take() {
            conversation.evict();
        }
        if let Some(lock) = mailbox.displace.take() {
            conversation.displace();
            self.awaited_lock = Some(lock);
        }
        if mailbox.cancel.take() {
            conversation.cancel();
        }
        if mailbox.mark_long.take() {
            conversation.mark_long();
            self.meter = mailbox.backend_pid().and_then(|pid| Meter::start(pid, now));
            self.lease.iter_mut().for_each(|lease| lease.socket.unpin_from_core());
        }
    }

    /// Returns the backend to the pool, or closes it if it is not fit for another client.
    fn give_back(&mut self) {
        self.meter = None;
        let lease = self.lease.take().expect("the conversation's backend came with a lease");
        match self.conversation.release() {
            Some(backend) => lease.give_back(backend),
            None => drop(lease),
        }
        if !self.conversation.has_handed_off() {
            self.count_losses();
            self.contention.ended(&self.attachment.hot);
        }
    }

    /// Closes a session that would keep its backend when the pool does not allow that. Returns
    /// whether it did.
    fn check_pin(&mut self) -> bool {
        let kept = self.lease.as_ref().filter(|_| self.conversation.is_pinned());
        let refused = kept.is_some_and(|lease| !lease.pin());
        if refused {
            self.slot.log_error(ClientEvent::SessionClosed, &errors::too_many_pinned());
            self.conversation.terminate(&errors::too_many_pinned());
        }
        refused
    }

    // Each of the four below returns whether anything happened.

    fn read_backend(&mut self, cx: &mut Context) -> bool {
        let Some(lease) = self.lease.as_mut().filter(|_| self.conversation.wants_backend_bytes())
        else {
            return false;
        };
        let mut scratch = self.slot.event_loop.scratch.borrow_mut();
        match lease.socket.process.poll_read(cx, &mut scratch) {
            Poll::Ready(Ok(count)) => self.conversation.receive_from_backend(&scratch[..count]),
            Poll::Ready(Err(_)) => self.conversation.terminate(&errors::backend_lost()),
            Poll::Pending => return false,
        }
        if self.conversation.is_copying() {
            lease.socket.unpin_from_core();
        }
        true
    }

    fn write_backend(&mut self, cx: &mut Context) -> bool {
        let Some(lease) = &mut self.lease else { return false };
        if self.conversation.take_interrupt() {
            lease.socket.interrupt();
        }
        if self.conversation.take_barrier_signal() {
            lease.socket.delegate_barrier();
        }
        let Some(outbox) = self.conversation.for_backend().filter(|it| !it.writable().is_empty())
        else {
            return false;
        };
        match lease.socket.poll_write(cx, outbox.writable()) {
            Poll::Ready(Ok(count)) => outbox.wrote(count),
            // The backend is gone. Reading will tell, and may find its last messages first.
            Poll::Ready(Err(_)) => outbox.wrote(outbox.writable().len()),
            Poll::Pending => return false,
        }
        true
    }

    fn read_client(&mut self, cx: &mut Context) -> bool {
        let wanted = self.reading && self.conversation.wants_client_bytes();
        let Some(stream) = self.stream.as_mut().filter(|_| wanted) else { return false };
        let mut scratch = self.slot.event_loop.scratch.borrow_mut();
        let mut buffer = ReadBuf::new(&mut scratch);
        match Pin::new(stream).poll_read(cx, &mut buffer) {
            Poll::Ready(Ok(())) if !buffer.filled().is_empty() => {
                self.conversation.receive_from_client(buffer.filled());
            }
            Poll::Ready(_) => {
                self.reading = false;
                self.conversation.hang_up();
            }
            Poll::Pending => return false,
        }
        true
    }

    fn write_client(&mut self, cx: &mut Context) -> bool {
        let Some(stream) = &mut self.stream else { return false };
        let outbox = self.conversation.for_client();
        let mut stream = Pin::new(stream);
        let mut written = 0;
        if !outbox.writable().is_empty() {
            let result = if self.writing {
                stream.as_mut().poll_write(cx, outbox.writable())
            } else {
                Poll::Ready(Ok(0))
            };
            written = match result {
                Poll::Ready(Ok(count @ 1..)) => count,
                Poll::Ready(_) => {
                    self.writing = false;
                    outbox.writable().len()
                }
                Poll::Pending => 0,
            };
            outbox.wrote(written);
            self.unflushed = self.writing;
        }
        self.unflushed = self.unflushed && stream.poll_flush(cx).is_pending();
        if !self.writing && written > 0 {
            self.conversation.hang_up();
        }
        written > 0
    }

    async fn finish_writing(&mut self) -> std::io::Result<()> {
        let Some(stream) = &mut self.stream else { return Ok(()) };
        stream.write_all(self.conversation.for_client().writable()).await?;
        stream.shutdown().await
    }
}
