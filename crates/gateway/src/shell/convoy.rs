//! The tasks that conduct convoys. Each waits for a turn, takes whoever is in line on any loop by
//! then, runs them on one backend and gets them one verdict.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use interlock_link::{RiderLocks, Session};
use interlock_replicator::{CommitError, KeptLocks, Place, Turn, Undecided, Writes};
use interlock_wire::startup::CancelKey;
use interlock_writeset::{Key, Verdict};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::client::Client;
use super::commit::commit_write_set;
use super::event_loop::{EventLoop, Seat};
use super::lease::{Committing, Lease, PoolRole, Standby};
use super::precedence::{Outcome, Precedence};
use super::turns::{claims_of, queue_for};
use super::{Attachment, now};
use crate::conversation::{
    BatchOutcome, BatchedTransaction, Breakdown, Conversation, Dealt, Need, deal,
};
use crate::hot::{
    Conductor, Fingerprint, Fingerprints, PLACE_PATIENCE, RUN_TIME_MAX, RunYield, TimedRun,
};
use crate::pool::{Purpose, RoleKey};
use crate::stats::Loss;
use crate::{Cause, Stage};

/// Runs in one turn. Each that breaks down sheds a rider, and those left wait for the next turn.
const RUNS_MAX: usize = 3;

/// What the riders of a convoy have in common.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Route {
    keys: Vec<Key>,
    role: RoleKey,
    settings: Vec<u8>,
    /// Of the first statement, so that one which keeps losing takes only its like with it.
    shape: Option<Fingerprint>,
}

pub struct Rider {
    seat: CancelKey,
    trip: BatchedTransaction,
    fingerprints: Fingerprints,
    arrival: oneshot::Sender<BatchOutcome>,
}

/// What a convoy has handed off.
struct HandedOff {
    write_set: Bytes,
    writes: Writes,
    began: std::time::Instant,
    _locks: Option<KeptLocks>,
    rows: Option<Undecided>,
}

#[derive(Clone)]
struct Convoy {
    home: Rc<EventLoop>,
    attachment: Arc<Attachment>,
    route: Route,
    role: PoolRole,
    session: Session,
}

impl Client<'_> {
    /// The convoy that the transaction with these fingerprints would join, to these rows.
    fn convoy(&self, fingerprints: &Fingerprints, keys: Vec<Key>, role: &PoolRole) -> Convoy {
        let session = self.conversation.session().clone();
        let (settings, shape) = (session.settings().to_vec(), fingerprints.iter().next());
        let route = Route { keys, role: role.key, settings, shape };
        let (home, attachment) = (self.seat.home.clone(), self.attachment.clone());
        Convoy { home, attachment, route, role: role.clone(), session }
    }

    pub(super) async fn ride(
        &mut self,
        trip: BatchedTransaction,
        fingerprints: Fingerprints,
        keys: Vec<Key>,
        role: &PoolRole,
    ) {
        let deadline = self.conversation.get_in_line(&keys);
        let (began, convoy) = (now(), self.convoy(&fingerprints, keys, role));
        let mut expiry = deadline.map(|it| Box::pin(sleep(it.saturating_sub(began))));
        let (lines, seat, route) =
            (&self.attachment.hot.lines, self.seat.cancel_key(), &convoy.route);
        let (arrival, mut arrived) = oneshot::channel();
        let conductor = lines.lock().join(route, Rider { seat, trip, fingerprints, arrival });
        convoy.send_for(conductor);
        let arrival = poll_fn(|cx| {
            if let Poll::Ready(arrival) = Pin::new(&mut arrived).poll(cx) {
                return Poll::Ready(Some(arrival));
            }
            let polled = self.poll_until_not(Need::Convoy).map(|_| None);
            // Once its convoy has left, only the verdict can say whether it was canceled in time.
            let is_overdue = expiry.as_mut().is_some_and(|it| it.as_mut().poll(cx).is_ready());
            let leaves = (is_overdue || self.conversation.is_ride_canceled())
                && lines.lock().leave(route, |rider| rider.seat == seat).is_some();
            if leaves { Poll::Ready(Some(Ok(BatchOutcome::Alone))) } else { polled }
        });
        if let Some(arrival) = arrival.await {
            self.conversation.leave_convoy(arrival.unwrap_or(BatchOutcome::Unknown));
        }
        self.seat.home.record(Stage::Convoy, now() - began);
    }
}

impl Convoy {
    fn send_for(&self, conductor: Conductor) {
        if conductor == Conductor::Needed {
            tokio::task::spawn_local(self.clone().conduct());
        }
    }

    async fn conduct(self) {
        let seat = Seat::take(self.home.clone()).await;
        // Out of service there are no turns, and the convoy finds that out like any transaction.
        let mut turn = queue_for(&self.attachment, &self.route.keys).await.ok();
        let mut ready = self.get_ready(&seat, &mut turn).await;
        let hot = &self.attachment.hot;
        let riders_max = self.route.shape.and_then(|shape| hot.with(|heat| heat.riders_max(shape)));
        let (mut riders, next) = hot.lines.lock().depart(&self.route, riders_max);
        self.send_for(next);
        let mut locks = if self.session.optimistic { RiderLocks::Never } else { RiderLocks::Owed };
        // Their shape has been barred while they waited.
        if riders.first().is_some_and(|it| hot.with(|heat| heat.is_barred(&it.fingerprints, now())))
        {
            return dismiss(riders, || BatchOutcome::Alone);
        }
        for run in 0..RUNS_MAX {
            if run > 0 && !riders.is_empty() {
                ready = self.get_ready(&seat, &mut turn).await;
            }
            riders.retain(|rider| !rider.arrival.is_closed());
            let Some((standby, _place)) = ready.take().filter(|_| !riders.is_empty()) else {
                return dismiss(riders, || BatchOutcome::Alone);
            };
            let trips: Vec<_> = riders.iter().map(|rider| &rider.trip).collect();
            let began = now();
            let ran = self.run(&seat, &trips, locks, standby).await;
            self.note_time(TimedRun { riders: trips.len(), took: now() - began }, ran.is_ok());
            let breakdown = match ran {
                Ok((handed_off, Dealt { arrivals, percent_full })) => {
                    self.note_size(riders.len(), percent_full);
                    return self.commit(handed_off, turn, riders, arrivals).await;
                }
                Err(Breakdown::Full(0)) => {
                    self.note(&riders, RunYield::Oversized);
                    let _ = riders.remove(0).arrival.send(BatchOutcome::Alone);
                    continue;
                }
                // That is nobody's fault. To run them alone would lengthen the line, and so fill the next.
                Err(Breakdown::Full(at)) => {
                    self.note_size(at, 100);
                    self.put_back(riders.split_off(at));
                    continue;
                }
                Err(breakdown) => breakdown,
            };
            // The next to lead would wait for the same holder, while no timeout of the others counts.
            let has_stalled = locks != RiderLocks::Never
                && breakdown == Breakdown::Rider(0, BatchOutcome::Alone)
                && now() - began > hot.turn_time_max();
            self.note(&riders, if has_stalled { RunYield::Stalled } else { RunYield::Wasted });
            match breakdown {
                // An owed lock was refused, most likely. The next run finds out whose it is.
                Breakdown::Whole if locks == RiderLocks::Owed => locks = RiderLocks::First,
                Breakdown::Rider(at, arrival) if !has_stalled => {
                    let culprit = riders.remove(at);
                    if arrival == BatchOutcome::Unfit {
                        hot.with(|heat| heat.cannot_ride(&culprit.fingerprints, now()));
                    }
                    let _ = culprit.arrival.send(arrival);
                    // Those before it are known to get through.
                    if at > 0 {
                        self.put_back(riders.split_off(at));
                    }
                }
                _ => return dismiss(riders, || BatchOutcome::Alone),
            }
        }
        self.put_back(riders);
    }

    fn note(&self, riders: &[Rider], run: RunYield) {
        if let Some(first) = riders.first() {
            self.attachment.hot.with(|heat| heat.note_run(&first.fingerprints, run, now()));
        }
    }

    fn note_size(&self, riders: usize, percent_full: usize) {
        if let Some(shape) = self.route.shape {
            self.attachment.hot.with(|heat| heat.fit_convoys_to_size(shape, riders, percent_full));
        }
    }

    fn note_time(&self, run: TimedRun, is_complete: bool) {
        let Some(shape) = self.route.shape else { return };
        self.attachment.hot.with(|heat| {
            // One that broke down early says nothing of the time that all would have taken.
            if is_complete || run.took >= heat.pace.stretch(RUN_TIME_MAX) {
                heat.fit_convoys(shape, run);
            }
            // In the other modes they would take turns, which is no less serial.
            if is_complete && self.session.locking {
                heat.weigh_serial_run(shape, run, now());
            }
        });
    }

    /// Takes a backend, and then a place at those of its rows that others lock without a turn. Fails if
    /// there is no backend, or a holder is idle.
    async fn get_ready(
        &self,
        seat: &Seat,
        turn: &mut Option<Turn>,
    ) -> Option<(Standby, Option<Place>)> {
        let hot = &self.attachment.hot;
        let mut taking = pin!(Lease::take(seat, &self.role, Purpose::Turn));
        let leased = match timeout(hot.turn_time_max(), &mut taking).await {
            Ok(leased) => leased,
            Err(_) => {
                *turn = None;
                taking.await
            }
        };
        let mut standby = Standby::new(leased.ok()?);
        let rows = hot.with(|heat| heat.locked_among(&self.route.keys, now()));
        if rows.is_empty() {
            return Some((standby, None));
        }
        let patience = hot.pace().stretch(PLACE_PATIENCE);
        match (Precedence::Place { rows, patience }).take(&self.attachment, &mut standby).await {
            Outcome::Place(place, _) => Some((standby, Some(place))),
            Outcome::Missed | Outcome::Evicted => None,
            _ => Some((standby, None)),
        }
    }

    fn put_back(&self, riders: Vec<Rider>) {
        let conductor = self.attachment.hot.lines.lock().put_back(&self.route, riders);
        self.send_for(conductor);
    }

    /// Returns the write set, unless nobody wrote anything, and what the riders get on a commit.
    async fn run(
        &self,
        seat: &Seat,
        trips: &[&BatchedTransaction],
        locks: RiderLocks,
        standby: Standby,
    ) -> Result<(Option<HandedOff>, Dealt), Breakdown> {
        let conversation = Conversation::convoy(&self.session, trips, locks, rand::random());
        let mut client = Client::new(seat, &self.attachment, self.role.id, None, conversation);
        client.lease(standby.begin());

        let time_max = self.attachment.hot.pace().stretch(RUN_TIME_MAX);
        let (mut expiry, mut is_cut_off) = (pin!(sleep(time_max)), false);
        let need = poll_fn(|cx| {
            let polled = client.poll_until_not(Need::Nothing);
            let mut is_stuck =
                || client.conversation.is_output_full() || expiry.as_mut().poll(cx).is_ready();
            if polled.is_ready() || is_cut_off || !is_stuck() {
                return polled;
            }
            is_cut_off = true;
            client.conversation.close(None);
            cx.waker().wake_by_ref();
            Poll::Pending
        })
        .await;
        client.count_losses();
        let has_said_too_much = is_cut_off && client.conversation.is_output_full();
        let explain = |breakdown: Breakdown| match has_said_too_much {
            true => breakdown.with_full_output(trips.len()),
            false => breakdown,
        };
        let dealt = deal(client.conversation.for_client().writable(), trips).map_err(explain)?;
        match need {
            Need::Verdict => {
                let (write_set, writes) =
                    (client.conversation.write_set(), client.conversation.writes());
                Ok((
                    Some(HandedOff {
                        write_set,
                        writes,
                        began: client.began(),
                        _locks: client.locks,
                        rows: client.rows,
                    }),
                    dealt,
                ))
            }
            Need::Close if !is_cut_off => Ok((None, dealt)),
            _ => Err(explain(Breakdown::Whole)),
        }
    }

    async fn commit(
        &self,
        handed_off: Option<HandedOff>,
        turn: Option<Turn>,
        riders: Vec<Rider>,
        arrivals: Vec<BatchOutcome>,
    ) {
        let hot = &self.attachment.hot;
        let claims = handed_off.as_ref().map(|it| claims_of(&it.write_set)).unwrap_or_default();
        let fingerprints: Vec<_> = riders.iter().map(|rider| &rider.fingerprints).collect();
        hot.with(|heat| heat.learn(&fingerprints, &claims, now()));
        // Nothing would certify what its followers have read without their barriers.
        if handed_off.is_none() && !self.session.optimistic {
            self.note(&riders, RunYield::Wasted);
            return dismiss(riders, || BatchOutcome::Alone);
        }
        if let Some(HandedOff { write_set, writes, began, _locks, rows }) = handed_off {
            let _committing = Committing::begin(&self.home, self.role.id);
            let cause = match commit_write_set(
                &self.attachment,
                write_set,
                writes,
                began,
                turn,
                rows,
            )
            .await
            {
                Ok(Verdict::Commit) => None,
                Ok(Verdict::Fenced { .. } | Verdict::Reserved { .. }) => Some(Cause::Fenced),
                Ok(Verdict::Yielded { key, .. }) => {
                    hot.with(|heat| heat.lost_to_holder(key, now()));
                    Some(Cause::Yielded)
                }
                // Its first rider may have waited for a holder of the hot row, which a place would spare the next.
                Ok(Verdict::Conflict { .. }) if !self.session.optimistic => {
                    let keys = &self.route.keys;
                    hot.with(|heat| keys.iter().for_each(|&it| heat.lost_to_holder(it, now())));
                    Some(Cause::Conflict)
                }
                Ok(_) => Some(Cause::Conflict),
                Err(CommitError::Unknown) => return dismiss(riders, || BatchOutcome::Unknown),
                Err(_) => return dismiss(riders, || BatchOutcome::Alone),
            };
            self.note(
                &riders,
                cause.map_or(RunYield::Committed(riders.len()), |_| RunYield::Wasted),
            );
            let mut stats = self.home.stats();
            if let Some(cause) = cause {
                riders
                    .iter()
                    .for_each(|_| stats.record_loss(Loss { cause, table: None, retried: true }));
                return dismiss(riders, || BatchOutcome::Lost);
            }
            stats.commits += riders.len() as u64;
            stats.convoys += 1;
            stats.convoyed += riders.len() as u64;
        }
        for (rider, arrival) in riders.into_iter().zip(arrivals) {
            let _ = rider.arrival.send(arrival);
        }
    }
}

fn dismiss(riders: Vec<Rider>, arrival: impl Fn() -> BatchOutcome) {
    riders.into_iter().for_each(|rider| drop(rider.arrival.send(arrival())));
}
