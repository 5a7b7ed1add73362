//! Makes PostgreSQL itself faster.

pub mod executors;
pub mod memory;
pub mod pacing;
pub mod small_tables;
pub mod wal_writer;
