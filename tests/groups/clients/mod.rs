//! What clients see of the gateway, with stock drivers and with raw messages.

mod addresses;
mod applications;
pub mod balance;
mod fairness;
mod leftovers;
mod limits;
mod logins;
pub mod losers;
mod maintenance_databases;
mod node_libraries;
mod notifications;
mod pgbench;
mod pids;
mod pipelines;
mod pools;
mod protocol;
mod protocol_fuzz;
mod query_strings;
mod session_state;
mod sessions;
mod temporary;
mod terminations;
