//! The change feed: what appliers record of each commit, and what a consumer reads of that.
//!
//! This crate knows the formats, and owns no socket, file or clock. README.md has the argument.

#![forbid(unsafe_code)]

pub mod command;
pub mod control;
mod lsn;
pub mod money;
mod plugins;
mod reader;
pub mod record;
mod recorder;
pub mod table;
mod xid;

use interlock_writeset::codec::Malformed;
pub use lsn::Lsn;
pub use plugins::{Message, Options, check_plugin};
pub use reader::{Database, Reader};
pub use recorder::Recorder;
pub use xid::full_xid;

/// An error for the consumer.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub sqlstate: &'static str,
    pub message: String,
}

pub type Result<T> = std::result::Result<T, Error>;

impl Error {
    fn new(sqlstate: &'static str, message: impl Into<String>) -> Self {
        Self { sqlstate, message: message.into() }
    }
}

impl From<Malformed> for Error {
    fn from(error: Malformed) -> Self {
        Self::new("XX001", format!("could not read the change feed: {error}"))
    }
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::stored::<record::Batch>("feed-batch");
        interlock_golden::stored::<record::Record>("feed-record");
        interlock_golden::stored::<table::Table>("feed-table");
        interlock_golden::stored::<table::Supplement>("feed-table-supplement");
    }
}
