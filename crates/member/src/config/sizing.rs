//! Sizes that suit the machine, for whatever the settings leave open.

use std::net::SocketAddr;
use std::ops::RangeInclusive;

use nix::sched::{CpuSet, sched_getaffinity};
use nix::unistd::getpid;

use super::{Config, Size};
use crate::error::{Error, Result};

/// Dedicated machines on which loops are pinned. A smaller one cannot spare two cores for the log and
/// the appliers, and a larger one would need too many loops to use its cores.
const PINNED_MACHINE_CORES: RangeInclusive<usize> = 4..=40;
const PINNED_LOOPS_MAX: usize = 20;

/// With fewer, the real-time threads would queue behind one another.
const REAL_TIME_CORES_MIN: usize = 2;

/// What a machine of 512 MB leaves to its processes. With 256 MB, a load or a transfer is fatal.
const MEMORY_MIN: Size = Size::megabytes(420);

/// What a dedicated machine keeps for the member and the backends, beside a third of the rest.
const UNBUFFERED_MEMORY: Size = Size::megabytes(4096);

#[derive(Clone, Debug, Default)]
pub(crate) struct Sizing {
    /// Whether the machine is the member's own.
    pub is_dedicated: bool,
    pub memory: Size,
    pub cores: usize,
    pub loops: usize,
    /// A core for each loop and its backends, or none.
    pub loop_cores: Vec<usize>,
    /// The member's other cores, if it has its own.
    pub real_time_cores: Vec<usize>,
    pub appliers: usize,
    pub backends_max: usize,
}

impl Sizing {
    pub fn of(config: &Config) -> Self {
        let allowed = sched_getaffinity(getpid()).unwrap_or_default();
        let allowed = (0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true));
        let usable = std::thread::available_parallelism().map_or(1, usize::from);
        Self::on(config, allowed.collect(), usable)
    }

    /// For a process that may run on the cores `allowed`, and has the time of `usable` cores.
    fn on(config: &Config, allowed: Vec<usize>, usable: usize) -> Self {
        let Config { machine, clients, peers, .. } = config;
        let cores = machine.cores.unwrap_or(usable);
        let is_local = peers.address().parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback());
        let seems_dedicated = machine.cores.is_none() && usable >= allowed.len() && !is_local;
        let mut own = allowed;
        let is_dedicated = machine.dedicated.unwrap_or(seems_dedicated);
        if !is_dedicated {
            own.clear();
        }

        let mut loop_cores = clients.pin_to_cores.clone();
        if loop_cores.is_empty() && PINNED_MACHINE_CORES.contains(&own.len()) {
            let count = clients.loops.unwrap_or((own.len() * 5 / 8).min(PINNED_LOOPS_MAX));
            loop_cores.extend(own.iter().take(count));
        }
        own.retain(|core| !loop_cores.contains(core));
        if own.len() < REAL_TIME_CORES_MIN {
            own.clear();
        }
        // The cores without a loop apply everyone's commits and keep the log.
        let loops = clients.loops.unwrap_or(match loop_cores.len() {
            0 => (cores / 2).clamp(1, 16),
            pinned => pinned,
        });
        // Only a backlog uses them all. They wait for the disk, so cores that are not shared get two each.
        let appliers = if is_dedicated { (2 * cores).min(16) } else { cores.clamp(2, 8) };
        Self {
            is_dedicated,
            memory: machine.memory.unwrap_or_else(machine_memory),
            cores,
            loops,
            loop_cores,
            real_time_cores: own,
            appliers: config.replication.appliers.unwrap_or(appliers),
            backends_max: clients.backends_max.unwrap_or((loops * 48).max(96)),
        }
    }

    /// The memory for PostgreSQL's buffers. What they hold is mostly in the kernel's cache too, so
    /// large ones hold more distinct pages. They leave less for queries, and for other programs.
    pub fn buffers(&self) -> Size {
        let spare = self.memory.0.saturating_sub(UNBUFFERED_MEMORY.0);
        let large = if self.is_dedicated { spare / 3 * 2 } else { 0 };
        Size::megabytes((large.max(self.memory.0 / 4) >> 20).clamp(16, 1 << 20))
    }
}

/// Refuses a machine on which the member would be killed for memory as soon as it is busy.
pub(crate) fn check_memory() -> Result<()> {
    check_memory_of(machine_memory())
}

fn check_memory_of(memory: Size) -> Result<()> {
    if memory >= MEMORY_MIN {
        return Ok(());
    }
    let has = memory.rounded();
    Err(Error::Refused(format!("a member needs 512MB of memory, but this process may use {has}")))
}

fn machine_memory() -> Size {
    Size(interlock_replicator::memory::total_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cores for loops and for real-time threads, of eight that are allowed.
    fn cores(address: &str, usable: usize, machine: &str) -> (Vec<usize>, Vec<usize>) {
        let text = format!(
            "id = 1\ngroup = ''\ndatabase = 'db'\ndata_dir = '/data'\n\
             [machine]\n{machine}\n[peers]\nlisten = '{address}'"
        );
        let sizing = Sizing::on(&toml::from_str(&text).unwrap(), (8..16).collect(), usable);
        (sizing.loop_cores, sizing.real_time_cores)
    }

    #[test]
    fn a_machine_with_too_little_memory_is_refused() {
        assert!(check_memory_of(Size::megabytes(256)).is_err());
        assert!(check_memory_of(Size::megabytes(460)).is_ok());
    }

    #[test]
    fn buffers_are_large_only_on_a_large_machine_of_its_own() {
        let gb = |is_dedicated, gb: u64| {
            Sizing { is_dedicated, memory: Size(gb << 30), ..Sizing::default() }.buffers().0 >> 30
        };
        assert_eq!([4, 32, 128].map(|it| gb(true, it)), [1, 18, 82]);
        assert_eq!([4, 32, 128].map(|it| gb(false, it)), [1, 8, 32]);
    }

    #[test]
    fn a_member_takes_over_only_cores_that_are_its_own() {
        let divided = (vec![8, 9, 10, 11, 12], vec![13, 14, 15]);
        assert_eq!(cores("192.0.2.1:7432", 8, ""), divided);
        assert_eq!(cores("127.0.0.1:7432", 8, "dedicated = true"), divided);
        assert_eq!(cores("127.0.0.1:7432", 8, ""), Default::default());
        assert_eq!(cores("192.0.2.1:7432", 4, ""), Default::default());
        assert_eq!(cores("192.0.2.1:7432", 8, "cores = 8"), Default::default());
        assert_eq!(cores("192.0.2.1:7432", 8, "dedicated = false"), Default::default());
    }
}
