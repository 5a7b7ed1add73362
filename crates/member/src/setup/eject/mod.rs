//! Turns the database of a stopped member, or a backup, into a plain PostgreSQL's, where it lies.
//!
//! Nothing is changed until all checks have passed. Each database then changes in one transaction, and
//! every step can be repeated, so an interrupted run is finished by the next.

mod conf;

use std::path::{Path, PathBuf};

use interlock_writeset::Position;

use crate::Config;
use crate::config::Postgres as PostgresConfig;
use crate::error::{Context, Error, Result, failed};
use crate::lifecycle::wiring;
use crate::postgres::{PlainCluster, Server, gaps, quote_literal};
use crate::storage::data_dir::{CERTIFIER, DataDir, LABEL, LOG, PG};
use crate::storage::files;

const ORIGINALS: &str = include_str!("originals.sql");
const DATABASE: &str = concat!(
    include_str!("../../../../extension/sql/00-existing.sql"),
    include_str!("functions.sql"),
    include_str!("../../../../extension/sql/98-existing.sql"),
    include_str!("database.sql"),
);
const CLUSTER: &str = include_str!("cluster.sql");
const NOTES: &str = include_str!("notes.sql");

/// Lies in the data directory from the first change to the last. It holds the position, and
/// the name of the group's database.
const UNFINISHED: &str = "interlock_eject";

/// Where the rows of `interlock.voided` are kept, since they may be the only copy.
const VOIDED: &str = "interlock_voided.csv";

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
    drop(block_on(Server::clear_leftovers(&dir))??);
    let cluster = PlainCluster::open(&dir.path(PG), &config.postgres)?;
    if !dir.is_ejected() {
        dir.prepare()?;
        let is_sealed = dir.database_is_sealed()?;
        if !is_sealed && !options.accept_loss {
            return Err(Error::Refused(
                "cannot eject a database that was not shut down, since only the member can check it; \
                 start the member and stop it once it is online, or repeat this with --accept-loss"
                    .into(),
            ));
        }
        files::remove(&cluster.path.join("postmaster.pid"))?;
        dir.make_private(PG)?;
        // What the rehearsal writes counts as the member's own, so a refusal costs it nothing.
        if is_sealed {
            dir.accept_database()?;
        }
        let position =
            cluster.databases_with_extension().and_then(|all| rehearse(&cluster, &all, options));
        if is_sealed {
            dir.seal_database()?;
        }
        let position = position?;
        if !options.accept_loss {
            require_applied(config, &dir, position)?;
        }
        dir.mark_ejected()?;
    }
    eject(&cluster, Some(config), options)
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
    eject(&cluster, None, options)
}

fn eject(
    cluster: &PlainCluster,
    config: Option<&Config>,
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
        transact(cluster, database, &database_script(cluster, options)?, "COMMIT")?;
    }
    transact(cluster, database, CLUSTER, "COMMIT")?;

    let superuser = cluster.value(database, "SELECT rolname FROM pg_authid WHERE oid = 10")?;
    let mut notes = cluster.run(database, NOTES)?;
    if cluster.path.join(VOIDED).exists() {
        notes.push(format!("the commits that were voided are in the file {VOIDED}"));
    }
    conf::write(cluster, config, &superuser)?;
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

fn database_script(cluster: &PlainCluster, options: EjectOptions) -> Result<String> {
    let behavior = if options.cascade { "CASCADE" } else { "RESTRICT" };
    let originals = cluster.value("template0", ORIGINALS)?;
    Ok(DATABASE.replace("{behavior}", behavior).replace("{originals}", &originals))
}

/// Runs a script in one transaction. A database that has dropped PL/pgSQL gets it for that long.
fn transact(cluster: &PlainCluster, database: &str, script: &str, end: &str) -> Result<()> {
    let languages = cluster.run(database, "SELECT lanname FROM pg_language")?;
    let script = match languages.iter().any(|it| it == "plpgsql") {
        true => script.to_owned(),
        false => format!("CREATE EXTENSION plpgsql;\n\n{script}\nDROP EXTENSION plpgsql;\n"),
    };
    cluster.run(database, &format!("BEGIN;\n\n{script}\n{end}")).map(drop)
}

/// Makes the changes to the catalogs and rolls them back. Returns the position of the first database.
fn rehearse(
    cluster: &PlainCluster,
    databases: &[String],
    options: EjectOptions,
) -> Result<Position> {
    // Plain PostgreSQL would use such a page.
    if let Some(path) = gaps::search_at_rest(&cluster.path)?.filter(|_| !options.accept_loss) {
        return Err(Error::Refused(format!(
            "cannot eject this database, since {path:?} may depend on WAL that a power cut has lost; \
             let a member run on it until it has searched its tables"
        )));
    }
    for database in databases {
        let script = database_script(cluster, options)?;
        transact(cluster, database, &script, "ROLLBACK").map_err(name_dependents)?;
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

fn block_on<T>(future: impl Future<Output = T>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    Ok(runtime.doing("start a runtime")?.block_on(future))
}
