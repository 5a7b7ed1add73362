//! Runs `pg_upgrade`, and the `initdb` before it.

use std::cell::Cell;
use std::fs::{self, File};
use std::os::fd::RawFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use nix::fcntl::{FcntlArg, FdFlag, fcntl};
use nix::sys::signal::Signal;

use super::PostgresUpgrade;
use crate::config::Sizing;
use crate::data_dir::{DataDir, ETC, PG};
use crate::error::{Error, IoContext, Result, failed};
use crate::files;
use crate::postgres::{PORT, Postgres, kill_holders, run_to_end, settings};

/// How many lines of each of `pg_upgrade`'s reports an error quotes.
const QUOTED_LINES: usize = 15;

/// How the files of tables and indexes get into the new cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TransferMode {
    /// By hard links, which takes neither time nor room.
    #[default]
    Link,
    Clone,
    Copy,
}

/// A directory for `pg_upgrade`'s sockets and our notes. Its servers outlive it if it is killed, so
/// all programs inherit a lock on the directory, by which a later run finds them.
pub struct Workspace {
    dir: Arc<DataDir>,
    name: &'static str,
    lock: Cell<Option<File>>,
}

impl Workspace {
    /// Makes the directory if it is missing, and kills whatever an earlier run left in it.
    pub fn open(dir: &Arc<DataDir>, name: &'static str) -> Result<Self> {
        dir.make_private(name)?;
        files::sync(&dir.path(""))?;
        let workspace = Self { dir: dir.clone(), name, lock: Cell::new(None) };
        workspace.end_programs().map(|()| workspace)
    }

    /// Kills the programs that hold the lock, and takes it for all that are started from now on.
    pub fn end_programs(&self) -> Result<()> {
        self.lock.take();
        let path = self.dir.path(self.name);
        let lock = File::open(&path).on("open", &path)?;
        loop {
            match lock.try_lock() {
                Ok(()) => break,
                Err(fs::TryLockError::Error(error)) => return Err(error).on("lock", &path),
                Err(fs::TryLockError::WouldBlock) => kill_holders(&path, &self.dir.path("")),
            }
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        fcntl(&lock, FcntlArg::F_SETFD(FdFlag::empty())).map_err(failed("pass on a lock"))?;
        self.lock.set(Some(lock));
        Ok(())
    }

    pub fn path(&self, file: &str) -> PathBuf {
        self.dir.path(self.name).join(file)
    }

    /// The path of a file for PostgreSQL's programs.
    pub fn shared_path(&self, file: &str) -> String {
        self.dir.shared_path(self.name).join(file).display().to_string()
    }
}

/// One run of `pg_upgrade`, from the member's `pg`.
pub struct Conversion<'a> {
    pub request: PostgresUpgrade<'a>,
    pub old: &'a Postgres,
    pub new: &'a Postgres,
    pub founder: &'a str,
}

impl Conversion<'_> {
    /// Makes a new cluster under the name `target`, and runs `pg_upgrade` with it.
    pub fn run(&self, workspace: &Workspace, target: &str, options: &[&str]) -> Result<()> {
        let dir = self.old.dir();
        let program = |name| {
            let mut command = self.new.program(name, Signal::SIGKILL);
            command.current_dir(workspace.shared_path("")).env("TZ", "UTC");
            command
        };
        files::remove(&dir.path(target))?;
        dir.make_private(target)?;
        let mut initdb = program("initdb");
        initdb.arg("--pgdata").arg(dir.shared_path(target)).args(self.initdb_arguments()?);
        run_to_end(&mut initdb, "")?;

        // The member's settings must suit the new version too, and later it would be too late.
        let (config, sizing) = (self.request.config, Sizing::of(self.request.config));
        let own = settings::postgresql_conf(config, &sizing, dir, self.new.installation());
        files::replace(&workspace.path("member.conf"), own.as_bytes())?;
        let mut postgres = program("postgres");
        postgres.args(["-C", "port", "-D"]).arg(dir.shared_path(target));
        run_to_end(
            postgres.arg(format!("--config_file={}", workspace.shared_path("member.conf"))),
            "",
        )?;

        files::replace(&workspace.path("postgresql.conf"), self.settings().as_bytes())?;
        let server = format!("-c config_file={}", workspace.shared_path("postgresql.conf"));
        let mut command = program("pg_upgrade");
        command.arg("--old-bindir").arg(&self.old.installation().bin_dir);
        command.arg("--old-datadir").arg(dir.shared_path(PG));
        command.arg("--new-datadir").arg(dir.shared_path(target));
        command.args(["--old-options", &server, "--new-options", &server, "--no-sync"]);
        command.args(["--username", self.founder, "--socketdir", &workspace.shared_path("")]);
        command.arg(format!("--old-port={PORT}")).arg(format!("--jobs={}", sizing.appliers.max(1)));
        command.args(options).arg(match self.request.mode {
            TransferMode::Link => "--link",
            TransferMode::Clone => "--clone",
            TransferMode::Copy => "--copy",
        });
        reach_running_server(&mut command, dir);
        let output = command.output().doing("run pg_upgrade")?;
        if output.status.success() {
            return Ok(());
        }
        let printed =
            String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        let reports = reports_named_in(&printed, &dir.path(target));
        Err(Error::Refused(format!("pg_upgrade failed:\n{}{reports}", excerpt(&printed))))
    }

    /// `pg_upgrade` itself gives each database its encoding and locale, but not these.
    fn initdb_arguments(&self) -> Result<Vec<String>> {
        let mut command = self.old.program("pg_controldata", Signal::SIGKILL);
        let control = run_to_end(command.arg(self.old.dir().shared_path(PG)), "")?;
        let number = |label: &str| -> Option<u64> {
            control.lines().find_map(|line| line.strip_prefix(label))?.trim().parse().ok()
        };
        let segment_mb = number("Bytes per WAL segment:").map_or(16, |bytes| bytes >> 20);
        let mut arguments =
            vec![format!("--username={}", self.founder), format!("--wal-segsize={segment_mb}")];
        arguments.extend(
            ["--auth=reject", "--no-sync", "--encoding=UTF8", "--locale=C"].map(Into::into),
        );
        if number("Data page checksum version:") != Some(0) {
            arguments.push("--data-checksums".into());
        } else if self.request.major >= 18 {
            arguments.push("--no-data-checksums".into());
        }
        Ok(arguments)
    }

    /// For `pg_upgrade`'s servers, which run without our library.
    fn settings(&self) -> String {
        let hba = self.old.dir().shared_path(ETC).join("pg_hba.conf").display().to_string();
        let own = &self.request.config.postgres.settings;
        let libraries = own.get("shared_preload_libraries").and_then(|it| it.as_str());
        let settings = [
            ("hba_file", hba.as_str()),
            ("ident_file", "/dev/null"),
            ("shared_preload_libraries", libraries.unwrap_or_default()),
            // pg_dump locks every table at once.
            ("max_locks_per_transaction", "4096"),
            ("max_connections", "200"),
            ("dynamic_shared_memory_type", "mmap"),
        ];
        settings.map(|(name, value)| settings::line(name, value)).concat()
    }
}

/// Takes back what `pg_upgrade --link` does to keep the old cluster from starting. That is safe as
/// long as we have not used the new one.
pub fn reenable(database: &Path) -> Result<()> {
    let disabled = database.join("global/pg_control.old");
    if disabled.exists() { files::rename(&disabled, &disabled.with_extension("")) } else { Ok(()) }
}

/// `pg_upgrade` reads the socket's directory of a running server from its lock file. If that path
/// leads through a descriptor of the member's, this gives the program the same under that number.
fn reach_running_server(command: &mut Command, dir: &DataDir) {
    let lock_file = fs::read_to_string(dir.path(PG).join("postmaster.pid")).unwrap_or_default();
    let number =
        |line: &str| line.strip_prefix("/proc/self/fd/")?.strip_suffix("/run")?.parse().ok();
    let Some((own, theirs)): Option<(RawFd, RawFd)> =
        dir.root_fd().zip(lock_file.lines().find_map(number))
    else {
        return;
    };
    // SAFETY: the closure makes one system call, so it is sound between fork and exec.
    unsafe {
        command.pre_exec(move || match libc::dup2(own, theirs) {
            -1 => Err(std::io::Error::last_os_error()),
            _ => Ok(()),
        })
    };
}

/// Excerpts of the files that `pg_upgrade` refers its user to, which go with the new cluster.
fn reports_named_in(printed: &str, cluster: &Path) -> String {
    let mut text = String::new();
    for word in printed.split(|letter: char| letter.is_whitespace() || letter == '"') {
        if let Some(at) = word.find("pg_upgrade_output.d")
            && let Ok(report) = fs::read_to_string(cluster.join(&word[at..]))
            && !text.contains(&excerpt(&report))
        {
            text += &format!("\n{}", excerpt(&report));
        }
    }
    text
}

/// The lines from the first error on, or else the last.
fn excerpt(text: &str) -> String {
    let lines: Vec<_> = text.lines().filter(|it| !it.is_empty() && !it.ends_with(" ok")).collect();
    let error = lines.iter().position(|line| line.contains("ERROR:"));
    let start = error.unwrap_or(lines.len().saturating_sub(QUOTED_LINES));
    lines[start..lines.len().min(start + QUOTED_LINES)].join("\n")
}
