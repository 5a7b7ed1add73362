//! Frames on a lane: a length, a kind, a channel, and the content.

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use interlock_consensus::{COMMAND_BYTES_MAX, Lane, Message};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const PREFIX_BYTES: usize = 6;
const PING: u8 = 0;
const MESSAGE: u8 = 1;
const NOTE: u8 = 2;

/// Small parts are gathered up to this size for one write. Larger ones go out in pieces of it,
/// between which the thread's other connections get their turn.
const CHUNK_BYTES: usize = 256 << 10;

fn content_bytes_max(lane: Lane) -> usize {
    match lane {
        Lane::Control => 1 << 20,
        Lane::Bulk => COMMAND_BYTES_MAX + (4 << 20),
    }
}

pub struct Outgoing {
    kind: u8,
    channel: u8,
    parts: Vec<Bytes>,
}

impl Outgoing {
    pub fn ping() -> Self {
        Self { kind: PING, channel: 0, parts: Vec::new() }
    }

    pub fn message(message: Message) -> Self {
        Self { kind: MESSAGE, channel: 0, parts: message.encode() }
    }

    pub fn note(channel: u8, note: Bytes) -> Self {
        Self { kind: NOTE, channel, parts: vec![note] }
    }

    pub fn size_bytes(&self) -> usize {
        PREFIX_BYTES + self.parts.iter().map(Bytes::len).sum::<usize>()
    }
}

/// Writes and flushes `frames`. `buffer` is only there to be reused.
pub async fn write(
    stream: &mut (impl AsyncWrite + Unpin),
    frames: Vec<Outgoing>,
    buffer: &mut Vec<u8>,
) -> io::Result<()> {
    buffer.clear();
    for frame in frames {
        buffer.put_u32_le((frame.size_bytes() - PREFIX_BYTES) as u32);
        buffer.put_slice(&[frame.kind, frame.channel]);
        for piece in frame.parts.iter().flat_map(|part| part.chunks(CHUNK_BYTES)) {
            if buffer.len() + piece.len() > CHUNK_BYTES {
                stream.write_all(buffer).await?;
                buffer.clear();
                tokio::task::yield_now().await;
            }
            buffer.put_slice(piece);
        }
    }
    stream.write_all(buffer).await?;
    stream.flush().await
}

#[derive(Debug)]
pub enum Incoming {
    Ping,
    Message(Message),
    Note(u8, Bytes),
}

/// Each frame gets memory of its own, so that an entry that is kept holds on to nothing else.
pub async fn read(stream: &mut (impl AsyncRead + Unpin), lane: Lane) -> io::Result<Incoming> {
    let malformed = || io::Error::new(io::ErrorKind::InvalidData, "malformed frame");
    let mut prefix = [0; PREFIX_BYTES];
    stream.read_exact(&mut prefix).await?;
    let (length, kind, channel) = ((&prefix[..]).get_u32_le() as usize, prefix[4], prefix[5]);
    if length > content_bytes_max(lane) {
        return Err(malformed());
    }
    let mut content = BytesMut::with_capacity(length);
    while content.len() < length {
        let before = content.len();
        let room = (length - before).min(CHUNK_BYTES);
        if stream.read_buf(&mut (&mut content).limit(room)).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if before / CHUNK_BYTES != content.len() / CHUNK_BYTES {
            tokio::task::yield_now().await;
        }
    }
    match kind {
        PING => Ok(Incoming::Ping),
        MESSAGE => Message::decode(&content.freeze()).map(Incoming::Message).ok_or_else(malformed),
        NOTE => Ok(Incoming::Note(channel, content.freeze())),
        _ => Err(malformed()),
    }
}
