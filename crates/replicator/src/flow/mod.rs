//! Flow control: members tell each other how far they are, and each decides for itself whether to
//! serve and how fast to answer its writers. Nothing here bears on a verdict.

mod aside;
mod backlog;
mod cuts;
mod fences;
mod lag;
mod monitor;
mod pace;
mod quorum_rtt;
#[cfg(test)]
mod simulation;
mod slow_leader;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub use aside::Aside;
pub use cuts::Cuts;
use interlock_writeset::{MemberId, codec};
pub use monitor::{Monitor, Standing};
pub use slow_leader::watch_leader;

use self::backlog::Backlog;
use self::fences::FenceWatch;
use self::monitor::Observation;
use self::pace::Pace;
use self::quorum_rtt::{PING_PERIOD, Probe, QuorumRtt};
use crate::command::Command;
use crate::state::{Shared, has_leader};
use crate::{Failure, jobs, voiding};

/// The peer channels that gossip and probes travel on.
pub const GOSSIP_CHANNEL: u8 = 1;
const PROBE_CHANNEL: u8 = 2;
const LEADER_PROBE_CHANNEL: u8 = 23;
pub const LOAD_CHANNEL: u8 = 9;
pub const GATEWAY_CHANNEL: u8 = 19;

/// A member that lags or is stuck gives its waiting writers this long before it says their outcome is unknown.
pub const LAGGING_PATIENCE: Duration = Duration::from_secs(5);

/// How often a lagging leader tries to hand over.
const HAND_OVER_PAUSE: Duration = Duration::from_secs(2);

/// A member that others wait for logs a pulse if the log has stood still for this long. If its disk,
/// its link or its PostgreSQL hangs, it then falls behind, and steps aside.
const PULSE_AFTER: Duration = Duration::from_millis(800);

/// If backends hold up all members for this long, one of them restarts its PostgreSQL.
const HOLD_UP_PATIENCE: Duration = Duration::from_secs(10);

pub async fn control(shared: Arc<Shared>) -> Result<(), Failure> {
    let mut status = shared.peer.status();
    let applied = shared.applied.subscribe();
    let mut bursts = shared.bursts.subscribe();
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
        shared.set_role(peer.replicas.contains(&shared.config.member));
        shared.monitor.lock().set_replicas(&peer.replicas);
        let has_overdue_job = shared.slow_appliers.lock().has_overdue_job(shared.now());
        let seen = Observation {
            has_overdue_job,
            is_asked_aside: shared.asides.load(Relaxed) > 0,
            has_waited_for_lock: shared.locks.has_waited.swap(false, Relaxed),
            is_wanted: shared.locks.take_wanted() | control.has_fenced_others(),
            is_held_up: shared.slow_appliers.lock().is_held_up(shared.now()),
            queued_entries: shared.peer.commit_index().saturating_sub(applied.borrow().index),
            is_obstructed: peer.is_obstructed,
            is_unresponsive: shared.is_unresponsive.load(Relaxed),
            applied: position,
            voters: peer.voters.len(),
            has_quorum: peer.has_quorum,
            suspect: peer.suspect,
            stuck: shared.voiding.is_stuck(shared.now()),
        };
        let leads = peer.leader == Some(shared.config.member);
        control.tick(seen, leads);
        voiding::prove_to(&shared, &peer.replicas);
        control.pulse();
        control.watch_cuts(leads, peer.has_quorum, &peer.voters);
        control.watch_log(&peer.voters)?;
        control.watch_hold_up()?;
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
        shared.burst_after.store(position.0 + pace::WINDOW_MIN / 4, Relaxed);
        let burst =
            bursts.wait_for(|()| applied.borrow().position.since(position) > pace::WINDOW_MIN / 4);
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

/// Whether a member that a backend has just made step aside comes back within as long again. New clients
/// go elsewhere meanwhile, but one that was waiting already would lose its transaction.
pub async fn outlasts_hold_up(shared: &Shared) -> bool {
    if !shared.slow_appliers.lock().is_held_up(shared.now()) {
        return false;
    }
    let mut standings = shared.standings.subscribe();
    let next = standings.wait_for(|&it| it != Standing::Lagging);
    let next =
        tokio::time::timeout(shared.config.staleness_max * monitor::HELD_UP_FACTOR, next).await;
    matches!(next, Ok(Ok(standing)) if *standing == Standing::Online)
}

/// Apart from `control`, because a probe must be answered at once and gossip need not be.
pub async fn watch_quorum_rtt(shared: Arc<Shared>) -> Result<(), Failure> {
    let mut probes = shared.peer.listen(PROBE_CHANNEL);
    let status = shared.peer.status();
    let mut reach = QuorumRtt::default();
    let send = |to, probe: Probe| shared.peer.tell(to, PROBE_CHANNEL, codec::encode(&probe).into());
    // An idle leader whose followers are near is not woken, and neither is a follower.
    let late_answer = tokio::sync::Notify::new();
    let next_ping = || async {
        let _ = shared.peer.status().wait_for(|it| it.leader == Some(shared.config.member)).await;
        let mut applied = shared.applied.subscribe();
        tokio::select! {
            _ = applied.changed() => {}
            () = late_answer.notified() => {}
        }
        tokio::time::sleep(PING_PERIOD).await;
    };
    let mut ping_is_due = pin!(next_ping());
    loop {
        if reach.has_late_answer(shared.now(), &status.borrow().voters) {
            late_answer.notify_one();
        }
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
                if let Some(successor) = successor.filter(|_| shared.config.replaces_slow_leader) {
                    tracing::info!("handing over: member {successor} reaches a majority sooner");
                    hand_over(&shared, Some(successor));
                }
            }
        }
    }
}

pub fn hand_over(shared: &Arc<Shared>, to: Option<MemberId>) {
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
    backlog: Backlog,
    handed_over_at: Option<Duration>,
    /// How many write sets had been turned away at the last tick.
    fenced: u64,
    /// How many batches have been begun, and since when. Nothing, once a pulse is on its way.
    quiet: (u64, Option<Duration>),
    all_held_up_since: Option<Duration>,
}

impl Control {
    fn new(shared: Arc<Shared>) -> Self {
        let fences = FenceWatch::new(shared.config.fence_age_max);
        Self {
            backlog: Backlog::new(),
            shared,
            pace: Pace::default(),
            fences,
            handed_over_at: None,
            fenced: 0,
            quiet: (0, Some(Duration::ZERO)),
            all_held_up_since: None,
        }
    }

    /// Whether a fence of this member's may have turned a write set away since the last call.
    fn has_fenced_others(&mut self) -> bool {
        let (fenced, me) = (self.shared.tally.lock().fenced, self.shared.config.member);
        std::mem::replace(&mut self.fenced, fenced) != fenced
            && self.shared.fences.borrow().iter().any(|&(_, holder)| holder == me)
    }

    fn pulse(&mut self) {
        let (shared, now) = (&self.shared, self.shared.now());
        let batches = shared.tally.lock().batches;
        let is_wanted = shared.monitor.lock().is_wanted();
        if batches != self.quiet.0 || !is_wanted && self.quiet.1.is_some() {
            self.quiet = (batches, Some(now));
        }
        if self.quiet.1.take_if(|since| now - *since >= PULSE_AFTER).is_some() {
            shared.announce(Command::Pulse);
        }
    }

    /// A member that cannot reach the leader cannot serve, so the lead moves to one that all reach.
    /// If there is none, others relay.
    fn watch_cuts(&mut self, leads: bool, has_quorum: bool, voters: &[MemberId]) {
        let (shared, now) = (&self.shared, self.shared.now());
        let (monitor, mut cuts) = (shared.monitor.lock(), shared.cuts.lock());
        cuts.tick(now, monitor.hearing());
        cuts.relays(voters, has_quorum)
            .into_iter()
            .for_each(|(to, via)| shared.peer.suggest_relay(to, via));
        let is_fit = |member| voters.contains(&member) && monitor.is_at_ease(member);
        if leads
            && self.handed_over_at.is_none_or(|at| now - at > HAND_OVER_PAUSE)
            && let Some(successor) = cuts.better_leader(is_fit)
        {
            tracing::info!("handing over: member {successor} reaches all, and this one does not");
            self.handed_over_at = Some(now);
            hand_over(shared, Some(successor));
        }
    }

    /// Gives up a database that follows the log so slowly that the log would fill the disk.
    fn watch_log(&mut self, voters: &[MemberId]) -> Result<(), Failure> {
        let own_bytes = self.shared.log_excess_bytes();
        let retention_bytes = self.shared.log_allowance_bytes();
        let monitor = self.shared.monitor.lock();
        let Some(usual_bytes) = monitor.log_excess_of_majority(voters) else { return Ok(()) };
        if self.backlog.has_outgrown(own_bytes, usual_bytes, retention_bytes) && monitor.is_behind()
        {
            return Err(Failure::Outrun);
        }
        Ok(())
    }

    fn watch_hold_up(&mut self) -> Result<(), Failure> {
        let (now, me) = (self.shared.now(), self.shared.config.member);
        let since = self.all_held_up_since.unwrap_or(now);
        self.all_held_up_since = self.shared.monitor.lock().must_break_hold_up(me).then_some(since);
        if self.all_held_up_since.is_some() && now - since > HOLD_UP_PATIENCE {
            return Err(Failure::HeldUp);
        }
        Ok(())
    }

    fn tick(&mut self, seen: Observation, leads: bool) {
        let shared = self.shared.clone();
        let cannot_manage = leads && shared.locks.stays_out();
        let may_pause = seen.is_asked_aside && shared.in_flight() == 0;
        let mut monitor = shared.monitor.lock();
        // Read under the lock, since other threads take in gossip too.
        let now = shared.now();
        if let Some(reason) = monitor.tick(now, seen) {
            tracing::info!("now {}: {reason}", monitor.standing());
        }
        let standing = monitor.standing();
        shared.keep_fresh_until(monitor.fresh_until());
        let mut gossip = monitor.gossip();
        gossip.for_jobs = shared.pacing.tick(&shared, monitor.feedback_for_jobs());
        gossip.log_excess_bytes = shared.log_excess_bytes();
        shared.peer.tell(None, GOSSIP_CHANNEL, codec::encode(&gossip).into());

        let limit = self.pace.limit(now, monitor.majority());
        shared.pace.send_if_modified(|old| std::mem::replace(old, limit) != limit);

        if standing == Standing::Online {
            // A member answers for its own fences, and the others do while it is away.
            let is_abandoned = |fence, holder| match holder == shared.config.member {
                true => !shared.guarded_fences.lock().contains(&fence),
                false => {
                    let has_restarted = matches!(
                        monitor.standing_of(now, holder),
                        Some(Standing::Recovering | Standing::Stopped)
                    );
                    has_restarted || monitor.is_gone(now, holder)
                }
            };
            let due = self.fences.due(now, &shared.fences.borrow(), is_abandoned);
            due.into_iter().for_each(|fence| shared.announce(Command::LiftFence(fence)));
        }
        shared.set_standing(standing);

        let lagging = standing == Standing::Lagging;
        // A leader needs the log to grant locks.
        shared.is_paused.store(may_pause && lagging && !leads, Relaxed);
        let is_behind = lagging || standing == Standing::Stuck;
        if standing == Standing::Minority
            || is_behind && now - monitor.standing_since() > LAGGING_PATIENCE
        {
            shared.abandon();
        }
        if (lagging && leads || cannot_manage)
            && self.handed_over_at.is_none_or(|at| now - at > HAND_OVER_PAUSE)
        {
            self.handed_over_at = Some(now);
            hand_over(&shared, monitor.fittest());
        }
    }
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::current::<monitor::Gossip>("gossip");
        interlock_golden::current::<Probe>("round-trip-probe");
    }
}
