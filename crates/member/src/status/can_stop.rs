//! Whether the group could go on without one of its members.

use interlock_writeset::MemberId;

use crate::{Listing, State, Status};

/// Says why stopping the member `id` would stop the group's writes, if it would. `group` is the
/// group as that member sees it.
pub fn stop_hazard(id: MemberId, group: &[Listing]) -> Option<String> {
    let status = |id| group.iter().find(|listing| listing.id == id)?.status.as_ref();
    let voters = &status(id)?.voters;
    let absence = |voter| match status(voter) {
        // A member whose log is closed knows no voters, and does not vote.
        Some(Status { suspect: false, state, voters, .. }) if voters.contains(&voter) => {
            (*state != State::Online).then_some((voter, Some(*state)))
        }
        _ => Some((voter, None)),
    };
    let missing: Vec<_> = voters.iter().copied().filter_map(absence).collect();
    let misses = |one, other| {
        let replication = status(one).and_then(|it| it.replication.as_ref());
        replication.is_some_and(|it| it.cut_off_from.contains(&other))
    };
    let stays = |voter: &MemberId| *voter != id && missing.iter().all(|it| it.0 != *voter);
    let left: Vec<_> = voters.iter().copied().filter(stays).collect();
    let is_cut = |one, other| misses(one, other) || misses(other, one);
    hazard(id, voters, &missing).or_else(|| {
        (voters.contains(&id) && !has_hub(&left, voters.len(), is_cut)).then(|| {
            format!("links are down, so without member {id} no member reaches a majority, and the group takes no writes")
        })
    })
}

/// Whether one of those that are `left` reaches a majority of all voters directly, itself included.
fn has_hub(left: &[MemberId], voters: usize, is_cut: impl Fn(MemberId, MemberId) -> bool) -> bool {
    let reach = |&hub: &MemberId| left.iter().filter(|&&other| !is_cut(hub, other)).count();
    left.iter().map(reach).any(|reached| 2 * reached > voters)
}

/// A voter that cannot be counted on, with its state unless it is out of reach or a suspect. To
/// vote is not enough: writers are answered only as fast as a majority applies their commits.
type Absence = (MemberId, Option<State>);

fn hazard(id: MemberId, voters: &[MemberId], missing: &[Absence]) -> Option<String> {
    let others_missing = || missing.iter().filter(|(voter, _)| *voter != id);
    let left = voters.len().saturating_sub(1 + others_missing().count());
    if !voters.contains(&id) || 2 * left > voters.len() {
        return None;
    }
    let describe = |(voter, state): &Absence| match state {
        Some(state) => format!(" ({state}: {voter})"),
        None => format!(" (out of reach or suspect: {voter})"),
    };
    Some(format!(
        "without member {id}, only {left} of {} members vote and keep up{}, and the group takes \
         no writes; if its machine reboots meanwhile, the group then waits for every member",
        voters.len(),
        others_missing().map(describe).collect::<String>()
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stop_is_a_hazard_if_it_leaves_no_trusted_majority() {
        let voters = [1, 2, 3, 4, 5].map(MemberId);
        let absences = voters.map(|voter| (voter, None));
        let is_hazard = |id, missing| hazard(MemberId(id), &voters, missing).is_some();
        assert!(!is_hazard(1, &absences[4..]));
        assert!(is_hazard(1, &absences[3..]));
        assert!(!is_hazard(4, &absences[3..]), "a suspect is not missed");
        assert!(!is_hazard(6, &absences[3..]), "nor is a learner");
    }
}
