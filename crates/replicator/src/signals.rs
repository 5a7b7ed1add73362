//! Signals to the backends of this member's PostgreSQL.
//!
//! A backend can exit at any time, and its process id then goes to whatever starts next on the
//! machine. So an id counts only while it names a child of this member's postmaster.

use std::io;
use std::str::FromStr;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

/// Does nothing if the backend has exited.
pub fn signal_backend(pid: i32, signal: Signal) {
    // A member that cannot look, as for lack of descriptors, must still be able to end a backend.
    if pid > 0 && is_backend(pid).unwrap_or(true) {
        let _ = kill(Pid::from_raw(pid), signal);
    }
}

/// Has a backend exit at its next check for interrupts. SIGKILL would restart all of PostgreSQL.
pub fn end_backend(pid: i32) {
    signal_backend(pid, Signal::SIGTERM);
}

/// A script may stand between the member and its postmaster.
fn is_backend(pid: i32) -> io::Result<bool> {
    let mut ancestor = parent_of(pid)?;
    while ancestor > 1 {
        ancestor = parent_of(ancestor)?;
        if ancestor == Pid::this().as_raw() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether a signal or a debugger has stopped the process.
pub fn is_stopped(pid: i32) -> bool {
    matches!(stat_field(pid, 0), Ok('T' | 't'))
}

fn parent_of(pid: i32) -> io::Result<i32> {
    stat_field(pid, 1)
}

/// Fields count from the one after the command's name.
fn stat_field<T: FromStr>(pid: i32, field: usize) -> io::Result<T> {
    let stat = std::fs::read(format!("/proc/{pid}/stat"))?;
    // The command's name comes first, and may itself hold spaces and brackets.
    let parse = |stat: &str| stat.rsplit_once(") ")?.1.split(' ').nth(field)?.parse().ok();
    parse(&String::from_utf8_lossy(&stat)).ok_or_else(|| io::ErrorKind::InvalidData.into())
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_postmaster_that_has_a_former_backends_id_is_not_shut_down() {
        let mut postmaster = Command::new("sh");
        postmaster.args(["-c", "sleep 120 & echo $!; wait $!"]).stdout(Stdio::piped());
        let mut postmaster = postmaster.spawn().unwrap();
        let backend = BufReader::new(postmaster.stdout.take().unwrap()).lines().next();

        end_backend(postmaster.id().cast_signed());
        end_backend(backend.unwrap().unwrap().parse().unwrap());
        assert_eq!(postmaster.wait().unwrap().code(), Some(128 + Signal::SIGTERM as i32));
    }
}
