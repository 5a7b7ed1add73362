//! Decides when the oldest transaction in the queue is given up.
//!
//! A burst gets the full deadline. Once that has been missed the loop is overloaded, a waiting
//! transaction will hardly be served, and the kindest thing is to say so at once.

use std::collections::VecDeque;
use std::time::Duration;

/// The deadline in an overload.
const PROMPT: Duration = Duration::from_millis(5);

/// An overload is over when nobody has been shed for this long.
const MEMORY: Duration = Duration::from_millis(100);

/// Prompt refusals for each transaction admitted. Three times the capacity needs two. Without a
/// bound, clients that retry at once would have the loop do nothing but refuse.
const REFUSALS_PER_GRANT: usize = 4;

/// The time over which shed clients are counted, each only once.
pub const HEAD_COUNT_PERIOD: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Shedding {
    wait_max: Duration,
    spared: usize,
    overloaded_until: Duration,
    prompt_refusals: usize,
    /// When the last `spared + 1` clients were counted.
    heads: VecDeque<Duration>,
}

impl Shedding {
    pub fn new(wait_max: Duration, spared: usize) -> Self {
        let heads = VecDeque::new();
        Self { wait_max, spared, overloaded_until: Duration::ZERO, prompt_refusals: 0, heads }
    }

    pub fn count_grant(&mut self) {
        self.prompt_refusals = (self.prompt_refusals + REFUSALS_PER_GRANT).min(self.spared);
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
        let is_prompt = now < self.overloaded_until && waited >= PROMPT && self.prompt_refusals > 0;
        self.prompt_refusals -= usize::from(is_prompt);
        let sheds = is_prompt || waited >= self.wait_max;
        if sheds {
            self.overloaded_until = now + MEMORY;
        }
        sheds
    }

    /// In an overload the waiting is left to those who will be shed. When few are, the oldest
    /// moves up slowly, so there is a limit to how long it is overtaken.
    pub fn serves_newest(&self, oldest_waited: Duration, now: Duration) -> bool {
        now < self.overloaded_until && oldest_waited < 2 * self.wait_max
    }
}
