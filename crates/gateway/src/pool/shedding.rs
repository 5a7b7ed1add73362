//! Decides when the oldest transaction in the queue is given up.
//!
//! A burst gets the full deadline. Once that has been missed the loop is overloaded, a waiting
//! transaction will hardly be served, and the kindest thing is to say so at once.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::Patience;

/// The deadline in an overload.
const PROMPT: Duration = Duration::from_millis(5);

/// An overload is over when nobody has been shed for this long.
const MEMORY: Duration = Duration::from_millis(100);

/// Prompt refusals for each transaction admitted. Three times the capacity needs two. Without a
/// bound, clients that retry at once would have the loop do nothing but refuse.
const REFUSALS_PER_GRANT: usize = 4;

/// The same while the core has no time to spare. Refusing then comes out of what is committed,
/// at up to a quarter of a short transaction each, so the rest wait for the full deadline.
const REFUSALS_PER_GRANT_WHEN_BUSY: usize = 1;

/// The time over which shed clients are counted, each only once.
pub const HEAD_COUNT_PERIOD: Duration = Duration::from_secs(1);

/// A regular has gone this long without being shed when a crowd forms. It is longer than a
/// stampede takes from its first login to being a crowd.
const TENURE: Duration = Duration::from_millis(1500);

/// Crowds this close together are one, so that a lull does not make regulars of a stampede.
const LULL_MAX: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub struct Shedding {
    pub patience: Patience,
    wait_max: Duration,
    spared: usize,
    overloaded_until: Duration,
    /// When the latest crowd formed, and when it will count as gone.
    crowd: Range<Duration>,
    prompt_refusals: usize,
    /// When the last `spared + 1` clients were counted.
    heads: VecDeque<Duration>,
}

impl Shedding {
    pub fn new(wait_max: Duration, spared: usize) -> Self {
        let (patience, overloaded_until, crowd, heads) = Default::default();
        Self { patience, wait_max, spared, overloaded_until, crowd, prompt_refusals: 0, heads }
    }

    pub fn is_overloaded(&self, now: Duration) -> bool {
        now < self.overloaded_until
    }

    /// Whether a client that logged in or was last shed at `since` was there before the crowd.
    pub fn is_regular(&self, since: Duration, now: Duration) -> bool {
        since + TENURE <= self.crowd_formed(now)
    }

    pub fn has_crowd(&self, now: Duration) -> bool {
        self.crowd.contains(&now)
    }

    pub fn note_crowd(&mut self, now: Duration) {
        self.crowd = self.crowd_formed(now)..now + LULL_MAX;
    }

    /// When the crowd formed, if there is one now.
    fn crowd_formed(&self, now: Duration) -> Duration {
        if self.has_crowd(now) { self.crowd.start } else { now }
    }

    pub fn count_grant(&mut self, has_time_to_spare: bool) {
        let earned =
            if has_time_to_spare { REFUSALS_PER_GRANT } else { REFUSALS_PER_GRANT_WHEN_BUSY };
        self.prompt_refusals = (self.prompt_refusals + earned).min(self.spared);
    }

    /// A client was shed that has not been counted within [`HEAD_COUNT_PERIOD`].
    pub fn count_head(&mut self, now: Duration) {
        self.heads.push_back(now);
        if self.heads.len() > self.spared + 1 {
            self.heads.pop_front();
        }
    }

    /// Prompt refusals keep the queue short, so its length no longer shows the crowd. Counting
    /// clients does, and a few busy ones cannot keep the count up however often they come back.
    pub fn is_mobbed(&self, now: Duration) -> bool {
        self.heads.len() > self.spared && now.saturating_sub(self.heads[0]) < HEAD_COUNT_PERIOD
    }

    /// Whether the oldest in a crowd, who has waited so long, is shed now.
    pub fn sheds(&mut self, waited: Duration, now: Duration) -> bool {
        let is_prompt = self.is_overloaded(now) && waited >= PROMPT && self.prompt_refusals > 0;
        self.prompt_refusals -= usize::from(is_prompt);
        let sheds = is_prompt || waited >= self.wait_max;
        if sheds {
            self.overloaded_until = now + MEMORY;
            self.note_crowd(now);
        }
        sheds
    }

    /// Whether one that has waited so long would hardly be served before it leaves, as others have.
    pub fn is_too_late(&self, waited: Duration, now: Duration) -> bool {
        self.patience.limit(self.wait_max, now).is_some_and(|limit| waited >= limit)
    }

    /// In an overload the waiting is left to those who will be shed. When few are, the oldest
    /// moves up slowly, so there is a limit to how long it is overtaken.
    pub fn serves_newest(&self, oldest_waited: Duration, now: Duration) -> bool {
        self.is_overloaded(now) && oldest_waited < 2 * self.wait_max
    }
}
