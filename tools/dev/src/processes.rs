//! Starts, finds and signals the processes of a member, as if it had a machine to itself.
//!
//! Each of PostgreSQL's processes leads a session of its own, so no process group holds them all.
//! They are found through `/proc` instead.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::resource::{Resource, setrlimit};
use nix::sys::signal::{self, Signal};
use nix::unistd::{self, Pid};

use crate::wait::wait_until;

/// A process stuck in a write to a busy disk does not die until the write ends.
const EXIT_TIME_MAX: Duration = Duration::from_secs(60);

/// One life of one process. The start time tells it from a later one with the same id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Process {
    pub pid: i32,
    started_ticks: u64,
}

struct Stat {
    process: Process,
    state: char,
    parent: i32,
}

impl Stat {
    fn read(pid: i32) -> Option<Self> {
        let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // The command's name comes before these fields, and may itself hold spaces and brackets.
        let fields: Vec<&str> = text.rsplit_once(") ")?.1.split(' ').collect();
        let state = fields.first()?.chars().next()?;
        // A dead main thread is a zombie at once, while the others still hold sockets and locks.
        // One that is being reaped counts no thread at all.
        let is_gone = matches!(state, 'Z' | 'X') && matches!(*fields.get(17)?, "0" | "1");
        let process = Process { pid, started_ticks: fields.get(19)?.parse().ok()? };
        (!is_gone).then_some(Self { process, state, parent: fields.get(1)?.parse().ok()? })
    }

    fn all() -> Vec<Self> {
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        entries.filter_map(|entry| Self::read(entry.file_name().to_str()?.parse().ok()?)).collect()
    }
}

impl Process {
    /// Runs `command` with its output appended to `log`, and records it in `pid_file`.
    pub fn start(command: &mut Command, log: &Path, pid_file: &Path) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let mut child = spawn_detached(command)?;
        let pid = child.id() as i32;
        let process = Self::with_id(pid).unwrap_or(Self { pid, started_ticks: 0 });
        if let Err(error) = fs::write(pid_file, format!("{pid} {}\n", process.started_ticks)) {
            child.kill()?;
            return Err(error).context("could not record the member's process");
        }
        // A caller that lives on, such as a test, must not collect zombies.
        thread::spawn(move || child.wait());
        Ok(process)
    }

    /// The process that has this id now, if any.
    pub fn with_id(pid: i32) -> Option<Self> {
        Stat::read(pid).map(|stat| stat.process)
    }

    /// The process that `pid_file` records, if it still runs.
    pub fn recorded_in(pid_file: &Path) -> Option<Self> {
        let text = fs::read_to_string(pid_file).ok()?;
        let (pid, started) = text.trim().split_once(' ')?;
        let process = Self { pid: pid.parse().ok()?, started_ticks: started.parse().ok()? };
        process.is_alive().then_some(process)
    }

    fn state(self) -> Option<char> {
        Stat::read(self.pid).filter(|stat| stat.process == self).map(|stat| stat.state)
    }

    pub fn is_alive(self) -> bool {
        self.state().is_some()
    }

    pub fn is_paused(self) -> bool {
        self.state() == Some('T')
    }

    /// Does nothing if it has exited, since another process may have its id by now.
    pub fn signal(self, signal: Signal) {
        if self.is_alive() {
            let _ = signal::kill(Pid::from_raw(self.pid), signal);
        }
    }

    pub fn wait_for_exit(self) -> Result<()> {
        wait_until(EXIT_TIME_MAX, || Ok(!self.is_alive()))
            .with_context(|| format!("process {} did not exit", self.pid))
    }

    pub fn descendants(self) -> Vec<Self> {
        let family = with_descendants([self].into(), &Stat::all());
        family.into_iter().filter(|&process| process != self).collect()
    }

    /// Bytes of private memory, which is where a leak or a backlog would show.
    pub fn private_bytes(self) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).unwrap_or_default();
        let kib = status.lines().find_map(|line| line.strip_prefix("RssAnon:"));
        kib.and_then(|kib| kib.trim_end_matches("kB").trim().parse().ok()).unwrap_or(0u64) << 10
    }
}

pub fn cap_memory(command: &mut Command, bytes: u64) {
    // SAFETY: the closure makes one system call, so it is sound between fork and exec.
    unsafe { command.pre_exec(move || Ok(setrlimit(Resource::RLIMIT_DATA, bytes, bytes)?)) };
}

fn with_descendants(mut found: BTreeSet<Process>, all: &[Stat]) -> BTreeSet<Process> {
    loop {
        let parents: BTreeSet<i32> = found.iter().map(|process| process.pid).collect();
        found.extend(all.iter().filter(|s| parents.contains(&s.parent)).map(|s| s.process));
        if found.iter().all(|process| parents.contains(&process.pid)) {
            return found;
        }
    }
}

/// Spawns `command` free of the caller's terminal and of every descriptor that it was not given.
pub fn spawn_detached(command: &mut Command) -> Result<Child> {
    let detach = || -> io::Result<()> {
        unistd::setsid()?;
        // SAFETY: this takes no pointer, and closes nothing before the exec.
        unsafe { libc::close_range(3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC as i32) };
        Ok(())
    };
    // SAFETY: `detach` makes two system calls, and neither allocates nor takes a lock.
    let child = unsafe { command.pre_exec(detach) }.spawn();
    child.with_context(|| format!("could not run {}", command.get_program().display()))
}

/// The processes of one member: its own, their descendants, and orphans of an earlier life.
pub struct Family {
    pub head: Option<Process>,
    /// PostgreSQL's processes work in here, which is how orphans are recognized.
    pub data_dir: PathBuf,
}

impl Family {
    fn find(&self) -> BTreeSet<Process> {
        let all = Stat::all();
        let mut found: BTreeSet<Process> = self.head.into_iter().collect();
        found.extend(all.iter().map(|stat| stat.process).filter(|&p| self.is_postgres(p)));
        with_descendants(found, &all)
    }

    /// The postmaster, then its children from oldest to newest.
    pub fn postgres(&self) -> Vec<Process> {
        let mut all = Stat::all();
        all.retain(|stat| self.is_postgres(stat.process));
        let pids: BTreeSet<_> = all.iter().map(|stat| stat.process.pid).collect();
        all.sort_by_key(|stat| (pids.contains(&stat.parent), stat.process.started_ticks));
        all.into_iter().map(|stat| stat.process).collect()
    }

    fn is_postgres(&self, Process { pid, .. }: Process) -> bool {
        fs::read_link(format!("/proc/{pid}/cwd")).is_ok_and(|cwd| cwd.starts_with(&self.data_dir))
            && fs::read(format!("/proc/{pid}/comm")).is_ok_and(|name| name == b"postgres\n")
    }

    /// Stops every process, also those that were being forked meanwhile.
    pub fn pause(&self) -> BTreeSet<Process> {
        // The head goes first, so that it does not see its PostgreSQL stop.
        self.head.inspect(|head| head.signal(Signal::SIGSTOP));
        let mut paused = BTreeSet::new();
        loop {
            let found = self.find();
            if found.is_subset(&paused) {
                return found;
            }
            found.difference(&paused).for_each(|process| process.signal(Signal::SIGSTOP));
            paused.extend(found);
        }
    }

    pub fn resume(&self) {
        let others = self.find().into_iter().filter(|&process| Some(process) != self.head);
        others.chain(self.head).for_each(|process| process.signal(Signal::SIGCONT));
    }

    /// Kills every process before any can react to the death of another.
    pub fn kill(&self) -> Result<()> {
        let processes = self.pause();
        let segments: BTreeSet<_> = processes.iter().filter_map(|&p| shared_memory(p)).collect();
        processes.iter().for_each(|process| process.signal(Signal::SIGKILL));
        for segment in segments {
            // SAFETY: IPC_RMID does not use the buffer.
            unsafe { libc::shmctl(segment, libc::IPC_RMID, std::ptr::null_mut()) };
        }
        processes.into_iter().try_for_each(Process::wait_for_exit)
    }
}

/// The System V segment that a process of PostgreSQL has attached. It would outlive a kill, and a
/// machine has room for only a few thousand.
fn shared_memory(process: Process) -> Option<i32> {
    let maps = fs::read_to_string(format!("/proc/{}/maps", process.pid)).ok()?;
    maps.lines().find(|line| line.contains(" /SYSV"))?.split_whitespace().nth(4)?.parse().ok()
}
