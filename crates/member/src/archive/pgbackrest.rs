//! The `pgbackrest` program: its command lines, and what its `info` prints.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::OnceLock;

use nix::unistd::geteuid;
use serde::Deserialize;
use tokio_postgres::types::PgLsn;

use super::histories::History;
use crate::error::{Context, Error, Result, failed};
use crate::postgres::Postgres;
use crate::postgres::children::reading_program;

/// The status of a stanza whose repository could not be read.
const STATUS_UNREADABLE: u32 = 99;

/// `archive-get` takes the version and the system identifier from a `pg_control`. So that WAL can be read
/// before anything is restored, each backup has the start of that file in an annotation of this name.
const CONTROL_ANNOTATION: &str = "pg_control";

/// Each backup has its member's settings in an annotation of this name, since they lie outside the database.
const SETTINGS_ANNOTATION: &str = "settings";

/// The newest backup of a stanza names the stanza's [`History`] in an annotation of this name.
const HISTORY_ANNOTATION: &str = "history";

/// How the names of the settings end that say where a repository is.
const PLACE_SETTINGS: [&str; 6] = ["-path", "-type", "-host", "-bucket", "-container", "-endpoint"];

/// The size of `pg_control`, and of the part of it that can be other than zeros.
const CONTROL_BYTES: usize = 8192;
const CONTROL_BYTES_USED: usize = 512;

/// From this version on, root needs `--allow-root`. Earlier ones refuse that option.
const FIRST_TO_REFUSE_ROOT: [u32; 2] = [2, 59];

/// pgBackRest, with the operator's settings for it.
pub struct PgBackRest {
    program: PathBuf,
    config: PathBuf,
    refuses_root: OnceLock<bool>,
}

/// One stanza, as `info` describes it.
#[derive(Clone, Deserialize)]
pub struct StanzaInfo {
    pub name: String,
    /// Oldest first.
    #[serde(rename = "backup")]
    pub backups: Vec<BackupInfo>,
    archive: Vec<WalInfo>,
    db: Vec<DatabaseInfo>,
    status: StatusInfo,
    #[serde(default)]
    repo: Vec<RepositoryInfo>,
}

/// One backup of a stanza.
#[derive(Clone, Deserialize)]
pub struct BackupInfo {
    pub label: String,
    #[serde(rename = "type")]
    pub kind: String,
    /// The segment of WAL in which it ended.
    pub archive: Ending<String>,
    pub lsn: Ending<String>,
    pub timestamp: Ending<i64>,
    #[serde(default)]
    annotation: BTreeMap<String, String>,
    /// Only `info --set` lists these.
    #[serde(default, rename = "database-ref")]
    pub databases: Vec<Named>,
}

impl BackupInfo {
    /// The LSN at which it ended.
    pub fn end(&self) -> Option<u64> {
        self.lsn.stop.parse::<PgLsn>().ok().map(u64::from)
    }

    /// The lines of its [`settings_annotation`], unless it was taken by hand.
    pub fn settings(&self) -> Option<Vec<u8>> {
        hex::decode(self.annotation.get(SETTINGS_ANNOTATION)?).ok()
    }
}

/// Where or when a backup ended.
#[derive(Clone, Deserialize)]
pub struct Ending<T> {
    pub stop: T,
}

/// A database in a backup.
#[derive(Clone, Deserialize)]
pub struct Named {
    pub name: String,
}

#[derive(Clone, Deserialize)]
struct WalInfo {
    max: Option<String>,
}

#[derive(Clone, Deserialize)]
struct DatabaseInfo {
    version: String,
}

#[derive(Clone, Deserialize)]
struct RepositoryInfo {
    status: StatusInfo,
}

#[derive(Clone, Deserialize)]
struct StatusInfo {
    code: u32,
    message: String,
}

impl PgBackRest {
    /// Finds the program on the `PATH`.
    pub fn find(config: &Path) -> Result<Self> {
        let path = std::env::var_os("PATH").unwrap_or_default();
        let mut programs = std::env::split_paths(&path).map(|dir| dir.join("pgbackrest"));
        let program = programs.find(|it| it.is_absolute() && it.is_file());
        let missing = || Error::Refused("cannot find pgbackrest on the PATH: install it".into());
        let config = std::path::absolute(config).on("resolve", config)?;
        Ok(Self { program: program.ok_or_else(missing)?, config, refuses_root: OnceLock::new() })
    }

    /// A command that only reads the repository. So even as root it leaves no file there that others cannot open.
    pub fn reading(&self, verb: &str, stanza: Option<&str>) -> Command {
        let mut command = self.with_options(reading_program(&self.program), verb, stanza);
        let refuses_root = || self.version().is_some_and(|it| it[..] >= FIRST_TO_REFUSE_ROOT[..]);
        if geteuid().is_root() && *self.refuses_root.get_or_init(refuses_root) {
            command.arg("--allow-root");
        }
        command
    }

    /// A digest of the settings that say where the repository is.
    pub fn place(&self) -> Result<String> {
        let text = std::fs::read_to_string(&self.config).on("read", &self.config)?;
        let variables = Self::environment()
            .map(|(name, value)| format!("{}={}", name.display(), value.display()));
        let lines = text.lines().map(|line| line.trim().to_owned()).chain(variables);
        let is_of_place = |line: &String| {
            let name = line.split('=').next().unwrap_or_default().to_lowercase().replace('_', "-");
            PLACE_SETTINGS.iter().any(|it| name.contains("repo") && name.trim_end().ends_with(it))
        };
        let lines = BTreeSet::from_iter(lines.filter(is_of_place).map(|it| it.replace(' ', "")));
        Ok(blake3::hash(Vec::from_iter(lines).join("\n").as_bytes()).to_string())
    }

    /// The names of all stanzas that have WAL. `info` leaves out one that has lost its list of backups.
    pub fn stanzas_with_wal(&self) -> Result<Vec<String>> {
        let listed =
            self.reading("repo-ls", None).arg("archive").output().doing("run pgbackrest")?;
        Ok(outcome(&listed)?.lines().map(str::to_owned).collect())
    }

    /// When a stanza last took a file of WAL, in seconds since 1970 by the repository's clock.
    pub fn last_push(&self, stanza: &str) -> Result<Option<i64>> {
        #[derive(Deserialize)]
        struct Entry {
            time: Option<i64>,
        }
        let mut list = self.reading("repo-ls", None);
        list.args(["--recurse", "--output=json"]).arg(format!("archive/{stanza}"));
        let json = outcome(&list.output().doing("run pgbackrest")?)?;
        let entries: BTreeMap<String, Entry> =
            serde_json::from_str(&json).map_err(failed("understand pgbackrest"))?;
        Ok(entries.iter().filter(|(path, _)| path.contains('/')).filter_map(|it| it.1.time).max())
    }

    /// The numbers in what it prints, such as "pgBackRest 2.59.1" or "pgBackRest 2.60dev".
    fn version(&self) -> Option<Vec<u32>> {
        let printed =
            outcome(&reading_program(&self.program).arg("version").output().ok()?).ok()?;
        let line = printed.lines().find_map(|line| line.strip_prefix("pgBackRest "))?;
        Some(line.split(|it: char| !it.is_ascii_digit()).map_while(|it| it.parse().ok()).collect())
    }

    /// A command that runs as PostgreSQL's user, and ends with the thread that starts it. So do its workers.
    pub fn beside(&self, postgres: &Postgres, verb: &str, stanza: Option<&str>) -> Command {
        let program = postgres.forking_program(&self.program);
        let mut command = self.with_options(program, verb, stanza);
        command.envs(Self::environment());
        if verb != "info" {
            command.arg(option("lock-path", &postgres.socket_dir().join("pgbackrest")));
        }
        command
    }

    /// The operator's settings for pgBackRest in our own environment, which PostgreSQL's user does not inherit.
    pub fn environment() -> impl Iterator<Item = (OsString, OsString)> {
        std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"PGBACKREST_"))
    }

    fn with_options(&self, mut command: Command, verb: &str, stanza: Option<&str>) -> Command {
        command.arg(verb).arg(option("config", &self.config));
        command.args(stanza.map(|name| format!("--stanza={name}")));
        command.args([
            "--log-level-console=off",
            "--log-level-file=off",
            "--log-level-stderr=error",
        ]);
        match verb {
            "info" => command.arg("--output=json"),
            "archive-get" => command.arg("--no-archive-async"),
            // With a limit of its own, it would drop WAL and report success.
            "archive-push" => {
                command.args(["--no-archive-async", "--reset-archive-push-queue-max"])
            }
            _ => &mut command,
        };
        command
    }
}

/// `--name=path`.
pub fn option(name: &str, path: &Path) -> String {
    format!("--{name}={}", path.display())
}

/// The option that annotates a backup of this data directory with its `pg_control`.
pub fn control_annotation(database: &Path) -> Result<String> {
    let file = database.join("global/pg_control");
    loop {
        // A read can be torn by a write.
        let [first, second] = [(); 2].map(|()| std::fs::read(&file).on("read", &file));
        let mut control = first?;
        if control == second? {
            control.truncate(CONTROL_BYTES_USED);
            return Ok(format!("--annotation={CONTROL_ANNOTATION}={}", hex::encode(control)));
        }
    }
}

/// The option that annotates a backup with these lines of a settings file.
pub fn settings_annotation(lines: &str) -> String {
    // The last line keeps the value from being empty, which pgBackRest does not store.
    format!("--annotation={SETTINGS_ANNOTATION}={}", hex::encode(format!("{lines}\n")))
}

/// The option that annotates a backup with its stanza's history.
pub fn history_annotation(history: &History) -> String {
    format!("--annotation={HISTORY_ANNOTATION}={history}")
}

/// What a command printed if it succeeded, and otherwise its complaint, on one line.
pub fn outcome(output: &Output) -> Result<String> {
    if output.status.success() {
        return Ok(String::from_utf8_lossy(&output.stdout).into_owned());
    }
    let complaint = on_one_line(&String::from_utf8_lossy(&output.stderr));
    Err(Error::Failed(format!("pgbackrest ended with {}: {complaint}", output.status)))
}

fn on_one_line(text: &str) -> String {
    text.split_whitespace().collect::<Vec<_>>().join(" ")
}

impl StanzaInfo {
    /// Reads the output of `info`, and leaves out stanzas that do not exist. One that cannot be read is
    /// an error only if no other can, since each is complete by itself.
    pub fn parse(json: &str) -> Result<Vec<Self>> {
        let mut all: Vec<Self> =
            serde_json::from_str(json).map_err(failed("understand pgbackrest"))?;
        all.retain(|stanza| !stanza.db.is_empty() || stanza.require_readable().is_err());
        if all.iter().all(|stanza| stanza.require_readable().is_err()) {
            all.iter().try_for_each(Self::require_readable)?;
        }
        Ok(all)
    }

    /// Fails if pgBackRest could not read it. It then seems to have no backups, whatever it holds.
    pub fn require_readable(&self) -> Result<()> {
        if self.status.code != STATUS_UNREADABLE {
            return Ok(());
        }
        let why = &self.repo.first().map_or(&self.status, |it| &it.status).message;
        let (name, why) = (&self.name, on_one_line(why));
        Err(Error::Failed(format!("pgbackrest cannot read the stanza {name}: {why}")))
    }

    /// The history of its last commits. All its earlier ones belong to that too.
    pub fn history(&self) -> Option<History> {
        let noted = self.backups.iter().rev().find_map(|it| it.annotation.get(HISTORY_ANNOTATION));
        History::parse(noted?)
    }

    /// The name of the newest segment of WAL in it.
    pub fn last_segment(&self) -> Option<&str> {
        self.archive.last()?.max.as_deref()
    }

    /// A `pg_control` of its database.
    pub fn control_file(&self) -> Option<Vec<u8>> {
        let text = self.backups.iter().find_map(|it| it.annotation.get(CONTROL_ANNOTATION))?;
        let mut control = hex::decode(text).ok()?;
        control.resize(CONTROL_BYTES, 0);
        Some(control)
    }

    /// The major version of its PostgreSQL.
    pub fn major(&self) -> Option<u32> {
        self.db.last()?.version.parse().ok()
    }
}
