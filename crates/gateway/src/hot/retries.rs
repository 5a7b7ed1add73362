//! Limits how many retries of one statement run at once, when the contended row keeps changing.
//!
//! A retry takes a turn in one of a number of queues. That number shrinks while most retries lose
//! again, and grows while they win.

use std::time::Duration;

use interlock_writeset::Key;
use rustc_hash::FxHashMap;

use super::{COOLS_AFTER, Fingerprint};

/// With more queues than this, retries do not queue at all.
const QUEUES_MAX: f32 = 8.0;

/// Where the number starts, and as far as it grows. It takes 23 losses to get down to the limit.
const QUEUES_AT_REST: f32 = 4.0 * QUEUES_MAX;

/// What a loss and a win multiply it by. They balance when three retries in four lose.
const AFTER_LOSS: f32 = 0.94;
const AFTER_WIN: f32 = 1.2;

/// Statements that are remembered.
const SHAPES_MAX: usize = 1024;

/// For each shape of a first statement, its number of queues and when a retry last ended.
#[derive(Default)]
pub struct RetryLimits(FxHashMap<Fingerprint, (f32, Duration)>);

impl RetryLimits {
    /// Adjusts the number of queues by the outcome of a retry that has ended.
    pub fn count(&mut self, shape: Fingerprint, has_lost: bool, now: Duration) {
        if self.0.len() >= SHAPES_MAX {
            self.0.retain(|_, &mut (queues, at)| queues < QUEUES_AT_REST && now < at + COOLS_AFTER);
        }
        if self.0.len() < SHAPES_MAX || self.0.contains_key(&shape) {
            let factor = if has_lost { AFTER_LOSS } else { AFTER_WIN };
            let queues = (self.queues(shape, now) * factor).clamp(1.0, QUEUES_AT_REST);
            self.0.insert(shape, (queues, now));
        }
    }

    /// The key at which a retry is to take a turn, if any. Members share these keys.
    pub fn queue(&self, shape: Fingerprint, random: u32, now: Duration) -> Option<Key> {
        let queues = self.queues(shape, now);
        (queues <= QUEUES_MAX).then(|| shape.key(random % queues as u32))
    }

    fn queues(&self, shape: Fingerprint, now: Duration) -> f32 {
        self.0.get(&shape).filter(|it| now < it.1 + COOLS_AFTER).map_or(QUEUES_AT_REST, |it| it.0)
    }
}

#[cfg(test)]
mod tests {
    use super::super::Fingerprints;
    use super::*;

    const START: Duration = Duration::ZERO;

    fn shape(sql: &str) -> Fingerprint {
        let mut fingerprints = Fingerprints::default();
        fingerprints.add(1, sql.as_bytes(), b"");
        fingerprints.iter().next().unwrap()
    }

    fn queues(limits: &RetryLimits, shape: Fingerprint, now: Duration) -> usize {
        let keys = (0..100).filter_map(|random| limits.queue(shape, random, now));
        keys.collect::<std::collections::BTreeSet<_>>().len()
    }

    #[test]
    fn retries_queue_only_while_nearly_all_of_their_kind_lose() {
        let (mut limits, contended, sale) =
            (RetryLimits::default(), shape("CALL a()"), shape("CALL b()"));
        for step in 0..300 {
            limits.count(contended, step % 20 > 0, START);
            limits.count(sale, step % 3 > 0, START);
            assert_eq!(queues(&limits, sale, START), 0);
        }
        assert_eq!(queues(&limits, contended, START), 1);
        assert_eq!(queues(&limits, contended, COOLS_AFTER), 0);
        (0..5).for_each(|_| limits.count(contended, false, START));
        assert_eq!(queues(&limits, contended, START), 2);
        (0..10).for_each(|_| limits.count(contended, false, START));
        assert_eq!(queues(&limits, contended, START), 0);
    }

    #[test]
    fn memory_is_bounded() {
        let mut limits = RetryLimits::default();
        (0..5000).for_each(|number| limits.count(shape(&format!("CALL f{number}()")), true, START));
        assert_eq!(limits.0.len(), SHAPES_MAX);
    }
}
