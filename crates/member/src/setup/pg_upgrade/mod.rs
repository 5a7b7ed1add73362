//! Takes a stopped member to a newer major version of PostgreSQL, with `pg_upgrade`.
//!
//! ```text
//! step                                              on disk afterwards
//! 1 run the member, check, announce, stop it        pg/
//! 2 make upgrade/; no member starts while it exists pg/  upgrade/
//! 3 take our changes out of the old catalogs        pg/  upgrade/
//! 4 pg_upgrade into incoming/                       pg/  upgrade/  incoming/
//! 5 move pg/ away; there is no way back from here        upgrade/  incoming/
//! 6 put our changes into the new catalogs, analyze       upgrade/  incoming/
//! 7 promote incoming/                               pg/  upgrade/
//! 8 delete the old files, seal, remove upgrade/     pg/
//! ```
//!
//! What is on disk tells a later run where to go on. If step 3 or 4 fails, our changes go back into
//! the old catalogs, and the member is as it was.

mod announce;
mod catalogs;
mod check;
mod tool;

use std::sync::Arc;

pub use check::check_postgres_upgrade;
pub use tool::TransferMode;

use self::tool::Workspace;
use super::stopped::block_on;
use crate::data_dir::{DataDir, INCOMING, PG, UPGRADE};
use crate::error::{Error, Result};
use crate::postgres::{PlainCluster, Postgres, Server, major_of_database};
use crate::{Config, files};

/// What `pg` is renamed to, once `pg_upgrade` has succeeded.
const OLD: &str = "pg.old";

/// What `upgrade` is renamed to, so that it goes in one step.
const FINISHED: &str = "upgrade.done";

/// What the operator asks for.
#[derive(Clone, Copy)]
pub struct PostgresUpgrade<'a> {
    pub config: &'a Config,
    /// The file that `config` was read from.
    pub config_file: &'a std::path::Path,
    pub major: u32,
    pub mode: TransferMode,
}

/// Upgrades a stopped member, or finishes an upgrade that was interrupted. Naming the old version
/// gives such an upgrade up, if that is still possible. Returns the version that the member then has.
pub fn upgrade_postgres(request: PostgresUpgrade) -> Result<u32> {
    let config = request.config;
    if !DataDir::reserve(config)?.path(UPGRADE).exists() && !announce::run(request)? {
        return Ok(request.major);
    }
    let dir = Arc::new(DataDir::reserve(config)?);
    block_on(Server::clear_leftovers(&dir))??;
    let workspace = Workspace::open(&dir, UPGRADE)?;
    for name in [PG, INCOMING] {
        files::remove(&dir.path(name).join("postmaster.pid"))?;
    }

    let mut outcome = Ok(());
    if let Some(present) = major_of_database(&dir.path(PG)) {
        tool::reenable(&dir.path(PG))?;
        if present < request.major && !dir.path(OLD).exists() {
            outcome = convert(request, &dir, &workspace);
        }
    }
    let major = match major_of_database(&dir.path(PG)) {
        Some(_) => keep(config, &dir, &workspace)?,
        None => adopt(config, &dir, &workspace)?,
    };
    // Deleting a link touches the file behind it, so the database is marked only afterwards.
    files::remove(&dir.path(OLD))?;
    dir.accept_database()?;
    dir.seal_database()?;
    files::remove(&dir.path(FINISHED))?;
    files::rename(&dir.path(UPGRADE), &dir.path(FINISHED))?;
    files::remove(&dir.path(FINISHED))?;
    outcome.map(|()| major).map_err(|error| {
        Error::Failed(format!(
            "{error}\nThis member still has PostgreSQL {major}. Start it, which allows schema \
             changes again, remove the cause, and repeat the upgrade"
        ))
    })
}

/// Steps 3 to 5.
fn convert(request: PostgresUpgrade, dir: &Arc<DataDir>, workspace: &Workspace) -> Result<()> {
    let old = Postgres::find(request.config, dir.clone())?;
    let new = old.with_major(request.config, request.major)?;
    tracing::info!("taking Interlock out of the old catalogs");
    let cluster = PlainCluster::open(&dir.path(PG), &request.config.postgres)?;
    catalogs::detach(&cluster, &new, request.config, workspace)?;
    let founder = cluster.value(&request.config.database, check::FOUNDER)?;
    drop(cluster);

    tracing::info!("running pg_upgrade");
    let conversion = tool::Conversion { request, old: &old, new: &new, founder: &founder };
    let converted = conversion.run(workspace, INCOMING, &[]);
    converted.or_else(|error| {
        workspace.end_programs()?;
        files::remove(&dir.path(PG).join("postmaster.pid"))?;
        tool::reenable(&dir.path(PG)).and(Err(error))
    })?;
    files::sync_tree(&dir.path(INCOMING))?;
    files::rename(&dir.path(PG), &dir.path(OLD))
}

/// Makes `pg` fit to run, whether it is the old database or already the new.
fn keep(config: &Config, dir: &Arc<DataDir>, workspace: &Workspace) -> Result<u32> {
    files::remove(&dir.path(INCOMING))?;
    let postgres = Postgres::find(config, dir.clone())?;
    catalogs::attach(&postgres, PG, config, workspace)?;
    Ok(postgres.installation().major)
}

/// Steps 6 and 7.
fn adopt(config: &Config, dir: &Arc<DataDir>, workspace: &Workspace) -> Result<u32> {
    let major = major_of_database(&dir.path(INCOMING)).ok_or_else(|| {
        Error::Refused(
            "the upgrade has lost its files; empty the data directory, and start the member".into(),
        )
    })?;
    let postgres = Postgres::find(config, dir.clone())?.with_major(config, major)?;
    tracing::info!("putting Interlock into the new catalogs");
    catalogs::attach(&postgres, INCOMING, config, workspace)?;
    tracing::info!("gathering the statistics that pg_upgrade does not carry");
    if let Err(error) = catalogs::analyze(&postgres, config) {
        tracing::warn!(%error, "could not gather statistics; run ANALYZE once the member is online");
    }
    dir.promote_incoming()?;
    Ok(major)
}
