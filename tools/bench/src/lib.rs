//! `interlock bench`: sells Tollgate Rail's seats through every member of a group, puts the group
//! through a scenario meanwhile, and audits the result.
//!
//! It flatters nobody: latency counts from a buyer's scheduled arrival to the end of the last
//! retry, buyers who were never served count too, and every run ends with the audit.

#![forbid(unsafe_code)]

mod audit;
mod chart;
mod clerk;
pub mod cli;
mod faults;
mod history;
mod long_haul;
mod long_work;
mod observer;
mod orm;
mod password;
mod railway;
mod report;
mod run;
mod scenario;
mod schema;
mod season;
mod selling;
mod service;
mod share;
mod stage;
mod stream;
mod surge;
mod tally;
mod tls;
mod workload;
