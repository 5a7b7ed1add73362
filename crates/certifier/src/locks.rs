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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RosterCommand {
    /// Registers the proposer, and ends its former registration. The number is drawn at random for
    /// each start, so that a member does not take a registration of an earlier life for its own.
    Register { life: u64 },
    /// Ends a registration, and so all locks under it.
    Evict(Registration),
    /// Makes the proposer the lock manager, if this is its registration and the epoch is still this.
    TakeOver { registration: Registration, from: Option<Epoch> },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Each registered member's registration, and the life that asked for it.
    members: BTreeMap<MemberId, (Registration, u64)>,
    /// It ends with its manager's registration.
    epoch: Option<Epoch>,
}

impl Roster {
    pub fn epoch(&self) -> Option<Epoch> {
        self.epoch
    }

    pub fn registrations(&self) -> impl Iterator<Item = (MemberId, Registration)> {
        self.members.iter().map(|(&member, &(registration, _))| (member, registration))
    }

    pub fn registration_of(&self, member: MemberId, life: u64) -> Option<Registration> {
        self.members.get(&member).filter(|it| it.1 == life).map(|it| it.0)
    }

    pub fn member_with(&self, registration: Registration) -> Option<MemberId> {
        self.registrations().find(|it| it.1 == registration).map(|it| it.0)
    }

    pub(crate) fn decide(&mut self, at: Position, proposer: MemberId, command: RosterCommand) {
        match command {
            RosterCommand::Register { life } => {
                if self.registration_of(proposer, life).is_none() {
                    self.remove(proposer);
                    self.members.insert(proposer, (Registration(at), life));
                }
            }
            RosterCommand::Evict(registration) => {
                self.member_with(registration).inspect(|&member| self.remove(member));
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
        for end in
            [RosterCommand::Evict(Registration(Position(1))), RosterCommand::Register { life: 2 }]
        {
            let mut certifier = Certifier::default();
            certifier.change_roster(MEMBER, RosterCommand::Register { life: 1 });
            let held = HeldLocks {
                registration: certifier.roster().registration_of(MEMBER, 1).unwrap(),
                owner: LockOwner { pid: 1, serial: 1 },
                last_request: 1,
                confirms_release: false,
                includes_advisory: false,
            };
            let set = WriteSet { locks: Some(held), ..WriteSet::default() };
            assert_eq!(certifier.certify(&set).verdict, Verdict::Commit);
            certifier.change_roster(MEMBER, end);
            assert_eq!(certifier.certify(&set).verdict, Verdict::LocksLost);
        }
    }
}
