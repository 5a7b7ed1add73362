//! The bugs that are still open, a module for each family. Every test here is expected to fail: it
//! ends in `expect_open`, which fails it once its bug no longer shows. The README lists them.

mod commit_replies;
mod disks;
mod divergence;
mod hangs;
mod import;
mod lock_holders;
mod logins;
mod read_committed;
mod recovery;
mod rights;
mod sessions;
mod slow_members;
mod snapshots;
