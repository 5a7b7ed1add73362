//! What the apply loop does when a batch fails: it finds the one commit that is at fault, reports
//! it, and reads ahead in the log until that commit is voided or another member has applied it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use interlock_peer::{Committed, Reader};
use interlock_writeset::{JobId, Position};

use super::schedule::{Task, Work};
use super::voids::{decode, summarize, unreadable};
use super::{ApplyLoop, Ended, READ_BYTES};
use crate::command::Command;
use crate::jobs::JobCommand;
use crate::postgres::Connection;
use crate::state_machine::{StateMachine, Step};
use crate::voiding::{Force, Impasse, Proof, Report, StuckCommit, Victim, VoidCommand};
use crate::{Crashes, Failure, JobError};

/// While this file exists, a report of this member's may be in the log. It holds the position of
/// the last commit that was reported.
const REPORTED_FILE: &str = "reported";

/// How often a stuck member looks at what the others have applied.
const LOOK: Duration = Duration::from_millis(25);

/// What a member said longer ago than this may have been lost in a crash since.
const GOSSIP_AGE_MAX: Duration = Duration::from_secs(1);

/// A longer error is cut, since every member logs and keeps it.
const ERROR_BYTES_MAX: usize = 1024;

/// Reads the log past what the schedule has room for, on a copy of the state machine. It keeps no changes.
struct Scout {
    machine: StateMachine,
    reader: Reader,
    /// The commit that is stuck, if any is, and the later ones that saw it.
    failed: Option<Position>,
    dependents: Vec<Victim>,
}

impl Scout {
    fn consider(failed: Option<Position>, position: Position, work: &Work) -> Option<Victim> {
        // A job that saw it cannot have committed, since a majority must have tried it first.
        let failed = failed.filter(|&failed| position > failed)?;
        let set = decode(&work.write_set).ok()?;
        (set.saw() >= failed).then_some(Victim { position, name: set.name })
    }
}

impl ApplyLoop {
    /// Keeps the promise of an earlier life's report: nothing is applied until the log shows
    /// whether a void has come of it.
    pub(super) async fn honor_reports(&mut self) -> Result<(), Failure> {
        let reported = match fs::read(self.reported_file()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            read => read.ok().and_then(|bytes| bytes.try_into().ok()).map(u64::from_le_bytes),
        };
        let reported = Position(reported.filter(|&it| it > 0).unwrap_or(u64::MAX));
        let mut scout = self.scout(None);
        self.publish(Position(u64::MAX));
        self.shared.voiding.is_halted.store(true, Relaxed);
        while !self.voids.has_read_start() && !scout.machine.reports.is_settled(reported) {
            let entries = scout.reader.next(READ_BYTES).await.map_err(unreadable)?;
            self.read_ahead(&mut scout, &entries)?;
        }
        self.shared.voiding.is_halted.store(false, Relaxed);
        if self.voids.is_empty() {
            // If it comes back, it only costs another look ahead.
            let _ = fs::remove_file(self.reported_file());
        }
        Ok(())
    }

    /// Call it when the log says that this member has left. If it votes all the same, that word came late, and
    /// any later commit could be voided without it. So it applies nothing more until it is waited for again.
    pub(super) async fn start_again(&mut self) -> Result<(), Failure> {
        if self.shared.is_replica() {
            return Ok(());
        }
        self.shared.hooks.lives.forget();
        self.shared.announce(Command::Void(VoidCommand::Start(rand::random())));
        let mut scout = self.scout(None);
        let mut standings = self.shared.standings.subscribe();
        let member = self.shared.config.member;
        self.shared.voiding.is_halted.store(true, Relaxed);
        while !scout.machine.reports.counts(member) {
            let entries = tokio::select! {
                entries = scout.reader.next(READ_BYTES) => entries.map_err(unreadable)?,
                _ = standings.wait_for(|_| self.shared.is_replica()) => break,
            };
            self.read_ahead(&mut scout, &entries)?;
        }
        self.shared.voiding.is_halted.store(false, Relaxed);
        Ok(())
    }

    /// Takes in another member's proof, once this replica has read every void that the other had.
    pub(super) async fn take_proof(&mut self, proof: Proof) -> Result<(), Failure> {
        if proof.last_voided > self.last_known_void() && self.shared.is_replica() {
            let mut scout = self.scout(None);
            let mut standings = self.shared.standings.subscribe();
            while !scout.machine.reports.is_settled(proof.last_voided) {
                // If it takes over from the voters, that void may never come.
                let entries = tokio::select! {
                    entries = scout.reader.next(READ_BYTES) => entries.map_err(unreadable)?,
                    _ = standings.wait_for(|_| !self.shared.is_replica()) => return Ok(()),
                };
                self.read_ahead(&mut scout, &entries)?;
            }
        }
        self.proven = self.proven.max(proof.applied);
        Ok(())
    }

    pub(super) fn last_known_void(&self) -> Position {
        self.machine.reports.settled_through().max(self.voids.last().unwrap_or_default())
    }

    /// Deals with a batch that has failed. Returns once the loop can go on.
    pub(super) async fn recover(&mut self, failed: Ended) -> Result<(), Failure> {
        let failure = self.end_batches(failed).await?;
        let Some((position, work)) = self.schedule.take_back() else { return Ok(()) };
        if self.voids.is_decided_at(position) && matches!(failure, Failure::Damaged(_)) {
            return Err(holds_a_victim_of(position));
        }
        if work.write_set.is_empty() && work.job.is_none() {
            return Err(failure);
        }
        if self.voids.of(position).is_some() {
            // Unless the void was read only meanwhile, it is its record that failed.
            return if self.last_record == position { Err(failure) } else { Ok(()) };
        }
        self.shared.voiding.is_halted.store(true, Relaxed);
        let ended = self.await_void(position, &work, failure).await;
        self.shared.voiding.is_halted.store(false, Relaxed);
        self.shared.voiding.impasse.send_replace(None);
        ended
    }

    /// Waits until no batch is under way, and returns why the first that failed did.
    async fn end_batches(&mut self, failed: Ended) -> Result<Failure, Failure> {
        let mut first: Option<(Position, Failure)> = None;
        let mut next = Some(failed);
        while let Some(Ended { applier, after, upto, result }) = next {
            self.free.push(applier);
            match result {
                Ok(()) => _ = self.schedule.committed(upto),
                Err(failure) if !failure.may_be_the_commits_fault() => return Err(failure),
                Err(_) if first.as_ref().is_some_and(|(earlier, _)| *earlier < after) => {}
                Err(failure) => {
                    self.shared.voiding.set_failed_batch(Some(after));
                    first = Some((after, failure));
                }
            }
            next = self.busy.join_next().await.map(|ended| ended.expect("an applier panicked"));
        }
        self.shared.voiding.set_failed_batch(None);
        Ok(first.expect("a batch has failed").1)
    }

    /// Returns once the commit is voided, or fails if it turns out to be this member's fault.
    async fn await_void(
        &mut self,
        position: Position,
        work: &Work,
        failure: Failure,
    ) -> Result<(), Failure> {
        let write_set = work.write_set.clone();
        let set = decode(&write_set)?;
        let (summary, error) = (summarize(&self.shared, work).await?, failure.cause());
        let error = error[..error.floor_char_boundary(ERROR_BYTES_MAX)].to_owned();
        tracing::error!("could not apply a commit at position {position} ({summary}): {error}");
        let report = Report { victim: Victim { position, name: set.name }, error };

        let mut scout = self.scout(Some(position));
        let (mut since, mut looks) = (None, tokio::time::interval(LOOK));
        let mut confirmed = Vec::new();
        while self.voids.of(position).is_none() {
            if let earlier = self.voids.victims_before(position)
                && earlier != confirmed
            {
                self.confirm_left_out(&earlier).await?;
                confirmed = earlier;
            }
            if since.is_none() && self.voids.has_read_start() {
                self.report(report.clone()).await?;
                since = Some(self.shared.now());
            }
            tokio::select! {
                entries = scout.reader.next(READ_BYTES) => {
                    self.read_ahead(&mut scout, &entries.map_err(unreadable)?)?;
                }
                _ = looks.tick() => {
                    if self.is_applied_elsewhere(&mut scout, position).await? {
                        *self.shared.hooks.crashes.lock() = Crashes::default();
                        return Err(failure);
                    }
                    let impasse = since.map(|since| self.impasse(&scout, since, &report, &summary));
                    self.shared.voiding.impasse.send_replace(impasse);
                    let limit = *self.shared.pace.borrow();
                    self.publish(limit);
                }
            }
        }
        self.abort_jobs_that_may_have_seen(position, &scout.machine);
        self.shared.voiding.last_voided.send_replace(position);
        Ok(())
    }

    /// Fails if this database holds any of these victims. A stuck member is read, and may not get to
    /// the check at the void's own position for a long time.
    async fn confirm_left_out(&mut self, victims: &[(Position, usize)]) -> Result<(), Failure> {
        let mut connection = Connection::open(&self.shared.config).await?;
        for &(at, count) in victims {
            let saved = format!(
                "SELECT count(*) FROM interlock.voided WHERE voided_at = {at} AND part = 0"
            );
            if connection.column::<usize>(&saved).await?.pop() < Some(count) {
                return Err(holds_a_victim_of(at));
            }
        }
        Ok(())
    }

    fn scout(&self, failed: Option<Position>) -> Scout {
        let waiting = self.schedule.waiting();
        Scout {
            reader: self.shared.peer.reader(self.machine.index),
            machine: self.machine.clone(),
            failed,
            dependents: waiting
                .filter_map(|(at, work)| Scout::consider(failed, at, work))
                .collect(),
        }
    }

    fn read_ahead(&mut self, scout: &mut Scout, entries: &[Committed]) -> Result<(), Failure> {
        for entry in entries {
            let read = scout.machine.read(entry, |Step { position, effect, .. }| {
                if let Some(Task::Apply(work)) = &effect.task {
                    scout.dependents.extend(Scout::consider(scout.failed, position, work));
                }
                if let Some(event) = effect.voiding {
                    self.voids.learn(position, *event, &mut self.schedule);
                }
            });
            read?;
        }
        Ok(())
    }

    /// Whether another member has really applied the commit. One that is past it may also have
    /// read a void that has not arrived here, so the log is first read up to the present.
    async fn is_applied_elsewhere(
        &mut self,
        scout: &mut Scout,
        position: Position,
    ) -> Result<bool, Failure> {
        if !self.has_donor_past(position) {
            return Ok(false);
        }
        let Ok(present) =
            tokio::time::timeout(GOSSIP_AGE_MAX * 5, self.shared.peer.read_index()).await
        else {
            return Ok(false);
        };
        while scout.machine.index < present && self.voids.of(position).is_none() {
            let entries = scout.reader.next(READ_BYTES).await.map_err(unreadable)?;
            self.read_ahead(scout, &entries)?;
        }
        Ok(self.voids.of(position).is_none())
    }

    /// Whether a member is past `position` that could be asked for its database. One that is heard
    /// but cannot hear is of no more use than one that is dead.
    fn has_donor_past(&self, position: Position) -> bool {
        let monitor = self.shared.monitor.lock();
        monitor.others(self.shared.now()).iter().any(|it| {
            it.applied >= position
                && it.silent_for < GOSSIP_AGE_MAX
                && monitor.is_heard_by(it.member, GOSSIP_AGE_MAX)
        })
    }

    /// Logs a report, once a restart would know to look for what became of it.
    async fn report(&self, report: Report) -> Result<(), Failure> {
        let (dir, path) = (self.shared.config.dir.clone(), self.reported_file());
        let (running, position) = (self.shared.running(), report.victim.position);
        let write = tokio::task::spawn_blocking(move || -> io::Result<()> {
            let _running = running;
            fs::create_dir_all(&dir)?;
            let mut file = File::create(path)?;
            file.write_all(&position.0.to_le_bytes()).and_then(|()| file.sync_all())?;
            dir.ancestors().take(2).try_for_each(|dir| File::open(dir)?.sync_all())
        });
        let written = write.await.map_err(|_| Failure::Stopped)?;
        written.map_err(|error| Failure::Disk(format!("could not record a report: {error}")))?;
        self.shared.hooks.lives.will_report(position);
        self.shared.announce(Command::Void(VoidCommand::Report(report)));
        Ok(())
    }

    fn reported_file(&self) -> PathBuf {
        self.shared.config.dir.join(REPORTED_FILE)
    }

    fn impasse(&self, scout: &Scout, since: Duration, report: &Report, summary: &str) -> Impasse {
        let (position, reports) = (report.victim.position, &scout.machine.reports);
        let reported = reports.reporters(position);
        // One that saw an earlier failing commit too has gone with that, and is recorded only once.
        let stands = |it: &Victim| self.voids.of(it.position).is_none();
        let dependents: Vec<_> = scout.dependents.iter().copied().filter(stands).collect();
        let commit = StuckCommit {
            position,
            error: report.error.clone(),
            summary: summary.to_owned(),
            awaited: reports
                .members()
                .iter()
                .copied()
                .filter(|it| !reported.contains(it))
                .collect(),
            reported,
            is_provable: reports.is_provable(position),
            dependents: dependents.len(),
        };
        let order = Force {
            position,
            dependents,
            read_through: scout.machine.certifier.position(),
            quorum: self.shared.peer.status().borrow().voters.len() / 2 + 1,
        };
        Impasse { since, commit, order }
    }

    /// These aborts precede this member's votes, and such a job needs the vote of one that was stuck.
    fn abort_jobs_that_may_have_seen(&self, position: Position, machine: &StateMachine) {
        let is_forced = self.voids.of(position).is_some_and(|void| void.is_forced);
        let later = machine.jobs.open().iter().filter(|it| it.source.prepared_at > position);
        let doomed: Vec<JobId> = later.filter(|_| is_forced).map(|job| job.id()).collect();
        for job in doomed {
            let error =
                JobError::new("40001", "could not serialize access due to a voided commit", None);
            self.shared.announce(Command::Job(job, JobCommand::Abort(error)));
        }
    }
}

fn holds_a_victim_of(void: Position) -> Failure {
    Failure::Damaged(format!("it holds a commit that was voided at position {void}"))
}

/// If PostgreSQL has crashed, what was under way may be the cause.
impl Drop for ApplyLoop {
    fn drop(&mut self) {
        self.shared.hooks.crashes.lock().reach(self.schedule.applied());
        if let Some(under_way) = self.schedule.under_way() {
            self.shared.hooks.crashes.lock().interrupt(under_way);
        }
    }
}
