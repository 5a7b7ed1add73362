//! Holds backends still, to force an order of events.

use std::fs;

use interlock_dev::Process;
use nix::sys::signal::Signal;

use crate::{Group, Session, eventually, wait_until};

/// Processes that are stopped, and so keep their locks, until this is dropped.
pub struct Stopped(Vec<Process>);

impl Stopped {
    pub fn new(pids: impl IntoIterator<Item = i64>) -> Self {
        let running = |pid: i64| Process::with_id(pid as i32).expect("it is running");
        let processes: Vec<_> = pids.into_iter().map(running).collect();
        processes.iter().for_each(|process| process.signal(Signal::SIGSTOP));
        Self(processes)
    }

    /// Those of these backends that still run, each at a moment when it sleeps.
    pub fn in_their_sleep(pids: &[String]) -> Self {
        let running = |pid: &String| Process::with_id(pid.parse().expect("a process id"));
        Self(pids.iter().filter_map(running).filter(|&it| stop_in_its_sleep(it)).collect())
    }

    /// The appliers of these members, which go on storing the log. They should be idle.
    pub fn appliers(group: &Group, members: &[u64]) -> Self {
        let sql =
            "SELECT pid FROM pg_stat_activity WHERE application_name = 'interlock replicator'";
        let pids: Vec<_> = members.iter().flat_map(|&id| group.operator(id).run(sql)).collect();
        Self::in_their_sleep(&pids)
    }

    /// The worker that finishes this member's indexes, at a moment when it holds no lock.
    pub fn worker(group: &Group, member: u64) -> Self {
        let operator = group.operator(member);
        let idle = "SELECT pid FROM pg_stat_activity
                    WHERE backend_type = 'interlock maintenance' AND wait_event = 'Extension'
                        AND pid NOT IN (SELECT pid FROM pg_locks WHERE pid IS NOT NULL)";
        eventually(|| {
            let pids = operator.run(idle);
            let stopped = Self::in_their_sleep(&pids);
            let is_idle = !stopped.0.is_empty() && operator.run(idle) == pids;
            is_idle.then_some(stopped).ok_or("the worker is busy")
        })
    }
}

/// A backend that is stopped at work may hold a lightweight lock, and so stop all of PostgreSQL.
/// Returns false if it has exited, as one does that was opened for a single statement.
fn stop_in_its_sleep(process: Process) -> bool {
    let read = |name| fs::read_to_string(format!("/proc/{}/{name}", process.pid)).ok();
    let state = || read("stat")?.rsplit_once(") ")?.1.chars().next().filter(|&it| it != 'Z');
    wait_until("an applier is stopped in its sleep", || {
        let call = read("syscall");
        if state() != Some('S') {
            return matches!(state(), None | Some('T'));
        }
        process.signal(Signal::SIGSTOP);
        wait_until("it has stopped", || matches!(state(), None | Some('T')));
        let has_slept_on = read("syscall") == call;
        if !has_slept_on {
            process.signal(Signal::SIGCONT);
        }
        has_slept_on
    });
    state().is_some()
}

impl Group {
    /// Commits the open transactions of two sessions, of which `second` is on member 2. That
    /// member applies neither until both are in the log, so the first cannot pre-empt the second.
    #[track_caller]
    pub fn commit_side_by_side(&self, first: &Session, second: &Session) {
        let appliers = Stopped::appliers(self, &[2]);
        let certified = || self.status(2).replication.expect("it is running").tally.commits;
        let before = certified();
        first.run("COMMIT");
        let commit = second.send("COMMIT");
        wait_until("both are certified", || certified() >= before + 2 || commit.is_answered());
        drop(appliers);
        commit.wait().expect("the second commits");
    }
}

impl Drop for Stopped {
    fn drop(&mut self) {
        self.0.iter().for_each(|process| process.signal(Signal::SIGCONT));
    }
}
