//! The harness for tests against real groups. The tests are in `groups/`, a module for each topic.
//!
//! A test owns its group, waits on conditions and never on the clock, and leaves nothing behind
//! even if it is killed. Whatever goes wrong panics, and shows the members' logs.
//!
//! ```ignore
//! let group = Group::start(3);
//! group.run("CREATE TABLE seat (id int PRIMARY KEY, buyer text); INSERT INTO seat VALUES (1)");
//! let (ann, bob) = (group.session(1), group.session(2));
//! ann.run("BEGIN; UPDATE seat SET buyer = 'ann'");
//! bob.run("BEGIN; TABLE seat");
//! ann.run("COMMIT");
//! bob.fails("UPDATE seat SET buyer = 'bob'", "40001");
//! assert_eq!(group.session(3).value("SELECT buyer FROM seat"), "ann");
//! group.assert_identical();
//! ```
//!
//! `scripts/test topic::` builds everything, and runs one topic.
//! With `INTERLOCK_KEEP=1`, a failed test leaves its group running. With
//! `INTERLOCK_EXECUTABLE`, the tests run against another build, such as one that lacks a fix.

mod defects;
mod disks;
mod group;
mod load;
mod machine;
mod ordeal;
mod plain;
mod postgres;
mod programs;
mod raw;
mod scratch;
mod session;
mod stopped;

use std::fmt::Debug;
use std::sync::LazyLock;
use std::time::Duration;

pub use defects::{expect_limit, expect_open, script_shows_bug};
pub use disks::{LeftBehind, WAL_LANDMARK, copy, find_in_files};
pub use group::{Death, Group, Mode, checked_logins, optimistic_groups, untimed_checkpoints};
pub use interlock_dev::MemberId;
pub use interlock_member::{StallCause, State, Status};
pub use load::{Load, LoadReport};
pub use machine::{Machine, processes_in};
pub use ordeal::Ordeal;
pub use plain::Plain;
pub use postgres::{
    fails_for_its_path, force_parallel_mode, pg_config, postgres_major, read_file_symbol,
};
pub use programs::{Output, executable, interlock, next_executable, run};
pub use raw::{Raw, requests};
pub use scratch::{Evidence, evidence_dir, scratch_dir};
pub use session::{PROCESS_ID, Pending, Session, SqlError};
pub use stopped::Stopped;
use tokio::runtime::Runtime;

/// How long anything may take before it counts as hung. It says nothing about speed: it must hold
/// on two busy cores.
pub const PATIENCE: Duration = Duration::from_secs(120);

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(2).enable_all().build().expect("could not start a runtime")
});

/// Runs a future to its end, for tests that use [`Session::client`] themselves.
#[track_caller]
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    let finished = RUNTIME.block_on(async { tokio::time::timeout(PATIENCE, future).await });
    finished.expect("no answer came")
}

/// Waits until `is_true`. `what` completes the sentence "gave up waiting until ...".
#[track_caller]
pub fn wait_until(what: &str, mut is_true: impl FnMut() -> bool) {
    let waited = interlock_dev::wait_until(PATIENCE, || Ok(is_true()));
    assert!(waited.is_ok(), "gave up waiting until {what}");
}

/// Tries until it succeeds, and shows the last error if it never does.
#[track_caller]
pub fn eventually<T, E: Debug>(mut attempt: impl FnMut() -> Result<T, E>) -> T {
    let mut last = attempt();
    let _ = interlock_dev::wait_until(PATIENCE, || {
        if last.is_err() {
            last = attempt();
        }
        Ok(last.is_ok())
    });
    last.expect("it never succeeded")
}
