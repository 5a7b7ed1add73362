//! Decides whether this member should serve.
//!
//! A member lags only in comparison with the majority. When all are slow, or all wait for one
//! long entry, none of them lags, and it is the pace that holds the writers back. Nor do members
//! lag that all fall behind in turn, as on disks that are equally overloaded: sending the clients
//! of one to the others would help nobody.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use interlock_writeset::{MemberId, Position};
use serde::{Deserialize, Serialize};

use super::lag::LagTracker;
use crate::MemberProgress;
use crate::jobs::Feedback;

/// How often members tick and gossip, while the group is busy and while it is not.
const BUSY_TICK: Duration = Duration::from_millis(25);
const QUIET_TICK: Duration = Duration::from_millis(200);

/// Transactions a second from which the group counts as busy.
const BUSY_RATE: f64 = 500.0;

/// It also counts as busy for this long after a client of this member has waited for a lock. A slow
/// member in a lock's queue holds the whole group to its own rate, however low that is.
const BUSY_AFTER_LOCK_WAIT: Duration = Duration::from_millis(250);

/// A member that has said nothing for this long is left out of the majority.
const SILENCE: Duration = Duration::from_millis(700);

/// A member that is fewer transactions behind than this is working through something large, and
/// gets `LARGE_ENTRY_FACTOR` times as long. Its readers wait meanwhile.
const LAG_TRANSACTIONS_MIN: u64 = 100;
const LARGE_ENTRY_FACTOR: u32 = 10;

/// A member can stay within the staleness bound and still spoil every client's latency. Time
/// counts as strained while it trails the majority by this much, or its tick is this late.
const STRAINED_LAG: Duration = Duration::from_millis(50);
const STRAINED_TICK: Duration = Duration::from_millis(15);

/// So does the time after the leader has said that this member is far, which it repeats sooner.
const STRAINED_WHEN_FAR: Duration = Duration::from_millis(500);

/// The strained share of about this long decides: over the upper mark a member lags, if a
/// majority is under the lower.
const STRAIN_MEMORY: Duration = Duration::from_secs(3);
const STRAIN_HIGH: f64 = 0.35;
const STRAIN_LOW: f64 = 0.1;

/// A member counts as troubled for this long after it was too far behind or too often late. While
/// most members are, one steps aside only when it is `LARGE_ENTRY_FACTOR` times too far behind.
const TROUBLE_MEMORY: Duration = Duration::from_secs(60);

/// Or when its PostgreSQL has left a query unanswered for this many times the staleness bound.
const UNANSWERED_FACTOR: u32 = 2;

/// A lagging member must keep up for this long before it serves again. The time doubles with
/// each relapse, because a member may keep up only as long as it has no clients.
const PROBATION_MIN: Duration = Duration::from_millis(250);
const PROBATION_MAX: Duration = Duration::from_secs(32);

/// After this long online, relapses are forgiven.
const FORGIVENESS: Duration = Duration::from_secs(60);

/// Whether a member serves clients, and if not, why.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServiceState {
    /// It has not yet caught up since PostgreSQL started.
    #[default]
    Recovering,
    Online,
    /// It is too far behind the majority. It still stores the log and votes.
    Lagging,
    /// It cannot reach a majority.
    Minority,
    /// It cannot apply a commit, and knows of no member that has.
    Stuck,
    Stopped,
}

impl ServiceState {
    /// In the order of their discriminants.
    pub const ALL: [Self; 6] =
        [Self::Recovering, Self::Online, Self::Lagging, Self::Minority, Self::Stuck, Self::Stopped];
}

impl fmt::Display for ServiceState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Recovering => "recovering",
            Self::Online => "online",
            Self::Lagging => "lagging",
            Self::Minority => "cut off from the majority",
            Self::Stuck => "stuck at a commit that it cannot apply",
            Self::Stopped => "stopped",
        })
    }
}

/// What each member tells the others at every tick.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Gossip {
    state: ServiceState,
    applied: Position,
    at_ease: bool,
    troubled: bool,
    /// Its PostgreSQL has left no query unanswered for half the staleness bound.
    responsive: bool,
    pub for_jobs: Feedback,
}

/// What this member sees of itself and of consensus at one tick.
#[derive(Clone, Copy, Debug, Default)]
pub struct Observation {
    /// A lock has been granted here after a wait, since the last tick.
    pub has_waited_for_lock: bool,
    /// For how long PostgreSQL has not answered who waits for whom, which is asked only while some do.
    pub unanswered_for: Duration,
    pub applied: Position,
    pub voters: usize,
    /// Stays set through an ordinary election.
    pub has_quorum: bool,
    /// Consensus does not trust this member's disk yet.
    pub suspect: bool,
    /// It waits for the group to decide about a commit that it cannot apply.
    pub stuck: bool,
}

/// Works out this member's [`ServiceState`] from its observations and the others' gossip.
#[derive(Debug)]
pub struct ServiceMonitor {
    staleness_max: Duration,
    state: ServiceState,
    state_since: Duration,
    now: Duration,
    seen: Observation,
    others: BTreeMap<MemberId, (Duration, Gossip)>,
    /// Behind the most advanced member, which is what a reader can notice.
    behind_front: LagTracker,
    behind_majority: LagTracker,
    /// The front's position when its rate was last judged, and when that was.
    rate_sample: (Position, Duration),
    busy: bool,
    contended_until: Duration,
    strain: f64,
    far_until: Duration,
    troubled_until: Duration,
    /// When this member last started, froze or was cut off. It may have missed anything until a
    /// barrier that began after then has passed.
    out_of_touch_at: Duration,
    confirmed: bool,
    keeping_up_since: Option<Duration>,
    probation: Duration,
}

impl ServiceMonitor {
    pub fn new(staleness_max: Duration) -> Self {
        Self {
            staleness_max,
            state: ServiceState::Recovering,
            state_since: Duration::ZERO,
            now: Duration::ZERO,
            seen: Observation::default(),
            others: BTreeMap::new(),
            behind_front: LagTracker::default(),
            behind_majority: LagTracker::default(),
            rate_sample: (Position::default(), Duration::ZERO),
            busy: false,
            contended_until: Duration::ZERO,
            strain: 0.0,
            far_until: Duration::ZERO,
            troubled_until: Duration::ZERO,
            out_of_touch_at: Duration::ZERO,
            confirmed: false,
            keeping_up_since: None,
            probation: PROBATION_MIN / 2,
        }
    }

    /// Takes in another member's gossip.
    pub fn hear(&mut self, now: Duration, member: MemberId, gossip: Gossip) {
        self.others.insert(member, (now, gossip));
    }

    /// Notes that the leader has found this member's link slow.
    pub fn hear_far(&mut self, now: Duration) {
        self.far_until = now + STRAINED_WHEN_FAR;
    }

    /// Notes that a barrier which began at `began` has passed.
    pub fn confirm(&mut self, began: Duration) {
        self.confirmed |= began >= self.out_of_touch_at;
    }

    /// Updates the service state. If that changes, returns the reason.
    pub fn tick(&mut self, now: Duration, seen: Observation) -> Option<&'static str> {
        let then = std::mem::replace(&mut self.now, now);
        let late = (now - then).saturating_sub(self.tick_period());
        let froze = late > self.staleness_max / 2;
        self.seen = seen;
        if froze || !seen.has_quorum || seen.stuck {
            self.out_of_touch_at = now;
            self.confirmed = false;
        }
        self.others.retain(|_, (heard_at, _)| now.saturating_sub(*heard_at) < FORGIVENESS);

        // What is heard after a freeze may have been true since it began.
        let seen_at = if froze { then } else { now };
        let front = self.present().map(|(_, it)| it.applied).fold(seen.applied, Position::max);
        self.behind_front.follow(seen_at, front, seen.applied);
        self.behind_majority.follow(seen_at, self.majority(), seen.applied);

        let strained = late > STRAINED_TICK
            || self.behind_majority.age(now) >= STRAINED_LAG
            || now < self.far_until;
        let weight = (now - then).min(QUIET_TICK).div_duration_f64(STRAIN_MEMORY);
        self.strain += weight * (f64::from(self.busy && strained) - self.strain);
        // Working off a backlog says nothing of how the member will do once that is gone.
        if self.state == ServiceState::Recovering
            || self.behind_majority.age(now) > self.staleness_max
        {
            self.strain = 0.0;
        }
        self.judge_rate(front);
        self.note_trouble();

        let (state, reason) = self.decide().filter(|&(next, _)| next != self.state)?;
        if state == ServiceState::Lagging {
            let forgiven = now - self.state_since > FORGIVENESS;
            self.probation = if forgiven { PROBATION_MIN } else { self.probation * 2 };
            self.probation = self.probation.min(PROBATION_MAX);
        }
        self.state = state;
        self.state_since = now;
        self.keeping_up_since = None;
        Some(reason)
    }

    fn judge_rate(&mut self, front: Position) {
        let (before, then) = self.rate_sample;
        if self.seen.has_waited_for_lock {
            self.contended_until = self.now + BUSY_AFTER_LOCK_WAIT;
        }
        let busy = front.since(before) as f64 >= BUSY_RATE * QUIET_TICK.as_secs_f64()
            || self.now < self.contended_until;
        if busy || self.now - then >= QUIET_TICK {
            self.busy = busy;
            self.rate_sample = (front, self.now);
        }
    }

    fn note_trouble(&mut self) {
        let is_behind =
            self.behind_majority.age(self.now) > self.staleness_max && self.is_behind_by_many();
        let is_strained = self.strain > STRAIN_HIGH;
        if matches!(self.state, ServiceState::Online | ServiceState::Lagging)
            && (is_behind || is_strained)
        {
            self.troubled_until = self.now + TROUBLE_MEMORY;
        }
    }

    fn decide(&mut self) -> Option<(ServiceState, &'static str)> {
        let lag = self.behind_majority.age(self.now);
        let in_touch = self.confirmed && self.seen.has_quorum && !self.seen.suspect;
        let caught_up = in_touch && lag <= self.staleness_max / 5;
        match self.state {
            _ if self.seen.stuck => {
                Some((ServiceState::Stuck, "no member is known to have applied it"))
            }
            ServiceState::Recovering | ServiceState::Stuck => {
                caught_up.then_some((ServiceState::Online, "caught up"))
            }
            _ if !self.seen.has_quorum => {
                Some((ServiceState::Minority, "no leader with a majority is in reach"))
            }
            ServiceState::Minority if caught_up => {
                Some((ServiceState::Online, "the majority is in reach"))
            }
            _ if self.is_too_stale(lag) => Some((
                ServiceState::Lagging,
                "it is further behind than the staleness bound allows",
            )),
            _ if self.is_unresponsive() => {
                Some((ServiceState::Lagging, "its PostgreSQL does not answer, while others wait"))
            }
            ServiceState::Online
                if self.strain > STRAIN_HIGH
                    && self.majority_is_at_ease()
                    && !self.most_are_troubled() =>
            {
                Some((ServiceState::Lagging, "it is often late, and the majority is not"))
            }
            ServiceState::Lagging => {
                let keeps_up =
                    caught_up && (self.strain < STRAIN_LOW || !self.majority_is_at_ease());
                let since = self.keeping_up_since.unwrap_or(self.now);
                self.keeping_up_since = keeps_up.then_some(since);
                (keeps_up && self.now - since >= self.probation)
                    .then_some((ServiceState::Online, "caught up"))
            }
            _ => None,
        }
    }

    fn is_too_stale(&self, lag: Duration) -> bool {
        let stands_out = self.is_behind_by_many() && !self.most_are_troubled();
        lag > self.staleness_max * if stands_out { 1 } else { LARGE_ENTRY_FACTOR }
    }

    /// If all writers wait for this member's locks or its vote, it falls behind by no commit. The
    /// others must be able to go on without it. All are asked at once, so one that is still online
    /// but waits for its own answer may be stepping aside at this very moment.
    fn is_unresponsive(&self) -> bool {
        let serves = |it: &Gossip| it.state == ServiceState::Online && it.responsive;
        let serving = self.present().filter(|(_, it)| serves(it)).count();
        let factor = if self.most_are_troubled() { UNANSWERED_FACTOR } else { 1 };
        self.seen.unanswered_for > self.staleness_max * factor && 2 * serving > self.seen.voters
    }

    fn is_behind_by_many(&self) -> bool {
        self.majority().since(self.seen.applied) >= LAG_TRANSACTIONS_MIN
    }

    /// Whether more than half of the members are troubled, if this one is.
    fn most_are_troubled(&self) -> bool {
        let troubled = self.present().filter(|(_, it)| it.troubled).count() + 1;
        2 * troubled > self.present().count() + 1
    }

    fn majority_is_at_ease(&self) -> bool {
        let at_ease = self.present().filter(|(_, it)| it.at_ease).count();
        2 * at_ease > self.present().count() + 1
    }

    /// The other members that have spoken lately, and are past their recovery.
    fn present(&self) -> impl Iterator<Item = (MemberId, &Gossip)> {
        let present = self.others.iter().filter(|(_, (heard_at, gossip))| {
            self.now.saturating_sub(*heard_at) < SILENCE && gossip.state != ServiceState::Recovering
        });
        present.map(|(&member, (_, gossip))| (member, gossip))
    }

    /// What another member last said of itself, or nothing if it has fallen silent. One that this
    /// member has had no time to hear from is presumed online.
    pub fn service_state_of(&self, now: Duration, member: MemberId) -> Option<ServiceState> {
        match self.others.get(&member) {
            Some((heard_at, gossip)) if now.saturating_sub(*heard_at) < SILENCE => {
                Some(gossip.state)
            }
            // A tick that is overdue will find that it was this member that froze.
            _ => (self.now.saturating_sub(self.out_of_touch_at) < SILENCE
                || now.saturating_sub(self.now) >= SILENCE / 2)
                .then_some(ServiceState::Online),
        }
    }

    /// What at least half of the members present have applied.
    pub fn majority(&self) -> Position {
        let mut applied: Vec<_> = self.present().map(|(_, it)| it.applied).collect();
        applied.push(self.seen.applied);
        applied.sort_unstable();
        applied[applied.len() / 2]
    }

    /// Until when a snapshot is known to be within the staleness bound, if nothing more is applied.
    pub fn fresh_until(&self) -> Duration {
        if !self.confirmed {
            return Duration::ZERO;
        }
        // Whatever was committed since a majority last spoke may be unknown here.
        let mut heard: Vec<_> = self.others.values().map(|&(heard_at, _)| heard_at).collect();
        heard.push(self.now);
        heard.sort_unstable();
        let Some(&majority_heard_at) = heard.iter().nth_back(self.seen.voters / 2) else {
            return Duration::ZERO;
        };
        (self.now - self.staleness(self.now)).min(majority_heard_at) + self.staleness_max
    }

    /// How long ago another member first had something that is still missing here.
    pub fn staleness(&self, now: Duration) -> Duration {
        self.behind_front.age(now)
    }

    pub fn service_state(&self) -> ServiceState {
        self.state
    }

    /// When the service state last changed.
    pub fn state_since(&self) -> Duration {
        self.state_since
    }

    /// What to tell the other members now.
    pub fn gossip(&self) -> Gossip {
        let at_ease = self.state == ServiceState::Online && self.strain < STRAIN_LOW;
        let troubled = self.now < self.troubled_until;
        Gossip {
            state: self.state,
            applied: self.seen.applied,
            at_ease,
            troubled,
            responsive: self.seen.unanswered_for < self.staleness_max / 2,
            for_jobs: Feedback::None,
        }
    }

    /// What the other members that serve ask of jobs.
    pub fn feedback_for_jobs(&self) -> Feedback {
        let online = self.present().filter(|(_, it)| it.state == ServiceState::Online);
        online.map(|(_, it)| it.for_jobs).max().unwrap_or_default()
    }

    /// Whether the group commits fast enough, or waits for locks, so that lateness counts.
    pub fn is_busy(&self) -> bool {
        self.busy
    }

    /// How long to wait for the next tick.
    pub fn tick_period(&self) -> Duration {
        if self.busy { BUSY_TICK } else { QUIET_TICK }
    }

    /// Whether this member may have missed commits, and must pass a barrier to know.
    pub fn wants_barrier(&self) -> bool {
        !self.confirmed
    }

    /// The member best placed to lead.
    pub fn fittest(&self) -> Option<MemberId> {
        self.present().max_by_key(|(_, it)| (it.at_ease, it.applied)).map(|(member, _)| member)
    }

    /// What each other member last said of itself.
    pub fn others(&self, now: Duration) -> Vec<MemberProgress> {
        let progress = |(&member, &(heard_at, Gossip { state, applied, .. }))| MemberProgress {
            member,
            service_state: state,
            applied,
            silent_for: now.saturating_sub(heard_at),
        };
        self.others.iter().map(progress).collect()
    }
}
