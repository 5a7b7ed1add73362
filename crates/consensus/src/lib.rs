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
mod membership;
mod message;
mod node;
mod proposal;
mod proposer;
mod quorum;
mod store;
mod timing;
pub mod transfer;

pub use deduplicator::Repeats;
pub use interlock_logstore::{Index, Term};
pub use membership::{Change, LogBase, MEMBERS_MAX, Membership, RecoveryOrder};
pub use message::{Body, Heartbeat, Lane, Message, TermAnswer, WireEntry};
pub use node::{
    InstallError, Node, Output, Room, SKIPPED_VALUES_DEFAULT, Status, TERMS_SKIPPED_AFTER_LOSS,
    VouchError, Waiting,
};
pub use proposal::{COMMAND_BYTES_MAX, Committed, MalformedEntry, Proposal, Stamper};
pub use quorum::{Trust, is_quorum, rules_out_growth};
pub use timing::Timing;

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::stored::<proposal::Head>("log-entry-head");
        interlock_golden::stored::<Membership>("membership");
        interlock_golden::stored::<membership::RecoveryOrder>("recovery-order");
        interlock_golden::current::<Message>("consensus-message");
    }
}
