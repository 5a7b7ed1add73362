//! The recipient's side of the copying: it asks for piece after piece, and stores the answers.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use interlock_peer::Stream;
use interlock_peer::transfer::Extent;
use parking_lot::Mutex;
use tokio::io::{ReadHalf, WriteHalf};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::incoming::Incoming;
use super::pages::{self, PAGE_BYTES};
use super::{ListedFile, Listing, PIECE_BYTES_MAX, Part, Want};
use crate::error::{Error, Result};
use crate::files::{self, in_background};
use crate::peer_rpc::{receive_patiently, send};

/// A donor from which no byte comes for this long is given up.
const SILENCE_MAX: Duration = Duration::from_secs(10);

/// Pieces that have been asked for and not answered. They fill a link of 40 ms at the default rate.
const WINDOW_PIECES: usize = 32;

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

/// A piece of a file, and what this member holds there.
struct Piece {
    file: Arc<(File, ListedFile)>,
    offset: u64,
    len: usize,
    old: Vec<u8>,
}

/// Makes `incoming` a base backup of the donor, at `rate` bytes a second, and returns its label.
pub async fn download(
    stream: Stream,
    incoming: &Arc<Incoming>,
    rate: u64,
    figures: &Mutex<Figures>,
) -> Result<String> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    send(&mut writer, &Want::Listing).await?;
    let Part::Listing(listing) = next_part(&mut reader).await? else { return Err(unexpected()) };
    let (listing, wanted) = {
        let incoming = incoming.clone();
        in_background(move || incoming.lay_out(&listing).map(|wanted| (listing, wanted))).await?
    };
    let total = listing.files.iter().map(|file| file.len).sum();
    let left: u64 = wanted.iter().map(|&number| listing.files[number].len).sum();
    figures.lock().extent = Extent { done: total - left, total };

    let (asked, awaited) = mpsc::channel(WINDOW_PIECES);
    let piece_bytes = (rate as usize / 4).next_multiple_of(PAGE_BYTES).min(PIECE_BYTES_MAX);
    let asking = ask(writer, incoming, (&listing, wanted), piece_bytes, asked);
    Ok(tokio::try_join!(asking, store(reader, incoming, rate, figures, awaited))?.1)
}

async fn ask(
    mut writer: WriteHalf<Stream>,
    incoming: &Arc<Incoming>,
    (listing, wanted): (&Listing, Vec<usize>),
    piece_bytes: usize,
    asked: mpsc::Sender<Piece>,
) -> Result<()> {
    for number in wanted {
        let file = open(incoming, listing.files[number].clone()).await?;
        for offset in (0..file.1.len).step_by(piece_bytes) {
            let (file, len) = (file.clone(), piece_bytes.min((file.1.len - offset) as usize));
            let (digests, piece) = in_background(move || {
                // What cannot be read is fetched.
                let old = files::read_up_to(&file.0, offset, len).unwrap_or_default();
                Ok((pages::digests(&old), Piece { file, offset, len, old }))
            })
            .await?;
            asked.send(piece).await.map_err(|_| unexpected())?;
            send(&mut writer, &Want::Piece { file: number, offset, len, digests }).await?;
        }
    }
    drop(asked);
    send(&mut writer, &Want::End).await
}

async fn store(
    mut reader: ReadHalf<Stream>,
    incoming: &Arc<Incoming>,
    rate: u64,
    figures: &Mutex<Figures>,
    mut awaited: mpsc::Receiver<Piece>,
) -> Result<String> {
    let (mut paced_until, mut saved_at) = (Instant::now(), Instant::now());
    loop {
        match next_part(&mut reader).await? {
            Part::Patch(patch) => {
                let piece = awaited.try_recv().map_err(|_| unexpected())?;
                let (len, sent) = (piece.len, patch.len());
                write(incoming, piece, patch).await?;
                let done = {
                    let mut figures = figures.lock();
                    figures.file_bytes += sent as u64;
                    figures.extent.done += len as u64;
                    figures.extent.done
                };
                if saved_at.elapsed() >= SAVE_EVERY {
                    let incoming = incoming.clone();
                    in_background(move || incoming.save_progress(done)).await?;
                    saved_at = Instant::now();
                }
                let cost = sent + len.saturating_sub(sent) / COMPARISON_DISCOUNT;
                paced_until = paced_until.max(Instant::now() - BURST_MAX)
                    + Duration::from_secs_f64(cost as f64 / rate as f64);
                if paced_until > Instant::now() {
                    sleep_until(paced_until).await;
                }
            }
            // It is not paced, since the donor must keep what has not been sent.
            Part::Wal { name, offset, len, patch } if len <= PIECE_BYTES_MAX => {
                let path = Path::new("pg_wal").join(name);
                let file =
                    open(incoming, ListedFile { path, len: u64::MAX, version: None }).await?;
                figures.lock().wal_bytes += patch.len() as u64;
                write(incoming, Piece { file, offset, len, old: Vec::new() }, patch).await?;
            }
            Part::End(label) if awaited.is_closed() && awaited.is_empty() => return Ok(label),
            _ => return Err(unexpected()),
        }
    }
}

async fn open(incoming: &Arc<Incoming>, listed: ListedFile) -> Result<Arc<(File, ListedFile)>> {
    let incoming = incoming.clone();
    in_background(move || Ok(Arc::new((incoming.file(&listed.path, listed.len)?, listed)))).await
}

async fn write(incoming: &Arc<Incoming>, piece: Piece, patch: bytes::Bytes) -> Result<()> {
    let (incoming, Piece { file, offset, len, old }) = (incoming.clone(), piece);
    in_background(move || {
        let new = pages::apply(&old, &patch, len).ok_or_else(unexpected)?;
        incoming.write((&file.0, &file.1), offset, (&old, &new))
    })
    .await
}

async fn next_part(reader: &mut ReadHalf<Stream>) -> Result<Part> {
    loop {
        match receive_patiently(reader, SILENCE_MAX).await? {
            Part::Heartbeat => {}
            Part::Failure(reason) => return Err(Error::Failed(reason)),
            part => return Ok(part),
        }
    }
}

fn unexpected() -> Error {
    Error::Failed("it sent something that was not asked for".into())
}
