//! The stock PostgreSQL that a member runs: finding it, configuring it, starting its programs.

mod account;
pub mod carried;
mod checkpoints;
pub mod gaps;
mod hangs;
mod high_water;
mod index_reach;
mod installation;
pub mod locales;
mod offline;
pub mod orphans;
mod output;
mod padding;
mod plain;
pub mod records;
mod server;
pub(crate) mod settings;
pub mod temporary_files;
pub mod wal;
pub mod wal_reader;
mod watchdog;

use std::os::fd::RawFd;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Arc;

pub use account::Account;
pub use hangs::Hangs;
pub use high_water::HighWater;
pub use installation::{Installation, MAJORS, major_of_database};
use interlock_link::SYSTEM_ROLE;
use interlock_replicator::Lives;
use nix::sys::signal::Signal;
pub use offline::{quote_literal, quote_name, run_named, run_to_end};
pub use output::Cause;
pub use plain::PlainCluster;
pub use server::{Server, is_ready};
pub use watchdog::watch_for_hang;

use crate::Config;
use crate::error::{Context, Result, failed};
use crate::lock_waits::LongWaits;
use crate::storage::data_dir::{DataDir, ETC, LIB, PG, RUN};
use crate::storage::files;

/// Only names the socket, which is in a directory of the member's own.
pub const PORT: u16 = 5432;

/// For the member's own connections. What the database's owner has set must not apply to a superuser.
pub const SYSTEM_OPTIONS: &str = "-c interlock.applier=on -c search_path=pg_catalog,pg_temp -c role=none \
    -c statement_timeout=0 -c lock_timeout=0 -c idle_session_timeout=0 \
    -c idle_in_transaction_session_timeout=0 -c row_security=off \
    -c default_transaction_read_only=off -c exit_on_error=off";

#[derive(Clone)]
pub struct Postgres {
    installation: Installation,
    database: String,
    high_water_file: PathBuf,
    pub dir: Arc<DataDir>,
    pub lives: Arc<Lives>,
    pub long_waits: Arc<LongWaits>,
}

impl Postgres {
    /// Takes the major version that the member's database has, or else this machine's default.
    pub fn find(config: &Config, dir: Arc<DataDir>) -> Result<Self> {
        let installation = match major_of_database(&dir.path(PG)) {
            Some(major) => Installation::find(&config.postgres, major)?,
            None => Installation::for_new_database(&config.postgres)?,
        };
        Ok(Self {
            installation,
            database: config.database.clone(),
            high_water_file: config.high_water_file(),
            dir,
            long_waits: Arc::default(),
            lives: Arc::new(Lives::new().doing("create a file in memory")?),
        })
    }

    /// Its major version.
    pub fn major(&self) -> u32 {
        self.installation.major
    }

    /// Writes PostgreSQL's settings, and copies the extension to where its user can read it.
    pub fn configure(&self, config: &Config) -> Result<()> {
        let library = self.installation.read_extension()?;
        files::replace(&self.dir.path(LIB).join("interlock.so"), &library)?;
        let etc = self.dir.path(ETC);
        files::replace(&etc.join("pg_hba.conf"), settings::pg_hba_conf().as_bytes())?;
        let conf = settings::postgresql_conf(config, &self.dir, &self.installation);
        files::replace(&etc.join("postgresql.conf"), conf.as_bytes())
    }

    /// One of PostgreSQL's programs, run as its user. It is sent `farewell` when the thread that
    /// spawns it ends, so spawn it only from a thread that stays as long as it should.
    pub fn program(&self, name: &str, farewell: Signal) -> Command {
        let mut command = self.as_caller(self.installation.bin_dir.join(name), farewell);
        if let Account::Other { uid, gid } = self.dir.account() {
            command.uid(uid).gid(gid);
        }
        command
    }

    /// One of PostgreSQL's client programs, with the caller's terminal and environment.
    pub fn client_program(&self, name: &str) -> Command {
        let mut command = Command::new(self.installation.bin_dir.join(name));
        if let Some(doorway) = self.dir.doorway() {
            bequeath(&mut command, doorway);
        }
        command
    }

    /// A program that forks, run as the caller. A parent's death is signalled only to its child, so
    /// that child is a shell, which ends the whole process group when it or the program ends.
    pub fn forking_program_as_caller(&self, name: &str) -> Command {
        let keeper = r#"trap 'kill -KILL 0' TERM; "$@" & wait $!; code=$?
                        trap '' TERM; kill -TERM 0; exit $code"#;
        let mut command = self.as_caller("/bin/sh".into(), Signal::SIGTERM);
        command.args(["-c", keeper, name]).arg(self.installation.bin_dir.join(name));
        command
    }

    fn as_caller(&self, program: PathBuf, farewell: Signal) -> Command {
        child_program(&program, farewell, self.dir.doorway())
    }

    /// The `postgres` program on the database under `name`, with the member's settings.
    pub fn server_program(&self, mode: &[&str], name: &str) -> Command {
        let conf = self.dir.shared_path(ETC).join("postgresql.conf");
        // SIGQUIT is PostgreSQL's immediate shutdown, which takes its backends along.
        let mut command = self.program("postgres", Signal::SIGQUIT);
        command.args(mode).arg("-D").arg(self.dir.shared_path(name));
        command.arg("-c").arg(format!("config_file={}", conf.display()));
        // Not in the file, so that it holds for complaints about the file too.
        command.arg("-c").arg(format!("log_line_prefix={}", output::LINE_PREFIX));
        command
    }

    pub fn socket_dir(&self) -> PathBuf {
        self.dir.shared_path(RUN)
    }

    pub fn socket(&self) -> PathBuf {
        self.socket_dir().join(format!(".s.PGSQL.{PORT}"))
    }

    /// A connection of the member's own: a superuser's, and not captured.
    pub async fn connect(&self) -> Result<tokio_postgres::Client> {
        self.connect_to(&self.database).await
    }

    /// The same, to any database.
    pub async fn connect_to(&self, database: &str) -> Result<tokio_postgres::Client> {
        let (client, connection) = tokio_postgres::Config::new()
            .host_path(self.socket_dir())
            .port(PORT)
            .user(SYSTEM_ROLE)
            .dbname(database)
            .application_name("interlock member")
            .options(SYSTEM_OPTIONS)
            .connect(tokio_postgres::NoTls)
            .await
            .map_err(failed("connect to PostgreSQL"))?;
        tokio::spawn(connection);
        Ok(client)
    }
}

/// A program that inherits `doorway`, and is sent `farewell` when the thread that spawns it ends.
fn child_program(program: &std::path::Path, farewell: Signal, doorway: Option<RawFd>) -> Command {
    let mut command = Command::new(program);
    // PG* variables and the locale would make members differ.
    let kept = ["PATH", "LD_LIBRARY_PATH", "LD_PRELOAD", "LOCPATH"];
    command.env_clear().envs(std::env::vars_os().filter(|(n, _)| kept.iter().any(|k| n == k)));
    // In a group of its own, so that Ctrl-C reaches the member alone, which then drains.
    command.current_dir("/").process_group(0).stdin(Stdio::null());
    if let Some(doorway) = doorway {
        bequeath(&mut command, doorway);
    }
    let parent = nix::unistd::getpid();
    let die_with_parent = move || {
        // This runs after the change of user, which would have cleared the request.
        nix::sys::prctl::set_pdeathsig(farewell)?;
        if nix::unistd::getppid() == parent { Ok(()) } else { Err(nix::Error::ESRCH.into()) }
    };
    // SAFETY: the closure only makes system calls, so it is sound between fork and exec.
    unsafe { command.pre_exec(die_with_parent) };
    command
}

/// Leaves a descriptor open in the program, under the same number.
fn bequeath(command: &mut Command, descriptor: RawFd) {
    // SAFETY: the closure makes one system call, so it is sound between fork and exec. If the
    // descriptor were closed by then, the call would merely fail.
    unsafe {
        command.pre_exec(move || match libc::fcntl(descriptor, libc::F_SETFD, 0) {
            -1 => Err(std::io::Error::last_os_error()),
            _ => Ok(()),
        })
    };
}
