//! The real consensus core, log store and certifier, run against a simulated network, clock and
//! disk; fuzzers for what they parse; and a model of the rule for restarted members.
//!
//! Invariant: a run is a function of its seed, so every failure can be replayed.

#![forbid(unsafe_code)]

mod dice;
mod disk;
mod draws;
pub mod fuzz;
mod ledger;
mod locks;
mod memory;
pub mod model;
mod nemesis;
mod oracle;
mod process;
mod seeds;
mod weather;
mod world;

pub use dice::Dice;
pub use disk::MemoryDisk;
pub use draws::DrawBug;
pub use locks::LockBug;
pub use nemesis::{simulate, simulate_draws, simulate_locks};
pub use oracle::Tally;
pub use seeds::{Failure, run_seeds};
pub use weather::{Bug, Weather};
pub use world::{Backup, World};
