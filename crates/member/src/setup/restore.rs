//! Founds a group on the database that an archive holds for some moment of the past.

use std::fs::{self, File};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use interlock_link::{Batch, Changes, Phase};
use interlock_replicator::CommitContent;
use interlock_writeset::codec;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio_postgres::types::PgLsn;

use super::copy::CheckedCopy;
use super::existing::{Report, adopt, require_major};
use super::found::found_with;
use crate::Config;
use crate::archive::{Archive, PgBackRest, RecordedCommit, RecoveryTarget, RestorePlan, time_of};
use crate::error::{Context, Error, Result, failed};
use crate::postgres::{Postgres, SYSTEM_OPTIONS, is_ready, run_named};
use crate::storage::data_dir::{DataDir, INCOMING, RUN};
use crate::storage::files;

/// Nothing but recovery may run on the copy, and it is flushed as a whole afterwards.
const RECOVERY_SETTINGS: [&str; 4] =
    ["hot_standby=off", "max_worker_processes=0", "autovacuum=off", "fsync=off"];

const POLL: Duration = Duration::from_millis(50);

/// Founds a group of one member on all commits before the target. Returns what it has reached, and
/// what will not work as it did.
pub fn found_on_archive(
    config: &Config,
    size: usize,
    archive: &Archive,
    target: RecoveryTarget,
    locking: Option<bool>,
) -> Result<Report> {
    let plans = archive.plans(target, &config.database)?;
    require_major(config, plans[0].stanza.major(), Path::new(&plans[0].stanza.name))?;
    let (plan, mut report) = found_with(std::slice::from_ref(config), size, |postgres, dir| {
        for plan in &plans {
            restore_backup(postgres, archive, plan)?;
            tracing::info!("replaying the WAL");
            recover(postgres, dir)?;
            if apply_rest(postgres, &config.database, plan)? {
                let copy = CheckedCopy::of_restore(postgres, &config.database, plan)?;
                return Ok((plan, adopt(config, postgres, copy, locking)?));
            }
            files::remove(&dir.path(INCOMING))?;
            dir.make_private(INCOMING)?;
        }
        Err(Error::Refused("the archive has no whole commit after its first backup".into()))
    })?;
    let RestorePlan { stanza, backup, stop } = plan;
    let describe = |it: &RecordedCommit| format!("position {}, at {}", it.position, time_of(it));
    let kept = format!(
        "restored every commit up to {}, from backup {} of stanza {}",
        describe(&stop.last_kept),
        backup.label,
        stanza.name
    );
    let omitted = stop.first_omitted.as_ref();
    let omitted = omitted
        .map(|it| format!("the first commit left out is {}: {}", describe(it), it.summary()));
    report.findings.splice(..0, [kept].into_iter().chain(omitted));
    Ok(report)
}

/// Fills `incoming` with the plan's backup, set up to recover to its stop.
fn restore_backup(postgres: &Postgres, archive: &Archive, plan: &RestorePlan) -> Result<()> {
    let RestorePlan { stanza, backup, stop } = plan;
    let position = stop.last_kept.position;
    tracing::info!(stanza = %stanza.name, backup = %backup.label, %position, "restoring");
    let pgbackrest = PgBackRest::find(&archive.pgbackrest_config)?;
    let mut restore = pgbackrest.beside(postgres, "restore", Some(&stanza.name));
    restore.arg(format!("--pg1-path={}", postgres.dir.shared_path(INCOMING).display()));
    restore
        .args([format!("--set={}", backup.label), format!("--target={}", PgLsn::from(stop.lsn))]);
    restore.args(["--type=lsn", "--target-action=promote", "--target-timeline=current"]);
    restore.args((!stop.is_inclusive).then_some("--target-exclusive"));
    run_named("pgbackrest", &mut restore, "").map(drop)
}

/// Runs PostgreSQL on `incoming` until it has reached its target, and shuts it down.
fn recover(postgres: &Postgres, dir: &DataDir) -> Result<()> {
    let log = dir.path(RUN).join("recovery.log");
    postgres.check_release(INCOMING)?;
    let mut command = postgres.server_program(&[], INCOMING);
    command.args(RECOVERY_SETTINGS.iter().flat_map(|setting| ["-c", setting]));
    // These are for `restore_command`. It must not need a spool directory, which may be another user's.
    command.envs(PgBackRest::environment()).env("PGBACKREST_ARCHIVE_ASYNC", "n");
    command.stdout(Stdio::null()).stderr(File::create(&log).on("create", &log)?);
    let mut server = command.spawn().doing("start PostgreSQL")?;
    let mut has_recovered = false;
    while server.try_wait().doing("wait for PostgreSQL")?.is_none() {
        if !has_recovered && is_ready(&dir.path(INCOMING)) {
            has_recovered = true;
            let pid = Pid::from_raw(server.id().cast_signed());
            kill(pid, Signal::SIGINT).map_err(failed("stop PostgreSQL"))?;
        }
        std::thread::sleep(POLL);
    }
    let said = fs::read_to_string(&log).unwrap_or_default();
    files::remove(&log)?;
    if has_recovered && server.wait().is_ok_and(|status| status.success()) {
        return Ok(());
    }
    let last: Vec<_> = said.lines().collect();
    let last = last[last.len().saturating_sub(12)..].join("\n");
    Err(Error::Failed(format!("could not replay the WAL; try another --stanza\n{last}")))
}

/// Applies the commits that shared a batch with the target, and checks the position before and after.
/// Returns false if the WAL has turned out to end before the last batch committed.
fn apply_rest(
    postgres: &Postgres,
    database: &str,
    RestorePlan { stop, .. }: &RestorePlan,
) -> Result<bool> {
    let changes = stop.rest.iter().filter_map(|commit| match &commit.content {
        CommitContent::Changes(changes) => Some((Changes(changes), Phase::Early)),
        CommitContent::Summary(_) => None,
    });
    let (after, upto) = (stop.after, stop.last_kept.position);
    let batch =
        codec::encode(&Batch { after, upto, write_sets: changes.collect(), ..Batch::default() });
    let batch = hex::encode(batch);
    let script = format!(
        "SELECT interlock.recover();\n\n\
         SELECT interlock.apply('\\x{batch}') FROM interlock.recover() AS at WHERE at = {after};\n\n\
         SELECT position FROM interlock.applied;\n\n"
    );
    let values = postgres.run_script_with(SYSTEM_OPTIONS, database, &script)?;
    match values.first() == Some(&after.to_string()) && values.last() == Some(&upto.to_string()) {
        true => Ok(true),
        false
            if stop.is_inclusive
                && values.last().is_some_and(|it| it.parse().is_ok_and(|it: u64| it < upto.0)) =>
        {
            Ok(false)
        }
        false => Err(Error::Failed(format!(
            "recovery gave positions {values:?}, not {after} and {upto}"
        ))),
    }
}
