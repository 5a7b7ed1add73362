//! Turns the database of a stopped member, or a backup, into a plain PostgreSQL's, where it lies.
//!
//! No catalog is changed until all checks have passed. Each database then changes in one transaction, and
//! every step can be repeated, so an interrupted run is finished by the next.

mod conf;
mod in_place;

use std::path::{Path, PathBuf};

use interlock_writeset::Position;

use self::in_place::InPlace;
use super::copy::{CheckedCopy, Mark, Purpose, Source, UNFINISHED_EJECT};
use crate::Config;
use crate::config::Postgres as PostgresConfig;
use crate::error::{Context, Error, Result, failed};
use crate::postgres::{PlainCluster, Server, gaps, quote_literal, settings};
use crate::storage::data_dir::{DataDir, LABEL, PG};
use crate::storage::files;

const ORIGINALS: &str = include_str!("originals.sql");
const DATABASE: &str = concat!(
    include_str!("../../../../extension/sql/00-existing.sql"),
    include_str!("functions.sql"),
    include_str!("../../../../extension/sql/98-existing.sql"),
    include_str!("database.sql"),
);
const LEVELS: &str = include_str!("levels.sql");
const CLUSTER: &str = include_str!("cluster.sql");
const NOTES: &str = include_str!("notes.sql");

/// Where the rows of `interlock.voided` are kept, since they may be the only copy.
const VOIDED: &str = "interlock_voided.csv";

/// What the operator is willing to give up.
#[derive(Clone, Copy, Default)]
pub struct EjectOptions {
    /// Whatever a copy lacks that cannot be shown to be whole, such as commits that are only in the log.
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
    let mut cluster = PlainCluster::open(&dir.path(PG), &config.postgres)?;
    // The member may run again after a refusal, and then archives what was waiting.
    let own_mode = settings::overrides(config).remove("archive_mode");
    cluster.is_archiving = config.archive.is_some() || own_mode.is_some();
    if !dir.is_ejected() {
        dir.prepare()?;
    } else if !Mark::is_ejecting(&cluster.path) {
        return Err(plain_already(&cluster));
    }
    check_and_eject(&dir.path(""), &InPlace::new(&cluster, Some(&dir)), Some(config), options)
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
    check_and_eject(&cluster.path, &InPlace::new(&cluster, None), None, options)
}

fn check_and_eject(
    path: &Path,
    place: &InPlace,
    config: Option<&Config>,
    options: EjectOptions,
) -> Result<Ejected> {
    let source = Source::at(path, Purpose::Eject { accept_loss: options.accept_loss });
    let copy = CheckedCopy::check(&source, place);
    copy.and_then(|copy| eject(&copy, place, config, options)).inspect_err(|_| {
        if let Err(error) = place.give_back() {
            tracing::warn!("{error}; until this command is repeated, no other takes this copy");
        }
    })
}

fn plain_already(cluster: &PlainCluster) -> Error {
    Error::Refused(format!("\"{}\" is a plain PostgreSQL's already", cluster.path.display()))
}

fn eject(
    copy: &CheckedCopy,
    place: &InPlace,
    config: Option<&Config>,
    options: EjectOptions,
) -> Result<Ejected> {
    let (cluster, databases) = (place.cluster, place.databases()?);
    let unfinished = cluster.path.join(UNFINISHED_EJECT);
    let script = database_script(cluster, options)?;
    // The levels follow from settings that go afterwards, so they change with the group's database, once.
    let level = |name| quote_literal(copy.settings().get(name).unwrap_or("off"));
    let levels = LEVELS.replace("{optimistic}", &level("interlock.optimistic"));
    let with_levels = levels.replace("{locking}", &level("interlock.locking")) + &script;
    if let Some(database) = databases.first().filter(|_| !unfinished.exists()) {
        let position = rehearse(cluster, databases, &with_levels, options)?;
        place.member.iter().try_for_each(|dir| dir.mark_ejected())?;
        files::replace(&unfinished, format!("{position} {database}").as_bytes())?;
    }
    let record = std::fs::read_to_string(&unfinished).unwrap_or_default();
    let record = record.split_once(' ').and_then(|(at, name)| Some((at.parse().ok()?, name)));
    let (position, database) = record.ok_or_else(|| plain_already(cluster))?;
    for name in databases {
        save_voided(cluster, name)?;
        transact(cluster, name, if name == database { &with_levels } else { &script }, "COMMIT")?;
    }
    transact(cluster, database, CLUSTER, "COMMIT")?;

    let superuser = cluster.value(database, "SELECT rolname FROM pg_authid WHERE oid = 10")?;
    let mut notes = [copy.findings(), &cluster.run(database, NOTES)?].concat();
    if cluster.path.join(VOIDED).exists() {
        notes.push(format!("the commits that were voided are in the file {VOIDED}"));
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
    script: &str,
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
        transact(cluster, database, script, "ROLLBACK").map_err(name_dependents)?;
    }
    let position = cluster.value(&databases[0], "SELECT position FROM interlock.applied")?;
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

fn block_on<T>(future: impl Future<Output = T>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    Ok(runtime.doing("start a runtime")?.block_on(future))
}
