//! Bounds the wait of one member's clients for a hot row, whether for a turn or for a convoy.
//!
//! Like the pool's queue, it is bounded only if it is a crowd, or if its clients keep leaving. The first
//! waiter to pass the limit shows an overload. Newcomers whose expected wait is too long are then refused at once.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::Limits;
use crate::pool::{Patience, QUEUE_LENGTH_MIN};

/// About how far back the rate of service looks. It spans the runs in which members take their turns.
const RATE_MEMORY: Duration = Duration::from_secs(1);

/// An overload is over when nobody has been refused for this long.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(1);

/// Refusals keep the queue short, so a client counts towards its crowd for this long after one. A few
/// clients that come straight back cannot keep that count up.
const HEAD_COUNT_PERIOD: Duration = Duration::from_secs(5);

/// From this expected wait on, a queue is not joined on a guess.
const LONG_WAIT: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct RowQueue {
    waiting: usize,
    /// How many have been served, each counting for less as it ages, as of `served_at`.
    served: f64,
    served_at: Duration,
    overloaded_until: Duration,
    /// When each of these clients was refused, unless it has joined since.
    refused: FxHashMap<u32, Duration>,
    patience: Patience,
}

impl RowQueue {
    pub fn join(&mut self, client: u32) {
        self.waiting += 1;
        self.refused.remove(&client);
    }

    pub fn leave(&mut self) {
        self.waiting -= 1;
    }

    /// One that could not be refused while it waited shows an overload in the same way.
    pub fn note_served(&mut self, waited: Duration, limits: &Limits, now: Duration) {
        (self.served, self.served_at) = (self.served_lately(now) + 1.0, now);
        if self.limit(limits, now).is_some_and(|limit| waited >= limit) {
            self.overloaded_until = now + OVERLOAD_MEMORY;
        }
    }

    pub fn note_departure(&mut self, waited: Duration, now: Duration) {
        self.patience.note_departure(waited, now);
    }

    pub fn is_moving(&self, now: Duration) -> bool {
        self.served > 0.0 && now < self.served_at + RATE_MEMORY
    }

    pub fn has_served_since(&self, time: Duration) -> bool {
        self.served_at > time
    }

    pub fn is_long(&self, now: Duration) -> bool {
        self.outlasts(LONG_WAIT, now)
    }

    /// Whether this client is refused now, having waited so long. A newcomer has not waited at all.
    pub fn refuses(
        &mut self,
        client: u32,
        waited: Option<Duration>,
        limits: &Limits,
        now: Duration,
    ) -> bool {
        // Those who get in must mostly be served well within the limit, since the estimate is rough.
        let refuses = self.limit(limits, now).is_some_and(|limit| match waited {
            None => now < self.overloaded_until && self.outlasts(limit / 2, now),
            Some(waited) => waited >= limit && self.waiting > QUEUE_LENGTH_MIN,
        });
        if refuses {
            self.overloaded_until = now + OVERLOAD_MEMORY;
            self.refused.insert(client, now);
        }
        refuses
    }

    /// Forgets what is too old. Returns whether anything is left.
    pub fn sweep(&mut self, now: Duration) -> bool {
        self.refused.retain(|_, at| now < *at + HEAD_COUNT_PERIOD);
        self.waiting + self.refused.len() > 0
            || now < self.served_at + RATE_MEMORY
            || !self.patience.is_forgotten(now)
    }

    fn limit(&self, limits: &Limits, now: Duration) -> Option<Duration> {
        match self.waiting + self.refused.len() > limits.queue_spared {
            true => Some(limits.queue_wait_max),
            false => self.patience.limit(limits.queue_wait_max, now),
        }
    }

    /// Whether a newcomer can expect to wait for longer than this.
    fn outlasts(&self, time: Duration, now: Duration) -> bool {
        let served_meanwhile = self.served_lately(now) * time.div_duration_f64(RATE_MEMORY);
        self.waiting >= QUEUE_LENGTH_MIN && self.waiting as f64 > served_meanwhile
    }

    fn served_lately(&self, now: Duration) -> f64 {
        self.served * (-now.saturating_sub(self.served_at).div_duration_f64(RATE_MEMORY)).exp()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::ops::Range;

    use super::*;

    fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    /// A row that serves one buyer in each period, and buyers who leave when their patience ends.
    struct Row {
        queue: RowQueue,
        period_ms: u64,
        patience: Duration,
        waiting: VecDeque<(u32, Duration)>,
        free: VecDeque<u32>,
    }

    /// The waits of those who were served and of those who were refused, and how many left.
    #[derive(Default)]
    struct Tally {
        served: Vec<Duration>,
        refused: Vec<Duration>,
        left: usize,
    }

    impl Row {
        fn new(period_ms: u64, clients: u32, patience: Duration) -> Self {
            let (queue, waiting) = Default::default();
            Self { queue, period_ms, patience, waiting, free: (0..clients).collect() }
        }

        /// A buyer comes every `gap_ms`, if a client is free.
        fn offer(&mut self, gap_ms: u64, seconds: Range<u64>) -> Tally {
            let (mut tally, limits) = (Tally::default(), Limits::default());
            for at in 1000 * seconds.start..1000 * seconds.end {
                let now = ms(at);
                if at % gap_ms == 0
                    && let Some(client) = self.free.pop_front()
                {
                    if self.queue.refuses(client, None, &limits, now) {
                        tally.refused.push(Duration::ZERO);
                        self.free.push_back(client);
                    } else {
                        self.queue.join(client);
                        self.waiting.push_back((client, now));
                    }
                }
                let mut has_turn = at % self.period_ms == 0;
                while let Some(&(client, since)) = self.waiting.front() {
                    let waited = now - since;
                    if std::mem::take(&mut has_turn) {
                        self.queue.note_served(waited, &limits, now);
                        tally.served.push(waited);
                    } else if waited >= self.patience {
                        tally.left += 1;
                        self.queue.note_departure(waited, now);
                    } else if self.queue.refuses(client, Some(waited), &limits, now) {
                        tally.refused.push(waited);
                    } else {
                        break;
                    }
                    self.queue.leave();
                    self.free.extend(self.waiting.pop_front().map(|it| it.0));
                }
                if at % 250 == 0 {
                    self.queue.sweep(now);
                }
            }
            tally
        }
    }

    #[test]
    fn a_few_hundred_patient_clients_are_never_refused_however_slow_the_row() {
        let tally = Row::new(200, 512, Duration::MAX).offer(1, 0..120);
        assert_eq!((tally.served.len(), tally.refused.len()), (600, 0));
    }

    #[test]
    fn a_crowds_surplus_is_refused_at_once_and_the_row_stays_busy() {
        let mut row = Row::new(5, 3_000, Duration::MAX);
        row.offer(1, 0..3);
        let during = row.offer(1, 3..60);
        assert_eq!(during.served.len(), 57 * 200);
        assert!(during.served.iter().all(|&it| it <= ms(300)));
        assert!(during.refused.iter().all(Duration::is_zero));
        row.offer(15, 60..61);
        assert_eq!(row.offer(15, 61..70).refused.len(), 0);
    }

    #[test]
    fn busy_clients_that_outlast_a_crowd_only_queue_again() {
        let mut row = Row::new(20, 3_000, Duration::MAX);
        row.offer(1, 0..10);
        row.offer(1_000, 10..12);
        row.free.truncate(300);
        row.offer(1, 12..18);
        assert_eq!(row.offer(1, 18..30).refused.len(), 0);
    }

    #[test]
    fn once_buyers_keep_leaving_the_rest_are_served_or_refused_in_time() {
        let mut row = Row::new(40, 300, ms(2_000));
        assert_ne!(row.offer(20, 0..7).left, 0);
        let during = row.offer(20, 7..30);
        assert_eq!((during.served.len(), during.left), (23 * 25, 0));
        assert!(during.served.iter().chain(&during.refused).all(|&it| it <= ms(1_000)));
        row.offer(120, 30..32);
        assert_eq!(row.offer(120, 32..40).refused.len(), 0);
        assert!(!row.queue.sweep(ms(45_000)));
    }
}
