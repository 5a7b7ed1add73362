//! A PostgreSQL without Interlock, to compare a group with.

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use interlock_member::{Installation, major_of_database};
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, Uid};
use tempfile::TempDir;

use crate::{pg_config, run, scratch_dir};

/// PostgreSQL will not run as root.
const NOBODY: u32 = 65534;

/// It runs at the isolation level that a group gives.
pub struct Plain {
    server: Child,
    pub url: String,
    _dir: Option<TempDir>,
}

impl Plain {
    pub fn start() -> Self {
        let dir = scratch_dir();
        if Uid::effective().is_root() {
            std::os::unix::fs::chown(dir.path(), Some(NOBODY), None).expect("root can do this");
        }
        let mut initdb =
            Self::program(&Path::new(&pg_config("--bindir")).join("initdb"), dir.path());
        run(initdb.args([
            "-D",
            "data",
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
        let mut plain = Self::start_on(&dir.path().join("data"), "plain", "postgres");
        plain._dir = Some(dir);
        plain
    }

    /// One of PostgreSQL's programs, to be run in `dir` by the owner of that.
    pub fn program(path: &Path, dir: &Path) -> Command {
        let (mut command, owner) = (Command::new(path), dir.metadata().expect("no such directory"));
        command.current_dir(dir);
        if Uid::effective().is_root() {
            command.uid(owner.uid()).gid(owner.gid());
        }
        command
    }

    /// Serves a data directory that exists, under its own settings. `login` is as in a URL.
    pub fn start_on(data: &Path, login: &str, database: &str) -> Self {
        let major = major_of_database(data).expect("it is no data directory");
        let programs =
            Installation::find(&Default::default(), major).expect("not installed").bin_dir;
        let free = TcpListener::bind("127.0.0.1:0").and_then(|it| it.local_addr());
        let port = free.expect("no port is free").port();
        let mut server = Self::program(&programs.join("postgres"), data);
        server.args(["-D", ".", "-p", &port.to_string(), "-h", "127.0.0.1", "-k", "", "-F"]);
        server.args(["--default_transaction_isolation=repeatable read", "--log_min_messages=log"]);
        // SAFETY: the closure makes one system call, and touches no memory.
        unsafe { server.pre_exec(|| Ok(set_pdeathsig(Signal::SIGQUIT)?)) };
        let mut server = server.stderr(Stdio::piped()).spawn().expect("could not start PostgreSQL");
        let mut log = BufReader::new(server.stderr.take().expect("it is piped"))
            .lines()
            .map_while(Result::ok);
        assert!(log.any(|line| line.contains("ready to accept")), "PostgreSQL did not start");
        std::thread::spawn(move || log.for_each(drop));
        Self {
            server,
            url: format!("postgresql://{login}@127.0.0.1:{port}/{database}"),
            _dir: None,
        }
    }

    /// Shuts down with a checkpoint.
    pub fn shut_down(mut self) {
        kill(Pid::from_raw(self.server.id() as i32), Signal::SIGINT).expect("it is running");
        self.server.wait().expect("it is our child");
    }
}

impl Drop for Plain {
    fn drop(&mut self) {
        if let Ok(None) = self.server.try_wait() {
            let _ = kill(Pid::from_raw(self.server.id() as i32), Signal::SIGQUIT);
        }
        let _ = self.server.wait();
    }
}
