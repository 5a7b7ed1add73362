//! The stock PostgreSQL that a member runs: finding it, configuring it, starting its programs.

mod account;
mod installation;
mod offline;
mod output;
mod plain;
mod server;
pub(crate) mod settings;
mod watchdog;

use std::fs;
use std::os::fd::RawFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

pub use account::PostgresUser;
pub use installation::{Installation, MAJORS, major_of_database};
use interlock_link::{RELEASE_MARK, SYSTEM_ROLE};
use nix::sys::signal::Signal;
pub use offline::{quote_literal, quote_name, run_to_end};
pub use plain::PlainCluster;
pub use server::{Server, is_ready, kill_holders};
pub use watchdog::watch_for_hang;

use crate::config::Sizing;
use crate::data_dir::{DataDir, ETC, LIB, PG, RUN};
use crate::error::{Error, IoContext, Result, failed};
use crate::{Config, files};

/// Only names the socket, which is in a directory of the member's own.
pub const PORT: u16 = 5432;

/// For the member's own connections. Whatever the database's owner has set must not apply to a superuser.
pub const SYSTEM_OPTIONS: &str = "-c interlock.applier=on -c search_path=pg_catalog,pg_temp -c role=none \
    -c statement_timeout=0 -c lock_timeout=0 -c idle_session_timeout=0 \
    -c idle_in_transaction_session_timeout=0 -c row_security=off \
    -c default_transaction_read_only=off -c exit_on_error=off";

/// One major version of PostgreSQL, as this member runs it.
#[derive(Clone)]
pub struct Postgres {
    installation: Installation,
    database: String,
    dir: Arc<DataDir>,
}

impl Postgres {
    /// The version of this member's database, or that of a new one if it has none.
    pub fn find(config: &Config, dir: Arc<DataDir>) -> Result<Self> {
        let installation = match major_of_database(&dir.path(PG)) {
            Some(major) => Installation::find(&config.postgres, major)?,
            None => Installation::for_new_database(&config.postgres)?,
        };
        Ok(Self { installation, database: config.database.clone(), dir })
    }

    /// Another version, for the same member.
    pub fn with_major(&self, config: &Config, major: u32) -> Result<Self> {
        Ok(Self { installation: Installation::find(&config.postgres, major)?, ..self.clone() })
    }

    pub fn dir(&self) -> &Arc<DataDir> {
        &self.dir
    }

    pub fn installation(&self) -> &Installation {
        &self.installation
    }

    /// Writes PostgreSQL's settings, and copies the extension to where its user can read it.
    /// PostgreSQL loads only that copy, so a package may replace the original meanwhile.
    pub fn configure(&self, config: &Config, sizing: &Sizing) -> Result<()> {
        let source = &self.installation.extension;
        let library = fs::read(source).on("read the extension", source)?;
        if memchr::memmem::find(&library, RELEASE_MARK.as_bytes()).is_none() {
            return Err(Error::Refused(format!(
                "\"{}\" is not the extension of release {}: finish installing, and restart the member",
                source.display(),
                crate::RELEASE
            )));
        }
        files::replace(&self.dir.path(LIB).join("interlock.so"), &library)?;
        let etc = self.dir.path(ETC);
        files::replace(&etc.join("pg_hba.conf"), settings::pg_hba_conf().as_bytes())?;
        let conf = settings::postgresql_conf(config, sizing, &self.dir, &self.installation);
        files::replace(&etc.join("postgresql.conf"), conf.as_bytes())
    }

    /// One of PostgreSQL's programs, run as its user. It is sent `parent_death_signal` when the thread that
    /// spawns it ends, so spawn it only from a thread that stays as long as it should.
    pub fn program(&self, name: &str, parent_death_signal: Signal) -> Command {
        let mut command = self.program_as_caller(name, parent_death_signal);
        if let PostgresUser::Other { uid, gid } = self.dir.account() {
            command.uid(uid).gid(gid);
        }
        command
    }

    /// One of PostgreSQL's client programs, with the caller's terminal and environment.
    pub fn client_program(&self, name: &str) -> Command {
        let mut command = Command::new(self.installation.bin_dir.join(name));
        if let Some(root_fd) = self.dir.root_fd() {
            inherit_descriptor(&mut command, root_fd);
        }
        command
    }

    pub fn program_as_caller(&self, name: &str, parent_death_signal: Signal) -> Command {
        let program = self.installation.bin_dir.join(name);
        child_program(&program, parent_death_signal, self.dir.root_fd())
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

    /// The same, to any of the databases that are served.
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

/// A program that ends with the thread that spawns it, and that inherits `root_fd`.
pub fn child_program(
    program: &Path,
    parent_death_signal: Signal,
    root_fd: Option<RawFd>,
) -> Command {
    let mut command = Command::new(program);
    // PG* variables and the locale would make members differ.
    let kept = ["PATH", "LD_LIBRARY_PATH", "LD_PRELOAD", "LOCPATH"];
    command.env_clear().envs(std::env::vars_os().filter(|(n, _)| kept.iter().any(|k| n == k)));
    // In a group of its own, so that Ctrl-C reaches the member alone, which then drains.
    command.current_dir("/").process_group(0).stdin(Stdio::null());
    if let Some(root_fd) = root_fd {
        inherit_descriptor(&mut command, root_fd);
    }
    let parent = nix::unistd::getpid();
    let die_with_parent = move || {
        // This runs after the change of user, which would have cleared the request.
        nix::sys::prctl::set_pdeathsig(parent_death_signal)?;
        if nix::unistd::getppid() == parent { Ok(()) } else { Err(nix::Error::ESRCH.into()) }
    };
    // SAFETY: the closure only makes system calls, so it is sound between fork and exec.
    unsafe { command.pre_exec(die_with_parent) };
    command
}

/// Leaves a descriptor open in the program, under the same number.
fn inherit_descriptor(command: &mut Command, descriptor: RawFd) {
    // SAFETY: the closure makes one system call, so it is sound between fork and exec. If the
    // descriptor were closed by then, the call would merely fail.
    unsafe {
        command.pre_exec(move || match libc::fcntl(descriptor, libc::F_SETFD, 0) {
            -1 => Err(std::io::Error::last_os_error()),
            _ => Ok(()),
        })
    };
}
