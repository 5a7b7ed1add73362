//! A PostgreSQL without Interlock, to compare a group with.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use interlock_dev::Reservation;
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, Uid};
use tempfile::TempDir;

use crate::{run, scratch_dir};

/// PostgreSQL will not run as root.
const NOBODY: u32 = 65534;

/// It runs at the isolation level that a group gives.
pub struct Plain {
    server: Child,
    pub url: String,
    _dir: TempDir,
}

impl Plain {
    pub fn start() -> Self {
        let (dir, is_root) = (scratch_dir(), Uid::effective().is_root());
        let programs =
            PathBuf::from(run(Command::new("pg_config").arg("--bindir")).succeeds().trim());
        let program = |name: &str| {
            let mut command = Command::new(programs.join(name));
            command.current_dir(dir.path()).args(["-D", "data"]);
            if is_root {
                command.uid(NOBODY).gid(NOBODY);
            }
            command
        };
        if is_root {
            std::os::unix::fs::chown(dir.path(), Some(NOBODY), None).expect("root can do this");
        }
        run(program("initdb").args([
            "-U",
            "plain",
            "-A",
            "trust",
            "-E",
            "UTF8",
            "--locale=C",
            "-N",
        ]))
        .succeeds();

        // Held until the server listens.
        let reservation = Reservation::find(1).expect("no port is free");
        let port = reservation.first;
        let mut server = program("postgres");
        server.args(["-p", &port.to_string(), "-h", "127.0.0.1", "-k", "", "-F"]);
        server.args(["--default_transaction_isolation=repeatable read", "--log_min_messages=log"]);
        // SAFETY: the closure makes one system call, and touches no memory.
        unsafe { server.pre_exec(|| Ok(set_pdeathsig(Signal::SIGQUIT)?)) };
        let mut server = server.stderr(Stdio::piped()).spawn().expect("could not start PostgreSQL");
        let mut log = BufReader::new(server.stderr.take().expect("it is piped"))
            .lines()
            .map_while(Result::ok);
        assert!(log.any(|line| line.contains("ready to accept")), "PostgreSQL did not start");
        std::thread::spawn(move || log.for_each(drop));
        Self { server, url: format!("postgresql://plain@127.0.0.1:{port}/postgres"), _dir: dir }
    }

    /// Has it turn new clients away with `57P03`, for as long as an old one stays.
    pub fn begin_shutdown(&self) {
        kill(Pid::from_raw(self.server.id() as i32), Signal::SIGTERM).expect("it is running");
    }
}

impl Drop for Plain {
    fn drop(&mut self) {
        let _ = kill(Pid::from_raw(self.server.id() as i32), Signal::SIGQUIT);
        let _ = self.server.wait();
    }
}
