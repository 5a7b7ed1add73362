//! Keeps a loop and its busy lanes from interrupting each other on the core that they share.
//!
//! The kernel mostly gives the core to whichever of them was woken last. The loop is then cut off before it has
//! sent what the group is waiting for, and the lane gets small batches. Under `SCHED_BATCH` each goes on until it has
//! nothing left to do, and has the same share of the core. It is only a matter of speed, so failures are ignored.

use std::cell::Cell;

use nix::libc::{self, SCHED_BATCH, SCHED_OTHER, c_int};

const THIS_THREAD: i32 = 0;

/// The lanes that a loop is scheduled in batches with. Only that loop's thread may use it.
#[derive(Default)]
pub struct BusyLanes(Cell<usize>);

/// One lane's part in that, until it is dropped.
pub struct Scheduling<'a> {
    lanes: &'a BusyLanes,
    pid: i32,
    is_batched: bool,
}

impl BusyLanes {
    pub fn scheduling_of(&self, pid: i32) -> Scheduling<'_> {
        Scheduling { lanes: self, pid, is_batched: false }
    }

    fn count(&self, is_added: bool) {
        self.0.update(|it| if is_added { it + 1 } else { it - 1 });
        set_policy(THIS_THREAD, self.0.get() > 0);
    }
}

impl Scheduling<'_> {
    pub fn set_batched(&mut self, is_batched: bool) {
        if std::mem::replace(&mut self.is_batched, is_batched) != is_batched {
            set_policy(self.pid, is_batched);
            self.lanes.count(is_batched);
        }
    }
}

impl Drop for Scheduling<'_> {
    /// The lane's process ends with it, and its id may be another's already.
    fn drop(&mut self) {
        if self.is_batched {
            self.lanes.count(false);
        }
    }
}

fn policy_of(pid: i32) -> c_int {
    // SAFETY: it takes any number.
    unsafe { libc::sched_getscheduler(pid) }
}

/// Leaves alone any other policy, which an operator has chosen.
fn set_policy(pid: i32, is_batched: bool) {
    let (from, to) =
        if is_batched { (SCHED_OTHER, SCHED_BATCH) } else { (SCHED_BATCH, SCHED_OTHER) };
    if policy_of(pid) == from {
        // SAFETY: the call only reads its parameters.
        unsafe { libc::sched_setscheduler(pid, to, &libc::sched_param { sched_priority: 0 }) };
    }
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_loop_is_scheduled_in_batches_for_as_long_as_any_of_its_lanes() {
        let mut processes =
            [(); 2].map(|()| Command::new("cat").stdin(Stdio::piped()).spawn().unwrap());
        let pids = processes.each_ref().map(|it| it.id().cast_signed());
        let policies = || [THIS_THREAD, pids[0], pids[1]].map(policy_of);
        let (usual, batched) = match policy_of(THIS_THREAD) {
            SCHED_OTHER | SCHED_BATCH => (SCHED_OTHER, SCHED_BATCH),
            chosen => (chosen, chosen),
        };
        let lanes = BusyLanes::default();
        let [mut first, mut second] = pids.map(|it| lanes.scheduling_of(it));

        first.set_batched(true);
        second.set_batched(true);
        assert_eq!(policies(), [batched; 3]);
        first.set_batched(false);
        assert_eq!(policies(), [batched, usual, batched]);
        drop(second);
        assert_eq!(policy_of(THIS_THREAD), usual);
        processes.iter_mut().for_each(|it| assert!(it.wait().unwrap().success()));
    }
}
