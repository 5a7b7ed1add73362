//! Asks the shell for writes, holds back the messages that depend on them until they are flushed,
//! and hands out the entries that are then committed and durable.

use std::collections::VecDeque;
use std::time::Duration;

use interlock_logstore::{HardState, LogEntry, LogMetadata, LogWrite};
use interlock_writeset::MemberId;

use super::Node;
use crate::store::from_raft;
use crate::{Index, MessageBody, PeerMessage};

/// Entries that may wait for a slow disk. Past it, a member takes no more until it has caught up.
const UNFLUSHED_BYTES_MAX: usize = 64 << 20;

/// Messages that may wait for one write. Only a hung disk gets there; further ones are lost.
const HELD_MESSAGES_MAX: usize = 256;

/// A write that the shell was asked for and has not reported as flushed.
pub struct PendingWrite {
    /// Once it is done, the log is flushed up to here.
    pub last: Index,
    pub bytes: usize,
    /// When the others committed it without this member.
    pub overtaken_at: Option<Duration>,
    changes_hard_state: bool,
    held: Vec<(MemberId, PeerMessage)>,
}

/// What the core has asked of the disk, and is still waiting for.
pub struct Durability {
    pub pending: VecDeque<PendingWrite>,
    pending_bytes: usize,
    /// As of the last write that was asked for.
    pub hard_state: HardState,
    /// Set when the commit index must be written even if nothing else has to be.
    pub commit_matters: bool,
    published: Index,
    fetching: bool,
}

impl Durability {
    pub fn new(metadata: &LogMetadata) -> Self {
        Self {
            pending: VecDeque::new(),
            pending_bytes: 0,
            hard_state: metadata.hard_state,
            commit_matters: false,
            published: metadata.commit,
            fetching: false,
        }
    }

    /// Whether the term and the vote that were last written are on disk.
    pub fn is_hard_state_flushed(&self) -> bool {
        !self.pending.iter().any(|write| write.changes_hard_state)
    }

    /// Whether so much is unflushed that this member should take no more entries.
    pub fn is_backed_up(&self) -> bool {
        self.pending_bytes > UNFLUSHED_BYTES_MAX
    }

    /// Records that the entries after `last` were replaced, so that flushing them proves nothing.
    pub fn truncated(&mut self, last: Index) {
        self.pending.iter_mut().for_each(|write| write.last = write.last.min(last));
    }
}

impl Node {
    /// Records that the oldest `count` writes are durable, and releases the messages that waited
    /// for them.
    pub fn flushed(&mut self, count: usize) {
        for _ in 0..count {
            let write = self.disk.pending.pop_front().expect("only what was asked for is flushed");
            self.disk.pending_bytes -= write.bytes;
            self.output.messages.extend(write.held);
            if let Some(term) = self.metadata().term(write.last) {
                self.raft.on_persist_entries(write.last, term);
            }
        }
        self.sync_with_raft();
    }

    /// Answers [`super::NodeOutput::fetch`], with no entries if they could not be read.
    pub fn fetched(&mut self, entries: Vec<LogEntry>) {
        self.disk.fetching = false;
        if self.leading.is_some() && !entries.is_empty() {
            self.raft.mut_store().keep_fetched(entries);
            self.others().into_iter().for_each(|member| self.send_backlog(member));
        }
    }

    /// Records that the entries up to `base` are no longer on disk. They must all be committed.
    pub fn trimmed(&mut self, base: Index) {
        self.raft.mut_store().metadata.trim(base);
    }

    /// The last entry that is both committed and flushed on this member.
    pub fn readable(&self) -> Index {
        self.commit().min(self.raft.raft_log.persisted)
    }

    /// Says whether this member has a database that its log goes on from. One that has none does
    /// not count towards commits, however much of the log it holds, and if it is a suspect it is
    /// not cleared.
    pub fn set_holds_state(&mut self, holds_state: bool) {
        self.holds_state = holds_state;
    }

    /// Ends the suspicion once this member holds a commit of the present term that lies after its
    /// own first proposal. README.md, "Clearing a suspect", says why that is enough.
    pub(super) fn clear_suspicion(&mut self) {
        if !self.trusted && self.proposer.has_committed() && self.is_of_this_term(self.commit()) {
            let commit = self.commit();
            let needed = *self.following.clears_at.get_or_insert(commit);
            if needed <= self.readable() && self.holds_state {
                self.become_trusted();
            }
        }
    }

    /// Ends this member's time as a suspect, and records that in the witness.
    pub(super) fn become_trusted(&mut self) {
        self.trusted = true;
        // The write that follows carries no hard state, so any change of it is written first.
        self.write(Vec::new());
        self.start_write(LogWrite::Trusted, 0);
    }

    /// Moves the entries that raft-rs has just appended into the storage, and returns them for
    /// writing.
    pub(super) fn take_new_entries(&mut self) -> Vec<LogEntry> {
        let entries: Vec<LogEntry> =
            self.raft.raft_log.unstable_entries().iter().map(from_raft).collect();
        let (Some(first), Some(last)) = (entries.first(), entries.last()) else { return entries };
        if first.index <= self.last_index() {
            assert!(self.leading.is_none(), "the leader overwrites its entry {}", first.index);
            self.proposer.truncated(first.index);
            self.disk.truncated(first.index - 1);
        }
        for entry in &entries {
            self.proposer.appended(entry, self.now);
            self.raft.mut_store().append(entry.clone());
        }
        self.raft.raft_log.stable_entries(last.index, last.term);
        entries
    }

    /// The present term and vote, flushed or not.
    pub(super) fn hard_state(&self) -> HardState {
        HardState { term: self.raft.term, vote: self.raft.vote }
    }

    /// Asks for a write if there is anything to write.
    pub(super) fn write(&mut self, entries: Vec<LogEntry>) {
        let hard_state = self.hard_state();
        if !entries.is_empty() || hard_state != self.disk.hard_state || self.disk.commit_matters {
            let bytes = entries.iter().map(LogEntry::weight_bytes).sum();
            self.start_write(
                LogWrite::Append { hard_state, commit: self.commit(), entries },
                bytes,
            );
        }
    }

    /// Adds `write` to the output, and tracks it until it is flushed.
    pub(super) fn start_write(&mut self, write: LogWrite, bytes: usize) {
        self.assert_hard_state_advances();
        let (hard_state, last) = (self.hard_state(), self.last_index());
        let changes_hard_state = hard_state != self.disk.hard_state;
        let pending =
            PendingWrite { last, bytes, overtaken_at: None, changes_hard_state, held: vec![] };
        self.disk.pending.push_back(pending);
        self.disk.pending_bytes += bytes;
        self.disk.hard_state = hard_state;
        self.disk.commit_matters = false;
        self.output.writes.push(write);
    }

    /// Sends a message once all writes so far are flushed. Use it for one that promises something
    /// about the log or the hard state.
    pub(super) fn send_when_flushed(&mut self, to: MemberId, body: MessageBody) {
        let message = self.message(body);
        match self.disk.pending.back_mut() {
            None => self.output.messages.push((to, message)),
            Some(write) if write.held.len() < HELD_MESSAGES_MAX => write.held.push((to, message)),
            Some(_) => {}
        }
    }

    /// Adds newly readable entries to the output, after which they may leave memory. Also asks for
    /// entries that a follower needs and that are only on disk.
    pub(super) fn publish(&mut self) {
        let readable = self.readable();
        let store = self.raft.mut_store();
        let fresh = store.recent_after(self.disk.published);
        self.output.committed.extend(fresh.take_while(|entry| entry.index <= readable).cloned());
        self.disk.published = readable;
        store.evict(readable);

        if let Some(index) = store.missed.take()
            && !self.disk.fetching
        {
            self.disk.fetching = true;
            self.output.fetch = Some(index);
        }
    }
}
