//! Real-time priority for the few threads that every commit passes through.
//!
//! Each of them works briefly and often, and would otherwise wait for a core behind backends. They
//! are confined to cores that no event loop is pinned to, so one that is busy for long, as the
//! replicator is while it catches up, starves nothing that cannot move to another core.

use std::cell::Cell;
use std::io;
use std::sync::Once;

use nix::libc;
use nix::sched::{CpuSet, sched_setaffinity};
use nix::unistd::Pid;

/// Priorities under `SCHED_FIFO`. Heartbeats and flushes must not wait for certification.
#[derive(Clone, Copy, Debug)]
pub enum Priority {
    Replicator = 1,
    Log = 2,
}

thread_local! {
    /// The real-time priority that this thread was granted.
    static GRANTED: Cell<Option<Priority>> = const { Cell::new(None) };
}

/// Gives the calling thread real-time priority on `cores`. Does nothing if there are none, or if
/// the process lacks the right. Threads that it starts get the normal priority.
pub fn make_real_time(cores: &[usize], priority: Priority) {
    static REPORTED: Once = Once::new();
    let mut set = CpuSet::new();
    if cores.is_empty() || cores.iter().any(|&core| set.set(core).is_err()) {
        return;
    }
    let confine = || Ok(sched_setaffinity(Pid::from_raw(0), &set)?);
    match set_priority(Some(priority)).and_then(|()| confine()) {
        Ok(()) => GRANTED.set(Some(priority)),
        Err(error) => {
            let _ = set_priority(None);
            REPORTED.call_once(|| {
                tracing::info!("going on without real-time priority (LimitRTPRIO=2): {error}");
            });
        }
    }
}

/// Keeps the calling thread at the normal priority until it is dropped. A thread that polls needs
/// that, since under `SCHED_FIFO` yielding gives the core to no ordinary thread.
pub struct NormalPriority(Option<Priority>);

impl NormalPriority {
    pub fn enter() -> Self {
        Self(GRANTED.get().filter(|_| set_priority(None).is_ok()))
    }
}

impl Drop for NormalPriority {
    fn drop(&mut self) {
        if self.0.is_some() {
            let _ = set_priority(self.0);
        }
    }
}

#[allow(unsafe_code)]
fn set_priority(priority: Option<Priority>) -> io::Result<()> {
    let policy = if priority.is_some() { libc::SCHED_FIFO } else { libc::SCHED_OTHER };
    let parameters = libc::sched_param { sched_priority: priority.map_or(0, |it| it as i32) };
    // SAFETY: the call only reads `parameters`.
    match unsafe { libc::sched_setscheduler(0, policy | libc::SCHED_RESET_ON_FORK, &parameters) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
