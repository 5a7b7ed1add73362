//! `interlock backup`.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use interlock_link::SYSTEM_ROLE;
use interlock_writeset::Position;

use super::source_settings;
use crate::config::Size;
use crate::error::{Context, Error, Result};
use crate::postgres::{PORT, Postgres, run_unless};
use crate::storage::data_dir::{DataDir, PG};
use crate::storage::files;
use crate::{Config, State, admin};

/// Where in its directory a backup is made. One that has this is not restored.
pub(super) const UNFINISHED: &str = "unfinished_backup";

/// `pg_basebackup` takes no higher limit.
const RATE_MAX: Size = Size::gigabytes(1);

/// Copies the database of the member that runs on this machine into the new directory `target`.
/// The copy holds every commit that was acknowledged anywhere before this call, unless the member
/// is stuck or `accept_stale` is set. The first position that it may lack is then returned.
pub fn back_up(config: &Config, target: &Path, accept_stale: bool) -> Result<Option<Position>> {
    let life = life_of_postgres(config);
    let member = admin::Client::for_member(config)?;
    let status = member.status()?;
    let stuck = status.replication.and_then(|it| it.stuck).filter(|_| status.state == State::Stuck);
    let first_missing = match stuck {
        Some(commit) => Some(commit.position),
        None if accept_stale => Some(status.applied.next()),
        None => member.synchronize().map(|()| None).map_err(|error| {
            Error::Failed(format!("{error}; to copy what this member has, give --accept-stale"))
        })?,
    };
    let target = std::path::absolute(target).on("resolve", target)?;
    if fs::read_dir(&target).is_ok_and(|it| it.count() > 0) {
        let target = target.display();
        return Err(Error::Refused(format!("cannot back up into \"{target}\": it is not empty")));
    }
    let (is_new, draft) = (!target.exists(), target.join(UNFINISHED));
    files::make_dir(&target, 0o700)?;
    // Of two backups into one directory, the second fails here.
    fs::create_dir(&draft).on("create the directory", &draft)?;
    copy(config, &draft, life).inspect_err(|_| {
        if files::remove(&draft).is_ok() && is_new {
            let _ = fs::remove_dir(&target);
        }
    })?;
    for entry in Vec::from_iter(fs::read_dir(&draft).on("read", &draft)?) {
        let name = entry.on("read", &draft)?.file_name();
        files::rename(&draft.join(&name), &target.join(&name))?;
    }
    files::remove(&draft)?;
    files::sync(&target)?;
    // Best effort: the directory above may be closed to this user.
    let _ = target.parent().map(files::sync);
    Ok(first_missing)
}

/// Fails unless PostgreSQL has stayed in this `life`. A later one may lack the last commits.
fn copy(config: &Config, target: &Path, life: Option<String>) -> Result<()> {
    let postgres = Postgres::find(config, Arc::new(DataDir::visit(config)?))?;
    let mut command = postgres.forking_program_as_caller("pg_basebackup");
    command.arg("--host").arg(postgres.socket_dir()).arg(format!("--port={PORT}"));
    let rate = config.replication.transfer_rate.min(RATE_MAX);
    command.arg(format!("--max-rate={}k", rate.0 >> 10));
    command.args(["--username", SYSTEM_ROLE, "--wal-method=stream", "--checkpoint=fast"]);
    let fills = "could not back up: it would fill the member's own disk; choose another volume";
    run_unless("pg_basebackup", command.arg("--pgdata").arg(target), || {
        postgres.dir.shares_a_short_volume_with(target).then(|| Error::Failed(fills.into()))
    })?;
    if life.is_none() || life != life_of_postgres(config) {
        return Err(Error::Failed(
            "could not back up: the member's PostgreSQL has restarted meanwhile; try again".into(),
        ));
    }
    source_settings::note_in_backup(config, target)
}

/// The postmaster's process id, directory and time of start.
fn life_of_postgres(config: &Config) -> Option<String> {
    let text = fs::read_to_string(config.data_dir.join(PG).join("postmaster.pid")).ok()?;
    Some(text.lines().take(3).collect())
}
