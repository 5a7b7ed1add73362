//! Reading the committed log: from memory when keeping up, from disk when behind.

use std::collections::VecDeque;
use std::sync::Arc;

use interlock_logstore::{Entry, LogError};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::shared::{Progress, Shared};
use crate::storage::read_log;
use crate::{Committed, Index, PeerError};

/// Committed entries kept for readers. They share their bytes with the core's own recent entries.
const TAIL_BYTES_MAX: usize = 16 << 20;

/// The least that is read from disk at once, so that small requests do not read a frame again.
const READ_AHEAD_BYTES: usize = 1 << 20;

/// The latest committed entries, without gaps.
#[derive(Default)]
pub struct Tail {
    entries: VecDeque<Entry>,
    bytes: usize,
}

impl Tail {
    pub fn extend(&mut self, fresh: Vec<Entry>) {
        let follows =
            |first: &Entry| self.entries.back().is_some_and(|e| e.index + 1 == first.index);
        if !fresh.first().is_none_or(follows) {
            *self = Self::default();
        }
        // Making room first lets even the largest entry stay until the next one comes.
        while self.bytes > TAIL_BYTES_MAX
            && let Some(oldest) = self.entries.pop_front()
        {
            self.bytes -= oldest.weight_bytes();
        }
        self.bytes += fresh.iter().map(Entry::weight_bytes).sum::<usize>();
        self.entries.extend(fresh);
    }

    fn copy(&self, from: Index, bytes_max: usize) -> Option<VecDeque<Entry>> {
        let skipped = from.checked_sub(self.entries.front()?.index)? as usize;
        self.entries.get(skipped)?;
        let count = fitting(self.entries.range(skipped..), bytes_max);
        Some(self.entries.range(skipped..skipped + count).cloned().collect())
    }
}

/// How many of `entries` make up about `bytes_max`: at least one, if there is any.
fn fitting<'a>(entries: impl Iterator<Item = &'a Entry>, bytes_max: usize) -> usize {
    let mut bytes = 0;
    let fits = |entry: &&Entry| {
        let is_first = bytes == 0;
        bytes += entry.weight_bytes();
        is_first || bytes <= bytes_max
    };
    entries.take_while(fits).count()
}

/// Yields every entry that is committed and flushed on this member, once and in order.
pub struct Reader {
    shared: Arc<Shared>,
    progress: watch::Receiver<Progress>,
    /// The first entry that is not yet in `ready`.
    next: Index,
    ready: VecDeque<Entry>,
    /// Outlives a cancelled call, so that a caller who often cancels still gets somewhere.
    loading: Option<JoinHandle<Result<Vec<Entry>, LogError>>>,
}

impl Reader {
    pub(crate) fn new(shared: Arc<Shared>, after: Index) -> Self {
        let progress = shared.progress.subscribe();
        Self { shared, progress, next: after + 1, ready: VecDeque::new(), loading: None }
    }

    /// Waits for at least one entry, and returns up to about `bytes_max`. Safe to cancel.
    pub async fn next(&mut self, bytes_max: usize) -> Result<Vec<Committed>, PeerError> {
        while self.ready.is_empty() {
            self.ready = self.load(bytes_max).await?;
            self.next += self.ready.len() as Index;
        }
        let count = fitting(self.ready.iter(), bytes_max);
        self.ready.drain(..count).map(|entry| Ok(Committed::try_from(&entry)?)).collect()
    }

    async fn load(&mut self, bytes_max: usize) -> Result<VecDeque<Entry>, PeerError> {
        let from = self.next;
        if self.loading.is_none() {
            let progress = self.progress.wait_for(|now| now.stopped || now.readable >= from).await;
            let readable = match progress.as_deref().copied() {
                Ok(Progress { readable, stopped: false }) => readable,
                _ => return Err(self.shared.stopped()),
            };
            drop(progress);
            if let Some(entries) = self.shared.tail.lock().copy(from, bytes_max) {
                return Ok(entries);
            }
            let shared = self.shared.clone();
            self.loading = Some(tokio::task::spawn_blocking(move || {
                let mut entries = read_log(&shared, from, bytes_max.max(READ_AHEAD_BYTES))?;
                entries.retain(|entry| entry.index <= readable);
                Ok(entries)
            }));
        }
        let loaded = self.loading.as_mut().expect("a read was started").await;
        self.loading = None;
        Ok(loaded.map_err(|_| self.shared.stopped())??.into())
    }
}
