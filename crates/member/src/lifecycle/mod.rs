//! A member from its start to its end.
//!
//! [`process`] makes the first checks and handles signals. It runs the [`supervisor`], which starts the
//! log, PostgreSQL and the replicator as [`wiring`] configures them, and starts again what fails.

pub mod crash_loop;
pub mod drain;
pub mod minor_update;
pub mod process;
pub mod restart;
pub mod supervisor;
mod systemd;
pub mod wiring;
