//! Bounds the wait of one member's lanes for the lock on a row, as [`RowQueue`] does that for a turn.
//!
//! Only a queue that moves can be overloaded. Whoever has found all waiting for one holder keeps its place
//! for as long as it takes, as in PostgreSQL.

use std::time::Duration;

use interlock_writeset::Key;
use rustc_hash::FxHashMap;

use super::row_queue::RowQueue;
use crate::Limits;

const SWEEP_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct LockQueues {
    queues: FxHashMap<Key, RowQueue>,
    swept_at: Duration,
}

/// A statement that waits for one of its rows. Nobody here knows for which, so it counts for each.
pub struct LockWaiter {
    rows: Vec<Key>,
    client: u32,
    since: Duration,
    may_be_refused: bool,
}

impl LockQueues {
    /// Returns nothing if the newcomer is refused. Otherwise [`Self::leave`] must follow.
    pub fn join(
        &mut self,
        rows: Vec<Key>,
        client: u32,
        may_be_refused: bool,
        limits: &Limits,
        now: Duration,
    ) -> Option<LockWaiter> {
        if now >= self.swept_at + SWEEP_PERIOD {
            self.queues.retain(|_, queue| queue.sweep(now));
            self.swept_at = now;
        }
        let mut is_moving = false;
        for &row in &rows {
            let queue = self.queues.entry(row).or_default();
            is_moving |= queue.is_moving(now);
            if may_be_refused && queue.is_moving(now) && queue.refuses(client, None, limits, now) {
                return None;
            }
        }
        rows.iter().for_each(|row| self.queue(*row).join(client));
        Some(LockWaiter { rows, client, since: now, may_be_refused: may_be_refused && is_moving })
    }

    /// Whether it has waited for too long, in a queue that has kept moving.
    pub fn refuses(&mut self, waiter: &mut LockWaiter, limits: &Limits, now: Duration) -> bool {
        let LockWaiter { client, since, .. } = *waiter;
        waiter.may_be_refused &= waiter.rows.iter().any(|&row| self.queue(row).is_moving(now));
        waiter.may_be_refused
            && waiter.rows.iter().any(|&row| {
                let queue = self.queue(row);
                queue.has_served_since(since)
                    && queue.refuses(client, Some(now - since), limits, now)
            })
    }

    pub fn leave(&mut self, waiter: &LockWaiter, is_served: bool, limits: &Limits, now: Duration) {
        for &row in &waiter.rows {
            if is_served {
                self.queue(row).note_served(now - waiter.since, limits, now);
            }
            self.queue(row).leave();
        }
    }

    fn queue(&mut self, row: Key) -> &mut RowQueue {
        self.queues.entry(row).or_default()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::ops::Range;

    use super::*;

    #[derive(Default)]
    struct Row {
        queues: LockQueues,
        waiting: VecDeque<LockWaiter>,
    }

    impl Row {
        /// A buyer comes in each millisecond, and the lock passes on at those that `passes` names. Returns the
        /// longest wait of those who came in this time and have left, and how many were refused.
        fn offer(&mut self, millis: Range<u64>, passes: impl Fn(u64) -> bool) -> (Duration, usize) {
            let (limits, began) = (&Limits::default(), Duration::from_millis(millis.start));
            let (mut longest, mut refused) = (Duration::ZERO, 0);
            for at in millis {
                let now = Duration::from_millis(at);
                let waiter =
                    self.queues.join(vec![Key::from_hash(2)], at as u32, true, limits, now);
                refused += usize::from(waiter.is_none());
                self.waiting.extend(waiter);
                let mut is_free = passes(at);
                self.waiting.retain_mut(|waiter| {
                    let is_served = std::mem::take(&mut is_free);
                    let is_refused =
                        !is_served && at % 250 == 0 && self.queues.refuses(waiter, limits, now);
                    if is_served || is_refused {
                        self.queues.leave(waiter, is_served, limits, now);
                        longest = longest
                            .max(now - if waiter.since < began { now } else { waiter.since });
                        refused += usize::from(is_refused);
                    }
                    !is_served && !is_refused
                });
            }
            (longest, refused)
        }
    }

    #[test]
    fn a_crowd_behind_one_holder_keeps_its_places_and_newcomers_are_refused_until_it_is_served() {
        let mut row = Row::default();
        assert_eq!(row.offer(0..2_000, |_| false), (Duration::ZERO, 0));
        row.offer(2_000..2_001, |_| true);
        assert_eq!(row.offer(2_001..7_000, |at| at % 5 == 0), (Duration::ZERO, 4_999));
        assert_eq!(row.waiting.len(), 2_001 - 1_000);
        let (longest, _) = row.offer(7_000..20_000, |at| at % 5 == 0);
        assert!(longest <= Duration::from_millis(750) && row.waiting.len() < 100, "{longest:?}");
    }

    #[test]
    fn nobody_is_refused_for_a_holder_that_stops_a_busy_queue() {
        let mut row = Row::default();
        assert_eq!(row.offer(0..1_000, |_| true).1, 0);
        assert_eq!(row.offer(1_000..5_000, |_| false).1, 0);
        row.offer(5_000..6_000, |at| at % 5 == 0);
        assert!(row.waiting.len() >= 4_000 - 200);
    }

    #[test]
    fn a_surge_at_a_queue_that_moves_is_served_or_refused_in_time() {
        let mut row = Row::default();
        let (longest, refused) = row.offer(0..10_000, |at| at % 20 == 0);
        assert!(longest <= Duration::from_secs(1) && refused > 9_000, "{longest:?}, {refused}");
    }
}
