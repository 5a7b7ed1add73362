//! The loop that reads the log, has it certified, feeds the appliers and hands out the answers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use interlock_certifier::Forgotten;
use interlock_peer::{Committed, Index};
use interlock_writeset::Position;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use super::applier::Applier;
use super::blockers::Blockers;
use super::rate_limit::ApplyRateLimit;
use super::record::CommitClock;
use super::schedule::{NextTask, Schedule, ScheduledBatch};
use super::side_effects::EntriesSummary;
use super::voids::KnownVoids;
use super::{ApplyTask, StateMachineRequests};
use crate::command::{CommandId, CommandReply, Requester};
use crate::fences::GateWaits;
use crate::jobs::Workers;
use crate::locks::{LockService, NoteInbox};
use crate::postgres::SystemConnection;
use crate::state::{Applied, ReplicatorState};
use crate::state_machine::{CommandResult, StateMachine};
use crate::{Failure, ReplicatorCounters};

/// Log read at one go. Certifying more than this between batches would leave appliers idle.
pub(super) const READ_BYTES: usize = 128 << 10;

/// How long apply stands still for a mark.
const MARK_PATIENCE: Duration = Duration::from_secs(5);

/// A batch that is no longer under way.
pub(super) struct FinishedBatch {
    pub applier: Applier,
    pub after: Position,
    pub upto: Position,
    pub result: Result<(), Failure>,
}

/// The state of the replicator's thread. It runs on every member, the leader included.
pub(super) struct ApplyLoop {
    pub shared: Arc<ReplicatorState>,
    pub machine: StateMachine,
    pub schedule: Schedule,
    pub locks: LockService,
    /// Free appliers. The last to come back goes first, because its caches are warm.
    pub free: Vec<Applier>,
    pub busy: JoinSet<FinishedBatch>,
    pub voids: KnownVoids,
    /// The last voided commit whose record was handed out.
    pub last_record: Position,
    /// The last commit that goes alone, as that of a job does.
    pub last_alone: Position,
    pub workers: Workers,
    pub gate_waits: GateWaits,
    /// Entries that are not all applied yet, each with its last position.
    entries: VecDeque<(Position, Index)>,
    /// Answers for this process that wait for their position to be applied.
    replies: VecDeque<(Position, CommandId, CommandReply)>,
    pub tally: ReplicatorCounters,
    rate_limit: ApplyRateLimit,
    clock: CommitClock,
}

impl ApplyLoop {
    /// Opens the appliers, and finds out up to which position PostgreSQL has applied the log.
    pub async fn connect(
        shared: Arc<ReplicatorState>,
        machine: StateMachine,
        lock_notes: NoteInbox,
    ) -> Result<Self, Failure> {
        let mut control = SystemConnection::open(&shared.config).await?;
        let stored = control.position("SELECT interlock.recover()").await?;
        if stored < machine.stored {
            return Err(Failure::Damaged(format!(
                "PostgreSQL is at position {stored}, but the checkpoint needs {}",
                machine.stored
            )));
        }
        shared.postgres_versions.send_replace(machine.jobs.versions.clone());
        let horizon = machine.certifier.horizon();
        shared.archive.receive(horizon, Forgotten { lost_up_to: horizon, ..Forgotten::default() });
        let mut connections = Vec::new();
        for _ in 0..shared.config.appliers.max(1) {
            connections.push(SystemConnection::open(&shared.config).await?);
        }
        let pids = connections.iter().map(SystemConnection::pid).collect();
        let blockers = Arc::new(Blockers::new(shared.clone(), control, pids));
        let mut free = Vec::new();
        for connection in connections {
            free.push(Applier::new(connection, blockers.clone()).await?);
        }
        let mut schedule = Schedule::new(machine.certifier.position(), stored);
        if let Some(under_way) = shared.hooks.crashes.lock().under_way() {
            schedule.isolate(under_way);
        }
        Ok(Self {
            locks: LockService::new(shared.clone(), lock_notes, machine.certifier.roster()),
            voids: KnownVoids::start(&shared),
            last_record: Position::default(),
            last_alone: Position::default(),
            workers: Workers::new(shared.clone(), blockers),
            gate_waits: GateWaits::default(),
            shared,
            schedule,
            entries: VecDeque::from([(machine.certifier.position(), machine.index)]),
            machine,
            free,
            busy: JoinSet::new(),
            replies: VecDeque::new(),
            tally: ReplicatorCounters::default(),
            rate_limit: ApplyRateLimit::new(),
            clock: CommitClock::default(),
        })
    }

    /// Follows the log until something fails. Each round hands out batches, sends the replies that
    /// are due, and then waits for a batch to end or for more of the log.
    pub async fn run(mut self, mut requested: StateMachineRequests) -> Result<(), Failure> {
        self.await_earlier_voids().await?;
        let mut reader = self.shared.peer.reader(self.machine.index);
        let mut pace = self.shared.pace.subscribe();
        let mut service_states = self.shared.service_states.subscribe();
        let mut lock_ticks = tokio::time::interval(interlock_locks::TICK);
        lock_ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            self.rate_limit.per_second = self.shared.apply_rate.load(Relaxed);
            self.dispatch().await;
            self.locks.take_notes();
            let awaits_recovery = self.start_trials();
            let limit = *pace.borrow_and_update();
            self.publish(limit);
            let paced = self.replies.front().is_some_and(|&(position, ..)| position > limit);
            let capped = self.rate_limit.per_second > 0 && self.schedule.has_waiting();
            tokio::select! {
                biased;
                Some(ended) = self.busy.join_next() => match ended.expect("an applier panicked") {
                    FinishedBatch { applier, upto, result: Ok(()), .. } => {
                        if self.schedule.committed(upto) {
                            self.tally.last_commit = upto;
                        }
                        self.free.push(applier);
                    }
                    failed => self.recover(failed).await?,
                },
                _ = lock_ticks.tick() => self.locks.tick(),
                Some(request) = requested.recv() => drop(request.send(self.machine.clone())),
                entries = reader.next(READ_BYTES), if self.schedule.has_room() => {
                    self.read_entries(&entries.map_err(|error| Failure::Log(error.to_string()))?)?;
                }
                () = self.locks.hear() => {}
                _ = service_states.changed(), if awaits_recovery => {}
                _ = pace.changed(), if paced => {}
                () = async { tokio::time::sleep(ApplyRateLimit::STEP).await }, if capped => {}
            }
        }
    }

    /// Runs log entries through the state machine, which certifies their write sets. Each commit is
    /// queued for the appliers, and each reply for the moment when its position is applied.
    fn read_entries(&mut self, entries: &[Committed]) -> Result<(), Failure> {
        let mut summary = EntriesSummary::default();
        let mut results = Vec::new();
        for entry in entries {
            self.machine.read(entry, |result| results.push(result))?;
            if entry.membership.is_some() && self.machine.format != self.shared.format() {
                self.shared.adopt_format(self.machine.format)?;
            }
            for CommandResult { position, requester, member, proposed_at, mut effect } in
                results.drain(..)
            {
                summary.add(&effect);
                if effect.task.as_ref().is_some_and(ApplyTask::goes_alone) {
                    self.last_alone = position;
                }
                if self.shared.config.records_batches {
                    let work = effect.task.as_mut().and_then(ApplyTask::work);
                    self.clock.stamp(member, proposed_at, work);
                }
                self.schedule.push(position, effect.task.take());
                if let Some(reply) = effect.reply.take() {
                    self.queue_reply(position, requester, reply);
                }
                self.pass_on_side_effects(position, requester, effect);
            }
            if entry.membership.is_some() {
                self.shared.postgres_versions.send_replace(self.machine.jobs.versions.clone());
            }
            self.entries.push_back((self.machine.certifier.position(), entry.index));
            let commands = entry.proposal.iter().flat_map(|proposal| &proposal.commands);
            self.tally.log_bytes += commands.map(|bytes| bytes.len() as u64).sum::<u64>();
        }
        self.finish_entries(summary);
        Ok(())
    }

    /// Counts a reply. If it is for this process, keeps it until `position` is applied.
    pub(super) fn queue_reply(&mut self, position: Position, to: Requester, reply: CommandReply) {
        self.tally.count(&reply);
        if to.incarnation == self.shared.peer.incarnation() {
            self.replies.push_back((position, to.command_id, reply));
        }
    }

    /// Gives a batch to each free applier, as far as the schedule has any.
    async fn dispatch(&mut self) {
        while !self.free.is_empty() {
            let allowance = self.rate_limit.allowance();
            match self.schedule.next(allowance) {
                Some(NextTask::Batch(batch)) => self.hand_out(batch),
                Some(NextTask::Mark(token, position)) => {
                    let hook = (self.shared.hooks.mark)(token, position);
                    let _ = tokio::time::timeout(MARK_PATIENCE, hook).await;
                }
                None => break,
            }
        }
    }

    /// Starts one batch. An ordinary one goes to an applier, in the last branch.
    fn hand_out(&mut self, mut batch: ScheduledBatch) {
        if self.shared.config.records_batches {
            batch.record = self.schedule.record_of_last();
        }
        self.tally.batches += 1;
        self.rate_limit.spend(batch.commits);
        let mut applier = self.free.pop().expect("batches are cut for free appliers");
        let ScheduledBatch { after, upto, .. } = batch;
        let ended = move |applier, result| FinishedBatch { applier, after, upto, result };
        if let Some(void) = self.voids.of(upto).cloned() {
            self.hand_out_record(applier, void, batch);
        } else if self.shared.hooks.crashes.lock().is_culprit(upto) {
            let failure = Failure::Apply("PostgreSQL crashes whenever it is applied".into());
            self.busy.spawn(async move { ended(applier, Err(failure)) });
        } else if let Some(major) = batch.job.as_ref().and_then(|job| job.postgres_major)
            && major != self.shared.config.postgres_major
        {
            // Only an old disk, or a copy that was under way while its donor was upgraded, gets here.
            let failure = Failure::Damaged(format!("a schema change needs PostgreSQL {major}"));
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

    /// Tells the rest of the member what is applied, and answers up to the pace's `limit`.
    pub(super) fn publish(&mut self, limit: Position) {
        let position = self.schedule.applied();
        let mut index = self.shared.applied.borrow().index;
        while let Some((_, ended)) = self.entries.pop_front_if(|(last, _)| *last <= position) {
            index = ended;
        }
        let has_job = position < self.last_alone || !self.machine.jobs.open().is_empty();
        self.shared.freshness.has_job.store(has_job, SeqCst);
        let applied = Applied { position, index };
        self.shared.applied.send_if_modified(|old| std::mem::replace(old, applied) != applied);
        self.publish_side_effects(position);
        *self.shared.tally.lock() = self.tally;

        let due = self.replies.partition_point(|&(at, ..)| at <= position.min(limit));
        let corrected = |(at, command_id, reply)| (command_id, self.voids.correct(at, reply));
        self.shared.answer(self.replies.drain(..due).map(corrected));
        self.voids.passed(position, limit, &self.shared);
    }
}
