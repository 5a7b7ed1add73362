//! What the log knows about locks: which member keeps the lock table, and whose locks count.
//! The locks themselves are in that member's memory. See `crates/locks/README.md`.

use std::collections::BTreeMap;

use interlock_writeset::{MemberId, Position, Registration};
use serde::{Deserialize, Serialize};

/// One member's time as the lock manager.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    pub manager: MemberId,
    pub began_at: Position,
}

/// A change to the [`Roster`], as the log holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RosterCommand {
    /// Registers the proposer, and ends its former registration. The number is drawn at random for
    /// each start, so that a member does not take a registration of an earlier start for its own.
    Register { start_id: u64 },
    /// Ends a registration, and so all locks under it, if the proposer is the lock manager. One that
    /// has yet to read that it was replaced finds everybody silent.
    Evict(Registration),
    /// Makes the proposer the lock manager, if this is its registration and the epoch is still this.
    TakeOver { registration: Registration, from: Option<Epoch> },
}

/// Which members are registered with the lock manager, and which of them is that manager.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Each registered member's registration, and the `start_id` that asked for it.
    members: BTreeMap<MemberId, (Registration, u64)>,
    /// It ends with its manager's registration.
    epoch: Option<Epoch>,
}

impl Roster {
    /// The present lock manager's epoch, if there is a manager.
    pub fn epoch(&self) -> Option<Epoch> {
        self.epoch
    }

    /// Each registered member, with its registration.
    pub fn registrations(&self) -> impl Iterator<Item = (MemberId, Registration)> {
        self.members.iter().map(|(&member, &(registration, _))| (member, registration))
    }

    /// A member's registration, if the start with this id asked for it.
    pub fn registration_of(&self, member: MemberId, start_id: u64) -> Option<Registration> {
        self.members.get(&member).filter(|it| it.1 == start_id).map(|it| it.0)
    }

    /// The member that has this registration, unless it has ended.
    pub fn member_with(&self, registration: Registration) -> Option<MemberId> {
        self.registrations().find(|it| it.1 == registration).map(|it| it.0)
    }

    /// Whether a member has had one registration from before this position until now.
    pub fn has_since(&self, member: MemberId, position: Position) -> bool {
        self.members.get(&member).is_some_and(|(registration, _)| registration.0 < position)
    }

    /// Carries out the command that `proposer` has logged at position `at`.
    pub(crate) fn decide(&mut self, at: Position, proposer: MemberId, command: RosterCommand) {
        match command {
            RosterCommand::Register { start_id } => {
                if self.registration_of(proposer, start_id).is_none() {
                    self.remove(proposer);
                    self.members.insert(proposer, (Registration(at), start_id));
                }
            }
            RosterCommand::Evict(registration) => {
                if self.epoch.is_some_and(|epoch| epoch.manager == proposer)
                    && let Some(member) = self.member_with(registration)
                {
                    self.remove(member);
                }
            }
            RosterCommand::TakeOver { registration, from } => {
                if from == self.epoch && self.member_with(registration) == Some(proposer) {
                    self.epoch = Some(Epoch { manager: proposer, began_at: at });
                }
            }
        }
    }

    fn remove(&mut self, member: MemberId) {
        self.members.remove(&member);
        self.epoch.take_if(|epoch| epoch.manager == member);
    }
}

#[cfg(test)]
mod tests {
    use interlock_writeset::{HeldLocks, LockOwner, Verdict, WriteSet};

    use super::*;
    use crate::Certifier;

    const MEMBER: MemberId = MemberId(1);

    #[test]
    fn a_write_set_commits_only_while_its_locks_stand() {
        for end in [
            RosterCommand::Evict(Registration(Position(1))),
            RosterCommand::Register { start_id: 2 },
        ] {
            let mut certifier = Certifier::default();
            certifier.change_roster(MEMBER, RosterCommand::Register { start_id: 1 });
            let held = HeldLocks {
                registration: certifier.roster().registration_of(MEMBER, 1).unwrap(),
                owner: LockOwner { pid: 1, serial: 1 },
                last_request: 1,
                confirms_release: false,
                includes_advisory: false,
            };
            let registration = held.registration;
            certifier.change_roster(MEMBER, RosterCommand::TakeOver { registration, from: None });
            let set = WriteSet { locks: Some(held), ..WriteSet::default() };
            assert_eq!(certifier.certify(&set).verdict, Verdict::Commit);
            certifier.change_roster(MEMBER, end);
            assert_eq!(certifier.certify(&set).verdict, Verdict::LocksLost);
        }
    }
}
