//! What a transaction that is sent step by step has asked and been told, so that a convoy can run it again.

use std::time::Duration;

use interlock_link::{HandOff, Report};
use interlock_replicator::Writes;
use interlock_wire::Frame;
use interlock_wire::backend::{
    COMMAND_COMPLETE, DATA_ROW, ERROR_RESPONSE, NOTICE_RESPONSE, PORTAL_SUSPENDED,
};
use interlock_wire::frontend::{Request, Target};
use interlock_writeset::codec;

use super::rider::{BatchedTransaction, TRIP_BYTES_MAX};
use super::{Conversation, Phase, Transaction};
use crate::sql::{Control, Head, Kind};

const COMMIT: Kind = Kind::Control(Control::Commit { chain: false });

/// The bytes that have passed between a client and the gateway since a block's first statement.
pub struct Transcript {
    /// The place of the first request, and how much of it is done with if that is a Query.
    start: (u64, usize),
    requests: Vec<u8>,
    replies: Vec<u8>,
    /// How many of the replies' bytes answer earlier requests.
    earlier_bytes: usize,
    sequence_memory: Vec<u8>,
    /// When its `BEGIN` was answered.
    begun_at: Duration,
}

impl Transcript {
    /// Adds what the client has sent, and what it has been sent. Returns false if it has grown too long.
    pub fn add(&mut self, requests: &[u8], replies: &[u8]) -> bool {
        self.requests.extend_from_slice(requests);
        self.replies.extend_from_slice(replies);
        self.requests.len().max(self.replies.len()) <= TRIP_BYTES_MAX
    }
}

/// The replies from which a client can learn anything of the data. `None` if any is malformed.
pub fn findings(mut replies: &[u8]) -> Option<Vec<u8>> {
    const TELLING: [u8; 5] =
        [DATA_ROW, COMMAND_COMPLETE, PORTAL_SUSPENDED, NOTICE_RESPONSE, ERROR_RESPONSE];
    let mut found = Vec::new();
    while !replies.is_empty() {
        let frame = Frame::first(replies, usize::MAX).ok()??;
        replies = &replies[frame.bytes().len()..];
        found.extend(if TELLING.contains(&frame.tag()) { frame.bytes() } else { &[] });
    }
    Some(found)
}

impl Conversation {
    /// Begins the transcript of the block that needs a backend, if that may be run again and lose at its `COMMIT`.
    pub fn begin_transcript(&self) -> Option<Transcript> {
        let is_plain_block =
            matches!(self.transaction, Transaction::Deferred) && self.begin.is_none();
        // A relay's commit does not outlast a fault, and knex would take its failure for success.
        let may_lose = self.session.optimistic && !self.has_yielded && !self.has_begun_like_knex();
        (is_plain_block && may_lose && self.session.retries > 0).then(|| Transcript {
            start: (self.cursor.at, self.cursor.skip),
            requests: self.input.from(self.cursor.at).to_vec(),
            replies: Vec::new(),
            earlier_bytes: self.output.unwritten().len(),
            sequence_memory: self.session.sequence_memory().to_vec(),
            begun_at: self.begun_at,
        })
    }

    /// The transaction that needs a verdict as a trip, with the [`findings`] that its client has or will get.
    pub fn trip_of(&self, mut transcript: Transcript) -> Option<(BatchedTransaction, Vec<u8>)> {
        let Phase::Certifying(handed_off) = &self.phase else { return None };
        let HandOff {
            is_job: false, fence: None, locks: None, waiter: None, writes, session, ..
        } = handed_off.report()
        else {
            return None;
        };
        let keeps_session =
            session.is_none_or(|it| !it.pinned && it.settings() == self.session.settings());
        let is_short = transcript.add(&[], self.output.unwritten());
        let may_run_again = writes == Writes::Unlocked && !self.block.is_unrepeatable;
        (may_run_again && keeps_session && is_short).then_some(())?;
        let trip = self.statements_before(handed_off.at, &transcript)?;
        let told = findings(transcript.replies.get(transcript.earlier_bytes..)?)?;
        let Transcript { sequence_memory, begun_at, .. } = transcript;
        Some((BatchedTransaction { sequence_memory, begun_at: Some(begun_at), ..trip }, told))
    }

    /// The transcript's statements, if they are all queries and writes up to a `COMMIT` in the message at `end`.
    fn statements_before(&self, end: u64, transcript: &Transcript) -> Option<BatchedTransaction> {
        let (mut at, mut skip) = transcript.start;
        let (mut messages, mut requests) = (self.messages_in(&transcript.requests), Vec::new());
        while at <= end {
            let (request, length) = messages.next()?;
            at += length as u64;
            match request {
                Request::Query { text } => {
                    requests.push(Request::Query { text: text.get(skip..)? })
                }
                Request::Sync | Request::Flush | Request::Describe(Target::Statement(_)) => {}
                Request::Parse { name: [_, ..], .. } => {}
                request => requests.push(request),
            }
            skip = 0;
        }
        // What follows in the same pipeline may have given a statement's name to another.
        let is_last = matches!(requests.last()?, Request::Query { .. })
            || messages.next().is_none_or(|it| it.0 == Request::Sync);
        let (mut trip, mut rest) = (BatchedTransaction::default(), &requests[..]);
        loop {
            let commits = if let [Request::Query { text }, later @ ..] = rest {
                rest = later;
                let (statement, commits) = split_commit(text);
                if !(commits && statement.is_empty()) {
                    trip.messages.extend(self.simple_trip(statement)?.0.messages);
                    trip.executes += 1;
                }
                commits
            } else {
                let leg = self.leg(&mut rest)?;
                match leg.statement.kind {
                    Kind::Select | Kind::Modify => trip.add(&leg).map(|()| false)?,
                    kind => (kind == COMMIT).then_some(true)?,
                }
            };
            if commits {
                return (is_last && rest.is_empty()).then_some(trip);
            }
        }
    }

    /// A relay goes on without the running transaction, and would wait at the rows that it has written. So
    /// it is rolled back, unless it has only sent queries, or holds a lock and so must not lose.
    pub fn make_way_for_relay(&mut self, now: Duration) {
        if self.block.may_have_written && !self.block.has_locked {
            self.preempt(now, None, now);
        }
    }

    /// The trip of [`Self::trip_of`] has committed, and has left this `currval` and `lastval`.
    pub fn note_second_run(&mut self, sequence_memory: &[u8]) {
        if let Phase::Certifying(handed_off) = &mut self.phase {
            let hand_off = handed_off.report();
            if hand_off.session.is_some() || !sequence_memory.is_empty() {
                let session = Some(sequence_memory).filter(|it| !it.is_empty());
                let session = session.map(|it| self.session.with_sequence_memory(it));
                handed_off.report =
                    codec::encode(&Report::HandOff(HandOff { session, ..hand_off })).into();
            }
        }
    }
}

/// A query string without the `COMMIT` that ends it, and whether there is one.
fn split_commit(text: &[u8]) -> (&[u8], bool) {
    let trimmed = text.trim_ascii_end();
    let trimmed = trimmed.strip_suffix(b";").unwrap_or(trimmed);
    let last_at = trimmed.iter().rposition(|&byte| byte == b';').unwrap_or(0);
    match Head::of(&trimmed[last_at..]).alone() {
        COMMIT => (&text[..last_at], true),
        _ => (text, false),
    }
}
