//! `interlock fuzz`: random SQL through all members at once, and an oracle for what it leaves.
//!
//! `template`, `grammar`, `generator` and `parameters` are pure: they turn a seed and a picture of
//! the catalog into statements. `workload` and `replay` send them, and `oracle` judges the group.
//! `compare` instead holds a group's every reply against plain PostgreSQL's.

mod absence;
mod catalog;
pub mod cli;
mod compare;
mod connection;
mod generator;
mod grammar;
mod log;
mod oracle;
mod parameters;
mod replay;
mod round;
mod summary;
mod target;
mod template;
mod workload;

pub use compare::{Case, Comparison, Mismatch, Profile};
pub use log::Log;
pub use oracle::{Finding, Kind, Verdict};
pub use round::{Outcome, Round, inspect, replay};
pub use summary::Summary;
pub use target::Target;
