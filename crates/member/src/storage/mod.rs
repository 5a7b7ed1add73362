//! The member's own files: the layout of its data directory, and how to write there safely.

pub mod bad_blocks;
pub mod data_dir;
pub mod files;
pub mod owner;
pub mod secret;
