//! Whether the group could go on without one of its members.

use interlock_writeset::MemberId;

use crate::{Listing, State, Status};

/// Says why stopping the member `id` would stop the group's writes, if it would. `group` is the
/// group as that member sees it.
pub fn stop_hazard(id: MemberId, group: &[Listing]) -> Option<String> {
    let status = |id| group.iter().find(|listing| listing.id == id)?.status.as_ref();
    // A member whose log is closed knows no voters, and does not vote.
    let counts =
        |it: &Status| !it.suspect && it.state != State::Draining && it.voters.contains(&it.id);
    let votes = |id| status(id).is_some_and(counts);
    let voters = &status(id)?.voters;
    let missing: Vec<MemberId> = voters.iter().copied().filter(|&voter| !votes(voter)).collect();
    hazard(id, voters, &missing)
}

/// `missing` are the voters that are out of reach, shutting down or suspects.
fn hazard(id: MemberId, voters: &[MemberId], missing: &[MemberId]) -> Option<String> {
    let others_missing: Vec<String> =
        missing.iter().filter(|&&voter| voter != id).map(MemberId::to_string).collect();
    let left = voters.len().saturating_sub(1 + others_missing.len());
    if !voters.contains(&id) || 2 * left > voters.len() {
        return None;
    }
    let cause = match others_missing.is_empty() {
        true => String::new(),
        false => format!(" (out of reach or suspect: {})", others_missing.join(", ")),
    };
    Some(format!(
        "without member {id}, only {left} of {} members vote{cause}, and the group takes no \
         writes; if its machine reboots meanwhile, the group then waits for every member",
        voters.len()
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stop_is_a_hazard_if_it_leaves_no_trusted_majority() {
        let voters = [1, 2, 3, 4, 5].map(MemberId);
        let is_hazard = |id, missing| hazard(MemberId(id), &voters, missing).is_some();
        assert!(!is_hazard(1, &voters[4..]));
        assert!(is_hazard(1, &voters[3..]));
        assert!(!is_hazard(4, &voters[3..]), "a suspect is not missed");
        assert!(!is_hazard(6, &voters[3..]), "nor is a learner");
    }
}
