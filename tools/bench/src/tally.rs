//! What became of the transactions of one stream in some stretch of time.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;

/// A buyer who has waited longer has probably left.
pub const USEFUL_LATENCY_MAX: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Tally {
    pub commits: u64,
    /// Those of them that came within [`USEFUL_LATENCY_MAX`].
    pub useful: u64,
    /// Tries that lost a conflict.
    pub aborts: u64,
    /// Turned away with 53000. Such a buyer does not try again.
    pub shed: u64,
    pub shed_by_cause: BTreeMap<String, u64>,
    /// Commits that were sent and never answered.
    pub unknown: u64,
    /// Out of tries or patience, or never taken up before the end.
    pub failed: u64,
    /// Moves to another member.
    pub failovers: u64,
    pub tries_max: u32,
    /// The longest time without a commit that ended in this stretch.
    pub gap_max: Duration,
    /// From arrival to the end of the last try. Those that were shed are left out.
    latency_micros: Histogram<u64>,
    shed_micros: Histogram<u64>,
}

impl Default for Tally {
    fn default() -> Self {
        Self {
            commits: 0,
            useful: 0,
            aborts: 0,
            shed: 0,
            shed_by_cause: BTreeMap::new(),
            unknown: 0,
            failed: 0,
            failovers: 0,
            tries_max: 0,
            gap_max: Duration::ZERO,
            latency_micros: Histogram::new(2).expect("two digits are within range"),
            shed_micros: Histogram::new(2).expect("two digits are within range"),
        }
    }
}

impl Tally {
    pub fn record_latency(&mut self, latency: Duration) {
        self.latency_micros.record(latency.as_micros() as u64).expect("the histogram grows");
    }

    pub fn record_shed(&mut self, cause: String, after: Duration) {
        self.shed += 1;
        *self.shed_by_cause.entry(cause).or_default() += 1;
        self.shed_micros.record(after.as_micros() as u64).expect("the histogram grows");
    }

    /// None if nothing ended in this stretch.
    pub fn latency_ms(&self, quantile: f64) -> Option<f64> {
        let micros = self.latency_micros.value_at_quantile(quantile);
        (!self.latency_micros.is_empty()).then_some(micros as f64 / 1e3)
    }

    pub fn shed_ms(&self, quantile: f64) -> f64 {
        self.shed_micros.value_at_quantile(quantile) as f64 / 1e3
    }

    pub fn is_empty(&self) -> bool {
        self.latency_micros.is_empty() && self.aborts + self.shed + self.failovers == 0
    }

    pub fn sum<'a>(tallies: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        for tally in tallies {
            sum.commits += tally.commits;
            sum.useful += tally.useful;
            sum.aborts += tally.aborts;
            sum.shed += tally.shed;
            for (cause, count) in &tally.shed_by_cause {
                *sum.shed_by_cause.entry(cause.clone()).or_default() += count;
            }
            sum.unknown += tally.unknown;
            sum.failed += tally.failed;
            sum.failovers += tally.failovers;
            sum.tries_max = sum.tries_max.max(tally.tries_max);
            sum.gap_max = sum.gap_max.max(tally.gap_max);
            sum.shed_micros += &tally.shed_micros;
            sum.latency_micros += &tally.latency_micros;
        }
        sum
    }
}
