//! The bottom layer: access to PostgreSQL and to the member. It imports nothing from above.

pub mod backend;
pub mod catalog;
pub mod compat;
pub mod constant;
pub mod databases;
pub mod error;
pub mod isolation;
pub mod link;
pub mod lock_queue;
pub mod rethrow;
pub mod scan;
pub mod settings;
pub mod shared_memory;
pub mod subtransaction;
pub mod sys;
pub mod tree;
pub mod utility;
