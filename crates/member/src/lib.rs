//! Runs one member: supervises its PostgreSQL, wires the log, the replicator and the gateway
//! together, and fetches the database from the group when the local copy will not do.
//!
//! Clients reach PostgreSQL only while a replicator that was started on that very postmaster is
//! attached, and no PostgreSQL outlives its member.
//!
//! Start reading at `supervisor`. The operator's offline commands are in [`setup`].

pub mod admin;
mod can_stop;
mod capacity;
mod census;
mod certificates;
mod check;
pub mod config;
mod data_dir;
mod drain;
mod emptied;
mod enrolment;
mod error;
mod extensions;
mod extents;
mod files;
mod floors;
mod http;
mod inventory;
mod landmarks;
mod locales;
mod member;
mod migrations;
mod owner;
mod peer_rpc;
mod postgres;
mod process;
mod provenance;
mod relapses;
mod removal;
mod restart;
pub mod secret;
pub mod setup;
mod stall;
mod status;
mod supervisor;
mod transfer;
mod tripwires;
mod wiring;

pub use can_stop::stop_hazard;
pub use capacity::Capacity;
pub use certificates::Expiries;
pub use check::{CheckReport, Difference};
pub use config::Config;
pub use error::{Error, Result};
pub use interlock_replicator::StuckCommit;
pub use owner::Owner;
pub use process::run;
pub use stall::{Stall, StallCause};
pub use status::{Listing, State, Status, Transfer};
