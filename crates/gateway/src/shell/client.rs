//! One client's task: moves bytes for its conversation, and gets it what it needs.

use std::future::poll_fn;
use std::io::ErrorKind;
use std::os::unix::net::UnixDatagram;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll};
use std::time::Duration;

use interlock_replicator::{CommitError, Fence, KeptLocks, Standing, Unavailable, Undecided};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::task::coop::consume_budget;
use tokio::time::{Sleep, sleep, timeout};

use super::backlog::Backlogged;
use super::balance::Placement;
use super::barriers::{self, Depth};
use super::budget::Share;
use super::directory::{Listed, LocksOutlastLease};
use super::event_loop::{EventLoop, Seat};
use super::lanes::{Detour, Holdings, Visit};
use super::lease::{Lease, PoolRole, Refusal, Room, Standby};
use super::lock_waits::TableLock;
use super::login::{self, Admitted, Doubt, Stream};
use super::meter::{Meter, Reading};
use super::overtaking::Overtaking;
use super::slots::{Delivery, KeptSlot};
use super::turns::Contender;
use super::waiting::Wait;
use super::{Attachment, farewell, now};
use crate::conversation::Drain;
use crate::conversation::{Backend, Conditions, Conversation, Need};
use crate::pool::{HEAD_COUNT_PERIOD, Purpose, RoleId};
use crate::{Overload, Stage, errors, prefetch};

/// How long a client that is being closed may take to read its last bytes.
const FAREWELL_TIME_MAX: Duration = Duration::from_secs(2);

/// A client that hangs up this soon after 53000 is taken to be reconnecting because of it.
const WALK_OUT_TIME_MAX: Duration = Duration::from_secs(1);

/// How often a client that sends no more is tested for having gone, while its work goes on. It takes
/// two writes to find that out.
const PROBE_PERIOD: Duration = Duration::from_millis(20);

/// Rounds of moving bytes after which a task joins the backlog.
const ROUNDS_MAX: u32 = 32;

pub async fn serve(home: &Rc<EventLoop>, arrival: login::Arrival) {
    let limits = &home.shared.config.limits;
    let seat = Seat::take(home.clone()).await;
    // Boxed, or every idle client would carry the room that a login takes.
    let login = Box::pin(timeout(limits.login_time_max, login::log_in(&seat, arrival)));
    let login = home.pending_logins.run(home.shared.pending_logins_max(), login);
    let Some(Ok(Some(admitted))) = login.await else { return };

    let Admitted {
        stream,
        attachment,
        role,
        opened,
        mut placement,
        greeting,
        places,
        listed,
        doubt,
        permit,
    } = admitted;
    if let Some(permit) = permit {
        // The session that runs its SQL takes these.
        drop(places);
        let login = (role.oid, permit);
        return Box::pin(super::replication::serve(&seat, &attachment, login, stream, greeting))
            .await;
    }
    if farewell::reset_unless_ended(&stream).is_err() {
        return;
    }
    let conversation = Conversation::new(
        greeting,
        opened.session,
        opened.parameters,
        limits.message_bytes_max,
        rand::random(),
    );
    let mut client = Client::new(&seat, &attachment, role.id, Some(stream), conversation);
    (client.doubt, client.listed) = (doubt.as_deref(), Some(listed));
    let watch = async {
        if let Some(doubt) = &doubt {
            Box::pin(doubt.watch(&attachment, &seat)).await;
        }
        std::future::pending().await
    };
    tokio::select! {
        biased;
        () = watch => {}
        () = client.run(&role, &mut placement) => {}
    }
    if client.conversation.has_moved() {
        home.shared.balance.balancer.lock().closed(now());
        home.stats().sessions_moved += 1;
    }
    if client.shed_at.is_some_and(|at| now() - at < WALK_OUT_TIME_MAX) {
        home.pool.borrow_mut().throttle_logins(role.id, now());
    }
    if let Some(lease) = client.lease.take() {
        lease.socket.interrupt();
    }
    client.listed = None;
    let _ = Box::pin(timeout(FAREWELL_TIME_MAX, client.say_farewell())).await;
}

pub(super) struct Client<'a> {
    pub seat: &'a Seat,
    pub attachment: &'a Arc<Attachment>,
    pub role: RoleId,
    doubt: Option<&'a Doubt>,
    listed: Option<Listed<'a>>,
    /// A convoy has none, and its replies stay in the conversation.
    stream: Option<Stream>,
    pub conversation: Conversation,
    pub contender: Contender,
    /// While its transaction is in a queue.
    pub wait: Option<Wait>,
    /// While it may wait for a row's lock.
    pub overtaking: Option<Overtaking>,
    lease: Option<Lease>,
    /// The lane that its transaction is in.
    pub lane: Option<Visit>,
    pub detour: Detour,
    pub holdings: Holdings,
    /// The fence of the write set that it has handed off. Dropping this lifts it.
    fence: Option<Fence>,
    /// Likewise its locks in the group, and its rows on this member.
    pub locks: Option<KeptLocks>,
    pub rows: Option<Undecided>,
    outlasting: Option<LocksOutlastLease>,
    /// The replication slots that its transaction has read.
    pub slots: Vec<KeptSlot<'a>>,
    /// The lock that its transaction was waiting for when it was last displaced.
    awaited_lock: Option<TableLock>,
    /// It runs from when a statement turns out to be long until the backend is given back.
    meter: Option<Meter>,
    memory: Share<'a>,
    /// Which halves of the client's socket still work.
    reading: bool,
    writing: bool,
    /// Runs once the client has closed its half.
    next_probe: Option<Pin<Box<Sleep>>>,
    /// Runs while a statement waits for a table lock, and its client has gone.
    grace: Option<Pin<Box<Sleep>>>,
    /// Runs while the session is idle, if it has a timeout. The number stands for that spell.
    idle_timer: Option<(u64, Pin<Box<Sleep>>)>,
    /// Runs while a unit is run again, if it has a time limit.
    rerun_timer: Option<(Duration, Pin<Box<Sleep>>)>,
    /// TLS may be holding on to bytes that it took.
    unflushed: bool,
    /// Nothing has been left to do for the present need, unless the mailbox's bell has rung since.
    is_at_rest: bool,
    logged_in_at: Duration,
    /// Otherwise it may want to write, and is sent away if this member becomes a replica.
    has_chosen_replica: bool,
    /// When it was last shed, and when the pool last counted it for that.
    shed_at: Option<Duration>,
    counted_at: Option<Duration>,
}

impl<'a> Client<'a> {
    pub fn new(
        seat: &'a Seat,
        attachment: &'a Arc<Attachment>,
        role: RoleId,
        stream: Option<Stream>,
        conversation: Conversation,
    ) -> Self {
        let (contender, lease) = (Contender::default(), None);
        Self {
            seat,
            role,
            has_chosen_replica: attachment.replicator.is_replica(),
            doubt: None,
            listed: None,
            awaited_lock: None,
            meter: None,
            memory: seat.home.shared.budget.share(role),
            attachment,
            stream,
            conversation,
            contender,
            wait: None,
            overtaking: None,
            lease,
            lane: None,
            detour: Detour::default(),
            holdings: Holdings::default(),
            fence: None,
            locks: None,
            rows: None,
            outlasting: None,
            slots: Vec::new(),
            reading: true,
            writing: true,
            next_probe: None,
            grace: None,
            idle_timer: None,
            rerun_timer: None,
            unflushed: false,
            is_at_rest: false,
            logged_in_at: now(),
            shed_at: None,
            counted_at: None,
        }
    }

    pub fn lease(&mut self, (lease, backend): (Lease, Box<Backend>)) {
        self.lease = Some(lease);
        self.doubt.inspect(|it| it.restrain(self.seat));
        self.conversation.lease(backend);
    }

    async fn run(&mut self, role: &PoolRole, placement: &mut Placement) {
        let seat = self.seat;
        loop {
            // Whatever is needed may be there at once, time after time. This yields now and then.
            consume_budget().await;
            let need = poll_fn(|_| self.poll_until_not(Need::Nothing)).await;
            let doubt = self.doubt.filter(|it| !it.is_cleared());
            match need {
                Need::Barrier if self.run_ahead().await => {}
                Need::Barrier => {
                    let (received, began) = (self.conversation.received(), now());
                    let is_for_rights = self.conversation.needs_only_rights();
                    let depth = if is_for_rights { Depth::Catalogs } else { Depth::Visible };
                    let barrier = barriers::join(&seat.home, self.attachment, depth);
                    match self.during(Need::Barrier, pin!(barrier.end())).await {
                        Some(Ok(())) if is_for_rights => self.conversation.knows_rights(received),
                        Some(Ok(())) => self.conversation.synchronized(received),
                        Some(Err(Unavailable(standing))) => {
                            self.conversation.miss_barrier(standing)
                        }
                        None => {}
                    }
                    seat.home.record(Stage::Barrier, now() - began);
                }
                Need::Backend if self.has_backend() => {
                    if doubt.is_some() || Box::pin(self.contend_on_kept_backend(role)).await {
                        self.conversation.go_ahead();
                    }
                }
                Need::Backend if self.parse_in_lane(role).await => {}
                Need::Backend => {
                    if placement.is_due_to_move(&seat.home.shared) {
                        self.conversation.move_on();
                    }
                    self.count_losses();
                    // A convoy would commit for it.
                    let is_new = doubt.is_none() && !self.conversation.is_in_lane();
                    if !self.outwait_lock().await
                        || is_new && (!self.contend(role).await || self.enter_lane(role).await)
                    {
                        continue;
                    }
                    self.take_backend(role).await;
                }
                Need::Verdict => {
                    if let Some(doubt) = doubt {
                        self.check_login(doubt).await;
                        continue;
                    }
                    // Boxed, or every idle client would carry the room that a commit takes.
                    Box::pin(self.commit(role)).await;
                }
                Need::Lane => self.ask_lane(None).await,
                Need::Slots => Box::pin(self.move_slots()).await,
                Need::Close => return,
                Need::Nothing | Need::Release | Need::Convoy => {
                    unreachable!("these are dealt with where they arise")
                }
            }
        }
    }

    /// Gets the transaction a backend, and only then the precedence that it is due.
    async fn take_backend(&mut self, role: &PoolRole) {
        let mut purpose = self.purpose();
        let mut precedence = self.contender.precedence.take();
        loop {
            let opening = self.detour.take_hope();
            let taking = pin!(Lease::take_or_pass(self.seat, role, purpose, opening));
            let mut standby = match self.in_pools_queue(taking).await {
                Some(Ok(Room::InBackend(leased))) => Standby::new(leased),
                Some(Ok(Room::InLane(pass))) => {
                    return Box::pin(self.return_to_lane(role, pass)).await;
                }
                Some(Err(Refusal::Shed(_))) if self.conversation.has_run_in_lane() => {
                    return self.conversation.give_up_take_over();
                }
                Some(Err(Refusal::Shed(cause))) => return self.shed(cause),
                Some(Err(Refusal::Failed(error))) => return self.conversation.close(Some(&error)),
                None => return,
            };
            if let Some(precedence) = precedence.take()
                && !Box::pin(self.take_precedence(precedence.take(self.attachment, &mut standby)))
                    .await
            {
                return;
            }
            if standby.is_evicted() {
                purpose = Purpose::Transaction;
                continue;
            }
            self.detour = Detour::default();
            self.lease(standby.begin());
            if purpose == Purpose::Prepare || self.contender.has_put_off_turns {
                self.conversation.mark_as_spare();
            }
            return;
        }
    }

    /// Refuses the write set unless the login turns out to stand.
    async fn check_login(&mut self, doubt: &Doubt) {
        let replicator = &self.attachment.replicator;
        let check = Box::pin(doubt.check(self.attachment, self.seat));
        if self.during(Need::Verdict, check).await.is_some_and(|stands| stands != Some(true)) {
            let standing = match replicator.standing() {
                Standing::Online => Standing::Lagging,
                other => other,
            };
            self.conversation.decided(Err(CommitError::Refused(standing)), now());
        }
    }

    /// Holds a displaced transaction back until its lock is free. Returns false if it no longer
    /// needs a backend.
    async fn outwait_lock(&mut self) -> bool {
        let lock = self.awaited_lock.take().filter(|_| self.conversation.is_retrying());
        let Some(lock) = lock else { return true };
        let free = Box::pin(self.seat.home.lock_waits.wait_until_free(lock));
        self.during(Need::Backend, free).await.is_some()
    }

    /// Awaits `work` while serving the sockets. Gives it up if it stops being what is needed.
    pub async fn during<F: Future + Unpin>(&mut self, need: Need, work: F) -> Option<F::Output> {
        self.is_at_rest = false;
        self.still_during(need, work).await
    }

    /// Like [`Self::during`], where that has just been awaited for the same need, and the conversation has
    /// nothing new to say or to do. A wakeup that is only for `work` leaves the conversation alone.
    pub async fn still_during<F: Future + Unpin>(
        &mut self,
        need: Need,
        mut work: F,
    ) -> Option<F::Output> {
        poll_fn(|cx| match Pin::new(&mut work).poll(cx) {
            Poll::Ready(output) => Poll::Ready(Some(output)),
            Poll::Pending if self.is_at_rest && !self.seat.mailbox.bell.take_has_rung() => {
                Poll::Pending
            }
            Poll::Pending => self.poll_until_not(need).map(|_| None),
        })
        .await
    }

    /// Moves bytes until none will move, or until the conversation needs something else.
    /// Whatever may change that rings the mailbox's bell.
    pub fn poll_until_not(&mut self, current: Need) -> Poll<Need> {
        prefetch::value(&*self.seat.mailbox);
        self.conversation.prefetch();
        let bell = &self.seat.mailbox.bell;
        let cx = &mut Context::from_waker(bell.waker());
        bell.take_has_rung();
        self.is_at_rest = false;
        let replicator = &self.attachment.replicator;
        let is_sent_away = replicator.is_replica() && !self.has_chosen_replica;
        let conditions = Conditions {
            now: now(),
            standing: match replicator.standing() {
                // A barrier that has begun decides for itself when to give up.
                Standing::Lagging if current == Need::Barrier => Standing::Online,
                standing => standing,
            },
            is_replica: replicator.is_replica(),
            readable: replicator.readable(),
            fresh: replicator.fresh(),
            drain: if is_sent_away { Drain::Closing } else { self.seat.home.shared.drain() },
            is_staying: !is_sent_away && self.seat.home.shared.is_staying(),
            slots_changed_at: replicator.slots_changed_at(),
        };
        if let Some(Reading { elapsed, work }) =
            self.meter.as_mut().map(|it| it.read(conditions.now))
        {
            self.conversation.charge(elapsed, work);
        }
        let mut progressed = self.read_backend(cx);
        self.read_client(cx);
        self.read_mailbox(conditions.now);
        self.heed_overtaking();
        self.probe_client(cx);
        let (mut rounds, rounds_max) = (0, self.begin_quantum());
        let need = loop {
            rounds += 1;
            let need = self.conversation.advance(&conditions);
            self.guard_hand_off();
            self.keep_slots();
            self.follow_visit();
            self.follow_lane_locks();
            if self.conversation.take_end_on_kept_backend() {
                self.count_losses();
                self.contender.ended(&self.attachment.hot);
            }
            self.listed.iter_mut().for_each(|it| it.follow(&self.conversation, conditions.now));
            if !self.wake_backend() {
                continue;
            }
            if self.stream.is_some() && !self.memory.resize(self.conversation.held_bytes()) {
                self.reading = false;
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
            let with_client = self.write_client(cx) | self.read_client(cx);
            let has_moved = with_backend | with_client | self.check_pin();
            if !(has_moved || self.check_idle_time(cx) || self.check_rerun_time(cx)) {
                break need;
            }
        };
        if rounds > rounds_max || self.conversation.quantum.is_exhausted() {
            self.seat.home.backlog.join(&self.seat.mailbox);
        }
        if let Some(lease) = &mut self.lease {
            lease.report(self.conversation.activity(), progressed, conditions.now);
        }
        self.count_losses();
        self.contender.poll_expiry(cx, self.conversation.is_retrying());
        self.is_at_rest = need == current;
        if need == current { Poll::Pending } else { Poll::Ready(need) }
    }

    /// Allows the conversation more work if it is due any. Returns how many rounds of moving bytes
    /// the task may make. A convoy's work is bounded already, and others are waiting for it.
    fn begin_quantum(&mut self) -> u32 {
        let backlogged = &self.seat.mailbox.backlogged;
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

    pub(super) fn has_backend(&self) -> bool {
        self.lease.is_some()
    }

    /// Keeps a fence and locks from the hand-off until the write set is decided or given up.
    fn guard_hand_off(&mut self) {
        if let Some(id) = self.conversation.take_fence() {
            self.fence = Some(self.attachment.replicator.fence(id));
        }
        if let Some(held) = self.conversation.take_locks() {
            self.locks = self.attachment.replicator.keep_locks(held);
            self.outlasting =
                self.lease.as_ref().map(|it| LocksOutlastLease::new(&it.socket.process.tenancy));
        }
        if let Some(xid) = self.conversation.take_xid() {
            self.rows = Some(self.attachment.replicator.keep_rows(xid));
        }
        if !self.conversation.holds_write_set() {
            (self.fence, self.locks, self.rows) = (None, None, None);
            self.outlasting = None;
        }
    }

    /// Passes a verdict on to the backend, if that waits for one. Returns false if the session had
    /// to be closed.
    fn wake_backend(&mut self) -> bool {
        let Some(wakeup) = self.conversation.take_wakeup() else { return true };
        let sent = UnixDatagram::unbound().and_then(|socket| {
            socket.set_nonblocking(true)?;
            socket.send_to(wakeup.sqlstate.as_bytes(), &*wakeup.socket)
        });
        let has_left = |kind| matches!(kind, ErrorKind::NotFound | ErrorKind::ConnectionRefused);
        let has_failed = sent.is_err_and(|error| wakeup.is_verdict || !has_left(error.kind()));
        if has_failed {
            self.conversation.terminate(&errors::backend_lost());
        }
        !has_failed
    }

    pub fn count_losses(&mut self) {
        if let Some(row) = self.conversation.take_contended() {
            self.contender.waited(&self.attachment.hot, row);
        }
        if let Some(row) = self.conversation.take_queued() {
            self.contender.starvation.waited(row);
        }
        if let Some(tables) = self.conversation.take_abandoned() {
            self.contender.escalation.abandoned(tables);
        }
        if let Some(rows) = self.conversation.take_batch_rows() {
            self.contender.escalation.wanted(rows);
        }
        while let Some(loss) = self.conversation.take_loss() {
            self.contender.lost(&self.attachment.hot, loss.cause);
            self.seat.home.stats().record_loss(loss);
        }
    }

    pub(super) fn purpose(&self) -> Purpose {
        let since = self.shed_at.unwrap_or(self.logged_in_at);
        if self.holdings.has_locks() {
            Purpose::Holder
        } else if self.conversation.has_run_in_lane() {
            Purpose::TakeOver
        } else if self.contender.goes_first() {
            Purpose::Turn
        } else if self.seat.home.pool.borrow().is_short(self.role)
            && self.conversation.can_use_spare()
        {
            Purpose::Prepare
        } else if self.seat.home.pool.borrow_mut().is_regular(self.role, since, now()) {
            Purpose::Regular
        } else {
            Purpose::Transaction
        }
    }

    /// Returns false if the transaction must go on all the same.
    pub(super) fn turn_away(&mut self, cause: Overload) -> bool {
        let is_refused = self.conversation.shed(cause, self.attachment.replicator.standing());
        if is_refused {
            self.seat.home.stats().record_refusal(cause);
        }
        is_refused
    }

    /// It has lost its place in the pool's queue.
    pub(super) fn shed(&mut self, cause: Overload) {
        self.turn_away(cause);
        self.detour = Detour::default();
        let now = now();
        self.shed_at = Some(now);
        if self.counted_at.is_none_or(|at| now - at >= HEAD_COUNT_PERIOD) {
            self.counted_at = Some(now);
            self.seat.home.pool.borrow_mut().count_shed_client(self.role, now);
        }
    }

    fn read_mailbox(&mut self, now: Duration) {
        let (mailbox, conversation) = (&self.seat.mailbox, &mut self.conversation);
        if self.attachment.ended.load(SeqCst) {
            conversation.terminate(&errors::shutting_down());
        }
        let Attachment { is_deaf, replicator, .. } = &**self.attachment;
        if is_deaf.load(SeqCst) && replicator.standing() != Standing::Online {
            conversation.close_if_listening();
        }
        let token = conversation.termination_token();
        if mailbox.presence.is_terminated(&self.attachment.terminations, token) {
            conversation.dismiss();
        }
        if let Some((seen_at, table)) = mailbox.preempt.take() {
            conversation.preempt(seen_at, table.as_deref(), now);
        }
        conversation.heed_lane_preemption();
        if mailbox.evict.take() {
            conversation.evict();
        }
        if let Some(lock) = mailbox.displace.take() {
            conversation.displace();
            self.awaited_lock = Some(lock);
        }
        let is_canceled = mailbox.cancel.take();
        if is_canceled {
            conversation.cancel();
        }
        if mailbox.linger.take() {
            conversation.linger();
            self.watch_for_overtaking(mailbox.backend_pid());
            self.meter = mailbox.backend_pid().and_then(|pid| Meter::start(pid, now));
            self.lease.iter_mut().for_each(|lease| lease.socket.roam());
        }
        if is_canceled {
            self.note_giving_up();
        }
    }

    fn give_back(&mut self) {
        (self.meter, self.overtaking) = (None, None);
        let (lease, backend) = (self.lease.take(), self.conversation.release());
        let lease = lease.expect("the conversation's backend came with a lease");
        match backend {
            Some(backend) => {
                self.doubt.inspect(|it| it.release(self.seat));
                lease.give_back(backend);
            }
            None => drop(lease),
        }
        if !self.conversation.has_handed_off() {
            self.count_losses();
            self.contender.ended(&self.attachment.hot);
        }
    }

    fn probe_client(&mut self, cx: &mut Context) {
        while let Some(next) = self.next_probe.as_mut().filter(|_| self.writing)
            && next.as_mut().poll(cx).is_ready()
        {
            next.set(sleep(PROBE_PERIOD));
            self.conversation.probe_client();
        }
        // Nobody is left who could cancel it, and it might close its table hours from now.
        if !self.writing && self.conversation.awaits_table() {
            let grace =
                self.grace.get_or_insert_with(|| Box::pin(sleep(super::job::GRACE_AFTER_GOODBYE)));
            if grace.as_mut().poll(cx).is_ready() {
                self.conversation.close(None);
            }
        } else {
            self.grace = None;
        }
    }

    /// Returns true if the session had to be closed.
    fn check_pin(&mut self) -> bool {
        let kept = self.lease.as_ref().filter(|_| self.conversation.is_pinned());
        let refused = kept.is_some_and(|lease| !lease.pin());
        if refused {
            self.conversation.terminate(&errors::too_many_pinned());
        }
        refused
    }

    /// Returns true if the session had to be closed.
    fn check_idle_time(&mut self, cx: &mut Context) -> bool {
        let idle = self.conversation.idle_timeout().filter(|_| self.stream.is_some());
        self.idle_timer.take_if(|timer| idle.is_none_or(|(spell, _)| spell != timer.0));
        let Some((spell, limit)) = idle else { return false };
        let timer = self.idle_timer.get_or_insert_with(|| (spell, Box::pin(sleep(limit))));
        let has_expired = timer.1.as_mut().poll(cx).is_ready();
        if has_expired {
            self.conversation.close_for_idleness();
        }
        has_expired
    }

    /// Returns true if the unit has run out of time.
    fn check_rerun_time(&mut self, cx: &mut Context) -> bool {
        let deadline = self.conversation.rerun_deadline();
        self.rerun_timer.take_if(|timer| deadline != Some(timer.0));
        let Some(deadline) = deadline else { return false };
        let start = || (deadline, Box::pin(sleep(deadline.saturating_sub(now()))));
        let has_expired = self.rerun_timer.get_or_insert_with(start).1.as_mut().poll(cx).is_ready();
        if has_expired {
            self.conversation.time_out();
        }
        has_expired
    }

    // Each of the four below returns whether anything happened.

    fn read_backend(&mut self, cx: &mut Context) -> bool {
        let Some(lease) = self.lease.as_mut().filter(|_| self.conversation.wants_backend_bytes())
        else {
            return false;
        };
        let mut scratch = self.seat.home.scratch.borrow_mut();
        self.conversation.pinning.is_allowed = lease.may_pin();
        match lease.socket.process.poll_read(cx, &mut scratch) {
            Poll::Ready(Ok(count)) => self.conversation.receive_from_backend(&scratch[..count]),
            Poll::Ready(Err(_)) => self.conversation.terminate(&errors::backend_lost()),
            Poll::Pending => return false,
        }
        if std::mem::take(&mut self.conversation.pinning.is_promised) {
            lease.pin();
        }
        if self.conversation.is_copying() {
            lease.socket.roam();
        }
        true
    }

    fn write_backend(&mut self, cx: &mut Context) -> bool {
        let Some(lease) = &mut self.lease else { return false };
        if self.conversation.take_interrupt() {
            lease.socket.interrupt();
        }
        let Some(outbox) = self.conversation.for_backend().filter(|it| !it.writable().is_empty())
        else {
            return false;
        };
        match lease.socket.poll_write(cx, outbox.writable()) {
            Poll::Ready(Ok(count)) => outbox.wrote(count),
            // The backend is gone. Reading will tell, and may find its last words first.
            Poll::Ready(Err(_)) => outbox.wrote(outbox.writable().len()),
            Poll::Pending => return false,
        }
        true
    }

    /// Whether the client has closed its side of the connection.
    pub(super) fn has_left(&self) -> bool {
        !self.reading
    }

    pub(super) fn socket(&self) -> Option<&tokio::net::TcpStream> {
        self.stream.as_ref().and_then(|it| it.socket())
    }

    /// How far all that its conversation has shown has got.
    pub(super) fn delivery(&mut self) -> Delivery {
        let is_written = self.conversation.for_client().writable().is_empty() && !self.unflushed;
        match self.socket() {
            _ if !self.writing => Delivery::Failed,
            _ if !is_written => Delivery::UnderWay,
            socket => socket.map_or(Delivery::Done, Delivery::on),
        }
    }

    fn read_client(&mut self, cx: &mut Context) -> bool {
        let wanted = self.reading && self.conversation.wants_client_bytes();
        let Some(stream) = self.stream.as_mut().filter(|_| wanted) else { return false };
        let mut scratch = self.seat.home.scratch.borrow_mut();
        let mut buffer = ReadBuf::new(&mut scratch);
        match Pin::new(stream).poll_read(cx, &mut buffer) {
            Poll::Ready(Ok(())) if !buffer.filled().is_empty() => {
                self.conversation.receive_from_client(buffer.filled());
            }
            Poll::Ready(Ok(())) => {
                (self.reading, self.next_probe) = (false, Some(Box::pin(sleep(Duration::ZERO))));
                self.note_giving_up();
                self.conversation.end_input();
                cx.waker().wake_by_ref();
            }
            Poll::Ready(Err(_)) => {
                self.reading = false;
                self.note_giving_up();
                self.hang_up();
            }
            Poll::Pending => return false,
        }
        true
    }

    fn write_client(&mut self, cx: &mut Context) -> bool {
        let Some(stream) = self.stream.as_mut().filter(|_| self.holdings.are_settled(cx)) else {
            return false;
        };
        let (outbox, mut stream) = (self.conversation.for_client(), Pin::new(stream));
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
            self.hang_up();
        }
        written > 0
    }

    async fn say_farewell(&mut self) -> std::io::Result<()> {
        let Some(stream) = &mut self.stream else { return Ok(()) };
        stream.write_all(self.conversation.for_client().writable()).await?;
        match self.conversation.has_ended_in_doubt() {
            true => farewell::await_delivery(stream).await,
            false => farewell::end_in_order(stream).await,
        }
    }
}
