//! A PostgreSQL without Interlock, to compare a group with.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, Uid};

use crate::Reservation;

/// PostgreSQL will not run as root.
const NOBODY: u32 = 65534;

/// It listens on loopback and trusts every login. It ends with the thread that started it.
pub struct PlainPostgres {
    server: Child,
    port: u16,
}

impl PlainPostgres {
    /// Makes a database in the empty directory `dir`, and starts it with `switches`.
    pub fn start(dir: &Path, switches: &[&str]) -> Result<Self> {
        let (programs, is_root) = (installed_bin_dir()?, Uid::effective().is_root());
        let program = |name: &str| {
            let mut command = Command::new(programs.join(name));
            command.current_dir(dir).args(["-D", "data"]);
            if is_root {
                command.uid(NOBODY).gid(NOBODY);
            }
            command
        };
        if is_root {
            std::os::unix::fs::chown(dir, Some(NOBODY), None)?;
        }
        let options = ["-U", "plain", "-A", "trust", "-E", "UTF8", "--locale=C", "-N"];
        let made = program("initdb").args(options).output().context("could not run initdb")?;
        ensure!(made.status.success(), "initdb failed: {}", String::from_utf8_lossy(&made.stderr));

        // Held until the server listens.
        let reservation = Reservation::find(1)?;
        let port = reservation.first;
        let mut server = program("postgres");
        server.args(["-p", &port.to_string(), "-h", "127.0.0.1", "-k", "", "-F"]);
        server.arg("--log_min_messages=log").args(switches);
        // SAFETY: the closure makes one system call, and touches no memory.
        unsafe { server.pre_exec(|| Ok(set_pdeathsig(Signal::SIGQUIT)?)) };
        let mut server = server.stderr(Stdio::piped()).spawn().context("could not run postgres")?;
        let log = BufReader::new(server.stderr.take().expect("it is piped"));
        let mut log = log.lines().map_while(Result::ok);
        ensure!(log.any(|line| line.contains("ready to accept")), "PostgreSQL did not start");
        std::thread::spawn(move || log.for_each(drop));
        Ok(Self { server, port })
    }

    /// Logs in as the superuser.
    pub fn url(&self, database: &str) -> String {
        format!("postgresql://plain@127.0.0.1:{}/{database}", self.port)
    }

    /// Has it turn new clients away with `57P03`, for as long as an old one stays.
    pub fn begin_shutdown(&self) -> Result<()> {
        self.signal(Signal::SIGTERM)
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill(Pid::from_raw(self.server.id() as i32), signal)?)
    }
}

impl Drop for PlainPostgres {
    fn drop(&mut self) {
        let _ = self.signal(Signal::SIGQUIT);
        let _ = self.server.wait();
    }
}

/// Returns where `pg_config` says that PostgreSQL's programs are.
pub fn installed_bin_dir() -> Result<PathBuf> {
    let output = Command::new("pg_config").arg("--bindir").output();
    Ok(String::from_utf8(output.context("could not run pg_config")?.stdout)?.trim().into())
}
