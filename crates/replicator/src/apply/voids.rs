//! What the apply loop knows of voids, and how it applies a voided commit: as a row that saves it.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use interlock_changes::{Change, Summary, Voided};
use interlock_link::{Attempt, Changes, Fragment, Phase};
use interlock_writeset::{Outcome, Position, Verdict, WriteSet, codec};
use tokio::sync::watch;

use super::applier::Applier;
use super::job_session::{Interruption, JobSession};
use super::schedule::{Batch, Schedule, Task, Work};
use super::worker::WorkerContext;
use super::{ApplyLoop, Ended};
use crate::command::{Command, Reply};
use crate::jobs::{Pieces, Source};
use crate::state::Shared;
use crate::voiding::{Event, Lives, Void};
use crate::{Failure, JobError};

pub struct Voids {
    lives: Arc<Lives>,
    /// Names this replicator's `Start`.
    life: u64,
    started_at: Option<Position>,
    /// In the order of the log. Each is kept until everything before it is applied and answered.
    known: VecDeque<Arc<Void>>,
}

impl Voids {
    /// Logs this replicator's start.
    pub fn start(shared: &Shared) -> Self {
        let (lives, life) = (shared.hooks.lives.clone(), rand::random());
        let start = if shared.is_replica() { lives.follow(life) } else { lives.start(life) };
        shared.announce(Command::Void(start));
        Self { lives, life, started_at: None, known: VecDeque::new() }
    }

    /// Whether the log has been read up to this replicator's start. If so, all voids are known that
    /// an earlier life of this member had a part in.
    pub fn has_read_start(&self) -> bool {
        self.started_at.is_some()
    }

    pub fn started_at(&self) -> Option<Position> {
        self.started_at
    }

    /// The last commit whose void has been read, and is not yet applied.
    pub fn last(&self) -> Option<Position> {
        self.known.back().map(|void| void.first())
    }

    pub fn is_empty(&self) -> bool {
        self.known.is_empty()
    }

    /// Takes in an event at `position`. Reading ahead may have brought it once already.
    pub fn learn(&mut self, position: Position, event: Event, schedule: &mut Schedule) {
        match event {
            Event::Started(life) if life == self.life => {
                self.started_at = Some(position);
                self.lives.start_is_logged(life);
            }
            Event::Voided(void) if self.known.back().is_none_or(|last| last.at < void.at) => {
                let last = void.victims.last().expect("a void has a victim").position;
                schedule.isolate(void.first()..=last);
                self.lives.void_is_logged(void.first());
                self.known.push_back(void.into());
            }
            _ => {}
        }
    }

    /// The void that has the commit at `position` among its victims.
    pub fn of(&self, position: Position) -> Option<&Arc<Void>> {
        self.known.iter().find(|void| void.victim_at(position).is_some())
    }

    /// For each void that is decided after `position`, how many of its victims lie before that.
    pub fn victims_before(&self, position: Position) -> Vec<(Position, usize)> {
        let earlier = |void: &Void| void.victims.iter().filter(|it| it.position < position).count();
        let counts = self.known.iter().map(|void| (void.at, earlier(void)));
        counts.filter(|&(at, count)| at > position && count > 0).collect()
    }

    pub fn is_decided_at(&self, position: Position) -> bool {
        self.known.iter().any(|void| void.at == position)
    }

    /// Mends an answer that the state machine gave at `position`, before it had come to a void.
    pub fn correct(&self, position: Position, reply: Reply) -> Reply {
        match reply {
            Reply::Verdict(Verdict::Commit) if let Some(void) = self.of(position) => {
                let message = "transaction was rolled back, because the members could not apply it";
                let detail = format!(
                    "It is saved in interlock.voided, at position {position}. The error was: {}",
                    void.reason(position)
                );
                Reply::Aborted(JobError::new("58000", message, Some(&detail)).into())
            }
            Reply::Outcome(name, Outcome::Committed)
                if let Some(void) = (self.known.iter())
                    .find(|void| void.victims.iter().any(|it| it.name == Some(name))) =>
            {
                Reply::Outcome(
                    name,
                    if void.is_forced { Outcome::Unknown } else { Outcome::Aborted },
                )
            }
            reply => reply,
        }
    }

    /// Everything up to `applied` is visible, and answered as far as the pace's `limit`.
    pub fn passed(&mut self, applied: Position, limit: Position, shared: &Shared) {
        while self.known.pop_front_if(|void| void.at <= applied.min(limit)).is_some() {}
        let has_started = &shared.voiding.has_started;
        if self.started_at.is_some_and(|at| at <= applied) && !*has_started.borrow() {
            has_started.send_replace(true);
        }
    }
}

/// The task at a void's own position. It fails on a member that applied one of the victims.
pub fn confirmation_of(void: &Void) -> Task {
    let mut changes = Vec::new();
    Change::ConfirmVoid { at: void.at, commits: void.victims.len() as u64 }.write(&mut changes);
    Task::Apply(Work { changes: changes.into(), alone: true, ..Work::default() })
}

/// Yields the changes that are applied in place of a voided commit: a row for each of its parts.
struct Record {
    void: Arc<Void>,
    position: Position,
    summary: String,
    write_set: Option<Bytes>,
    pieces: Option<Pieces>,
    part: u32,
}

impl Record {
    async fn of(
        shared: &Shared,
        void: Arc<Void>,
        position: Position,
        work: &Work,
    ) -> Result<Self, Failure> {
        let write_set = work.write_set.clone();
        let summary = summarize(shared, work).await?;
        tracing::warn!(
            "voiding the commit at position {position} ({summary}): {}",
            void.reason(position)
        );
        let in_pieces = work.job.as_ref().filter(|job| job.fragments.is_some());
        let pieces = in_pieces.map(|job| Pieces::of(&shared.peer, job));
        Ok(Self { void, position, summary, write_set: Some(write_set), pieces, part: 0 })
    }

    async fn next(&mut self) -> Result<Option<Bytes>, Failure> {
        let bytes = match (self.write_set.take(), &mut self.pieces) {
            (None, Some(pieces)) => pieces.next().await?,
            (write_set, _) => write_set,
        };
        let Some(bytes) = bytes else { return Ok(None) };
        let voided = Voided {
            position: self.position,
            voided_at: self.void.at,
            name: self.void.victim_at(self.position).and_then(|victim| victim.name),
            is_forced: self.void.is_forced,
            summary: &self.summary,
            error: &self.void.reason(self.position),
            part: self.part,
            write_set: &bytes,
        };
        self.part += 1;
        let mut changes = Vec::new();
        Change::Void(voided).write(&mut changes);
        Ok(Some(changes.into()))
    }
}

/// Says what a commit changes.
pub async fn summarize(shared: &Shared, work: &Work) -> Result<String, Failure> {
    let mut summary = Summary::default();
    summary.add(&work.changes);
    if let Some(job) = &work.job {
        let mut pieces = Pieces::of(&shared.peer, job);
        while let Some(piece) = pieces.next().await? {
            summary.add(&piece);
        }
    }
    Ok(summary.to_string())
}

impl ApplyLoop {
    /// Saves a voided commit, as the batch that would have applied it.
    pub(super) fn hand_out_record(&mut self, mut applier: Applier, void: Arc<Void>, batch: Batch) {
        let Batch { after, upto, digest, .. } = batch;
        let work = self.schedule.last_handed_out().expect("it is under way").clone();
        work.job.as_ref().inspect(|source| self.workers.roll_back(source.job));
        self.tally.voided += 1;
        self.last_record = upto;
        let (shared, context) = (self.shared.clone(), self.workers.context());
        self.busy.spawn(async move {
            let save = async {
                let mut record = Record::of(&shared, void, upto, &work).await?;
                let Some(job) = work.job else {
                    let write_sets =
                        Vec::from_iter(record.next().await?.map(|it| (it, Phase::Early)));
                    let record = batch.record.map(|it| it.summarized_as("voided"));
                    return applier
                        .apply(Batch {
                            after,
                            upto,
                            digest,
                            write_sets,
                            record,
                            ..Batch::default()
                        })
                        .await;
                };
                save_job(context, job, record, batch).await.map_err(|why| match why {
                    Interruption::NoBackend(failure) | Interruption::Failure(failure) => failure,
                    Interruption::Error(error) => Failure::Apply(error.to_string()),
                    Interruption::GaveWay => Failure::Apply("another job was in its way".into()),
                })
            };
            let result = save.await;
            Ended { applier, after, upto, result }
        });
    }
}

/// A job may be too large for one message, so its rows are sent one by one, in one transaction.
async fn save_job(
    context: Arc<WorkerContext>,
    job: Source,
    mut record: Record,
    batch: Batch,
) -> Result<(), Interruption> {
    let (_turn, is_due) = watch::channel(Some(batch.clone()));
    let mut session = JobSession::begin(context, job, is_due, &<_>::default()).await?;
    while let Some(row) = record.next().await? {
        session
            .replay(&Fragment {
                changes: Changes(&row),
                attempt: Attempt::Decided,
                allows_earlier_release: false,
            })
            .await?;
    }
    session.commit(&batch).await
}

pub fn decode(write_set: &[u8]) -> Result<WriteSet<'_>, Failure> {
    codec::decode(write_set).map_err(unreadable)
}

pub fn unreadable(error: impl std::fmt::Display) -> Failure {
    Failure::Log(error.to_string())
}

#[cfg(test)]
mod tests {
    use interlock_writeset::Timeline;

    use super::*;
    use crate::voiding::Victim;

    #[test]
    fn a_question_that_was_logged_before_an_order_is_not_told_aborted() {
        let name = Timeline::default().issue(Position(0), 1);
        let victims = vec![Victim { position: Position(1), name: Some(name) }];
        let void = Void { at: Position(3), victims, error: String::new(), is_forced: true };
        let voids = Voids {
            lives: Lives::new().unwrap().into(),
            life: 0,
            started_at: None,
            known: [void.into()].into(),
        };
        let answer = voids.correct(Position(2), Reply::Outcome(name, Outcome::Committed));
        assert!(matches!(answer, Reply::Outcome(_, Outcome::Unknown)));
    }
}
