//! Guesses from a transaction's first statement whether a lane would serve it to its end.
//!
//! A transaction that falls back has wasted the lane's work. So those that begin like it stay away
//! for a while, which doubles each time that one tries again and falls back too.

use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use rustc_hash::FxBuildHasher;

/// Openings that are remembered. One that collides with another costs only speed.
const SLOTS: usize = 1024;

/// What a fallback adds to its opening's debt, of which each entry pays one. So transactions keep
/// entering if fewer than one in three falls back.
const FALLBACK_DEBT: u8 = 3;

/// The same for a statement that has held the lane up.
const SLOW_DEBT: u8 = 8;

/// Each unit of debt past this doubles the transactions that stay away, up to 1,024.
const DEBT_ALLOWED: u8 = 8;
const DEBT_MAX: u8 = DEBT_ALLOWED + 10;

/// Stands for a first statement, together with who runs it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Opening(u64);

impl Opening {
    pub fn of(parts: impl Hash) -> Self {
        Self(FxBuildHasher.hash_one(parts))
    }

    fn slot(self) -> usize {
        self.0 as usize % SLOTS
    }
}

#[derive(Clone, Copy, Default)]
struct Record {
    opening: Opening,
    debt: u8,
    to_skip: u16,
    charged_at: Duration,
}

pub struct Predictor {
    seen: Vec<Opening>,
    records: Vec<Record>,
}

impl Default for Predictor {
    fn default() -> Self {
        Self { seen: vec![Opening::default(); SLOTS], records: vec![Record::default(); SLOTS] }
    }
}

impl Predictor {
    /// Whether this was asked of the same opening lately. A text with its values written into it may
    /// never come again, and would only push another's plan out of the lane.
    pub fn is_repeated(&mut self, opening: Opening) -> bool {
        std::mem::replace(&mut self.seen[opening.slot()], opening) == opening
    }

    /// Whether a transaction should enter the lane. If so, it counts as served until [`Self::fell_back`].
    pub fn admits(&mut self, opening: Opening) -> bool {
        let record = &mut self.records[opening.slot()];
        if record.opening != opening {
            return true;
        }
        let admits = record.to_skip == 0;
        record.to_skip = record.to_skip.saturating_sub(1);
        record.debt = record.debt.saturating_sub(admits.into());
        admits
    }

    /// Whether those that begin so fall back too often to be welcome, apart from a try now and then.
    pub fn distrusts(&self, opening: Opening) -> bool {
        let record = &self.records[opening.slot()];
        record.opening == opening && record.debt > DEBT_ALLOWED
    }

    /// Lets the next one try, unless one has fallen back after `time`.
    pub fn forgive_up_to(&mut self, opening: Opening, time: Duration) {
        let record = &mut self.records[opening.slot()];
        if record.opening == opening && record.charged_at <= time {
            record.to_skip = 0;
        }
    }

    pub fn fell_back(&mut self, opening: Opening, was_slow: bool, now: Duration) {
        let record = &mut self.records[opening.slot()];
        let before = if record.opening == opening { record.debt } else { 0 };
        let debt = DEBT_MAX.min(before + if was_slow { SLOW_DEBT } else { FALLBACK_DEBT });
        let to_skip = (1 << debt.saturating_sub(DEBT_ALLOWED)) - 1;
        *record = Record { opening, debt, to_skip, charged_at: now };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of `count` transactions enter, if every `period`th of those falls back.
    fn entries(predictor: &mut Predictor, text: &str, count: u32, period: u32) -> u32 {
        let (opening, mut entered) = (Opening::of(text), 0);
        for _ in 0..count {
            if predictor.admits(opening) {
                entered += 1;
                if entered % period == 0 {
                    predictor.fell_back(opening, false, Duration::ZERO);
                }
            }
        }
        entered
    }

    #[test]
    fn work_that_always_falls_back_hardly_enters_and_keeps_no_other_out() {
        let mut predictor = Predictor::default();
        assert!((100..110).contains(&entries(&mut predictor, "report", 100_000, 1)));
        assert_eq!(entries(&mut predictor, "sale", 1000, 4), 1000);
    }

    #[test]
    fn work_that_no_longer_falls_back_returns() {
        let mut predictor = Predictor::default();
        entries(&mut predictor, "sale", 100_000, 1);
        entries(&mut predictor, "sale", 1024, u32::MAX);
        assert_eq!(entries(&mut predictor, "sale", 1000, 20), 1000);
    }
}
