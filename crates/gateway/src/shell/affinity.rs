//! Keeps a loop and its backends on one core.
//!
//! Waking an idle core costs more than a short statement does. On one core, the loop and a backend
//! hand the processor to each other instead. Pinning is only ever a matter of speed, so failures
//! are ignored.

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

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
