//! Both ends of a stream that carries pieces of files. A transfer has several, and each end of each
//! has a thread of its own, on which it reads, checks, encrypts and writes.

use std::collections::VecDeque;
use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use interlock_peer::Stream;
use interlock_writeset::MemberId;

use super::backup::{Checksums, Source};
use super::donor::explain;
use super::download::{Download, next_part, unexpected};
use super::{PIECE_BYTES_MAX, Part, PieceRequest, pages};
use crate::error::{Error, Result};
use crate::group::peer_rpc::{receive, send, while_a_member};
use crate::member::Member;
use crate::storage::files::{self, on_own_thread};

/// Pieces that have been asked for on one stream and not answered. They fill a link of 40 ms at 200 MB/s.
const WINDOW_PIECES: usize = 32;

/// The files of a backup that is under way.
pub struct Sources {
    pub root: PathBuf,
    pub paths: Vec<PathBuf>,
    pub checksums: Option<Checksums>,
    /// How much of them has been asked for.
    pub done_bytes: AtomicU64,
}

/// Answers requests for pieces, for as long as that offer to `recipient` stands.
pub async fn serve(
    member: &Member,
    recipient: MemberId,
    offer: u64,
    mut stream: Stream,
) -> Result<()> {
    let Some((sources, mut withdrawn)) = member.donations.sources(offer, recipient) else {
        return explain(&mut stream, &Error::Failed("its offer has ended".into())).await;
    };
    let work = async move {
        let answer = async {
            let Err(failure) = answer(&sources, &mut stream).await else { return Ok(()) };
            tracing::warn!("stopped sending the database to member {recipient}: {failure}");
            explain(&mut stream, &failure).await
        };
        tokio::select! {
            biased;
            _ = withdrawn.changed() => Ok(()),
            ended = answer => ended,
        }
    };
    on_own_thread(while_a_member(member.peer()?, recipient, work)).await
}

async fn answer(sources: &Sources, stream: &mut Stream) -> Result<()> {
    let mut open = None::<(usize, Source)>;
    while let Ok(PieceRequest { file, offset, len, digests }) = receive(stream).await {
        let path = sources.paths.get(file).filter(|_| len <= PIECE_BYTES_MAX);
        let path = path.ok_or_else(|| Error::Failed("there is no such piece".into()))?;
        let source = match open.take().filter(|(number, _)| *number == file) {
            Some((_, source)) => source,
            None => Source::open(&sources.root, path, sources.checksums)?,
        };
        let patch = pages::patch(&open.insert((file, source)).1.read(offset, len)?, &digests);
        sources.done_bytes.fetch_add(len as u64, Relaxed);
        // So that what was read after the recipient's removal is not sent.
        tokio::task::yield_now().await;
        send(stream, &Part::Patch(patch.into())).await?;
    }
    Ok(())
}

/// A piece of a file of the listing, and what this member holds there.
struct Piece {
    number: usize,
    file: Arc<File>,
    offset: u64,
    len: usize,
    old: Vec<u8>,
}

/// Copies file after file, until no stream has any left to take.
pub async fn fetch(download: Arc<Download>, mut stream: Stream) -> Result<()> {
    let mut awaited = VecDeque::new();
    while let Some(number) = download.take_file() {
        let listed = &download.listing.files[number];
        let file = Arc::new(download.incoming.file(&listed.path, listed.len)?);
        for offset in (0..listed.len).step_by(download.piece_bytes) {
            if awaited.len() == WINDOW_PIECES {
                store_next(&download, &mut stream, &mut awaited).await?;
            }
            let len = download.piece_bytes.min((listed.len - offset) as usize);
            // What cannot be read is fetched.
            let old = files::read_up_to(&file, offset, len).unwrap_or_default();
            let digests = pages::digests(&old);
            send(&mut stream, &PieceRequest { file: number, offset, len, digests }).await?;
            awaited.push_back(Piece { number, file: file.clone(), offset, len, old });
        }
    }
    while !awaited.is_empty() {
        store_next(&download, &mut stream, &mut awaited).await?;
    }
    Ok(())
}

async fn store_next(
    download: &Download,
    stream: &mut Stream,
    awaited: &mut VecDeque<Piece>,
) -> Result<()> {
    let Piece { number, file, offset, len, old } = awaited.pop_front().expect("one was asked for");
    let Part::Patch(patch) = next_part(stream).await? else { return Err(unexpected()) };
    let new = pages::apply(&old, &patch, len).ok_or_else(unexpected)?;
    download.incoming.write((&file, &download.listing.files[number]), offset, (&old, &new))?;
    download.incoming.count_growth(new.len().saturating_sub(old.len()));
    download.pace(len, patch.len()).await;
    Ok(())
}
