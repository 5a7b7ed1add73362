//! A leader's first entry, and the forced recoveries that it replaces.
//!
//! A recovery that has not committed counts in no election, and the winner writes over it. So an order that has
//! failed does nothing later. README.md, "A forced recovery", says why no commit is lost by that.

use interlock_logstore::Entry;
use raft::eraftpb::MessageType as Kind;

use super::Node;
use crate::store::to_raft;
use crate::{Index, Membership, Term};

impl Node {
    /// Where the log ends without the forced recoveries that are not known to be committed.
    pub(super) fn lasting_end(&self) -> (Index, Term) {
        let term = |index| self.outline().term(index).unwrap_or(0);
        let recoveries = Membership::committed_in(self.outline()).recoveries;
        let mut end = self.last_index();
        for (index, logged) in self.logged_memberships() {
            if index != end || index <= self.commit() || logged.recoveries <= recoveries {
                break;
            }
            end -= 1;
            // Up to format 10, its leader logged an empty entry before it.
            if end > self.commit() && term(end) == term(index) && term(end - 1) != term(end) {
                end -= 1;
            }
        }
        (end, term(end))
    }

    /// Call it when raft-rs has just won, and has added an empty entry that nobody has seen yet. In a recovery the
    /// membership takes that entry's place, so that no log has the one without the other.
    pub(super) fn write_first_entry(&mut self) {
        let (end, _) = self.lasting_end();
        let membership = self.recovered_membership(end);
        if membership.is_none() && end == self.last_index() {
            return;
        }
        let entry = membership.map(|it| it.entry()).unwrap_or_default();
        let entry = to_raft(Entry { index: end + 1, term: self.term(), ..entry });
        let log = &mut self.raft.raft_log;
        log.append(&[entry]);
        log.persisted = log.persisted.min(end);
        self.raft.msgs.retain(|message| message.msg_type != Kind::MsgAppend);
        for (_, progress) in self.raft.mut_prs().iter_mut() {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = end + 1;
        }
        self.raft.bcast_append();
    }
}
