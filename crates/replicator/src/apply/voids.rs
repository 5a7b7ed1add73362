//! What the apply loop knows of voids, and how it applies a voided commit: as a row that saves it.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use interlock_changes::{Change, Voided};
use interlock_writeset::{Outcome, Position, Verdict, WriteSet, codec};

use super::schedule::{Schedule, Task, Work};
use crate::command::{Command, Reply};
use crate::jobs::JobCommand;
use crate::shared::Shared;
use crate::voiding::{Event, Void, VoidCommand};
use crate::{Failure, JobError};

pub struct Voids {
    /// Names this replicator's `Start`.
    life: u64,
    started_at: Option<Position>,
    /// In the order of the log. Each is kept until everything before it is applied and answered.
    known: VecDeque<Arc<Void>>,
}

impl Voids {
    /// Logs this replicator's start.
    pub fn start(shared: &Shared) -> Self {
        let life = rand::random();
        shared.announce(Command::Void(VoidCommand::Start(life)));
        Self { life, started_at: None, known: VecDeque::new() }
    }

    /// Whether the log has been read up to this replicator's start. If so, all voids are known that
    /// an earlier life of this member had a part in.
    pub fn has_read_start(&self) -> bool {
        self.started_at.is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.known.is_empty()
    }

    /// Takes in an event at `position`. Reading ahead may have brought it once already.
    pub fn learn(&mut self, position: Position, event: Event, schedule: &mut Schedule) {
        match event {
            Event::Started(life) if life == self.life => self.started_at = Some(position),
            Event::Voided(void) if self.known.back().is_none_or(|last| last.at < void.at) => {
                let last = void.victims.last().expect("a void has a victim").position;
                schedule.isolate(void.first()..=last);
                self.known.push_back(void.into());
            }
            _ => {}
        }
    }

    /// The void that has the commit at `position` among its victims.
    pub fn of(&self, position: Position) -> Option<&Arc<Void>> {
        self.known.iter().find(|void| void.victim_at(position).is_some())
    }

    pub fn is_decided_at(&self, position: Position) -> bool {
        self.known.iter().any(|void| void.at == position)
    }

    /// Mends an answer that the ledger gave at `position`, before it had come to a void.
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
                if self.known.iter().flat_map(|it| &it.victims).any(|it| it.name == Some(name)) =>
            {
                Reply::Outcome(name, Outcome::Aborted)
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

/// The changes that are applied in place of a voided commit.
pub async fn record_of(
    shared: &Shared,
    void: &Void,
    position: Position,
    work: &Work,
) -> Result<Bytes, Failure> {
    let write_set = write_set_of(shared, work).await?;
    let (error, name) = (void.reason(position), void.victim_at(position).and_then(|it| it.name));
    let summary = interlock_changes::summarize(decode(&write_set)?.changes);
    tracing::warn!("voiding the commit at position {position} ({summary}): {error}");
    let mut changes = Vec::new();
    let voided = Voided {
        position,
        voided_at: void.at,
        name,
        is_forced: void.is_forced,
        error: &error,
        summary: &summary,
        write_set: &write_set,
    };
    Change::Void(voided).write(&mut changes);
    Ok(changes.into())
}

/// The encoded write set of a commit. A job's is read from the log again.
pub async fn write_set_of(shared: &Shared, work: &Work) -> Result<Bytes, Failure> {
    let Some(source) = work.job else { return Ok(work.write_set.clone()) };
    let mut reader = shared.peer.reader(source.first - 1);
    loop {
        let entries = reader.next(0).await.map_err(unreadable)?;
        let proposals = entries.iter().filter_map(|entry| entry.proposal.as_ref());
        for bytes in proposals.flat_map(|proposal| &proposal.commands) {
            if let (_, Command::Job(job, JobCommand::Prepare(prepare))) =
                Command::decode(bytes).map_err(unreadable)?
                && job == source.job
            {
                return Ok(bytes.slice_ref(prepare.write_set));
            }
        }
    }
}

pub fn decode(write_set: &[u8]) -> Result<WriteSet<'_>, Failure> {
    codec::decode(write_set).map_err(unreadable)
}

pub fn unreadable(error: impl std::fmt::Display) -> Failure {
    Failure::Log(error.to_string())
}
