//! Everything that is a function of the log alone, at one index of it.

use bytes::Bytes;
use interlock_certifier::{Certifier, Roster, Screening, ScreeningSwitch, Stamp};
use interlock_changes::{Change, keys};
use interlock_link::LockRelease;
use interlock_peer::{Committed, Index, Repeats};
use interlock_writeset::{
    Claim, FORMAT_ROLLING, MemberId, Position, Registration, Verdict, WriteSet, codec,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::apply::{Task, Work, confirmation_of};
use crate::command::{Caller, Command, Reply, Ticket};
use crate::format::screening_state;
use crate::jobs::{Board, Ending, Proposer};
use crate::timeline::Lineage;
use crate::voiding::{Event, Reports};
use crate::{FORMAT_NEWEST, Failure};

/// The state a checkpoint holds. `format.rs` says how to change it, or anything in it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StateMachine {
    /// The last entry that was read.
    pub index: Index,
    /// The last position that PostgreSQL had to store. A PostgreSQL that is behind it is missing
    /// commits that reading on from `index` would not bring back.
    pub stored: Position,
    /// Names the commits up to `stored`. PostgreSQL keeps it with its position, which alone would
    /// not show that the two went the same way there.
    pub digest: u64,
    pub certifier: Certifier,
    pub lineage: Lineage,
    pub jobs: Board,
    pub reports: Reports,
    pub repeats: Repeats,
    pub screening: Screening,
    /// The last format that the log has raised the group to. A checkpoint has it in its header.
    #[serde(skip)]
    pub raised_to: u32,
}

/// Something to be done with the state machine as it stands between two entries.
pub type MachineRequest = Box<dyn FnOnce(&StateMachine) + Send>;

/// What one command came to.
pub struct Step {
    pub position: Position,
    pub caller: Caller,
    pub member: MemberId,
    /// By that member's clock, in microseconds since 1970. No verdict may depend on it.
    pub proposed_at: i64,
    pub effect: Effect,
}

#[derive(Default)]
pub struct Effect {
    /// Nothing, if the caller is to go on waiting or does not wait.
    pub reply: Option<Reply>,
    pub task: Option<Task>,
    /// If that is the commit of an ordinary write set, all its claims.
    pub claims: Option<Vec<Claim>>,
    /// Locks that end here.
    pub release: Option<(Registration, LockRelease)>,
    /// The keys that are fenced from here on.
    pub fenced: Vec<interlock_writeset::Key>,
    /// The roster, if this command may have changed it.
    pub roster: Option<Box<Roster>>,
    /// The jobs that this command ended, or refused.
    pub endings: Vec<Ending>,
    pub voiding: Option<Box<Event>>,
}

impl StateMachine {
    /// The state machine of the empty log of the group with this id.
    pub fn of_group(group: u128) -> Self {
        Self { lineage: Lineage::of_group(group), ..Self::default() }
    }

    /// The log can be trimmed up to this entry, once this state is saved.
    pub fn log_needed_after(&self) -> Index {
        self.jobs.first_needed().map_or(self.index, |first| first - 1)
    }

    /// Reads the next entry, and passes on a step for each command that is not a repeat.
    pub fn read(&mut self, entry: &Committed, each: impl FnMut(Step)) -> Result<(), Failure> {
        let read = self.read_commands(entry, each);
        read.map_err(|error| Failure::Log(format!("entry {}: {error}", entry.index)))?;
        if self.raised_to > FORMAT_NEWEST { Err(Failure::Format(self.raised_to)) } else { Ok(()) }
    }

    /// The format that the group uses at this place of the log.
    pub fn format(&self) -> u32 {
        self.raised_to.max(FORMAT_ROLLING)
    }

    /// Stops at a raise to a format that this build does not know.
    fn read_commands(
        &mut self,
        entry: &Committed,
        mut each: impl FnMut(Step),
    ) -> Result<(), codec::Malformed> {
        assert!(entry.index > self.index, "entry {} is not after {}", entry.index, self.index);
        self.index = entry.index;
        if let Some(skipped_values) = self.lineage.take_over_at(entry) {
            each(self.take_over(entry, skipped_values));
        }
        self.lineage.read(entry);
        let Some(proposal) = entry.proposal.as_ref().filter(|it| self.repeats.admit(it)) else {
            return Ok(());
        };
        let stamp = entry.stamp.as_deref().map(codec::decode::<Stamp>).transpose()?;
        for (number, bytes) in (0..).zip(&proposal.commands) {
            let (ticket, command, proposed_at) = Command::decode_timed(bytes)?;
            let objection = match command {
                Command::UnlockedWrite(_)
                | Command::UndatedWholeWrite(_)
                | Command::WholeWrite(..)
                | Command::WholeJob(..)
                | Command::UnlockedJob(..)
                | Command::PartlyLockedJob(..) => self.screening.objection(
                    self.certifier.roster(),
                    stamp.as_ref(),
                    number,
                    command.began_at(),
                ),
                _ => None,
            };
            let caller = Caller { incarnation: proposal.incarnation, ticket };
            // No snapshot is the worse for missing a pulse, and no database.
            let is_pulse = command == Command::Pulse;
            let before = self.certifier.position();
            let mut effect = self.decide(proposal.member, caller, command, bytes, objection)?;
            if self.raised_to > FORMAT_NEWEST {
                break;
            }
            let position = self.certifier.position();
            if let Some(Task::Apply(work)) = &mut effect.task {
                if !is_pulse {
                    // An incarnation is random, so with these it names one command for ever.
                    let name = [position.0, proposal.incarnation, proposal.sequence];
                    let name = name.map(u64::to_le_bytes);
                    // One bit less, because PostgreSQL's integers are signed.
                    self.digest = xxh3_64_with_seed(name.as_flattened(), self.digest) >> 1;
                    self.stored = position;
                }
                work.digest = self.digest;
            }
            let member = proposal.member;
            let step = |position, effect| Step { position, caller, member, proposed_at, effect };
            // A job's commit may have left spare positions.
            (before.0 + 1..position.0).for_each(|it| each(step(Position(it), Effect::default())));
            each(step(position, effect));
        }
        Ok(())
    }

    /// The first commit of a site that has taken over. It comes of the membership itself, so no client gets in before it.
    fn take_over(&mut self, entry: &Committed, skipped_values: u64) -> Step {
        // A job, a counter or a consumer could otherwise put back what it had read before.
        let jobs = Vec::from_iter(self.jobs.open().iter().map(|it| it.id()));
        let abort = |job| self.jobs.abort(&mut self.certifier, job, Ok(Verdict::LocksLost));
        let endings = jobs.into_iter().filter_map(abort).collect();
        let position = self.certifier.overrule(&[keys::SCHEMA_EPOCH, keys::all_slots()]);

        let name = [position.0, entry.index, entry.term].map(u64::to_le_bytes);
        self.digest = xxh3_64_with_seed(name.as_flattened(), self.digest) >> 1;
        self.stored = position;
        let changes = codec::encode(&Change::TakeOver { at: position, skipped_values }).into();
        let work = Work { changes, alone: true, digest: self.digest, ..Work::default() };
        Step {
            position,
            caller: Caller { incarnation: 0, ticket: Ticket(0) },
            member: MemberId(0),
            proposed_at: 0,
            effect: Effect { task: Some(Task::Apply(work)), endings, ..Effect::default() },
        }
    }

    fn decide(
        &mut self,
        member: MemberId,
        caller: Caller,
        command: Command,
        bytes: &Bytes,
        objection: Option<Verdict>,
    ) -> Result<Effect, codec::Malformed> {
        let mut effect = Effect::default();
        match command {
            Command::Write(encoded)
            | Command::UnlockedWrite(encoded)
            | Command::UndatedWholeWrite(encoded)
            | Command::WholeWrite(_, encoded) => {
                let set: WriteSet = codec::decode(encoded)?;
                let certified = self.certifier.certify_unless(objection, &set);
                effect.reply = Some(Reply::Verdict(certified.verdict));
                // Its origin may submit it again, and otherwise releases its locks itself.
                let may_return = certified.verdict == Verdict::Unscreened
                    || crate::resubmission::may_follow(certified.verdict);
                let ending = set
                    .locks
                    .filter(|it| !may_return && it.owner != crate::locks::missed_locks::NOBODY);
                effect.release = ending.map(|held| {
                    let has_committed = certified.verdict == Verdict::Commit;
                    (held.registration, LockRelease::of_write_set(&held, has_committed))
                });
                // A commit that only locked rows is applied too. Until snapshots have moved past
                // it, every writer of those rows would lose to it.
                effect.task = (certified.verdict == Verdict::Commit).then(|| {
                    self.reports.committed(self.certifier.position(), || set.saw());
                    let changes = bytes.slice_ref(set.changes);
                    Task::Apply(Work {
                        changes,
                        write_set: bytes.slice_ref(encoded),
                        depends_on: certified.depends_on,
                        alone: set.alone,
                        ..Work::default()
                    })
                });
                if effect.task.is_some() && !set.alone {
                    let mut claims = set.claims;
                    claims.extend(set.late_claims.iter().map(|it| it.1));
                    effect.claims = Some(claims);
                }
            }
            Command::Job(job, command)
            | Command::UnlockedJob(job, _, command)
            | Command::WholeJob(_, job, _, command)
            | Command::PartlyLockedJob(job, _, command) => {
                effect.reply = command.is_answered().then_some(Reply::Done);
                let from = Proposer { member, incarnation: caller.incarnation, index: self.index };
                let open = self.jobs.open().iter().find(|it| it.id() == job);
                let origin = open.map_or(member, |it| it.origin);
                effect.endings =
                    self.jobs.decide(&mut self.certifier, from, job, command, objection)?;
                let committed = effect.endings.iter().find_map(|it| it.source.clone());
                effect.task = committed.map(|source| Task::commit_of(source, origin));
            }
            Command::Settle(name) => {
                if let Some(job) = self.certifier.job_named(name) {
                    let ending = self.jobs.abort(&mut self.certifier, job, Ok(Verdict::Disowned));
                    effect.endings.extend(ending);
                }
                let outcome = match self.lineage.timeline.has_issued(name) {
                    true => self.certifier.settle(name),
                    false => self.certifier.recall(name),
                };
                effect.reply = Some(Reply::Outcome(name, outcome));
                // Names are born at the stored position, which must keep ahead of what is forgotten.
                effect.task = Some(Task::Apply(Work::default()));
            }
            Command::Void(command) => {
                let event = self.reports.decide(self.certifier.advance(), member, command);
                if let Some(Event::Voided(void)) = &event {
                    let names = void.victims.iter().filter_map(|victim| victim.name);
                    names.for_each(|name| self.certifier.void(name, void.is_forced));
                    if void.is_forced {
                        self.certifier.distrust_snapshots_from(void.first());
                    }
                    effect.task = Some(confirmation_of(void));
                }
                effect.voiding = event.map(Box::new);
            }
            Command::RaiseFence(id, keys) => {
                self.certifier.raise_fence(id, member, &keys);
                effect.fenced = keys;
                effect.reply = Some(Reply::Done);
            }
            Command::NarrowFence(id, keys) => self.certifier.narrow_fence(id, &keys),
            Command::LiftFence(id) => self.certifier.lift_fence(id),
            Command::Roster(command) => {
                self.certifier.change_roster(member, command);
                effect.endings = self.jobs.abort_evicted(&mut self.certifier);
                effect.roster = Some(Box::new(self.certifier.roster().clone()));
            }
            Command::Release(registration, release) => {
                self.certifier.advance();
                effect.release = Some((registration, release));
            }
            Command::Screening(switch) => {
                self.certifier.advance();
                self.screening.switch(self.certifier.roster(), switch, self.stored);
            }
            Command::UndatedScreening { epoch, is_on } => {
                self.certifier.advance();
                // A member whose checkpoint of format 6 lies after this has no date for it either.
                let switch = ScreeningSwitch { epoch, to: screening_state(is_on) };
                self.screening.switch(self.certifier.roster(), switch, Position::default());
            }
            Command::RaiseFormat(format, script) => {
                self.certifier.advance();
                effect.reply = Some(Reply::Done);
                if format > self.format() {
                    self.raised_to = format;
                    let mut changes = Vec::new();
                    Change::Upgrade(script).write(&mut changes);
                    let work = Work { changes: changes.into(), alone: true, ..Work::default() };
                    effect.task = Some(Task::Apply(work));
                }
            }
            Command::Pulse => {
                self.certifier.advance();
                effect.reply = Some(Reply::Done);
                effect.task = Some(Task::Apply(Work::default()));
            }
            Command::Mark(token) => {
                self.certifier.advance();
                (effect.reply, effect.task) = (Some(Reply::Done), Some(Task::Mark(token)));
            }
        }
        Ok(effect)
    }
}
