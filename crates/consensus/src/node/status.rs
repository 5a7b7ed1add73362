//! What a member can say about its place in the group.

use std::time::Duration;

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
    /// The voters that have yet to store this suspect's start, if nothing else keeps it one.
    pub awaits_word_of: Vec<MemberId>,
    /// Its link to the leader carries heartbeats, but not its proposals or the entries.
    pub is_obstructed: bool,
    /// The log cannot bring this member up to date: it needs [`Node::install`].
    pub needs_state: bool,
    /// The log has no room for more entries.
    pub is_full: bool,
    /// That is why it needs state.
    pub has_overflowed: bool,
    /// A forced recovery is under way.
    pub recovering: bool,
    pub waiting: Option<Waiting>,
    /// What is committed in this log is not the group's history. The member must start anew.
    pub has_forked: bool,
    /// These lead another history than this member's, though no operator has given up any commits.
    pub rivals: Vec<MemberId>,
}

/// Why a voter has no quorum. The members named have not been heard from lately.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Waiting {
    /// Too few voters are in touch.
    Majority { absent: Vec<MemberId> },
    /// A majority is in touch, but too many of them have restarted.
    /// It takes every voter, or an operator who vouches.
    Everyone { absent: Vec<MemberId> },
    /// Like `Everyone`, but it would be wrong to vouch: the members `incomplete` have lost data that
    /// only the absent ones may still hold.
    Data { absent: Vec<MemberId>, incomplete: Vec<MemberId> },
    /// A majority has empty disks, so even everyone may lack a commit. It takes a forced recovery.
    Recovery { empty: Vec<MemberId> },
    /// All voters are in touch, but the group is still forming, and too many of them have restarted.
    Forming,
    /// The voters' logs may date from before others joined, or became voters.
    Alone,
    /// A majority is in touch, and has elected nobody that this member can reach.
    Leader { absent: Vec<MemberId> },
    /// This member leads, but too few voters have a database. Those `lacking` are in touch.
    Databases { lacking: Vec<MemberId> },
    /// This member hears a leader that cannot commit yet, or that does not hear this member.
    Commit,
    /// The group has gone on without this member, after a forced recovery.
    Expelled,
    /// This replica has a commit that no voter has.
    Replica(MemberId),
    /// This member has met another history, and its own may be the false one.
    Contradicted,
}

impl Node {
    pub fn status(&self) -> Status {
        let is_member = self.membership.addresses.contains_key(&self.id) || self.last_index() == 0;
        let has_quorum =
            is_member && self.working_at.is_some_and(|at| self.now < at + self.timing.quorum_grace);
        // Entries that were sent just before they were trimmed may still be arriving.
        let is_stranded = (self.following.stranded_since)
            .is_some_and(|since| self.following.heard_at >= since + self.timing.silence);
        // Every suspect waits a moment for that word, which is no reason to call an operator.
        let is_overdue =
            self.following.caught_up_at.is_some_and(|at| self.now >= at + self.timing.quorum_grace);
        Status {
            leader: self.leader(),
            term: self.term(),
            has_quorum,
            suspect: !self.trusted,
            awaits_word_of: match is_overdue && self.awaits_the_uninformed() {
                true => self.uninformed().collect(),
                false => Vec::new(),
            },
            is_obstructed: self.is_obstructed(),
            needs_state: self.trust() == Trust::Blank || is_stranded || self.has_overflowed(),
            is_full: self.is_full(),
            has_overflowed: self.has_overflowed(),
            recovering: self.recovery.is_some(),
            has_forked: self.has_forked,
            rivals: self.rivals().collect(),
            waiting: (!has_quorum && self.membership.voters.contains(&self.id))
                .then(|| self.waiting()),
        }
    }

    pub(super) fn waiting(&self) -> Waiting {
        if self.is_expelled() {
            return Waiting::Expelled;
        }
        if self.yields_to_a_rival() {
            return Waiting::Contradicted;
        }
        if self.leader().is_some_and(|leader| leader != self.id) {
            return Waiting::Commit;
        }
        if let lacking = self.awaited_databases()
            && !lacking.is_empty()
        {
            return Waiting::Databases { lacking };
        }
        // The last words of a leader do not show that it is still in touch.
        let lost_at = self.working_at.map_or(Duration::ZERO, |at| at + self.timing.silence);
        let is_recent = |at| lost_at <= at && self.now < at + 2 * self.timing.quorum_grace;
        let is_heard =
            |voter: &MemberId| self.contacts.get(voter).is_some_and(|it| is_recent(it.heard_at));
        let voters = &self.membership.voters;
        let absent: Vec<MemberId> =
            voters.iter().copied().filter(|voter| *voter != self.id && !is_heard(voter)).collect();
        let present = voters.iter().filter(|voter| !absent.contains(voter));
        let trust = |voter: &MemberId| self.contacts.get(voter).map_or(self.trust(), |c| c.trust);
        let trusted = present.clone().filter(|voter| trust(voter) == Trust::Trusted).count();
        let empty: Vec<MemberId> =
            present.clone().copied().filter(|voter| trust(voter) == Trust::Blank).collect();
        let incomplete: Vec<MemberId> =
            present.copied().filter(|voter| trust(voter) < Trust::Suspect).collect();
        if 2 * empty.len() > voters.len() {
            Waiting::Recovery { empty }
        } else if let Some(replica) = self.replica_ahead().filter(|_| absent.is_empty()) {
            Waiting::Replica(replica)
        } else if absent.is_empty() && !self.may_act(self.known_trust()) {
            Waiting::Forming
        } else if self.may_have_been_joined() && self.recovery.is_none() && absent.is_empty() {
            Waiting::Alone
        } else if 2 * absent.len() >= voters.len() {
            Waiting::Majority { absent }
        } else if 2 * trusted <= voters.len() && !absent.is_empty() {
            let whole = voters.len() - absent.len() - incomplete.len();
            match 2 * whole > voters.len() && !incomplete.contains(&self.id) {
                true => Waiting::Everyone { absent },
                false => Waiting::Data { absent, incomplete },
            }
        } else {
            Waiting::Leader { absent }
        }
    }
}
