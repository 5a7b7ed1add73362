//! A member's place in its group: sockets, TLS, threads and disk around the consensus core.
//!
//! Invariant: the thread that keeps time never waits for a disk, a peer or a caller, so no amount
//! of data and no slow part can cause an election. Every decision is the core's.
//!
//! One thread runs the core and all its sockets, a second flushes the log, and a third trims it.

#![deny(unsafe_code)]

mod arrival;
mod busy_poll;
mod config;
mod credentials;
mod driver;
mod error;
mod founding_token;
mod gauge;
mod generations;
mod handle;
mod net;
mod offline;
mod reader;
mod scheduling;
mod shared;
mod status;
mod storage;
mod visitor;
mod watermark;
mod witness;

pub use busy_poll::BusyPoll;
pub use config::{DiskTrust, GroupId, PeerConfig};
pub use credentials::{Authority, Credentials, Facts};
pub use error::PeerError;
pub use handle::Peer;
pub use interlock_consensus::{
    COMMAND_BYTES_MAX, Committed, Index, LogBase, Proposal, Repeats, SKIPPED_VALUES_DEFAULT,
    Stamper, TERMS_SKIPPED_AFTER_LOSS, Term, Timing, transfer,
};
pub use net::tls::Tls;
pub use net::{Stream, Unsent, caller_in};
pub use offline::{Recovery, check_size, force_recover, found, inspect_entries, reaches_receipt};
pub use reader::Reader;
pub use scheduling::{Priority, make_real_time};
pub use status::{LogFigures, PeerStatus};
pub use visitor::Visitor;
pub use watermark::Watermark;
