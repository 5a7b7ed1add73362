//! Measures what a long statement costs, so that long work is not repeated without end.

use std::time::Duration;

use nix::time::{ClockId, clock_getcpuclockid, clock_gettime};
use nix::unistd::Pid;

/// Follows the clock, and the processor time of one backend.
pub struct Meter {
    clock: ClockId,
    read_at: Duration,
    work: Duration,
}

/// What has passed between two readings.
pub struct Reading {
    pub elapsed: Duration,
    pub work: Duration,
}

impl Meter {
    /// None if the process has gone.
    pub fn start(pid: i32, now: Duration) -> Option<Self> {
        let clock = clock_getcpuclockid(Pid::from_raw(pid)).ok()?;
        Some(Self { clock, read_at: now, work: clock_gettime(clock).ok()?.into() })
    }

    pub fn read(&mut self, now: Duration) -> Reading {
        let work = clock_gettime(self.clock).map_or(self.work, Duration::from);
        Reading {
            elapsed: now.saturating_sub(std::mem::replace(&mut self.read_at, now)),
            work: work.saturating_sub(std::mem::replace(&mut self.work, work)),
        }
    }
}
