//! Bounds the memory that all clients together can make the gateway hold, and divides it among roles.

use interlock_replicator::memory::has_room_for;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::pool::{RoleId, Usage};

/// What a client may hold without being counted. A full pipeline takes less, so ordinary clients
/// touch nothing shared and cannot be crowded out.
const FREE_BYTES: usize = 1 << 20;

/// The kernel is asked for the memory that is left whenever a share has grown by this much.
const STEP_BYTES: usize = 1 << 20;

pub struct Budget {
    limit: usize,
    bytes_by_role: Mutex<FxHashMap<RoleId, usize>>,
}

/// One client's part of the budget, until this is dropped.
pub struct Share<'a> {
    budget: &'a Budget,
    role: RoleId,
    bytes: usize,
}

impl Budget {
    pub fn new(limit: usize) -> Self {
        Self { limit, bytes_by_role: Mutex::default() }
    }

    pub fn share(&self, role: RoleId) -> Share<'_> {
        Share { budget: self, role, bytes: 0 }
    }
}

impl Share<'_> {
    /// Returns false if the share has grown past what its role may have, or the member can hold.
    pub fn resize(&mut self, held_bytes: usize) -> bool {
        let bytes = held_bytes.saturating_sub(FREE_BYTES);
        let before = std::mem::replace(&mut self.bytes, bytes);
        if bytes == before {
            return true;
        }
        let mut roles = self.budget.bytes_by_role.lock();
        let own = roles.remove(&self.role).unwrap_or(0) + bytes - before;
        let others: usize = roles.values().sum();
        let largest_other = roles.values().copied().max().unwrap_or(0);
        if own > 0 {
            roles.insert(self.role, own);
        }
        let usage = Usage { own, total: own + others, limit: self.budget.limit };
        // A client that is alone may pass the limit, so that a small member can still take one
        // long message. That must not leave the other roles with nothing.
        let is_alone = usage.total == bytes;
        let is_owed = usage.is_small() && usage.total - largest_other <= usage.limit;
        drop(roles);
        // Each client's buffer may yet double, and its message be copied for a backend. This one's may also be kept as a statement.
        let has_room =
            || bytes / STEP_BYTES == before / STEP_BYTES || has_room_for(2 * (usage.total + bytes));
        bytes < before || (is_alone || usage.may_grow() || is_owed) && has_room()
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: usize = 1 << 20;

    #[test]
    fn one_role_gets_most_of_the_budget_and_leaves_some_for_the_next() {
        let budget = Budget::new(90 * MB);
        let mut hogs: Vec<_> = (0..100).map(|_| budget.share(RoleId(1))).collect();
        hogs.retain_mut(|hog| hog.resize(2 * MB));
        assert_eq!(hogs.len(), 79);
        assert!(budget.share(RoleId(2)).resize(10 * MB));
    }

    #[test]
    fn a_lone_client_past_the_limit_shuts_out_only_its_own_role() {
        let budget = Budget::new(80 * MB);
        let mut hog = budget.share(RoleId(1));
        assert!(hog.resize(200 * MB));
        assert!(!budget.share(RoleId(1)).resize(2 * MB));
        let mut others: Vec<_> = (2..100).map(|role| budget.share(RoleId(role))).collect();
        others.retain_mut(|other| other.resize(9 * MB));
        assert_eq!(others.len(), 10, "however many roles there are, the total is bounded");
    }
}
