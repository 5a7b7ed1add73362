//! No role gets what it has no right to, and nothing replicated commits on one member alone.

mod escalation;
mod functions;
mod key_names;
mod local_commits;
mod names;
pub mod paths;
mod revokes;
mod secrets;
mod sessions;

use interlock_tests::{Group, Session, eventually};

/// A role with a schema of its own, `own`, and no other right.
const PARTNER: &str = "
    CREATE ROLE partner LOGIN PASSWORD 'p'; GRANT partner TO CURRENT_USER;
    CREATE SCHEMA own AUTHORIZATION partner";

fn partner(group: &Group, id: u64) -> Session {
    eventually(|| Session::connect(&group.url_as(id, "partner", "p")))
}

/// The one value that each member gives.
fn on_all(group: &Group, sql: &str) -> Vec<String> {
    group.members().into_iter().map(|id| group.superuser(id).value(sql)).collect()
}
