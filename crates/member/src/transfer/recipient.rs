//! The receiving side of a state transfer.

use std::cell::Cell;
use std::time::{Duration, Instant, SystemTime};

use interlock_peer::{Peer, Stream};
use interlock_writeset::MemberId;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::{HEARTBEAT, Offer, SILENCE_MAX, Willingness, base_backup};
use crate::config::Size;
use crate::data_dir::{CERTIFIER, INCOMING};
use crate::error::{Context, Error, Result, failed};
use crate::files::{self, in_background};
use crate::member::Member;
use crate::visit::{self, GREETING_WAIT_MAX, Request, receive, send, within};
use crate::{State, Transfer};

/// Between rounds of asking the other members.
const ASK_AGAIN: Duration = Duration::from_millis(200);

/// How long a working majority must have had no database to give before this member makes do
/// with its own. Members that start together need a moment to find one another.
const HOPELESS_AFTER: Duration = Duration::from_secs(3);

/// A donor's checkpoint waits for its PostgreSQL to flush, and may be large.
const OFFER_WAIT_MAX: Duration = Duration::from_secs(60);

/// At the default rate, this makes flushes of about 5 MB.
const FLUSH_INTERVAL: Duration = Duration::from_millis(25);

pub enum Fetched {
    Replaced,
    /// Nobody has anything better than what is here already.
    KeptOwn,
}

/// Waits for a donor, and replaces the database with that donor's.
pub async fn fetch(member: &Member, peer: &Peer, reason: &str) -> Result<Fetched> {
    member.enter(State::Transferring, reason);
    let Some((donor, mut stream)) = find_donor(member, peer).await else {
        return Ok(Fetched::KeptOwn);
    };
    let started = Instant::now();
    let from = |error| Error::Failed(format!("the transfer from member {donor} failed: {error}"));
    let offer: Offer = within(OFFER_WAIT_MAX, receive(&mut stream)).await.map_err(from)?;
    tracing::info!("receiving the database from member {donor}");

    let copied = tokio::select! {
        copied = copy(member, peer, donor, &offer) => copied,
        lost = answer_heartbeats(&mut stream) => Err(lost),
    };
    drop(stream);
    let bytes = copied.map_err(from)?;

    let dir = member.dir.clone();
    in_background(move || {
        files::sync_tree(&dir.path(INCOMING))?;
        interlock_replicator::install_checkpoint(&dir.path(CERTIFIER), &offer.checkpoint)
            .on("write a checkpoint in", &dir.path(CERTIFIER))?;
        dir.promote_incoming()
    })
    .await?;
    let (size, took) = (Size(bytes).rounded(), started.elapsed());
    tracing::info!("received {size} from member {donor} in {took:.1?}");
    Ok(Fetched::Replaced)
}

async fn copy(member: &Member, peer: &Peer, donor: MemberId, offer: &Offer) -> Result<u64> {
    // From here on a crash leaves no database, so the next start comes back here.
    peer.set_holds_state(false);
    let dir = member.dir.clone();
    in_background(move || dir.discard_database()).await?;
    // A log that reaches the checkpoint is kept. Either way, new entries pile up during the copy.
    peer.install(offer.base.clone()).await.map_err(failed("restart the log"))?;

    let started = Instant::now();
    let total = Cell::new(0);
    let progress = |bytes_done: u64, bytes_total: u64| {
        total.set(bytes_total);
        let left = bytes_total.saturating_sub(bytes_done) as f64 / bytes_done as f64;
        let seconds_left =
            (bytes_done > 0).then(|| (started.elapsed().as_secs_f64() * left).ceil() as u64);
        member.show_transfer(Transfer { donor, bytes_done, bytes_total, seconds_left });
    };
    progress(0, 0);
    let copying = Cell::new(true);
    let copy = async {
        let copied = base_backup::copy(member, peer, (donor, offer.id), progress).await;
        copying.set(false);
        copied
    };
    // The last flush is waited for, because the system reports a failed write only once.
    tokio::try_join!(copy, keep_flushing(member, &copying))?;
    Ok(total.get())
}

/// Left to the end, gigabytes would be flushed at once, and the log on that disk would wait.
async fn keep_flushing(member: &Member, copying: &Cell<bool>) -> Result<()> {
    let mut last = SystemTime::now();
    while copying.get() {
        sleep(FLUSH_INTERVAL).await;
        // Files are stamped by a coarser clock.
        let since = std::mem::replace(&mut last, SystemTime::now()) - FLUSH_INTERVAL;
        let incoming = member.dir.path(INCOMING);
        in_background(move || files::sync_changed(&incoming, since)).await?;
    }
    Ok(())
}

async fn answer_heartbeats(stream: &mut Stream) -> Error {
    loop {
        let beat = async {
            receive::<()>(stream).await?;
            sleep(HEARTBEAT).await;
            send(stream, &()).await
        };
        if let Err(error) = within(SILENCE_MAX, beat).await {
            return error;
        }
    }
}

async fn find_donor(member: &Member, peer: &Peer) -> Option<(MemberId, Stream)> {
    let mut last_hope = Instant::now();
    loop {
        let status = peer.status().borrow().clone();
        let mut candidates = member.others();
        candidates.shuffle(&mut rand::rng());
        candidates.sort_by_key(|&id| Some(id) == status.leader);

        let mut answers = Vec::new();
        for candidate in candidates {
            // The leader's disk and network are everyone's latency, so it is the last resort.
            if Some(candidate) == status.leader && answers.contains(&Willingness::Busy) {
                break;
            }
            match ask(peer, candidate).await {
                Ok((Willingness::Willing, stream)) => return Some((candidate, stream)),
                Ok((answer, _)) => answers.push(answer),
                Err(error) => tracing::debug!("member {candidate} is no donor: {error}"),
            }
        }
        let can_make_do = member.dir.has_database() && status.has_quorum && !status.needs_state;
        if !can_make_do || answers.iter().any(|&answer| answer != Willingness::Unable) {
            last_hope = Instant::now();
        } else if last_hope.elapsed() > HOPELESS_AFTER {
            return None;
        }
        sleep(ASK_AGAIN).await;
    }
}

async fn ask(peer: &Peer, candidate: MemberId) -> Result<(Willingness, Stream)> {
    let mut stream = visit::begin(peer, candidate, Request::Offer).await?;
    Ok((within(GREETING_WAIT_MAX, receive(&mut stream)).await?, stream))
}
