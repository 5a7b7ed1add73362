//! Histories that part without any order, because all the voters of some membership have gone back in time.
//! README.md, "When all voters go back", has the argument.

use std::collections::BTreeMap;

use interlock_writeset::MemberId;

use super::{Node, TERMS_SKIPPED_AFTER_LOSS};
use crate::{Body, Heartbeat, Index, Term, Trust};

#[derive(Default)]
pub struct Rollbacks {
    /// The last commit of each replica that has had no leader. Its absence does not undo that commit.
    shown_commits: BTreeMap<MemberId, (Index, Term)>,
    /// The incarnations that have led another history than this member's.
    rivals: BTreeMap<MemberId, u64>,
    /// This member's last commit, if it has met another history since. It may be alone to hold it.
    disputed: Option<(Index, Term)>,
    /// This member has voted in a group that no trusted majority led on. So its own history may be the false one.
    has_resumed_among_suspects: bool,
}

/// Whether a history that has got to the `later` term has given up commits on purpose since the `earlier`. Half the gap
/// will do, since the other may have gone through many elections after they parted.
pub(crate) fn is_gap(earlier: Term, later: Term) -> bool {
    later >= earlier + TERMS_SKIPPED_AFTER_LOSS / 2
}

impl Node {
    fn last_commit(&self) -> (Index, Term) {
        (self.commit(), self.outline().term(self.commit()).unwrap_or(0))
    }

    /// A replica that has no leader does this unasked, in the words with which a voter refuses a short log.
    pub(super) fn show_last_commit(&mut self) {
        let commit = self.last_commit();
        for voter in self.membership.voters.clone() {
            self.send(voter, Body::VoteRejected { term: commit.1, pre_vote: true, commit });
        }
    }

    pub(super) fn hear_of_last_commit(&mut self, replica: MemberId, commit: (Index, Term)) {
        self.rollbacks.shown_commits.insert(replica, commit);
    }

    /// A replica that has shown a commit which this suspect lacks, and that nobody has given up.
    pub(super) fn replica_ahead(&self) -> Option<MemberId> {
        let is_lacking = |(index, term): (Index, Term)| {
            index > self.base()
                && self.outline().term(index) != Some(term)
                && !is_gap(term, self.lasting_end().1)
        };
        let applies = !self.trusted && !self.counts_on_order;
        let mut shown = self.rollbacks.shown_commits.iter().filter(|_| applies);
        shown.find(|(_, it)| is_lacking(**it)).map(|(&replica, _)| replica)
    }

    /// Call it when this member leads, or follows a leader that is trusted so far.
    pub(super) fn note_trust_of_leader(&mut self, trust: Trust) {
        self.rollbacks.has_resumed_among_suspects |=
            !self.trusted && trust != Trust::Trusted && self.membership.voters.contains(&self.id);
    }

    /// Whether commits of this member's have been given up for a history that has got to `term`.
    pub(super) fn is_overruled_in(&self, term: Term) -> bool {
        is_gap(self.last_commit().1, term)
    }

    /// This leader can commit, and lacks commits of this member's that nobody has given up.
    pub(super) fn refuse_leader(&mut self, leader: MemberId) {
        self.rollbacks.rivals.insert(leader, self.contacts[&leader].incarnation);
        self.following.leader_commit = (self.term(), 0);
        (self.following.stranded_since, self.working_at) = (None, None);
        self.stand_down();
        let commit = Some(self.last_commit());
        if std::mem::replace(&mut self.rollbacks.disputed, commit) != commit {
            self.output.disputed = commit;
        }
    }

    /// Takes the last [`super::Output::disputed`] of an earlier life. It counts only while it is this log's last commit.
    pub fn recall_dispute(&mut self, (index, term): (Index, Term)) {
        if self.commit() <= index && self.outline().term(index) == Some(term) {
            self.rollbacks.disputed = Some((index, term));
            self.raft.raft_log.commit_to(index);
            self.settle();
        }
    }

    /// A further commit shows that a group carries this history on.
    pub(super) fn end_dispute_if_passed(&mut self) {
        let commit = self.commit();
        self.disk.commit_matters |= self.rollbacks.disputed.take_if(|it| it.0 < commit).is_some();
    }

    pub(super) fn disputed_term(&self) -> Option<Term> {
        self.rollbacks.disputed.map(|it| it.1)
    }

    /// Whether this leader's log begins too late to show that it has the disputed commit.
    pub(super) fn may_lack_disputed_commit(&self, beat: &Heartbeat) -> bool {
        self.rollbacks.disputed.is_some()
            && self.is_stranded_by(beat.base)
            && !self.is_overruled_in(beat.term)
    }

    /// Whether to pass over what `member` says as a leader of `term`.
    pub(super) fn refuses(&self, member: MemberId, term: Term) -> bool {
        self.rivals().any(|it| it == member) && !self.is_overruled_in(term)
    }

    /// Those that lead or have led another history, and have not restarted since.
    pub(super) fn rivals(&self) -> impl Iterator<Item = MemberId> {
        let lives = |(id, life): &(&MemberId, &u64)| self.contacts[*id].incarnation == **life;
        self.rollbacks.rivals.iter().filter(lives).map(|(&id, _)| id)
    }

    /// Of two groups that contradict each other, one that resumed among suspects stops, and keeps its data.
    pub(super) fn yields_to_a_rival(&self) -> bool {
        self.rollbacks.has_resumed_among_suspects && !self.rollbacks.rivals.is_empty()
    }
}
