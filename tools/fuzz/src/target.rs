//! The servers under test, and how to log in to them.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use interlock_dev::{DevGroup, Mode, PlainPostgres, installed_bin_dir};
use interlock_verify::Endpoint;
use tokio_postgres::Config;
use tokio_postgres::config::Host;

use crate::connection::{Connection, PATIENCE};

/// The ordinary role that owns the database.
pub const OWNER: &str = "app";

/// That of the roles in `setup.sql`.
const PASSWORD: &str = "fuzz";

/// Keep a session from waiting long for another, or from running away.
const SESSION_OPTIONS: &str = "-c statement_timeout=10s -c lock_timeout=500ms";

/// Override whatever the grammar has stored for the whole database, and forbid every use of an
/// index or a hash function: the oracle must not trust what it is checking.
const INSPECTOR_OPTIONS: &str = "-c interlock.consistency=synchronized -c search_path=pg_catalog \
    -c timezone=UTC -c timezone_abbreviations=Default -c datestyle=iso,mdy -c intervalstyle=postgres \
    -c extra_float_digits=1 -c bytea_output=hex -c standard_conforming_strings=on -c array_nulls=on \
    -c quote_all_identifiers=off -c transform_null_equals=off -c xmloption=content -c row_security=off \
    -c client_encoding=UTF8 -c client_min_messages=error -c constraint_exclusion=off -c lc_monetary=C \
    -c default_transaction_read_only=off -c statement_timeout=0 -c lock_timeout=0 -c role=none \
    -c max_parallel_workers_per_gather=0 -c jit=off -c work_mem=4MB \
    -c enable_seqscan=on -c enable_indexscan=on -c enable_bitmapscan=on -c enable_hashjoin=on \
    -c enable_nestloop=on -c enable_sort=on -c exit_on_error=off";

/// A group, or a plain PostgreSQL that serves as the control.
#[derive(Clone)]
pub struct Target {
    pub(crate) members: Vec<Member>,
    pub(crate) group: Option<DevGroup>,
}

#[derive(Clone)]
pub struct Member {
    pub number: u64,
    owner_url: String,
    superuser_url: String,
    /// Where `pg_dump` and `pg_amcheck` are.
    bin_dir: PathBuf,
}

impl Target {
    /// Aims at a group that has just been started.
    pub fn group(group: &DevGroup) -> Result<Self> {
        let member = |id: interlock_dev::MemberId| {
            Ok(Member {
                number: id.0,
                owner_url: group.url(id)?,
                superuser_url: group.superuser_url(id)?,
                bin_dir: installed_bin_dir()?,
            })
        };
        let members = group.members().into_iter().map(member).collect::<Result<_>>()?;
        Ok(Self { members, group: Some(group.clone()) })
    }

    /// Aims at a new plain PostgreSQL that trusts every login. The role `app` owns the database.
    pub fn plain(superuser_url: &str) -> Result<Self> {
        let (owner_url, superuser_url) = (superuser_url.to_owned(), superuser_url.to_owned());
        let member = Member { number: 1, owner_url, superuser_url, bin_dir: installed_bin_dir()? };
        Ok(Self { members: vec![member], group: None })
    }

    /// Starts a plain PostgreSQL in `dir`, with the owner, the database and the defaults of a group.
    pub fn start_plain(dir: &Path) -> Result<(PlainPostgres, Self)> {
        // Without autovacuum, only a session's lock can make another wait.
        let server =
            PlainPostgres::start(dir, &["--timezone=UTC", "--jit=off", "--autovacuum=off"])?;
        let mut superuser = Self::plain(&server.url("postgres"))?.members[0].dial("plain", "")?;
        superuser.query("CREATE ROLE app LOGIN CREATEROLE")?;
        superuser
            .query("CREATE DATABASE interlock OWNER app LC_CTYPE 'C.UTF-8' TEMPLATE template0")?;
        let target = Self::plain(&server.url("interlock"))?;
        Ok((server, target))
    }

    /// Whether a majority is left when one member is away.
    pub(crate) fn can_spare_a_member(&self) -> bool {
        self.members.len() >= 3
    }

    /// Returns the member that a session uses. Sessions are dealt out in turn.
    pub(crate) fn member_of(&self, session: usize) -> &Member {
        &self.members[session % self.members.len()]
    }
}

impl Member {
    /// Connects as an ordinary role. An optimistic session does not wait for its member to catch up.
    pub async fn session(&self, role: &str, mode: Mode, options: &str) -> Result<Connection> {
        let mut config: Config = self.owner_url.parse()?;
        if role != OWNER {
            config.password(PASSWORD);
        }
        let lags = if mode == Mode::Optimistic { "-c interlock.consistency=auto" } else { "" };
        let options = format!("{SESSION_OPTIONS} {} {lags} {options}", mode.options());
        Connection::open(config.user(role).options(options)).await
    }

    /// Connects as an ordinary role, for a caller that speaks the protocol itself.
    pub fn dial(&self, role: &str, options: &str) -> Result<interlock_verify::Connection> {
        let config: Config = self.owner_url.parse()?;
        let ([Host::Tcp(host)], [port]) = (config.get_hosts(), config.get_ports()) else {
            bail!("the URL must name one host and its port");
        };
        let owners = str::from_utf8(config.get_password().unwrap_or_default())?;
        let password = if role == OWNER { owners } else { PASSWORD };
        let database = config.get_dbname().context("the URL names no database")?;
        let url = format!("postgresql://{role}:{password}@{host}:{port}/{database}");
        let endpoint = Endpoint::new(self.number, &url)?;
        interlock_verify::Connection::open(&endpoint, options, PATIENCE)
    }

    /// Connects as a superuser who sees every commit that has been acknowledged.
    pub async fn inspector(&self) -> Result<Connection> {
        Connection::open(self.superuser_url.parse::<Config>()?.options(INSPECTOR_OPTIONS)).await
    }

    /// Commits a notification, which is a write that needs no table.
    pub async fn write(&self) -> Result<()> {
        let written = async { self.inspector().await?.rows("NOTIFY oracle").await }.await;
        written.map(drop).with_context(|| format!("member {} takes no write", self.number))
    }

    /// Runs one of PostgreSQL's client programs as the inspector, and returns what it printed.
    pub async fn program(&self, name: &str, arguments: &[String]) -> Result<String> {
        let mut command = tokio::process::Command::new(self.bin_dir.join(name));
        command.args(arguments).arg(&self.superuser_url).env("PGOPTIONS", INSPECTOR_OPTIONS);
        let output = command.kill_on_drop(true).output();
        let output = tokio::time::timeout(PATIENCE, output).await??;
        // pg_amcheck prints the damage that it finds, and then exits with 2.
        let has_run = matches!(output.status.code(), Some(0 | 2));
        ensure!(has_run, "{name} failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8_lossy(&output.stdout).into_owned())
    }
}
