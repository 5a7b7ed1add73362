//! What a peer says about itself.

use std::collections::BTreeMap;

use interlock_consensus::{Membership, Node, NodeStatus, QuorumWait};
use interlock_writeset::{FormatVersion, MemberId, UnsupportedFormat};
use serde::{Deserialize, Serialize};

use crate::Index;

/// A peer's role, health and membership. It changes rarely.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    pub leader: Option<MemberId>,
    pub term: u64,
    /// In touch with a leader that can commit. It stays set through an ordinary election.
    pub has_quorum: bool,
    /// Restarted, and not yet counted in elections or commits.
    pub suspect: bool,
    /// The log cannot bring this member up to date: it needs [`crate::Peer::install`].
    pub needs_state: bool,
    /// Why there is no quorum, to follow the words "waiting for".
    pub waiting_for: Option<String>,
    /// That is because too many members are suspects, and not all are in touch.
    pub awaits_suspects: bool,
    /// Why this peer has stopped for good.
    pub failure: Option<String>,
    /// Set if that is because the group's format is beyond this build.
    pub unsupported_format: Option<UnsupportedFormat>,
    /// While the log is empty, the members are as the others have told.
    pub voters: Vec<MemberId>,
    pub learners: Vec<MemberId>,
    pub addresses: BTreeMap<MemberId, String>,
    pub format: FormatVersion,
    /// The newest format that each member supports, as the log has it.
    pub newest_formats: BTreeMap<MemberId, FormatVersion>,
}

/// The extent of a member's log, and counters of its work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogStats {
    /// The log holds the entries after this one.
    pub base: Index,
    pub last: Index,
    /// Committed, and flushed here.
    pub readable: Index,
    pub size_bytes: u64,
    /// Since this peer started.
    pub flushes: u64,
    pub flush_micros: u64,
    pub sent_bytes: u64,
}

impl PeerStatus {
    /// Combines the core's status with what the network knows.
    pub(crate) fn new(
        id: MemberId,
        core: &NodeStatus,
        members: &Membership,
        dial_error: Option<String>,
    ) -> Self {
        let is_outsider = !members.addresses.contains_key(&id);
        let waiting_for = (!core.has_quorum).then(|| {
            let reason = match &core.waiting {
                Some(waiting) => describe(waiting, core.recovering),
                None if is_outsider && !members.voters.is_empty() => {
                    "admission to the group".into()
                }
                None => "word from a leader".into(),
            };
            match dial_error {
                Some(error) => format!("{reason}; {error}"),
                None => reason,
            }
        });
        Self {
            leader: core.leader,
            term: core.term,
            has_quorum: core.has_quorum,
            suspect: core.suspect,
            needs_state: core.needs_state,
            waiting_for,
            awaits_suspects: matches!(
                core.waiting,
                Some(QuorumWait::Everyone { .. } | QuorumWait::Data { .. })
            ),
            failure: None,
            unsupported_format: None,
            voters: members.voters.iter().copied().collect(),
            learners: members.learners().collect(),
            addresses: members.addresses.clone(),
            format: members.format,
            newest_formats: members
                .addresses
                .keys()
                .map(|&id| (id, members.newest_format_of(id)))
                .collect(),
        }
    }
}

/// Vouches, unless that cannot help. The error says what else it takes.
pub(crate) fn vouch(node: &mut Node) -> Result<(), String> {
    if node.membership().voters.is_empty() {
        return Err("this member's disk is empty; ask a member that has data".into());
    }
    if let Some(waiting @ QuorumWait::Recovery { .. }) = node.status().waiting {
        return Err(format!("the group waits for {}", describe(&waiting, false)));
    }
    node.vouch();
    let status = node.status();
    match status.waiting {
        Some(waiting @ (QuorumWait::Majority { .. } | QuorumWait::Data { .. })) => Err(format!(
            "it is trusted now, but the group still waits for {}",
            describe(&waiting, status.recovering)
        )),
        _ => Ok(()),
    }
}

fn describe(waiting: &QuorumWait, recovering: bool) -> String {
    let (QuorumWait::Majority { absent }
    | QuorumWait::Everyone { absent }
    | QuorumWait::Data { absent, .. }
    | QuorumWait::Leader { absent }
    | QuorumWait::Recovery { empty: absent }
    | QuorumWait::Databases { lacking: absent }) = waiting
    else {
        return "the leader to commit, and to hear this member".into();
    };
    let join =
        |ids: &[MemberId]| ids.iter().map(MemberId::to_string).collect::<Vec<_>>().join(", ");
    let list = join(absent);
    match waiting {
        QuorumWait::Databases { .. } => {
            format!("a majority with a database (there is none on {list})")
        }
        _ if recovering && !absent.is_empty() => format!("every survivor (no word from {list})"),
        QuorumWait::Recovery { .. } => format!(
            "`interlock recover`, because a majority has empty disks ({list}), and commits may be \
             lost with them"
        ),
        QuorumWait::Majority { .. } => format!("a majority of the members (no word from {list})"),
        QuorumWait::Everyone { .. } => format!(
            "all members (no word from {list}), because too many have restarted and a disk cannot \
             tell whether it is an old copy; if none is, run `interlock vouch`"
        ),
        QuorumWait::Data { incomplete, .. } => format!(
            "all members (no word from {list}), because too many have restarted, and data is \
             missing on {}",
            join(incomplete)
        ),
        _ if absent.is_empty() => "an election".into(),
        _ => format!("a leader within reach (no word from {list})"),
    }
}
