//! `interlock verify`: drives a real group under faults and checks what its clients saw.
//!
//! Nothing that a member says about itself can make a run pass. The verdict is a function of the
//! recorded history alone, so a history can be checked again at any time.

mod attempt;
pub mod check;
pub mod cli;
mod clients;
mod connection;
mod disk;
mod fault;
pub mod history;
mod nemesis;
mod pauses;
mod plan;
mod shortages;
mod sql;
mod summary;
mod trial;
pub mod workloads;

pub use connection::{Connection, Endpoint};
pub use fault::Fault;
pub use summary::Summary;
pub use trial::{Trial, endpoints, prepare};
pub use workloads::Workload;
