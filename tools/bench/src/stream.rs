//! A stream is a crowd of clients with one workload, and the times at which buyers come to them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::tally::Tally;
use crate::workload::Workload;

/// Distinct unexpected errors kept for the report. More would only repeat the news.
const ERRORS_MAX: usize = 10;

#[derive(Clone)]
pub struct Stream {
    pub name: &'static str,
    pub workload: Workload,
    /// For each group, spread over its members.
    pub clients: usize,
    /// Arrivals a second for each group. With none, each client sends as fast as it is answered.
    pub rate: Option<f64>,
    /// The seconds of the run during which it sends.
    pub seconds: Range<u64>,
    /// Its clients all connect when it starts, instead of a little before.
    pub is_stampede: bool,
    /// A buyer who finds every client busy for this long leaves.
    pub taken_up_within: Option<Duration>,
}

impl Stream {
    pub fn new(
        name: &'static str,
        workload: Workload,
        clients: usize,
        rate: Option<f64>,
        seconds: Range<u64>,
    ) -> Self {
        Self { name, workload, clients, rate, seconds, is_stampede: false, taken_up_within: None }
    }

    /// Whether a second without a commit would be news.
    pub fn is_busy_in(&self, second: u64) -> bool {
        self.seconds.contains(&second) && self.workload != Workload::Idle
    }
}

/// Hands out the arrivals of one stream at one group to whichever client is free.
pub struct Arrivals {
    planned: Range<Instant>,
    early_end: OnceLock<Instant>,
    rate: Option<f64>,
    taken_up_within: Option<Duration>,
    taken: AtomicU64,
}

impl Arrivals {
    pub fn new(stream: &Stream, start: Instant) -> Self {
        let at = |second| start + Duration::from_secs(second);
        let planned = at(stream.seconds.start)..at(stream.seconds.end);
        let Stream { rate, taken_up_within, .. } = *stream;
        Self {
            planned,
            early_end: OnceLock::new(),
            rate,
            taken_up_within,
            taken: AtomicU64::new(0),
        }
    }

    pub fn has_left(&self, arrival: Instant) -> bool {
        self.taken_up_within.is_some_and(|limit| arrival.elapsed() > limit)
    }

    pub fn period(&self) -> Range<Instant> {
        let Range { start, end } = self.planned;
        start..self.early_end.get().map_or(end, |&early| early.min(end))
    }

    /// Lets no buyer come after `end`.
    pub fn end_at(&self, end: Instant) {
        let _ = self.early_end.set(end);
    }

    /// When the next buyer comes, or came if all clients were busy. None once time is up.
    pub fn take(&self, now: Instant) -> Option<Instant> {
        if now >= self.period().end { None } else { self.take_due(now) }
    }

    /// The buyers who came and were never served. Leaving them out would flatter the latency.
    fn unserved(&self) -> impl Iterator<Item = Instant> {
        std::iter::from_fn(|| self.take_due(self.period().end))
    }

    fn take_due(&self, now: Instant) -> Option<Instant> {
        let due = self.rate.map_or(now.max(self.period().start), |rate| {
            let number = self.taken.fetch_add(1, Ordering::Relaxed);
            self.period().start + Duration::from_secs_f64(number as f64 / rate)
        });
        (due < self.period().end).then_some(due)
    }
}

/// Where the clients of one stream write down what happens.
#[derive(Default)]
pub struct Meter(pub Mutex<Readings>);

#[derive(Default)]
pub struct Readings {
    /// Taken, and so emptied, once a second.
    pub tally: Tally,
    last_commit: Option<Instant>,
    /// Shows stop-and-go that a whole second would hide.
    pub commits_by_tenth: Vec<u64>,
    pub commits_by_member: BTreeMap<usize, u64>,
    pub commits_by_client: Vec<u64>,
    pub errors: BTreeMap<String, u64>,
}

impl Readings {
    pub fn record_commit(&mut self, member: usize, start: Instant) {
        let now = Instant::now();
        let tenth = ((now - start).as_millis() / 100) as usize;
        self.commits_by_tenth.resize(self.commits_by_tenth.len().max(tenth + 1), 0);
        self.commits_by_tenth[tenth] += 1;
        let gap = now - self.last_commit.replace(now).unwrap_or(now);
        self.tally.gap_max = self.tally.gap_max.max(gap);
        self.tally.commits += 1;
        *self.commits_by_member.entry(member).or_default() += 1;
    }

    /// Counts the buyers left waiting at the end of a stream, and the silence before that end.
    pub fn record_end(&mut self, arrivals: &Arrivals) {
        let period = arrivals.period();
        for arrival in arrivals.unserved() {
            self.tally.failed += 1;
            self.tally.record_latency(period.end - arrival);
        }
        let gap = period.end - self.last_commit.unwrap_or(period.start);
        self.tally.gap_max = self.tally.gap_max.max(gap);
    }

    pub fn record_error(&mut self, message: String) {
        if self.errors.len() < ERRORS_MAX || self.errors.contains_key(&message) {
            *self.errors.entry(message).or_default() += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buyer_who_finds_every_client_busy_has_still_arrived_on_time() {
        let start = Instant::now();
        let stream = Stream::new("sales", Workload::Sale, 1, Some(4.0), 0..2);
        let arrivals = Arrivals::new(&stream, start);
        assert_eq!(arrivals.take(start), Some(start));
        let late = start + Duration::from_millis(1900);
        assert_eq!(arrivals.take(late), Some(start + Duration::from_millis(250)));
        assert_eq!(arrivals.take(arrivals.period().end), None);
        assert_eq!(arrivals.unserved().count(), 6);
    }
}
