//! Access to PostgreSQL itself: catalogs, errors, settings, and what differs by version.

pub mod allocation;
pub mod backend;
pub mod barriers;
pub mod catalog;
pub mod compat;
pub mod compiled;
pub mod constant;
pub mod constraint;
pub mod databases;
pub mod deadline;
pub mod deputy;
pub mod error;
pub mod isolation;
pub mod link;
pub mod lock_queue;
pub mod parser_settings;
pub mod pulse;
pub mod result_rows;
pub mod rethrow;
pub mod rewrites;
pub mod settings;
pub mod shared_memory;
pub mod subtransaction;
pub mod sys;
pub mod tree;
pub mod utility;
