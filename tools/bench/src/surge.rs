//! The opening morning: four times the peak, with kiosks, a hot train and enquiries, and what came of it.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use crate::report::grouped;
use crate::run::Recording;
use crate::scenario::Shape;
use crate::stream::Stream;
use crate::tally::{Tally, USEFUL_LATENCY_MAX};
use crate::workload::Workload;

/// The streams that join the regular sales, which are at half the peak. Each has so many clients for each
/// regular one, and a multiple of their rate. That makes 14,000 clients, and sales at four times the peak.
const CROWDS: [(&str, Workload, usize, f64); 4] = [
    ("stampede", Workload::Sale, 30, 6.0),
    ("hot train", Workload::HotTrain, 15, 0.8),
    ("kiosks", Workload::Kiosk, 20, 0.2),
    ("enquiries", Workload::Enquiry, 5, 1.0),
];

/// A buyer of those streams leaves if no client is free for so long. Otherwise the driver's own queue would
/// make every sale late.
const TAKEN_UP_WITHIN: Duration = Duration::from_secs(1);

/// Sales are normal again from the first of so many seconds in a row in which none is refused, and their
/// p99 is within twice what it was before, or within the second figure.
const NORMAL_SECONDS_MIN: usize = 3;
const NORMAL_P99_MS: f64 = 50.0;

/// The middle two thirds of a run.
pub fn period(seconds: u64) -> Range<u64> {
    seconds / 6..seconds * 5 / 6
}

pub fn streams(regulars: Stream, shape: Shape) -> Vec<Stream> {
    let multiples: usize = CROWDS.iter().map(|it| it.2).sum();
    let spare = shape.connections_max.saturating_sub(shape.clients);
    let unit = shape.clients.min(spare / multiples).max(1);
    let crowds = CROWDS.map(|(name, workload, clients, rate)| {
        let rate = shape.rate.map(|it| it * rate);
        let stream = Stream::new(name, workload, clients * unit, rate, period(shape.seconds));
        Stream { is_stampede: true, taken_up_within: Some(TAKEN_UP_WITHIN), ..stream }
    });
    [regulars].into_iter().chain(crowds).collect()
}

/// The figures of all sales together, while the surge lasted.
#[derive(Serialize)]
pub struct Summary {
    pub useful_per_s: f64,
    pub share_of_peak: f64,
    pub refused: u64,
    /// The median, the 99th percentile and the slowest.
    pub refusal_ms: Option<[f64; 3]>,
    /// None if regular sales were not normal again by the end of the run.
    pub seconds_to_recover: Option<usize>,
}

impl Summary {
    pub fn of(recording: &Recording) -> Self {
        let regulars = &recording.streams[0];
        let Range { start, end } = period(regulars.stream.seconds.end);
        let (start, end) = (start as usize, end as usize);
        let sales = recording.streams.iter().filter(|it| it.stream.workload != Workload::Enquiry);
        let during = Tally::sum(sales.flat_map(|it| &it.tallies[start..end]));
        let useful_per_s = during.useful as f64 / (end - start) as f64;
        let refusal_ms = [0.5, 0.99, 1.0].map(|quantile| during.shed_ms(quantile));
        Self {
            useful_per_s,
            share_of_peak: useful_per_s / regulars.stream.rate.map_or(f64::NAN, |it| 2.0 * it),
            refused: during.shed,
            refusal_ms: (during.shed > 0).then_some(refusal_ms),
            seconds_to_recover: recovery(&regulars.tallies[..start], &regulars.tallies[end..]),
        }
    }
}

fn recovery(before: &[Tally], after: &[Tally]) -> Option<usize> {
    // The first second fills pools and caches.
    let usual_ms = Tally::sum(before.iter().skip(1)).latency_ms(0.99).unwrap_or(0.0);
    let is_normal = |it: &Tally| {
        it.shed + it.failed + it.unknown == 0
            && it.latency_ms(0.99).is_some_and(|ms| ms <= NORMAL_P99_MS.max(2.0 * usual_ms))
    };
    after.windows(NORMAL_SECONDS_MIN).position(|seconds| seconds.iter().all(is_normal))
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (rate, percent) = (grouped(self.useful_per_s as u64), 100.0 * self.share_of_peak);
        let within = USEFUL_LATENCY_MAX.as_secs();
        writeln!(f, "The surge")?;
        writeln!(f, "  sold within {within} s   {rate} a second, {percent:.0}% of the peak")?;
        write!(f, "  refused           {}", grouped(self.refused))?;
        if let Some([p50, p99, max]) = self.refusal_ms {
            write!(f, ", after p50 {p50:.0} ms, p99 {p99:.0} ms, at most {max:.0} ms")?;
        }
        match self.seconds_to_recover {
            Some(seconds) => writeln!(f, "\n  normal again      after {seconds} s"),
            None => writeln!(f, "\n  normal again      not by the end of the run"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds(latencies_ms: &[u64]) -> Vec<Tally> {
        let second = |&ms: &u64| {
            let mut tally = Tally::default();
            match ms {
                0 => tally.record_shed(String::new(), Duration::ZERO),
                _ => tally.record_latency(Duration::from_millis(ms)),
            }
            tally
        };
        latencies_ms.iter().map(second).collect()
    }

    #[test]
    fn sales_have_recovered_only_once_they_stay_normal() {
        let before = seconds(&[900, 40, 40]);
        assert_eq!(recovery(&before, &seconds(&[70, 70, 70])), Some(0));
        assert_eq!(recovery(&before, &seconds(&[900, 40, 0, 40, 90, 40, 40, 40])), Some(5));
        assert_eq!(recovery(&before, &seconds(&[900, 40, 40])), None);
    }
}
