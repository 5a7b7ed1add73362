//! History of bounded size that moves with the log.
//!
//! Records go into the newest generation until it is full, and the oldest generation is dropped
//! whole. So forgetting costs nothing per record, a search from a recent snapshot reads only the
//! newest generation, which stays in the processor's cache, and a checkpoint shares the rest.

use std::collections::VecDeque;
use std::hash::Hash;
use std::sync::Arc;

use interlock_writeset::Position;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WindowSize {
    pub generation_records: usize,
    /// Full generations that are kept.
    pub generations: usize,
}

impl WindowSize {
    /// 3.7 million records in 70 MB: 40 seconds of history at 30,000 transactions of three rows
    /// a second. A writer whose snapshot is older is checked by its own member. A generation is as much as a hash
    /// table of 2^17 slots holds.
    pub const STANDARD: Self = Self { generation_records: 7 << 14, generations: 32 };
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Generation<K: Eq + Hash, V> {
    /// No record in an older generation was made after this position.
    after: Position,
    pub records: FxHashMap<K, V>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Window<K: Eq + Hash, V> {
    size: WindowSize,
    newest: Generation<K, V>,
    /// Newest first.
    full: VecDeque<Arc<Generation<K, V>>>,
}

impl<K: Eq + Hash, V> Window<K, V> {
    pub fn new(size: WindowSize) -> Self {
        let newest = Generation { after: Position::default(), records: FxHashMap::default() };
        Self { size, newest, full: VecDeque::new() }
    }

    /// Everything recorded after this position is still known.
    pub fn horizon(&self) -> Position {
        self.full.back().map_or(self.newest.after, |oldest| oldest.after)
    }

    pub fn len(&self) -> usize {
        self.generations().map(|generation| generation.records.len()).sum()
    }

    /// Adds a record, and returns the oldest generation if that had to go.
    pub fn record(&mut self, at: Position, key: K, value: V) -> Option<Arc<Generation<K, V>>> {
        self.newest.records.insert(key, value);
        if self.newest.records.len() < self.size.generation_records {
            return None;
        }
        let mut records = FxHashMap::default();
        records.reserve(self.size.generation_records);
        let filled = std::mem::replace(&mut self.newest, Generation { after: at, records });
        self.full.push_front(Arc::new(filled));
        (self.full.len() > self.size.generations).then(|| self.full.pop_back()).flatten()
    }

    /// Every generation as of position `now`, each with a position that no record of it lies after.
    /// Only the newest is copied, and of that only the `wanted` records, if those are named.
    pub fn share(
        &self,
        now: Position,
        wanted: Option<&[K]>,
    ) -> Vec<(Position, Arc<Generation<K, V>>)>
    where
        K: Clone,
        V: Clone,
    {
        let lasts = std::iter::once(now).chain(self.generations().map(|it| it.after));
        let Generation { after, records } = &self.newest;
        let copy = |key: &K| Some((key.clone(), records.get(key)?.clone()));
        let records = match wanted.filter(|it| it.len() < records.len()) {
            Some(wanted) => wanted.iter().filter_map(copy).collect(),
            None => records.clone(),
        };
        let newest = Arc::new(Generation { after: *after, records });
        lasts.zip(std::iter::once(newest).chain(self.full.iter().cloned())).collect()
    }

    /// Looks through the generations from the newest, until `look` finds something or all that
    /// was recorded after `since` has been seen. A miss says how far back the search reached.
    pub fn search<T>(
        &self,
        since: Position,
        look: impl Fn(&FxHashMap<K, V>) -> Option<T>,
    ) -> Result<T, Position> {
        for generation in self.generations() {
            if let Some(found) = look(&generation.records) {
                return Ok(found);
            }
            if generation.after <= since {
                return Err(generation.after);
            }
        }
        Err(self.horizon())
    }

    fn generations(&self) -> impl Iterator<Item = &Generation<K, V>> {
        std::iter::once(&self.newest).chain(self.full.iter().map(|generation| &**generation))
    }
}
