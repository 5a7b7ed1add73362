//! Access to PostgreSQL itself: catalogs, errors, settings, and what differs by version.

pub mod allocation;
pub mod backend;
pub mod catalog;
pub mod commit_timer;
pub mod compat;
pub mod constant;
pub mod deadline;
pub mod deputy;
pub mod error;
pub mod isolation;
pub mod link;
pub mod lock_queue;
pub mod pulse;
pub mod result_rows;
pub mod rethrow;
pub mod running;
pub mod settings;
pub mod subtransaction;
pub mod sys;
pub mod tree;
