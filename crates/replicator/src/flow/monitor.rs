//! Decides whether this member should serve.
//!
//! A member lags only in comparison with the majority. When all are slow, or all wait for one
//! long entry, none of them lags, and it is the pace that holds the writers back. Nor do members
//! lag that all fall behind in turn, as on disks that are equally overloaded: sending the clients
//! of one to the others would help nobody.
//!
//! What replicas say is shown, and echoed so that they can tell how fresh they are. Nothing is decided by it.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use interlock_writeset::{MemberId, Position};
use serde::{Deserialize, Serialize};

use super::cuts::Hearing;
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

/// A member that has said nothing for this long loses its fences.
const ABSENCE: Duration = Duration::from_secs(2);

/// A member that is fewer transactions behind than this is working through something large, and
/// gets `LARGE_ENTRY_FACTOR` times as long. Its readers wait meanwhile.
const LAG_TRANSACTIONS_MIN: u64 = 100;
const LARGE_ENTRY_FACTOR: u32 = 10;

/// One whose locks or fences are in another member's way gets only this many times as long, since
/// it may be why nothing more commits. While most members are troubled, it gets one more.
const WANTED_FACTOR: u32 = 2;

/// One that a client's backend holds up gets this many. In a quiet group, waiting out a function of a
/// few seconds is better than refusing logins.
pub const HELD_UP_FACTOR: u32 = 5;

/// A member counts as wanted for this long after it was last told so.
const WANTED_MEMORY: Duration = Duration::from_millis(1500);

/// A member that sets a queue's rate is never far behind, but nearly always a little. It is taken
/// for that if it has commits to apply for over this share of about this long, and most members
/// have a quarter as many waiting, on average. A burst counts for no more than `QUEUE_ENTRIES_MAX`.
const OCCUPANCY_MEMORY: Duration = Duration::from_secs(1);
const OCCUPANCY_HIGH: f64 = 0.75;
const QUEUE_FACTOR: f32 = 4.0;
const QUEUE_ENTRIES_MAX: u64 = 32;

/// A member that has lagged for this long, and is still too far behind, is stalled. It then loses
/// its fences, and its locks too if others want them.
const STALLED_AFTER: Duration = Duration::from_secs(1);

/// A member can stay within the staleness bound and still spoil every client's latency. Time
/// counts as strained while it trails the majority by this much, or its tick is this late.
const STRAINED_LAG: Duration = Duration::from_millis(50);
const STRAINED_TICK: Duration = Duration::from_millis(15);

/// So does the time after the leader has said that this member is far, which it repeats while
/// that lasts.
const STRAINED_WHEN_FAR: Duration = Duration::from_millis(500);

/// A far member that holds others up makes those rare.
const FAR_MEMORY: Duration = Duration::from_secs(2);

/// One that has been far for this long on end is worse off than the others, however troubled they have been.
const FAR_FOR_GOOD: Duration = Duration::from_secs(5);

/// So is one that has been too far behind or too often late for this long on end, while the majority was not.
const LATE_FOR_GOOD: Duration = Duration::from_secs(8);

/// A member is remote while its round trip to most others is over this, and over twice the
/// staleness bound. All that it hears is then too old to serve.
const REMOTE_ROUND_TRIP: Duration = Duration::from_secs(2);

/// The strained share of about this long decides: over the upper mark a member lags, if a
/// majority is under the lower.
const STRAIN_MEMORY: Duration = Duration::from_secs(3);
const STRAIN_HIGH: f64 = 0.35;
const STRAIN_LOW: f64 = 0.1;

/// A member counts as troubled for this long after it was too far behind or too often late. While
/// most members are, one steps aside only when it is `LARGE_ENTRY_FACTOR` times too far behind.
const TROUBLE_MEMORY: Duration = Duration::from_secs(60);

/// A lagging member must keep up for this long before it serves again. The time doubles with
/// each relapse, because a member may keep up only as long as it has no clients.
const PROBATION_MIN: Duration = Duration::from_millis(250);
const PROBATION_MAX: Duration = Duration::from_secs(32);

/// After this long online, relapses are forgiven.
const FORGIVENESS: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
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

impl Standing {
    /// In the order of their discriminants.
    pub const ALL: [Self; 6] =
        [Self::Recovering, Self::Online, Self::Lagging, Self::Minority, Self::Stuck, Self::Stopped];
}

impl fmt::Display for Standing {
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
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gossip {
    standing: Standing,
    applied: Position,
    at_ease: bool,
    troubled: bool,
    mean_queue: f32,
    is_stalled: bool,
    is_held_up: bool,
    pub for_jobs: Feedback,
    /// By how much its log is longer than its retention.
    pub log_excess_bytes: u64,
    /// On its sender's clock.
    sent_at: Duration,
    /// What its sender has lately heard from each other member. So one bad link makes nobody look absent.
    heard: Vec<Heard>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Heard {
    member: MemberId,
    /// On that member's clock.
    sent_at: Duration,
    /// Since it arrived.
    age: Duration,
    condition: Condition,
}

/// What a member said of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    pub standing: Standing,
    pub is_stalled: bool,
}

impl Gossip {
    fn condition(&self) -> Condition {
        Condition { standing: self.standing, is_stalled: self.is_stalled }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Observation {
    /// A lock has been granted here after a wait, since the last tick.
    pub has_waited_for_lock: bool,
    /// Its locks or fences have been in another member's way, since the last tick.
    pub is_wanted: bool,
    /// The entries that it knows to be committed, and has not applied.
    pub queued_entries: u64,
    /// A commit waits for a backend that was told to exit, and does not.
    pub is_held_up: bool,
    /// It is doing a job that has committed, since it had lost its trial or not finished it.
    pub has_overdue_job: bool,
    /// It is to lag on purpose.
    pub is_asked_aside: bool,
    /// Its link to the leader loses what is large.
    pub is_obstructed: bool,
    /// Its PostgreSQL does not answer, though some backends may still work.
    pub is_unresponsive: bool,
    pub applied: Position,
    pub voters: usize,
    /// Stays set through an ordinary election.
    pub has_quorum: bool,
    /// Consensus does not trust this member's disk yet.
    pub suspect: bool,
    /// It waits for the group to decide about a commit that it cannot apply.
    pub stuck: bool,
}

#[derive(Debug)]
pub struct Monitor {
    me: MemberId,
    staleness_max: Duration,
    standing: Standing,
    standing_since: Duration,
    now: Duration,
    seen: Observation,
    others: BTreeMap<MemberId, (Duration, Gossip)>,
    replicas: Vec<MemberId>,
    /// The latest that is known of each member, at first or at second hand, and when it was said.
    conditions: BTreeMap<MemberId, (Duration, Condition)>,
    /// For each other member, a time on this one's clock after which its last gossip was sent.
    sent_after: BTreeMap<MemberId, Duration>,
    remote_since: Option<Duration>,
    /// Behind the most advanced member, which is what a reader can notice.
    behind_front: LagTracker,
    behind_majority: LagTracker,
    /// The front's position when its rate was last judged, and when that was.
    rate_sample: (Position, Duration),
    busy: bool,
    contended_until: Duration,
    strain: f64,
    late_alone_since: Option<Duration>,
    occupancy: f64,
    mean_queue: f32,
    far_at: Option<Duration>,
    far_since: Duration,
    wanted_until: Duration,
    /// It has held others up by being far, and stays aside while it is far, until this time.
    shunned_until: Duration,
    troubled_until: Duration,
    /// When this member last started, froze or was cut off. It may have missed anything until a
    /// barrier that began after then has passed.
    out_of_touch_at: Duration,
    confirmed: bool,
    keeping_up_since: Option<Duration>,
    probation: Duration,
    /// It has been asked aside, and has not been online since.
    has_stepped_aside: bool,
}

impl Monitor {
    pub fn new(me: MemberId, staleness_max: Duration) -> Self {
        Self {
            me,
            staleness_max,
            standing: Standing::Recovering,
            standing_since: Duration::ZERO,
            now: Duration::ZERO,
            seen: Observation::default(),
            others: BTreeMap::new(),
            replicas: Vec::new(),
            conditions: BTreeMap::new(),
            sent_after: BTreeMap::new(),
            remote_since: None,
            behind_front: LagTracker::default(),
            behind_majority: LagTracker::default(),
            rate_sample: (Position::default(), Duration::ZERO),
            busy: false,
            contended_until: Duration::ZERO,
            strain: 0.0,
            late_alone_since: None,
            occupancy: 0.0,
            mean_queue: 0.0,
            far_at: None,
            far_since: Duration::ZERO,
            wanted_until: Duration::ZERO,
            shunned_until: Duration::ZERO,
            troubled_until: Duration::ZERO,
            out_of_touch_at: Duration::ZERO,
            confirmed: false,
            keeping_up_since: None,
            probation: PROBATION_MIN / 2,
            has_stepped_aside: false,
        }
    }

    pub fn set_replicas(&mut self, replicas: &[MemberId]) {
        replicas.clone_into(&mut self.replicas);
    }

    fn is_replica(&self, member: MemberId) -> bool {
        self.replicas.contains(&member)
    }

    /// The other members that are no replicas, with what each last said and when that came.
    fn peers(&self) -> impl Iterator<Item = (MemberId, &(Duration, Gossip))> {
        self.others.iter().map(|(&id, last)| (id, last)).filter(|it| !self.is_replica(it.0))
    }

    pub fn hear(&mut self, now: Duration, member: MemberId, gossip: Gossip) {
        let hearsay = if self.is_replica(member) { &[][..] } else { &gossip.heard };
        for &Heard { member: subject, age, condition, .. } in hearsay {
            let said_at = now.saturating_sub(age);
            // Its age leaves out the time in transit, so it may be older than what came directly.
            let direct = self.others.get(&subject).filter(|it| said_at < it.0 + SILENCE / 2);
            let said = (said_at, direct.map_or(condition, |(_, it)| it.condition()));
            let known = self.conditions.entry(subject).or_insert(said);
            if said.0 >= known.0 {
                *known = said;
            }
        }
        self.conditions.insert(member, (now, gossip.condition()));
        // An echo from the future is one of an earlier life's gossip.
        if let Some(sent_after) = self.echo_in(&gossip).filter(|&it| it <= now + SILENCE) {
            self.sent_after.insert(member, sent_after.min(now));
        }
        self.others.insert(member, (now, gossip));
    }

    /// The earliest time at which another member can have sent this, if it had heard this one.
    fn echo_in(&self, gossip: &Gossip) -> Option<Duration> {
        let echo = gossip.heard.iter().find(|it| it.member == self.me)?;
        Some(echo.sent_at.saturating_add(echo.age))
    }

    pub fn hear_far(&mut self, now: Duration) {
        if self.far_at.is_none_or(|at| now >= at + FAR_MEMORY) {
            self.far_since = now;
        }
        self.far_at = Some(now);
    }

    /// A barrier that began at `began` has passed.
    pub fn confirm(&mut self, began: Duration) {
        self.confirmed |= began >= self.out_of_touch_at;
    }

    /// Takes stock. If the standing changes, says why.
    pub fn tick(&mut self, now: Duration, seen: Observation) -> Option<&'static str> {
        let then = std::mem::replace(&mut self.now, now);
        let late = (now - then).saturating_sub(self.tick_period());
        let froze = late > self.staleness_max / 2;
        self.seen = seen;
        self.has_stepped_aside =
            seen.is_asked_aside || self.has_stepped_aside && self.standing != Standing::Online;
        if froze || !seen.has_quorum || seen.stuck {
            (self.out_of_touch_at, self.confirmed) = (now, false);
        }
        self.others.retain(|_, (heard_at, _)| now.saturating_sub(*heard_at) < FORGIVENESS);
        self.conditions.retain(|_, (said_at, _)| now.saturating_sub(*said_at) < FORGIVENESS);
        self.sent_after.retain(|member, _| self.others.contains_key(member));
        self.judge_distance();
        if seen.is_wanted {
            self.wanted_until = now + WANTED_MEMORY;
        }

        // What is heard after a freeze may have been true since it began.
        let seen_at = if froze { then } else { now };
        let front = self.present().map(|(_, it)| it.applied).fold(seen.applied, Position::max);
        self.behind_front.follow(seen_at, front, seen.applied);
        self.behind_majority.follow(seen_at, self.majority(), seen.applied);

        let strained = late > STRAINED_TICK
            || self.behind_majority.age(now) >= STRAINED_LAG
            || self.was_far_within(STRAINED_WHEN_FAR);
        let weight = (now - then).min(QUIET_TICK).div_duration_f64(OCCUPANCY_MEMORY);
        self.occupancy += weight * (f64::from(seen.queued_entries > 0) - self.occupancy);
        let queue = seen.queued_entries.min(QUEUE_ENTRIES_MAX) as f32;
        self.mean_queue += weight as f32 * (queue - self.mean_queue);
        let slows_queues =
            self.is_wanted() && (self.was_far_within(FAR_MEMORY) || self.is_bottleneck());
        let weight = (now - then).min(QUIET_TICK).div_duration_f64(STRAIN_MEMORY);
        self.strain += weight * (f64::from(self.busy && strained || slows_queues) - self.strain);
        // Working off a backlog says nothing of how the member will do once that is gone. And no
        // writer waits for a replica that is late.
        if self.standing == Standing::Recovering
            || self.is_replica(self.me)
            || self.behind_majority.age(now) > self.staleness_max
        {
            self.strain = 0.0;
        }
        self.judge_rate(front);
        self.note_trouble();

        let (standing, reason) = self.decide().filter(|&(next, _)| next != self.standing)?;
        if standing == Standing::Lagging {
            let forgiven = now - self.standing_since > FORGIVENESS;
            self.probation = if forgiven { PROBATION_MIN } else { self.probation * 2 };
            self.probation = self.probation.min(PROBATION_MAX);
            if slows_queues {
                self.shunned_until = now + FORGIVENESS;
            }
        }
        (self.standing, self.standing_since, self.keeping_up_since) = (standing, now, None);
        Some(reason)
    }

    fn judge_distance(&mut self) {
        let limit = REMOTE_ROUND_TRIP.max(self.staleness_max * 2);
        let is_slow = |(_, (heard_at, gossip)): &(MemberId, &(Duration, Gossip))| {
            self.now.saturating_sub(*heard_at) < SILENCE
                && self.echo_in(gossip).is_some_and(|it| heard_at.saturating_sub(it) > limit)
        };
        let is_remote = 2 * self.peers().filter(is_slow).count() > self.peers().count();
        self.remote_since = is_remote.then(|| self.remote_since.unwrap_or(self.now));
    }

    /// Whether most members are at ease, by what they said when they could have been remote too.
    fn is_remote_alone(&self) -> bool {
        let Some(since) = self.remote_since else { return false };
        let is_recent = |id| self.sent_after.get(&id).is_some_and(|&at| at > since + SILENCE);
        let at_ease = self.present().filter(|&(id, it)| it.at_ease && is_recent(id)).count();
        2 * at_ease > self.present().count() + 1
    }

    fn was_far_within(&self, time: Duration) -> bool {
        self.far_at.is_some_and(|at| self.now < at + time)
    }

    fn stays_far(&self) -> bool {
        self.was_far_within(FAR_MEMORY) && self.far_at >= Some(self.far_since + FAR_FOR_GOOD)
    }

    fn is_bottleneck(&self) -> bool {
        let is_idle = |it: &Gossip| it.mean_queue * QUEUE_FACTOR < self.mean_queue;
        let idle = self.present().filter(|(_, it)| is_idle(it)).count();
        self.occupancy > OCCUPANCY_HIGH && 2 * idle > self.present().count() + 1
    }

    pub fn is_wanted(&self) -> bool {
        self.now < self.wanted_until
    }

    fn judge_rate(&mut self, front: Position) {
        let (before, then) = self.rate_sample;
        if self.seen.has_waited_for_lock {
            self.contended_until = self.now + BUSY_AFTER_LOCK_WAIT;
        }
        let busy = front.since(before) as f64 >= BUSY_RATE * QUIET_TICK.as_secs_f64()
            || self.now < self.contended_until;
        if busy || self.now - then >= QUIET_TICK {
            (self.busy, self.rate_sample) = (busy, (front, self.now));
        }
    }

    fn note_trouble(&mut self) {
        let is_behind = self.is_behind() && self.is_behind_by_many();
        let is_strained = self.strain > STRAIN_HIGH;
        let is_alone = (is_behind || is_strained) && self.majority_is_at_ease();
        self.late_alone_since = is_alone.then(|| self.late_alone_since.unwrap_or(self.now));
        if matches!(self.standing, Standing::Online | Standing::Lagging)
            && (is_behind || is_strained)
            && !self.has_stepped_aside
        {
            self.troubled_until = self.now + TROUBLE_MEMORY;
        }
    }

    fn decide(&mut self) -> Option<(Standing, &'static str)> {
        let lag = self.behind_majority.age(self.now);
        let in_touch = self.confirmed && self.seen.has_quorum && !self.seen.suspect;
        let caught_up = in_touch && !self.seen.is_obstructed && lag <= self.staleness_max / 5;
        match self.standing {
            _ if self.seen.stuck => {
                Some((Standing::Stuck, "no member is known to have applied it"))
            }
            Standing::Recovering | Standing::Stuck => {
                caught_up.then_some((Standing::Online, "caught up"))
            }
            _ if !self.seen.has_quorum => {
                Some((Standing::Minority, "no leader with a majority is in reach"))
            }
            _ if self.seen.is_asked_aside => {
                self.keeping_up_since = None;
                Some((Standing::Lagging, "it steps aside to give its database"))
            }
            _ if self.is_remote_alone() => {
                Some((Standing::Lagging, "its link is slower than the staleness bound allows"))
            }
            Standing::Minority if caught_up => Some((Standing::Online, "the majority is in reach")),
            _ if self.seen.is_obstructed => {
                Some((Standing::Lagging, "commits do not pass between it and the leader"))
            }
            _ if self.seen.is_unresponsive && self.is_wanted() && self.majority_is_at_ease() => {
                Some((Standing::Lagging, "its PostgreSQL does not answer, and others wait for it"))
            }
            _ if self.seen.is_held_up && lag > self.staleness_max * HELD_UP_FACTOR => {
                Some((Standing::Lagging, "a backend that holds up a commit does not exit"))
            }
            _ if self.is_too_stale(lag) => {
                Some((Standing::Lagging, "it is further behind than the staleness bound allows"))
            }
            Standing::Online
                if let Some(since) = self.late_alone_since
                    && (!self.most_are_troubled()
                        || self.stays_far()
                        || self.now - since >= LATE_FOR_GOOD) =>
            {
                Some((Standing::Lagging, "it is often late, and the majority is not"))
            }
            Standing::Lagging => {
                let is_shunned = self.now < self.shunned_until && self.was_far_within(FAR_MEMORY);
                let keeps_up = caught_up
                    && !is_shunned
                    && (self.remote_since.is_none() || !self.majority_is_at_ease())
                    && !self.seen.is_unresponsive
                    && (self.strain < STRAIN_LOW || !self.majority_is_at_ease());
                let since = self.keeping_up_since.unwrap_or(self.now);
                self.keeping_up_since = keeps_up.then_some(since);
                (keeps_up && self.now - since >= self.probation)
                    .then_some((Standing::Online, "caught up"))
            }
            _ => None,
        }
    }

    fn is_too_stale(&self, lag: Duration) -> bool {
        let factor = match (self.most_are_troubled(), self.is_wanted()) {
            (false, _) if self.is_behind_by_many() => 1,
            (false, true) => WANTED_FACTOR,
            (true, true) => WANTED_FACTOR + 1,
            (_, false) => LARGE_ENTRY_FACTOR,
        };
        lag > self.staleness_max * factor
    }

    /// One that lags only because it is often late still ends its transactions by itself.
    pub fn is_stalled(&self) -> bool {
        self.standing == Standing::Lagging
            && self.now - self.standing_since >= STALLED_AFTER
            && (self.seen.is_obstructed || self.seen.is_unresponsive || self.is_behind())
    }

    /// Whether it trails the majority by more than the staleness bound.
    pub fn is_behind(&self) -> bool {
        self.behind_majority.age(self.now) > self.staleness_max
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

    /// The peers that have spoken lately, and are past their recovery.
    fn present(&self) -> impl Iterator<Item = (MemberId, &Gossip)> {
        let present = self.peers().filter(|(_, (heard_at, gossip))| {
            self.now.saturating_sub(*heard_at) < SILENCE && gossip.standing != Standing::Recovering
        });
        present.map(|(member, (_, gossip))| (member, gossip))
    }

    /// What another member last said of itself, or nothing if it is a replica or nobody has heard it lately.
    /// One that this member has had no time to hear of is presumed online.
    pub fn condition_of(&self, now: Duration, member: MemberId) -> Option<Condition> {
        match self.conditions.get(&member) {
            _ if self.is_replica(member) => None,
            Some(&(said_at, condition)) if now.saturating_sub(said_at) < SILENCE => Some(condition),
            // A tick that is overdue will find that it was this member that froze.
            _ => (self.now.saturating_sub(self.out_of_touch_at) < SILENCE
                || now.saturating_sub(self.now) >= SILENCE / 2)
                .then_some(Condition { standing: Standing::Online, is_stalled: false }),
        }
    }

    pub fn standing_of(&self, now: Duration, member: MemberId) -> Option<Standing> {
        self.condition_of(now, member).map(|it| it.standing)
    }

    /// Whether `member` has spoken to this one since any that is now silent fell so.
    pub fn hears(&self, now: Duration, member: MemberId) -> bool {
        self.others.get(&member).is_some_and(|it| now.saturating_sub(it.0) < SILENCE / 2)
    }

    /// The members that this one hears, and whom each of them does. No link of a replica counts.
    pub fn hearing(&self) -> Hearing {
        let is_heard = |at| self.now.saturating_sub(at) < SILENCE && !self.is_replica(self.me);
        let heard_by = |gossip: &Gossip| {
            gossip.heard.iter().map(|it| it.member).filter(|&it| !self.is_replica(it)).collect()
        };
        let heard = self.peers().filter(|(_, (at, _))| is_heard(*at));
        heard.map(|(id, (_, gossip))| (id, heard_by(gossip))).collect()
    }

    pub fn hears_one_that_serves(&self) -> bool {
        self.present().any(|(_, it)| it.standing == Standing::Online)
    }

    pub fn is_at_ease(&self, member: MemberId) -> bool {
        self.present().any(|(id, it)| id == member && it.at_ease)
    }

    /// What at least half of the members present have applied. Those that a client's backend or a job
    /// holds up are left out, unless all are: waiting would not help them. So is one that is behind
    /// because it was asked aside, which would take far too long.
    pub fn majority(&self) -> Position {
        let own = (self.is_held_up(), self.seen.applied);
        let mut members: Vec<_> =
            self.present().map(|(_, it)| (it.is_held_up, it.applied)).collect();
        members.push(own);
        members.sort_unstable();
        let free = members.partition_point(|&(is_held_up, _)| !is_held_up);
        members[if free > 0 { free } else { members.len() } / 2].1
    }

    fn is_held_up(&self) -> bool {
        self.seen.is_held_up
            || self.seen.has_overdue_job
            || self.has_stepped_aside && self.behind_front.age(self.now) > Duration::ZERO
    }

    pub fn has_stepped_aside(&self) -> bool {
        self.has_stepped_aside
    }

    /// The most by which a log is too long among the other voters that serve, if they are a majority.
    pub fn log_excess_of_majority(&self, voters: &[MemberId]) -> Option<u64> {
        let serving = self
            .present()
            .filter(|(id, it)| it.standing == Standing::Online && voters.contains(id));
        let sizes: Vec<_> = serving.map(|(_, it)| it.log_excess_bytes).collect();
        sizes.iter().copied().max().filter(|_| 2 * sizes.len() > voters.len())
    }

    /// Whether all members are held up, and this one is the first of them.
    pub fn must_break_hold_up(&self, me: MemberId) -> bool {
        self.seen.is_held_up && self.present().all(|(id, it)| it.is_held_up && me < id)
    }

    /// Until when a snapshot is known to be within the staleness bound, if nothing more is applied.
    pub fn fresh_until(&self) -> Duration {
        if !self.confirmed {
            return Duration::ZERO;
        }
        let applied_at = self.now - self.staleness(self.now);
        // Whatever was committed since a majority last spoke may be unknown here.
        let known = |(member, &sent_after): (&MemberId, &Duration)| {
            let heard_at = self.others[member].0;
            // What this member has yet to apply is older than it looks, by its time in transit.
            sent_after.saturating_sub(heard_at.saturating_sub(applied_at))
        };
        let peers = self.sent_after.iter().filter(|(member, _)| !self.is_replica(**member));
        let own = Some(applied_at).filter(|_| !self.is_replica(self.me));
        let mut times: Vec<_> = peers.map(known).chain(own).collect();
        times.sort_unstable();
        let on_majority = times.iter().nth_back(self.seen.voters / 2);
        on_majority.map_or(Duration::ZERO, |&at| at + self.staleness_max)
    }

    pub fn staleness(&self, now: Duration) -> Duration {
        self.behind_front.age(now)
    }

    pub fn standing(&self) -> Standing {
        self.standing
    }

    pub fn standing_since(&self) -> Duration {
        self.standing_since
    }

    pub fn gossip(&self) -> Gossip {
        let at_ease = self.standing == Standing::Online
            && self.strain < STRAIN_LOW
            && !self.seen.is_unresponsive
            && self.remote_since.is_none();
        let troubled = self.now < self.troubled_until;
        let heard = self.others.iter().map(|(&member, (at, it))| Heard {
            member,
            sent_at: it.sent_at,
            age: self.now.saturating_sub(*at),
            condition: it.condition(),
        });
        Gossip {
            standing: self.standing,
            applied: self.seen.applied,
            at_ease,
            troubled,
            mean_queue: self.mean_queue,
            is_stalled: self.is_stalled(),
            is_held_up: self.is_held_up(),
            for_jobs: Feedback::None,
            log_excess_bytes: 0,
            sent_at: self.now,
            heard: heard.filter(|it| it.age < SILENCE).collect(),
        }
    }

    /// What the other members that serve ask of jobs.
    pub fn feedback_for_jobs(&self) -> Feedback {
        let online = self.present().filter(|(_, it)| it.standing == Standing::Online);
        online.map(|(_, it)| it.for_jobs).max().unwrap_or_default()
    }

    pub fn is_busy(&self) -> bool {
        self.busy
    }

    pub fn tick_period(&self) -> Duration {
        if self.busy { BUSY_TICK } else { QUIET_TICK }
    }

    pub fn wants_barrier(&self) -> bool {
        !self.confirmed
    }

    /// The member best placed to lead.
    pub fn fittest(&self) -> Option<MemberId> {
        self.present().max_by_key(|(_, it)| (it.at_ease, it.applied)).map(|(member, _)| member)
    }

    /// Whether a transaction that was running on `member` can no longer commit.
    pub fn is_gone(&self, now: Duration, member: MemberId) -> bool {
        let serves = |it: &Condition| it.standing != Standing::Minority && !it.is_stalled;
        let serving = self.conditions.get(&member).filter(|(_, it)| serves(it));
        let heard_at = serving.map_or(Duration::ZERO, |&(heard_at, _)| heard_at);
        self.is_replica(member) || now.saturating_sub(heard_at.max(self.out_of_touch_at)) > ABSENCE
    }

    /// Whether that member had heard this one `within` that time when it last spoke. If not, it cannot be asked for anything.
    /// Nor is a replica.
    pub fn is_heard_by(&self, member: MemberId, within: Duration) -> bool {
        let is_echo = |it: &Heard| it.member == self.me && it.age < within;
        self.peers().any(|(id, (_, gossip))| id == member && gossip.heard.iter().any(is_echo))
    }

    pub fn others(&self, now: Duration) -> Vec<MemberProgress> {
        let progress = |(&member, &(heard_at, Gossip { standing, applied, .. }))| MemberProgress {
            member,
            standing,
            applied,
            silent_for: now.saturating_sub(heard_at),
        };
        self.others.iter().map(progress).collect()
    }
}
