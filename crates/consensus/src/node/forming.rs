//! What a group that is short of its size asks of a quorum. README.md, "A group knows its size", has
//! the argument.

use super::Node;
use crate::{Membership, Trust, rules_out_growth};

impl Node {
    /// Whether voters who make a quorum, and are trusted this far, may act. In a group that is still
    /// forming they could all be snapshots from before others joined.
    pub(super) fn may_act(&self, voters: impl IntoIterator<Item = Trust>) -> bool {
        let Membership { voters: known, size, .. } = &self.membership;
        // The change may be the one that has made it whole again.
        let may_have_grown =
            self.membership.is_forming() || known.len() < *size && self.has_pending_change();
        if !may_have_grown || self.is_told_of_no_growth || self.recovery.is_some() {
            return true;
        }
        let trusted = voters.into_iter().filter(|&trust| trust == Trust::Trusted).count();
        rules_out_growth(known.len(), trusted, self.has_pending_change())
    }

    /// Takes an operator's word for the disks in touch as word that nobody has joined, if they are all.
    pub(super) fn accept_word_of_no_growth(&mut self) {
        self.is_told_of_no_growth |= self.known_trust().count() == self.membership.voters.len();
    }

    /// This member's trust if it votes, and the last that each other voter has shown.
    pub(super) fn known_trust(&self) -> impl Iterator<Item = Trust> {
        self.membership.voters.iter().filter_map(|voter| match *voter == self.id {
            true => Some(self.trust()),
            false => self.contacts.get(voter).map(|contact| contact.trust),
        })
    }
}
