//! Finds what would stop an upgrade, on a PostgreSQL that runs, and changes nothing.

use std::sync::Arc;

use super::tool::{Conversion, Workspace};
use super::{PostgresUpgrade, TransferMode};
use crate::config::Sizing;
use crate::data_dir::{DataDir, PG};
use crate::error::{Error, Result, failed};
use crate::postgres::{PlainCluster, Postgres, Server};
use crate::setup::stopped::{StoppedMember, block_on};
use crate::{admin, files};

/// Selects the role that `initdb` made. The new cluster's must have the same name.
pub const FOUNDER: &str = "SELECT rolname::text FROM pg_authid WHERE oid = 10";

/// What `pg_upgrade` would silently leave out or finish, so that this member's schema would differ.
const OBSTACLES: &str = "
    SELECT format('index %s is not valid; start the member and let it finish, REINDEX it or drop it',
                  indexrelid::regclass)
    FROM pg_index JOIN pg_class ON oid = indexrelid WHERE NOT indisvalid AND relkind = 'i'
    UNION ALL
    SELECT format('partition %s is half detached; finish that with FINALIZE', inhrelid::regclass)
    FROM pg_inherits WHERE inhdetachpending";

/// The columns that store composite values. If the new server drops the versions of attributes, a later
/// minor release that checks them again would refuse those values.
const VERSIONED_VALUES: &str = "
    WITH RECURSIVE holder(type) AS (
        SELECT reltype FROM pg_class JOIN pg_attribute ON attrelid = pg_class.oid
        WHERE attoptions::text ~ 'pg_attver='
      UNION
        SELECT part.holder FROM holder JOIN (
            SELECT oid, typelem FROM pg_type UNION ALL SELECT oid, typbasetype FROM pg_type
            UNION ALL SELECT rngtypid, rngsubtype FROM pg_range
            UNION ALL SELECT rngmultitypid, rngtypid FROM pg_range
            UNION ALL SELECT reltype, atttypid FROM pg_class JOIN pg_attribute ON attrelid = pg_class.oid
        ) part(holder, type) USING (type) WHERE type <> 0
    )
    SELECT format('column %I of %s holds composite values, which take a later minor release of that version',
                  attname, attrelid::regclass)
    FROM pg_attribute JOIN pg_class ON oid = attrelid JOIN holder ON type = atttypid
    WHERE relkind IN ('r', 'm', 'i') AND oid >= 16384 AND NOT attisdropped";

const SCRATCH: &str = "upgrade-check";

/// Checks a member, whether it runs or not.
pub fn check_postgres_upgrade(request: PostgresUpgrade) -> Result<()> {
    let config = request.config;
    if admin::Client::reader_for(config).status().is_ok() {
        let dir = Arc::new(DataDir::open_unlocked(config)?);
        return check_running(request, &Postgres::find(config, dir)?);
    }
    let dir = Arc::new(DataDir::claim(config)?);
    let postgres = Postgres::find(config, dir.clone())?;
    postgres.configure(config, &Sizing::of(config))?;
    block_on(Server::clear_leftovers(&dir))??;
    let cluster = PlainCluster::open(&dir.path(PG), &config.postgres)?;
    StoppedMember::new(&dir, &cluster).work(|| {
        block_on(async {
            let mut server = Server::spawn(&postgres).await?;
            server.ready().await.map_err(|cause| Error::Failed(cause.message))?;
            // The check has a runtime of its own.
            let check = || check_running(request, &postgres);
            let checked = std::thread::scope(|scope| scope.spawn(check).join());
            server.shut_down().await;
            checked.expect("checking does not panic")
        })?
    })
}

/// Runs our checks, and `pg_upgrade`'s against an empty cluster of the new version.
pub fn check_running(request: PostgresUpgrade, old: &Postgres) -> Result<()> {
    let new = old.with_major(request.config, request.major)?;
    let founder = check_catalogs(old, &new)?;
    let workspace = Workspace::open(old.dir(), SCRATCH)?;
    // To try a link would touch a file of the database, which would then pass for a copy.
    let request = PostgresUpgrade { mode: TransferMode::Copy, ..request };
    let conversion = Conversion { request, old, new: &new, founder: &founder };
    let checked = conversion.run(&workspace, &format!("{SCRATCH}/new"), &["--check"]);
    workspace.end_programs()?;
    files::remove(&old.dir().path(SCRATCH))?;
    checked
}

/// Runs our own checks. Returns the name of the role that `initdb` made.
pub fn check_catalogs(postgres: &Postgres, new: &Postgres) -> Result<String> {
    let major = new.installation().major;
    let refuse =
        |why: String| Err(Error::Refused(format!("cannot upgrade to PostgreSQL {major}: {why}")));
    let present = postgres.installation().major;
    if present >= major {
        return refuse(format!("this member has PostgreSQL {present}"));
    }
    block_on(async {
        let client = postgres.connect().await?;
        let select = async |query| {
            let rows = client.query(query, &[]).await.map_err(failed("read the catalogs"))?;
            Ok::<_, Error>(rows.iter().map(|row| row.get(0)).collect::<Vec<String>>())
        };
        let mut obstacles = select(OBSTACLES).await?;
        if !new.installation().has_attribute_versions() {
            obstacles.extend(select(VERSIONED_VALUES).await?);
        }
        match obstacles.as_slice() {
            [] => Ok(select(FOUNDER).await?.concat()),
            obstacles => refuse(obstacles.join("\n  ")),
        }
    })?
}
