//! Keeps a thread from falling asleep while work is about to come.
//!
//! Waking an idle core of a virtual machine takes about as long as a short statement. That is
//! nothing to work done in batches, but much to a chain of steps that a whole queue waits for.

use std::time::{Duration, Instant};

use tokio::sync::watch;

use crate::scheduling::NormalPriority;

/// A turn at a hot row takes less than this wherever waking is a noticeable part of it.
const POLL_TIME: Duration = Duration::from_millis(2);

/// One look for work that takes this long shows that the thread or its core has other things to
/// do. A thread that sleeps then gets its core back sooner than one that has given way.
const LOOK_TIME_MAX: Duration = Duration::from_micros(500);

/// How long to leave a busy core alone. Finding out again may cost a time slice.
const REST_TIME: Duration = Duration::from_millis(100);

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
    /// Says that work is about to come.
    pub fn call(&self) {
        self.until.send_replace(Instant::now() + POLL_TIME);
    }

    /// A task for the single-threaded runtime that is to heed the calls.
    pub fn keep(&self) -> impl Future<Output = ()> + use<> {
        let mut until = self.until.subscribe();
        async move {
            while until.changed().await.is_ok() {
                let priority = NormalPriority::enter();
                let mut looked = Instant::now();
                while looked < *until.borrow_and_update() {
                    std::thread::yield_now();
                    tokio::task::yield_now().await;
                    if looked.elapsed() > LOOK_TIME_MAX {
                        drop(priority);
                        tokio::time::sleep(REST_TIME).await;
                        break;
                    }
                    looked = Instant::now();
                }
            }
        }
    }
}
