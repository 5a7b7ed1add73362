//! Notices a thread of the gateway that has stopped running its tasks.
//!
//! Time alone does not show that, because a thread also stands still while the process is paused or
//! the machine is overloaded. So only time that the thread had the use of counts: the processor time
//! that it spent, and the samples at which it was asleep although a timer was due.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use tokio::runtime::{Handle, RuntimeMetrics};

/// How often [`Watchdog::sample`] is to be called.
pub const SAMPLE_PERIOD: Duration = Duration::from_millis(500);

/// The unit of processor time in `/proc`, on every architecture that PostgreSQL supports.
const CLOCK_TICK: Duration = Duration::from_millis(10);

/// Shows other threads whether one thread's runtime is turning.
pub struct Heartbeat {
    metrics: RuntimeMetrics,
    /// The thread's `stat` in `/proc`.
    stat: File,
}

impl Heartbeat {
    /// Must be called on the thread that runs `runtime`.
    pub fn start(runtime: &Handle) -> io::Result<Self> {
        runtime.spawn(async {
            loop {
                tokio::time::sleep(SAMPLE_PERIOD).await;
            }
        });
        Ok(Self { metrics: runtime.metrics(), stat: File::open("/proc/thread-self/stat")? })
    }

    fn sample(&self) -> Option<Sample> {
        let mut bytes = [0; 1024];
        let length = self.stat.read_at(&mut bytes, 0).ok()?;
        let (_name, fields) = str::from_utf8(&bytes[..length]).ok()?.rsplit_once(')')?;
        let fields: Vec<_> = fields.split_whitespace().collect();
        let time = |index: usize| fields.get(index)?.parse::<u64>().ok();
        let ticks = time(11)? + time(12)?;
        Some(Sample {
            // Tokio adds to this after every few dozen tasks. A task of our own would have to wait
            // behind all that are ready, and make a loop with a long queue look frozen.
            progress: self.metrics.worker_total_busy_duration(0),
            processor_time: Duration::from_millis(ticks * CLOCK_TICK.as_millis() as u64),
            is_asleep: *fields.first()? == "S",
        })
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Sample {
    /// Changes whenever the runtime turns.
    progress: Duration,
    processor_time: Duration,
    is_asleep: bool,
}

/// What is known of one thread.
#[derive(Default)]
struct Record {
    last: Sample,
    frozen_for: Duration,
}

impl Record {
    fn add(&mut self, sample: Sample) {
        let last = std::mem::replace(&mut self.last, sample);
        if sample.progress != last.progress {
            self.frozen_for = Duration::ZERO;
        } else if sample.is_asleep {
            self.frozen_for += SAMPLE_PERIOD;
        } else {
            // A virtual machine that was paused may charge the pause to the thread.
            let spent = sample.processor_time.saturating_sub(last.processor_time);
            self.frozen_for += spent.min(SAMPLE_PERIOD);
        }
    }
}

/// Watches the event loops and the thread that accepts clients.
pub struct Watchdog {
    threads: Vec<(Heartbeat, Record)>,
}

impl Watchdog {
    pub(super) fn new(heartbeats: Vec<Heartbeat>) -> Self {
        Self { threads: heartbeats.into_iter().map(|it| (it, Record::default())).collect() }
    }

    /// Returns for how long the worst thread is known to have been frozen. It takes no lock.
    pub fn sample(&mut self) -> Duration {
        for (heartbeat, record) in &mut self.threads {
            heartbeat.sample().into_iter().for_each(|sample| record.add(sample));
        }
        self.threads.iter().map(|(_, record)| record.frozen_for).max().unwrap_or_default()
    }
}

/// How a thread is made to freeze, to rehearse what the member does about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Freeze {
    Spin,
    Deadlock,
}

impl Freeze {
    pub(super) fn inflict(self) -> ! {
        loop {
            match self {
                Self::Spin => std::hint::spin_loop(),
                Self::Deadlock => std::thread::park(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frozen_after_twenty(sample: impl Fn(u32) -> Sample) -> Duration {
        let mut record = Record::default();
        (1..=20).for_each(|number| record.add(sample(number)));
        record.frozen_for
    }

    #[test]
    fn only_time_that_the_thread_could_have_used_counts() {
        let still = Sample::default();
        let spinning = |n| Sample { processor_time: n * SAMPLE_PERIOD, ..still };
        assert_eq!(frozen_after_twenty(spinning), 20 * SAMPLE_PERIOD);
        assert_eq!(
            frozen_after_twenty(|_| Sample { is_asleep: true, ..still }),
            20 * SAMPLE_PERIOD
        );

        let working = |n| Sample { progress: n * SAMPLE_PERIOD, ..spinning(n) };
        assert_eq!(frozen_after_twenty(working), Duration::ZERO);
        assert_eq!(frozen_after_twenty(|_| still), Duration::ZERO, "it was starved or stopped");
        let machine_paused = |_| Sample { processor_time: Duration::from_secs(600), ..still };
        assert_eq!(frozen_after_twenty(machine_paused), SAMPLE_PERIOD);
    }

    /// This rests on when Tokio updates its figures, which a new version could change.
    #[test]
    fn a_runtime_shows_progress_while_it_works_through_a_long_queue() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let heartbeat = std::sync::Arc::new(Heartbeat::start(runtime.handle()).unwrap());
        let seen = runtime.block_on(async {
            let look = |_| {
                let heartbeat = heartbeat.clone();
                tokio::spawn(async move { heartbeat.sample().unwrap().progress })
            };
            let mut seen = Vec::new();
            for task in (0..1_000).map(look).collect::<Vec<_>>() {
                seen.push(task.await.unwrap());
            }
            seen
        });
        assert!(seen.windows(200).all(|window| window[0] != window[199]));
    }
}
