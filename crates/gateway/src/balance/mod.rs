//! Load balancing among members: which logins to redirect, and how fast to close sessions.
//!
//! After a fault, clients crowd onto whichever members answered first, and stay. A member cannot
//! tell a client where to go. It can only close its session between two transactions, and refuse
//! its next login with 57P03, after which a driver with several hosts tries the next.
//!
//! Both hurt a client that knows only one host. So a member closes only sessions that logged in
//! around a fault or that asked for it, only while it queues and others have room, and only for as
//! long as those clients turn up elsewhere. It refuses at most one login for each closed session.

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

/// No client is sent on to a member that has not reported for this long.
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

/// The share of its sessions that a member closes each second, if it has all of the group's load,
/// and if it has hardly more than its share. The first evens out five members in about 15 s.
const CLOSE_RATE_MAX: f32 = 0.18;
const CLOSE_RATE_MIN: f32 = 0.03;

/// A trial of closing is judged once it has lasted this long and closed this many sessions.
const TRIAL_TIME: Duration = Duration::from_secs(2);
const TRIAL_CLOSES: u64 = 8;

/// How long after the last close in the group its client may still be redirected.
const RECONNECT_TIME: Duration = Duration::from_secs(5);

/// Clients that arrive while other members close sessions may be moved on in turn, but only this
/// long after the closing began. Two members could otherwise keep each other at it for ever.
const CASCADE_TIME_MAX: Duration = Duration::from_secs(30);

/// What a client asked for with `interlock.load_balance`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Preference {
    /// It may be moved if it has failed over.
    Auto,
    /// It lists every member, in the order of their ids, and wants to be given one.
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
    logins: u64,
    closes: u64,
}

/// Whether the clients that this member closes reconnect to others.
#[derive(Clone, Copy, Debug)]
struct Trial {
    began: Duration,
    closes: u64,
    logins_elsewhere: u64,
}

#[derive(Debug)]
pub struct Balancer {
    member: MemberId,
    now: Duration,
    own: Report,
    queued: f32,
    others: BTreeMap<MemberId, (Duration, Report)>,
    /// When clients were failing over, oldest first.
    failovers: VecDeque<Range<Duration>>,
    trial: Option<Trial>,
    /// Since the last fault, closed clients have been seen not to go elsewhere.
    has_given_up: bool,
    /// Logins that may still be refused, and until when.
    refusals_left: u64,
    rebalancing_until: Duration,
    rebalancing_since: Duration,
    /// Logins with [`Preference::On`] that were passed on since the last that was taken.
    passed_on: usize,
}

impl Balancer {
    pub fn new(member: MemberId) -> Self {
        Self {
            member,
            now: Duration::ZERO,
            own: Report::default(),
            queued: 0.0,
            others: BTreeMap::new(),
            failovers: VecDeque::new(),
            trial: None,
            has_given_up: false,
            refusals_left: 0,
            rebalancing_until: Duration::ZERO,
            rebalancing_since: Duration::ZERO,
            passed_on: 0,
        }
    }

    /// Takes in another member's report.
    pub fn hear(&mut self, now: Duration, member: MemberId, report: Report) {
        let Some((_, last)) = self.others.insert(member, (now, report)) else { return };
        let closes = report.closes.saturating_sub(last.closes);
        if closes > 0 {
            self.expect_reconnections(now, closes);
            if !self.has_given_up && now < self.rebalancing_since + CASCADE_TIME_MAX {
                self.note_failovers(now.saturating_sub(REPORT_AGE_MAX)..now + RECONNECT_TIME);
            }
        }
        if last.is_online && !report.is_online {
            self.note_fault(now);
        }
        if let Some(trial) = self.trial.as_mut().filter(|_| !report.is_closing) {
            trial.logins_elsewhere += report.logins.saturating_sub(last.logins);
        }
    }

    /// Notes that clients have reason to fail over now, or are waiting for this member to serve.
    pub fn note_fault(&mut self, now: Duration) {
        self.has_given_up = false;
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
        self.own.is_online = sample.is_online;
        self.own.logins = sample.logins;

        let known = self.others.len();
        self.others.retain(|_, (heard_at, _)| now.saturating_sub(*heard_at) < FAILURE_TIMEOUT);
        if self.others.len() < known {
            self.note_fault(now);
        }
        if now >= self.rebalancing_until {
            self.refusals_left = 0;
            self.trial = None;
        }
        self.judge_trial();
        self.own.is_closing = sample.is_online && self.should_close();
        self.own
    }

    /// Starts at a wide margin and only while transactions queue, and then goes on until it is even.
    fn should_close(&self) -> bool {
        let Some(least) = self.available().map(|(_, it)| it.load).reduce(f32::min) else {
            return false;
        };
        let (load, mean) = (self.own.load, self.mean_load(|_| true));
        if self.own.is_closing {
            load > 1.05 * mean && load > 1.25 * least + 0.5
        } else {
            self.queued >= QUEUED_MIN && load > 1.1 * mean && load > 1.5 * least + 1.0
        }
    }

    /// Leaves the present sessions alone if few of those that were closed went elsewhere.
    fn judge_trial(&mut self) {
        let now = self.now;
        let is_over = |it: &mut Trial| it.closes >= TRIAL_CLOSES && now >= it.began + TRIAL_TIME;
        if self.trial.take_if(is_over).is_some_and(|it| it.logins_elsewhere < it.closes / 4) {
            self.failovers.clear();
            self.has_given_up = true;
        }
    }

    /// The share of its movable sessions that this member should close each second.
    pub fn close_rate(&self) -> f32 {
        if !self.own.is_closing {
            return 0.0;
        }
        let excess = 1.0 - self.mean_load(|_| true) / self.own.load;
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
        self.trial.get_or_insert(Trial { began: now, closes: 0, logins_elsewhere: 0 }).closes += 1;
        self.expect_reconnections(now, 1);
    }

    fn expect_reconnections(&mut self, now: Duration, count: u64) {
        if now >= self.rebalancing_until {
            self.rebalancing_since = now;
        }
        self.refusals_left += count;
        self.rebalancing_until = now + RECONNECT_TIME;
    }

    /// Decides whether to refuse a login so that it goes to another member. The member with the
    /// least load never does while the group rebalances, nor the last one otherwise.
    pub fn redirects(&mut self, preference: Preference) -> bool {
        match preference {
            Preference::Off => false,
            _ if self.now < self.rebalancing_until => {
                let has_enough = self.own.load > 1.1 * self.mean_load(|it| !it.is_closing) + 0.1;
                let redirects = self.refusals_left > 0 && (self.own.is_closing || has_enough);
                self.refusals_left -= u64::from(redirects);
                redirects
            }
            Preference::Auto => false,
            Preference::On => {
                // Taking one login and passing one on for each later member is a round robin.
                let later = self.available().filter(|&(member, _)| member > self.member).count();
                let redirects = self.passed_on < later;
                self.passed_on = if redirects { self.passed_on + 1 } else { 0 };
                redirects
            }
        }
    }

    /// The other members that could take a client.
    fn available(&self) -> impl Iterator<Item = (MemberId, &Report)> {
        let available = self.others.iter().filter(|(_, (heard_at, report))| {
            report.is_online && self.now.saturating_sub(*heard_at) < REPORT_AGE_MAX
        });
        available.map(|(&member, (_, report))| (member, report))
    }

    /// The mean load of this member and those available ones that `counts`.
    fn mean_load(&self, counts: impl Fn(&Report) -> bool) -> f32 {
        let others = self.available().map(|(_, it)| it).filter(|it| counts(it));
        let (sum, count) =
            others.fold((self.own.load, 1.0), |(sum, n), it| (sum + it.load, n + 1.0));
        sum / count
    }
}
