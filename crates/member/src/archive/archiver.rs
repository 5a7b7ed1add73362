//! Archives this member's WAL and takes its backups, for as long as its PostgreSQL runs.
//!
//! Nothing here can stop the member. A failure is shown in the status, and tried again.

use std::convert::Infallible;
use std::process::{Command, Output, Stdio};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use interlock_link::SYSTEM_ROLE;
use jiff::Timestamp;
use tokio::time::{sleep, timeout};

use super::ArchiveStatus;
use super::pgbackrest::{
    PgBackRest, StanzaInfo, control_annotation, option, outcome, settings_annotation,
};
use super::queue::{Segments, WalQueue};
use crate::State;
use crate::config::{ArchiveConfig, Size};
use crate::error::{Context, Error, Result, failed};
use crate::member::Member;
use crate::postgres::{PORT, SYSTEM_OPTIONS, carried};
use crate::storage::data_dir::PG;
use crate::storage::files::{self, in_background};

/// Names the stanza that holds this database's WAL so far. Its prefix keeps it out of backups and state
/// transfers, so a database that came by one of those begins a stanza of its own.
const STANZA_FILE: &str = "pgsql_tmp_interlock_stanza";

/// How many files are pushed side by side.
pub const PUSHES_AT_ONCE: usize = 4;

/// pgBackRest's exit code if the repository has a segment of the same name and other contents.
const EXIT_DUPLICATE: i32 = 45;

const POLL: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_secs(2);

/// A command about one file or one stanza's description that takes longer is taken to hang.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(120);

const DAY_SECONDS: i64 = 86_400;

/// Forgets the stanza if this member has stopped archiving, since its WAL will now have a gap. Call
/// it before PostgreSQL starts.
pub fn forget_unless_archiving(member: &Member) -> Result<()> {
    let file = member.dir.path(PG).join(STANZA_FILE);
    if member.config.archive.is_some() || !file.exists() {
        return Ok(());
    }
    files::remove(&file).and_then(|()| files::sync(&member.dir.path(PG)))
}

/// Archives, if the settings say so. Dropping the future ends all that it has started.
pub async fn keep_archiving(member: &Arc<Member>) -> Infallible {
    let Some(settings) = &member.config.archive else { return std::future::pending().await };
    let queue = WalQueue(member.dir.shared_path(PG).join("pg_wal"));
    let archiver = Archiver { member, settings, queue };
    loop {
        tokio::select! {
            () = archiver.bound_queue() => {}
            () = archiver.fill_stanza() => {}
        }
    }
}

struct Archiver<'a> {
    member: &'a Arc<Member>,
    settings: &'a ArchiveConfig,
    queue: WalQueue,
}

impl Archiver<'_> {
    /// Keeps waiting WAL from filling the disk, whatever pgBackRest does. Without a stanza none is
    /// kept. Returns once it has given up a stanza, for having too much.
    async fn bound_queue(&self) {
        loop {
            match self.check_queue().await {
                Ok(true) => return,
                Ok(false) => {}
                Err(error) => self.report_wal(&Err::<(), _>(error)),
            }
            sleep(POLL).await;
        }
    }

    async fn check_queue(&self) -> Result<bool> {
        let (ready, member) = (self.queue.ready().await?, self.member.clone());
        let Some(stanza) = self.stored_stanza().await? else {
            self.show(|status| status.queued_bytes = 0);
            return self.queue.release(ready).await.map(|()| false);
        };
        let wal = self.queue.0.clone();
        let (queued, free) = in_background(move || {
            let sizes = ready.iter().filter_map(|name| wal.join(name).metadata().ok());
            Ok((sizes.map(|file| file.len()).sum(), member.dir.free_bytes()))
        })
        .await?;
        self.show(|status| status.queued_bytes = queued);
        if queued <= self.settings.queue_max.0.min(free) {
            return Ok(false);
        }
        self.store_stanza(None).await?;
        let queued = Size(queued).rounded();
        tracing::error!(%stanza, %queued, "dropped WAL that was not archived; a new full backup will follow");
        self.show(|status| status.wal_error = Some(format!("{queued} of WAL had to be dropped")));
        Ok(true)
    }

    /// Archives into one stanza. Returns if that can no longer be continued.
    async fn fill_stanza(&self) {
        let stanza = loop {
            match self.open_stanza().await {
                Ok(stanza) => break stanza,
                failure => self.report_wal(&failure),
            }
            sleep(RETRY_AFTER).await;
        };
        self.show(|status| status.stanza = Some(stanza.clone()));
        tokio::select! {
            () = self.keep_pushing(&stanza) => {}
            never = self.keep_flushing() => match never {},
            never = self.keep_backing_up(&stanza) => match never {},
        }
    }

    /// The stanza that this database's WAL continues, or else a new one.
    async fn open_stanza(&self) -> Result<String> {
        if let Some(stanza) = self.stored_stanza().await?
            && self.continues(&stanza).await?
        {
            return Ok(stanza);
        }
        let stanza = format!("{}{}", self.stanza_prefix(), Timestamp::now().as_millisecond());
        outcome(&answer(self.on_database("stanza-create", &stanza)?).await?)?;
        self.store_stanza(Some(&stanza)).await?;
        tracing::info!(%stanza, "archiving into a new stanza");
        Ok(stanza)
    }

    /// Whether the stanza's WAL is the beginning of this database's. It is not if the disk or the
    /// repository was put back to an earlier state.
    async fn continues(&self, stanza: &str) -> Result<bool> {
        let Some(info) = self.info(Some(stanza)).await?.pop() else { return Ok(false) };
        let Some(last) = info.last_segment() else { return Ok(info.backups.is_empty()) };
        let sql = "SELECT pg_walfile_name(pg_current_wal_insert_lsn()), bytes_per_wal_segment \
                   FROM pg_control_init()";
        let row = self.query(sql).await?;
        let current: &str = row.get(0);
        let Some((segments, number)) = Segments::parse(last, row.get::<_, i32>(1) as u64) else {
            return Ok(false);
        };
        let next = segments.name(number + 1);
        // Only its WAL shows that a backup is of this database, and not of a future that was undone.
        if last >= current
            || info.backups.iter().any(|backup| *backup.archive.stop > *last)
            || *next < *current && self.queue.has_released(&next)
        {
            return Ok(false);
        }
        // pgBackRest compares a segment that it has already.
        match self.push(stanza, last).await? {
            Some(output) if output.status.code() == Some(EXIT_DUPLICATE) => Ok(false),
            output => output.as_ref().map(outcome).transpose().map(|_| true),
        }
    }

    /// Pushes the files that wait. Returns if the stanza can no longer be continued.
    async fn keep_pushing(&self, stanza: &str) {
        loop {
            let pushed = self.push_some(stanza).await;
            match pushed {
                Ok(0) => sleep(POLL).await,
                Ok(_) => self.report_wal(&pushed),
                Err(_) => {
                    self.report_wal(&pushed);
                    sleep(RETRY_AFTER).await;
                    if self.continues(stanza).await.is_ok_and(|continues| !continues) {
                        return;
                    }
                }
            }
        }
    }

    /// Pushes the oldest few files, and says how many. None is released unless all have arrived, so
    /// the repository can lack only some of the last few.
    async fn push_some(&self, stanza: &str) -> Result<usize> {
        let mut names = self.queue.ready().await?;
        names.truncate(PUSHES_AT_ONCE);
        for pushed in join_all(names.iter().map(|name| self.push(stanza, name))).await {
            pushed?.as_ref().map(outcome).transpose()?;
        }
        let count = names.len();
        self.queue.release(names).await.map(|()| count)
    }

    /// Pushes one file, unless it is gone. A crash can bring back the mark of one that was recycled.
    async fn push(&self, stanza: &str, name: &str) -> Result<Option<Output>> {
        if !self.queue.has(name) {
            return Ok(None);
        }
        let mut command = self.command("archive-push", Some(stanza))?;
        command.arg(self.queue.0.join(name));
        answer(command).await.map(Some)
    }

    async fn keep_flushing(&self) -> Infallible {
        loop {
            let pause = match self.flush().await {
                Ok(()) => self.settings.flush_every.unsigned_abs(),
                Err(error) => {
                    tracing::debug!(%error, "could not flush the archive");
                    RETRY_AFTER
                }
            };
            sleep(pause).await;
        }
    }

    /// Waits until the repository has every commit that has been acknowledged anywhere.
    async fn flush(&self) -> Result<()> {
        let began = Timestamp::now().as_second();
        // A member that is out of service archives what it has, too.
        let heartbeat = self.member.replicator()?.heartbeat().await;
        let segment: String = self.query("SELECT pg_walfile_name(pg_switch_wal())").await?.get(0);
        while self.queue.ready().await?.first().is_some_and(|oldest| *oldest <= segment) {
            sleep(POLL).await;
        }
        heartbeat.map_err(failed("log a heartbeat"))?;
        self.show(|status| status.archived_until = status.archived_until.max(began));
        Ok(())
    }

    async fn keep_backing_up(&self, stanza: &str) -> Infallible {
        loop {
            let result = self.back_up_if_due(stanza).await;
            self.report(&result, "could not take a backup", |status| &mut status.backup_error);
            let is_first = result.is_ok() && self.member.archive.lock().last_backup == 0;
            sleep(if is_first { POLL } else { self.settings.flush_every.unsigned_abs() }).await;
        }
    }

    async fn back_up_if_due(&self, stanza: &str) -> Result<()> {
        // A member that is behind needs its disk to catch up.
        if self.member.state() != State::Online {
            return Ok(());
        }
        let backups = self.info(Some(stanza)).await?.pop().map_or(Vec::new(), |it| it.backups);
        let last = backups.last().map(|backup| backup.timestamp.stop);
        let last_full = backups.iter().rfind(|it| it.kind == "full").map(|it| it.timestamp.stop);
        self.show(|status| status.last_backup = last.unwrap_or(0));
        let is_due = |last: Option<i64>, every: jiff::SignedDuration| {
            last.is_none_or(|last| Timestamp::now().as_second() - last >= every.as_secs())
        };
        let kind = match () {
            () if is_due(last_full, self.settings.full_backup_every) => "full",
            () if is_due(last, self.settings.incremental_backup_every) => "incr",
            () => return Ok(()),
        };
        tracing::info!(%stanza, %kind, "taking a backup");
        let mut backup = self.on_database("backup", stanza)?;
        // Its own check wants to see itself in `archive_command`. The flush below stands in for it.
        backup.args(["--start-fast", "--no-archive-check", "--no-expire-auto"]);
        let database = self.member.dir.path(PG);
        backup.arg(format!("--type={kind}"));
        backup.arg(in_background(move || control_annotation(&database)).await?);
        backup.arg(settings_annotation(&carried::lines_of(&self.member.config)));
        outcome(&run(backup).await?)?;
        let ended = Timestamp::now().as_second();
        while self.flush().await.is_err() {
            sleep(RETRY_AFTER).await;
        }
        self.show(|status| status.last_backup = ended);
        tracing::info!(%stanza, %kind, "the backup is complete");
        self.expire(stanza).await
    }

    /// Deletes what no restore within the retention needs, this member's earlier stanzas included.
    async fn expire(&self, stanza: &str) -> Result<()> {
        let days = self.settings.retention_days;
        let mut expire = self.command("expire", Some(stanza))?;
        expire
            .args(["--repo1-retention-full-type=time", &format!("--repo1-retention-full={days}")]);
        outcome(&run(expire).await?)?;

        let mut own = self.info(None).await?;
        own.retain(|it| it.name.starts_with(&self.stanza_prefix()) && *it.name <= *stanza);
        own.retain(|it| it.require_readable().is_ok());
        own.sort_by(|a, b| a.name.cmp(&b.name));
        let horizon = Timestamp::now().as_second() - i64::from(days) * DAY_SECONDS;
        for old in superseded(&own, horizon).filter(|it| it.name != stanza) {
            outcome(&answer(self.command("stop", Some(&old.name))?).await?)?;
            let mut delete = self.command("stanza-delete", Some(&old.name))?;
            delete.arg("--force").arg(option("pg1-path", &self.member.dir.shared_path(PG)));
            outcome(&run(delete).await?)?;
            tracing::info!(stanza = %old.name, "deleted a stanza that is no longer needed");
        }
        Ok(())
    }

    fn stanza_prefix(&self) -> String {
        format!("{}-{}-", self.member.config.group, self.member.config.id)
    }

    /// The stanza in [`STANZA_FILE`], unless the file came from another member's disk.
    async fn stored_stanza(&self) -> Result<Option<String>> {
        let file = self.member.dir.path(PG).join(STANZA_FILE);
        let read = move || match std::fs::read_to_string(&file) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
            text => text.on("read", &file).map(Some),
        };
        Ok(in_background(read).await?.filter(|name| name.starts_with(&self.stanza_prefix())))
    }

    async fn store_stanza(&self, stanza: Option<&str>) -> Result<()> {
        let (database, name) = (self.member.dir.path(PG), stanza.map(str::to_owned));
        in_background(move || match name {
            Some(name) => files::replace(&database.join(STANZA_FILE), name.as_bytes()),
            None => {
                files::remove(&database.join(STANZA_FILE)).and_then(|()| files::sync(&database))
            }
        })
        .await?;
        self.show(|status| {
            *status = ArchiveStatus { wal_error: status.wal_error.take(), ..Default::default() }
        });
        Ok(())
    }

    async fn info(&self, stanza: Option<&str>) -> Result<Vec<StanzaInfo>> {
        StanzaInfo::parse(&outcome(&answer(self.command("info", stanza)?).await?)?)
    }

    async fn query(&self, sql: &str) -> Result<tokio_postgres::Row> {
        let client = self.member.postgres.connect().await?;
        client.query_one(sql, &[]).await.map_err(failed("ask PostgreSQL about its WAL"))
    }

    fn command(&self, verb: &str, stanza: Option<&str>) -> Result<Command> {
        let pgbackrest = PgBackRest::find(&self.settings.pgbackrest_config)?;
        Ok(pgbackrest.beside(&self.member.postgres, verb, stanza))
    }

    /// A command that connects to PostgreSQL.
    fn on_database(&self, verb: &str, stanza: &str) -> Result<Command> {
        let Member { config, dir, postgres, .. } = &**self.member;
        let mut command = self.command(verb, Some(stanza))?;
        command.env("PGOPTIONS", SYSTEM_OPTIONS).arg(option("pg1-path", &dir.shared_path(PG)));
        command.arg(option("pg1-socket-path", &postgres.socket_dir()));
        command.arg(format!("--pg1-port={PORT}")).arg(format!("--pg1-user={SYSTEM_ROLE}"));
        command.arg(format!("--pg1-database={}", config.database));
        Ok(command)
    }

    fn show(&self, change: impl FnOnce(&mut ArchiveStatus)) {
        change(&mut self.member.archive.lock());
    }

    fn report_wal<T>(&self, result: &Result<T>) {
        self.report(result, "could not archive WAL", |status| &mut status.wal_error);
    }

    /// Puts a failure in the status or clears it, and logs the first of a series.
    fn report<T>(
        &self,
        result: &Result<T>,
        what: &str,
        field: fn(&mut ArchiveStatus) -> &mut Option<String>,
    ) {
        let error = result.as_ref().err().map(Error::to_string);
        let before = std::mem::replace(field(&mut self.member.archive.lock()), error.clone());
        if let (None, Some(error)) = (before, error) {
            tracing::warn!(%error, "{what}");
        }
    }
}

/// Those of one member's stanzas, oldest first, that have no backup, or that a later one has replaced
/// since before `horizon`.
fn superseded(stanzas: &[StanzaInfo], horizon: i64) -> impl Iterator<Item = &StanzaInfo> {
    let reaches_back =
        |it: &StanzaInfo| it.backups.first().is_some_and(|it| it.timestamp.stop < horizon);
    let oldest_needed = stanzas.iter().rposition(reaches_back).unwrap_or(0);
    let numbered = stanzas.iter().enumerate();
    numbered.filter(move |(at, it)| *at < oldest_needed || it.backups.is_empty()).map(|(_, it)| it)
}

/// Runs a command to its end. Dropping the future kills it.
async fn run(mut command: Command) -> Result<Output> {
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let child = tokio::process::Command::from(command).kill_on_drop(true).spawn();
    child.doing("run pgbackrest")?.wait_with_output().await.doing("run pgbackrest")
}

/// Runs a command that should not take long.
async fn answer(command: Command) -> Result<Output> {
    let silent = |_| Error::Failed(format!("pgbackrest did not end in {ANSWER_WAIT_MAX:?}"));
    timeout(ANSWER_WAIT_MAX, run(command)).await.map_err(silent)?
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_stanza_is_kept_until_a_later_one_covers_the_whole_retention() {
        let stanza = |(name, backup): (&str, Option<i64>)| {
            let text = json!({"stop": ""});
            let backup = backup.map(|stop| {
                json!({"label": "", "type": "full", "archive": text, "lsn": text, "timestamp": {"stop": stop}})
            });
            json!({"name": name, "backup": Vec::from_iter(backup), "archive": [],
                   "db": [{"version": "15"}], "status": {"code": 0, "message": ""}})
        };
        let all = [("a", Some(10)), ("b", Some(20)), ("c", None), ("d", Some(40))].map(stanza);
        let all = StanzaInfo::parse(&json!(all).to_string()).unwrap();
        let deleted = |horizon| superseded(&all, horizon).map(|it| &*it.name).collect::<String>();
        assert_eq!([5, 15, 25, 45].map(deleted), ["c", "c", "ac", "abc"]);
    }
}
