//! Everything that is a function of the log alone, at one index of it.

use bytes::Bytes;
use interlock_certifier::{Certifier, Hold};
use interlock_peer::{Committed, Index, Repeats};
use interlock_writeset::{MemberId, Position, Verdict, WriteSet, codec};
use serde::{Deserialize, Serialize};

use crate::apply::{Task, Work};
use crate::command::{Command, Reply, Ticket};

/// The state a checkpoint holds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// The last entry that was read.
    pub index: Index,
    /// The last position that PostgreSQL had to store. A PostgreSQL that is behind it is missing
    /// commits that reading on from `index` would not bring back.
    pub stored: Position,
    pub certifier: Certifier,
    repeats: Repeats,
}

/// What one command came to.
pub struct Step {
    pub position: Position,
    /// The incarnation of the process that proposed it.
    pub incarnation: u64,
    pub ticket: Ticket,
    pub reply: Reply,
    pub task: Option<Task>,
}

impl Ledger {
    /// Reads the next entry, and passes on a step for each command that is not a repeat.
    pub fn read(
        &mut self,
        entry: &Committed,
        mut each: impl FnMut(Step),
    ) -> Result<(), codec::Malformed> {
        assert!(entry.index > self.index, "entry {} is not after {}", entry.index, self.index);
        self.index = entry.index;
        let Some(proposal) = entry.proposal.as_ref().filter(|it| self.repeats.admit(it)) else {
            return Ok(());
        };
        for bytes in &proposal.commands {
            let (ticket, command) = Command::decode(bytes)?;
            let (reply, task) = self.decide(proposal.member, command, bytes)?;
            let position = self.certifier.position();
            if matches!(task, Some(Task::Apply(_))) {
                self.stored = position;
            }
            each(Step { position, incarnation: proposal.incarnation, ticket, reply, task });
        }
        Ok(())
    }

    fn decide(
        &mut self,
        proposer: MemberId,
        command: Command,
        bytes: &Bytes,
    ) -> Result<(Reply, Option<Task>), codec::Malformed> {
        Ok(match command {
            Command::Write(encoded) => {
                let set: WriteSet = codec::decode(encoded)?;
                let certified = self.certifier.certify(&set);
                // A commit that only locked rows is applied too. Until snapshots have moved past
                // it, every writer of those rows would lose to it.
                let work = (certified.verdict == Verdict::Commit).then(|| Work {
                    changes: bytes.slice_ref(set.changes),
                    depends_on: certified.depends_on,
                    alone: set.alone,
                });
                (Reply::Verdict(certified.verdict), work.map(Task::Apply))
            }
            // Names are born at the stored position, which must keep ahead of what is forgotten.
            Command::Settle(name) => {
                (Reply::Outcome(self.certifier.settle(name)), Some(Task::Apply(Work::default())))
            }
            Command::RaiseFence(id, keys) => {
                self.certifier.raise_fence(id, proposer, &keys);
                (Reply::Done, None)
            }
            Command::LiftFence(id) => {
                self.certifier.lift_fence(id);
                (Reply::Done, None)
            }
            Command::Lock(id, claim) => {
                (Reply::Granted(self.certifier.lock(Hold { id, member: proposer, claim })), None)
            }
            Command::Unlock(id) => {
                self.certifier.unlock(id);
                (Reply::Done, None)
            }
            // This counts as a commit of the lock's claim, so snapshots must move past it.
            Command::Evict(id) => {
                self.certifier.evict(id);
                (Reply::Done, Some(Task::Apply(Work::default())))
            }
            Command::Mark(token) => {
                self.certifier.advance();
                (Reply::Done, Some(Task::Mark(token)))
            }
        })
    }
}
