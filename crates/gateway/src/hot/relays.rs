//! How many transactions may share a turn. One whose second run answers otherwise than its first gets
//! `40001`, so a relay starts short and grows with success.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Fingerprint;

const LENGTH_MAX: usize = 32;

/// How long a shape goes without relays after the shortest has failed. Each further failure makes that
/// four times as long, up to the second.
const PAUSE_MIN: Duration = Duration::from_millis(250);
const PAUSE_MAX: Duration = Duration::from_secs(64);

/// Shapes that are remembered.
const SHAPES_MAX: usize = 1024;

/// What has come of the relays of each shape of a first statement.
#[derive(Default)]
pub struct Relays(FxHashMap<Fingerprint, Record>);

#[derive(Clone, Copy)]
struct Record {
    length: usize,
    paused_until: Duration,
    next_pause: Duration,
}

const UNTRIED: Record = Record { length: 2, paused_until: Duration::ZERO, next_pause: PAUSE_MIN };

impl Relays {
    /// How many the next relay may have. With one it is an ordinary turn.
    pub fn length(&self, shape: Fingerprint, now: Duration) -> usize {
        let record = self.0.get(&shape).unwrap_or(&UNTRIED);
        if now < record.paused_until { 1 } else { record.length }
    }

    pub fn note(&mut self, shape: Fingerprint, all_committed: bool, now: Duration) {
        if self.0.len() >= SHAPES_MAX {
            self.0.clear();
        }
        let old = self.0.entry(shape).or_insert(UNTRIED);
        *old = match all_committed {
            true => Record { length: LENGTH_MAX.min(2 * old.length), ..UNTRIED },
            false if old.length > UNTRIED.length => UNTRIED,
            false => Record {
                paused_until: now + old.next_pause,
                next_pause: PAUSE_MAX.min(4 * old.next_pause),
                ..UNTRIED
            },
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hot::Fingerprints;

    #[test]
    fn relays_that_always_fail_become_rare_and_those_that_succeed_long() {
        let (mut relays, mut fingerprints) = (Relays::default(), Fingerprints::default());
        fingerprints.add(1, b"TABLE seat", b"");
        let shape = fingerprints.iter().next().unwrap();
        let tries = (0..60_000).map(Duration::from_millis).filter(|&now| {
            (relays.length(shape, now) > 1).then(|| relays.note(shape, false, now)).is_some()
        });
        assert_eq!(tries.count(), 5);
        (0..10).for_each(|_| relays.note(shape, true, 2 * PAUSE_MAX));
        assert_eq!(relays.length(shape, 2 * PAUSE_MAX), LENGTH_MAX);
    }
}
