//! A loop's lanes, each with a task that moves its bytes. That task runs after the clients that woke
//! it, so their statements leave in one write.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use interlock_link::lane::Duty;
use interlock_link::{Adoption, Session, WriteLocks};
use tokio::sync::oneshot;

use super::backend_socket::BackendSocket;
use super::client::Client;
use super::event_loop::EventLoop;
use super::lease::PoolRole;
use super::now;
use crate::conversation::Need;
use crate::lane::{Answer, Multiplexer};
use crate::pool::RoleKey;

/// Lanes of one loop. Clients with yet other roles or settings use ordinary backends.
const LANES_MAX: usize = 2;

/// How often a lane's unused snapshots are released.
const RELEASE_PERIOD: Duration = Duration::from_millis(20);

/// A lane that no transaction has entered for this long is closed.
const IDLE_TIME_MAX: Duration = Duration::from_secs(5);

/// How long a lane that has ended keeps another from taking its place.
const REOPEN_PAUSE: Duration = Duration::from_secs(1);

pub struct Lane {
    role: RoleKey,
    /// That of its first client. Others need only its settings, since no statement here reads `currval`.
    session: Session,
    /// There is one while the backend serves.
    multiplexer: RefCell<Option<Multiplexer<oneshot::Sender<Answer>>>>,
    task: Cell<Option<Waker>>,
    entered_at: Cell<Duration>,
}

impl Lane {
    /// The lane for this role and this session's settings, if it is open. Starts one if there is room.
    fn find(home: &Rc<EventLoop>, role: &PoolRole, session: &Session) -> Option<Rc<Self>> {
        let mut lanes = home.lanes.borrow_mut();
        if let Some(lane) = lanes
            .iter()
            .find(|it| it.role == role.key && it.session.settings() == session.settings())
        {
            lane.entered_at.set(now());
            return lane.multiplexer.borrow().is_some().then(|| lane.clone());
        }
        if lanes.len() < LANES_MAX {
            let lane = Rc::new(Self {
                role: role.key,
                session: session.clone(),
                multiplexer: RefCell::default(),
                task: Cell::default(),
                entered_at: Cell::new(now()),
            });
            lanes.push(lane.clone());
            tokio::task::spawn_local(lane.run(home.clone(), role.clone()));
        }
        None
    }

    async fn run(self: Rc<Self>, home: Rc<EventLoop>, role: PoolRole) {
        if let Ok(mut socket) = BackendSocket::connect(&home).await {
            if let Ok(mut backend) = socket.log_in(&home, &role.name, role.oid).await {
                let mut multiplexer = Multiplexer::new();
                let (state, lane) = (Some(&*self.session.state), Some(Duty::Serve));
                let adoption = Adoption { write_locks: WriteLocks::ByMode, state, lane };
                backend.put_adoption(&mut multiplexer.outgoing, adoption);
                self.multiplexer.replace(Some(multiplexer));
                self.serve(&home, &mut socket).await;
                self.multiplexer.take();
            }
            socket.process.end().await;
        }
        tokio::time::sleep(REOPEN_PAUSE).await;
        home.lanes.borrow_mut().retain(|it| !Rc::ptr_eq(it, &self));
    }

    /// Returns when the backend has failed, or is no longer wanted.
    async fn serve(self: &Rc<Self>, home: &EventLoop, socket: &mut BackendSocket) {
        let mut ticks = tokio::time::interval(RELEASE_PERIOD);
        // The loop's list and this task have a reference each, and the others are transactions'.
        while Rc::strong_count(self) > 2 || now() - self.entered_at.get() < IDLE_TIME_MAX {
            tokio::select! {
                _ = poll_fn(|cx| self.poll_failure(home, socket, cx)) => return,
                _ = ticks.tick() => {}
            }
            self.multiplexer.borrow_mut().iter_mut().for_each(Multiplexer::release_snapshots);
        }
    }

    /// Moves bytes both ways, and is ready only with an error.
    fn poll_failure(
        &self,
        home: &EventLoop,
        socket: &mut BackendSocket,
        cx: &mut Context,
    ) -> Poll<io::Result<()>> {
        let mut multiplexer = self.multiplexer.borrow_mut();
        let multiplexer = multiplexer.as_mut().expect("the backend serves");
        let mut scratch = home.scratch.borrow_mut();
        self.task.set(Some(cx.waker().clone()));
        while !multiplexer.outgoing.is_empty()
            && let Poll::Ready(count) = socket.poll_write(cx, &multiplexer.outgoing)?
        {
            multiplexer.outgoing.drain(..count);
        }
        while let Poll::Ready(count) = socket.process.poll_read(cx, &mut scratch)? {
            multiplexer
                .receive(&scratch[..count], |waiter, answer| drop(waiter.send(answer)))
                .map_err(|_| io::ErrorKind::InvalidData)?;
        }
        Poll::Pending
    }
}

impl Client<'_> {
    /// Begins the transaction that needs a backend in a lane instead. Returns whether it could.
    pub(super) fn enter_lane(&mut self, role: &PoolRole) -> bool {
        let home = &self.seat.home;
        if !home.shared.config.shared_lane || !self.conversation.fits_lane() {
            return false;
        }
        self.lane = Lane::find(home, role, self.conversation.session());
        self.lane.iter().for_each(|_| self.conversation.enter_lane());
        self.lane.is_some()
    }

    pub(super) async fn ask_lane(&mut self) {
        let (waiter, answer) = oneshot::channel();
        let lane = self.lane.as_ref().expect("a transaction keeps the lane that it entered");
        let (ticket, question) = self.conversation.lane_question();
        match &mut *lane.multiplexer.borrow_mut() {
            Some(multiplexer) => multiplexer.ask(question, waiter),
            None => drop(waiter),
        }
        lane.task.take().into_iter().for_each(Waker::wake);
        if let Some(answer) = self.during(Need::Lane, answer).await
            && let Some(outcome) = self.conversation.lane_answered(ticket, answer.ok())
        {
            self.seat.home.stats().record_lane(outcome);
        }
    }
}
