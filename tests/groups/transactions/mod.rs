//! Who wins, who waits and what a read sees, when transactions meet across members.

mod advisory_locks;
mod as_postgresql;
mod cancels;
mod caught_errors;
mod conflicts;
mod constraints;
mod crowds;
mod equality;
mod hermitage;
mod hot_rows;
mod lock_holders;
mod lock_keys;
mod lock_kinds;
mod lock_limits;
mod lock_manager;
pub mod lock_queues;
mod locking;
mod moving_rows;
mod outcomes;
mod outside_effects;
mod pages;
pub mod plain_locks;
mod procedures;
mod reads;
pub mod row_locks;
pub mod snapshots;
mod twins;
