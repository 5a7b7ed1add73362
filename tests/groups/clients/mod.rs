//! What clients see of the gateway, with stock drivers and with raw messages.

mod addresses;
mod applications;
pub mod balance;
mod caches;
mod clocks;
mod fairness;
mod faulty_commits;
mod knex_commit;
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
mod portals;
mod protocol;
mod protocol_fuzz;
mod query_strings;
mod session_state;
mod sessions;
mod temporary;
mod terminations;
