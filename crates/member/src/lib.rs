//! Runs one member: supervises its PostgreSQL, wires the log, the replicator and the gateway
//! together, and fetches the database from the group when the local copy will not do.
//!
//! Clients reach PostgreSQL only while a replicator that was started on that very postmaster is
//! attached, and no PostgreSQL outlives its member.

pub mod admin;
pub mod config;
mod error;
pub mod secret;
mod status;

pub use config::Config;
pub use error::{Error, Result};
pub use status::{State, Status, Transfer};

/// What a new group starts with.
pub struct Founding {
    /// Owns the database, and may create schemas and roles.
    pub owner: Login,
    pub superuser: Option<Login>,
}

pub struct Login {
    pub role: String,
    pub password: String,
}

/// Makes the data directories of a new group, one for each of `members`. Blocks.
pub fn found(_members: &[Config], _founding: &Founding) -> Result<()> {
    Err(Error::Refused("cannot found a group with this build".into()))
}

/// Runs a member until SIGTERM or SIGINT. Blocks.
pub fn run(_config: Config) -> Result<()> {
    Err(Error::Refused("cannot run a member with this build".into()))
}
