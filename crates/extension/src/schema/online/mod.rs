//! The `CONCURRENTLY` forms, which change a table's indexes or partitions while its writers go on.
//!
//! PostgreSQL's own commit several times, so they cannot be handed off. Ours are sequences of small
//! jobs, which the client's backend submits one after another. README.md has the argument.

pub mod attempts;
pub mod detach;
mod drop;
pub mod index;
mod long_build;
pub mod maintenance;
pub mod pending_lists;
mod rebuild;
pub mod rebuilt;
pub mod reindex;
pub mod sort;
pub mod steps;
pub mod unique;
pub mod worker;
pub mod young_indexes;

pub use self::drop::{drop_index, is_concurrent_drop};
pub use self::steps::apply;
