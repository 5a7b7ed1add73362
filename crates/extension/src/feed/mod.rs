//! The change feed's part in PostgreSQL. `crates/feed/README.md` has the argument.

mod describe;
mod functions;
mod holders;
pub mod messages;
pub mod publications;
mod read;
pub mod record;
mod requests;
pub mod rows;
pub mod slot_table;
mod slots;
mod snapshots;
mod store;
pub mod taken;

pub use functions::install;
use interlock_changes::schema::Name;
use pgrx::{PgRelation, pg_sys};

use crate::pg::catalog;
use crate::pg::error::fail_with;

/// Adds what the feed needs to a client's commit.
pub fn before_commit(is_handed_off: bool) {
    publications::before_commit();
    taken::before_commit(is_handed_off);
}

fn may_use_slots() -> bool {
    // SAFETY: a transaction is running.
    unsafe { pg_sys::superuser() || pg_sys::has_rolreplication(pg_sys::GetUserId()) }
}

fn open_own(relation: &str, lock: u32) -> PgRelation {
    catalog::open_named(&Name { schema: "interlock".into(), relation: relation.into() }, lock)
}

fn or_fail<T>(result: interlock_feed::Result<T>) -> T {
    result.unwrap_or_else(|error| fail_with(error.sqlstate, &error.message))
}
