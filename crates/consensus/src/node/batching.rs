//! Group commit on the leader: the proposals that have gathered go into the log as one batch.
//!
//! An idle leader appends a batch at once. A busy one waits until the batch before is committed,
//! so that one append carries many proposals and the news of that commit.

use std::mem;
use std::time::Duration;

use interlock_logstore::LogEntry;
use interlock_writeset::MemberId;

use super::Node;
use crate::proposal::EntryHead;
use crate::store::to_raft;
use crate::{Index, MessageBody, WireEntry};

/// The next batch does not wait longer than this for the one before, so that a slow network or
/// disk costs its delay once and not twice.
const OVERLAP_AFTER: Duration = Duration::from_millis(2);

/// A batch with this many commands shows a load at which saving work beats answering sooner.
const BUSY_BATCH_COMMANDS: usize = 12;

/// Proposals that may wait for a batch. Past it they are dropped, and their members resend them.
const GATHERED_BYTES_MAX: usize = 256 << 20;

/// The followers' proposals that wait for the leader's next batch, and what is known of the last.
#[derive(Default)]
pub struct Batcher {
    gathered: Vec<LogEntry>,
    gathered_bytes: usize,
    started_at: Duration,
    was_busy: bool,
    /// The commit index that the followers have been told.
    announced: Index,
}

impl Node {
    /// On the leader, queues a follower's proposals for the next batch.
    pub(super) fn accept_proposals(&mut self, from: MemberId, wire_entries: Vec<WireEntry>) {
        let Some(batcher) = self.leading.as_mut().map(|leading| &mut leading.batcher) else {
            return;
        };
        if !self.membership.addresses.contains_key(&from)
            || batcher.gathered_bytes > GATHERED_BYTES_MAX
        {
            return;
        }
        for wire_entry in wire_entries {
            let entry =
                LogEntry { head: wire_entry.head, body: wire_entry.body, ..LogEntry::default() };
            batcher.gathered_bytes += entry.weight_bytes();
            batcher.gathered.push(entry);
        }
    }

    /// When the next batch may be appended. `None` if there is nothing to append, or if it must
    /// wait for the disk or for a leadership transfer.
    pub(super) fn batch_due(&self) -> Option<Duration> {
        let batcher = &self.leading.as_ref()?.batcher;
        let has_work = !batcher.gathered.is_empty() || self.proposer.has_unsent();
        // A successor must be able to catch up.
        if !has_work || self.raft.lead_transferee.is_some() || self.disk.is_backed_up() {
            return None;
        }
        let overlap =
            if self.commit() < self.last_index() { OVERLAP_AFTER } else { Duration::ZERO };
        Some(batcher.started_at + overlap)
    }

    /// On the leader, appends all queued proposals if a batch is due. Otherwise it tells the
    /// followers of a new commit index, unless the next append will soon do so.
    pub(super) fn append_batch(&mut self) {
        let due = self.batch_due();
        let commit = self.commit();
        let term = self.term();
        let is_all_committed = commit == self.last_index();
        let Some(batcher) = self.leading.as_mut().map(|leading| &mut leading.batcher) else {
            return;
        };
        for write in self.disk.pending.iter_mut().take_while(|write| write.last <= commit) {
            write.overtaken_at.get_or_insert(self.now);
        }
        if due.is_some_and(|due| due <= self.now) {
            let mut entries = mem::take(&mut batcher.gathered);
            entries.extend(self.proposer.take_unsent(self.now));
            let proposals =
                entries.iter().filter_map(|entry| EntryHead::peek_proposal(&entry.head));
            let was_busy = proposals.map(|it| it.commands).sum::<usize>() >= BUSY_BATCH_COMMANDS;
            *batcher =
                Batcher { started_at: self.now, was_busy, announced: commit, ..Batcher::default() };
            self.append(entries);
        } else if batcher.announced < commit
            && (due.is_none() || !is_all_committed && !batcher.was_busy)
        {
            batcher.announced = commit;
            self.others()
                .into_iter()
                .for_each(|to| self.send(to, MessageBody::Commit { term, commit }));
        }
    }

    /// Appends `entries` to the leader's log, and sends them to the followers.
    pub(super) fn append(&mut self, entries: Vec<LogEntry>) {
        let mut entries: Vec<_> = entries.into_iter().map(to_raft).collect();
        assert!(self.raft.append_entry(&mut entries), "raft-rs was given no limit to enforce");
        self.sync_with_raft();
        self.others().into_iter().for_each(|member| self.send_backlog(member));
    }
}
