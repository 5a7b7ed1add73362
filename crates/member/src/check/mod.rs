//! `interlock check`: compares all members at one position, while writes go on.
//!
//! The member that was asked tells every member to expect a token, then logs a mark with it. Each
//! takes a snapshot when its applier reaches the mark, and digests that snapshot at leisure. A
//! mark that nobody expects, such as one replayed after a restart, costs nothing.

mod digest;
mod report;

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use digest::{Digests, Examiner};
use futures_util::future::join_all;
use interlock_peer::{Peer, Stream};
use interlock_writeset::{MemberId, Position};
use parking_lot::Mutex;
pub use report::{CheckReport, Difference};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::error::{Error, Result, failed};
use crate::group::peer_rpc::{self, Request, receive, send, within};
use crate::member::Member;

/// A member that is further behind than this is left out.
const MARK_WAIT_MAX: Duration = Duration::from_secs(60);

/// The applier goes on after this long even if the snapshot is not ready, and the check fails.
const PAUSE_MAX: Duration = Duration::from_secs(5);

/// After the snapshot, the applier waits this long for the schema's digest. A larger schema is digested
/// beside the applier, and the check fails if it changes meanwhile.
const SCHEMA_PAUSE_MAX: Duration = Duration::from_millis(100);

/// Digests may take hours, so a member says this often that it is still at work.
const HEARTBEAT: Duration = Duration::from_secs(1);
const SILENCE_MAX: Duration = Duration::from_secs(15);

type Finding = (Position, Digests);

/// The marks that this member expects. Each is sent its position, and the means to end the pause.
#[derive(Default)]
pub struct Marks(Mutex<HashMap<u64, oneshot::Sender<Pause>>>);

type Pause = (Position, oneshot::Sender<()>);

impl Marks {
    /// The replicator's hook. Nothing is applied until the future ends.
    pub fn reached(&self, token: u64, position: Position) -> impl Future<Output = ()> + use<> {
        let (resume, resumed) = oneshot::channel();
        if let Some(expecting) = self.0.lock().remove(&token) {
            let _ = expecting.send((position, resume));
        }
        async move { drop(timeout(PAUSE_MAX, resumed).await) }
    }

    fn expect(&self, token: u64) -> oneshot::Receiver<Pause> {
        let (sender, receiver) = oneshot::channel();
        let mut marks = self.0.lock();
        marks.retain(|_, expecting| !expecting.is_closed());
        marks.insert(token, sender);
        receiver
    }
}

pub async fn check_group(member: &Member) -> Result<CheckReport> {
    let (peer, replicator) = (member.peer()?, member.replicator()?);
    let token = rand::random();
    let others = member.others();
    let own = prepare(member, token).await?;
    let streams = join_all(others.iter().map(|&other| invite(&peer, other, token))).await;

    let ((), (position, digests), theirs) = tokio::try_join!(
        async { replicator.mark(token).await.map_err(failed("log the mark")) },
        own,
        async { Ok(join_all(streams.into_iter().map(await_finding)).await) },
    )?;
    let mut members = BTreeMap::from([(member.config.id, digests)]);
    let mut absent = Vec::new();
    for (other, finding) in others.into_iter().zip(theirs) {
        match finding {
            Ok((at, digests)) if at == position => drop(members.insert(other, digests)),
            Ok((at, _)) => absent.push((other, format!("it found the mark at {at}"))),
            Err(error) => absent.push((other, error.to_string())),
        }
    }
    Ok(CheckReport::compare(position, &members, absent))
}

async fn invite(peer: &Peer, other: MemberId, token: u64) -> Result<Stream> {
    let mut stream = peer_rpc::begin(peer, other, Request::Digests { token }).await?;
    within(SILENCE_MAX, hear(&mut stream)).await?;
    Ok(stream)
}

async fn await_finding(stream: Result<Stream>) -> Result<Finding> {
    let mut stream = stream?;
    loop {
        if let Some(finding) = within(SILENCE_MAX, hear(&mut stream)).await? {
            return Ok(finding);
        }
    }
}

/// What a member that takes part sends: nothing yet, which also means "ready", or its result.
type Progress = Result<Option<Finding>, String>;

async fn hear(stream: &mut Stream) -> Result<Option<Finding>> {
    receive::<Progress>(stream).await?.map_err(Error::Failed)
}

/// This member's side of a check that another member runs.
pub async fn take_part(member: &Member, token: u64, mut stream: Stream) -> Result<()> {
    let finding = async {
        let mut finding = std::pin::pin!(prepare(member, token).await?);
        loop {
            send(&mut stream, &Progress::Ok(None)).await?;
            tokio::select! {
                finding = &mut finding => return finding,
                () = sleep(HEARTBEAT) => {}
            }
        }
    };
    let last: Progress = finding.await.map(Some).map_err(|error: Error| error.to_string());
    send(&mut stream, &last).await
}

/// Gets ready for the mark, and returns the work that remains.
async fn prepare(member: &Member, token: u64) -> Result<impl Future<Output = Result<Finding>>> {
    let replicator = member.replicator()?;
    let action = "digest the database (a schema change ends a check)";
    let (client, watcher) = tokio::try_join!(member.postgres.connect(), member.postgres.connect())?;
    let mut examiner = Examiner::prepare(client, watcher).await.map_err(failed(action))?;
    let mark = member.marks.expect(token);
    Ok(async move {
        let late = || Error::Failed("it did not reach the mark in time".into());
        let reached = timeout(MARK_WAIT_MAX, mark).await;
        let (position, resume) = reached.map_err(|_| late())?.map_err(|_| late())?;
        examiner.freeze().await.map_err(failed(action))?;
        if resume.is_closed() {
            return Err(Error::Failed("its snapshot took too long".into()));
        }
        {
            let mut schema = std::pin::pin!(examiner.digest_schema());
            let in_pause = timeout(SCHEMA_PAUSE_MAX, &mut schema).await.ok();
            if let Some(digested) = in_pause {
                digested.map_err(failed(action))?;
                resume.send(()).map_err(|()| Error::Failed("its snapshot took too long".into()))?;
            } else {
                drop(resume);
                schema.await.map_err(failed(action))?;
                if replicator.has_schema_changed_after(position) {
                    return Err(Error::Failed(format!("could not {action}")));
                }
            }
        }
        let digests = examiner.finish().await.map_err(failed(action))?;
        Ok((position, digest::for_format(digests, replicator.format())))
    })
}
