//! `interlock check`: compares all members at one position, while writes go on.
//!
//! The member that was asked tells every member to expect a token, then logs a mark with it. Each
//! takes a snapshot when its applier reaches the mark, and digests that snapshot at leisure. A
//! mark that nobody expects, such as one replayed after a restart, costs nothing.
//!
//! `background` uses the same marks to compare a slice at a time, unasked.

pub mod background;
mod digest;
mod report;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use digest::{Digester, Digests};
use futures_util::future::join_all;
use interlock_peer::{Peer, PeerStream};
use interlock_writeset::{MemberId, Position};
use parking_lot::Mutex;
pub use report::{CheckReport, ObjectDifference};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::error::{Error, Result, failed};
use crate::member::Member;
use crate::peer_rpc::{self, PeerRequest, receive, send, within};

/// A member that is further behind than this is left out.
const MARK_WAIT_MAX: Duration = Duration::from_secs(60);

/// The applier goes on after this long even if the snapshot is not ready, and the check fails.
const PAUSE_MAX: Duration = Duration::from_secs(5);

/// Digests may take hours, so a member says this often that it is still at work.
const HEARTBEAT: Duration = Duration::from_secs(1);
const SILENCE_MAX: Duration = Duration::from_secs(15);

type MemberDigests = (Position, Digests);

/// The marks that this member expects. Each is sent its position, and the means to end the pause.
#[derive(Default)]
pub struct Marks {
    /// For each token, who expects it and how long the applier may wait for them.
    expected: Mutex<HashMap<u64, (oneshot::Sender<Pause>, Duration)>>,
    pause_micros: Arc<AtomicU64>,
}

type Pause = (Position, oneshot::Sender<()>);

impl Marks {
    /// Tells whoever expects `token` that the applier has reached its mark. The replicator calls
    /// this, and applies nothing until the future ends.
    pub fn reached(&self, token: u64, position: Position) -> impl Future<Output = ()> + use<> {
        let (expected, pause_micros) =
            (self.expected.lock().remove(&token), self.pause_micros.clone());
        async move {
            let Some((expecting, pause_max)) = expected else { return };
            let ((resume, resumed), began) = (oneshot::channel(), Instant::now());
            drop(expecting.send((position, resume)));
            drop(timeout(pause_max, resumed).await);
            pause_micros.fetch_add(began.elapsed().as_micros() as u64, Relaxed);
        }
    }

    fn expect(&self, token: u64, pause_max: Duration) -> oneshot::Receiver<Pause> {
        let (sender, receiver) = oneshot::channel();
        let mut marks = self.expected.lock();
        marks.retain(|_, (expecting, _)| !expecting.is_closed());
        marks.insert(token, (sender, pause_max));
        receiver
    }

    fn pause_micros(&self) -> u64 {
        self.pause_micros.load(Relaxed)
    }
}

/// Runs a check from this member, and compares what all members send.
pub async fn check_group(member: &Member) -> Result<CheckReport> {
    let peer = member.peer()?;
    let replicator = member.replicator()?;
    let token = rand::random();
    let others = member.others();
    let own = prepare(member, token).await?;
    let streams = join_all(others.iter().map(|&other| request_digests(&peer, other, token))).await;

    let ((), (position, digests), theirs) = tokio::try_join!(
        async { replicator.mark(token).await.map_err(failed("log the mark")) },
        own,
        async { Ok(join_all(streams.into_iter().map(await_digests)).await) },
    )?;
    let mut members = BTreeMap::from([(member.config.id, digests)]);
    let mut absent = Vec::new();
    for (other, result) in others.into_iter().zip(theirs) {
        match result {
            Ok((at, digests)) if at == position => drop(members.insert(other, digests)),
            Ok((at, _)) => absent.push((other, format!("it found the mark at {at}"))),
            Err(error) => absent.push((other, error.to_string())),
        }
    }
    Ok(CheckReport::compare(position, &members, absent))
}

async fn request_digests(peer: &Peer, other: MemberId, token: u64) -> Result<PeerStream> {
    let mut stream = peer_rpc::request(peer, other, PeerRequest::Digests { token }).await?;
    within(SILENCE_MAX, receive_progress(&mut stream)).await?;
    Ok(stream)
}

async fn await_digests(stream: Result<PeerStream>) -> Result<MemberDigests> {
    let mut stream = stream?;
    loop {
        if let Some(result) = within(SILENCE_MAX, receive_progress(&mut stream)).await? {
            return Ok(result);
        }
    }
}

/// What a member that takes part sends: nothing yet, which also means "ready", or its result.
type CheckProgress = Result<Option<MemberDigests>, String>;

async fn receive_progress(stream: &mut PeerStream) -> Result<Option<MemberDigests>> {
    receive::<CheckProgress>(stream).await?.map_err(Error::Failed)
}

/// This member's side of a check that another member runs.
pub async fn take_part(member: &Member, token: u64, mut stream: PeerStream) -> Result<()> {
    let result = async {
        let mut result = std::pin::pin!(prepare(member, token).await?);
        loop {
            send(&mut stream, &CheckProgress::Ok(None)).await?;
            tokio::select! {
                result = &mut result => return result,
                () = sleep(HEARTBEAT) => {}
            }
        }
    };
    let last: CheckProgress = result.await.map(Some).map_err(|error: Error| error.to_string());
    send(&mut stream, &last).await
}

/// Gets ready for the mark, and returns the work that remains.
async fn prepare(
    member: &Member,
    token: u64,
) -> Result<impl Future<Output = Result<MemberDigests>>> {
    member.replicator()?;
    let action = "digest the database (a schema change ends a check)";
    let client = member.postgres.connect().await?;
    let mut digester = Digester::prepare(client).await.map_err(failed(action))?;
    let mark = member.marks.expect(token, PAUSE_MAX);
    Ok(async move {
        let late = || Error::Failed("it did not reach the mark in time".into());
        let reached = timeout(MARK_WAIT_MAX, mark).await;
        let (position, resume) = reached.map_err(|_| late())?.map_err(|_| late())?;
        digester.take_snapshot().await.map_err(failed(action))?;
        resume.send(()).map_err(|()| Error::Failed("its snapshot took too long".into()))?;
        Ok((position, digester.finish().await.map_err(failed(action))?))
    })
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::binary::<CheckProgress>("check-progress");
        // Members that asked different questions would be told that their schemas differ.
        interlock_golden::values(
            "check-query",
            [("schema.sql", interlock_golden::sql_digest(include_str!("schema.sql")))],
        );
    }
}
