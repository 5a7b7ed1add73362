//! Interrupt moderation for the core's thread: under load it lets messages gather before it looks again.
//!
//! Otherwise it would be woken for nearly each one, and take its core from a loop or a backend each time.
//! A pause only delays, as a slow network would. It is none unless the log's rounds are large.

use std::time::{Duration, Instant};

/// Up to this many commands a round, answering sooner gains more than saving work.
const QUIET_ROUND_COMMANDS: f64 = 12.0;

/// Each further command adds this much.
const PAUSE_STEP: Duration = Duration::from_micros(12);
const PAUSE_MAX: Duration = Duration::from_micros(200);

/// The kernel's timers are no finer than this.
const PAUSE_MIN: Duration = Duration::from_micros(50);

/// The weight of the last round in the average.
const WEIGHT: f64 = 1.0 / 16.0;

/// A round counts for no more than this, so that a single large one is no load.
const ROUND_COMMANDS_MAX: usize = 64;

/// The load is over once no round has ended for this long.
const MEMORY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Moderation {
    round_commands: f64,
    last_round_at: Option<Instant>,
}

impl Moderation {
    pub fn note_round(&mut self, now: Instant, commands: usize) {
        let average = self.load(now);
        self.round_commands =
            average + WEIGHT * (commands.min(ROUND_COMMANDS_MAX) as f64 - average);
        self.last_round_at = Some(now);
    }

    /// How long a thread that has run out of work is not to be woken.
    pub fn pause(&self, now: Instant) -> Option<Duration> {
        let pause = PAUSE_STEP.mul_f64((self.load(now) - QUIET_ROUND_COMMANDS).max(0.0));
        (pause >= PAUSE_MIN).then_some(pause.min(PAUSE_MAX))
    }

    fn load(&self, now: Instant) -> f64 {
        if self.last_round_at.is_some_and(|at| now < at + MEMORY) {
            self.round_commands
        } else {
            0.0
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pause_after(rounds: usize, commands: usize, silence: Duration) -> Option<Duration> {
        let (mut moderation, now) = (Moderation::default(), Instant::now());
        (0..rounds).for_each(|_| moderation.note_round(now, commands));
        moderation.pause(now + silence)
    }

    #[test]
    fn the_pause_grows_with_the_load_up_to_a_limit() {
        let [light, medium, heavy] = [12, 20, 5000].map(|it| pause_after(200, it, Duration::ZERO));
        assert!(light.is_none() && light < medium && medium < heavy);
        assert_eq!(heavy, Some(PAUSE_MAX));
    }

    #[test]
    fn an_idle_member_never_pauses() {
        assert_eq!(pause_after(0, 0, Duration::ZERO), None);
        assert_eq!(pause_after(1, 5000, Duration::ZERO), None);
        assert_eq!(pause_after(200, 5000, MEMORY), None);
    }
}
