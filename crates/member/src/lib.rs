//! Runs one member: supervises its PostgreSQL, wires the log, the replicator and the gateway
//! together, and fetches the database from the group when the local copy will not do.
//!
//! Clients reach PostgreSQL only while a replicator that was started on that very postmaster is
//! attached, and no PostgreSQL outlives its member.
//!
//! Start reading at `supervisor`. The operator's offline commands are in [`setup`].

pub mod admin;
pub mod archive;
mod can_stop;
mod certificates;
mod check;
mod clients;
pub mod config;
mod cron;
mod data_dir;
mod error;
mod extensions;
mod faults;
mod files;
mod history;
mod http;
mod locales;
mod member;
mod owner;
mod peer_rpc;
mod postgres;
mod process;
mod provenance;
mod restart;
pub mod secret;
pub mod setup;
mod stall;
mod status;
mod supervisor;
mod transfer;
mod upgrade;
mod wiring;

pub use can_stop::stop_hazard;
pub use certificates::Expiries;
pub use check::background::{ComparisonStatus, Difference, Pass};
pub use check::{CheckReport, ObjectDifference};
pub use config::Config;
pub use error::{Error, Result};
pub use faults::{FAULTS_FILE_VARIABLE, InjectedFault};
pub use interlock_replicator::{FORMATS, StuckCommit};
pub use locales::Locale;
pub use owner::Owner;
pub use postgres::{Installation, MAJORS, major_of_database};
pub use process::run;
pub use stall::{Stall, StallCause};
pub use status::{Listeners, MemberListing, State, Status, Transfer};
pub use upgrade::{FormatRaise, RELEASE};
