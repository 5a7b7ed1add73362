//! Between our messages and those of raft-rs.

use interlock_logstore::Entry;
use interlock_writeset::MemberId;
use raft::eraftpb::{self, MessageType as Kind};
use raft::{CAMPAIGN_TRANSFER, ProgressState};

use super::{APPEND_BYTES_MAX, Node};
use crate::store::to_raft;
use crate::{Body, Heartbeat, Term, WireEntry};

pub fn raft_message(kind: Kind, from: MemberId, term: Term) -> eraftpb::Message {
    eraftpb::Message { msg_type: kind, from: from.0, term, ..Default::default() }
}

impl Node {
    /// Hands raft-rs a message that it has an equivalent for.
    pub(super) fn deliver(&mut self, from: MemberId, body: Body) {
        let new = |kind, term| raft_message(kind, from, term);
        let vote_reply = |pre_vote, term| match pre_vote {
            true => new(Kind::MsgRequestPreVoteResponse, term),
            false => new(Kind::MsgRequestVoteResponse, term),
        };
        let message = match body {
            Body::Append { term, after: (mut index, mut log_term), commit, mut entries } => {
                // raft-rs would drop the whole of an append that starts among committed entries.
                let known = (self.commit().saturating_sub(index) as usize).min(entries.len());
                for skipped in entries.drain(..known) {
                    (index, log_term) = (index + 1, skipped.term);
                }

                let unpack = |(WireEntry { term, head, body }, index)| {
                    to_raft(Entry { index, term, head, body, pinned: false })
                };
                let entries = entries.into_iter().zip(index + 1..).map(unpack).collect();
                eraftpb::Message { index, log_term, commit, entries, ..new(Kind::MsgAppend, term) }
            }
            Body::Appended { term, index, .. } => {
                eraftpb::Message { index, ..new(Kind::MsgAppendResponse, term) }
            }
            Body::AppendRejected { term, index, hint: (reject_hint, log_term) } => {
                let reply = new(Kind::MsgAppendResponse, term);
                eraftpb::Message { index, reject: true, reject_hint, log_term, ..reply }
            }
            // Without the commit index: raft-rs would believe it of whatever log it finds here.
            Body::Commit { term, .. } | Body::Heartbeat(Heartbeat { term, .. }) => {
                new(Kind::MsgHeartbeat, term)
            }
            Body::HeartbeatResponse { term, .. } => new(Kind::MsgHeartbeatResponse, term),
            Body::RequestVote { term, pre_vote, is_transfer, last, settled, commit } => {
                let last = self.weigh_log(last, settled);
                eraftpb::Message {
                    index: last.0,
                    log_term: last.1,
                    commit: commit.0,
                    commit_term: commit.1,
                    context: if is_transfer {
                        CAMPAIGN_TRANSFER.into()
                    } else {
                        Default::default()
                    },
                    ..new(
                        if pre_vote { Kind::MsgRequestPreVote } else { Kind::MsgRequestVote },
                        term,
                    )
                }
            }
            Body::VoteGranted { term, pre_vote, .. } => vote_reply(pre_vote, term),
            Body::VoteRejected { term, pre_vote, commit: (commit, commit_term) } => {
                eraftpb::Message { reject: true, commit, commit_term, ..vote_reply(pre_vote, term) }
            }
            Body::TimeoutNow { term } => new(Kind::MsgTimeoutNow, term),
            other => unreachable!("raft-rs has no use for {other:?}"),
        };
        self.step(message);
    }

    /// Sends what raft-rs wants sent, as soon as the disk allows.
    pub(super) fn dispatch(&mut self, message: eraftpb::Message) {
        let eraftpb::Message { msg_type: kind, term, index, log_term, reject, .. } = message;
        let (to, commit) = (MemberId(message.to), (message.commit, message.commit_term));
        let pre_vote = matches!(kind, Kind::MsgRequestPreVote | Kind::MsgRequestPreVoteResponse);
        let body = match kind {
            Kind::MsgAppend => return self.dispatch_append(message),
            Kind::MsgAppendResponse if reject => {
                Body::AppendRejected { term, index, hint: (message.reject_hint, log_term) }
            }
            Kind::MsgAppendResponse => {
                self.following.matched = self.following.matched.max(index);
                Body::Appended { term, index, holds_state: self.holds_state }
            }
            Kind::MsgRequestVote | Kind::MsgRequestPreVote => {
                let is_transfer = message.context == CAMPAIGN_TRANSFER;
                let settled = self.recovery.is_some().then(|| self.settled_end());
                Body::RequestVote {
                    term,
                    pre_vote,
                    is_transfer,
                    last: self.lasting_end(),
                    settled,
                    commit,
                }
            }
            Kind::MsgRequestVoteResponse | Kind::MsgRequestPreVoteResponse if reject => {
                Body::VoteRejected { term, pre_vote, commit }
            }
            Kind::MsgRequestVoteResponse | Kind::MsgRequestPreVoteResponse => {
                self.give_candidate_time(pre_vote);
                let candidate = self.contacts[&to].incarnation;
                let survivors = self.recovery.clone().map(|it| it.survivors).unwrap_or_default();
                let mut order = self.own_order();
                if !pre_vote
                    && self.election.is_asked_in_a_recovery
                    && let Some(told) = self.own_order_for_candidate()
                {
                    self.send_when_flushed(to, told);
                    order = None;
                }
                Body::VoteGranted { term, pre_vote, candidate, order, survivors }
            }
            Kind::MsgTimeoutNow => return self.send(to, Body::TimeoutNow { term }),
            // Heartbeats are answered with more than raft-rs knows.
            _ => return,
        };
        self.send_when_flushed(to, body);
    }

    fn dispatch_append(&mut self, message: eraftpb::Message) {
        let pack = |entry: eraftpb::Entry| WireEntry {
            term: entry.term,
            head: entry.context,
            body: entry.data,
        };
        let mut entries: Vec<WireEntry> = message.entries.into_iter().map(pack).collect();
        // A probe is repeated until it is answered, so it must not carry a huge entry.
        let progress = self.raft.prs().get(message.to);
        if progress.is_some_and(|progress| progress.state == ProgressState::Probe)
            && entries.iter().any(|entry| entry.body.len() > APPEND_BYTES_MAX)
        {
            entries.clear();
        }
        let (to, after) = (MemberId(message.to), (message.index, message.log_term));
        let body = Body::Append { term: message.term, after, commit: self.commit(), entries };
        // The leader's entries go out while it flushes them, but not while a crash could make it
        // forget its term and use it again.
        if self.disk.is_vote_flushed() {
            self.send(to, body);
        } else {
            self.send_when_flushed(to, body);
        }
    }
}
