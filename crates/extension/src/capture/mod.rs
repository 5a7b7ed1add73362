//! Turns a client's transaction into a write set, and hands it to the member.

pub mod build_reserve;
pub mod convoy;
pub mod disk_reserve;
pub mod pg_cron;
pub mod reads;
pub mod rows;
pub mod serializable;
pub mod transaction;
