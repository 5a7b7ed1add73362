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
mod hba_import;
mod hot;
mod lane;
mod pool;
mod prefetch;
mod shell;
mod sql;
mod stats;
mod terminations;

pub use config::{GatewayConfig, Limits, OtherDatabase, OtherDatabases, Tls};
pub use hba_import::{ImportedRules, import_rules};
pub use pool::RESERVED_BACKENDS;
pub use shell::{Draining, Freeze, Gateway, SAMPLE_PERIOD, StartError, Watchdog};
pub use stats::{Cause, Histogram, Overload, PoolStats, Stage, Stats};
