//! What a member can say about its place in the group.

use interlock_writeset::MemberId;

use super::Node;
use crate::{Term, Trust};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    pub leader: Option<MemberId>,
    pub term: Term,
    /// In touch, both ways, with a leader that can commit, or was so a moment ago.
    pub has_quorum: bool,
    pub suspect: bool,
    /// The log cannot bring this member up to date: it needs [`Node::install`].
    pub needs_state: bool,
    /// A forced recovery is under way.
    pub recovering: bool,
    pub waiting: Option<Waiting>,
}

/// Why a voter has no quorum. The members named have not been heard from lately.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Waiting {
    /// Too few voters are in touch.
    Majority { absent: Vec<MemberId> },
    /// A majority is in touch, but too many of them have restarted.
    /// It takes every voter, or an operator who vouches.
    Everyone { absent: Vec<MemberId> },
    /// A majority is in touch, and has elected nobody that this member can reach.
    Leader { absent: Vec<MemberId> },
    /// This member hears a leader that cannot commit yet, or that does not hear this member.
    Commit,
}

impl Node {
    pub fn status(&self) -> Status {
        let is_member = self.membership.addresses.contains_key(&self.id) || self.last_index() == 0;
        let has_quorum =
            is_member && self.working_at.is_some_and(|at| self.now < at + self.timing.quorum_grace);
        // Entries that were sent just before they were trimmed may still be arriving.
        let is_stranded = (self.following.stranded_since)
            .is_some_and(|since| self.following.heard_at >= since + self.timing.silence);
        Status {
            leader: self.leader(),
            term: self.term(),
            has_quorum,
            suspect: !self.trusted,
            needs_state: self.trust() == Trust::Blank || is_stranded,
            recovering: self.survivors.is_some(),
            waiting: (!has_quorum && self.membership.voters.contains(&self.id))
                .then(|| self.waiting()),
        }
    }

    fn waiting(&self) -> Waiting {
        if self.leader().is_some_and(|leader| leader != self.id) {
            return Waiting::Commit;
        }
        let is_heard = |voter: &MemberId| {
            let contact = self.contacts.get(voter);
            contact
                .is_some_and(|contact| self.now < contact.heard_at + 2 * self.timing.quorum_grace)
        };
        let voters = &self.membership.voters;
        let absent: Vec<MemberId> =
            voters.iter().copied().filter(|voter| *voter != self.id && !is_heard(voter)).collect();
        let present = voters.iter().filter(|voter| !absent.contains(voter));
        let trust = |voter: &MemberId| self.contacts.get(voter).map_or(self.trust(), |c| c.trust);
        let trusted = present.filter(|voter| trust(voter) == Trust::Trusted).count();
        if 2 * absent.len() >= voters.len() {
            Waiting::Majority { absent }
        } else if 2 * trusted <= voters.len() && !absent.is_empty() {
            Waiting::Everyone { absent }
        } else {
            Waiting::Leader { absent }
        }
    }
}
