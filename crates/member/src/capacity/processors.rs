//! Measures how much processor time a member and its PostgreSQL use, and how much is left idle.

use std::time::Instant;

use nix::sched::sched_getaffinity;
use nix::unistd::getpid;
use procfs::process::{Process, all_processes};
use procfs::{CurrentSI, KernelStats, ProcResult};

use crate::config::Sizing;

/// The kernel's counts at one moment.
pub struct Times {
    at: Instant,
    own_ticks: u64,
    /// For each core of the machine.
    idle_ticks: Vec<u64>,
    /// The part of those in which a task of that core waited for a disk.
    disk_wait_ticks: Vec<u64>,
}

/// Averages between two moments.
#[derive(Clone, Copy)]
pub struct Usage {
    pub own_cores: f64,
    /// Among those that the member may run on.
    pub idle_cores: f64,
    /// Those of the idle ones that wait for its disk. On a shared machine that is not known, and is 0.
    pub disk_wait_cores: f64,
    /// How busy the cores are to which loops are pinned, from 0 to 1.
    pub of_loop_cores: f64,
}

impl Times {
    /// It reads a file for each process of the machine, so call it in the background.
    pub fn read(postmaster: Option<u32>) -> ProcResult<Self> {
        let is_postmaster = |pid: i32| Some(pid.cast_unsigned()) == postmaster;
        let processes = all_processes()?.filter_map(|it| it.ok()?.stat().ok());
        // The time of a backend that has exited is counted for its parent.
        let postgres_ticks: u64 = processes
            .filter(|it| is_postmaster(it.pid) || is_postmaster(it.ppid))
            .map(|it| it.utime + it.stime + (it.cutime + it.cstime).cast_unsigned())
            .sum();
        let member = Process::myself()?.stat()?;
        let cores = KernelStats::current()?.cpu_time;
        Ok(Self {
            at: Instant::now(),
            own_ticks: member.utime + member.stime + postgres_ticks,
            idle_ticks: cores.iter().map(|it| it.idle + it.iowait.unwrap_or(0)).collect(),
            disk_wait_ticks: cores.iter().map(|it| it.iowait.unwrap_or(0)).collect(),
        })
    }

    pub fn since(&self, before: &Self, sizing: &Sizing) -> Usage {
        let ticks = (self.at - before.at).as_secs_f64() * procfs::ticks_per_second() as f64;
        let cores = |now: u64, before: u64| now.saturating_sub(before) as f64 / ticks;
        let among = |now: &[u64], before: &[u64], is_counted: &dyn Fn(usize) -> bool| -> f64 {
            let all = now.iter().zip(before).enumerate();
            all.filter(|it| is_counted(it.0)).map(|(_, (&now, &before))| cores(now, before)).sum()
        };
        let idle_among = |is_counted: &dyn Fn(usize) -> bool| {
            among(&self.idle_ticks, &before.idle_ticks, is_counted)
        };
        let allowed = sched_getaffinity(getpid()).unwrap_or_default();
        let is_allowed = |core| allowed.is_set(core) == Ok(true);
        let is_own = |core| sizing.is_dedicated && is_allowed(core);
        let own_cores = cores(self.own_ticks, before.own_ticks);
        let loop_cores = sizing.loop_cores.len() as f64;
        let busy_loop_cores = loop_cores - idle_among(&|core| sizing.loop_cores.contains(&core));
        Usage {
            own_cores,
            idle_cores: idle_among(&is_allowed),
            disk_wait_cores: among(&self.disk_wait_ticks, &before.disk_wait_ticks, &is_own),
            of_loop_cores: busy_loop_cores.min(own_cores) / loop_cores.max(1.0),
        }
    }
}
