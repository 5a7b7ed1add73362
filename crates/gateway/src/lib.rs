//! The front door: speaks PostgreSQL's protocol to clients, runs their transactions on pooled
//! backends, and takes each hand-off to the replicator.
//!
//! A client sees what a backend of its own would have shown it, or an error from `errors`. It is
//! told that a write committed only after the verdict, and a transaction is run again only if the
//! client has seen nothing of it.
//!
//! The decisions are in `conversation`, `pool`, `balance` and `hot`, which do no I/O; `shell` feeds them.
//! `README.md` has the argument.

mod balance;
mod config;
mod conversation;
mod errors;
mod hba;
mod hot;
mod lane;
mod pool;
mod shell;
mod sql;
mod stats;
mod terminations;

pub use config::{GatewayConfig, Limits, OtherDatabase, OtherDatabases, Tls};
pub use pool::RESERVED_BACKENDS;
pub use shell::{Draining, Freeze, Gateway, SAMPLE_PERIOD, StartError, Watchdog};
pub use stats::{Cause, Histogram, PoolStats, Stage, Stats};

#[inline]
pub(crate) fn prefetch<T: ?Sized>(it: &T) {
    let (start, bytes) = (std::ptr::from_ref(it).cast::<i8>(), size_of_val(it));
    for at in (0..bytes.min(8192)).step_by(64) {
        unsafe { std::arch::x86_64::_mm_prefetch::<3>(start.wrapping_add(at)) };
    }
}
