//! The leader's rounds: when the proposals that have gathered go into the log, all together.
//!
//! An idle leader starts a round at once. A busy one waits until the round before is committed,
//! so that one append carries many proposals and the news of that commit.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use interlock_logstore::Entry;
use interlock_writeset::MemberId;

use super::Node;
use crate::proposal::{Head, stamp};
use crate::store::to_raft;
use crate::{Body, Index, Stamper, WireEntry};

/// The next round does not wait longer than this for the one before, so that a slow network or
/// disk costs its delay once and not twice.
const OVERLAP_AFTER: Duration = Duration::from_millis(2);

/// A round with this many commands shows a load at which saving work beats answering sooner.
const BUSY_ROUND_COMMANDS: usize = 12;

/// Proposals that may wait for a round. Past it they are dropped, and their members resend them.
const GATHERED_BYTES_MAX: usize = 256 << 20;

#[derive(Default)]
pub struct Rounds {
    gathered: Vec<Entry>,
    gathered_bytes: usize,
    started_at: Duration,
    was_busy: bool,
    /// The member whose proposal ended the last round.
    last_proposer: Option<MemberId>,
    /// The commit index that the followers have been told.
    announced: Index,
}

impl Node {
    /// Has `stamper` see the proposals that this member appends as a leader, in place of any other.
    pub fn set_stamper(&mut self, stamper: Arc<dyn Stamper>) {
        self.stamper = Some(stamper);
    }

    pub(super) fn accept_proposals(&mut self, from: MemberId, wire_entries: Vec<WireEntry>) {
        let Some(rounds) = self.leading.as_mut().map(|leading| &mut leading.rounds) else { return };
        if !self.membership.addresses.contains_key(&from)
            || rounds.gathered_bytes > GATHERED_BYTES_MAX
        {
            return;
        }
        for wire_entry in wire_entries {
            let entry = Entry { head: wire_entry.head, body: wire_entry.body, ..Entry::default() };
            rounds.gathered_bytes += entry.weight_bytes();
            rounds.gathered.push(entry);
        }
    }

    pub(super) fn round_due(&self) -> Option<Duration> {
        let rounds = &self.leading.as_ref()?.rounds;
        let has_work = !rounds.gathered.is_empty() || self.proposer.has_unsent();
        // A successor must be able to catch up.
        if !has_work || self.raft.lead_transferee.is_some() || !self.takes_entries() {
            return None;
        }
        // So an entry that is not the first of its term shows that its leader has committed.
        if !self.is_of_this_term(self.commit()) {
            return None;
        }
        let overlap =
            if self.commit() < self.last_index() { OVERLAP_AFTER } else { Duration::ZERO };
        Some(rounds.started_at + overlap)
    }

    pub(super) fn run_round(&mut self) {
        let (due, commit, term) = (self.round_due(), self.commit(), self.term());
        let is_settled = commit == self.last_index();
        let Some(rounds) = self.leading.as_mut().map(|leading| &mut leading.rounds) else { return };
        for write in self.disk.pending.iter_mut().take_while(|write| write.last <= commit) {
            write.overtaken_at.get_or_insert(self.now);
        }
        if due.is_some_and(|due| due <= self.now) {
            let mut entries = mem::take(&mut rounds.gathered);
            entries.extend(self.proposer.take_unsent(self.now));
            let commands = entries.iter().filter_map(|entry| Head::peek_proposal(&entry.head));
            let was_busy = commands.map(|id| id.3).sum::<usize>() >= BUSY_ROUND_COMMANDS;
            let last = entries.last().and_then(|entry| Head::peek_proposal(&entry.head));
            *rounds = Rounds {
                started_at: self.now,
                was_busy,
                last_proposer: last.map(|id| id.0),
                announced: commit,
                ..Rounds::default()
            };
            if let Some(stamper) = self.stamper.as_deref().filter(|it| it.is_active()) {
                for (entry, index) in entries.iter_mut().zip(self.last_index() + 1..) {
                    (entry.term, entry.index) = (term, index);
                    stamp(entry, stamper);
                }
            }
            self.append(entries);
        } else if rounds.announced < commit && (due.is_none() || !is_settled && !rounds.was_busy) {
            rounds.announced = commit;
            // Each message takes a while to send, and most followers have nobody waiting for it.
            let (waiting, mut others) = (rounds.last_proposer, self.others());
            others.sort_by_key(|&other| Some(other) != waiting);
            others.into_iter().for_each(|to| self.send(to, Body::Commit { term, commit }));
        }
    }

    pub(super) fn append(&mut self, entries: Vec<Entry>) {
        let mut entries: Vec<_> = entries.into_iter().map(to_raft).collect();
        assert!(self.raft.append_entry(&mut entries), "raft-rs was given no limit to enforce");
        self.settle();
        self.others().into_iter().for_each(|member| self.send_backlog(member));
    }
}
