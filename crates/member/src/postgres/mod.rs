//! The stock PostgreSQL that a member runs: finding it, configuring it, starting its programs.

mod account;
mod hangs;
mod high_water;
mod index_reach;
mod offline;
pub mod orphans;
mod output;
pub mod records;
mod server;
pub(crate) mod settings;
pub mod temporary_files;
pub mod wal;
mod watchdog;

use std::fs;
use std::os::fd::RawFd;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Arc;

pub use account::Account;
pub use hangs::Hangs;
pub use high_water::HighWater;
use interlock_link::SYSTEM_ROLE;
use interlock_replicator::Lives;
use nix::sys::signal::Signal;
pub use offline::{quote_literal, quote_name, run_named};
pub use output::Cause;
pub use server::Server;
pub use watchdog::watch_for_hang;

use crate::data_dir::{DataDir, ETC, LIB, RUN};
use crate::error::{Context, Error, Result, failed};
use crate::{Config, files};

/// Only names the socket, which is in a directory of the member's own.
pub const PORT: u16 = 5432;

const EXTENSION_FILE: &str = "libinterlock_extension.so";

#[derive(Clone)]
pub struct Postgres {
    bin_dir: PathBuf,
    database: String,
    high_water_file: PathBuf,
    pub dir: Arc<DataDir>,
    pub lives: Arc<Lives>,
}

impl Postgres {
    pub fn find(config: &Config, dir: Arc<DataDir>) -> Result<Self> {
        let bin_dir = config.postgres.bin_dir.clone().or_else(default_bin_dir);
        let lives = Arc::new(Lives::new().doing("create a file in memory")?);
        match bin_dir.filter(|dir| dir.join("postgres").is_file()) {
            Some(bin_dir) => Ok(Self {
                bin_dir,
                database: config.database.clone(),
                high_water_file: config.high_water_file(),
                dir,
                lives,
            }),
            None => Err(Error::Refused(
                "cannot find PostgreSQL: install its server package, or name the directory that \
                 holds \"postgres\" in postgres.bin_dir"
                    .into(),
            )),
        }
    }

    /// Writes PostgreSQL's settings, and copies the extension to where its user can read it.
    pub fn configure(&self, config: &Config) -> Result<()> {
        let source = extension(config)?;
        let library = fs::read(&source).on("read the extension", &source)?;
        files::replace(&self.dir.path(LIB).join("interlock.so"), &library)?;
        let etc = self.dir.path(ETC);
        files::replace(&etc.join("pg_hba.conf"), settings::pg_hba_conf().as_bytes())?;
        let conf = settings::postgresql_conf(config, &self.dir);
        files::replace(&etc.join("postgresql.conf"), conf.as_bytes())
    }

    /// One of PostgreSQL's programs, run as its user. It is sent `farewell` when the thread that
    /// spawns it ends, so spawn it only from a thread that stays as long as it should.
    pub fn program(&self, name: &str, farewell: Signal) -> Command {
        let mut command = self.as_caller(self.bin_dir.join(name), farewell);
        if let Account::Other { uid, gid } = self.dir.account() {
            command.uid(uid).gid(gid);
        }
        command
    }

    /// One of PostgreSQL's client programs, with the caller's terminal and environment.
    pub fn client_program(&self, name: &str) -> Command {
        let mut command = Command::new(self.bin_dir.join(name));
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
        command.args(["-c", keeper, name]).arg(self.bin_dir.join(name));
        command
    }

    fn as_caller(&self, program: PathBuf, farewell: Signal) -> Command {
        let mut command = Command::new(program);
        // PG* variables and the locale would make members differ.
        let kept = ["PATH", "LD_LIBRARY_PATH", "LD_PRELOAD", "LOCPATH"];
        command.env_clear().envs(std::env::vars_os().filter(|(n, _)| kept.iter().any(|k| n == k)));
        // In a group of its own, so that Ctrl-C reaches the member alone, which then drains.
        command.current_dir("/").process_group(0).stdin(Stdio::null());
        if let Some(doorway) = self.dir.doorway() {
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
        let (client, connection) = tokio_postgres::Config::new()
            .host_path(self.socket_dir())
            .port(PORT)
            .user(SYSTEM_ROLE)
            .dbname(&self.database)
            .application_name("interlock member")
            // Whatever the database's owner has set must not apply to a superuser.
            .options(
                "-c interlock.applier=on -c search_path=pg_catalog,pg_temp -c role=none \
                 -c statement_timeout=0 -c lock_timeout=0 -c idle_session_timeout=0 \
                 -c idle_in_transaction_session_timeout=0 -c row_security=off \
                 -c default_transaction_read_only=off -c exit_on_error=off",
            )
            .connect(tokio_postgres::NoTls)
            .await
            .map_err(failed("connect to PostgreSQL"))?;
        tokio::spawn(connection);
        Ok(client)
    }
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

/// The PostgreSQL that the extension was built for, or else the one that `pg_config` names.
fn default_bin_dir() -> Option<PathBuf> {
    let built_for = Some(PathBuf::from(env!("INTERLOCK_POSTGRES_BIN_DIR")));
    built_for.filter(|dir| dir.join("postgres").is_file()).or_else(|| {
        let output = Command::new("pg_config").arg("--bindir").output().ok()?;
        Some(String::from_utf8(output.stdout).ok()?.trim().into())
    })
}

fn extension(config: &Config) -> Result<PathBuf> {
    if let Some(path) = &config.postgres.extension {
        return Ok(path.clone());
    }
    let executable = std::env::current_exe().doing("find this executable")?;
    let places = [executable.with_file_name(""), "/usr/lib/interlock".into()];
    places.iter().map(|dir| dir.join(EXTENSION_FILE)).find(|path| path.is_file()).ok_or_else(|| {
        Error::Refused(format!(
            "cannot find {EXTENSION_FILE} in \"{}\" or \"{}\": run `make build`, or name it in \
             postgres.extension",
            places[0].display(),
            places[1].display()
        ))
    })
}
