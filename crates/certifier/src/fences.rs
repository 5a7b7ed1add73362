//! Fences keep a schema change or a large batch from being starved by other writers.
//!
//! They are only for progress. The transaction's own claims keep it safe, so a fence may be
//! lifted or ignored at any time, as long as every member does the same.

use std::collections::BTreeSet;

use interlock_writeset::{FenceId, Key, MemberId};
use serde::{Deserialize, Serialize};

/// Fences that stand at once. A further one is ignored, and its transaction takes its chances.
const FENCES_MAX: usize = 64;

/// Keys behind one fence, a table or a row each. Further ones are ignored.
const FENCE_KEYS_MAX: usize = 1 << 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fence {
    pub id: FenceId,
    /// The member that raised it, so that the others can lift it when that member is gone.
    pub holder: MemberId,
    keys: BTreeSet<Key>,
}

impl Fence {
    pub fn keys(&self) -> &BTreeSet<Key> {
        &self.keys
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fences(Vec<Fence>);

impl Fences {
    pub fn standing(&self) -> &[Fence] {
        &self.0
    }

    pub fn raise(&mut self, id: FenceId, holder: MemberId, keys: &[Key]) {
        if self.0.len() < FENCES_MAX && self.0.iter().all(|fence| fence.id != id) {
            self.0.push(Fence { id, holder, keys: BTreeSet::new() });
        }
        if let Some(fence) = self.0.iter_mut().find(|fence| fence.id == id) {
            let room = FENCE_KEYS_MAX - fence.keys.len();
            fence.keys.extend(keys.iter().take(room));
        }
    }

    pub fn narrow(&mut self, id: FenceId, keys: &[Key]) {
        if let Some(fence) = self.0.iter_mut().find(|fence| fence.id == id) {
            keys.iter().for_each(|key| _ = fence.keys.remove(key));
        }
    }

    pub fn lift(&mut self, id: FenceId) {
        self.0.retain(|fence| fence.id != id);
    }

    /// The fence that turns away a claim on `key` by a write set that raised `own`. Of two
    /// fences around one table the older has the way, so they cannot turn each other away.
    pub fn in_the_way(&self, key: Key, own: Option<FenceId>) -> Option<FenceId> {
        let mut older = self.0.iter().take_while(|fence| Some(fence.id) != own);
        older.find(|fence| fence.keys.contains(&key)).map(|fence| fence.id)
    }
}
