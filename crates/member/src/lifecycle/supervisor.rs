//! Keeps a member's parts running, and mends what can be mended.
//!
//! Each attempt opens the log if it is closed, fetches the database if the local one will not do,
//! starts PostgreSQL and a replicator, and serves until something fails. The failure says what the
//! next attempt must do differently. The log stays open meanwhile, so the member goes on voting.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use interlock_link::LOST_WRITE_FILE;
use interlock_peer::Peer;
use interlock_peer::transfer::{Files, Need};
use interlock_replicator::{Failure, Replicator};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::crash_loop::{CrashLoop, STEADY_AFTER};
use super::wiring;
use crate::error::{Error, Result, failed, is_out_of_space, may_pass};
use crate::group::peer_rpc;
use crate::member::Member;
use crate::postgres::orphans::OldFiles;
use crate::postgres::{Cause, Hangs, Server, gaps, kept_wal, temporary_files, wal, watch_for_hang};
use crate::storage::bad_blocks;
use crate::storage::data_dir::PG;
use crate::storage::files::{self, in_background};
use crate::{State, stop_hazard, transfer};

/// The pause after a failure doubles from the first of these to the second.
const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(10);

/// A leader that cannot find a successor in this time leaves anyway.
const HAND_OVER_WAIT_MAX: Duration = Duration::from_secs(3);

/// A PostgreSQL that hangs must not hold up a shutdown.
const LAST_QUESTION_WAIT_MAX: Duration = Duration::from_secs(2);

/// How long a full log may take to make room by shedding a job.
const SHEDDING_WAIT_MAX: Duration = Duration::from_secs(60);

const STARTING: &str = "waiting for PostgreSQL";
const WRITE_LOST: &str = "the disk has failed to store what PostgreSQL wrote";
const SILENT: &str = "PostgreSQL is not answering";

/// How an attempt ended.
enum Trouble {
    /// Starting PostgreSQL and the replicator again may be enough.
    Passing(String),
    /// The same, and whatever was being applied is not to blame.
    Hang(String),
    /// The same, unless it keeps coming back. Then the database is to blame.
    Doubtful(String),
    /// Only another member's database helps.
    Database(String),
    /// The log must be closed and opened again.
    Log(String),
    /// Only the operator can help.
    Fatal(Error),
}

pub struct Supervisor {
    member: Arc<Member>,
    server: Option<Server>,
    /// What runs for as long as the log is open.
    errands: JoinSet<()>,
    /// What was found when the log was opened, until the first attempt has used it.
    files: Option<Files>,
    /// The last failure that blamed the database.
    database_failure: String,
    crash_loop: CrashLoop,
    hangs: Hangs,
    /// Until a part has started once, its failure is taken for a mistake in the settings, unless
    /// the disk is full or failing.
    files_are_prepared: bool,
    log_has_opened: bool,
    postgres_has_started: bool,
}

impl Supervisor {
    pub fn new(member: Arc<Member>) -> Self {
        Self {
            hangs: Hangs::new(member.config.replication.hang_max_ms),
            member,
            server: None,
            errands: JoinSet::new(),
            files: None,
            database_failure: String::new(),
            crash_loop: CrashLoop::default(),
            files_are_prepared: false,
            log_has_opened: false,
            postgres_has_started: false,
        }
    }

    /// May be cancelled at any point, to be followed by [`Self::shut_down`].
    pub async fn keep_running(&mut self) -> Error {
        let mut pause = PAUSE_MIN;
        loop {
            let began = Instant::now();
            let Err(trouble) = self.attempt().await;
            self.member.gateway.detach();
            if began.elapsed() > STEADY_AFTER {
                pause = PAUSE_MIN;
            }
            let is_hang = matches!(trouble, Trouble::Hang(_));
            let (mut reason, reopen_log) = match self.judge(trouble, began.elapsed()) {
                Trouble::Fatal(error) => return error,
                Trouble::Passing(reason) | Trouble::Hang(reason) | Trouble::Doubtful(reason) => {
                    (reason, false)
                }
                Trouble::Log(reason) => (reason, true),
                Trouble::Database(reason) => {
                    self.member.recipient.lock().database_failed();
                    (self.database_failure, self.crash_loop) =
                        (reason.clone(), CrashLoop::default());
                    (reason, false)
                }
            };
            if let Some(replicator) = self.member.replace_replicator(None) {
                replicator.stop().await;
            }
            // The replicator often notices a crash first, but only PostgreSQL knows its cause.
            if let Some(server) = self.take_server()
                && let Some(cause) = server.quit().await
                && !reason.contains(&cause.message)
            {
                reason = format!("PostgreSQL crashed: {}", cause.message);
            }
            // Every member may run out of room at the same commit, which is no reason to void it.
            let may_be_commit =
                !reopen_log && !is_hang && !is_out_of_space(&reason) && !self.member.dir.is_full();
            self.member.crashes.lock().settle(may_be_commit);
            self.member.count_failure();
            self.member.enter(State::Stopped, &reason);
            if reopen_log {
                self.close_log().await;
            }
            if self.member.dir.has_database()
                && let Err(error) = temporary_files::empty(&self.member.dir).await
            {
                tracing::warn!("PostgreSQL's temporary files may stay: {error}");
            }
            if let Err(error) = transfer::discard_wal(&self.member).await {
                tracing::warn!("the WAL of an unfinished transfer may stay: {error}");
            }
            sleep(pause).await;
            pause = (pause * 2).min(PAUSE_MAX);
            let waiting = Instant::now();
            while self.lacks_room(waiting.elapsed()) {
                self.member.enter(State::Stopped, &format!("the disk is full ({reason})"));
                sleep(Duration::from_millis(500)).await;
            }
        }
    }

    /// A log that is open would only grow during a wait. It is trimmed once the database gets on, or
    /// by a transfer. One that is closed is tried now and then, since it may be what fills the disk.
    fn lacks_room(&self, waited: Duration) -> bool {
        let dir = &self.member.dir;
        let has_failed = self.member.recipient.lock().need(false) == Some(Need::Failed);
        match self.member.peer().map(|peer| (peer.status().borrow().clone(), peer.room())) {
            Ok((log, room)) if log.failure.is_none() => {
                let transfer_helps = log.has_overflowed || has_failed && room.is_log_to_blame;
                !dir.has_room_for_database() && !transfer_helps
            }
            _ => dir.is_full() && waited < PAUSE_MAX,
        }
    }

    /// Blames the database for a doubtful trouble that keeps coming back.
    fn judge(&mut self, trouble: Trouble, lasted: Duration) -> Trouble {
        let applied = self.member.status().applied;
        self.crash_loop.ended(lasted, applied);
        match trouble {
            Trouble::Doubtful(reason)
                if !self.member.dir.is_full() && self.crash_loop.failed(applied) =>
            {
                Trouble::Database(reason)
            }
            trouble => trouble,
        }
    }

    async fn attempt(&mut self) -> Result<Infallible, Trouble> {
        self.prepare_files()?;
        let peer = self.open_log().await?;
        let mut group = peer.status();
        tokio::select! {
            biased;
            group = group.wait_for(|group| group.failure.is_some()) => {
                let failure = group.ok().and_then(|group| group.failure.clone());
                Err(Trouble::Log(failure.unwrap_or_else(|| "the log closed".into())))
            }
            ended = self.run_database(&peer) => ended,
        }
    }

    async fn run_database(&mut self, peer: &Peer) -> Result<Infallible, Trouble> {
        self.secure_database(peer).await.map_err(|error| Trouble::Passing(error.to_string()))?;
        let member = self.member.clone();
        tokio::select! {
            reason = await_need_of_state(&member, peer) => Err(Trouble::Passing(reason.into())),
            ended = self.serve(peer) => ended,
        }
    }

    /// Lays out the data directory, and writes PostgreSQL's settings and the extension into it.
    fn prepare_files(&mut self) -> Result<(), Trouble> {
        if !self.files_are_prepared {
            let Member { config, dir, postgres, .. } = &*self.member;
            let prepared = dir.prepare().and_then(|()| postgres.configure(config));
            prepared.map_err(|error| match may_pass(&error.to_string()) {
                true => Trouble::Passing(error.to_string()),
                false => Trouble::Fatal(error),
            })?;
            self.files_are_prepared = true;
        }
        Ok(())
    }

    /// Whether a disk that is full or failing may be to blame for a failure.
    fn may_be_the_disk(&self, reason: &str) -> bool {
        may_pass(reason) || self.member.dir.is_full()
    }

    async fn open_log(&mut self) -> Result<Peer, Trouble> {
        if let Ok(peer) = self.member.peer() {
            return Ok(peer);
        }
        let member = self.member.clone();
        // The files must be at rest before they are examined.
        let cleared = Server::clear_leftovers(&member.dir).await;
        cleared.map_err(|error| Trouble::Passing(error.to_string()))?;
        let start = move || {
            // Its volume may have been emptied or replaced while the member ran.
            member.dir.link_log()?;
            let files = transfer::examine(&member)?;
            let peer = Peer::start(wiring::peer(&member, files)?);
            Ok((peer.map_err(failed("join the group"))?, files))
        };
        let (peer, files) = match in_background(start).await {
            Ok(started) => started,
            Err(error) if self.log_has_opened || self.may_be_the_disk(&error.to_string()) => {
                return Err(Trouble::Log(error.to_string()));
            }
            Err(error) => return Err(Trouble::Fatal(error)),
        };
        // Now, since a log that has filled its volume would keep the next checkpoint from coming.
        // Without a database, the checkpoint may be a donor's.
        if files.has_database
            && let Some(index) = files.own_checkpoint().filter(|&it| it <= peer.log_figures().last)
        {
            peer.release(index);
        }
        (self.log_has_opened, self.files) = (true, Some(files));
        self.member.replace_peer(Some(peer.clone()));
        self.errands.spawn(peer_rpc::receive_visits(self.member.clone(), peer.clone()));
        Ok(peer)
    }

    async fn close_log(&mut self) {
        self.member.postgres.lives.forget();
        self.errands.shutdown().await;
        if let Some(peer) = self.member.replace_peer(None) {
            let _ = tokio::task::spawn_blocking(move || peer.shutdown()).await;
        }
    }

    /// Returns once `pg` holds a database that the log can be applied to.
    async fn secure_database(&mut self, peer: &Peer) -> Result<()> {
        let member = self.member.clone();
        Server::clear_leftovers(&member.dir).await?;
        let examined = member.clone();
        let files = match self.files.take() {
            Some(files) => files,
            None => in_background(move || transfer::examine(&examined)).await?,
        };
        let lost_write = member.dir.path(PG).join(LOST_WRITE_FILE);
        if lost_write.exists() {
            member.recipient.lock().database_failed();
            self.database_failure = WRITE_LOST.into();
        }
        transfer::secure_database(&member, peer, files, &self.database_failure).await?;
        in_background(move || {
            files::remove(&lost_write)?;
            member.dir.make_private(PG)?;
            crate::archive::forget_unless_archiving(&member)?;
            member.dir.accept_database()?;
            if gaps::allowed_bytes(&member.config).is_some() {
                return Ok(());
            }
            let search = || gaps::search_and_close(&member.dir.path(PG));
            let damage = match bad_blocks::try_reading(&member.dir, search)? {
                Ok(None) => return Ok(()),
                Ok(Some(path)) => format!("{path:?} depends on WAL that is lost"),
                Err(bad_block) => bad_block.to_string(),
            };
            member.dir.distrust_database()?;
            Err(Error::Failed(damage))
        })
        .await
    }

    async fn serve(&mut self, peer: &Peer) -> Result<Infallible, Trouble> {
        let member = self.member.clone();
        self.start_postgres().await?;
        let server = self.server.as_mut().expect("PostgreSQL has started");
        let (put_back, emptied) = (server.keeper.file_put_back(), server.keeper.emptied.clone());
        let unsound = async {
            let rate = member.config.replication.transfer_rate.0;
            tokio::select! {
                path = put_back => format!("{path:?} was put back while PostgreSQL ran"),
                path = emptied.by_a_tool(&member.postgres) => format!("{path:?} was put back while PostgreSQL ran"),
                path = gaps::search(&member.postgres, rate) => format!("{path:?} depends on WAL that is lost"),
            }
        };
        let replicating = async {
            crate::postgres::locales::check(&member).await?;
            crate::migrations::report_keys_to_mend(&member.postgres).await;
            let config = wiring::replicator(&member);
            let replicator =
                match Replicator::start(config, peer.clone(), wiring::hooks(&member)).await {
                    Ok(replicator) => replicator,
                    Err(failure) => return Ok(failure),
                };
            member.set_founding(replicator.format() < member.dir.format()?);
            member.replace_replicator(Some(replicator.clone()));
            let other_databases = crate::migrations::maintenance::for_gateway(&member.postgres);
            member.gateway.attach(replicator.clone(), other_databases);
            member.serve();
            tokio::select! {
                failure = replicator.failed() => Ok::<_, Error>(failure),
                never = crate::group::upgrade::finish_founding(&member) => match never {},
                never = crate::cron::keep_scheduling(&member) => match never {},
                never = crate::lock_waits::keep_logging(&member) => match never {},
                never = crate::group::slots::tend(&member) => match never {},
            }
        };
        let silent = |silent| {
            member.replicator().iter().for_each(|it| it.set_unresponsive(silent));
            match silent {
                true => member.enter(State::Stopped, SILENT),
                false => member.serve(),
            }
        };
        let (stopping, write_lost) = (server.stopping(), server.keeper.write_lost());
        Err(tokio::select! {
            cause = server.ended() => postgres_trouble("PostgreSQL crashed", cause),
            () = stopping => Trouble::Hang("another program told PostgreSQL to shut down".into()),
            () = write_lost => Trouble::Hang(WRITE_LOST.into()),
            hang = watch_for_hang(&member.postgres, silent) => Trouble::Passing(hang),
            hang = self.hangs.watch(&member) => Trouble::Hang(hang),
            never = wal::note_flushes(&member.postgres) => match never {},
            never = kept_wal::bound(&member.postgres) => match never {},
            never = crate::group::upgrade::follow(&member) => match never {},
            never = crate::archive::keep_archiving(&member) => match never {},
            reason = unsound => {
                // If this fails, the last inventory or the next search still shows it.
                let dir = member.dir.clone();
                member.gateway.detach();
                let _ = in_background(move || dir.distrust_database()).await;
                Trouble::Passing(reason)
            }
            failure = replicating => match failure {
                Ok(failure @ Failure::Forked(_)) => {
                    member.recipient.lock().database_forked();
                    Trouble::Database(failure.to_string())
                }
                Ok(failure @ Failure::Outrun) => {
                    member.recipient.lock().database_outrun();
                    Trouble::Database(failure.to_string())
                }
                Ok(failure) => replicator_trouble(&failure),
                Err(error) => check_trouble(error),
            },
        })
    }

    async fn start_postgres(&mut self) -> Result<(), Trouble> {
        let member = &self.member;
        member.enter(State::Starting, STARTING);
        let postgres = member.postgres.clone();
        let release = in_background(move || postgres.claim_for_release()).await;
        let release = release.map_err(|error| Trouble::Passing(error.to_string()))?;
        member.releases.lock().running = Some(release);
        let old_files = OldFiles::list(&member.postgres).await;
        let server = Server::spawn(&member.postgres).await;
        let server = server.map_err(|error| self.undiagnosed(error.to_string()))?;
        let server = self.server.insert(server);
        member.set_postgres_pid(Some(server.pid()));
        if let Err(cause) = server.ready().await {
            let blameless = cause.killed || cause.out_of_space;
            let blames_settings = cause.bad_setting && !self.postgres_has_started;
            return Err(match postgres_trouble("could not start PostgreSQL", cause) {
                Trouble::Passing(reason) if blames_settings => {
                    Trouble::Fatal(Error::Settings(reason))
                }
                Trouble::Passing(reason) if !blameless => self.undiagnosed(reason),
                trouble => trouble,
            });
        }
        self.postgres_has_started = true;
        let silent = |silent| match silent {
            true => member.enter(State::Stopped, SILENT),
            false => member.enter(State::Starting, STARTING),
        };
        let checks = async {
            check_recovery(member, old_files).await?;
            member.postgres.check_versioned_types(release).await
        };
        tokio::select! {
            checked = checks => checked.map_err(check_trouble),
            hang = watch_for_hang(&member.postgres, silent) => Err(Trouble::Hang(hang)),
        }?;
        self.server.as_ref().expect("PostgreSQL has started").keeper.follow_pages();
        Ok(())
    }

    /// What to make of it when PostgreSQL does not start, and its files are not to blame.
    fn undiagnosed(&self, reason: String) -> Trouble {
        match self.postgres_has_started || self.may_be_the_disk(&reason) {
            true => Trouble::Passing(reason),
            false => Trouble::Fatal(Error::Refused(reason)),
        }
    }

    fn take_server(&mut self) -> Option<Server> {
        self.member.set_postgres_pid(None);
        self.server.take()
    }

    /// Leaves without costing a transaction here, or a pause anywhere else.
    pub async fn shut_down(mut self) {
        let member = self.member.clone();
        if member.replicator().is_ok() {
            member.enter(State::Draining, "asked to shut down");
            tokio::join!(hand_over(&member), member.gateway.drain(), warn_if_needed(&member));
            crate::archive::archive_the_rest(&member).await;
        }
        member.gateway.detach();
        if let Some(replicator) = member.replace_replicator(None) {
            replicator.stop().await;
        }
        if let Some(server) = self.take_server() {
            let (checked, emptied) = (server.keeper.check_now(), server.keeper.emptied.clone());
            let ask = async {
                checked.await;
                emptied.judge(&member.postgres).await
            };
            if let Ok(Ok(Some(path))) = timeout(LAST_QUESTION_WAIT_MAX, ask).await {
                tracing::warn!("{path:?} was emptied while PostgreSQL ran");
                let _ = member.dir.distrust_database();
            }
            server.shut_down().await;
            if let Err(error) = member.dir.seal_database() {
                tracing::warn!("a copy of this database will pass for torn: {error}");
            }
        }
        // It may have been elected again meanwhile.
        hand_over(&member).await;
        self.close_log().await;
        member.gateway.close().await;
        tracing::info!("shut down");
    }
}

/// Returns once the log cannot bring this member up to date, and says why.
async fn await_need_of_state(member: &Member, peer: &Peer) -> &'static str {
    let mut group = peer.status();
    while group.wait_for(|it| it.needs_state).await.is_ok_and(|it| it.has_overflowed) {
        // No donor helps while that job is open, but the next checkpoint here does.
        let is_shedding = member.replicator().is_ok_and(|it| it.is_shedding());
        let relieved = timeout(SHEDDING_WAIT_MAX, group.wait_for(|it| !it.has_overflowed));
        if !is_shedding || !matches!(relieved.await, Ok(Ok(_))) {
            return transfer::OVERFLOWED;
        }
    }
    "the leader's log has moved on without this member"
}

/// Settles what only the catalog can tell about lost WAL, and about files that a crash has left.
async fn check_recovery(member: &Member, old_files: Result<OldFiles>) -> Result<()> {
    let doubted = wal::doubted_relation(&member.postgres).await?;
    // They only take room, which is no reason to stay down.
    if doubted.is_none()
        && let Err(error) = async { old_files?.remove_orphans(&member.postgres).await }.await
    {
        tracing::warn!("files that a crash has left may stay: {error}");
    }
    let dir = member.dir.clone();
    in_background(move || match doubted {
        None => wal::remove_marks(&dir.path(PG)),
        Some(name) => {
            dir.distrust_database()?;
            Err(Error::Refused(format!("the file of {name} does not fit PostgreSQL's WAL")))
        }
    })
    .await
}

/// Says in the log if the group cannot go on without this member. A signal cannot be refused.
async fn warn_if_needed(member: &Member) {
    if !member.others().is_empty()
        && let Some(hazard) = stop_hazard(member.config.id, &member.group().await)
    {
        tracing::warn!("{hazard}");
    }
}

async fn hand_over(member: &Member) {
    if let Ok(peer) = member.peer()
        && peer.status().borrow().leader == Some(member.config.id)
        && !member.others().is_empty()
    {
        let _ = timeout(HAND_OVER_WAIT_MAX, peer.hand_over(None)).await;
    }
}

/// What to make of a failed check of the running database.
fn check_trouble(error: Error) -> Trouble {
    match error {
        Error::Unsound(reason) => Trouble::Doubtful(reason),
        error => Trouble::Passing(error.to_string()),
    }
}

fn replicator_trouble(failure: &Failure) -> Trouble {
    let reason = failure.to_string();
    match failure {
        Failure::Log(_) | Failure::Damaged(_) => Trouble::Database(reason),
        Failure::EarlierRelease(_) => Trouble::Database(reason),
        Failure::Format(_) => Trouble::Fatal(Error::Refused(reason)),
        Failure::Apply(_) | Failure::Refused(_) => Trouble::Doubtful(reason),
        // Another member's database has the row already, and to copy it takes little memory.
        Failure::OutOfMemory(_) => Trouble::Doubtful(reason),
        _ => Trouble::Passing(reason),
    }
}

fn postgres_trouble(what: &str, cause: Cause) -> Trouble {
    let reason = format!("{what}: {}", cause.message);
    match cause.damage {
        true => Trouble::Database(reason),
        false => Trouble::Passing(reason),
    }
}
