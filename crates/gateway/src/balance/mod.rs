//! Load balancing among members: which sessions to close, and how fast.
//!
//! After a fault, clients crowd onto whichever members answered first, and stay. A member cannot
//! tell a client where to go. It can only close its session between two transactions, after which a
//! driver that shuffles its hosts, or a load balancer, may pick another.
//!
//! No login is refused for balance. A member does not know a client's hosts, so it cannot tell
//! whether it is the last of them that works.
//!
//! Closing hurts a client that comes straight back. So a member closes only sessions that logged in
//! around a fault or that asked for it, only while it queues and others have room, and only for as
//! long as those clients stay away and turn up elsewhere.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use interlock_writeset::MemberId;
use serde::{Deserialize, Serialize};

/// How often a member samples its load and tells the others.
pub const TICK: Duration = Duration::from_millis(100);

/// The time constant of the moving averages.
const SMOOTHING: Duration = Duration::from_millis(500);

/// No session is closed for the sake of a member that has not reported for this long.
const REPORT_AGE_MAX: Duration = Duration::from_millis(350);

/// A member that has not reported for this long has failed.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(2);

/// A session that logs in this long before a fault is noticed, or this long after it, is taken to
/// have failed over. Clients notice a crash before the members do, and a frozen member later.
const BEFORE_FAULT: Duration = Duration::from_secs(3);
const AFTER_FAULT: Duration = Duration::from_secs(30);

/// Failover periods that are remembered. Sessions from older ones stay where they are.
const FAILOVERS_MAX: usize = 64;

/// A member queues if on average this many transactions of each loop wait for a backend.
const QUEUED_MIN: f32 = 1.0;

/// A member in which nothing has waited for this long is not overloaded, whatever its averages say.
const QUEUE_AGE_MAX: Duration = Duration::from_millis(500);

/// The share of its sessions that a member closes each second, if it has all of the group's load,
/// and if it has hardly more than its share. The first evens out five members in about 15 s.
const CLOSE_RATE_MAX: f32 = 0.28;
const CLOSE_RATE_MIN: f32 = 0.03;

/// A trial of closing is judged once it has lasted this long and closed this many sessions.
const TRIAL_TIME: Duration = Duration::from_secs(2);
const TRIAL_CLOSES: u64 = 8;

/// After a trial has failed, not even sessions that asked for it are closed for this long.
const PAUSE_AFTER_TRIAL: Duration = Duration::from_secs(30);

/// How long after the last close in the group its client may still be on its way.
const RECONNECT_TIME: Duration = Duration::from_secs(5);

/// Clients that arrive while other members close sessions may be moved on in turn, but only this
/// long after the closing began. Two members could otherwise keep each other at it for ever.
const CASCADE_TIME_MAX: Duration = Duration::from_secs(30);

/// What a client asked for with `interlock.load_balance`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Preference {
    /// It may be moved if it has failed over.
    Auto,
    /// It may be moved at any time.
    On,
    Off,
}

/// What a member observes of itself at a tick.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    pub is_online: bool,
    /// Transactions for each loop: all that are under way, and those of them that wait for a backend.
    pub load: f32,
    pub queued: f32,
    pub sessions: u64,
    /// Since the process started.
    pub logins: u64,
}

/// What a member tells the others.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    is_online: bool,
    is_closing: bool,
    /// The moving average of [`Sample::load`].
    load: f32,
    sessions: u64,
    logins: u64,
    closes: u64,
}

/// Whether the clients that this member closes reconnect to others.
#[derive(Debug, Default)]
struct Trial {
    began: Duration,
    closes: u64,
    /// How many this member had at the start.
    sessions: u64,
    logins_elsewhere: u64,
    closes_elsewhere: u64,
    /// By how many each other member's sessions have grown.
    gains: BTreeMap<MemberId, i64>,
}

impl Trial {
    /// How many of the closed clients seem to have moved. Logins elsewhere may be anybody's, so this
    /// member must also have fewer sessions. While it gets those that others close, somebody must
    /// at least have more.
    fn moved(&self, sessions: u64) -> u64 {
        let gained: i64 = self.gains.values().filter(|&&gain| gain > 0).sum();
        let left = |arrivals: u64| (self.sessions + arrivals).saturating_sub(sessions);
        let passed_on = left(self.closes_elsewhere).min(gained.unsigned_abs());
        self.logins_elsewhere.min(left(0).max(passed_on))
    }
}

#[derive(Debug, Default)]
pub struct Balancer {
    now: Duration,
    own: Report,
    queued: f32,
    /// When a transaction was last seen to wait for a backend.
    queued_at: Duration,
    others: BTreeMap<MemberId, (Duration, Report)>,
    /// When clients were failing over, oldest first.
    failovers: VecDeque<Range<Duration>>,
    trial: Option<Trial>,
    /// Since the last fault, closed clients have been seen not to go elsewhere.
    has_given_up: bool,
    paused_until: Duration,
    /// While some member of the group has been closing sessions.
    rebalancing_until: Duration,
    rebalancing_since: Duration,
}

impl Balancer {
    /// Takes in another member's report.
    pub fn hear(&mut self, now: Duration, member: MemberId, report: Report) {
        let Some((_, last)) = self.others.insert(member, (now, report)) else { return };
        if report.closes > last.closes {
            self.expect_reconnections(now);
            if !self.has_given_up && now < self.rebalancing_since + CASCADE_TIME_MAX {
                self.note_failovers(now.saturating_sub(REPORT_AGE_MAX)..now + RECONNECT_TIME);
            }
        }
        if last.is_online && !report.is_online {
            self.note_fault(now);
        }
        if let Some(trial) = &mut self.trial {
            trial.logins_elsewhere += report.logins.saturating_sub(last.logins);
            trial.closes_elsewhere += report.closes.saturating_sub(last.closes);
            *trial.gains.entry(member).or_default() +=
                report.sessions as i64 - last.sessions as i64;
        }
    }

    /// Notes that clients have reason to fail over now, or are waiting for this member to serve.
    pub fn note_fault(&mut self, now: Duration) {
        (self.has_given_up, self.paused_until) = (false, now);
        self.note_failovers(now.saturating_sub(BEFORE_FAULT)..now + AFTER_FAULT);
    }

    fn note_failovers(&mut self, period: Range<Duration>) {
        match self.failovers.back_mut() {
            Some(last) if last.end >= period.start => last.end = last.end.max(period.end),
            _ => self.failovers.push_back(period),
        }
        if self.failovers.len() > FAILOVERS_MAX {
            self.failovers.pop_front();
        }
    }

    /// Updates the averages, decides whether to close sessions, and returns what to tell the others.
    pub fn tick(&mut self, now: Duration, sample: Sample) -> Report {
        let elapsed = now - std::mem::replace(&mut self.now, now);
        let weight = elapsed.min(TICK).div_duration_f32(SMOOTHING);
        self.own.load += weight * (sample.load - self.own.load);
        self.queued += weight * (sample.queued - self.queued);
        if sample.queued > 0.0 {
            self.queued_at = now;
        }
        self.own.is_online = sample.is_online;
        self.own.logins = sample.logins;
        self.own.sessions = sample.sessions;

        let known = self.others.len();
        self.others.retain(|_, (heard_at, _)| now.saturating_sub(*heard_at) < FAILURE_TIMEOUT);
        if self.others.len() < known {
            self.note_fault(now);
        }
        if now >= self.rebalancing_until {
            self.trial = None;
        }
        self.judge_trial();
        self.own.is_closing = sample.is_online && now >= self.paused_until && self.should_close();
        self.own
    }

    /// Starts at a wide margin and a steady queue. Goes on until it is even, or nothing queues.
    fn should_close(&self) -> bool {
        if self.now - self.queued_at >= QUEUE_AGE_MAX {
            return false;
        }
        let Some(least) = self.available().map(|it| it.load).reduce(f32::min) else {
            return false;
        };
        let (load, mean) = (self.own.load, self.mean_load());
        if self.own.is_closing {
            load > 1.05 * mean && load > 1.25 * least + 0.5
        } else {
            self.queued >= QUEUED_MIN && load > 1.1 * mean && load > 1.35 * least + 1.0
        }
    }

    /// Leaves the present sessions alone if few of those that were closed went elsewhere.
    fn judge_trial(&mut self) {
        let now = self.now;
        let is_over = |it: &mut Trial| it.closes >= TRIAL_CLOSES && now >= it.began + TRIAL_TIME;
        if self.trial.take_if(is_over).is_some_and(|it| it.moved(self.own.sessions) < it.closes / 4)
        {
            self.failovers.clear();
            (self.has_given_up, self.paused_until) = (true, now + PAUSE_AFTER_TRIAL);
        }
    }

    /// The share of its movable sessions that this member should close each second.
    pub fn close_rate(&self) -> f32 {
        if !self.own.is_closing {
            return 0.0;
        }
        let excess = 1.0 - self.mean_load() / self.own.load;
        (CLOSE_RATE_MAX * excess).max(CLOSE_RATE_MIN)
    }

    pub fn is_movable(&self, preference: Preference, logged_in_at: Duration) -> bool {
        match preference {
            Preference::Auto => self.failovers.iter().any(|it| it.contains(&logged_in_at)),
            Preference::On => true,
            Preference::Off => false,
        }
    }

    /// Counts a session that this member has closed.
    pub fn closed(&mut self, now: Duration) {
        self.own.closes += 1;
        let trial = Trial { began: now, sessions: self.own.sessions, ..Trial::default() };
        self.trial.get_or_insert(trial).closes += 1;
        self.expect_reconnections(now);
    }

    fn expect_reconnections(&mut self, now: Duration) {
        if now >= self.rebalancing_until {
            self.rebalancing_since = now;
        }
        self.rebalancing_until = now + RECONNECT_TIME;
    }

    /// Whether a client that this member has no room for has anywhere else to go.
    pub fn has_alternative(&self) -> bool {
        self.others.values().any(|(_, report)| report.is_online)
    }

    /// The other members that are online, and have just said so.
    pub fn responsive(&self) -> impl Iterator<Item = MemberId> {
        self.others.iter().filter(|(_, it)| self.is_available(it)).map(|(&member, _)| member)
    }

    /// The other members that have not fallen silent, in service or not.
    pub fn alive(&self) -> impl Iterator<Item = MemberId> {
        self.others.keys().copied()
    }

    fn is_available(&self, (heard_at, report): &(Duration, Report)) -> bool {
        report.is_online && self.now.saturating_sub(*heard_at) < REPORT_AGE_MAX
    }

    /// The other members that could take a client.
    fn available(&self) -> impl Iterator<Item = &Report> {
        self.others.values().filter(|it| self.is_available(it)).map(|(_, report)| report)
    }

    /// The mean load of this member and the available ones.
    fn mean_load(&self) -> f32 {
        let add = |(sum, count), it: &Report| (sum + it.load, count + 1.0);
        let (sum, count) = self.available().fold((self.own.load, 1.0), add);
        sum / count
    }
}
