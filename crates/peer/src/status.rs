//! What a peer says about itself.

use std::collections::BTreeMap;

use interlock_consensus::{Membership, Status, Waiting};
use interlock_writeset::MemberId;
use serde::{Deserialize, Serialize};

use crate::Index;

/// Changes rarely.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    pub leader: Option<MemberId>,
    pub term: u64,
    /// In touch with a leader that can commit. It stays set through an ordinary election.
    pub has_quorum: bool,
    /// Restarted, and not yet counted in elections or commits.
    pub suspect: bool,
    /// Its link to the leader carries heartbeats, but not its proposals or the entries.
    #[serde(default)]
    pub is_obstructed: bool,
    /// The log cannot bring this member up to date: it needs [`crate::Peer::install`].
    pub needs_state: bool,
    /// The log has no room for more entries.
    #[serde(default)]
    pub is_full: bool,
    /// That is why it needs state.
    #[serde(default)]
    pub has_overflowed: bool,
    /// The log this member holds does not list it: it has been removed, or has yet to be added.
    pub outsider: bool,
    /// Why there is no quorum, or else why it stays a suspect, to follow the words "waiting for".
    pub waiting_for: Option<String>,
    /// That is because too many members are suspects, and not all are in touch.
    pub awaits_suspects: bool,
    /// Why this peer has stopped for good.
    pub failure: Option<String>,
    /// While the log is empty, the members are as the others have told.
    pub voters: Vec<MemberId>,
    pub learners: Vec<MemberId>,
    /// While the log is empty, these pass for learners.
    #[serde(default)]
    pub replicas: Vec<MemberId>,
    pub addresses: BTreeMap<MemberId, String>,
    /// How many voters the group is meant to have. 0 while the log is empty.
    pub size: usize,
    /// It is short of that, and so would not resume by itself after a power cut.
    pub is_forming: bool,
    /// These lead another history than this member's, though no operator has given up any commits.
    #[serde(default)]
    pub rivals: Vec<MemberId>,
    /// How many values each sequence has skipped at the last forced recovery.
    #[serde(default)]
    pub skipped_values: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogFigures {
    /// The log holds the entries after this one.
    pub base: Index,
    pub last: Index,
    /// Committed, and flushed here.
    pub readable: Index,
    pub size_bytes: u64,
    /// The size to which it is trimmed at present, as far as its entries are released.
    #[serde(default)]
    pub retention_bytes: u64,
    /// Since this peer started.
    pub flushes: u64,
    pub flush_micros: u64,
    pub sent_bytes: u64,
}

impl PeerStatus {
    pub(crate) fn new(
        id: MemberId,
        core: &Status,
        members: &Membership,
        trouble: &[String],
    ) -> Self {
        let outsider = !members.addresses.contains_key(&id);
        let waiting_for = (!core.has_quorum).then(|| {
            let reason = match &core.waiting {
                Some(waiting) => describe(waiting, core.recovering),
                None if outsider && !members.voters.is_empty() => "admission to the group".into(),
                None => "word from a leader".into(),
            };
            trouble.iter().fold(reason, |text, trouble| format!("{text}; {trouble}"))
        });
        let waiting_for = waiting_for.or_else(|| {
            (!core.awaits_word_of.is_empty()).then(|| {
                format!(
                    "the others to store that it has restarted (no word from {}); if they cannot, \
                     and no other disk of this member will start again, run `interlock vouch`",
                    join(&core.awaits_word_of)
                )
            })
        });
        Self {
            leader: core.leader,
            term: core.term,
            has_quorum: core.has_quorum,
            suspect: core.suspect,
            is_obstructed: core.is_obstructed,
            needs_state: core.needs_state,
            is_full: core.is_full,
            has_overflowed: core.has_overflowed,
            outsider,
            waiting_for,
            awaits_suspects: matches!(
                core.waiting,
                Some(Waiting::Everyone { .. } | Waiting::Data { .. })
            ),
            failure: None,
            rivals: core.rivals.clone(),
            skipped_values: members.skipped_values,
            voters: members.voters.iter().copied().collect(),
            learners: members.learners().collect(),
            replicas: members.replicas.iter().copied().collect(),
            addresses: members.addresses.clone(),
            size: members.size,
            is_forming: members.is_forming(),
        }
    }

    /// What to tell an operator once this member has met another history.
    pub fn contradiction(&self) -> Option<String> {
        (!self.rivals.is_empty()).then(|| {
            format!(
                "member {} has led a group that lacks commits of this member's, so the disks of one \
                 side have gone back in time; stop that side, save what only it has, and wipe it",
                join(&self.rivals)
            )
        })
    }

    /// What to tell an operator while the group has fewer voters than its size.
    pub fn shortage(&self) -> Option<String> {
        let (voters, size) = (self.voters.len(), self.size);
        let risk =
            if self.is_forming { ", and after a power cut waits for an operator" } else { "" };
        (voters < size).then(|| {
            format!(
                "the group has {voters} of its {size} members{risk}; add the rest, or run \
                 `interlock member size {voters}`"
            )
        })
    }
}

fn join(ids: &[MemberId]) -> String {
    ids.iter().map(MemberId::to_string).collect::<Vec<_>>().join(", ")
}

fn describe(waiting: &Waiting, recovering: bool) -> String {
    if *waiting == Waiting::Expelled {
        return "an operator, because the group has gone on without this member; save any commits \
                that only it has, and wipe it"
            .into();
    }
    if *waiting == Waiting::Contradicted {
        return "an operator, because another group has other commits, and the disks of this one \
                may have gone back in time; if they have not, stop the other, and restart this member"
            .into();
    }
    if let Waiting::Replica(replica) = waiting {
        return format!(
            "an operator, because replica {replica} has commits that the voters lack, whose disks \
             have gone back in time; stop the voters and run `interlock site take-over`, or give \
             those commits up with `interlock vouch`"
        );
    }
    if *waiting == Waiting::Forming {
        return "word from other members, because the group is short of its size, and these disks \
                may date from before they joined; if none has, run `interlock vouch`"
            .into();
    }
    if *waiting == Waiting::Alone {
        return "word from other members, because this disk may date from before they joined; if \
                there are none, run `interlock vouch`"
            .into();
    }
    let (Waiting::Majority { absent }
    | Waiting::Everyone { absent }
    | Waiting::Data { absent, .. }
    | Waiting::Leader { absent }
    | Waiting::Recovery { empty: absent }
    | Waiting::Databases { lacking: absent }) = waiting
    else {
        return "the leader to commit, and to hear this member".into();
    };
    let list = join(absent);
    match waiting {
        Waiting::Databases { .. } => {
            format!("a majority with a database (there is none on {list})")
        }
        _ if recovering && !absent.is_empty() => format!("every survivor (no word from {list})"),
        Waiting::Recovery { .. } => format!(
            "`interlock recover`, because a majority has empty disks ({list}), and commits may be \
             lost with them"
        ),
        Waiting::Majority { .. } => format!("a majority of the members (no word from {list})"),
        Waiting::Everyone { .. } => format!(
            "all members (no word from {list}), because too many have restarted and a disk cannot \
             tell whether it is an old copy; if none is, run `interlock vouch`"
        ),
        Waiting::Data { incomplete, .. } => format!(
            "all members (no word from {list}), because too many have restarted, and data is \
             missing on {}",
            join(incomplete)
        ),
        _ if absent.is_empty() => "an election".into(),
        _ => format!("a leader within reach (no word from {list})"),
    }
}
