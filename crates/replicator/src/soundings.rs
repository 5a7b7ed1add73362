//! How far the log had got at past moments, as this member's barriers and commits have shown.

use std::time::Duration;

use interlock_writeset::Position;
use nix::time::{ClockId, clock_gettime};

/// Past this many, every other one is forgotten. An answer is then later than it need be.
const SOUNDINGS_MAX: usize = 4096;

/// `CLOCK_MONOTONIC`, which backends read too.
pub fn now() -> Duration {
    clock_gettime(ClockId::CLOCK_MONOTONIC).expect("the monotonic clock exists").into()
}

/// No commit that was acknowledged anywhere before each time lies after its position. Both ascend.
#[derive(Default)]
pub struct Soundings(Vec<(Duration, Position)>);

impl Soundings {
    /// A barrier that `began` then has ended at `position`, or a commit has come right after it.
    pub fn note(&mut self, began: Duration, position: Position) {
        match self.0.last_mut() {
            Some(last) if began <= last.0 => {}
            Some(last) if position <= last.1 => last.0 = began,
            _ => self.0.push((began, position)),
        }
        if self.0.len() > SOUNDINGS_MAX {
            self.0 = self.0.iter().copied().step_by(2).collect();
        }
    }

    /// The earliest position that is known to cover all that was acknowledged before `time`.
    pub fn covering(&self, time: Duration) -> Option<Position> {
        self.0.get(self.0.partition_point(|it| it.0 < time)).map(|it| it.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_is_never_too_early_however_much_is_forgotten() {
        let (mut soundings, last) = (Soundings::default(), 3 * SOUNDINGS_MAX as u64);
        (1..=last).for_each(|at| soundings.note(Duration::from_secs(at), Position(at)));
        let covering = |at| soundings.covering(Duration::from_secs(at));
        assert!((1..=last).all(|at| covering(at) >= Some(Position(at))));
        assert_eq!([last, last + 1].map(covering), [Some(Position(last)), None]);
        assert!(soundings.0.len() <= SOUNDINGS_MAX);
    }
}
