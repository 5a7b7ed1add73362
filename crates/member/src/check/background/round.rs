//! The comparison of one slice, as the leader runs it and as the others take part.
//!
//! Each member gets ready, and the leader logs a mark, at which all take their snapshots. The leader
//! reads as much as the budget allows. It then tells the others where that ended, and they read the
//! same range. Whoever is late at any point is left out.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use interlock_link::{KeyRange, SliceDigest};
use interlock_peer::PeerStream;
use interlock_writeset::{MemberId, Position};

use super::progress::{Compared, Slice, SliceOutcome, Subject};
use super::reader::{MARK_WAIT_MAX, READ_TIME_MAX, ROWS, Reading, SliceReader, UNFINISHED};
use crate::check::digest::Digests;
use crate::error::{Error, Result, failed};
use crate::member::Member;
use crate::peer_rpc::{self, PeerRequest, receive, send, within};
use crate::{CheckReport, State};

const READY_WAIT_MAX: Duration = Duration::from_secs(1);

/// A slice costs this many seconds of the budget. Smaller ones would pause the appliers more often,
/// and larger ones would keep their snapshots for longer.
const SLICE_SECONDS: u64 = 2;

/// A member's answer: the position of its snapshot and what it read, or why it did not.
type Answer = Result<(Position, Reading), String>;

/// Compares the start of `slice` with those of `others` that are ready in time. It also returns how
/// long this member took to read it.
pub async fn lead(member: &Member, others: &[MemberId], slice: &Slice) -> (SliceOutcome, Duration) {
    let mut reading_time = Duration::ZERO;
    let outcome = async {
        let (mut reader, streams, token) = invite(member, others).await?;
        let replicator = member.replicator()?;
        let mark = async { replicator.mark(token).await.map_err(failed("log the mark")) };
        let ((), position) = tokio::try_join!(within(MARK_WAIT_MAX, mark), reader.take_snapshot())?;
        let began = Instant::now();
        let budget = member.config.comparison.rate.0.saturating_mul(SLICE_SECONDS);
        let own = reader.read(member, &slice.subject, slice.range.clone(), Some(budget)).await;
        reading_time = began.elapsed();
        collect(member, streams, slice, position, own?, MARK_WAIT_MAX + 8 * reading_time).await
    };
    let outcome = outcome.await.unwrap_or_else(|error| SliceOutcome::Failed(error.to_string()));
    (outcome, reading_time)
}

/// Has this member and the others get ready for a mark, and returns its token too.
async fn invite(
    member: &Member,
    others: &[MemberId],
) -> Result<(SliceReader, Vec<(MemberId, PeerStream)>, u64)> {
    let (peer, token) = (member.peer()?, rand::random());
    let invite = async |other| {
        let mut stream = peer_rpc::request(&peer, other, PeerRequest::Slice { token }).await?;
        receive::<bool>(&mut stream).await.map(|_| (other, stream))
    };
    let (reader, streams) = tokio::join!(
        within(READ_TIME_MAX, SliceReader::prepare(member, token)),
        join_all(others.iter().map(|&other| within(READY_WAIT_MAX, invite(other)))),
    );
    let streams: Vec<_> = streams.into_iter().flatten().collect();
    if streams.is_empty() {
        return Err(Error::Failed("no other member was ready".into()));
    }
    Ok((reader?, streams, token))
}

/// Has the others read what this member has, and compares the digests.
async fn collect(
    member: &Member,
    streams: Vec<(MemberId, PeerStream)>,
    slice: &Slice,
    position: Position,
    own: Reading,
    wait_max: Duration,
) -> Result<SliceOutcome> {
    let only = |version: String| Digests::from([(ROWS.into(), version)]);
    let unreadable = |code| only(format!("unreadable ({code})"));
    let mut members = BTreeMap::new();
    let read = match own {
        Reading::TooLarge { .. } => return Ok(SliceOutcome::TooLarge),
        // There is no telling the others where the slice ends.
        Reading::Unreadable(code) => {
            members.extend(streams.iter().map(|(other, _)| (*other, only("not read".into()))));
            members.insert(member.config.id, unreadable(code));
            SliceDigest { range: slice.range.clone(), ..SliceDigest::default() }
        }
        Reading::Digests { method: own_method, digests, slice: read } => {
            members.insert(member.config.id, digests);
            let order = (&slice.subject, &read.range);
            let ask = async |(other, mut stream): (MemberId, PeerStream)| {
                send(&mut stream, &order).await?;
                let answer = receive::<Answer>(&mut stream).await?.map_err(Error::Failed);
                answer.map(|(at, reading)| (other, at, reading))
            };
            let answers = join_all(streams.into_iter().map(|it| within(wait_max, ask(it)))).await;
            for (other, _, reading) in answers.into_iter().flatten().filter(|it| it.1 == position) {
                let digests = match reading {
                    Reading::Digests { method, digests, .. } if method == own_method => digests,
                    Reading::TooLarge { rows } if rows > read.rows => only("more rows".into()),
                    Reading::Unreadable(code) => unreadable(code),
                    _ => continue,
                };
                members.insert(other, digests);
            }
            *read
        }
    };
    if members.len() < 2 {
        return Err(Error::Failed("no other member of the same version read it in time".into()));
    }
    let mut differences = CheckReport::compare(position, &members, Vec::new()).differences;
    differences.retain(|it| it.versions.iter().all(|(version, _)| version != UNFINISHED));
    let absent = member.others().into_iter().filter(|id| !members.contains_key(id)).collect();
    let SliceDigest { range, rest, rows, bytes, .. } = read;
    let compared = Compared { position, range, rest, rows, bytes, absent, differences };
    Ok(SliceOutcome::Compared(compared.into()))
}

/// This member's side of a slice that the leader compares. It declines by closing the stream.
pub async fn take_part(member: &Member, token: u64, mut stream: PeerStream) -> Result<()> {
    if member.state() != State::Online || member.config.comparison.rate.0 == 0 {
        return Ok(());
    }
    // A slow member must not fall to reading several slices at once.
    let Ok(_alone) = member.comparison.reading.try_lock() else { return Ok(()) };
    let mut reader = within(READY_WAIT_MAX, SliceReader::prepare(member, token)).await?;
    send(&mut stream, &true).await?;
    let position = within(READ_TIME_MAX, reader.take_snapshot()).await?;
    let (subject, range): (Subject, KeyRange) = within(READ_TIME_MAX, receive(&mut stream)).await?;
    let reading = within(READ_TIME_MAX, reader.read(member, &subject, range, None)).await;
    let answer: Answer = reading.map(|it| (position, it)).map_err(|error| error.to_string());
    within(READ_TIME_MAX, send(&mut stream, &answer)).await
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::binary::<(Subject, KeyRange)>("comparison-order");
        interlock_golden::binary::<Answer>("comparison-answer");
    }
}
