//! One lane's task: leases a backend like any client, moves its bytes, and ends it when it is not wanted.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::time::sleep;

use super::{Lane, TimedOut, Waiter};
use crate::lane::Multiplexer;
use crate::pool::{Activity, Purpose};
use crate::shell::backend_socket::BackendSocket;
use crate::shell::event_loop::{EventLoop, Seat};
use crate::shell::lease::Lease;
use crate::shell::now;

/// How often a lane is looked over while it is in use, and otherwise.
const BUSY_TICK: Duration = Duration::from_millis(20);
const QUIET_TICK: Duration = Duration::from_millis(250);

/// A statement that has waited this long for the lane falls back.
const PATIENCE: Duration = Duration::from_millis(100);

/// The same while the lane's backend starts.
const START_PATIENCE: Duration = Duration::from_secs(2);

/// How long a lane that has ended keeps another from taking its place.
const REOPEN_PAUSE: Duration = Duration::from_secs(1);

pub async fn run(lane: Rc<Lane>, home: Rc<EventLoop>) {
    let seat = Seat::take(home.clone()).await;
    let leased = tokio::select! {
        biased;
        leased = Lease::take(&seat, &lane.role, Purpose::Lane) => leased,
        never = lane.watch_start(&home) => match never {},
    };
    if let Ok((mut lease, _)) = leased {
        lease.keep_for_lane();
        if let Err(error) = lane.serve(&seat, &mut lease).await {
            tracing::debug!("a lane has ended: {error}");
        }
    }
    lane.multiplexer.take();
    sleep(REOPEN_PAUSE).await;
    home.lanes.all.borrow_mut().retain(|it| !Rc::ptr_eq(it, &lane));
}

impl Lane {
    /// Clients wait for the lane's backend to start, but not for room in the pool. They would stand in no
    /// queue, where they could be counted and shed.
    async fn watch_start(&self, home: &EventLoop) -> Infallible {
        let deadline = now() + START_PATIENCE;
        loop {
            sleep(PATIENCE).await;
            if now() >= deadline || home.pool.borrow().lacks_room_for_lane(self.role.id) {
                self.multiplexer
                    .borrow_mut()
                    .iter_mut()
                    .for_each(|it| self.dismiss_overdue(it, now()));
            }
        }
    }

    fn dismiss_overdue(&self, multiplexer: &mut Multiplexer<Waiter>, now: Duration) {
        let timeout = Duration::from_millis(self.session.statement_timeout_ms.into());
        for (Waiter { client, since }, may_draw) in multiplexer.waiters() {
            let waited = now.saturating_sub(*since);
            if client.is_some() && waited >= PATIENCE {
                self.is_stalled.set(true);
                client.take_if(|_| !may_draw);
            }
            let is_timed_out = may_draw && !timeout.is_zero() && waited >= timeout;
            if let Some(client) = client.take_if(|_| is_timed_out) {
                let _ = client.send(Err(TimedOut));
            }
        }
    }

    /// Returns when the backend has failed, or is no longer wanted.
    async fn serve(&self, seat: &Seat, lease: &mut Lease) -> io::Result<()> {
        let (mut tick, mut looked_at, mut is_quiet) = (pin!(sleep(BUSY_TICK)), now(), false);
        let pid = lease.socket.process.pid.get().expect("a leased backend has started");
        let mut scheduling = seat.home.lanes.busy.scheduling_of(pid);
        poll_fn(|cx| {
            loop {
                if seat.mailbox.evict.get() {
                    return Poll::Ready(Ok(()));
                }
                self.move_bytes(seat, &mut lease.socket, cx)?;
                let was_used = self.used_at.get() >= looked_at;
                if was_used && std::mem::take(&mut is_quiet) {
                    lease.report(Activity::Pinned, false, now());
                    tick.set(sleep(BUSY_TICK));
                }
                std::task::ready!(tick.as_mut().poll(cx));
                (looked_at, is_quiet) = (now(), !was_used);
                if !self.look_over(&seat.home, looked_at) {
                    return Poll::Ready(Ok(()));
                }
                let is_silent = is_quiet && self.leaving.get() == 0;
                let activity = if is_silent { Activity::SilentLane } else { Activity::Pinned };
                lease.report(activity, false, looked_at);
                lease.socket.follow(&seat.home.pinning.borrow());
                scheduling.set_batched(!is_quiet && lease.socket.is_at_home());
                tick.set(sleep(if is_quiet { QUIET_TICK } else { BUSY_TICK }));
            }
        })
        .await
    }

    fn move_bytes(
        &self,
        seat: &Seat,
        socket: &mut BackendSocket,
        cx: &mut Context,
    ) -> io::Result<()> {
        let mut multiplexer = self.multiplexer.borrow_mut();
        let multiplexer = multiplexer.as_mut().expect("the backend serves");
        let mut scratch = seat.home.scratch.borrow_mut();
        while let Poll::Ready(count) = socket.process.poll_read(cx, &mut scratch)? {
            if self.is_stalled.take() {
                self.used_at.set(now());
                seat.home.pool.borrow_mut().note_lane_is_back(self.role.id);
                seat.home.admit(now());
            }
            let deliver = |it: Waiter, answer| drop(it.client.map(|it| it.send(Ok(answer))));
            if multiplexer.receive(&scratch[..count], deliver).map_err(io::Error::other)? {
                seat.home.rouse();
            }
        }
        if seat.mailbox.preempt.take().is_some() {
            multiplexer.find_blockers();
        }
        multiplexer.prepare_write(cx.waker());
        while !multiplexer.outgoing.is_empty()
            && let Poll::Ready(count) = socket.poll_write(cx, &multiplexer.outgoing)?
        {
            multiplexer.outgoing.drain(..count);
        }
        Ok(())
    }

    /// Lets go of clients that have waited too long, and of unused snapshots. Returns whether the lane is still wanted.
    fn look_over(&self, home: &EventLoop, now: Duration) -> bool {
        let mut multiplexer = self.multiplexer.borrow_mut();
        let multiplexer = multiplexer.as_mut().expect("the backend serves");
        self.dismiss_overdue(multiplexer, now);
        multiplexer.release_snapshots();
        multiplexer.is_in_use()
            || !self.is_retired.get() && home.pool.borrow().keeps_lane(self.unused_for(now), now)
    }
}
