//! Turns the database of a stopped member, or a backup, into a plain PostgreSQL's, where it lies.
//!
//! Nothing is changed until all checks have passed. Each database then changes in one transaction, and
//! every step can be repeated, so an interrupted run is finished by the next.

mod conf;

use std::path::{Path, PathBuf};

use interlock_writeset::Position;

use super::stopped::{StoppedMember, block_on};
use crate::config::PostgresConfig;
use crate::data_dir::{CERTIFIER, DataDir, LABEL, LOG, PG};
use crate::error::{Error, Result, failed};
use crate::postgres::{PlainCluster, quote_literal};
use crate::{Config, files, wiring};

const DATABASE: &str = include_str!("database.sql");
const CLUSTER: &str = include_str!("cluster.sql");
const NOTES: &str = include_str!("notes.sql");

/// Lies in the data directory from the first change to the last. It holds the position, and
/// the name of the group's database.
const UNFINISHED: &str = "interlock_eject";

/// Where the rows of `interlock.voided` are kept, since they may be the only copy.
const VOIDED: &str = "interlock_voided.csv";

/// Where the setting `interlock.hba` is kept.
const ADDRESS_RULES: &str = "interlock_hba.txt";

/// What the operator is willing to give up.
#[derive(Clone, Copy, Default)]
pub struct EjectOptions {
    /// Commits that are only in the member's log.
    pub accept_loss: bool,
    /// Users' objects that depend on those in the schema `interlock`.
    pub cascade: bool,
}

/// A database that is now a plain PostgreSQL's.
pub struct Ejected {
    pub directory: PathBuf,
    pub bin_dir: PathBuf,
    pub database: String,
    /// The role that the owner of the files can log in as, without a password.
    pub superuser: String,
    /// It holds the group's commits up to here, and no others.
    pub position: Position,
    /// What will not work as it did, a sentence each.
    pub notes: Vec<String>,
}

/// Ejects the database of a member that is stopped. No member can run in its directory afterwards.
pub fn eject_member(config: &Config, options: EjectOptions) -> Result<Ejected> {
    let dir = DataDir::reserve(config)?;
    dir.require_no_upgrade()?;
    let cluster = PlainCluster::open(&dir.path(PG), &config.postgres)?;
    if !dir.is_ejected()? {
        let member = StoppedMember::new(&dir, &cluster);
        if member.may_be_torn()? && !options.accept_loss {
            return Err(Error::Refused(
                "cannot eject a database that was copied without a shutdown, since it may be torn; \
                 start the member and let it catch up, or repeat this with --accept-loss"
                    .into(),
            ));
        }
        member.work(|| {
            let position = rehearse(&cluster, &cluster.databases_with_extension()?, options)?;
            if options.accept_loss { Ok(()) } else { require_applied(config, &dir, position) }
        })?;
        dir.mark_ejected()?;
    }
    eject(&cluster, &config.postgres, options)
}

/// Ejects a copy that `interlock backup` or another tool for base backups has made.
pub fn eject_backup(
    path: &Path,
    config: &PostgresConfig,
    options: EjectOptions,
) -> Result<Ejected> {
    let cluster = PlainCluster::open(path, config)?;
    let refuse =
        |why| Err(Error::Refused(format!("cannot eject \"{}\": {why}", cluster.path.display())));
    if cluster.path.with_file_name(LABEL).exists() && cluster.path.ends_with(PG) {
        return refuse("it is a member's database; name that member's settings with --config");
    }
    if ["standby.signal", "recovery.signal"].iter().any(|name| path.join(name).exists()) {
        return refuse("it is set up for recovery; let PostgreSQL finish that, and shut it down");
    }
    files::make_dir(path, 0o700)?;
    cluster.account.give(path)?;
    eject(&cluster, config, options)
}

fn eject(
    cluster: &PlainCluster,
    config: &PostgresConfig,
    options: EjectOptions,
) -> Result<Ejected> {
    let unfinished = cluster.path.join(UNFINISHED);
    let databases = cluster.databases_with_extension()?;
    if let Some(database) = databases.first().filter(|_| !unfinished.exists()) {
        let position = rehearse(cluster, &databases, options)?;
        files::replace(&unfinished, format!("{position} {database}").as_bytes())?;
    }
    let record = std::fs::read_to_string(&unfinished).unwrap_or_default();
    let record = record.split_once(' ').and_then(|(at, name)| Some((at.parse().ok()?, name)));
    let Some((position, database)) = record else {
        let path = cluster.path.display();
        return Err(Error::Refused(format!("\"{path}\" is a plain PostgreSQL's already")));
    };
    for database in &databases {
        save_voided(cluster, database)?;
        cluster.run(database, &transaction(options, "COMMIT"))?;
    }
    save_address_rules(cluster, database)?;
    cluster.run(database, CLUSTER)?;

    let superuser = cluster.value(database, "SELECT rolname FROM pg_authid WHERE oid = 10")?;
    let mut notes = cluster.run(database, NOTES)?;
    if cluster.path.join(VOIDED).exists() {
        notes.push(format!("the commits that were voided are in the file {VOIDED}"));
    }
    if cluster.path.join(ADDRESS_RULES).exists() {
        notes.push(format!(
            "the rules of interlock.hba are in the file {ADDRESS_RULES}; copy them to pg_hba.conf"
        ));
    }
    conf::write(cluster, config, database, &superuser)?;
    files::remove(&unfinished)?;
    files::sync(&cluster.path)?;
    let (directory, bin_dir) = (cluster.path.clone(), cluster.bin_dir.clone());
    let (database, position) = (database.to_owned(), Position(position));
    Ok(Ejected { directory, bin_dir, database, superuser, position, notes })
}

fn save_voided(cluster: &PlainCluster, database: &str) -> Result<()> {
    if cluster.value(database, "SELECT count(*) FROM interlock.voided")? == "0" {
        return Ok(());
    }
    let path = quote_literal(&format!("{}/{VOIDED}", cluster.shared_path()));
    cluster.run(database, &format!("COPY interlock.voided TO {path} (FORMAT csv, HEADER)"))?;
    files::sync(&cluster.path.join(VOIDED))
}

fn save_address_rules(cluster: &PlainCluster, database: &str) -> Result<()> {
    let lines = "SELECT string_to_table(substr(it, 15), E'\\n') \
                 FROM pg_db_role_setting, unnest(setconfig) it WHERE it ~* '^interlock\\.hba='";
    match cluster.run(database, lines)?.join("\n") {
        rules if rules.is_empty() => Ok(()),
        rules => files::replace(&cluster.path.join(ADDRESS_RULES), rules.as_bytes()),
    }
}

fn transaction(options: EjectOptions, end: &str) -> String {
    let behavior = if options.cascade { "CASCADE" } else { "RESTRICT" };
    format!("BEGIN;\n\n{}\n{end}", DATABASE.replace("{behavior}", behavior))
}

/// Makes the changes to the catalogs and rolls them back. Returns the position of the first database.
fn rehearse(
    cluster: &PlainCluster,
    databases: &[String],
    options: EjectOptions,
) -> Result<Position> {
    for database in databases {
        cluster.run(database, &transaction(options, "ROLLBACK")).map_err(name_dependents)?;
    }
    let first =
        databases.first().ok_or(Error::Refused("Interlock is not installed there".into()))?;
    let position = cluster.value(first, "SELECT position FROM interlock.applied")?;
    position.parse().map(Position).map_err(failed("read the position"))
}

/// Rewords PostgreSQL's refusal to drop the extension, and leaves other errors as they are.
fn name_dependents(error: Error) -> Error {
    let text = error.to_string();
    let detail =
        text.split_once("other objects depend on it").and_then(|it| it.1.split_once("DETAIL:"));
    let Some((_, detail)) = detail else { return error };
    let lines = detail.lines().filter(|line| line.contains(" depends on ")).map(str::trim);
    Error::Refused(format!(
        "cannot eject while other objects use Interlock's; repeat this with --cascade to drop them:\n  {}",
        lines.collect::<Vec<_>>().join("\n  ")
    ))
}

fn require_applied(config: &Config, dir: &DataDir, position: Position) -> Result<()> {
    let (checkpoints, log) = (dir.path(CERTIFIER), dir.path(LOG));
    let group = wiring::group_id(config).0;
    let count = interlock_replicator::count_unapplied(&checkpoints, &log, group, position);
    let problem = match block_on(count)? {
        Ok(0) => return Ok(()),
        Ok(count) => format!("its log holds {count} commits that its database lacks"),
        Err(failure) => format!("its log may hold commits that its database lacks ({failure})"),
    };
    Err(Error::Refused(format!(
        "cannot eject this member, because {problem}. Stop all writes, start the member, and stop \
         it once it is online; if its group is gone, run `interlock recover` first. To do without \
         those commits, repeat this with --accept-loss"
    )))
}
