//! How much memory this process may use, and how much more it can get.
//!
//! A member that runs out is aborted or killed. So whoever holds something as large as a client likes
//! asks here first. To try the allocation would not do: the kernel may grant more than it has.

use std::fs;
use std::path::{Path, PathBuf};

use nix::sys::resource::{Resource, getrlimit};

/// Left for all that the member allocates without asking.
const SPARE_BYTES: u64 = 32 << 20;

/// The machine's memory, or the tightest limit on this process's control groups.
pub fn total_bytes() -> u64 {
    let installed = nix::sys::sysinfo::sysinfo().map_or(1 << 30, |info| info.ram_total());
    limited_groups().into_iter().map(|(_, limit)| limit).fold(installed, u64::min)
}

/// Whether this process can take so much more. It reads several of the kernel's files.
pub fn has_room_for(bytes: usize) -> bool {
    let (machine, process) = (read("/proc/meminfo"), read("/proc/self/status"));
    let kb = |text, name| Some(field(text, name)? << 10);
    let rlimit = |resource| getrlimit(resource).ok().map(|(soft, _)| soft);
    let never_overcommits = read("/proc/sys/vm/overcommit_memory").trim() == "2";
    let mut limits_and_uses = vec![
        (kb(&machine, "MemAvailable:"), Some(0)),
        (kb(&machine, "CommitLimit:").filter(|_| never_overcommits), kb(&machine, "Committed_AS:")),
        (rlimit(Resource::RLIMIT_DATA), kb(&process, "VmData:")),
        (rlimit(Resource::RLIMIT_AS), kb(&process, "VmSize:")),
    ];
    limits_and_uses.extend(limited_groups().into_iter().map(|(group, limit)| {
        // The rest is cached files, which the kernel can drop.
        let uses = read(group.join("memory.stat"));
        (Some(limit), ["anon", "shmem"].iter().map(|name| field(&uses, name)).sum())
    }));
    let mut known = limits_and_uses.into_iter().filter_map(|(limit, used)| limit.zip(used));
    known.all(|(limit, used)| used + bytes as u64 + SPARE_BYTES <= limit)
}

/// Each control group of this process that has a limit on its memory, and that limit.
fn limited_groups() -> Vec<(PathBuf, u64)> {
    let groups = read("/proc/self/cgroup");
    let own = groups.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or("");
    let limited =
        |dir: &Path| Some((dir.into(), read(dir.join("memory.max")).trim().parse().ok()?));
    Path::new("/sys/fs/cgroup").join(own).ancestors().filter_map(limited).collect()
}

fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(path).unwrap_or_default()
}

/// The number that follows `name`.
fn field(text: &str, name: &str) -> Option<u64> {
    text.split_whitespace().skip_while(|&word| word != name).nth(1)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn there_is_room_for_a_little_and_not_for_all() {
        assert!(has_room_for(1) && !has_room_for(total_bytes() as usize));
    }
}
