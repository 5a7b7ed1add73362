//! Whether to keep only a few transactions under way.
//!
//! A client with a thread of its own on the member's cores answers at once, if the core lets it.
//! Filling its lulls with more transactions then adds no work, and leaves each backend's caches
//! colder. But other clients are slow for reasons of their own, and the same limit would leave the
//! core unused. Which it is shows only under the limit. So the limit is tried, and is lifted for a
//! while whenever it has too often kept transactions waiting with no statement running.

use std::time::Duration;

/// How long transactions are held back before the limit is judged: some dozens of them.
const TRIAL: Duration = Duration::from_millis(20);

/// Each trial that fails lifts the limit for twice as long, up to this. So a chance failure costs
/// little, and so do the trials among clients that always fail them.
const LIFT_MAX: Duration = Duration::from_secs(2);

/// The share of a trial for which no statement may have been running. Measured, it is about 0.3
/// where the limit pays and 0.6 where it does not; see `journal/few-under-way.md`.
const WASTE_MAX: f64 = 0.42;

/// What the limit is doing at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Effect {
    #[default]
    Nothing,
    Holding,
    /// It is holding, and no statement is running.
    Wasting,
}

#[derive(Debug, Default)]
pub struct Trial {
    effect: Effect,
    since: Duration,
    held: Duration,
    wasted: Duration,
    lift: Duration,
    lifted_until: Duration,
}

impl Trial {
    pub fn is_lifted(&self, now: Duration) -> bool {
        now < self.lifted_until
    }

    pub fn note(&mut self, effect: Effect, now: Duration) {
        let time = now.saturating_sub(self.since);
        if self.effect != Effect::Nothing {
            self.held += time;
        }
        if self.effect == Effect::Wasting {
            self.wasted += time;
        }
        (self.effect, self.since) = (effect, now.max(self.since));
        if self.held < TRIAL {
            return;
        }
        if self.wasted.div_duration_f64(self.held) > WASTE_MAX {
            self.lift = (self.lift * 2).clamp(TRIAL, LIFT_MAX);
            self.lifted_until = now + self.lift;
        } else {
            self.lift /= 2;
        }
        (self.held, self.wasted) = Default::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of a minute for which the limit holds, if `is_wasted` says so of each millisecond.
    fn share_held(is_wasted: impl Fn(u64) -> bool) -> f64 {
        let mut trial = Trial::default();
        let held = (0..60_000).filter(|&millis| {
            let now = Duration::from_millis(millis);
            let effect = match is_wasted(millis) {
                _ if trial.is_lifted(now) => Effect::Nothing,
                true => Effect::Wasting,
                false => Effect::Holding,
            };
            trial.note(effect, now);
            effect != Effect::Nothing
        });
        held.count() as f64 / 60_000.0
    }

    #[test]
    fn the_limit_outlasts_a_bad_moment_and_gives_way_to_clients_that_are_slow() {
        assert_eq!(share_held(|millis| millis % 4 == 0), 1.0);
        assert!(share_held(|millis| millis % 4 == 0 || millis % 1000 < 20) > 0.9);
        assert!(share_held(|millis| millis % 4 != 0) < 0.02);
    }
}
