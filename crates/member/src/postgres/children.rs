//! Starts programs so that none outlives the command or the member that wanted it.

use std::ffi::OsStr;
use std::os::fd::RawFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Output, Stdio};

use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;

use crate::error::{Context, Result};

/// A parent's death is signalled only to its child. So the child is this shell, which ends its whole
/// process group when it is signalled, and when the program ends.
const KEEPER: &str = r#"trap 'kill -KILL 0' TERM; "$@" & wait $!; code=$?
                        trap '' TERM; kill -TERM 0; exit $code"#;

/// A program that inherits `descriptors`, and is sent `farewell` when the thread that spawns it ends.
/// It must start no process that could outlive it.
pub(super) fn program(path: &Path, farewell: Signal, descriptors: &[RawFd]) -> Command {
    let mut command = Command::new(path);
    // PG* variables and the locale would make members differ.
    let kept = ["PATH", "LD_LIBRARY_PATH", "LD_PRELOAD", "LOCPATH"];
    command.env_clear().envs(std::env::vars_os().filter(|(n, _)| kept.iter().any(|k| n == k)));
    // In a group of its own, so that Ctrl-C reaches the member alone, which then drains.
    command.current_dir("/").process_group(0).stdin(Stdio::null());
    descriptors.iter().for_each(|&descriptor| bequeath(&mut command, descriptor));
    end_with_parent(&mut command, farewell);
    command
}

/// The same for a program that forks, and reads no input. All its processes are killed together.
pub(super) fn forking_program(path: &Path, descriptors: &[RawFd]) -> Command {
    let mut command = program(Path::new("/bin/sh"), Signal::SIGTERM, descriptors);
    command.args(["-c", KEEPER, "sh"]).arg(path);
    command
}

/// A program that only reads, with the caller's environment and directory.
pub fn reading_program(path: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(path);
    end_with_parent(&mut command, Signal::SIGKILL);
    command
}

fn end_with_parent(command: &mut Command, farewell: Signal) {
    let parent = nix::unistd::getpid();
    let die_with_parent = move || {
        // This runs after the change of user, which would have cleared the request.
        nix::sys::prctl::set_pdeathsig(farewell)?;
        if nix::unistd::getppid() == parent { Ok(()) } else { Err(nix::Error::ESRCH.into()) }
    };
    // SAFETY: the closure only makes system calls, so it is sound between fork and exec.
    unsafe { command.pre_exec(die_with_parent) };
}

/// Leaves a descriptor open in the program, under the same number.
pub fn bequeath(command: &mut Command, descriptor: RawFd) {
    // SAFETY: the closure makes one system call, so it is sound between fork and exec. If the
    // descriptor were closed by then, the call would merely fail.
    unsafe {
        command.pre_exec(move || match libc::fcntl(descriptor, libc::F_SETFD, 0) {
            -1 => Err(std::io::Error::last_os_error()),
            _ => Ok(()),
        })
    };
}

/// Runs a [`forking_program`] to its end. Dropping the future kills all its processes.
pub async fn output_of_group(name: &str, mut command: Command) -> Result<Output> {
    struct Group(Option<Pid>);

    impl Drop for Group {
        fn drop(&mut self) {
            self.0.inspect(|&leader| _ = killpg(leader, Signal::SIGKILL));
        }
    }

    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let child = tokio::process::Command::from(command).spawn().doing(format!("run {name}"))?;
    let mut group = Group(child.id().map(|pid| Pid::from_raw(pid.cast_signed())));
    let output = child.wait_with_output().await;
    // Once it has been waited for, its pid may be someone else's.
    group.0 = None;
    output.doing(format!("run {name}"))
}
