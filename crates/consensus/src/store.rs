//! The log as raft-rs sees it: an outline, and the few entries that are in memory.

use std::cell::Cell;
use std::collections::VecDeque;

use interlock_logstore::{Entry, LogMetadata};
use raft::{GetEntriesContext, RaftState, Storage, StorageError, eraftpb};

use crate::Index;
use crate::proposal::Head;

/// Recent entries kept for followers: about a second at peak load. One that is further behind is
/// served from disk.
const RECENT_BYTES_MAX: usize = 16 << 20;

/// Runs read from disk that are kept: one for each follower that may be catching up at once.
const FETCHED_RUNS_MAX: usize = 4;

pub struct Store {
    pub outline: LogMetadata,
    /// The end of the log, without gaps.
    recent: VecDeque<Entry>,
    recent_bytes: usize,
    fetched: VecDeque<Vec<Entry>>,
    /// An entry that raft-rs asked for and that is only on disk.
    pub missed: Cell<Option<Index>>,
}

impl Store {
    pub fn new(outline: LogMetadata) -> Self {
        let (recent, fetched) = (VecDeque::new(), VecDeque::new());
        Self { outline, recent, recent_bytes: 0, fetched, missed: Cell::new(None) }
    }

    pub fn append(&mut self, entry: Entry) {
        while let Some(replaced) = self.recent.pop_back_if(|last| last.index >= entry.index) {
            self.recent_bytes -= replaced.weight_bytes();
        }
        self.outline.append(&entry);
        self.recent_bytes += entry.weight_bytes();
        self.recent.push_back(entry);
    }

    /// Frees memory, but only of entries up to `index`.
    pub fn evict(&mut self, index: Index) {
        while self.recent_bytes > RECENT_BYTES_MAX
            && let Some(evicted) = self.recent.pop_front_if(|first| first.index <= index)
        {
            self.recent_bytes -= evicted.weight_bytes();
        }
    }

    /// Those entries after `after` that are in memory.
    pub fn recent_after(&self, after: Index) -> impl Iterator<Item = &Entry> {
        let skipped =
            self.recent.front().map_or(0, |first| (after + 1).saturating_sub(first.index));
        self.recent.range(self.recent.len().min(skipped as usize)..)
    }

    pub fn keep_fetched(&mut self, mut run: Vec<Entry>) {
        run.truncate(
            run.partition_point(|entry| self.outline.term(entry.index) == Some(entry.term)),
        );
        if self.fetched.len() == FETCHED_RUNS_MAX {
            self.fetched.pop_front();
        }
        self.fetched.push_back(run);
    }

    /// Keeps only the runs for which `is_wanted(first, last)`.
    pub fn retain_fetched(&mut self, is_wanted: impl Fn(Index, Index) -> bool) {
        self.fetched
            .retain(|run| run.last().is_some_and(|last| is_wanted(run[0].index, last.index)));
    }

    fn in_memory(&self, low: Index) -> Option<Box<dyn Iterator<Item = &Entry> + '_>> {
        if self.recent.front().is_some_and(|first| first.index <= low) {
            return Some(Box::new(self.recent_after(low - 1)));
        }
        self.fetched.iter().find_map(|run| {
            let rest = run.get(low.checked_sub(run.first()?.index)? as usize..)?;
            (!rest.is_empty()).then(|| Box::new(rest.iter()) as _)
        })
    }
}

impl Storage for Store {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let mut state = RaftState::default();
        state.hard_state.term = self.outline.term_and_vote.term;
        state.hard_state.vote = self.outline.term_and_vote.vote;
        state.hard_state.commit = self.outline.commit;
        Ok(state)
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        // Other than to send them, raft-rs reads entries only to look for its own kind of
        // membership change, which we never log.
        if !context.can_async() {
            return Ok(Vec::new());
        }
        let Some(entries) = self.in_memory(low) else {
            self.missed.set(Some(low));
            return Err(StorageError::LogTemporarilyUnavailable.into());
        };
        let (bytes_max, mut bytes) = (max_size.into().unwrap_or(u64::MAX), 0);
        let fits = |entry: &&Entry| {
            bytes += entry.weight_bytes() as u64;
            entry.index < high && (entry.index == low || bytes <= bytes_max)
        };
        Ok(entries.take_while(fits).cloned().map(to_raft).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        self.outline.term(index).ok_or(StorageError::Compacted.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.outline.base() + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.outline.last())
    }

    /// State travels outside Raft: a follower sees from the heartbeats that it needs some.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}

pub fn to_raft(entry: Entry) -> eraftpb::Entry {
    let Entry { index, term, head, body, .. } = entry;
    eraftpb::Entry { index, term, context: head, data: body, ..Default::default() }
}

pub fn from_raft(entry: &eraftpb::Entry) -> Entry {
    let (head, body) = (entry.context.clone(), entry.data.clone());
    Entry { index: entry.index, term: entry.term, pinned: Head::is_membership(&head), head, body }
}
