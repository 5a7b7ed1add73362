//! Flow control: members tell each other how far they are, and each decides for itself whether to
//! serve and how fast to answer its writers. Nothing here bears on a verdict.

mod fences;
mod monitor;
mod pace;
mod reach;
#[cfg(test)]
mod simulation;
mod trail;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use interlock_writeset::{MemberId, codec};
pub use monitor::{Monitor, Standing};

use self::fences::FenceWatch;
use self::monitor::Observation;
use self::pace::Pace;
use self::reach::{PING_PERIOD, Probe, Reach};
use crate::command::Command;
use crate::shared::{Shared, has_leader};
use crate::{Failure, jobs, voiding};

/// The peer channels that gossip and probes travel on.
pub const GOSSIP_CHANNEL: u8 = 1;
const PROBE_CHANNEL: u8 = 2;
pub const LOAD_CHANNEL: u8 = 9;

/// A member that lags or is stuck gives its waiting writers this long before it says their outcome is unknown.
const LAGGING_PATIENCE: Duration = Duration::from_secs(5);

/// How often a lagging leader tries to hand over.
const HAND_OVER_PAUSE: Duration = Duration::from_secs(2);

pub async fn control(shared: Arc<Shared>) -> Result<(), Failure> {
    let mut status = shared.peer.status();
    let mut applied = shared.applied.subscribe();
    let mut control = Control::new(shared.clone());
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

/// Apart from `control`, because a probe must be answered at once and gossip need not be.
pub async fn watch_reach(shared: Arc<Shared>) -> Result<(), Failure> {
    let mut probes = shared.peer.listen(PROBE_CHANNEL);
    let status = shared.peer.status();
    let mut reach = Reach::default();
    let send = |to, probe: Probe| shared.peer.tell(to, PROBE_CHANNEL, codec::encode(&probe).into());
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
                if matches!(probe, Probe::YouAreFar) {
                    shared.monitor.lock().hear_far(shared.now());
                }
                let replies = reach.hear(shared.now(), &status.borrow().voters, from, probe);
                replies.into_iter().for_each(|(to, probe)| send(to, probe));
            }
            () = &mut ping_is_due => {
                ping_is_due.set(next_ping());
                if status.borrow().leader != Some(shared.config.member) {
                    continue;
                }
                let (ping, successor) = reach.lead(shared.now(), &status.borrow().voters);
                send(None, ping);
                for member in reach.far(shared.now(), &status.borrow().voters) {
                    send(Some(member), Probe::YouAreFar);
                }
                if let Some(successor) = successor {
                    tracing::info!("handing over: member {successor} reaches a majority sooner");
                    hand_over(&shared, Some(successor));
                }
            }
        }
    }
}

fn hand_over(shared: &Arc<Shared>, to: Option<MemberId>) {
    let peer = shared.peer.clone();
    shared.spawn(async move {
        // Tried again while this member still leads.
        let _ = peer.hand_over(to).await;
        Ok(())
    });
}

struct Control {
    shared: Arc<Shared>,
    pace: Pace,
    fences: FenceWatch,
    handed_over_at: Option<Duration>,
}

impl Control {
    fn new(shared: Arc<Shared>) -> Self {
        let fences = FenceWatch::new(shared.config.fence_age_max);
        Self { shared, pace: Pace::default(), fences, handed_over_at: None }
    }

    fn tick(&mut self, seen: Observation, leads: bool) {
        let shared = self.shared.clone();
        let mut monitor = shared.monitor.lock();
        // Read under the lock, since other threads take in gossip too.
        let now = shared.now();
        let before = monitor.standing();
        if let Some(reason) = monitor.tick(now, seen) {
            tracing::info!("now {}: {reason}", monitor.standing());
        }
        let standing = monitor.standing();
        shared.keep_fresh_until(monitor.fresh_until());
        let mut gossip = monitor.gossip();
        gossip.for_jobs = shared.pacing.tick(&shared, monitor.feedback_for_jobs());
        shared.peer.tell(None, GOSSIP_CHANNEL, codec::encode(&gossip).into());

        let limit = self.pace.limit(now, monitor.majority());
        shared.pace.send_if_modified(|old| std::mem::replace(old, limit) != limit);

        if standing == Standing::Online {
            // Before it first serves, any fence in this member's name is from an earlier life.
            let gone = |holder| match holder == shared.config.member {
                true => before == Standing::Recovering,
                false => {
                    let has_restarted = matches!(
                        monitor.standing_of(now, holder),
                        Some(Standing::Recovering | Standing::Stopped)
                    );
                    has_restarted || monitor.is_gone(now, holder)
                }
            };
            let due = self.fences.due(now, &shared.fences.borrow(), gone);
            due.into_iter().for_each(|fence| shared.announce(Command::LiftFence(fence)));
        }
        shared.set_standing(standing);

        let lagging = standing == Standing::Lagging;
        let is_behind = lagging || standing == Standing::Stuck;
        if standing == Standing::Minority
            || is_behind && now - monitor.standing_since() > LAGGING_PATIENCE
        {
            shared.abandon();
        }
        if lagging && leads && self.handed_over_at.is_none_or(|at| now - at > HAND_OVER_PAUSE) {
            self.handed_over_at = Some(now);
            hand_over(&shared, monitor.fittest());
        }
    }
}
