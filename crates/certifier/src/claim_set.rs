//! Millions of claims, at eight bytes each.

use std::sync::Arc;

use interlock_writeset::{Claim, Key};
use serde::{Deserialize, Serialize};

/// Claims in the order of their keys, at most one for each. They stay in the chunks in which they
/// arrived, so the set never has to be rebuilt as it grows, and a copy shares them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClaimSet {
    /// The first key of each chunk.
    starts: Vec<Key>,
    chunks: Vec<Arc<[Claim]>>,
    len: usize,
}

impl ClaimSet {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn iter(&self) -> impl Iterator<Item = Claim> {
        self.chunks.iter().flat_map(|chunk| chunk.iter().copied())
    }

    /// Adds claims whose keys ascend from the last. Returns false, and adds nothing, if they do not.
    pub fn extend(&mut self, chunk: &[Claim]) -> bool {
        let last = self.chunks.last().and_then(|chunk| chunk.last());
        let keys = last.into_iter().chain(chunk).map(|claim| claim.key());
        let ascends = keys.is_sorted_by(|one, next| one < next);
        if let Some(first) = chunk.first().filter(|_| ascends) {
            self.starts.push(first.key());
            self.chunks.push(chunk.into());
            self.len += chunk.len();
        }
        ascends
    }

    /// Whether it holds a claim that conflicts with this one.
    pub fn has_rival(&self, claim: Claim) -> bool {
        self.claim_on(claim.key()).is_some_and(|it| claim.conflicts_with(it))
    }

    pub fn claim_on(&self, key: Key) -> Option<Claim> {
        let at = self.starts.partition_point(|&start| start <= key).checked_sub(1)?;
        let chunk = &self.chunks[at];
        Some(chunk[chunk.binary_search_by_key(&key, |it| it.key()).ok()?])
    }
}
