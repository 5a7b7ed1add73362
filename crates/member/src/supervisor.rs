//! Keeps a member's parts running, and mends what can be mended.
//!
//! Each attempt opens the log if it is closed, fetches the database if the local one will not do,
//! starts PostgreSQL and a replicator, and serves until something fails. The failure says what the
//! next attempt must do differently. The log stays open meanwhile, so the member goes on voting.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use interlock_peer::Peer;
use interlock_peer::transfer::DatabaseFiles;
use interlock_replicator::{Failure, Replicator};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::data_dir::PG;
use crate::error::{Error, Result, failed, is_out_of_space};
use crate::files::in_background;
use crate::member::Member;
use crate::postgres::{Postgres, Server, major_of_database, watch_for_hang};
use crate::{State, archive, cron, locales, peer_rpc, stop_hazard, transfer, upgrade, wiring};

/// The pause after a failure doubles from the first of these to the second.
const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(10);

/// An attempt that lasted this long has cleared the record.
const STEADY_AFTER: Duration = Duration::from_secs(30);

/// An entry that fails to apply in this many starts of PostgreSQL is blamed on the database.
const APPLY_FAILURES_MAX: u32 = 3;

/// A leader that cannot find a successor in this time leaves anyway.
const LEADERSHIP_TRANSFER_WAIT_MAX: Duration = Duration::from_secs(3);

/// A copy of the database that is older than this is recognized, however it is put back.
const STAMP_EVERY: Duration = Duration::from_secs(5);

/// How an attempt ended.
enum AttemptFailure {
    /// Starting PostgreSQL and the replicator again may be enough.
    Transient(String),
    /// Only another member's database helps.
    Database(String),
    /// The log must be closed and opened again.
    Log(String),
    /// Only the operator can help.
    Fatal(Error),
}

/// Starts a member's log, PostgreSQL and replicator, and starts them again when they fail.
pub struct Supervisor {
    member: Arc<Member>,
    /// The version that the data directory is set up for. A state transfer can bring another.
    postgres: Postgres,
    server: Option<Server>,
    /// What runs for as long as the log is open.
    log_tasks: JoinSet<()>,
    /// What was found when the log was opened, until the first attempt has used it.
    files: Option<DatabaseFiles>,
    /// The last failure that blamed the database.
    database_failure: String,
    apply_failures: u32,
    /// Until a part has started once, its failure is taken for a mistake in the settings, unless
    /// the disk is full.
    files_are_prepared: bool,
    log_has_opened: bool,
    postgres_has_started: bool,
}

impl Supervisor {
    pub fn new(member: Arc<Member>) -> Self {
        Self {
            postgres: member.postgres.clone(),
            member,
            server: None,
            log_tasks: JoinSet::new(),
            files: None,
            database_failure: String::new(),
            apply_failures: 0,
            files_are_prepared: false,
            log_has_opened: false,
            postgres_has_started: false,
        }
    }

    /// Runs the member, and returns only with an error that needs the operator. It may be cancelled
    /// at any point, to be followed by [`Self::shut_down`].
    pub async fn keep_running(&mut self) -> Error {
        let mut pause = PAUSE_MIN;
        loop {
            let began = Instant::now();
            let Err(failure) = self.attempt().await;
            self.member.gateway.detach();
            if began.elapsed() > STEADY_AFTER {
                pause = PAUSE_MIN;
                self.apply_failures = 0;
            }
            let (mut reason, reopen_log) = match failure {
                AttemptFailure::Fatal(error) => return error,
                AttemptFailure::Transient(reason) => (reason, false),
                AttemptFailure::Log(reason) => (reason, true),
                AttemptFailure::Database(reason) => {
                    self.member.recipient.lock().database_failed();
                    self.database_failure = reason.clone();
                    self.apply_failures = 0;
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
            self.member.count_failure();
            self.member.enter(State::Stopped, &reason);
            if reopen_log {
                self.close_log().await;
            }
            sleep(pause).await;
            pause = (pause * 2).min(PAUSE_MAX);
            while self.member.dir.is_full() {
                self.member.enter(State::Stopped, &format!("the disk is full ({reason})"));
                sleep(Duration::from_millis(500)).await;
            }
        }
    }

    async fn attempt(&mut self) -> Result<Infallible, AttemptFailure> {
        self.prepare_files()?;
        let peer = self.open_log().await?;
        let mut group = peer.status();
        tokio::select! {
            biased;
            group = group.wait_for(|group| group.failure.is_some()) => {
                let group = group.map(|group| group.clone()).unwrap_or_default();
                let reason = group.failure.unwrap_or_else(|| "the log closed".into());
                Err(match group.unsupported_format {
                    Some(_) => AttemptFailure::Fatal(Error::Refused(reason)),
                    None => AttemptFailure::Log(reason),
                })
            }
            ended = self.run_database(&peer) => ended,
        }
    }

    async fn run_database(&mut self, peer: &Peer) -> Result<Infallible, AttemptFailure> {
        self.ensure_database(peer)
            .await
            .map_err(|error| AttemptFailure::Transient(error.to_string()))?;
        let mut group = peer.status();
        tokio::select! {
            _ = group.wait_for(|group| group.needs_state) => {
                Err(AttemptFailure::Transient("the leader's log has moved on without this member".into()))
            }
            ended = self.serve(peer) => ended,
        }
    }

    /// Lays out the data directory, and writes PostgreSQL's settings and the extension into it.
    fn prepare_files(&mut self) -> Result<(), AttemptFailure> {
        if !self.files_are_prepared {
            let Member { config, sizing, dir, postgres, .. } = &*self.member;
            let prepared = dir.prepare().and_then(|()| postgres.configure(config, sizing));
            prepared.map_err(|error| match is_out_of_space(&error.to_string()) {
                true => AttemptFailure::Transient(error.to_string()),
                false => AttemptFailure::Fatal(error),
            })?;
            self.files_are_prepared = true;
        }
        Ok(())
    }

    /// Whether a full disk may be to blame for a failure.
    fn lacks_room(&self, reason: &str) -> bool {
        is_out_of_space(reason) || self.member.dir.is_full()
    }

    async fn open_log(&mut self) -> Result<Peer, AttemptFailure> {
        if let Ok(peer) = self.member.peer() {
            return Ok(peer);
        }
        let member = self.member.clone();
        // The files must be at rest before they are examined.
        let cleared = Server::clear_leftovers(&member.dir).await;
        cleared.map_err(|error| AttemptFailure::Transient(error.to_string()))?;
        let start = move || {
            let files = transfer::examine(&member)?;
            let peer = Peer::start(wiring::peer(&member, files)?);
            Ok((peer.map_err(failed("join the group"))?, files))
        };
        let (peer, files) = match in_background(start).await {
            Ok(started) => started,
            Err(error) if self.log_has_opened || self.lacks_room(&error.to_string()) => {
                return Err(AttemptFailure::Log(error.to_string()));
            }
            Err(error) => return Err(AttemptFailure::Fatal(error)),
        };
        self.log_has_opened = true;
        self.files = Some(files);
        self.member.replace_peer(Some(peer.clone()));
        self.log_tasks.spawn(peer_rpc::serve(self.member.clone(), peer.clone()));
        Ok(peer)
    }

    async fn close_log(&mut self) {
        self.log_tasks.shutdown().await;
        if let Some(peer) = self.member.replace_peer(None) {
            let _ = tokio::task::spawn_blocking(move || peer.shutdown()).await;
        }
    }

    /// Returns once `pg` holds a database that the log can be applied to.
    async fn ensure_database(&mut self, peer: &Peer) -> Result<()> {
        let member = self.member.clone();
        Server::clear_leftovers(&member.dir).await?;
        let examined = member.clone();
        let files = match self.files.take() {
            Some(files) => files,
            None => in_background(move || transfer::examine(&examined)).await?,
        };
        transfer::ensure_database(&member, peer, files, &self.database_failure).await?;
        in_background(move || {
            member.dir.make_private(PG)?;
            archive::forget_unless_archiving(&member)?;
            member.dir.accept_database()
        })
        .await
    }

    async fn serve(&mut self, peer: &Peer) -> Result<Infallible, AttemptFailure> {
        let member = self.member.clone();
        self.start_postgres().await?;
        let server = self.server.as_mut().expect("PostgreSQL has started");
        let replicating = async {
            locales::check(&member).await?;
            let config = wiring::replicator(&member);
            let replicator =
                match Replicator::start(config, peer.clone(), wiring::hooks(&member)).await {
                    Ok(replicator) => replicator,
                    Err(failure) => return Ok(failure),
                };
            member.replace_replicator(Some(replicator.clone()));
            member.gateway.attach(replicator.clone());
            member.serve();
            Ok::<_, Error>(tokio::select! {
                failure = replicator.failed() => failure,
                never = cron::keep_scheduling(&member) => match never {},
                never = upgrade::keep_maintenance_databases(&member, &replicator) => match never {},
            })
        };
        let silent = |silent| match silent {
            true => {
                member.enter(State::Stopped, "PostgreSQL is not answering");
                // Its table locks would otherwise stop every member's sales until it is restarted.
                member.replicator().iter().for_each(Replicator::lift_fences);
            }
            false => member.serve(),
        };
        Err(tokio::select! {
            // Clients can forge a running server's output. Real damage shows at the next start.
            cause = server.ended() => AttemptFailure::Transient(format!("PostgreSQL crashed: {}", cause.message)),
            hang = watch_for_hang(&member.postgres, silent) => AttemptFailure::Transient(hang),
            never = archive::keep_archiving(&member) => match never {},
            never = keep_stamping(&member) => match never {},
            ended = replicating => match ended {
                Ok(failure) => self.replicator_failure(&failure),
                Err(error) => AttemptFailure::Transient(error.to_string()),
            },
        })
    }

    async fn start_postgres(&mut self) -> Result<(), AttemptFailure> {
        self.match_version().map_err(|error| self.undiagnosed(error.to_string()))?;
        let member = &self.member;
        member.enter(State::Starting, "waiting for PostgreSQL");
        let server = Server::spawn(&self.postgres).await;
        let server = server.map_err(|error| self.undiagnosed(error.to_string()))?;
        let server = self.server.insert(server);
        member.set_postgres_pid(Some(server.pid()));
        if let Err(cause) = server.ready().await {
            let reason = format!("could not start PostgreSQL: {}", cause.message);
            return Err(match cause.damage {
                true => AttemptFailure::Database(reason),
                false if cause.killed || cause.out_of_space => AttemptFailure::Transient(reason),
                false => self.undiagnosed(reason),
            });
        }
        self.postgres_has_started = true;
        Ok(())
    }

    /// Changes to the major version that the database has, if a donor's was another than ours.
    fn match_version(&mut self) -> Result<()> {
        let Member { config, sizing, dir, .. } = &*self.member;
        if let Some(major) = major_of_database(&dir.path(PG))
            && major != self.postgres.installation().major
        {
            let postgres = self.postgres.with_major(config, major)?;
            postgres.configure(config, sizing)?;
            self.postgres = postgres;
        }
        Ok(())
    }

    /// What to make of it when PostgreSQL does not start, and its files are not to blame.
    fn undiagnosed(&self, reason: String) -> AttemptFailure {
        match self.postgres_has_started || self.lacks_room(&reason) {
            true => AttemptFailure::Transient(reason),
            false => AttemptFailure::Fatal(Error::Refused(reason)),
        }
    }

    fn replicator_failure(&mut self, failure: &Failure) -> AttemptFailure {
        let reason = failure.to_string();
        self.apply_failures += u32::from(matches!(failure, Failure::Apply(_)));
        match failure {
            Failure::Format(_) => AttemptFailure::Fatal(Error::Refused(reason)),
            Failure::Log(_) | Failure::Damaged(_) => AttemptFailure::Database(reason),
            // If the entry is at fault and not this copy, no member is online to give another.
            Failure::Apply(_)
                if self.apply_failures >= APPLY_FAILURES_MAX && !self.member.dir.is_full() =>
            {
                AttemptFailure::Database(reason)
            }
            _ => AttemptFailure::Transient(reason),
        }
    }

    fn take_server(&mut self) -> Option<Server> {
        self.member.set_postgres_pid(None);
        self.server.take()
    }

    /// Shuts the member down in order. It transfers the leadership and drains its clients first, so
    /// that no transaction fails and the group does not pause.
    pub async fn shut_down(mut self) {
        let member = self.member.clone();
        if member.replicator().is_ok() {
            member.enter(State::Draining, "asked to shut down");
            tokio::join!(
                transfer_leadership(&member),
                member.gateway.drain(),
                warn_if_needed(&member)
            );
        }
        member.gateway.detach();
        if let Some(replicator) = member.replace_replicator(None) {
            replicator.stop().await;
        }
        if let Some(server) = self.take_server() {
            server.shut_down().await;
            if let Err(error) = member.dir.seal_database() {
                tracing::warn!(%error, "a copy of this database will pass for torn");
            }
        }
        // It may have been elected again meanwhile.
        transfer_leadership(&member).await;
        self.close_log().await;
        member.gateway.close().await;
        tracing::info!("shut down");
    }
}

async fn keep_stamping(member: &Arc<Member>) -> Infallible {
    loop {
        sleep(STAMP_EVERY).await;
        let member = member.clone();
        if let Err(error) = in_background(move || member.dir.stamp_database()).await {
            tracing::debug!(%error, "the database keeps its old stamp");
        }
    }
}

/// Says in the log if the group cannot go on without this member. A signal cannot be refused.
async fn warn_if_needed(member: &Member) {
    if !member.others().is_empty()
        && let Some(hazard) = stop_hazard(member.config.id, &member.group().await)
    {
        tracing::warn!(%hazard, "stopping although the group needs this member");
    }
}

async fn transfer_leadership(member: &Member) {
    if let Ok(peer) = member.peer()
        && peer.status().borrow().leader == Some(member.config.id)
        && !member.others().is_empty()
    {
        let _ = timeout(LEADERSHIP_TRANSFER_WAIT_MAX, peer.transfer_leadership(None)).await;
    }
}
