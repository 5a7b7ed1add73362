//! Keeps the build of an index from crashing PostgreSQL again after every start.
//!
//! The maintenance worker takes up each unfinished index when it starts. If a row makes the index's
//! code crash, it does so on every member, and none stays up for long enough to drop the index. So
//! the worker notes each attempt in a file until it has ended, and gives up after a few that never did.

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, Oid};

use crate::data::position;
use crate::pg::backend::Local;

/// Has a line with the index's OID for each attempt that has not ended. Its prefix keeps it out of
/// backups and state transfers. It is not flushed, and losing it costs only further attempts.
const FILE: &str = "pgsql_tmp_interlock_attempts";

/// More than one, because a build is also cut short by a kill, or by the crash of another process.
const CRASHES_MAX: usize = 3;

/// The indexes that are being built.
static RUNNING: Local<Vec<Oid>> = Local::new(Vec::new());

/// Has an orderly exit of this process, as at a shutdown, count as the end of its attempt.
pub fn watch_exit() {
    // SAFETY: the callback takes no argument, and lives as long as the process.
    unsafe { pg_sys::before_shmem_exit(Some(on_exit), Datum::null()) };
}

/// Notes an attempt, until [`end`]. Returns false if this index has crashed too many builds.
pub fn begin(index: Oid) -> bool {
    let mut attempts = read();
    if attempts.iter().filter(|&&it| it == index).count() >= CRASHES_MAX {
        pgrx::log!(
            "the index with OID {} stays invalid on this member, because PostgreSQL crashed during \
             {CRASHES_MAX} attempts to build it; drop it, or REINDEX it through this member",
            index.to_u32()
        );
        return false;
    }
    // If a crash undid the creation of the index, it would come back under another OID.
    position::make_durable();
    attempts.push(index);
    write(&attempts);
    RUNNING.with(|all| all.push(index));
    true
}

/// Forgets the attempts at indexes that have since been dropped or rebuilt.
pub fn keep_only(unfinished: &[Oid]) {
    retain(|it| unfinished.contains(it));
}

pub fn end(index: Oid) {
    RUNNING.with(|all| all.retain(|&it| it != index));
    retain(|&it| it != index);
}

#[pg_guard]
extern "C-unwind" fn on_exit(_code: i32, _argument: Datum) {
    RUNNING.with(std::mem::take).into_iter().for_each(end);
}

fn retain(is_kept: impl Fn(&Oid) -> bool) {
    let attempts = read();
    if !attempts.iter().all(&is_kept) {
        write(&attempts.into_iter().filter(is_kept).collect::<Vec<_>>());
    }
}

fn read() -> Vec<Oid> {
    let text = std::fs::read_to_string(FILE).unwrap_or_default();
    text.lines().filter_map(|line| line.parse::<u32>().ok()).map(Oid::from).collect()
}

fn write(attempts: &[Oid]) {
    let lines: String = attempts.iter().map(|it| format!("{}\n", it.to_u32())).collect();
    let written =
        if lines.is_empty() { std::fs::remove_file(FILE) } else { std::fs::write(FILE, lines) };
    if let Err(error) = written {
        pgrx::log!("could not note an attempt to build an index: {error}");
    }
}
