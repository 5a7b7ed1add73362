//! Moves the votes to other members while the group commits, by ordinary changes of membership.
//!
//! It goes by the membership as it finds it, so a switch that was cut short is finished, or undone, by another.

use std::collections::BTreeSet;

use interlock_writeset::MemberId;

use crate::error::{Error, Result};
use crate::status::promotion_obstacle;
use crate::{Listing, State, admin};

/// What a switch has just done.
pub enum SwitchStep {
    Votes(MemberId),
    IsReplica(MemberId),
}

/// Makes exactly `members` the voters, and all others replicas.
pub fn switch(
    client: &admin::Client,
    members: &BTreeSet<MemberId>,
    mut report: impl FnMut(SwitchStep),
) -> Result<()> {
    let group = client.group()?;
    if let Some(obstacle) = members.iter().find_map(|&id| promotion_obstacle(id, &group)) {
        return Err(Error::Refused(obstacle));
    }
    for &id in members {
        client.promote(id)?;
        report(SwitchStep::Votes(id));
    }
    client.resize(members.len())?;

    // Those that are down go first, so that each step leaves a majority. The lead moves only once.
    let leader = client.status()?.leader_id;
    let mut others = Vec::from_iter(group.iter().filter(|it| !members.contains(&it.id)));
    others.sort_by_key(|it| (state_of(it) == Some(State::Online), Some(it.id) == leader));
    for &Listing { id, .. } in others {
        client.demote(id)?;
        report(SwitchStep::IsReplica(id));
    }
    Ok(())
}

fn state_of(listing: &Listing) -> Option<State> {
    listing.status.as_ref().map(|status| status.state)
}
