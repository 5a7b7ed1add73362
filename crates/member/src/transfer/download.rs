//! The recipient's side of the copying: it shares the files out among its streams, paces those, and
//! fetches the WAL.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::try_join_all;
use interlock_peer::transfer::Extent;
use interlock_peer::{Peer, Stream};
use interlock_writeset::MemberId;
use parking_lot::Mutex;
use tokio::sync::{RwLock, watch};
use tokio::time::{Instant, sleep_until, timeout};

use super::incoming::Incoming;
use super::pages::{self, PAGE_BYTES};
use super::{ListedFile, Listing, PIECE_BYTES_MAX, Part, Want, pieces};
use crate::error::{Error, Result};
use crate::group::peer_rpc::{self, Request, SLOW_LINK_WAIT_MAX, receive_patiently, send, within};
use crate::storage::files::{in_background, on_own_thread};

/// A donor from which no byte comes for this long is given up.
const SILENCE_MAX: Duration = Duration::from_secs(10);

/// A transfer has one stream for each this many bytes a second that it may send, up to the most.
const STREAM_RATE: u64 = 50 << 20;
const STREAMS_MAX: u64 = 4;

/// How often to ask for full segments of WAL.
const WAL_POLL: Duration = Duration::from_millis(100);

/// While the donor has more WAL than this to send, the pieces wait, since it must keep all of that.
const WAL_BACKLOG_BYTES_MAX: usize = 64 << 20;

/// A page that is only compared costs the donor a read, so it counts towards the rate too, but
/// this many times less than one that is sent.
const COMPARISON_DISCOUNT: usize = 4;

/// After a pause, the rate is made up for this long at most.
const BURST_MAX: Duration = Duration::from_millis(50);

const SAVE_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub struct Figures {
    pub extent: Extent,
    /// What came over the network.
    pub file_bytes: u64,
    pub wal_bytes: u64,
}

/// What the streams of one attempt share.
pub struct Download {
    pub incoming: Arc<Incoming>,
    pub listing: Listing,
    pub piece_bytes: usize,
    /// Bytes a second, for all streams together.
    rate: u64,
    /// The numbers of the files that no stream has taken.
    wanted: Mutex<std::vec::IntoIter<usize>>,
    figures: Arc<Mutex<Figures>>,
    paced_until: Mutex<Instant>,
    /// The WAL that has been stored.
    wal_bytes: AtomicU64,
    /// Held for writing while the WAL goes first.
    right_of_way: RwLock<()>,
}

impl Download {
    pub fn take_file(&self) -> Option<usize> {
        self.wanted.lock().next()
    }

    /// Counts a piece of `len` bytes for which `sent` were sent, and waits until the next may come.
    pub async fn pace(&self, len: usize, sent: usize) {
        {
            let mut figures = self.figures.lock();
            figures.file_bytes += sent as u64;
            figures.extent.done += len as u64;
        }
        drop(self.right_of_way.read().await);
        let cost = sent + len.saturating_sub(sent) / COMPARISON_DISCOUNT;
        let until = {
            let mut until = self.paced_until.lock();
            *until = (*until).max(Instant::now() - BURST_MAX)
                + Duration::from_secs_f64(cost as f64 / self.rate as f64);
            *until
        };
        if until > Instant::now() {
            sleep_until(until).await;
        }
    }

    /// Stores the WAL that comes, and returns what follows it. It is not paced.
    async fn store_wal(&self, stream: &mut Stream) -> Result<Part> {
        let (mut bytes, mut right_of_way) = (0, None);
        loop {
            let part = next_part(stream).await?;
            let Part::Wal { name, offset, len: len @ ..=PIECE_BYTES_MAX, patch } = part else {
                return Ok(part);
            };
            bytes += len;
            if bytes > WAL_BACKLOG_BYTES_MAX && right_of_way.is_none() {
                right_of_way = Some(self.right_of_way.write().await);
            }
            self.figures.lock().wal_bytes += patch.len() as u64;
            let (incoming, path) = (self.incoming.clone(), Path::new("pg_wal").join(name));
            let stored = self.wal_bytes.fetch_add(len as u64, Relaxed);
            in_background(move || {
                if offset == 0 {
                    incoming.require_room_beside(stored)?;
                }
                let listed = ListedFile { path, len: u64::MAX, version: None };
                let new = pages::apply(&[], &patch, len).ok_or_else(unexpected)?;
                incoming.write(
                    (&incoming.file(&listed.path, listed.len)?, &listed),
                    offset,
                    (&[], &new),
                )
            })
            .await?;
        }
    }

    /// Fetches WAL and saves the progress until `copying` is closed. Then ends the backup, and returns its label.
    async fn follow_wal(
        &self,
        mut stream: Stream,
        mut copying: watch::Receiver<()>,
    ) -> Result<String> {
        let mut saved_at = Instant::now();
        while timeout(WAL_POLL, copying.changed()).await.is_err() {
            let bytes_done = self.figures.lock().extent.done;
            send(&mut stream, &Want::Wal).await?;
            let Part::WalSent = self.store_wal(&mut stream).await? else {
                return Err(unexpected());
            };
            if saved_at.elapsed() >= SAVE_EVERY {
                let incoming = self.incoming.clone();
                in_background(move || incoming.save_progress(bytes_done)).await?;
                saved_at = Instant::now();
            }
        }
        send(&mut stream, &Want::End).await?;
        let Part::End(label) = self.store_wal(&mut stream).await? else { return Err(unexpected()) };
        Ok(label)
    }
}

/// Makes `incoming` a base backup of the donor that made its offer on `stream`, at `rate` bytes a
/// second, and returns its label.
pub async fn download(
    (peer, donor): (&Peer, MemberId),
    mut stream: Stream,
    incoming: &Arc<Incoming>,
    rate: u64,
    figures: &Arc<Mutex<Figures>>,
) -> Result<String> {
    send(&mut stream, &Want::Listing).await?;
    let Part::Listing(offer, listing) = next_part(&mut stream).await? else {
        return Err(unexpected());
    };
    let (listing, wanted) = {
        let incoming = incoming.clone();
        in_background(move || incoming.lay_out(&listing).map(|wanted| (listing, wanted))).await?
    };
    let total = listing.files.iter().map(|file| file.len).sum();
    let left: u64 = wanted.iter().map(|&number| listing.files[number].len).sum();
    figures.lock().extent = Extent { done: total - left, total };

    let download = Arc::new(Download {
        incoming: incoming.clone(),
        listing,
        piece_bytes: (rate as usize / 4).next_multiple_of(PAGE_BYTES).min(PIECE_BYTES_MAX),
        rate,
        wanted: Mutex::new(wanted.into_iter()),
        figures: figures.clone(),
        paced_until: Mutex::new(Instant::now()),
        wal_bytes: 0.into(),
        right_of_way: RwLock::default(),
    });
    let streams = rate.div_ceil(STREAM_RATE).min(STREAMS_MAX);
    let (copying, copied) = watch::channel(());
    let copy = async {
        try_join_all((0..streams).map(async |_| {
            let begin = peer_rpc::begin_patiently(peer, donor, Request::Pieces { offer });
            let stream = within(SLOW_LINK_WAIT_MAX, begin).await?;
            on_own_thread(pieces::fetch(download.clone(), stream)).await
        }))
        .await?;
        drop(copying);
        Ok(())
    };
    Ok(tokio::try_join!(copy, download.follow_wal(stream, copied))?.1)
}

pub async fn next_part(reader: &mut Stream) -> Result<Part> {
    loop {
        match receive_patiently(reader, SILENCE_MAX).await? {
            Part::Heartbeat => {}
            Part::Failure(reason) => return Err(Error::Failed(reason)),
            part => return Ok(part),
        }
    }
}

pub fn unexpected() -> Error {
    Error::Failed("it sent something that was not asked for".into())
}
