//! `interlock verify`: drives a real group under faults and checks what its clients saw.
//!
//! It trusts nothing but the PostgreSQL protocol, and its verdict is a function of the recorded
//! history alone, so a history can be checked again at any time.

mod attempt;
pub mod check;
pub mod cli;
mod clients;
mod connection;
mod fault;
pub mod history;
mod nemesis;
mod plan;
mod sql;
mod summary;
mod trial;

pub use connection::Endpoint;
pub use fault::Fault;
pub use summary::Summary;
pub use trial::{Trial, endpoints, prepare};
