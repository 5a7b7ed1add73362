//! Keeps a loop and its backends on one core, for as long as their statements are short.
//!
//! Waking an idle core costs more than a short statement does. On one core, the loop and a backend
//! hand the processor to each other instead. Longer statements gain nothing from that, and are
//! better off on all cores. Pinning is only ever a matter of speed, so failures are ignored.

use std::time::Duration;

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::time::ClockId;
use nix::unistd::Pid;

/// How long the loop's use of its core is observed before each decision.
const PERIOD: Duration = Duration::from_millis(250);

/// With short statements, a loop uses about a third of a core that is full. If statements compete
/// for that core and the loop uses less than the first share of it, they are long. The gaps to the
/// second pair of limits keep the decision from flapping.
const UNPIN_RUNNING_MIN: f64 = 1.5;
const UNPIN_LOOP_SHARE_MAX: f64 = 0.1;
const PIN_RUNNING_MAX: f64 = 0.5;
const PIN_LOOP_SHARE_MIN: f64 = 0.2;

#[derive(Clone, Copy)]
pub struct Affinity {
    own: CpuSet,
    all: CpuSet,
}

impl Affinity {
    /// Pins the calling thread.
    pub fn settle_on(core: usize) -> Option<Self> {
        let (this_thread, mut own) = (Pid::from_raw(0), CpuSet::new());
        let settled = sched_getaffinity(this_thread).and_then(|all| {
            own.set(core)?;
            sched_setaffinity(this_thread, &own).map(|()| Self { own, all })
        });
        settled
            .inspect_err(|error| tracing::warn!("could not pin a loop to core {core}: {error}"))
            .ok()
    }

    pub fn bring_home(&self, pid: i32) {
        let _ = sched_setaffinity(Pid::from_raw(pid), &self.own);
    }

    pub fn let_roam(&self, pid: i32) {
        let _ = sched_setaffinity(Pid::from_raw(pid), &self.all);
    }
}

/// Decides whether a loop's backends share its core.
#[derive(Default)]
pub struct PinningPolicy {
    pub has_long_statements: bool,
    /// When the period began, and the loop's processor time by then.
    began: Duration,
    cpu_time: Duration,
    running_sum: f64,
    samples: u32,
}

impl PinningPolicy {
    /// Takes a sample of how many statements are running. The loop's own thread must call it.
    pub fn sample(&mut self, now: Duration, running: f64) {
        self.running_sum += running;
        self.samples += 1;
        if now >= self.began + PERIOD
            && let Ok(cpu_time) = ClockId::CLOCK_THREAD_CPUTIME_ID.now()
        {
            self.decide(now, cpu_time.into());
        }
    }

    fn decide(&mut self, now: Duration, cpu_time: Duration) {
        let loop_share = (cpu_time - self.cpu_time).div_duration_f64(now - self.began);
        let running = self.running_sum / f64::from(self.samples);
        let has_long_statements = match self.has_long_statements {
            false => running > UNPIN_RUNNING_MIN && loop_share < UNPIN_LOOP_SHARE_MAX,
            true => running > PIN_RUNNING_MAX && loop_share < PIN_LOOP_SHARE_MIN,
        };
        *self = Self { has_long_statements, began: now, cpu_time, running_sum: 0.0, samples: 0 };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backends_leave_a_full_core_only_while_the_loop_has_little_to_do() {
        let mut policy = PinningPolicy::default();
        let mut after = |running, loop_share| {
            policy.running_sum = running;
            policy.samples = 1;
            policy.decide(policy.began + PERIOD, policy.cpu_time + PERIOD.mul_f64(loop_share));
            policy.has_long_statements
        };
        assert!(!after(4.0, 0.33));
        assert!(!after(0.2, 0.03));
        assert!(after(4.0, 0.03));
        assert!(after(1.0, 0.15));
        assert!(!after(4.0, 0.33));
    }
}
