//! Busy polling: keeps a thread from falling asleep while work is about to come.
//!
//! Waking an idle core of a virtual machine takes about as long as a short statement. That is
//! nothing to work done in batches, but much to a chain of steps that a whole queue waits for.

use std::time::{Duration, Instant};

use tokio::sync::watch;

use crate::scheduling::NormalPriority;

/// How long one call polls. A turn at a hot row takes less than this wherever waking is a
/// noticeable part of it.
const POLL_TIME: Duration = Duration::from_millis(2);

/// One iteration that takes this long shows that the thread or its core has other things to
/// do. A thread that sleeps then gets its core back sooner than one that has given way.
const ITERATION_TIME_MAX: Duration = Duration::from_micros(500);

/// How long to leave a busy core alone. Finding out again may cost a time slice.
const REST_TIME: Duration = Duration::from_millis(100);

/// A handle by which any thread makes one runtime poll for a moment instead of sleeping.
#[derive(Clone)]
pub struct BusyPoll {
    until: watch::Sender<Instant>,
}

impl Default for BusyPoll {
    fn default() -> Self {
        Self { until: watch::Sender::new(Instant::now()) }
    }
}

impl BusyPoll {
    /// Keeps the runtime polling for the next 2 ms. Call it when work is about to come.
    pub fn extend(&self) {
        self.until.send_replace(Instant::now() + POLL_TIME);
    }

    /// The task that does the polling. Spawn it on the single-threaded runtime that is to stay
    /// awake.
    pub fn run(&self) -> impl Future<Output = ()> + use<> {
        let mut until = self.until.subscribe();
        async move {
            while until.changed().await.is_ok() {
                let priority = NormalPriority::enter();
                let mut polled_at = Instant::now();
                while polled_at < *until.borrow_and_update() {
                    std::thread::yield_now();
                    tokio::task::yield_now().await;
                    if polled_at.elapsed() > ITERATION_TIME_MAX {
                        drop(priority);
                        tokio::time::sleep(REST_TIME).await;
                        break;
                    }
                    polled_at = Instant::now();
                }
            }
        }
    }
}
