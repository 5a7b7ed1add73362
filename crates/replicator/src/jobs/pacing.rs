//! Feeds the [`Throttle`] with the latency of commits, and makes jobs pause as it says.

use std::convert::Infallible;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use parking_lot::Mutex;

use super::throttle::{Feedback, Throttle, Window};
use crate::signal_backend;
use crate::state::Shared;

/// Longer work counts as only this long. It was probably a wait, and a pause must end soon once
/// the share has risen.
const WORK_MAX: Duration = Duration::from_millis(100);

/// How long a backend works between two pauses within one statement.
const SLICE: Duration = Duration::from_millis(10);

/// A backend sleeps for a little longer than this after each signal. See `extension/src/tuning/pacing.rs`.
const SIGNAL_PERIOD: Duration = Duration::from_millis(2);

/// A statement that ends sooner is never paused.
const STATEMENT_GRACE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Pacing {
    /// The number of this member's commits in the window, and the sum of their latencies.
    commits: Mutex<(u32, Duration)>,
    /// The throttle, and the tally's counts of write sets when it last judged.
    throttle: Mutex<(Throttle, [u64; 2])>,
    /// Whether a job has worked here in the window. Its origin does so before it is open.
    has_worked: AtomicBool,
    awaited_until: Mutex<Option<Instant>>,
}

impl Pacing {
    pub fn note_commit(&self, latency: Duration) {
        let mut commits = self.commits.lock();
        *commits = (commits.0 + 1, commits.1 + latency);
    }

    /// A client waits for a job's lock, and is taken to do so for this long.
    pub fn note_waiter(&self, period: Duration) {
        *self.awaited_until.lock() = Some(Instant::now() + period);
    }

    /// Ends the window if it is due. Returns what to tell the other members.
    pub fn tick(&self, shared: &Shared, from_others: Feedback) -> Feedback {
        let (throttle, counted) = &mut *self.throttle.lock();
        if throttle.is_due(shared.now()) {
            let (count, sum) = std::mem::take(&mut *self.commits.lock());
            let tally = *shared.tally.lock();
            let counts = [tally.commits + tally.conflicts, tally.fenced];
            let before = std::mem::replace(counted, counts);
            let seen = Window {
                latency: sum.checked_div(count),
                from_others,
                has_waiters: self.awaited_until.lock().is_some_and(|it| Instant::now() < it),
                has_jobs: self.has_worked.swap(false, Relaxed) || !shared.jobs.borrow().is_empty(),
                certified: counts[0] - before[0],
                refused: counts[1] - before[1],
            };
            throttle.judge(shared.now(), seen);
        }
        throttle.feedback()
    }

    fn pause_after(&self, work: Duration) -> Duration {
        self.has_worked.store(true, Relaxed);
        self.throttle.lock().0.pause_after(work.min(WORK_MAX))
    }

    /// Pauses after a step of a job that began at this time.
    pub async fn pause(&self, began: Instant) {
        let pause = self.pause_after(began.elapsed());
        if !pause.is_zero() {
            tokio::time::sleep(pause).await;
        }
    }

    /// Slows down the statement that a backend is running, until the future is dropped.
    pub async fn slow_down(&self, pid: i32) -> Infallible {
        tokio::time::sleep(STATEMENT_GRACE).await;
        loop {
            let until = Instant::now() + self.pause_after(SLICE);
            while Instant::now() + SIGNAL_PERIOD < until {
                signal_backend(pid, Signal::SIGUSR2);
                self.has_worked.store(true, Relaxed);
                tokio::time::sleep(SIGNAL_PERIOD).await;
            }
            tokio::time::sleep(SLICE).await;
        }
    }
}
