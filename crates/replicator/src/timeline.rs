//! Follows which timeline the log is on.

use std::collections::BTreeSet;

use interlock_peer::{Committed, TERMS_SKIPPED_AFTER_LOSS};
use interlock_writeset::{MemberId, Timeline, codec};
use serde::{Deserialize, Serialize};

/// The current timeline, and what is needed to see the next one begin.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lineage {
    pub timeline: Timeline,
    expelled: BTreeSet<MemberId>,
    /// That of the last entry read.
    pub term: u64,
}

impl Lineage {
    /// The lineage of the empty log of the group with this id.
    pub fn of_group(group: u128) -> Self {
        Self { timeline: Timeline::of_group(group), ..Self::default() }
    }

    /// If a site takes over with `entry`, which is the next to be read: how many values each sequence skips.
    pub fn take_over_at(&self, entry: &Committed) -> Option<u64> {
        let (_, membership) = entry.membership.as_ref()?;
        membership.skipped_values.filter(|_| !membership.expelled.is_subset(&self.expelled))
    }

    /// Starts a new timeline if commits may be missing before `entry`. Consensus shows that by a gap
    /// in the terms. In a log of format 5, a forced recovery shows only by the members that it expels.
    pub fn read(&mut self, entry: &Committed) {
        if entry.term >= std::mem::replace(&mut self.term, entry.term) + TERMS_SKIPPED_AFTER_LOSS {
            self.timeline = self.timeline.branch(&codec::encode(&(entry.index, entry.term)));
        }
        let Some((term, membership)) = &entry.membership else { return };
        if !membership.expelled.is_subset(&self.expelled) {
            self.timeline = self.timeline.branch(&codec::encode(&(entry.index, term, membership)));
        }
        self.expelled.clone_from(&membership.expelled);
    }
}
