//! A PostgreSQL without Interlock, to compare a group with.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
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

/// It listens on loopback. It ends with the thread that started it.
pub struct PlainPostgres {
    server: Child,
    port: u16,
}

impl PlainPostgres {
    /// Makes a database that trusts every login in the empty directory `dir`, and starts it with `switches`.
    pub fn start(dir: &Path, switches: &[&str]) -> Result<Self> {
        if Uid::effective().is_root() {
            std::os::unix::fs::chown(dir, Some(NOBODY), None)?;
        }
        let options = ["-U", "plain", "-A", "trust", "-E", "UTF8", "--locale=C", "-N"];
        let made = Self::program("initdb", dir)?
            .args(["-D", "data"])
            .args(options)
            .output()
            .context("could not run initdb")?;
        ensure!(made.status.success(), "initdb failed: {}", String::from_utf8_lossy(&made.stderr));
        Self::start_on(&dir.join("data"), switches)
    }

    /// One of PostgreSQL's programs, which works in `dir` as its owner.
    pub fn program(name: &str, dir: &Path) -> Result<Command> {
        let mut command = Command::new(installed_bin_dir()?.join(name));
        command.current_dir(dir);
        if Uid::effective().is_root() {
            let owner = dir.metadata()?;
            command.uid(owner.uid()).gid(owner.gid());
        }
        Ok(command)
    }

    /// Serves a data directory that exists, under its own settings and `switches`.
    pub fn start_on(data: &Path, switches: &[&str]) -> Result<Self> {
        // Held until the server listens.
        let reservation = Reservation::find(1)?;
        let port = reservation.first;
        let mut server = Self::program("postgres", data)?;
        server.args(["-D", ".", "-p", &port.to_string(), "-h", "127.0.0.1", "-k", "", "-F"]);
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

    /// Shuts down with a checkpoint.
    pub fn shut_down(mut self) -> Result<()> {
        self.signal(Signal::SIGINT)?;
        Ok(self.server.wait().map(drop)?)
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill(Pid::from_raw(self.server.id() as i32), signal)?)
    }
}

impl Drop for PlainPostgres {
    fn drop(&mut self) {
        if let Ok(None) = self.server.try_wait() {
            let _ = self.signal(Signal::SIGQUIT);
        }
        let _ = self.server.wait();
    }
}

/// Returns where `pg_config` says that PostgreSQL's programs are.
pub fn installed_bin_dir() -> Result<PathBuf> {
    let output = Command::new("pg_config").arg("--bindir").output();
    Ok(String::from_utf8(output.context("could not run pg_config")?.stdout)?.trim().into())
}
