//! Follows which timeline the log is on.

use std::collections::BTreeSet;

use interlock_peer::Committed;
use interlock_writeset::{MemberId, Timeline, codec};
use serde::{Deserialize, Serialize};

/// The current timeline, and what is needed to see the next one begin.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lineage {
    pub timeline: Timeline,
    expelled: BTreeSet<MemberId>,
}

impl Lineage {
    /// The lineage of the empty log of the group with this id.
    pub fn of_group(group: u128) -> Self {
        Self { timeline: Timeline::of_group(group), expelled: BTreeSet::new() }
    }

    /// Starts a new timeline if `entry` is a forced recovery, which is the only thing that expels
    /// members. They may have committed entries that this log will never hold.
    pub fn read(&mut self, entry: &Committed) {
        let Some((term, membership)) = &entry.membership else { return };
        if !membership.expelled.is_subset(&self.expelled) {
            self.timeline = self.timeline.branch(&codec::encode(&(entry.index, term, membership)));
        }
        self.expelled.clone_from(&membership.expelled);
    }
}
