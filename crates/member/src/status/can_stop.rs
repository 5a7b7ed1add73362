//! Whether the group could go on without one of its members.

use interlock_writeset::MemberId;

use crate::{Listing, State, Status};

/// Says why stopping the member `id` would stop the group's writes, if it would. `group` is the
/// group as that member sees it.
pub fn stop_hazard(id: MemberId, group: &[Listing]) -> Option<String> {
    let voters = &status(group, id)?.voters;
    let missing = absences(voters, group);
    hazard(id, voters, &missing).or_else(|| {
        let left = left_without(id, voters, &missing);
        (voters.contains(&id) && !has_hub(&left, voters.len(), group)).then(|| {
            format!("links are down, so without member {id} no member reaches a majority, and the group takes no writes")
        })
    })
}

/// Says why the member `id` cannot be removed, if it cannot, to follow the word "while". `group` is the
/// group as `asker` sees it.
pub(crate) fn removal_hazard(id: MemberId, asker: MemberId, group: &[Listing]) -> Option<String> {
    let mut others = group.iter().filter_map(|it| it.status.as_ref()).filter(|it| it.id != id);
    if !others.any(|other| other.takes_writes()) {
        return Some("no other is online to take writes".into());
    }
    let voters = &status(group, asker)?.voters;
    // Without a member that does nothing for it, the group is no worse off.
    let is_idle = matches!(status(group, id)?.state, State::Stopped | State::Transferring);
    if is_idle || !voters.contains(&id) {
        return None;
    }
    let missing = absences(voters, group);
    let (left, remaining) = (left_without(id, voters, &missing), voters.len() - 1);
    if 2 * left.len() <= remaining {
        return Some(format!(
            "only {} of the other {remaining} members vote and keep up{}; mend or remove the rest first",
            left.len(),
            missing.iter().filter(|it| it.0 != id).map(describe).collect::<String>()
        ));
    }
    (!has_hub(&left, remaining, group))
        .then(|| "links are down, so that no other member reaches a majority without it".into())
}

fn status(group: &[Listing], id: MemberId) -> Option<&Status> {
    group.iter().find(|listing| listing.id == id)?.status.as_ref()
}

fn absences(voters: &[MemberId], group: &[Listing]) -> Vec<Absence> {
    let absence = |voter| match status(group, voter) {
        // A member whose log is closed knows no voters, and does not vote.
        Some(Status { suspect: false, state, voters, .. }) if voters.contains(&voter) => {
            (*state != State::Online).then_some((voter, Some(*state)))
        }
        _ => Some((voter, None)),
    };
    voters.iter().copied().filter_map(absence).collect()
}

fn left_without(id: MemberId, voters: &[MemberId], missing: &[Absence]) -> Vec<MemberId> {
    let stays = |voter: &MemberId| *voter != id && missing.iter().all(|it| it.0 != *voter);
    voters.iter().copied().filter(stays).collect()
}

/// Whether one of those that are `left` reaches a majority of all voters directly, itself included.
fn has_hub(left: &[MemberId], voters: usize, group: &[Listing]) -> bool {
    let misses = |one, other| {
        let replication = status(group, one).and_then(|it| it.replication.as_ref());
        replication.is_some_and(|it| it.cut_off_from.contains(&other))
    };
    let is_cut = |one, other| misses(one, other) || misses(other, one);
    let reach = |&hub: &MemberId| left.iter().filter(|&&other| !is_cut(hub, other)).count();
    left.iter().map(reach).any(|reached| 2 * reached > voters)
}

/// A voter that cannot be counted on, with its state unless it is out of reach or a suspect. To
/// vote is not enough: writers are answered only as fast as a majority applies their commits.
type Absence = (MemberId, Option<State>);

fn describe((voter, state): &Absence) -> String {
    match state {
        Some(state) => format!(" ({state}: {voter})"),
        None => format!(" (out of reach or suspect: {voter})"),
    }
}

fn hazard(id: MemberId, voters: &[MemberId], missing: &[Absence]) -> Option<String> {
    let others_missing = || missing.iter().filter(|(voter, _)| *voter != id);
    let left = voters.len().saturating_sub(1 + others_missing().count());
    if !voters.contains(&id) || 2 * left > voters.len() {
        return None;
    }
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
