//! Load shedding: decides when the oldest transaction in a long queue is refused.
//!
//! A burst gets the full deadline. Once that has been missed the loop is overloaded. A waiting
//! transaction will then hardly be served, so it is refused almost at once.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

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
pub const SHED_COUNT_PERIOD: Duration = Duration::from_secs(1);

/// A client is established if it had gone this long without being shed when a surge began. That is
/// longer than a mass of reconnecting clients takes from its first login to a long queue.
const ESTABLISHED_AFTER: Duration = Duration::from_millis(1500);

/// Surges this close together are one, so that a lull does not make the new clients established.
const LULL_MAX: Duration = Duration::from_secs(2);

/// The state of one role's overload, if it has one.
#[derive(Debug)]
pub struct Shedding {
    wait_max: Duration,
    spared: usize,
    overloaded_until: Duration,
    /// When the latest surge formed, and when it will count as gone.
    surge: Range<Duration>,
    prompt_refusals: usize,
    /// When the last `spared + 1` clients were counted.
    shed_clients: VecDeque<Duration>,
}

impl Shedding {
    pub fn new(wait_max: Duration, spared: usize) -> Self {
        Self {
            wait_max,
            spared,
            overloaded_until: Duration::ZERO,
            surge: Range::default(),
            prompt_refusals: 0,
            shed_clients: VecDeque::new(),
        }
    }

    /// Whether a transaction has been shed lately.
    pub fn is_overloaded(&self, now: Duration) -> bool {
        now < self.overloaded_until
    }

    /// Whether a client that logged in or was last shed at `since` was there before the surge.
    pub fn is_established(&self, since: Duration, now: Duration) -> bool {
        since + ESTABLISHED_AFTER <= self.surge_start(now)
    }

    /// Starts a surge, or extends the present one.
    pub fn note_surge(&mut self, now: Duration) {
        self.surge = self.surge_start(now)..now + LULL_MAX;
    }

    /// When the present surge began, or `now` if there is none.
    fn surge_start(&self, now: Duration) -> Duration {
        if self.surge.contains(&now) { self.surge.start } else { now }
    }

    /// Counts an admitted transaction, which earns some prompt refusals.
    pub fn count_grant(&mut self, has_time_to_spare: bool) {
        let earned =
            if has_time_to_spare { REFUSALS_PER_GRANT } else { REFUSALS_PER_GRANT_WHEN_BUSY };
        self.prompt_refusals = (self.prompt_refusals + earned).min(self.spared);
    }

    /// Counts a client that was shed. Call it at most once for each in a [`SHED_COUNT_PERIOD`].
    pub fn count_shed_client(&mut self, now: Duration) {
        self.shed_clients.push_back(now);
        if self.shed_clients.len() > self.spared + 1 {
            self.shed_clients.pop_front();
        }
    }

    /// Whether more distinct clients have been shed lately than a queue spares. Prompt refusals
    /// keep the queue short, so its length no longer shows the surge. This count does, and a few
    /// busy clients cannot keep it up however often they come back.
    pub fn is_shedding_widely(&self, now: Duration) -> bool {
        self.shed_clients.len() > self.spared
            && now.saturating_sub(self.shed_clients[0]) < SHED_COUNT_PERIOD
    }

    /// Whether the oldest transaction of a surge, which has waited so long, is shed now.
    pub fn sheds(&mut self, waited: Duration, now: Duration) -> bool {
        let is_prompt = self.is_overloaded(now) && waited >= PROMPT && self.prompt_refusals > 0;
        self.prompt_refusals -= usize::from(is_prompt);
        let sheds = is_prompt || waited >= self.wait_max;
        if sheds {
            self.overloaded_until = now + MEMORY;
            self.note_surge(now);
        }
        sheds
    }

    /// Whether to serve the newest request instead of the oldest. In an overload that leaves the
    /// waiting to those who will be shed. When few are, the oldest moves up slowly, so there is a
    /// limit to how long it is overtaken.
    pub fn serves_newest(&self, oldest_waited: Duration, now: Duration) -> bool {
        self.is_overloaded(now) && oldest_waited < 2 * self.wait_max
    }
}
