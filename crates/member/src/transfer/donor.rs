//! The giving side of a state transfer.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use interlock_peer::Stream;
use interlock_peer::transfer::{Activity, Extent, View, Willingness};
use interlock_replicator::checkpoint_sheds;
use interlock_writeset::MemberId;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::backup::{Backup, Source};
use super::pieces::Sources;
use super::{HEARTBEAT, Offer, PIECE_BYTES_MAX, Part, Want, aside, pages};
use crate::State;
use crate::error::{Context, Error, Result, failed};
use crate::group::peer_rpc::{receive, send, within};
use crate::member::Member;
use crate::storage::data_dir::PG;
use crate::storage::files::in_background;

/// A recipient that neither asks nor reads for this long is given up, with the WAL that is kept for it.
const SILENCE_MAX: Duration = Duration::from_secs(30);

/// A backup begins with a checkpoint, which may have to write all of PostgreSQL's buffers.
const CHECKPOINT_WAIT_MAX: Duration = Duration::from_secs(300);

const OUTGROWN: &str = "the WAL grows faster than it can be sent";

#[derive(Default)]
pub struct Donations {
    /// The one offer that stands. A second at the same time would double the load on this member.
    current: Mutex<Option<Donation>>,
    last_recipient: Mutex<Option<MemberId>>,
}

struct Donation {
    id: u64,
    recipient: MemberId,
    /// Once the backup has begun.
    sources: Option<Arc<Sources>>,
    /// Its receivers learn of the end of this offer.
    alive: watch::Sender<()>,
}

impl Donations {
    pub fn recipient(&self) -> Option<MemberId> {
        self.current.lock().as_ref().map(|it| it.recipient)
    }

    /// The files of that offer if it stands, and a channel that closes when it ends.
    pub(super) fn sources(
        &self,
        id: u64,
        recipient: MemberId,
    ) -> Option<(Arc<Sources>, watch::Receiver<()>)> {
        let current = self.current.lock();
        let current = current.as_ref().filter(|it| (it.id, it.recipient) == (id, recipient))?;
        Some((current.sources.clone()?, current.alive.subscribe()))
    }

    /// A recipient that asks again has lost its last stream, though this end may not know it yet. An offer
    /// to a replica gives way.
    fn begin(
        &self,
        recipient: MemberId,
        view: &View,
    ) -> Option<(Standing<'_>, watch::Receiver<()>)> {
        let mut current = self.current.lock();
        let (id, (alive, replaced)) = (rand::random(), watch::channel(()));
        current.as_ref().is_none_or(|it| !view.goes_before(it.recipient, recipient)).then(|| {
            *current = Some(Donation { id, recipient, sources: None, alive });
            *self.last_recipient.lock() = Some(recipient);
            (Standing { donations: self, id }, replaced)
        })
    }
}

/// Withdraws the offer when dropped.
struct Standing<'a> {
    donations: &'a Donations,
    id: u64,
}

impl Standing<'_> {
    fn share(&self, sources: Arc<Sources>) {
        if let Some(current) = self.donations.current.lock().as_mut().filter(|it| it.id == self.id)
        {
            current.sources = Some(sources);
        }
    }
}

impl Drop for Standing<'_> {
    fn drop(&mut self) {
        self.donations.current.lock().take_if(|it| it.id == self.id);
    }
}

pub async fn willingness(member: &Member, asker: MemberId) -> Result<Willingness> {
    Ok(willingness_by(member, asker, &view(member).await?))
}

async fn view(member: &Member) -> Result<View> {
    member.peer()?.transfer_view().await.map_err(failed("look at the log"))
}

fn willingness_by(member: &Member, asker: MemberId, view: &View) -> Willingness {
    let is_giving = member.donations.recipient().is_some_and(|it| view.goes_before(it, asker));
    // It fell behind for the asker's sake, whose log goes on from its last offer, and so from the next.
    let resumes = *member.donations.last_recipient.lock() == Some(asker)
        && member.state() == State::Lagging
        && member.replicator().is_ok_and(|it| it.has_stepped_aside());
    let activity = match activity(member) {
        Activity::Applying(_) if resumes => Activity::Online,
        activity => activity,
    };
    Willingness::towards(asker, activity, is_giving, view)
}

fn activity(member: &Member) -> Activity {
    // One that is leaving is spared while the group commits. Otherwise that may take its database.
    let state = if member.could_commit() { member.state() } else { member.state_of_parts() };
    match (state, member.replicator()) {
        (State::Transferring | State::Stopped, _) => Activity::Down,
        (_, Ok(replicator)) if replicator.is_shedding() => Activity::Changing,
        (State::Online, _) => Activity::Online,
        (State::Recovering | State::Lagging | State::Minority | State::Stuck, Ok(replicator)) => {
            match replicator.is_halted() {
                true => Activity::Halted,
                false => Activity::Applying(replicator.applied_index()),
            }
        }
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
    let view = view(member).await?;
    let willingness = willingness_by(member, recipient, &view);
    let is_halted = willingness == Willingness::Halted;
    let gives = willingness.gives() || is_halted && takes_halted;
    let Some((standing, mut replaced)) =
        gives.then(|| member.donations.begin(recipient, &view)).flatten()
    else {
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
    // Its recipient would lack that job too, even one that has voted for it.
    let examine = move || Ok((!checkpoint_sheds(&checkpoint)).then_some(checkpoint));
    let Some(checkpoint) = in_background(examine).await? else {
        return send(&mut stream, &None::<Offer>).await;
    };
    let base = peer.base_at(index).await.map_err(failed("describe the log"))?;
    let offer =
        Offer { base, checkpoint: checkpoint.into(), postgres_major: member.postgres.major() };
    within(SILENCE_MAX * 2, send(&mut stream, &Some(offer))).await?;
    let Want::Listing = within(SILENCE_MAX, receive(&mut stream)).await? else { return Ok(()) };
    tracing::info!("sending the database to member {recipient}");

    let is_for_replica = view.replicas.contains(&recipient);
    let mut upload = Upload { root: member.dir.path(PG), stream, is_for_replica };
    let (pays, paying) = watch::channel(false);
    let failure = tokio::select! {
        _ = replicator.failed() => return Ok(()),
        _ = replaced.changed() => return Ok(()),
        never = aside::keep(member, &replicator, paying) => match never {},
        ended = upload.run(member, &standing, &pays) => match ended {
            Ok(()) => return Ok(()),
            Err(failure) => failure,
        },
    };
    tracing::warn!("stopped sending the database to member {recipient}: {failure}");
    drop(standing);
    explain(&mut upload.stream, &failure).await
}

/// Tells the recipient of a failure, and waits until it has left. Closing a stream with requests
/// unread would reset it, and lose these last words.
pub(super) async fn explain(stream: &mut Stream, failure: &Error) -> Result<()> {
    within(SILENCE_MAX, async {
        send(stream, &Part::Failure(failure.to_string())).await?;
        tokio::io::copy(stream, &mut tokio::io::sink()).await.map(drop).doing("read from it")
    })
    .await
}

/// The stream of the offer, which carries the listing and the WAL.
struct Upload {
    root: PathBuf,
    stream: Stream,
    /// That must not cost the donor any room.
    is_for_replica: bool,
}

impl Upload {
    /// Sets `pays` once stepping aside would.
    async fn run(
        &mut self,
        member: &Member,
        standing: &Standing<'_>,
        pays: &watch::Sender<bool>,
    ) -> Result<()> {
        let start = Backup::start(member, self.root.clone());
        let (mut backup, listing) = self.with_heartbeats(start).await?;
        let paths = listing.files.iter().map(|file| file.path.clone()).collect();
        let total = listing.files.iter().map(|file| file.len).sum();
        let (root, checksums) = (self.root.clone(), backup.checksums);
        let sources = Arc::new(Sources { root, paths, checksums, done_bytes: 0.into() });
        standing.share(sources.clone());
        self.send(Part::Listing(standing.id, listing)).await?;

        let (mut wal_bytes, mut done_at_first) = (0, None);
        while let Want::Wal = within(SILENCE_MAX, receive(&mut self.stream)).await? {
            let segments = self.with_heartbeats(backup.full_segments()).await?;
            let bytes = segments.iter().map(|(_, len)| len).sum::<u64>();
            // What came during the backup's checkpoint has no pieces to be compared with.
            wal_bytes += done_at_first.map_or(0, |_| bytes);
            let done = sources.done_bytes.load(Relaxed);
            let copied_bytes = done - *done_at_first.get_or_insert(done);
            // A replica costs the group no member.
            if !self.is_for_replica && aside::pays(wal_bytes, copied_bytes, Extent { done, total })
            {
                pays.send_replace(true);
            }
            self.send_wal(segments, &backup).await?;
            self.send(Part::WalSent).await?;
        }
        let (label, segments) = self.with_heartbeats(backup.stop()).await?;
        self.send_wal(segments, &backup).await?;
        self.send(Part::End(label)).await
    }

    async fn send_wal(&mut self, segments: Vec<(String, u64)>, backup: &Backup) -> Result<()> {
        for (name, size) in segments {
            let source = self.open(&Path::new("pg_wal").join(&name), backup).await?;
            for offset in (0..size).step_by(PIECE_BYTES_MAX) {
                if backup.is_given_up() || self.is_for_replica && backup.keeps_extra_wal().await? {
                    return Err(Error::Failed(OUTGROWN.into()));
                }
                let len = PIECE_BYTES_MAX.min((size - offset) as usize);
                let source = source.clone();
                let read = move || Ok(pages::patch(&source.read(offset, len)?, &[]).into());
                let patch = in_background(read).await?;
                self.send(Part::Wal { name: name.clone(), offset, len, patch }).await?;
            }
            // This fails if the slot has gone, and the file may then have been used again as it was read.
            backup.release(&name, size).await?;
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
