//! Spares the holder of a lock the question, before each statement, whether it still has it.
//! `crates/locks/README.md` has the argument.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::apply::monotonic_nanos;

/// How long after the start of a read index this member's locks go to no other.
const LEASE: Duration = Duration::from_millis(20);

/// How long a manager grants nothing once it has read the end of a registration. The surplus is for
/// clocks that run at different rates.
pub const GRACE: Duration = Duration::from_millis(25);

/// When this member's lease ends, on `CLOCK_MONOTONIC`.
#[derive(Default)]
pub struct LockLease(AtomicU64);

impl LockLease {
    /// The member is online, and has read the log up to a read index that it asked for at this time.
    pub fn renew(&self, asked_at_nanos: u64) {
        self.0.fetch_max(asked_at_nanos + LEASE.as_nanos() as u64, SeqCst);
    }

    /// It covers the locks that are found to stand after this call.
    pub fn end(&self) -> Duration {
        Duration::from_nanos(self.0.load(SeqCst))
    }

    pub fn has_ended(&self) -> bool {
        self.0.load(SeqCst) < monotonic_nanos()
    }
}
