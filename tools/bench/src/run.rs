//! One run: clients, faults and the observer side by side, with a line of progress each second.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use interlock_dev::DevGroup;

use crate::clerk::Clerk;
use crate::observer::{Observation, observe};
use crate::railway::Railway;
use crate::report::grouped;
use crate::stage::{Event, Stage};
use crate::stream::{Arrivals, Meter, Readings, Stream};
use crate::tally::Tally;

/// Time for clients to log in before their first buyer comes.
const CONNECT_LEAD: Duration = Duration::from_secs(2);

/// Fewer, busier threads wake one another less. One can serve this many busy clients.
const CLIENTS_PER_THREAD: usize = 40;

pub struct Recording {
    pub streams: Vec<StreamRecording>,
    pub events: Vec<Event>,
    pub observations: Vec<Observation>,
}

pub struct StreamRecording {
    pub stream: Stream,
    /// One for each second of the run. What was still under way at the end is in the last.
    pub tallies: Vec<Tally>,
    pub readings: Readings,
}

/// Sends `streams` to each of `railways`, while `act` does its worst.
pub fn run(
    railways: &[Railway],
    groups: &[DevGroup],
    streams: Vec<Stream>,
    act: impl FnOnce(&Stage) -> Result<()> + Send,
) -> Result<Recording> {
    let seconds = streams.iter().map(|stream| stream.seconds.end).max().unwrap_or(0);
    let stage = Stage::new(Instant::now() + CONNECT_LEAD, seconds);
    let crowds: Vec<_> = streams.into_iter().map(|s| Crowd::new(s, railways, &stage)).collect();
    let is_over = AtomicBool::new(false);
    let mut tallies = vec![Vec::new(); crowds.len()];

    let observations = thread::scope(|scope| {
        let mut drivers: Vec<_> = crowds.iter().flat_map(|c| c.spawn(scope, stage.start)).collect();
        let actor = scope.spawn(|| act(&stage));
        let observer = scope.spawn(|| observe(groups, &stage, &is_over));
        let mut driven = Ok(());
        for second in 1..=seconds {
            stage.sleep_until(second);
            let is_last = stage.is_last(second);
            if is_last {
                let end = stage.start + Duration::from_secs(second);
                crowds.iter().flat_map(|it| &it.targets).for_each(|(_, it)| it.end_at(end));
                driven = drivers.drain(..).try_for_each(join);
            }
            for (crowd, tallies) in crowds.iter().zip(&mut tallies) {
                tallies.push(crowd.take_tally(second, is_last));
            }
            if is_last {
                break;
            }
        }
        let acted = join(actor);
        is_over.store(true, Ordering::Relaxed);
        driven.and(acted).and(join(observer))
    })?;

    let streams = crowds.into_iter().zip(tallies).map(|(mut crowd, tallies)| {
        crowd.stream.seconds.end = crowd.stream.seconds.end.min(tallies.len() as u64);
        StreamRecording { stream: crowd.stream, tallies, readings: crowd.meter.0.into_inner() }
    });
    Ok(Recording { streams: streams.collect(), events: stage.into_events(), observations })
}

fn join<T>(thread: ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// The clients of one stream. They have threads of their own, so that a crowd that is logging in
/// does not show in the latency of another.
struct Crowd<'a> {
    stream: Stream,
    targets: Vec<(&'a Railway, Arrivals)>,
    meter: Meter,
}

impl<'a> Crowd<'a> {
    fn new(stream: Stream, railways: &'a [Railway], stage: &Stage) -> Self {
        let targets = railways.iter().map(|r| (r, Arrivals::new(&stream, stage.start))).collect();
        Self { stream, targets, meter: Meter::default() }
    }

    fn spawn<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        start: Instant,
    ) -> Vec<ScopedJoinHandle<'scope, Result<()>>> {
        let clients = self.stream.clients * self.targets.len();
        let quarter = thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(4));
        let threads_max = self.targets[0].0.options.threads.map_or(quarter, usize::from);
        let threads = clients.div_ceil(CLIENTS_PER_THREAD).min(threads_max);
        let lead = if self.stream.is_stampede { Duration::ZERO } else { CONNECT_LEAD };
        let drive = move |first: usize| {
            let clerks = (first..clients).step_by(threads).map(|number| {
                let (railway, arrivals) = &self.targets[number / self.stream.clients];
                Clerk::new(self.stream.workload, railway, &self.meter, number)
                    .work(arrivals, start, lead)
            });
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(clerks.collect::<FuturesUnordered<_>>().count());
            Ok(())
        };
        (0..threads).map(|first| scope.spawn(move || drive(first))).collect()
    }

    /// Closes the books on the second that ends now, and prints them.
    fn take_tally(&self, second: u64, is_last: bool) -> Tally {
        let mut readings = self.meter.0.lock();
        if (is_last || second == self.stream.seconds.end) && self.stream.is_busy_in(second - 1) {
            for (_, arrivals) in &self.targets {
                readings.record_end(arrivals);
            }
        }
        let tally = std::mem::take(&mut readings.tally);
        drop(readings);
        if !tally.is_empty() || self.stream.is_busy_in(second - 1) {
            eprintln!("{second:>5}   s  {}", progress(self.stream.name, &tally));
        }
        tally
    }
}

fn progress(name: &str, tally: &Tally) -> String {
    let [p50, p99] = [0.5, 0.99].map(|quantile| tally.latency_ms(quantile).unwrap_or(0.0));
    let commits = grouped(tally.commits);
    let mut line = format!("{commits:>8} {name:<12} p50 {p50:>6.1} ms   p99 {p99:>6.1} ms");
    let rare = [
        (tally.aborts, "retried"),
        (tally.shed, "shed"),
        (tally.failovers, "failed over"),
        (tally.unknown, "unanswered"),
        (tally.failed, "failed"),
    ];
    for (count, what) in rare.into_iter().filter(|&(count, _)| count > 0) {
        line += &format!("   {} {what}", grouped(count));
    }
    line
}
