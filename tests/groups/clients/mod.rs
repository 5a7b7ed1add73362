//! What clients see of the gateway, with stock drivers and with raw messages.

mod addresses;
mod applications;
mod balance;
mod fairness;
mod listing;
mod logins;
mod maintenance_databases;
mod notifications;
mod pgbench;
mod pipelines;
mod pools;
mod protocol;
mod protocol_fuzz;
mod session_state;
mod sessions;
mod temporary;
mod terminations;
