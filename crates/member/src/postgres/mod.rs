//! The stock PostgreSQL that a member runs: finding it, configuring it, starting its programs.

mod account;
pub mod carried;
mod checkpoints;
pub mod children;
pub mod gaps;
mod hangs;
mod high_water;
pub mod index_reach;
mod installation;
pub mod kept_wal;
pub mod locales;
pub mod manifest;
mod offline;
pub mod orphans;
mod output;
mod padding;
mod plain;
pub mod records;
mod releases;
mod server;
pub(crate) mod settings;
pub mod temporary_files;
pub mod wal;
pub mod wal_chain;
pub mod wal_reader;
mod watchdog;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

pub use account::Account;
pub use hangs::Hangs;
pub use high_water::HighWater;
pub use installation::{Installation, MAJORS, major_of_database};
use interlock_link::SYSTEM_ROLE;
use interlock_replicator::Lives;
use nix::sys::signal::Signal;
pub use offline::{quote_literal, quote_name, run_named, run_to_end, run_unless};
pub use output::Cause;
pub use plain::PlainCluster;
pub use server::{Server, is_ready};
pub use watchdog::watch_for_hang;

use self::children::bequeath;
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
    fn program(&self, name: &str, farewell: Signal) -> Command {
        let path = self.installation.bin_dir.join(name);
        self.dir.account().running(children::program(&path, farewell, &self.dir.bequest()))
    }

    /// The same for a program that forks. `name` may be an absolute path.
    pub fn forking_program(&self, name: impl AsRef<Path>) -> Command {
        self.dir.account().running(self.forking_program_as_caller(name))
    }

    /// One of PostgreSQL's client programs, with the caller's terminal and environment.
    pub fn client_program(&self, name: &str) -> Command {
        let mut command = Command::new(self.installation.bin_dir.join(name));
        if let Some(doorway) = self.dir.doorway() {
            bequeath(&mut command, doorway);
        }
        command
    }

    /// A program that forks, run as the caller.
    pub fn forking_program_as_caller(&self, name: impl AsRef<Path>) -> Command {
        children::forking_program(&self.installation.bin_dir.join(name), &self.dir.bequest())
    }

    /// The `postgres` program on the database under `name`, with the member's settings.
    pub fn server_program(&self, mode: &[&str], name: &str) -> Command {
        let conf = self.dir.shared_path(ETC).join("postgresql.conf");
        // SIGQUIT is PostgreSQL's immediate shutdown, which takes its backends along. In single-user
        // mode it would be a request to finish.
        let farewell = if mode.contains(&"--single") { Signal::SIGKILL } else { Signal::SIGQUIT };
        let mut command = self.program("postgres", farewell);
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
