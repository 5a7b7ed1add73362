//! Schema changes, roles and extensions: replicated correctly, or refused.

mod extensions;
mod fences;
mod fuzzed;
mod gates;
mod jobs;
mod lock_scope;
mod nesting;
mod objects;
mod online;
mod pg_cron;
mod pg_partman;
mod roles;
mod sabotage;
mod schema;
mod schema_fuzz;
mod schema_races;
mod settings;
mod table_locks;
mod unlogged;
mod user_code;

use std::path::Path;

use interlock_tests::{Group, Session, pg_config};

/// Whether this PostgreSQL lacks one of these extensions. If so, it says that the test is skipped.
fn lacks(extensions: &[&str]) -> bool {
    let directory = Path::new(&pg_config("--sharedir")).join("extension");
    let missing =
        extensions.iter().find(|name| !directory.join(format!("{name}.control")).exists());
    missing.inspect(|name| eprintln!("skipped: this PostgreSQL has no {name}")).is_some()
}

/// A synchronized session that gets the first error, where the gateway might have run its statement again.
fn client(group: &Group, member: u64) -> Session {
    let session = group.synchronized(member);
    session.run("SET interlock.retries = 0");
    session
}

/// A [`client`] that has begun a transaction, and run `sql` in it.
fn begin(group: &Group, member: u64, sql: &str) -> Session {
    let session = client(group, member);
    session.run(&format!("BEGIN; {sql}"));
    session
}
