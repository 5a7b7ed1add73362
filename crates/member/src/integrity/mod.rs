//! Notices files of the database that something other than PostgreSQL has changed.
//!
//! An older copy of a table's file has valid checksums, so PostgreSQL would serve it. A member that
//! finds one fetches the database from the group instead.
//!
//! | When | Module | Evidence |
//! |---|---|---|
//! | Before a start | [`provenance`], [`inventory`] | The times of the files |
//! | After a crash | [`extents`] | A file is shorter than at the last checkpoint |
//! | While PostgreSQL runs | [`min_page_lsn`] | A page is older than the WAL says |
//! | | [`newest_page_seen`] | A page is older than when it was last read |
//! | | [`census`] | Any page is older than it was, though the WAL has not named it |
//! | | [`tripwires`], [`emptied`] | A file was emptied or replaced |
//! | | [`lost_writes`] | The kernel could not write a page out |
//!
//! [`inventory`] owns the threads that run the last six.

pub mod census;
pub mod emptied;
pub mod extents;
pub mod inventory;
pub mod lost_writes;
pub mod min_page_lsn;
pub mod newest_page_seen;
pub mod provenance;
pub mod tripwires;
