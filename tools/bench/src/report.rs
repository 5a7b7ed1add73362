//! The figures of a run, phase by phase, for people or as JSON.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use serde::Serialize;

use crate::audit::Finding;
use crate::observer::Observation;
use crate::run::{Recording, StreamRecording};
use crate::stage::Event;
use crate::surge;
use crate::tally::Tally;

/// The stretch over which a steady latency is judged.
pub const WINDOW_SECONDS: u64 = 10;

#[derive(Serialize)]
pub struct Report {
    pub scenario: String,
    /// Sales a second in a closed loop, if the scenario's rate was derived from that.
    pub peak_per_s: Option<f64>,
    pub phases: Vec<Phase>,
    pub streams: Vec<StreamReport>,
    pub events: Vec<Event>,
    pub observations: Vec<Observation>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub surge: Option<surge::Summary>,
    pub audit: Vec<Finding>,
}

#[derive(Serialize)]
pub struct Phase {
    pub name: String,
    pub seconds: Range<u64>,
    pub streams: Vec<(&'static str, Figures)>,
}

#[derive(Serialize)]
pub struct StreamReport {
    pub name: &'static str,
    pub clients: usize,
    pub offered_per_s: Option<f64>,
    pub total: Figures,
    pub p99_ms_by_ten_seconds: Vec<Option<f64>>,
    /// For each tenth of a second of the run.
    pub commits_by_tenth: Vec<u64>,
    pub commits_by_member: Vec<u64>,
    /// The fewest and the most, which show whether any client was starved.
    pub commits_by_client: Option<(u64, u64)>,
    pub unexpected_errors: BTreeMap<String, u64>,
    /// One for each second of the run, in which the stream was running.
    pub timeline: Vec<Option<Figures>>,
}

#[derive(Serialize)]
pub struct Figures {
    pub commits: u64,
    pub commits_per_s: f64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub max_ms: Option<f64>,
    pub aborts_per_commit: f64,
    pub tries_max: u32,
    pub longest_gap_ms: f64,
    pub shed: u64,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub shed_by_cause: BTreeMap<String, u64>,
    pub slowest_shed_ms: f64,
    pub unknown: u64,
    pub failed: u64,
    pub failovers: u64,
}

impl Figures {
    /// Returns the 99th percentile of each window of the run. One in which nothing ended has none.
    pub fn p99_ms_by_window(recording: &StreamRecording) -> Vec<Option<f64>> {
        let windows = recording.tallies.chunks(WINDOW_SECONDS as usize);
        windows.map(|tallies| Tally::sum(tallies).latency_ms(0.99)).collect()
    }

    /// None if the stream did not run during `seconds`.
    pub fn of(recording: &StreamRecording, seconds: &Range<u64>) -> Option<Self> {
        let own = &recording.stream.seconds;
        let (start, end) = (seconds.start.max(own.start), seconds.end.min(own.end));
        // What was under way when the stream ended was tallied in the seconds after.
        let last = if end == own.end { recording.tallies.len() } else { end as usize };
        let tally =
            Tally::sum(recording.tallies.get(start as usize..last).filter(|_| start < end)?);
        Some(Self {
            commits: tally.commits,
            commits_per_s: tally.commits as f64 / (end - start) as f64,
            p50_ms: tally.latency_ms(0.5),
            p99_ms: tally.latency_ms(0.99),
            max_ms: tally.latency_ms(1.0),
            aborts_per_commit: tally.aborts as f64 / tally.commits.max(1) as f64,
            tries_max: tally.tries_max,
            longest_gap_ms: tally.gap_max.as_secs_f64() * 1e3,
            shed: tally.shed,
            shed_by_cause: tally.shed_by_cause.clone(),
            slowest_shed_ms: tally.shed_ms(1.0),
            unknown: tally.unknown,
            failed: tally.failed,
            failovers: tally.failovers,
        })
    }
}

impl Report {
    pub fn new(
        scenario: String,
        peak_per_s: Option<f64>,
        run: Recording,
        audit: Vec<Finding>,
    ) -> Self {
        let seconds = run.streams.iter().map(|s| s.stream.seconds.end).max().unwrap_or(0);
        let mut starts = vec![(0, "from the start")];
        let marks = run.events.iter().filter(|event| event.begins_phase);
        starts.extend(marks.map(|event| ((event.second as u64).min(seconds), &*event.text)));
        let ends = starts.iter().skip(1).map(|&(start, _)| start).chain([seconds]);
        let phases = starts.iter().zip(ends).map(|(&(start, name), end)| {
            let figures =
                |s: &StreamRecording| Some((s.stream.name, Figures::of(s, &(start..end))?));
            let streams = run.streams.iter().filter_map(figures).collect();
            Phase { name: name.to_owned(), seconds: start..end, streams }
        });
        Self {
            scenario,
            peak_per_s,
            phases: phases.filter(|phase| phase.seconds.end > 0).collect(),
            streams: run.streams.iter().filter_map(|s| StreamReport::of(s, seconds)).collect(),
            events: run.events,
            observations: run.observations,
            surge: None,
            audit,
        }
    }

    pub fn has_passed(&self) -> bool {
        self.audit.iter().all(|finding| finding.violations == 0)
            && self.streams.iter().all(|s| s.total.commits > 0 && s.unexpected_errors.is_empty())
    }
}

impl StreamReport {
    fn of(recording: &StreamRecording, seconds: u64) -> Option<Self> {
        let StreamRecording { stream, readings, .. } = recording;
        let by_client = readings.commits_by_client.iter().copied();
        let members = readings.commits_by_member.keys().last().map_or(0, |last| last + 1);
        let by_member = |member| readings.commits_by_member.get(&member).copied().unwrap_or(0);
        Some(Self {
            name: stream.name,
            clients: stream.clients,
            offered_per_s: stream.rate,
            total: Figures::of(recording, &(0..seconds))?,
            p99_ms_by_ten_seconds: Figures::p99_ms_by_window(recording),
            commits_by_tenth: readings.commits_by_tenth.clone(),
            commits_by_member: (0..members).map(by_member).collect(),
            commits_by_client: by_client.clone().min().zip(by_client.max()),
            unexpected_errors: readings.errors.clone(),
            timeline: (0..seconds).map(|at| Figures::of(recording, &(at..at + 1))).collect(),
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{:>26} {:>8} {:>8} {:>8} {:>8} {:>6}",
            "commits/s", "p50 ms", "p99 ms", "gap ms", "aborts", "tries"
        )?;
        if self.phases.len() > 1 {
            for Phase { name, seconds, streams } in &self.phases {
                writeln!(f, "At {} s: {name}", seconds.start)?;
                streams
                    .iter()
                    .try_for_each(|(name, figures)| writeln!(f, "  {name:<14}{figures}"))?;
            }
        }
        writeln!(f, "The whole run")?;
        for stream in &self.streams {
            writeln!(f, "  {:<14}{}", stream.name, stream.total)?;
        }
        writeln!(f)?;
        for stream in &self.streams {
            let by_member: Vec<_> = stream.commits_by_member.iter().map(|&n| grouped(n)).collect();
            write!(f, "{}: by member {}", stream.name, by_member.join(" | "))?;
            if let Some(worst) =
                stream.p99_ms_by_ten_seconds.iter().flatten().copied().reduce(f64::max)
            {
                write!(f, "; p99 {worst:.1} ms in the worst ten seconds")?;
            }
            match stream.commits_by_client {
                Some((least, most)) => {
                    writeln!(f, "; by client {} to {}", grouped(least), grouped(most))?
                }
                None => writeln!(f)?,
            }
            for (cause, &count) in &stream.total.shed_by_cause {
                writeln!(f, "  {} shed: {cause}", grouped(count))?;
            }
            for (message, count) in &stream.unexpected_errors {
                writeln!(f, "  UNEXPECTED, {count} times: {message}")?;
            }
        }
        self.surge.iter().try_for_each(|surge| write!(f, "\n{surge}"))?;
        writeln!(f, "\nAudit")?;
        for Finding { claim, violations } in &self.audit {
            match violations {
                0 => writeln!(f, "  ok      {claim}")?,
                _ => writeln!(f, "  FAILED  {claim}: {violations} violations")?,
            }
        }
        Ok(())
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rate = grouped(self.commits_per_s.round() as u64);
        let [p50, p99] =
            [self.p50_ms, self.p99_ms].map(|ms| ms.map_or("-".into(), |ms| format!("{ms:.1}")));
        let Self { longest_gap_ms: gap, aborts_per_commit: aborts, tries_max: tries, .. } = self;
        write!(f, "{rate:>10} {p50:>8} {p99:>8} {gap:>8.0} {aborts:>8.3} {tries:>6}")?;
        let rare = [(self.shed, "shed"), (self.unknown, "unanswered"), (self.failed, "failed")];
        let mut rare = rare.into_iter().filter(|&(count, _)| count > 0);
        rare.try_for_each(|(count, what)| write!(f, "   {} {what}", grouped(count)))
    }
}

/// `1234567` as `1,234,567`.
pub fn grouped(number: u64) -> String {
    match number {
        0..1000 => number.to_string(),
        _ => format!("{},{:03}", grouped(number / 1000), number % 1000),
    }
}
