//! Divides one machine among the members that run on it.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use interlock_member::config::{Config, Size};
use nix::sched::{CpuSet, sched_getaffinity};
use nix::unistd::Pid;

const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;

pub struct Machine {
    /// The cores that this process may use.
    pub cores: Vec<usize>,
    pub memory_bytes: u64,
    pub free_disk_bytes: u64,
}

impl Machine {
    pub fn observe(dir: &Path) -> Result<Self> {
        let allowed = sched_getaffinity(Pid::this())?;
        let mut cores: Vec<_> =
            (0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true)).collect();
        // A container may be allowed on every core, yet have the time of only a few.
        cores.truncate(std::thread::available_parallelism()?.get());

        let installed = nix::sys::sysinfo::sysinfo()?.ram_total();
        let limit = fs::read_to_string("/sys/fs/cgroup/memory.max").unwrap_or_default();
        let disk = nix::sys::statvfs::statvfs(dir).context("could not measure the disk")?;
        Ok(Self {
            cores,
            memory_bytes: limit.trim().parse().map_or(installed, |limit| installed.min(limit)),
            free_disk_bytes: disk.blocks_available() * disk.fragment_size(),
        })
    }
}

/// What one member may use. It derives its pools, appliers and buffers from this.
pub struct Share {
    cores: usize,
    /// A core for each event loop and its backends, or none to leave that to the scheduler.
    pinned: Vec<usize>,
    loops: usize,
    memory_bytes: u64,
    /// For PostgreSQL's WAL, and as much again for the group's log.
    log_bytes: u64,
}

impl Share {
    /// Enough to do everything that a member does, in parallel too, and no more.
    pub fn small() -> Self {
        Self {
            cores: 2,
            pinned: Vec::new(),
            loops: 2,
            memory_bytes: 512 * MIB,
            log_bytes: 256 * MIB,
        }
    }

    /// The share of the member at `index` among `members`.
    pub fn of(machine: &Machine, index: usize, members: usize) -> Self {
        let cores = machine.cores.len() / members;
        // Appliers, consensus and the clients fill the gaps between statements, and the cores left.
        let loops = (cores * 5 / 6).clamp(1, 8);
        // Pinning pays only while there are cores enough to go round.
        let pinned = if cores >= 2 { &machine.cores[index * loops..][..loops] } else { &[] };
        let each = |bytes: u64| bytes / members as u64 / MIB * MIB;
        Self {
            cores: cores.max(1),
            pinned: pinned.to_vec(),
            loops,
            // The machine is somebody's workstation, and has more to do than this.
            memory_bytes: each(machine.memory_bytes / 2).clamp(128 * MIB, 16 * GIB),
            log_bytes: each(machine.free_disk_bytes / 6).clamp(48 * MIB, 4 * GIB),
        }
    }

    pub fn apply_to(self, config: &mut Config) {
        config.machine.cores = Some(self.cores);
        config.machine.memory = Some(Size(self.memory_bytes));
        config.clients.loops = Some(self.loops);
        config.clients.pin_to_cores = self.pinned;
        config.replication.log_retention = Some(Size(self.log_bytes.min(2 * GIB)));
        let wal = [("max_wal_size", self.log_bytes), ("min_wal_size", 32 * MIB)];
        // With room for the most that a member would choose, it is left to choose.
        let wal = wal.into_iter().skip(usize::from(self.log_bytes >= 4 * GIB));
        let wal = wal.map(|(name, bytes)| (name.to_owned(), Size(bytes).to_string().into()));
        config.postgres.settings.extend(wal);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_never_share_a_pinned_core_or_take_more_than_the_machine_has() {
        for (cores, memory_gib) in [(1, 24), (2, 24), (8, 32), (32, 128), (192, 1024)] {
            let machine = Machine {
                cores: (0..cores).map(|core| core * 2).collect(),
                memory_bytes: memory_gib * GIB,
                free_disk_bytes: 50 * GIB,
            };
            for members in [1, 3, 5, 9, 180] {
                let shares: Vec<_> =
                    (0..members).map(|index| Share::of(&machine, index, members)).collect();
                let pinned: Vec<_> = shares.iter().flat_map(|share| &share.pinned).collect();
                assert!(pinned.is_sorted_by(|a, b| a < b), "{pinned:?}");
                assert!(pinned.len() < cores);
                let memory: u64 = shares.iter().map(|share| share.memory_bytes).sum();
                assert!(memory <= machine.memory_bytes);
                let disk: u64 = shares.iter().map(|share| 2 * share.log_bytes).sum();
                assert!(disk <= machine.free_disk_bytes / 2);
            }
        }
    }
}
