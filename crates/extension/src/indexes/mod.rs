//! Wraps the methods of PostgreSQL's indexes, to see each entry that is inserted and each scan by a key.

pub mod busy_rows;
mod gist;
pub mod insert_guard;
