//! Flow control: members tell each other how far they are, and each decides for itself whether to
//! serve and how fast to answer its writers. Nothing here bears on a verdict.

mod lag;
mod monitor;
mod pace;
mod quorum_rtt;
#[cfg(test)]
mod simulation;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use interlock_writeset::{MemberId, codec};
pub use monitor::{ServiceMonitor, ServiceState};

use self::monitor::Observation;
use self::pace::WriterPace;
use self::quorum_rtt::{PING_PERIOD, QuorumRtt, RttProbe};
use crate::state::{ReplicatorState, has_leader};
use crate::{Failure, jobs, voiding};

/// The peer channels that gossip and probes travel on.
pub const GOSSIP_CHANNEL: u8 = 1;
const PROBE_CHANNEL: u8 = 2;
/// The peer channel for the gateways' reports of their load.
pub const LOAD_CHANNEL: u8 = 9;

/// A member that lags or is stuck gives its waiting writers this long before it says their outcome is unknown.
const LAGGING_PATIENCE: Duration = Duration::from_secs(5);

/// How often a lagging leader tries to transfer leadership.
const LEADERSHIP_TRANSFER_PAUSE: Duration = Duration::from_secs(2);

/// The task that gossips, and sets this member's service state and its writers' pace at each tick.
pub async fn control(shared: Arc<ReplicatorState>) -> Result<(), Failure> {
    let mut status = shared.peer.status();
    let mut applied = shared.applied.subscribe();
    let mut control = FlowControl::new(shared.clone());
    // Nobody is served before the log knows that this member has started. See `voiding`.
    let pass_barrier = || async {
        let _ = shared.voiding.has_started.subscribe().wait_for(|&it| it).await;
        shared.barrier().await;
    };
    let mut barrier = pin!(pass_barrier());
    let mut barrier_began = Some(shared.now());
    loop {
        shared.hear_gossip();
        let position = applied.borrow().position;
        let peer = status.borrow_and_update().clone();
        shared.has_leader.store(has_leader(&peer), Relaxed);
        let seen = Observation {
            has_waited_for_lock: shared.locks.has_waited.swap(false, Relaxed),
            unanswered_for: shared.locks.asked_at.lock().map(|at| at.elapsed()).unwrap_or_default(),
            applied: position,
            voters: peer.voters.len(),
            has_quorum: peer.has_quorum,
            suspect: peer.suspect,
            stuck: shared.voiding.is_stuck(shared.now()),
        };
        let leads = peer.leader == Some(shared.config.member);
        control.tick(seen, leads);
        if leads {
            voiding::log_departures(&shared, &peer);
        }
        jobs::coordinate(&shared);

        let (pause, busy, wants_barrier) = {
            let monitor = shared.monitor.lock();
            (monitor.tick_period(), monitor.is_busy(), monitor.wants_barrier())
        };
        // Without a quorum a barrier confirms nothing, yet it may pass at once, again and again.
        if wants_barrier && barrier_began.is_none() && peer.has_quorum {
            barrier_began = Some(shared.now());
            barrier.set(pass_barrier());
        }
        let burst = applied.wait_for(|now| now.position.since(position) > pace::WINDOW_MIN / 4);
        tokio::select! {
            () = tokio::time::sleep(pause) => {}
            Ok(()) = status.changed() => {}
            _ = burst, if !busy => {}
            () = &mut barrier, if barrier_began.is_some() => {
                shared.monitor.lock().confirm(barrier_began.take().unwrap_or_default());
            }
        }
    }
}

/// The task that measures round trips, and transfers leadership away from a slow link. It is apart
/// from [`control`] because a probe must be answered at once, and gossip need not be.
pub async fn watch_quorum_rtt(shared: Arc<ReplicatorState>) -> Result<(), Failure> {
    let mut probes = shared.peer.listen(PROBE_CHANNEL);
    let status = shared.peer.status();
    let mut quorum_rtt = QuorumRtt::default();
    let send =
        |to, probe: RttProbe| shared.peer.tell(to, PROBE_CHANNEL, codec::encode(&probe).into());
    // An idle leader is not woken, and neither is a follower.
    let next_ping = || async {
        let _ = shared.peer.status().wait_for(|it| it.leader == Some(shared.config.member)).await;
        let _ = shared.applied.subscribe().changed().await;
        tokio::time::sleep(PING_PERIOD).await;
    };
    let mut ping_is_due = pin!(next_ping());
    loop {
        tokio::select! {
            Some((from, bytes)) = probes.recv() => {
                let Ok(probe) = codec::decode(&bytes) else { continue };
                if matches!(probe, RttProbe::YouAreFar) {
                    shared.monitor.lock().hear_far(shared.now());
                }
                let replies = quorum_rtt.hear(shared.now(), &status.borrow().voters, from, probe);
                replies.into_iter().for_each(|(to, probe)| send(to, probe));
            }
            () = &mut ping_is_due => {
                ping_is_due.set(next_ping());
                if status.borrow().leader != Some(shared.config.member) {
                    continue;
                }
                let (ping, successor) = quorum_rtt.lead(shared.now(), &status.borrow().voters);
                send(None, ping);
                for member in quorum_rtt.far(shared.now(), &status.borrow().voters) {
                    send(Some(member), RttProbe::YouAreFar);
                }
                if let Some(successor) = successor {
                    tracing::info!(to = successor.0, "transferring leadership to a member that reaches a majority sooner");
                    transfer_leadership(&shared, Some(successor));
                }
            }
        }
    }
}

fn transfer_leadership(shared: &Arc<ReplicatorState>, to: Option<MemberId>) {
    let peer = shared.peer.clone();
    shared.spawn(async move {
        // Tried again while this member still leads.
        let _ = peer.transfer_leadership(to).await;
        Ok(())
    });
}

struct FlowControl {
    shared: Arc<ReplicatorState>,
    pace: WriterPace,
    transferred_at: Option<Duration>,
}

impl FlowControl {
    fn new(shared: Arc<ReplicatorState>) -> Self {
        Self { shared, pace: WriterPace::default(), transferred_at: None }
    }

    fn tick(&mut self, seen: Observation, leads: bool) {
        let shared = self.shared.clone();
        let mut monitor = shared.monitor.lock();
        // Read under the lock, since other threads take in gossip too.
        let now = shared.now();
        if let Some(reason) = monitor.tick(now, seen) {
            let state = monitor.service_state();
            tracing::info!(%state, "now {state}: {reason}");
        }
        let service_state = monitor.service_state();
        shared.keep_fresh_until(monitor.fresh_until());
        let mut gossip = monitor.gossip();
        gossip.for_jobs = shared.pacing.tick(&shared, monitor.feedback_for_jobs());
        shared.peer.tell(None, GOSSIP_CHANNEL, codec::encode(&gossip).into());

        let limit = self.pace.limit(now, monitor.majority());
        shared.pace.send_if_modified(|old| std::mem::replace(old, limit) != limit);

        shared.set_service_state(service_state);

        let lagging = service_state == ServiceState::Lagging;
        let is_behind = lagging || service_state == ServiceState::Stuck;
        if service_state == ServiceState::Minority
            || is_behind && now - monitor.state_since() > LAGGING_PATIENCE
        {
            shared.abandon_in_flight();
        }
        if lagging
            && leads
            && self.transferred_at.is_none_or(|at| now - at > LEADERSHIP_TRANSFER_PAUSE)
        {
            self.transferred_at = Some(now);
            transfer_leadership(&shared, monitor.fittest());
        }
    }
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::binary::<monitor::Gossip>("gossip");
        interlock_golden::binary::<RttProbe>("round-trip-probe");
    }
}
