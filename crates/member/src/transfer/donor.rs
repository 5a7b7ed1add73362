//! The giving side of a state transfer.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use interlock_peer::Stream;
use interlock_peer::transfer::{Activity, Willingness};
use interlock_writeset::MemberId;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::backup::{Backup, Source};
use super::pages::{self, Digest};
use super::{HEARTBEAT, Offer, PIECE_BYTES_MAX, Part, Want};
use crate::State;
use crate::data_dir::PG;
use crate::error::{Error, Result, failed};
use crate::files::in_background;
use crate::member::Member;
use crate::peer_rpc::{receive, send, within};

/// A recipient that neither asks nor reads for this long is given up, with the WAL that is kept for it.
const SILENCE_MAX: Duration = Duration::from_secs(30);

/// A backup begins with a checkpoint, which may have to write all of PostgreSQL's buffers.
const CHECKPOINT_WAIT_MAX: Duration = Duration::from_secs(300);

/// How often to look for full segments of WAL.
const WAL_POLL: Duration = Duration::from_millis(100);

/// The one offer that stands. A second at the same time would double the load on this member.
#[derive(Default)]
pub struct Donations(Mutex<Option<(u64, MemberId)>>);

impl Donations {
    pub fn recipient(&self) -> Option<MemberId> {
        self.0.lock().map(|(_, recipient)| recipient)
    }

    /// A recipient that asks again has lost its last stream, though this end may not know it yet.
    fn begin(&self, recipient: MemberId) -> Option<Standing<'_>> {
        let mut current = self.0.lock();
        let id = rand::random();
        current.is_none_or(|(_, last)| last == recipient).then(|| {
            *current = Some((id, recipient));
            Standing { donations: self, id }
        })
    }

    fn stands(&self, offer: u64) -> bool {
        self.0.lock().is_some_and(|(id, _)| id == offer)
    }
}

/// Withdraws the offer when dropped.
struct Standing<'a> {
    donations: &'a Donations,
    id: u64,
}

impl Drop for Standing<'_> {
    fn drop(&mut self) {
        self.donations.0.lock().take_if(|(id, _)| *id == self.id);
    }
}

pub async fn willingness(member: &Member, asker: MemberId) -> Result<Willingness> {
    let view = member.peer()?.transfer_view().await.map_err(failed("look at the log"))?;
    let is_giving = member.donations.recipient().is_some_and(|recipient| recipient != asker);
    Ok(Willingness::of(activity(member), is_giving, &view))
}

fn activity(member: &Member) -> Activity {
    // One that is leaving is spared while the group commits. Otherwise that may take its database.
    let state = if member.could_commit() { member.state() } else { member.state_of_parts() };
    match (state, member.replicator()) {
        (State::Online, _) => Activity::Online,
        (State::Recovering | State::Lagging | State::Minority | State::Stuck, Ok(replicator)) => {
            match replicator.is_halted() {
                true => Activity::Halted,
                false => Activity::Applying(replicator.applied_index()),
            }
        }
        (State::Transferring | State::Stopped, _) => Activity::Down,
        _ => Activity::Changing,
    }
}

/// Makes an offer, and keeps it open until the recipient leaves or this PostgreSQL ends.
pub async fn donate(
    member: &Member,
    recipient: MemberId,
    takes_halted: bool,
    mut stream: Stream,
) -> Result<()> {
    let (peer, replicator) = (member.peer()?, member.replicator()?);
    let willingness = willingness(member, recipient).await?;
    let is_halted = willingness == Willingness::Halted;
    let gives = willingness.gives() || is_halted && takes_halted;
    let Some(standing) = gives.then(|| member.donations.begin(recipient)).flatten() else {
        return send(&mut stream, &None::<Offer>).await;
    };

    // A new checkpoint waits for all that has been certified to be applied, which may never happen.
    let stuck = async {
        while !matches!(activity(member), Activity::Down | Activity::Halted) {
            sleep(HEARTBEAT).await;
        }
    };
    let (index, checkpoint) = tokio::select! {
        taken = replicator.checkpoint(), if !is_halted => taken.map_err(failed("take a checkpoint"))?,
        made = replicator.checkpoint_as_it_stands(), if is_halted => {
            made.map_err(failed("make a checkpoint"))?
        }
        () = stuck, if !is_halted => return send(&mut stream, &None::<Offer>).await,
        // The recipient says nothing before the offer, so this is the end of its patience.
        left = receive::<()>(&mut stream) => return left,
    };
    let base = peer.base_at(index).await.map_err(failed("describe the log"))?;
    let offer = Offer { base, checkpoint: checkpoint.into() };
    within(SILENCE_MAX * 2, send(&mut stream, &Some(offer))).await?;
    let Want::Listing = within(SILENCE_MAX, receive(&mut stream)).await? else { return Ok(()) };
    tracing::info!("sending the database to member {recipient}");

    let replaced = async {
        while member.donations.stands(standing.id) {
            sleep(HEARTBEAT).await;
        }
    };
    let mut upload = Upload { root: member.dir.path(PG), stream };
    let failure = tokio::select! {
        _ = replicator.failed() => return Ok(()),
        () = replaced => return Ok(()),
        ended = upload.run(member) => match ended {
            Ok(()) => return Ok(()),
            Err(failure) => failure,
        },
    };
    tracing::warn!("stopped sending the database to member {recipient}: {failure}");
    // Closing a stream with requests unread would reset it, and lose these last words.
    let explain = async {
        upload.send(Part::Failure(failure.to_string())).await?;
        loop {
            receive::<Want>(&mut upload.stream).await?;
        }
    };
    drop(standing);
    within(SILENCE_MAX, explain).await
}

struct Upload {
    root: PathBuf,
    stream: Stream,
}

impl Upload {
    async fn run(&mut self, member: &Member) -> Result<()> {
        let start = Backup::start(member, self.root.clone());
        let (mut backup, listing) = self.with_heartbeats(start).await?;
        let paths: Vec<PathBuf> = listing.files.iter().map(|file| file.path.clone()).collect();
        self.send(Part::Listing(listing)).await?;

        let (mut open, mut polled_at) = (None::<(usize, Arc<Source>)>, Instant::now());
        while let Want::Piece { file, offset, len, digests } =
            within(SILENCE_MAX, receive(&mut self.stream)).await?
        {
            let path = paths.get(file).filter(|_| len <= PIECE_BYTES_MAX);
            let path = path.ok_or_else(|| Error::Failed("there is no such piece".into()))?;
            let source = match open.take().filter(|(number, _)| *number == file) {
                Some((_, source)) => source,
                None => self.open(path, &backup).await?,
            };
            let patch = patch(&open.insert((file, source)).1, offset, len, digests).await?;
            self.send(Part::Patch(patch)).await?;

            if polled_at.elapsed() >= WAL_POLL {
                let (segments, lsn) = self.with_heartbeats(backup.full_segments()).await?;
                if segments.iter().map(|(_, len)| len).sum::<u64>() > member.dir.free_bytes() {
                    return Err(Error::Failed("the WAL grows faster than it can be sent".into()));
                }
                if !segments.is_empty() {
                    self.send_wal(segments, &backup).await?;
                    backup.release(lsn).await?;
                }
                polled_at = Instant::now();
            }
        }
        let (label, segments) = self.with_heartbeats(backup.stop()).await?;
        self.send_wal(segments, &backup).await?;
        self.send(Part::End(label)).await
    }

    async fn send_wal(&mut self, segments: Vec<(String, u64)>, backup: &Backup) -> Result<()> {
        for (name, size) in segments {
            let source = self.open(&Path::new("pg_wal").join(&name), backup).await?;
            for offset in (0..size).step_by(PIECE_BYTES_MAX) {
                let len = PIECE_BYTES_MAX.min((size - offset) as usize);
                let patch = patch(&source, offset, len, Vec::new()).await?;
                self.send(Part::Wal { name: name.clone(), offset, len, patch }).await?;
            }
        }
        Ok(())
    }

    async fn open(&mut self, path: &Path, backup: &Backup) -> Result<Arc<Source>> {
        let (root, path, checksums) = (self.root.clone(), path.to_owned(), backup.checksums);
        in_background(move || Source::open(&root, &path, checksums).map(Arc::new)).await
    }

    async fn with_heartbeats<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut work = std::pin::pin!(within(CHECKPOINT_WAIT_MAX, work));
        loop {
            match timeout(HEARTBEAT, &mut work).await {
                Ok(result) => return result,
                Err(_) => self.send(Part::Heartbeat).await?,
            }
        }
    }

    async fn send(&mut self, part: Part) -> Result<()> {
        within(SILENCE_MAX, send(&mut self.stream, &part)).await
    }
}

async fn patch(source: &Arc<Source>, offset: u64, len: usize, old: Vec<Digest>) -> Result<Bytes> {
    let source = source.clone();
    in_background(move || Ok(pages::patch(&source.read(offset, len)?, &old).into())).await
}
