//! Measures lag in time, with only this member's clock.

use std::collections::VecDeque;
use std::time::Duration;

use interlock_writeset::Position;

/// Past this many, a new sighting joins the last one, which can only overstate the lag.
const SIGHTINGS_MAX: usize = 1024;

/// When each position was first seen applied elsewhere, for as long as it is missing here.
#[derive(Debug, Default)]
pub struct LagTracker(VecDeque<(Position, Duration)>);

impl LagTracker {
    pub fn follow(&mut self, seen_at: Duration, ahead: Position, applied: Position) {
        // Whoever was further ahead may be gone, and what it had is then no measure.
        while let Some((_, at)) = self.0.pop_back_if(|(position, _)| *position > ahead) {
            if self.0.back().is_none_or(|&(position, _)| position < ahead) {
                self.0.push_back((ahead, at));
            }
        }
        let full = self.0.len() >= SIGHTINGS_MAX;
        match self.0.back_mut() {
            Some((last, _)) if *last == ahead || full => *last = ahead,
            _ => self.0.push_back((ahead, seen_at)),
        }
        while self.0.pop_front_if(|(position, _)| *position <= applied).is_some() {}
    }

    /// How long the oldest missing position has been known of.
    pub fn age(&self, now: Duration) -> Duration {
        self.0.front().map_or(Duration::ZERO, |&(_, seen_at)| now.saturating_sub(seen_at))
    }
}
