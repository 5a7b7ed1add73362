//! The thread that reads the log, certifies it, feeds the appliers and hands out the answers.

mod applier;
mod blockers;
mod failed_batch;
mod head_starts;
mod job_session;
mod record;
mod schedule;
mod voids;
mod worker;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::time::{Duration, Instant};

pub use blockers::monotonic_nanos;
use interlock_certifier::Forgotten;
use interlock_changes::Change;
use interlock_link::LOCK_SOCKET_NAME;
use interlock_peer::{Committed, Index, Priority, make_real_time};
use interlock_writeset::{Position, codec};
pub use record::{BatchRecord, CommitContent, RecordedCommit, now_micros};
pub use schedule::{Task, Work};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;
pub use voids::confirmation_of;

use self::applier::Applier;
use self::blockers::Blockers;
use self::head_starts::HeadStarts;
use self::record::CommitClock;
use self::schedule::{Batch, Next, Schedule};
use self::voids::Voids;
use self::worker::Workers;
use crate::command::{Reply, Ticket};
use crate::locks::Inbox;
use crate::locks::service::LockService;
use crate::postgres::Connection;
use crate::sequences::SequenceService;
use crate::state::{Applied, Shared};
use crate::state_machine::{StateMachine, Step};
use crate::voiding::{Event, PROOF_CHANNEL};
use crate::{Branch, Failure, JobError, Standing, Tally, backend_rpc};

/// Log read at one go. Certifying more than this between batches would leave appliers idle.
const READ_BYTES: usize = 128 << 10;

/// How often a capped member looks whether it may apply more.
const CAP_STEP: Duration = Duration::from_millis(5);

/// How long apply stands still for a mark.
const MARK_PATIENCE: Duration = Duration::from_secs(5);

pub type MachineRequests = mpsc::Receiver<crate::state_machine::MachineRequest>;

/// Starts the thread, and returns once it has found that PostgreSQL connects with `machine`.
pub async fn start(
    shared: Arc<Shared>,
    machine: StateMachine,
    requested: MachineRequests,
    lock_notes: Inbox,
) -> Result<(), Failure> {
    let (ready, started) = oneshot::channel();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.map_err(|error| Failure::Disk(format!("could not start: {error}")))?;
    let follow = shared.guard({
        let shared = shared.clone();
        async move {
            make_real_time(&shared.config.real_time_cores, Priority::Replicator);
            tokio::spawn(shared.busy_poll.keep());
            // Grants are decided on this thread, and others wait while one is on its way.
            let lock_asks = backend_rpc::listen(&shared.config.socket_dir, LOCK_SOCKET_NAME)?;
            shared.spawn(backend_rpc::serve_locks(shared.clone(), lock_asks));
            let follower = ApplyLoop::connect(shared, machine, lock_notes).await?;
            let _ = ready.send(());
            follower.run(requested).await
        }
    });
    std::thread::Builder::new()
        .name("replicator".into())
        .spawn(move || runtime.block_on(follow))
        .map_err(|error| Failure::Disk(format!("could not start a thread: {error}")))?;
    match started.await {
        Ok(()) => Ok(()),
        Err(_) => Err(shared.failed().await),
    }
}

/// A checkpoint at an `index` that the group has not reached is of another history.
async fn fail_if_past_the_log(
    shared: Arc<Shared>,
    index: Index,
    stored: Position,
) -> Result<(), Failure> {
    if shared.peer.log_figures().readable < index && shared.peer.read_index().await < index {
        return Err(Failure::Forked(stored));
    }
    std::future::pending().await
}

/// A batch that is no longer under way.
struct Ended {
    applier: Applier,
    after: Position,
    upto: Position,
    result: Result<(), Failure>,
}

struct ApplyLoop {
    shared: Arc<Shared>,
    machine: StateMachine,
    schedule: Schedule,
    clock: CommitClock,
    locks: LockService,
    sequences: SequenceService,
    /// Free appliers. The last to come back goes first, because its caches are warm.
    free: Vec<Applier>,
    busy: JoinSet<Ended>,
    voids: Voids,
    /// Where PostgreSQL stood at the start, and its digest of the commits up to there.
    found: (Position, u64),
    /// The last voided commit whose record was handed out.
    last_record: Position,
    /// A replica applies nothing past this position.
    proven: Position,
    /// The entries just read say that this member, which had started, is no longer waited for.
    has_departed: bool,
    /// When the last commit that was read had been proposed.
    last_proposed_at: Option<i64>,
    workers: Workers,
    head_starts: HeadStarts,
    /// Entries that are not all applied yet, each with its last position.
    entries: VecDeque<(Position, Index)>,
    /// Answers for this process that wait for their position to be applied.
    replies: VecDeque<(Position, Ticket, Reply)>,
    tally: Tally,
    /// Commits a second that may be applied, or 0 for no limit. It is read once in a turn of the
    /// loop, so that whatever it holds back is also what sets the timer.
    cap: u64,
    /// Under a cap, the time up to which the allowance has been spent.
    spent_until: Instant,
}

impl ApplyLoop {
    async fn connect(
        shared: Arc<Shared>,
        machine: StateMachine,
        lock_notes: Inbox,
    ) -> Result<Self, Failure> {
        let mut control = Connection::open(&shared.config).await?;
        let stored = control.position("SELECT interlock.recover()").await?;
        if stored < machine.stored {
            return Err(Failure::Damaged(format!(
                "PostgreSQL is at position {stored}, but the checkpoint needs {}",
                machine.stored
            )));
        }
        let digest = control.position("SELECT digest FROM interlock.applied").await?.0;
        let found = (stored, digest);
        if stored <= machine.certifier.position() && digest != machine.digest {
            return Err(Failure::Forked(stored));
        }
        let horizon = machine.certifier.horizon();
        shared.archive.receive(horizon, Forgotten { lost_up_to: horizon, ..Forgotten::default() });
        let mut logins = JoinSet::new();
        for shared in std::iter::repeat_n(shared.clone(), shared.config.appliers.max(1)) {
            logins.spawn(async move { Connection::open(&shared.config).await });
        }
        let connections = logins.join_all().await.into_iter().collect::<Result<Vec<_>, _>>()?;
        let pids = connections.iter().map(Connection::pid).collect();
        let blockers = Arc::new(Blockers::new(shared.clone(), control, pids));
        let mut free = Vec::new();
        for connection in connections {
            free.push(Applier::new(connection, blockers.clone()).await?);
        }
        let mut schedule = Schedule::new(machine.certifier.position(), stored);
        if let Some(suspects) = shared.hooks.crashes.lock().suspects() {
            schedule.isolate(suspects);
        }
        let head_starts = HeadStarts::after(shared.hooks.crashes.lock().reached());
        Ok(Self {
            head_starts,
            locks: LockService::new(shared.clone(), lock_notes, machine.certifier.roster()),
            sequences: SequenceService::new(shared.clone()),
            voids: Voids::start(&shared),
            found,
            last_record: Position::default(),
            proven: Position::default(),
            has_departed: false,
            last_proposed_at: None,
            workers: Workers::new(shared.clone(), blockers),
            shared,
            schedule,
            clock: CommitClock::default(),
            entries: VecDeque::from([(machine.certifier.position(), machine.index)]),
            machine,
            free,
            busy: JoinSet::new(),
            replies: VecDeque::new(),
            tally: Tally::default(),
            cap: 0,
            spent_until: Instant::now(),
        })
    }

    async fn run(mut self, mut requested: MachineRequests) -> Result<(), Failure> {
        self.shared.spawn(fail_if_past_the_log(
            self.shared.clone(),
            self.machine.index,
            self.found.0,
        ));
        self.honor_reports().await?;
        let mut is_confirmed = self.machine.index == 0;
        let mut reader = self.shared.peer.reader(self.machine.index);
        let mut pace = self.shared.pace.subscribe();
        let mut standings = self.shared.standings.subscribe();
        let mut proofs = self.shared.peer.listen(PROOF_CHANNEL);
        let mut lock_ticks = tokio::time::interval(interlock_locks::TICK);
        lock_ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            self.cap = self.shared.apply_rate.load(Relaxed);
            self.dispatch().await;
            self.locks.take_notes();
            self.shed_jobs();
            let awaits_recovery = self.start_trials();
            let awaits_votes = self.give_head_starts(awaits_recovery);
            let limit = *pace.borrow_and_update();
            self.publish(limit);
            // The appliers' tasks run only when this one gives way, and a lock manager is seldom out of notes.
            if !self.busy.is_empty() && self.locks.has_notes() {
                tokio::task::yield_now().await;
            }
            let paced = self.replies.front().is_some_and(|&(position, ..)| position > limit);
            let capped = self.cap > 0 && self.schedule.has_waiting();
            let reads = self.schedule.has_room() && !self.shared.is_paused.load(Relaxed);
            let looks_ahead = awaits_votes && !self.schedule.has_room();
            tokio::select! {
                biased;
                Some(ended) = self.busy.join_next() => match ended.expect("an applier panicked") {
                    Ended { applier, upto, result: Ok(()), .. } => {
                        if self.schedule.committed(upto) { self.tally.last_commit = upto; }
                        self.free.push(applier);
                    }
                    failed => self.recover(failed).await?,
                },
                _ = lock_ticks.tick() => {
                    self.locks.tick();
                    self.sequences.tick();
                }
                Some(request) = requested.recv() => request(&self.machine),
                Some((_, note)) = proofs.recv(), if self.shared.is_replica() => {
                    if let Ok(proof) = codec::decode(&note) {
                        self.take_proof(proof).await?;
                    }
                }
                entries = reader.next(READ_BYTES), if reads => {
                    let entries = entries.map_err(|error| Failure::Log(error.to_string()))?;
                    if !std::mem::replace(&mut is_confirmed, true) {
                        self.confirm_checkpoint().await?;
                    }
                    self.certify(&entries)?;
                    if std::mem::take(&mut self.has_departed) {
                        self.start_again().await?;
                    }
                }
                () = self.locks.hear() => {}
                () = self.sequences.hear() => {}
                _ = standings.changed(), if awaits_recovery => {}
                _ = pace.changed(), if paced => {}
                () = async { tokio::time::sleep(CAP_STEP).await }, if capped => {}
                looked = self.head_starts.look_ahead(&self.shared.peer, self.machine.index),
                    if looks_ahead =>
                {
                    looked?;
                    // The log may be ready for ever, and the appliers' tasks share this thread.
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    /// Checks that the log holds the very entry at which the checkpoint was taken. It may have lost
    /// that one, and been filled again from another history.
    async fn confirm_checkpoint(&mut self) -> Result<(), Failure> {
        let base = self.shared.peer.base_at(self.machine.index).await;
        let term = base.map_err(|error| Failure::Log(error.to_string()))?.term;
        if term == self.machine.lineage.term { Ok(()) } else { Err(Failure::Forked(self.found.0)) }
    }

    fn certify(&mut self, entries: &[Committed]) -> Result<(), Failure> {
        let bypass = self.locks.bypass();
        let _closed = bypass.gate.lock();
        let me = self.shared.peer.incarnation();
        let (mut tasks, mut passes_turn) = (0, false);
        let (mut has_news, mut is_other, mut has_new_roster) = (false, false, false);
        let term = self.machine.lineage.term;
        for entry in entries {
            if self.machine.lineage.take_over_at(entry).is_some() {
                let (position, proposed_at) = (self.machine.stored, self.last_proposed_at);
                self.tally.last_branch = Some(Branch { position, proposed_at });
            }
            let member = self.shared.config.member;
            let was_counted = self.machine.reports.counts(member);
            let timeline = self.machine.lineage.timeline;
            let read = self.machine.read(entry, |step| {
                let Step { position, caller, member, proposed_at, mut effect } = step;
                if self.shared.config.records_batches {
                    self.clock.stamp(member, proposed_at, effect.task.as_mut());
                }
                is_other |= position == self.found.0
                    && !matches!(&effect.task, Some(Task::Apply(it)) if it.digest == self.found.1);
                if effect.task.is_some() {
                    tasks += 1;
                    self.last_proposed_at = Some(proposed_at).filter(|&it| it > 0);
                }
                if let Some(roster) = &effect.roster {
                    has_new_roster = true;
                    self.locks.follow(roster);
                    self.sequences.follow(roster);
                }
                self.shared.locks.note_fence(&effect.fenced, position);
                if let Some((registration, release)) = &effect.release {
                    passes_turn |= release.owner.pid == 0;
                    self.locks.release(*registration, release);
                }
                match (&effect.claims, &effect.task) {
                    (Some(claims), _) => self.shared.recent_commits.record(position, claims),
                    (None, Some(Task::Apply(work))) if work.alone || !work.changes.is_empty() => {
                        self.shared.recent_commits.record_sweeping(position);
                        if work.job.is_some() {
                            self.shared.recent_commits.record_job(position);
                        }
                    }
                    _ => {}
                }
                self.schedule.push(position, effect.task);
                if let Some(event) = effect.voiding {
                    has_news = true;
                    if matches!(*event, Event::Voided(_)) {
                        self.sequences.note_void(position);
                    }
                    self.voids.learn(position, *event, &mut self.schedule);
                }
                let ended = effect.endings.into_iter().map(|ending| {
                    if ending.source.is_none() {
                        self.workers.roll_back(ending.job);
                    }
                    self.head_starts.ended(ending.job, position, ending.source);
                    let aborted = |error: JobError| Reply::Aborted(error.into());
                    (ending.waiter, ending.outcome.map_or_else(aborted, Reply::Verdict))
                });
                let own = effect.reply.map(|it| (caller, it));
                for (caller, reply) in own.into_iter().chain(ended) {
                    self.tally.count(&reply);
                    if caller.incarnation == me {
                        self.sequences.certified(caller.ticket, position, &reply);
                        self.replies.push_back((position, caller.ticket, reply));
                    }
                }
            });
            read?;
            if self.machine.lineage.timeline != timeline {
                self.shared.former_timelines.lock().push(timeline);
            }
            let position = self.machine.certifier.position();
            self.has_departed |= was_counted
                && !self.machine.reports.counts(member)
                && self.voids.started_at().is_some_and(|at| at <= position);
            if std::mem::take(&mut has_new_roster) {
                self.shared.locks.with(|proxy| proxy.losses.date(self.machine.stored));
                let registration = self.shared.locks.registration();
                let mut registered = self.shared.registered.lock();
                if registered.0 != registration {
                    *registered = (registration, self.machine.stored);
                }
            }
            self.entries.push_back((self.machine.certifier.position(), entry.index));
            let commands = entry.proposal.iter().flat_map(|proposal| &proposal.commands);
            self.tally.log_bytes += commands.map(|bytes| bytes.len() as u64).sum::<u64>();
        }
        // This replicator logged its start after PostgreSQL had got where it was.
        if is_other || self.voids.started_at().is_some_and(|at| at <= self.found.0) {
            return Err(Failure::Forked(self.found.0));
        }
        let changed_at = self.machine.reports.changed_at();
        if has_news || self.shared.voiding.last_change.lock().0 != changed_at {
            *self.shared.voiding.last_change.lock() = (changed_at, self.machine.index);
            self.shared.voiding.members.lock().clone_from(self.machine.reports.members());
        }
        if self.machine.lineage.term != term {
            self.locks.follow_new_leader();
        }
        if passes_turn {
            self.shared.turn_passed(tasks);
        }
        self.shared.format.store(self.machine.format(), Relaxed);
        self.tally.history = self.machine.certifier.history_len() as u64;
        self.tally.may_have_holders = self.machine.screening.may_have_holders();
        self.tally.certified = self.machine.certifier.position();
        self.tally.horizon = self.machine.certifier.horizon();
        self.shared.archive.receive(self.tally.horizon, self.machine.certifier.take_forgotten());
        Ok(())
    }

    /// Gives up the jobs that would fill the log, which could then not take their end.
    fn shed_jobs(&mut self) {
        let (peer, jobs) = (&self.shared.peer, &mut self.machine.jobs);
        let room = peer.room();
        if room.is_log_to_blame && jobs.first_needed().is_some() {
            let log_bytes_max = room.bytes.saturating_add(peer.log_figures().size_bytes);
            jobs.shed(self.shared.config.member, log_bytes_max, room.bytes == 0);
            let shed = jobs.open().iter().filter(|job| job.source.is_shed());
            shed.for_each(|job| self.workers.roll_back(job.id()));
        }
    }

    /// Has a worker try each open job that all earlier commits are applied for. Says whether one
    /// must wait for the end of recovery: until then the job may be long over, and may be what
    /// crashed PostgreSQL.
    fn start_trials(&mut self) -> bool {
        let open = self.machine.jobs.open();
        if self.voids.has_read_start() {
            self.workers.withdraw_old_votes(open);
        }
        if open.is_empty() || !self.schedule.has_caught_up_with_postgres() {
            return false;
        }
        if self.shared.standing() == Standing::Recovering {
            return true;
        }
        let applied = self.schedule.applied();
        let due =
            open.iter().filter(|job| job.source.prepared_at <= applied && !job.source.is_shed());
        due.for_each(|job| self.workers.start_trial(job));
        false
    }

    /// Has a member that is out of service begin, without a vote, the jobs that the others tried at this
    /// place of the log. Says whether an open one waits until some member is known to have got through it.
    fn give_head_starts(&mut self, awaits_recovery: bool) -> bool {
        let (applied, standing) = (self.schedule.applied(), self.shared.standing());
        while let Some((position, source)) = self.head_starts.next_committed(applied) {
            if standing != Standing::Online && self.schedule.is_yet_to_come(position) {
                self.workers.give_head_start(&source);
            }
        }
        if standing != Standing::Recovering {
            self.head_starts.stop_looking();
        }
        let mut awaits_votes = false;
        for job in self.machine.jobs.open().iter().filter(|_| awaits_recovery) {
            if job.source.prepared_at <= applied && self.head_starts.allows(&job.source) {
                match self.head_starts.is_vouched_for(job) {
                    true => self.workers.give_head_start(&job.source),
                    false => awaits_votes = true,
                }
            }
        }
        awaits_votes
    }

    async fn dispatch(&mut self) {
        while !self.free.is_empty() {
            let mut allowance = self.allowance();
            if self.shared.is_replica() {
                allowance = allowance.min(self.schedule.waiting_through(self.proven));
            }
            match self.schedule.next(allowance) {
                Some(Next::Batch(batch)) => self.hand_out(batch),
                Some(Next::Mark(token, position)) => {
                    let hook = (self.shared.hooks.mark)(token, position);
                    let _ = tokio::time::timeout(MARK_PATIENCE, hook).await;
                }
                None => break,
            }
        }
    }

    fn hand_out(&mut self, mut batch: Batch) {
        if self.shared.config.records_batches {
            batch.record = self.schedule.record_of_last();
        }
        self.tally.batches += 1;
        let lone = self.schedule.last_handed_out().filter(|work| work.alone);
        let first = lone.and_then(|work| Change::read_all(&work.changes).next());
        if matches!(first, Some(Ok(Change::Slot(..) | Change::TakeOver { .. }))) {
            self.shared.slots_changed_at.store(batch.upto.0, Relaxed);
        }
        if let cap @ 1.. = self.cap {
            self.spent_until += Duration::from_secs_f64(batch.commits as f64 / cap as f64);
        }
        let mut applier = self.free.pop().expect("batches are cut for free appliers");
        let Batch { after, upto, .. } = batch;
        let ended = move |applier, result| Ended { applier, after, upto, result };
        if let Some(void) = self.voids.of(upto).cloned() {
            self.hand_out_record(applier, void, batch);
        } else if self.shared.hooks.crashes.lock().is_culprit(upto) {
            let failure = Failure::Apply("PostgreSQL crashes whenever it is applied".into());
            self.busy.spawn(async move { ended(applier, Err(failure)) });
        } else if let Some(job) = batch.job.clone() {
            // A job goes alone, so the applier would be idle anyway.
            let committed = self.workers.commit(job, batch);
            self.busy.spawn(async move { ended(applier, committed.await) });
        } else {
            self.busy.spawn(async move {
                let result = applier.apply(batch).await;
                ended(applier, result)
            });
        }
    }

    /// How many commits the cap allows now. Idle time earns only a short burst.
    fn allowance(&mut self) -> usize {
        let cap @ 1.. = self.cap else { return usize::MAX };
        let now = Instant::now();
        let burst = 4 * CAP_STEP + Duration::from_secs_f64(1.0 / cap as f64);
        self.spent_until = self.spent_until.max(now - burst);
        (now.saturating_duration_since(self.spent_until).as_secs_f64() * cap as f64) as usize
    }

    /// Tells the rest of the member what is applied, and answers up to the pace's `limit`.
    fn publish(&mut self, limit: Position) {
        let position = self.schedule.applied();
        let mut index = self.shared.applied.borrow().index;
        while let Some((_, ended)) = self.entries.pop_front_if(|(last, _)| *last <= position) {
            index = ended;
        }
        // Whoever has passed a barrier must find the fences that came before it.
        self.shared.set_fences(self.machine.certifier.fences());
        self.shared.voiding.last_known_void.store(self.last_known_void().0, Release);
        let applied = Applied { position, index };
        if self.shared.applied.send_if_modified(|old| std::mem::replace(old, applied) != applied)
            && position.0 > self.shared.burst_after.load(Relaxed)
        {
            self.shared.bursts.send_replace(());
        }
        self.shared.applied_mark.raise(index);
        self.locks.flush(&self.machine, position);
        self.sequences.flush(&self.machine, position);
        self.shared.set_jobs(self.machine.jobs.open());
        *self.shared.tally.lock() = self.tally;
        *self.shared.timeline.lock() = self.machine.lineage.timeline;

        let due = self.replies.partition_point(|&(at, ..)| at <= position.min(limit));
        let corrected = |(at, ticket, reply)| (ticket, self.voids.correct(at, reply));
        self.shared.answer(self.replies.drain(..due).map(corrected));
        self.voids.passed(position, limit, &self.shared);
    }
}
