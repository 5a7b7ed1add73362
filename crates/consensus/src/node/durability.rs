//! Writes under way, and what must wait for them.

use std::collections::VecDeque;
use std::time::Duration;

use interlock_logstore::{Entry, LogMetadata, TermAndVote, Write};
use interlock_writeset::MemberId;

use super::Node;
use super::forks::Vouched;
use crate::store::from_raft;
use crate::{Body, Index, Message};

/// Entries that may wait for a slow disk. Past it, a member takes no more until it has caught up.
const UNFLUSHED_BYTES_MAX: usize = 64 << 20;

/// Messages that may wait for one write. Only a hung disk gets there; further ones are lost.
const HELD_MESSAGES_MAX: usize = 256;

pub struct PendingWrite {
    /// Once it is done, the log is flushed up to here.
    pub last: Index,
    pub bytes: usize,
    /// When the others committed it without this member.
    pub overtaken_at: Option<Duration>,
    changes_vote: bool,
    /// The commit index that it stores, or 0.
    commit: Index,
    held: Vec<(MemberId, Message)>,
}

pub struct Durability {
    pub pending: VecDeque<PendingWrite>,
    pending_bytes: usize,
    /// As of the last write that was asked for.
    term_and_vote: TermAndVote,
    /// Set when the commit index must be written even if nothing else has to be.
    pub commit_matters: bool,
    pub flushed_commit: Index,
    published: Index,
    fetching: bool,
}

impl Durability {
    pub fn new(outline: &LogMetadata) -> Self {
        Self {
            pending: VecDeque::new(),
            pending_bytes: 0,
            term_and_vote: outline.term_and_vote,
            commit_matters: false,
            flushed_commit: outline.commit,
            published: outline.commit,
            fetching: false,
        }
    }

    pub fn is_vote_flushed(&self) -> bool {
        !self.pending.iter().any(|write| write.changes_vote)
    }

    pub fn is_backed_up(&self, room_bytes: u64) -> bool {
        self.pending_bytes > UNFLUSHED_BYTES_MAX || self.pending_bytes as u64 >= room_bytes
    }

    /// The entries after `last` that are being written are no longer the log's.
    pub fn truncated(&mut self, last: Index) {
        self.pending.iter_mut().for_each(|write| write.last = write.last.min(last));
    }
}

impl Node {
    /// The oldest `count` writes are durable.
    pub fn flushed(&mut self, count: usize) {
        for _ in 0..count {
            let write = self.disk.pending.pop_front().expect("only what was asked for is flushed");
            self.disk.pending_bytes -= write.bytes;
            self.disk.flushed_commit = self.disk.flushed_commit.max(write.commit);
            self.output.messages.extend(write.held);
            if let Some(term) = self.outline().term(write.last) {
                self.raft.on_persist_entries(write.last, term);
            }
        }
        self.settle();
    }

    /// Answers [`super::Output::fetch`], with no entries if they could not be read.
    pub fn fetched(&mut self, entries: Vec<Entry>) {
        self.disk.fetching = false;
        if self.leading.is_some() && !entries.is_empty() {
            self.raft.mut_store().keep_fetched(entries);
            self.others().into_iter().for_each(|member| self.send_backlog(member));
        }
    }

    /// The entries up to `base` are no longer on disk.
    pub fn trimmed(&mut self, base: Index) {
        self.raft.mut_store().outline.trim(base);
    }

    /// Entries up to here are committed, and flushed on this member. A membership counts only once its commit is
    /// flushed too, since a recovery that passes for uncommitted after a crash may be replaced.
    pub fn readable(&self) -> Index {
        let Durability { flushed_commit, published, .. } = self.disk;
        let is_unflushed = self.membership_index > flushed_commit;
        let commit = if is_unflushed { flushed_commit.max(published) } else { self.commit() };
        commit.min(self.raft.raft_log.persisted)
    }

    /// Says whether the disk holds what the entries before the log came to. A member that does
    /// not is no copy of them, however much of the log it has. It does not count towards commits,
    /// and if it is a suspect it is not cleared.
    pub fn set_holds_state(&mut self, holds_state: bool) {
        self.holds_state = holds_state;
    }

    /// Ends the suspicion once this member holds a commit of the present term that lies after its
    /// own first proposal. README.md, "Clearing a suspect", says why that is enough.
    pub(super) fn clear_suspicion(&mut self) {
        let is_unproven = !self.trusted || self.vouched != Vouched::No;
        if is_unproven && self.proposer.has_committed() && self.is_of_this_term(self.commit()) {
            let commit = self.commit();
            let needed = *self.following.clears_at.get_or_insert(commit);
            self.following.caught_up_at.get_or_insert(self.now);
            if needed <= self.readable()
                && self.holds_state
                && (self.trusted || self.has_shut_out_old_disks())
            {
                self.become_trusted();
            }
        }
    }

    fn become_trusted(&mut self) {
        (self.trusted, self.vouched) = (true, Vouched::No);
        // The write that follows carries no term and no vote, so any change of those is written first.
        self.write(Vec::new());
        self.start_write(Write::Trusted, 0);
    }

    pub(super) fn take_new_entries(&mut self) -> Vec<Entry> {
        let entries: Vec<Entry> =
            self.raft.raft_log.unstable_entries().iter().map(from_raft).collect();
        let (Some(first), Some(last)) = (entries.first(), entries.last()) else { return entries };
        if first.index <= self.last_index() {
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

    pub(super) fn term_and_vote(&self) -> TermAndVote {
        TermAndVote { term: self.raft.term, vote: self.raft.vote }
    }

    /// Asks for a write if there is anything to write.
    pub(super) fn write(&mut self, entries: Vec<Entry>) {
        let term_and_vote = self.term_and_vote();
        if !entries.is_empty()
            || term_and_vote != self.disk.term_and_vote
            || self.disk.commit_matters
        {
            let bytes = entries.iter().map(Entry::weight_bytes).sum();
            self.start_write(
                Write::Append { term_and_vote, commit: self.commit(), entries },
                bytes,
            );
        }
    }

    pub(super) fn start_write(&mut self, write: Write, bytes: usize) {
        let (term_and_vote, last) = (self.term_and_vote(), self.last_index());
        let changes_vote = term_and_vote != self.disk.term_and_vote;
        let commit = if matches!(write, Write::Trusted) { 0 } else { self.commit() };
        let pending =
            PendingWrite { last, bytes, overtaken_at: None, changes_vote, commit, held: vec![] };
        self.disk.pending.push_back(pending);
        self.disk.pending_bytes += bytes;
        (self.disk.term_and_vote, self.disk.commit_matters) = (term_and_vote, false);
        self.output.writes.push(write);
    }

    /// For a message that promises something about the log, the term or the vote.
    pub(super) fn send_when_flushed(&mut self, to: MemberId, body: Body) {
        let message = self.message(body);
        match self.disk.pending.back_mut() {
            None => self.output.messages.push((to, message)),
            Some(write) if write.held.len() < HELD_MESSAGES_MAX => write.held.push((to, message)),
            Some(_) => {}
        }
    }

    /// Hands out newly readable entries, after which they may leave memory.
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
