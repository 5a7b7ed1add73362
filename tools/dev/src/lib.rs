//! Runs real groups on one machine, and does to their members what the world does to servers.
//! This is `interlock dev`, and the ground that the tests, `bench` and `verify` stand on.
//!
//! All that is known about a group is in its directory, so any process can carry on where another
//! left off. Every call blocks.
//!
//! ```text
//! DIR/interlock-dev.json      the executable, the passwords and the ports
//! DIR/g1/m1/                  member 1 of group 1: interlock.toml, admin.token, log, pid
//! DIR/g1/m1/data/             all that the member stores
//! ```

pub mod cli;
mod faults;
mod group;
mod mode;
mod plain;
mod plan;
mod ports;
mod processes;
mod rig;
mod share;
mod site;
mod wait;

pub use group::{DevGroup, MemberStatus};
pub use interlock_writeset::MemberId;
pub use mode::{Mode, Modes, set_locking};
pub use plain::{PlainPostgres, installed_bin_dir};
pub use plan::{Plan, Setting};
pub use ports::Reservation;
pub use processes::Process;
pub use rig::{Disk, DiskFailure, Link, Rig};
pub use site::Site;
pub use wait::{map_in_parallel, wait_until};
