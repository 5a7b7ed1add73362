//! Learns how long the clients of a queue will wait, from those who leave it.
//!
//! A short queue is never shed for its wait alone: its clients may be content to wait, and some cannot
//! retry. But once they keep leaving, the queue would serve each just too late.

use std::collections::VecDeque;
use std::time::Duration;

/// So many must have left, this far apart. A program that ends takes all its clients at once, and says
/// nothing about the patience of others.
const DEPARTURES_MIN: usize = 4;
const DEPARTURES_APART: Duration = Duration::from_millis(250);

/// How long they are remembered. Nobody leaves while the limit holds, so it cannot be renewed meanwhile.
const MEMORY: Duration = Duration::from_secs(30);

/// No limit applies to a queue of up to this many, which is what keeps its server busy.
pub const QUEUE_LENGTH_MIN: usize = 8;

#[derive(Debug, Default)]
pub struct Patience {
    /// When each left, and how long it had waited.
    departures: VecDeque<(Duration, Duration)>,
}

impl Patience {
    /// A client has hung up or canceled after waiting so long, in a queue that was moving.
    pub fn note_departure(&mut self, waited: Duration, now: Duration) {
        if self.departures.back().is_none_or(|last| now >= last.0 + DEPARTURES_APART) {
            self.departures.push_back((now, waited));
        }
        if self.departures.len() > DEPARTURES_MIN {
            self.departures.pop_front();
        }
    }

    /// The longest wait that leaves its clients time to be served, if they have shown that there is one.
    pub fn limit(&self, wait_min: Duration, now: Duration) -> Option<Duration> {
        let recent = self.departures.iter().filter(|it| now < it.0 + MEMORY);
        let longest = recent.clone().map(|it| it.1).max()?;
        (recent.count() == DEPARTURES_MIN).then(|| wait_min.max(longest / 2))
    }

    pub fn is_forgotten(&self, now: Duration) -> bool {
        self.departures.back().is_none_or(|last| now >= last.0 + MEMORY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_clients_that_keep_leaving_set_a_limit_and_only_for_a_while() {
        let (mut patience, ms) = (Patience::default(), Duration::from_millis);
        (0..100).for_each(|at| patience.note_departure(ms(4_000), ms(at)));
        assert_eq!(patience.limit(ms(500), ms(100)), None);
        (1..=3).for_each(|at| patience.note_departure(ms(600), ms(1_000 * at)));
        assert_eq!(patience.limit(ms(500), ms(3_000)), Some(ms(2_000)));
        patience.note_departure(ms(600), ms(4_000));
        assert_eq!(patience.limit(ms(500), ms(30_999)), Some(ms(500)));
        assert_eq!(patience.limit(ms(500), ms(31_000)), None);
    }
}
