//! The replicated state machine: everything that is a function of the log alone.

use bytes::Bytes;
use interlock_certifier::{Certified, Certifier, FenceChange, Roster};
use interlock_link::LockRelease;
use interlock_peer::{Committed, Deduplicator, Index};
use interlock_writeset::{
    FenceId, FormatVersion, MemberId, Position, Registration, Verdict, WriteSet, codec,
};
use serde::{Deserialize, Serialize};

use crate::Failure;
use crate::apply::{ApplyTask, ApplyWork, confirmation_of};
use crate::command::{CommandId, CommandReply, GateCommand, LogCommand, Requester};
use crate::fences::FenceEvent;
use crate::format::{FORMATS, upgrade_task};
use crate::jobs::{CommandOrigin, JobEnd, OpenJobs};
use crate::timeline::TimelineTracker;
use crate::voiding::{FailureReports, VoidEvent};

/// The certifier and all else that every member derives from the log. A checkpoint holds it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StateMachine {
    /// The format of the last entry that was read. A rule that is new in some format must look at
    /// this, so that every release draws the same verdicts from the same log.
    pub format: FormatVersion,
    /// The last entry that was read.
    pub index: Index,
    /// The last position that PostgreSQL had to store. A PostgreSQL that is behind it is missing
    /// commits that reading on from `index` would not bring back.
    pub stored: Position,
    pub certifier: Certifier,
    pub timelines: TimelineTracker,
    pub jobs: OpenJobs,
    pub reports: FailureReports,
    repeats: Deduplicator,
    #[cfg(feature = "next-release")]
    #[serde(skip)]
    pub checked: u64,
}

/// What one command came to.
pub struct CommandResult {
    pub position: Position,
    pub requester: Requester,
    /// Who proposed it, and when by that member's clock. No verdict depends on the time.
    pub member: MemberId,
    pub proposed_at: i64,
    pub effect: Effect,
}

/// What a command asks of the member that has read it. An ordinary commit sets `reply` and `task`.
#[derive(Default)]
pub struct Effect {
    /// Nothing, if its proposer is to go on waiting or does not wait.
    pub reply: Option<CommandReply>,
    /// What there is to apply at its position.
    pub task: Option<ApplyTask>,
    /// Locks that end here.
    pub release: Option<(Registration, LockRelease)>,
    /// The roster, if this command may have changed it.
    pub roster: Option<Box<Roster>>,
    /// A member has announced its version of PostgreSQL.
    pub is_announcement: bool,
    /// The jobs that this command ended, or refused.
    pub endings: Vec<JobEnd>,
    pub voiding: Option<Box<VoidEvent>>,
    pub fence: Option<Box<(FenceId, FenceEvent)>>,
}

impl StateMachine {
    /// The state machine of the empty log of the group with this id.
    pub fn of_group(group: u128) -> Self {
        Self { timelines: TimelineTracker::of_group(group), ..Self::default() }
    }

    /// The log can be trimmed up to this entry, once this state is saved.
    pub fn log_needed_after(&self) -> Index {
        self.jobs.first_needed().map_or(self.index, |first| first - 1)
    }

    /// Reads the next entry, and passes on the result of each command, unless the entry is a
    /// repeat.
    pub fn read(
        &mut self,
        entry: &Committed,
        mut each: impl FnMut(CommandResult),
    ) -> Result<(), Failure> {
        assert!(entry.index > self.index, "entry {} is not after {}", entry.index, self.index);
        if let Some((_, membership)) = &entry.membership {
            FORMATS.check(membership.format).map_err(Failure::Format)?;
            self.jobs.versions.0.retain(|id, _| membership.addresses.contains_key(id));
            let before = std::mem::replace(&mut self.format, membership.format);
            // A group is founded on a database that is in its format already.
            if self.format > before && self.index > 0 {
                each(self.upgrade_from(before));
            }
        }
        let malformed = |error| Failure::Log(format!("entry {}: {error}", entry.index));
        self.index = entry.index;
        self.timelines.read(entry);
        let Some(proposal) = entry.proposal.as_ref().filter(|it| self.repeats.admit(it)) else {
            return Ok(());
        };
        for bytes in &proposal.commands {
            let (command_id, proposed_at, command) =
                LogCommand::decode(bytes).map_err(malformed)?;
            let requester = Requester { incarnation: proposal.incarnation, command_id };
            let effect =
                self.decide(proposal.member, requester, command, bytes).map_err(malformed)?;
            let position = self.certifier.position();
            if matches!(effect.task, Some(ApplyTask::Apply(_))) {
                self.stored = position;
            }
            each(CommandResult {
                position,
                requester,
                member: proposal.member,
                proposed_at,
                effect,
            });
        }
        Ok(())
    }

    /// Gives a raise of the format a position, at which the database is upgraded. Nobody waits for it.
    fn upgrade_from(&mut self, before: FormatVersion) -> CommandResult {
        self.stored = self.certifier.advance();
        CommandResult {
            position: self.stored,
            requester: Requester { incarnation: 0, command_id: CommandId(0) },
            member: MemberId(0),
            proposed_at: 0,
            effect: Effect { task: Some(upgrade_task(before, self.format)), ..Effect::default() },
        }
    }

    /// Has the certifier decide a write set. One that commits becomes a task for the appliers.
    fn decide_write_set(&mut self, encoded: Bytes) -> Result<Effect, codec::Malformed> {
        let set: WriteSet = codec::decode(&encoded)?;
        let Certified { verdict, depends_on } = self.certifier.certify(&set);
        let has_committed = verdict == Verdict::Commit;
        let release = |held| LockRelease::of_write_set(&held, has_committed);
        let mut effect = Effect {
            reply: Some(CommandReply::Verdict(verdict)),
            release: set.locks.map(|held| (held.registration, release(held))),
            ..Effect::default()
        };
        // A commit that only locked rows is applied too. Until snapshots have moved past it, every
        // writer of those rows would lose to it.
        if has_committed {
            self.reports.committed(self.certifier.position(), || set.saw());
            let changes = encoded.slice_ref(set.changes);
            let work = ApplyWork {
                changes,
                depends_on,
                alone: set.alone,
                write_set: encoded,
                ..ApplyWork::default()
            };
            effect.task = Some(ApplyTask::Apply(work));
        }
        Ok(effect)
    }

    /// Carries out one command, which takes exactly one position. `bytes` are its encoding.
    fn decide(
        &mut self,
        member: MemberId,
        requester: Requester,
        command: LogCommand,
        bytes: &Bytes,
    ) -> Result<Effect, codec::Malformed> {
        let mut effect = Effect::default();
        match command {
            LogCommand::Write(encoded) => return self.decide_write_set(bytes.slice_ref(encoded)),
            #[cfg(feature = "next-release")]
            LogCommand::CheckedWrite(checksum, encoded) => {
                crate::next_release::check(self.format, checksum, encoded)?;
                self.checked += 1;
                return self.decide_write_set(bytes.slice_ref(encoded));
            }
            LogCommand::Job(job, command) => {
                effect.reply = command.is_answered().then_some(CommandReply::Done);
                let from =
                    CommandOrigin { member, incarnation: requester.incarnation, index: self.index };
                effect.endings = self.jobs.decide(&mut self.certifier, from, job, command)?;
                effect.task = effect
                    .endings
                    .iter()
                    .find_map(|it| it.source.clone())
                    .map(ApplyTask::commit_of);
            }
            LogCommand::Settle(name) => {
                if let Some(job) = self.certifier.job_named(name) {
                    let ending = self.jobs.abort(&mut self.certifier, job, Ok(Verdict::Disowned));
                    effect.endings.extend(ending);
                }
                let outcome = match self.timelines.timeline.has_issued(name) {
                    true => self.certifier.settle(name),
                    false => self.certifier.recall(name),
                };
                effect.reply = Some(CommandReply::Outcome(name, outcome));
                // Names are born at the stored position, which must keep ahead of what is forgotten.
                effect.task = Some(ApplyTask::Apply(ApplyWork::default()));
            }
            LogCommand::Void(command) => {
                let event = self.reports.decide(self.certifier.advance(), member, command);
                if let Some(VoidEvent::Voided(void)) = &event {
                    let names = void.victims.iter().filter_map(|victim| victim.name);
                    names.for_each(|name| self.certifier.void(name));
                    if void.is_forced {
                        self.certifier.distrust_snapshots_from(void.first());
                    }
                    effect.task = Some(confirmation_of(void));
                }
                effect.voiding = event.map(Box::new);
            }
            LogCommand::Fence(id, change) => {
                self.certifier.change_fence(id, member, &change);
                effect.reply =
                    matches!(change, FenceChange::Extend(_)).then_some(CommandReply::Done);
                effect.fence = Some(Box::new((id, FenceEvent::Changed(change))));
            }
            LogCommand::Gate(id, GateCommand::Close(spec)) => {
                self.certifier.change_fence(id, member, &FenceChange::Extend(Vec::new()));
                let members = self.certifier.roster().registrations().map(|it| it.0).collect();
                let locks = bytes.slice_ref(spec.locks);
                let event =
                    FenceEvent::Close { pid: spec.pid, locks, may_wait: spec.may_wait, members };
                effect.fence = Some(Box::new((id, event)));
            }
            LogCommand::Gate(id, GateCommand::Closed { at, has_refused }) => {
                self.certifier.advance();
                effect.fence = Some(Box::new((id, FenceEvent::Closed { at, member, has_refused })));
            }
            LogCommand::Roster(command) => {
                self.certifier.change_roster(member, command);
                effect.endings = self.jobs.abort_evicted(&mut self.certifier);
                effect.roster = Some(Box::new(self.certifier.roster().clone()));
            }
            LogCommand::Release(registration, release) => {
                self.certifier.advance();
                effect.release = Some((registration, release));
            }
            LogCommand::Heartbeat => {
                self.certifier.advance();
                effect.reply = Some(CommandReply::Done);
                effect.task = Some(ApplyTask::Apply(ApplyWork::default()));
            }
            LogCommand::PostgresVersion(version) => {
                self.certifier.advance();
                self.jobs.versions.0.insert(member, version);
                effect.is_announcement = true;
                effect.reply = Some(CommandReply::Done);
            }
            LogCommand::Mark(token) => {
                self.certifier.advance();
                effect.reply = Some(CommandReply::Done);
                effect.task = Some(ApplyTask::Mark(token));
            }
        }
        Ok(effect)
    }
}
