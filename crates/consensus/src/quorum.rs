//! Whose word is enough, given that a restarted member may have forgotten what it promised.

use serde::{Deserialize, Serialize};

/// How far a member's memory can be relied on. It only rises during one incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Trust {
    /// Its disk is empty.
    Blank,
    /// It is known to have lost data, and has not caught up since. It counts as any suspect does,
    /// but nobody is advised to vouch for it.
    Incomplete,
    /// It has restarted, and its disk may be an old copy.
    Suspect,
    /// It has caught up with an entry that was written after it started, or has shown that its
    /// disk is exactly as it left it when it was last trusted.
    Trusted,
}

/// Whether the members `present`, out of `voters`, may elect, commit or confirm a read.
///
/// They must include a majority that has forgotten nothing. Any suspects may have, up to the
/// largest minority, so that leaves two cases: a trusted majority, or everyone.
pub fn is_quorum(voters: usize, present: impl IntoIterator<Item = Trust>) -> bool {
    let (mut all, mut trusted, mut blank) = (0, 0, 0);
    for trust in present {
        all += 1;
        trusted += usize::from(trust == Trust::Trusted);
        blank += usize::from(trust == Trust::Blank);
    }
    // If a majority is known to have lost its disks, even everyone may lack a commit.
    2 * trusted > voters || (all == voters && voters > 0 && 2 * blank <= voters)
}

/// Whether a quorum in which so many are `trusted` shows that the group has not grown past these
/// `voters`, whatever the others have forgotten.
///
/// Every majority that could have committed a change then holds a trusted member. With only half of
/// them trusted, suspects complete the quorum, so the log must not hold such a change either.
pub fn rules_out_growth(voters: usize, trusted: usize, has_pending_change: bool) -> bool {
    2 * trusted > voters || 2 * trusted == voters && !has_pending_change
}

/// The highest value that a quorum has reached, given each voter's.
pub(crate) fn reached<T: Ord + Copy>(mut voters: Vec<(T, Trust)>) -> Option<T> {
    voters.sort_unstable_by(|a, b| b.cmp(a));
    let suffices = |&count: &usize| is_quorum(voters.len(), voters[..count].iter().map(|v| v.1));
    (1..=voters.len()).find(suffices).map(|count| voters[count - 1].0)
}

#[cfg(test)]
mod tests {
    use super::Trust::{Blank, Suspect, Trusted};
    use super::*;

    #[test]
    fn a_quorum_is_a_majority_plus_as_many_as_may_have_forgotten() {
        for voters in 1..=9 {
            let (majority, minority) = (voters / 2 + 1, (voters - 1) / 2);
            for present in 0..=voters {
                for suspects in 0..=present {
                    let trust = (0..present).map(|i| if i < suspects { Suspect } else { Trusted });
                    let expected = present >= majority + suspects.min(minority);
                    assert_eq!(is_quorum(voters, trust), expected, "{voters} {present} {suspects}");
                }
            }
        }
    }

    #[test]
    fn everyone_is_not_enough_if_most_disks_are_empty() {
        assert!(is_quorum(5, [Suspect, Suspect, Suspect, Blank, Blank]));
        assert!(!is_quorum(5, [Trusted, Trusted, Blank, Blank, Blank]));
    }

    #[test]
    fn a_suspect_that_is_ahead_does_not_count() {
        assert_eq!(reached(vec![(9, Trusted), (9, Suspect), (4, Trusted)]), Some(4));
        assert_eq!(reached(vec![(9, Trusted), (7, Trusted), (4, Suspect)]), Some(7));
    }
}
