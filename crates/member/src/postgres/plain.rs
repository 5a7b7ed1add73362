//! A data directory that no server has open, worked on by PostgreSQL's programs without our library.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use nix::sys::signal::Signal;

use super::installation::find_programs;
use super::offline::selected_values;
use super::{Account, children, major_of_database, manifest, run_to_end};
use crate::config::Postgres as PostgresConfig;
use crate::error::{Context, Error, Result};
use crate::storage::{data_dir, files};

/// Holds for every script, whatever the owner of the database has set.
const SCRIPT_SETTINGS: [&str; 11] = [
    "config_file=/dev/null",
    "shared_preload_libraries=",
    "exit_on_error=on",
    "search_path=pg_catalog,pg_temp",
    "default_transaction_read_only=off",
    "default_transaction_isolation=read committed",
    "statement_timeout=0",
    "role=none",
    "log_min_error_statement=panic",
    "log_checkpoints=off",
    "max_locks_per_transaction=1024",
];

/// A data directory, and the programs of its major version.
pub struct PlainCluster {
    pub path: PathBuf,
    pub bin_dir: PathBuf,
    pub account: Account,
    /// Whether WAL that has not been archived must be kept.
    pub is_archiving: bool,
    /// PostgreSQL's user gets in by this descriptor, even if the directories above are closed. It is
    /// locked, for as long as any program that inherited it lives.
    root: File,
}

impl PlainCluster {
    pub fn open(path: &Path, config: &PostgresConfig) -> Result<Self> {
        let major = major_of_database(path).ok_or_else(|| {
            Error::Refused(format!("there is no PostgreSQL database in \"{}\"", path.display()))
        })?;
        let root = data_dir::lock(path)?;
        remove_lock_of_zombie(path)?;
        Ok(Self {
            path: path.canonicalize().on("resolve", path)?,
            bin_dir: find_programs(config, major)?,
            account: Account::find(config.user.as_deref())?,
            is_archiving: false,
            root,
        })
    }

    /// Runs a script in single-user mode, after any recovery that is due, and leaves the database
    /// flushed and shut down. A command ends at a semicolon and an empty line. Returns the values
    /// that it selected.
    pub fn run(&self, database: &str, script: &str) -> Result<Vec<String>> {
        // SIGQUIT would be a request to finish in single-user mode.
        let (program, root) = (self.bin_dir.join("postgres"), self.root.as_raw_fd());
        let mut command =
            self.account.running(children::program(&program, Signal::SIGKILL, &[root]));
        command.args(["--single", "-j", "-D", &self.shared_path()]);
        command.args(["-c", &format!("data_directory={}", self.shared_path())]);
        command.args(SCRIPT_SETTINGS.iter().flat_map(|setting| ["-c", setting]));
        command.args(self.is_archiving.then_some("--archive_mode=on"));
        Ok(selected_values(&run_to_end(command.arg("--").arg(database), script)?))
    }

    /// The one value that `query` selects.
    pub fn value(&self, database: &str, query: &str) -> Result<String> {
        let value = self.run(database, query)?.pop();
        value.ok_or_else(|| Error::Failed(format!("no row came of: {query}")))
    }

    /// The databases that have our extension, starting with the one that the group replicates.
    pub fn databases_with_extension(&self) -> Result<Vec<String>> {
        let all = "SELECT datname FROM pg_database WHERE datallowconn \
                   ORDER BY datistemplate, datname = 'postgres'";
        let has_it = "SELECT 1 FROM pg_extension WHERE extname = 'interlock'";
        let mut found = Vec::new();
        for name in self.run("template1", all)? {
            if !self.run(&name, has_it)?.is_empty() {
                found.push(name);
            }
        }
        Ok(found)
    }

    /// The path by which this cluster's programs reach its directory.
    pub fn shared_path(&self) -> String {
        format!("/proc/self/fd/{}", self.root.as_raw_fd())
    }

    /// Compares a backup's files with its manifest, and reads the WAL that it needs.
    pub fn verify_backup(&self) -> Result<()> {
        let program = self.bin_dir.join("pg_verifybackup");
        let command = children::forking_program(&program, &[self.root.as_raw_fd()]);
        manifest::verify(
            self.account.running(command),
            Path::new(&format!("{}/.", self.shared_path())),
        )
    }
}

/// PostgreSQL takes a process that was killed for a live one until somebody reaps it.
fn remove_lock_of_zombie(directory: &Path) -> Result<()> {
    let lock = directory.join("postmaster.pid");
    let text = fs::read_to_string(&lock).unwrap_or_default();
    // The number is negative in single-user mode.
    let pid = text.lines().next().unwrap_or_default().trim_start_matches('-');
    // A process loses its command line before it closes its files, and so before we got our lock.
    let is_dead = fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|line| line.is_empty());
    if is_dead { files::remove(&lock) } else { Ok(()) }
}
