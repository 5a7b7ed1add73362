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
    /// Ends a registration whoever proposes it. Only older logs hold this.
    EvictUnchecked(Registration),
    /// Makes the proposer the lock manager, if this is its registration and the epoch is still this.
    TakeOver { registration: Registration, from: Option<Epoch> },
    /// Ends a registration, and so all locks under it, if the epoch that began at this position lasts.
    Evict { registration: Registration, epoch: Position },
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
            RosterCommand::Evict { epoch, .. }
                if self.epoch.is_none_or(|it| it.began_at != epoch) => {}
            RosterCommand::Evict { registration, .. }
            | RosterCommand::EvictUnchecked(registration) => {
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
    fn a_former_manager_evicts_nobody() {
        let (mut roster, other) = (Roster::default(), MemberId(2));
        let [first, second] = [1, 2].map(|at| Registration(Position(at)));
        roster.decide(Position(1), MEMBER, RosterCommand::Register { life: 1 });
        roster.decide(Position(2), other, RosterCommand::Register { life: 1 });
        for (at, member, registration) in [(3, MEMBER, first), (4, other, second)] {
            let from = roster.epoch();
            roster.decide(Position(at), member, RosterCommand::TakeOver { registration, from });
        }
        let late = RosterCommand::Evict { registration: second, epoch: Position(3) };
        roster.decide(Position(5), MEMBER, late);
        assert_eq!(roster.member_with(second), Some(other));
    }

    #[test]
    fn a_write_set_commits_only_while_its_locks_stand() {
        let registration = Registration(Position(1));
        for end in [
            RosterCommand::Evict { registration, epoch: Position(2) },
            RosterCommand::EvictUnchecked(registration),
            RosterCommand::Register { life: 2 },
        ] {
            let mut certifier = Certifier::default();
            certifier.change_roster(MEMBER, RosterCommand::Register { life: 1 });
            certifier.change_roster(MEMBER, RosterCommand::TakeOver { registration, from: None });
            let held = HeldLocks {
                registration: certifier.roster().registration_of(MEMBER, 1).unwrap(),
                owner: LockOwner { pid: 1, serial: 1 },
                last_request: 1,
                has_advisory_locks: false,
                guards_work: false,
            };
            let set = WriteSet { locks: Some(held), ..WriteSet::default() };
            assert_eq!(certifier.certify(&set).verdict, Verdict::Commit);
            certifier.change_roster(MEMBER, end);
            assert_eq!(certifier.certify(&set).verdict, Verdict::LocksLost);
        }
    }
}
