//! Agreement on one log, as a pure core: Raft, suspects, proposals and read indexes.
//!
//! Invariant: an entry that any [`Node`] reports as committed is reported at the same index by
//! every other, for ever, as long as no more than a minority of the disks have gone back in time
//! at once. README.md has the argument.
//!
//! A node owns no socket, file, clock or thread. Its shell tells it what happened and then calls
//! [`Node::poll`] to learn what to do.

#![forbid(unsafe_code)]

mod deduplicator;
mod format;
mod membership;
mod message;
mod node;
mod proposal;
mod proposer;
mod quorum;
mod store;
mod timing;
pub mod transfer;

pub use deduplicator::Deduplicator;
pub use interlock_logstore::{Index, Term};
pub use membership::{LogBase, MEMBERS_MAX, Membership, MembershipChange};
pub use message::{Heartbeat, Lane, MessageBody, PeerMessage, WireEntry};
pub use node::{InstallError, Node, NodeOutput, NodeStatus, QuorumWait};
pub use proposal::{COMMAND_BYTES_MAX, Committed, MalformedEntry, Proposal};
pub use quorum::{Trust, is_quorum};
pub use timing::Timing;
