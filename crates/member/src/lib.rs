//! Runs one member: supervises its PostgreSQL, wires the log, the replicator and the gateway
//! together, and fetches the database from the group when the local copy will not do.
//!
//! Clients reach PostgreSQL only while a replicator that was started on that very postmaster is
//! attached, and no PostgreSQL outlives its member.
//!
//! Start reading at `lifecycle/supervisor.rs`. `member.rs` holds the running parts, which all folders share.
//!
//! | Folder | Subject |
//! |---|---|
//! | `lifecycle`, [`config`] | Starting, supervising and stopping the parts, and their settings |
//! | `postgres`, `migrations` | Running PostgreSQL, and bringing our tables in it up to date |
//! | `storage`, `integrity` | The data directory, and noticing that a tool has changed it |
//! | `group`, `transfer`, `check` | Work with other members: calls, fetching a database, comparing data |
//! | `status`, `stall`, `capacity`, `http` | What a member reports, and where operators reach it |
//! | [`archive`] | The continuous backup |
//! | [`setup`] | The operator's offline commands |

pub mod archive;
mod capacity;
mod check;
pub mod config;
mod cron;
mod error;
mod group;
mod http;
mod integrity;
mod lifecycle;
mod lock_waits;
mod member;
mod migrations;
mod own_session;
mod postgres;
pub mod setup;
mod stall;
mod status;
mod storage;
mod transfer;

pub use capacity::Capacity;
pub use check::{CheckReport, Difference};
pub use config::Config;
pub use error::{Error, Result};
pub use group::certificates::Expiries;
pub use group::slots::Slots;
pub use group::switch::{SwitchStep, switch};
pub use group::take_over::TakenOver;
pub use group::upgrade::FormatRaise;
pub use http::admin;
pub use interlock_peer::SKIPPED_VALUES_DEFAULT;
pub use interlock_replicator::{Branch, StuckCommit};
pub use lifecycle::process::run;
pub use postgres::{Installation, MAJORS};
pub use stall::{Stall, StallCause};
pub use status::can_stop::stop_hazard;
pub use status::{Listing, State, Status, Transfer};
pub use storage::owner::Owner;
pub use storage::secret;
