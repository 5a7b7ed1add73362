//! Makes proposals count exactly once, although their members send them until they are logged.

use std::collections::BTreeMap;

use interlock_writeset::MemberId;
use serde::{Deserialize, Serialize};

use crate::Proposal;

/// Incarnations remembered for each member. A proposal could count twice only if it stayed in the
/// network while its member restarted and rejoined this many times.
const INCARNATIONS_MAX: usize = 32;

/// A function of the log alone, so every member admits the same proposals.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repeats {
    /// Each incarnation with the sequence it must send next, the most recently heard last.
    expected: BTreeMap<MemberId, Vec<(u64, u64)>>,
}

impl Repeats {
    /// Whether `proposal` counts here. One that overtook a lost predecessor does not: its member
    /// sends both again.
    pub fn admit(&mut self, proposal: &Proposal) -> bool {
        let lives = self.expected.entry(proposal.member).or_default();
        let known = lives.iter().rposition(|&(incarnation, _)| incarnation == proposal.incarnation);
        if proposal.sequence != known.map_or(0, |at| lives[at].1) {
            return false;
        }
        if let Some(at) = known.or((lives.len() == INCARNATIONS_MAX).then_some(0)) {
            lives.remove(at);
        }
        lives.push((proposal.incarnation, proposal.sequence + 1));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admitted(log: &[(u64, u64)]) -> Vec<bool> {
        let mut repeats = Repeats::default();
        let admit = |&(incarnation, sequence)| {
            repeats.admit(&Proposal {
                member: MemberId(1),
                incarnation,
                sequence,
                commands: vec![],
            })
        };
        log.iter().map(admit).collect()
    }

    #[test]
    fn a_repeat_and_a_proposal_after_a_gap_do_not_count() {
        let log = [(7, 0), (7, 0), (7, 2), (7, 1), (7, 2)];
        assert_eq!(admitted(&log), [true, false, false, true, true]);
    }

    #[test]
    fn a_straggler_from_an_earlier_life_does_not_disturb_the_present_one() {
        let log = [(7, 0), (8, 0), (7, 0), (7, 1), (8, 1)];
        assert_eq!(admitted(&log), [true, true, false, true, true]);
    }
}
