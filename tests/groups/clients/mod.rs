//! What clients see of the gateway, with stock drivers and with raw messages.

mod applications;
mod balance;
mod fairness;
mod logins;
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
