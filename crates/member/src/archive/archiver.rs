//! Archives this member's WAL and takes its backups, for as long as its PostgreSQL runs.
//!
//! Nothing here can stop the member. A failure is shown in the status, and tried again.

use std::convert::Infallible;
use std::os::fd::AsRawFd;
use std::process::{Command, Output};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use interlock_link::SYSTEM_ROLE;
use jiff::Timestamp;
use tokio::time::{sleep, timeout};

use super::ArchiveStatus;
use super::histories::History;
use super::outbox::{Outbox, Parcel, Round};
use super::pgbackrest::{
    BackupInfo, PgBackRest, StanzaInfo, control_annotation, history_annotation, option, outcome,
    settings_annotation,
};
use super::queue::{Segments, WalQueue};
use crate::State;
use crate::config::{ArchiveConfig, Size};
use crate::error::{Context, Error, Result, failed};
use crate::member::Member;
use crate::postgres::{PORT, SYSTEM_OPTIONS, carried, children, wal_reader};
use crate::storage::data_dir::{PG, RUN};
use crate::storage::files::{self, in_background};

/// Names the stanza that holds this database's WAL so far. Its prefix keeps it out of backups and state
/// transfers, so a database that came by one of those begins a stanza of its own.
const STANZA_FILE: &str = "pgsql_tmp_interlock_stanza";

/// Holds the [place](PgBackRest::place) of the repository in which that stanza was last seen.
const PLACE_FILE: &str = "pgsql_tmp_interlock_repository";

/// pgBackRest's exit code if the repository has a segment of the same name and other contents.
const EXIT_DUPLICATE: i32 = 45;

const POLL: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_secs(2);

/// A command about one file or one stanza's description that takes longer is taken to hang.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(120);

/// How long a repository that is slow may hold up a stop, and how long a group without a quorum may.
const STOP_WAIT_MAX: Duration = Duration::from_secs(15);
const LAST_HEARTBEAT_WAIT_MAX: Duration = Duration::from_secs(2);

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
    let Some(archiver) = Archiver::of(member) else { return std::future::pending().await };
    loop {
        tokio::select! {
            () = archiver.bound_queue() => {}
            () = archiver.fill_stanza() => {}
        }
    }
}

/// Archives the last commits of a member that is about to stop, since it may be the last to have them.
pub async fn archive_the_rest(member: &Arc<Member>) {
    let Some(archiver) = Archiver::of(member) else { return };
    let slow = |_| Err(Error::Failed(format!("it took over {STOP_WAIT_MAX:?}")));
    if let Err(error) = timeout(STOP_WAIT_MAX, archiver.finish()).await.unwrap_or_else(slow) {
        tracing::warn!(%error, "the last commits are not archived until the next start");
    }
}

struct Archiver<'a> {
    member: &'a Arc<Member>,
    settings: &'a ArchiveConfig,
    queue: WalQueue,
}

impl<'a> Archiver<'a> {
    fn of(member: &'a Arc<Member>) -> Option<Self> {
        let queue = WalQueue(member.dir.shared_path(PG).join("pg_wal"));
        Some(Self { member, settings: member.config.archive.as_ref()?, queue })
    }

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
            Ok((sizes.map(|file| file.len()).sum(), member.dir.free_database_bytes()))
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
        let hole = tokio::select! {
            hole = self.keep_pushing(&stanza) => hole,
            never = self.keep_flushing() => match never {},
            never = self.follow_histories(&stanza) => match never {},
        };
        let Some(hole) = hole else { return };
        tracing::error!(%stanza, "{hole}; a new stanza with a full backup will follow");
        // The next stanza must not begin with the same hole.
        let given_up = async {
            self.store_stanza(None).await?;
            self.queue.release(self.queue.ready().await?).await
        };
        self.report_wal(&given_up.await.and(Err::<(), _>(Error::Failed(hole))));
    }

    /// Closes the current segment, and pushes all that waits.
    async fn finish(&self) -> Result<()> {
        let Some(stanza) = self.stored_stanza().await? else { return Ok(()) };
        if let Ok(replicator) = self.member.replicator() {
            let _ = timeout(LAST_HEARTBEAT_WAIT_MAX, replicator.heartbeat()).await;
        }
        if !self.continues(&stanza).await? {
            return Err(Error::Failed("the stanza cannot be continued".into()));
        }
        let (segment, mut outbox) = (self.close_segment().await?, Outbox::default());
        while self.is_waiting(&segment).await? {
            if let Pushed::Hole(hole) = self.push_some(&stanza, &mut outbox).await? {
                return Err(Error::Failed(hole));
            }
        }
        Ok(())
    }

    /// The stanza that this database's WAL continues, or else a new one.
    async fn open_stanza(&self) -> Result<String> {
        if let Some(stanza) = self.stored_stanza().await?
            && self.continues(&stanza).await?
        {
            return self.note_place().await.map(|()| stanza);
        }
        let stanza = format!("{}{}", self.stanza_prefix(), Timestamp::now().as_millisecond());
        outcome(&answer(self.on_database("stanza-create", &stanza)?).await?)?;
        self.store_stanza(Some(&stanza)).await?;
        self.note_place().await?;
        tracing::info!(%stanza, "archiving into a new stanza");
        Ok(stanza)
    }

    async fn note_place(&self) -> Result<()> {
        let pgbackrest = PgBackRest::find(&self.settings.pgbackrest_config)?;
        let file = self.member.dir.path(PG).join(PLACE_FILE);
        in_background(move || files::replace(&file, pgbackrest.place()?.as_bytes())).await
    }

    /// Fails if the repository seems to be away, as an empty mount point does: it has no stanza of this
    /// group, though its settings are as they were. The WAL then waits, and goes to no other place.
    async fn require_repository(&self, stanza: &str) -> Result<()> {
        let (database, group) = (self.member.dir.path(PG), &self.member.config.group);
        let pgbackrest = PgBackRest::find(&self.settings.pgbackrest_config)?;
        let noted = std::fs::read_to_string(database.join(PLACE_FILE)).ok();
        let place = in_background(move || pgbackrest.place()).await?;
        if noted.is_some_and(|it| it != place)
            || self.stored_stanza().await?.is_none()
            || self.info(None).await?.iter().any(|it| it.name.starts_with(group))
        {
            return Ok(());
        }
        Err(Error::Failed(format!(
            "the repository lacks the stanza {stanza}, so it may not be mounted; if it has been emptied, \
             delete \"{}\" to begin a new one",
            database.join(STANZA_FILE).display()
        )))
    }

    /// Whether the stanza's WAL is the beginning of this database's. It is not if the disk or the
    /// repository was put back to an earlier state.
    async fn continues(&self, stanza: &str) -> Result<bool> {
        let Some(info) = self.info(Some(stanza)).await?.pop() else {
            return self.require_repository(stanza).await.map(|()| false);
        };
        // Only its WAL shows that a backup is of this database, and not of a future that was undone.
        let lacks_wal = |backup: &&BackupInfo| Some(&*backup.archive.stop) > info.last_segment();
        for backup in info.backups.iter().filter(lacks_wal) {
            let (database, end) = (self.member.dir.path(PG), backup.end().unwrap_or(0));
            let look = move || wal_reader::has_backup_end(&database, end).on("read", &database);
            if !in_background(look).await? {
                return Ok(false);
            }
        }
        let Some(last) = info.last_segment() else { return Ok(true) };
        let sql = "SELECT pg_walfile_name(pg_current_wal_insert_lsn()), bytes_per_wal_segment \
                   FROM pg_control_init()";
        let row = self.query(sql).await?;
        let current: &str = row.get(0);
        let Some((segments, number)) = Segments::parse(last, row.get::<_, i32>(1) as u64) else {
            return Ok(false);
        };
        let next = segments.name(number + 1);
        if last >= current || *next < *current && self.queue.has_released(&next) {
            return Ok(false);
        }
        let parcels = match self.pack(&mut Outbox::default(), vec![last.to_owned()]).await? {
            Round::Push(parcels) => parcels,
            Round::Hole(_) => return Ok(false),
        };
        // pgBackRest compares a segment that it has already.
        match self.push(stanza, &parcels[0]).await? {
            Some(output) if output.status.code() == Some(EXIT_DUPLICATE) => Ok(false),
            output => output.as_ref().map(outcome).transpose().map(|_| true),
        }
    }

    /// Pushes the files that wait. Returns if the stanza can no longer be continued, with the damage to
    /// the WAL if that is why.
    async fn keep_pushing(&self, stanza: &str) -> Option<String> {
        let mut outbox = Outbox::default();
        loop {
            match self.push_some(stanza, &mut outbox).await {
                Ok(Pushed::Nothing) => sleep(POLL).await,
                Ok(Pushed::Hole(hole)) => return Some(hole),
                pushed @ Ok(Pushed::Files) => self.report_wal(&pushed),
                failure @ Err(_) => {
                    self.report_wal(&failure);
                    outbox = Outbox::default();
                    sleep(RETRY_AFTER).await;
                    if self.continues(stanza).await.is_ok_and(|continues| !continues) {
                        return None;
                    }
                }
            }
        }
    }

    /// Pushes the oldest few files. None is released unless all have arrived, so the repository can lack
    /// only some of the last few.
    async fn push_some(&self, stanza: &str, outbox: &mut Outbox) -> Result<Pushed> {
        let parcels = match self.pack(outbox, self.queue.ready().await?).await? {
            Round::Push(parcels) if parcels.is_empty() => return Ok(Pushed::Nothing),
            Round::Push(parcels) => parcels,
            Round::Hole(hole) => return Ok(Pushed::Hole(hole)),
        };
        for pushed in join_all(parcels.iter().map(|parcel| self.push(stanza, parcel))).await {
            pushed?.as_ref().map(outcome).transpose()?;
        }
        self.queue.release(outbox.delivered(parcels)).await.map(|()| Pushed::Files)
    }

    async fn pack(&self, outbox: &mut Outbox, names: Vec<String>) -> Result<Round> {
        let (mut moved, queue) = (std::mem::take(outbox), self.queue.clone());
        let round;
        (round, *outbox) = in_background(move || Ok((moved.pack(&queue, &names)?, moved))).await?;
        Ok(round)
    }

    /// Pushes one file, unless it is gone. pgBackRest takes its name from a link to the copy.
    async fn push(&self, stanza: &str, Parcel { name, copy }: &Parcel) -> Result<Option<Output>> {
        let Some(descriptor) = copy.as_ref().map(AsRawFd::as_raw_fd) else { return Ok(None) };
        let link = self.member.dir.shared_path(RUN).join(name);
        let mut command = self.command("archive-push", Some(stanza))?;
        children::bequeath(command.arg(&link), descriptor);
        files::remove(&link)?;
        std::os::unix::fs::symlink(format!("/proc/self/fd/{descriptor}"), &link)
            .on("create", &link)?;
        let output = answer(command).await;
        files::remove(&link).and(output).map(Some)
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
        let segment = self.close_segment().await?;
        while self.is_waiting(&segment).await? {
            sleep(POLL).await;
        }
        heartbeat.map_err(failed("log a heartbeat"))?;
        self.show(|status| status.archived_until = status.archived_until.max(began));
        Ok(())
    }

    async fn close_segment(&self) -> Result<String> {
        Ok(self.query("SELECT pg_walfile_name(pg_switch_wal())").await?.get(0))
    }

    /// Whether this segment or an earlier one has yet to be released.
    async fn is_waiting(&self, segment: &str) -> Result<bool> {
        Ok(self.queue.ready().await?.first().is_some_and(|oldest| **oldest <= *segment))
    }

    /// Takes backups, and has the stanza name the history that this member is on.
    async fn follow_histories(&self, stanza: &str) -> Infallible {
        let timeline = || self.member.replicator().ok().map(|it| it.timeline());
        loop {
            let Some(history) = self.confirm_history().await else {
                sleep(POLL).await;
                continue;
            };
            let change = async {
                while timeline() == Some(history.timeline) {
                    sleep(POLL).await;
                }
            };
            // A backup that is under way would name the old one, and holds a lock that `annotate` needs.
            tokio::select! {
                () = change => {}
                never = self.keep_backing_up(stanza, &history) => match never {},
            }
        }
    }

    /// Only a commit that is applied here shows that the log's history is this database's too.
    async fn confirm_history(&self) -> Option<History> {
        let replicator = self.member.replicator().ok()?;
        replicator.heartbeat().await.ok()?;
        let ancestors = replicator.former_timelines().into_iter().collect();
        let timeline = replicator.timeline();
        Some(History { timeline, term: self.member.peer().ok()?.status().borrow().term, ancestors })
    }

    async fn keep_backing_up(&self, stanza: &str, history: &History) -> Infallible {
        loop {
            let result = self.back_up_if_due(stanza, history).await;
            self.report(&result, "could not take a backup", |status| &mut status.backup_error);
            let is_first = result.is_ok() && self.member.archive.lock().last_backup == 0;
            sleep(if is_first { POLL } else { self.settings.flush_every.unsigned_abs() }).await;
        }
    }

    async fn back_up_if_due(&self, stanza: &str, history: &History) -> Result<()> {
        let info = self.info(Some(stanza)).await?.pop();
        let noted = info.as_ref().and_then(StanzaInfo::history);
        let is_noted = noted.as_ref().is_some_and(|it| it.timeline == history.timeline);
        let history = &history.clone().after(noted);
        let backups = info.map_or(Vec::new(), |it| it.backups);
        if let Some(newest) = backups.last().filter(|_| !is_noted) {
            let mut annotate = self.command("annotate", Some(stanza))?;
            annotate.arg(format!("--set={}", newest.label)).arg(history_annotation(history));
            outcome(&answer(annotate).await?)?;
        }
        // A member that is behind needs its disk to catch up.
        if self.member.state() != State::Online {
            return Ok(());
        }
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
        backup.arg(format!("--type={kind}")).arg(history_annotation(history));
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

/// What came of one round of pushes.
enum Pushed {
    Nothing,
    Files,
    Hole(String),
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
async fn run(command: Command) -> Result<Output> {
    children::output_of_group("pgbackrest", command).await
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
