//! Stepping aside on request: the member lags on purpose, and then stops reading the log.
//!
//! To the rest of the group that is a slow member, which still stores the log and votes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::Replicator;
use crate::state::Shared;

/// The member stays aside until this is dropped. Then it catches up, and serves again.
pub struct Aside(Arc<Shared>);

impl Drop for Aside {
    fn drop(&mut self) {
        self.0.asides.fetch_sub(1, Relaxed);
    }
}

impl Replicator {
    pub fn step_aside(&self) -> Aside {
        self.shared.asides.fetch_add(1, Relaxed);
        Aside(self.shared.clone())
    }

    /// Whether it is aside, or has yet to catch up from that.
    pub fn has_stepped_aside(&self) -> bool {
        self.shared.monitor.lock().has_stepped_aside()
    }

    /// Whether its log is under half way to the length at which it would give up its database.
    pub fn has_room_for_backlog(&self) -> bool {
        self.shared.log_excess_bytes() < self.shared.log_allowance_bytes() / 2
    }
}
