//! Sizes that suit the machine, for whatever the settings leave open.

use std::fs;

use super::{Config, Size};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Sizing {
    pub memory: Size,
    pub loops: usize,
    pub appliers: usize,
    pub backends_max: usize,
}

impl Sizing {
    pub fn of(config: &Config) -> Self {
        let all_cores = || std::thread::available_parallelism().map_or(1, usize::from);
        let cores = config.machine.cores.unwrap_or_else(all_cores);
        // Half of the cores execute; the others apply everyone's commits and keep the log.
        let loops = config.clients.loops.unwrap_or(match config.clients.pin_to_cores.len() {
            0 => (cores / 2).clamp(1, 16),
            pinned => pinned,
        });
        Self {
            memory: config.machine.memory.unwrap_or_else(machine_memory),
            loops,
            appliers: config.replication.appliers.unwrap_or((cores / 2).clamp(2, 8)),
            backends_max: config.clients.backends_max.unwrap_or((loops * 48).max(96)),
        }
    }
}

/// The machine's memory, or the tightest limit on this process's control groups.
fn machine_memory() -> Size {
    let installed = nix::sys::sysinfo::sysinfo().map_or(1 << 30, |info| info.ram_total());
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own = groups.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or("");
    let own = std::path::Path::new("/sys/fs/cgroup").join(own);
    let limit = |dir: &std::path::Path| {
        fs::read_to_string(dir.join("memory.max")).ok()?.trim().parse::<u64>().ok()
    };
    Size(own.ancestors().filter_map(limit).fold(installed, u64::min))
}
