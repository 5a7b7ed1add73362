//! Histories that part. README.md, "When an operator gives up commits", has the argument.

use std::collections::BTreeSet;
use std::time::Duration;

use interlock_writeset::MemberId;

use super::Node;
use crate::{Body, Heartbeat, Index, Term};

/// A group that may go on without some commits skips at least this many terms. So the log itself
/// shows where they may be missing.
pub const TERMS_SKIPPED_AFTER_LOSS: Term = 1 << 32;

/// It skips up to this many more, at random, so that no term of the history that follows is one that
/// the absent members have used.
const SKIPPED_TERMS_MAX: Term = 1 << 24;

/// A candidate whose voters may all be old disks skips up to this many terms. That is far too few to be
/// taken for a loss.
const DRAWN_TERMS_MAX: Term = 1 << 20;

/// A member without a leader stands more often than this.
const SHOWN_LOG_MEMORY: Duration = Duration::from_secs(5);

/// Whether a member is trusted only on an operator's word. Its disk says nothing of that, so after a
/// restart it is a suspect again, and cannot count without its duty to leave a gap.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Vouched {
    No,
    /// Any leader that it hears may date from before the order.
    BeforeElection,
    CatchingUp,
}

impl Node {
    /// Call before an operator's order lets this member count where it otherwise would not.
    pub(super) fn count_on_order(&mut self) {
        self.counts_on_order = true;
        self.skip_terms(self.term());
    }

    /// A voter in touch whose log goes further than `last`, if this member counts on a `vouch`. It then
    /// helps no such log to win: should its disk be old, the other may alone have a commit.
    pub(super) fn voter_ahead_of(&self, last: (Index, Term)) -> Option<MemberId> {
        let is_ahead = |voter: &MemberId| {
            self.shown_logs.get(voter).is_some_and(|&((index, term), at)| {
                (term, index) > (last.1, last.0) && self.now < at + SHOWN_LOG_MEMORY
            })
        };
        let applies = self.counts_on_order && self.recovery.is_none();
        self.membership.voters.iter().copied().find(is_ahead).filter(|_| applies)
    }

    /// Makes sure that an election for `term` leaves a gap after the candidate's `last_term`, and says
    /// whether that took a skip. This member's own may have begun too low, if its disk is old.
    pub(super) fn skip_terms_unless_past(&mut self, term: Term, last_term: Term) -> bool {
        let term = term.max(self.term());
        let is_needed = term < last_term + TERMS_SKIPPED_AFTER_LOSS;
        if is_needed {
            self.skip_terms(term.max(last_term));
        }
        is_needed
    }

    /// Ends the term of a leader that may go on, without a gap, thanks to a `vouch` for this member.
    pub(super) fn skip_past_earlier_leader(&mut self, term: Term) {
        if self.vouched == Vouched::BeforeElection && term >= self.term() {
            self.note_election();
            self.skip_terms(term);
        }
    }

    /// No leader from before an operator's order is left to follow.
    pub(super) fn note_election(&mut self) {
        if self.vouched == Vouched::BeforeElection {
            self.vouched = Vouched::CatchingUp;
        }
    }

    fn skip_terms(&mut self, from: Term) {
        let more = SKIPPED_TERMS_MAX / 2 + self.incarnation % (SKIPPED_TERMS_MAX / 2);
        self.raft.become_follower(from + TERMS_SKIPPED_AFTER_LOSS + more, raft::INVALID_ID);
        self.settle();
    }

    /// Call just before this member stands, if its voters may all have gone back in time. The next term
    /// may then have been used already, and two histories with one term could not be told apart. Returns how
    /// many terms it has skipped.
    pub(super) fn draw_term(&mut self) -> Term {
        let has_drawn = std::mem::replace(&mut self.has_drawn_term, true);
        let skipped = if has_drawn { 0 } else { self.incarnation % DRAWN_TERMS_MAX };
        self.raft.term += skipped;
        skipped
    }

    /// Says which members have stored that this one runs here now.
    pub fn set_informed(&mut self, informed: BTreeSet<MemberId>) {
        self.informed = Some(informed);
    }

    /// Whether any majority that an earlier disk of this member could join has an informed member.
    pub(super) fn has_shut_out_old_disks(&self) -> bool {
        let others = self.membership.voters.iter().filter(|&&voter| voter != self.id).count();
        let unaware = self.uninformed().count();
        unaware == 0 || 2 * unaware < others
    }

    /// The other voters that have yet to store that this member runs here.
    pub(super) fn uninformed(&self) -> impl Iterator<Item = MemberId> {
        self.membership.voters.iter().copied().filter(|voter| {
            *voter != self.id && self.informed.as_ref().is_some_and(|it| !it.contains(voter))
        })
    }

    /// Whether this suspect has caught up, and lacks only their word.
    pub(super) fn awaits_the_uninformed(&self) -> bool {
        let has_caught_up = self.following.clears_at.is_some() && self.holds_state;
        !self.trusted && has_caught_up && !self.has_shut_out_old_disks()
    }

    /// Whether a leader that holds this entry has another history than the committed one here.
    pub(super) fn contradicts(&self, (index, term): (Index, Term)) -> bool {
        let outline = self.outline();
        let base_term = outline.term(outline.base()).unwrap_or(0);
        (1..=self.commit()).contains(&index)
            && outline.term(index).map_or(term > base_term, |own| own != term)
    }

    /// Compares what a leader shows of its log with what is committed here, and says whether to pass the
    /// message over. Only a leader that can commit, past a gap in the terms, makes this member give up its log.
    pub(super) fn notice_fork(&mut self, from: MemberId, body: &Body) -> bool {
        match body {
            Body::Append { term, .. }
            | Body::Commit { term, .. }
            | Body::Heartbeat(Heartbeat { term, .. })
                if self.refuses(from, *term) =>
            {
                true
            }
            Body::Append { term, after, entries, .. } if *term >= self.term() => {
                let entries = (after.0 + 1..).zip(entries.iter().map(|entry| entry.term));
                let mut known = entries.take_while(|&(index, _)| index <= self.commit());
                if self.contradicts(*after) || known.any(|entry| self.contradicts(entry)) {
                    self.contradicted_in = *term;
                }
                self.contradicted_in == *term
            }
            Body::Heartbeat(beat)
                if beat.term >= self.term() && self.may_lack_disputed_commit(beat) =>
            {
                self.raft.become_follower(beat.term, raft::INVALID_ID);
                self.refuse_leader(from);
                true
            }
            // Such a leader's last commit is of its own term.
            Body::Heartbeat(beat) if beat.working && beat.term >= self.term() => {
                let differs = self.contradicted_in == beat.term
                    || self.contradicts(beat.base)
                    || self.contradicts((beat.commit, beat.term));
                self.has_forked = differs && self.is_overruled_in(beat.term);
                if differs && !self.has_forked {
                    self.raft.become_follower(beat.term, raft::INVALID_ID);
                    self.refuse_leader(from);
                }
                differs
            }
            _ => false,
        }
    }
}
