//! What the log knows about write sets that yield to the holders of locks. The leader marks them, and
//! this turns its marks into verdicts. `crates/locks/README.md` has the argument.

use interlock_writeset::{Key, Position, Verdict};
use serde::{Deserialize, Serialize};

use crate::Roster;

/// Says that a lock manager has compared the write sets of one entry with its locks. It is stored in
/// the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// Where that manager's epoch began.
    pub epoch: Position,
    /// In the order of their commands.
    pub marks: Vec<Mark>,
}

/// A write set has a claim that another's lock is in the way of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// Its place among the entry's commands.
    pub command: u32,
    pub claim: u32,
    pub key: Key,
}

/// Changes the state of screening, if the epoch that began at this position lasts. It is stored in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScreeningSwitch {
    pub epoch: Position,
    pub to: ScreeningState,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScreeningState {
    /// Nobody holds a lock on a row.
    #[default]
    Off,
    /// Anybody may, so a write set without locks needs a stamp.
    On,
    /// Anybody may, but the manager cannot stamp. Only earlier builds have logged this.
    Suspended,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Screening {
    pub state: ScreeningState,
    /// The last commit before the last switch. While screening is off, every holder had ended by that
    /// switch, so a snapshot from here on sees all that their clients did under the locks.
    pub since: Position,
}

impl Screening {
    pub fn is_on(self) -> bool {
        self.state == ScreeningState::On
    }

    pub fn may_have_holders(self) -> bool {
        self.state != ScreeningState::Off
    }

    pub fn switch(&mut self, roster: &Roster, switch: ScreeningSwitch, last_commit: Position) {
        if is_current(roster, switch.epoch) {
            *self = Self { state: switch.to, since: last_commit };
        }
    }

    /// Why a write set without locks must not commit, whatever its claims. It is the command with
    /// this number in an entry with this stamp. `began_at` is set if it is a whole transaction's.
    pub fn objection(
        self,
        roster: &Roster,
        stamp: Option<&Stamp>,
        command: u32,
        began_at: Option<Position>,
    ) -> Option<Verdict> {
        let Some(stamp) = stamp.filter(|it| is_current(roster, it.epoch)) else {
            return match self.state {
                ScreeningState::On => Some(Verdict::Unscreened),
                ScreeningState::Off => (began_at? < self.since).then_some(Verdict::NeedsLocks),
                ScreeningState::Suspended => began_at.and(Some(Verdict::NeedsLocks)),
            };
        };
        let at = stamp.marks.binary_search_by_key(&command, |mark| mark.command).ok()?;
        let Mark { claim, key, .. } = stamp.marks[at];
        Some(Verdict::Yielded { claim, key })
    }
}

fn is_current(roster: &Roster, epoch: Position) -> bool {
    roster.epoch().is_some_and(|it| it.began_at == epoch)
}

#[cfg(test)]
mod tests {
    use interlock_writeset::{Claim, FenceId, MemberId, Registration, WriteSet};

    use super::ScreeningState::*;
    use super::*;
    use crate::{Certifier, RosterCommand};

    const MEMBER: MemberId = MemberId(1);
    const ROW: Key = Key::from_hash(2);

    fn take_over(log: &mut Certifier) -> Position {
        let (registration, from) = (Registration(Position(1)), log.roster().epoch());
        log.change_roster(MEMBER, RosterCommand::TakeOver { registration, from });
        log.position()
    }

    #[test]
    fn only_the_present_manager_switches_screening_and_stamps_entries() {
        let (mut log, mut screening) = (Certifier::default(), Screening::default());
        log.change_roster(MEMBER, RosterCommand::Register { life: 1 });
        let epoch = take_over(&mut log);
        assert_eq!(screening.objection(log.roster(), None, 0, None), None);

        screening.switch(log.roster(), ScreeningSwitch { epoch, to: On }, epoch);
        let stamp = Stamp { epoch, marks: vec![Mark { command: 1, claim: 3, key: ROW }] };
        let judge = |stamp, command| screening.objection(log.roster(), stamp, command, None);
        assert_eq!(judge(None, 0), Some(Verdict::Unscreened));
        assert_eq!(judge(Some(&stamp), 0), None);
        assert_eq!(judge(Some(&stamp), 1), Some(Verdict::Yielded { claim: 3, key: ROW }));

        take_over(&mut log);
        screening.switch(log.roster(), ScreeningSwitch { epoch, to: Off }, epoch);
        assert_eq!(
            screening.objection(log.roster(), Some(&stamp), 0, None),
            Some(Verdict::Unscreened)
        );
    }

    #[test]
    fn a_whole_transaction_needs_a_stamp_unless_it_began_after_the_last_holder() {
        let (mut log, mut screening) = (Certifier::default(), Screening::default());
        log.change_roster(MEMBER, RosterCommand::Register { life: 1 });
        let (epoch, rerun) = (take_over(&mut log), Some(Verdict::NeedsLocks));
        let stamp = Stamp { epoch, marks: Vec::new() };
        for (to, expected) in [(Suspended, [None, rerun, rerun]), (Off, [None, rerun, None])] {
            screening.switch(log.roster(), ScreeningSwitch { epoch, to }, Position(7));
            let judge = |stamp| {
                [None, Some(Position(6)), Some(Position(7))]
                    .map(|began_at| screening.objection(log.roster(), stamp, 0, began_at))
            };
            assert_eq!((judge(None), judge(Some(&stamp))), (expected, [None; 3]));
        }
    }

    #[test]
    fn a_write_set_that_was_not_screened_keeps_its_fence_and_can_commit_later() {
        let mut log = Certifier::default();
        log.raise_fence(FenceId(1), MEMBER, &[ROW]);
        let claims = vec![Claim::exclusive(ROW)];
        let set = WriteSet { claims, fence: Some(FenceId(1)), ..WriteSet::default() };
        let unscreened = Some(Verdict::Unscreened);
        assert_eq!(log.certify_unless(unscreened, &set).verdict, Verdict::Unscreened);
        assert_eq!(log.fences().len(), 1);
        assert_eq!(log.certify(&set).verdict, Verdict::Commit);
        assert!(matches!(log.certify_unless(unscreened, &set).verdict, Verdict::Conflict { .. }));
    }
}
