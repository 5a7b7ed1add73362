//! Frames on a lane: a length, a kind, a channel, and the content.

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use interlock_consensus::{COMMAND_BYTES_MAX, Lane, PeerMessage};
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
        Lane::Control | Lane::Direct => 1 << 20,
        Lane::Bulk => COMMAND_BYTES_MAX + (4 << 20),
    }
}

/// A frame that waits to be sent.
pub struct OutgoingFrame {
    kind: u8,
    channel: u8,
    parts: Vec<Bytes>,
}

impl OutgoingFrame {
    /// A frame that only shows that this process runs.
    pub fn ping() -> Self {
        Self { kind: PING, channel: 0, parts: Vec::new() }
    }

    /// A frame with a message of the consensus core.
    pub fn message(message: PeerMessage) -> Self {
        Self { kind: MESSAGE, channel: 0, parts: message.encode() }
    }

    /// A frame with a note for whoever listens on `channel`.
    pub fn note(channel: u8, note: Bytes) -> Self {
        Self { kind: NOTE, channel, parts: vec![note] }
    }

    /// The frame's size on the wire.
    pub fn size_bytes(&self) -> usize {
        PREFIX_BYTES + self.parts.iter().map(Bytes::len).sum::<usize>()
    }
}

/// Writes and flushes `frames`. `buffer` is only there to be reused.
pub async fn write(
    stream: &mut (impl AsyncWrite + Unpin),
    frames: Vec<OutgoingFrame>,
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

/// A frame that has been received and decoded.
#[derive(Debug)]
pub enum IncomingFrame {
    Ping,
    Message(PeerMessage),
    Note(u8, Bytes),
}

/// Reads one frame. Each frame gets memory of its own, so that an entry that is kept holds on to
/// nothing else.
pub async fn read(stream: &mut (impl AsyncRead + Unpin), lane: Lane) -> io::Result<IncomingFrame> {
    let malformed = || io::Error::new(io::ErrorKind::InvalidData, "malformed frame");
    let mut prefix = [0; PREFIX_BYTES];
    stream.read_exact(&mut prefix).await?;
    let length = (&prefix[..]).get_u32_le() as usize;
    let kind = prefix[4];
    let channel = prefix[5];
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
        PING => Ok(IncomingFrame::Ping),
        MESSAGE => {
            PeerMessage::decode(&content.freeze()).map(IncomingFrame::Message).ok_or_else(malformed)
        }
        NOTE => Ok(IncomingFrame::Note(channel, content.freeze())),
        _ => Err(malformed()),
    }
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[tokio::test]
    async fn the_format_is_as_recorded() {
        let mut bytes = Vec::new();
        let frames = vec![OutgoingFrame::ping(), OutgoingFrame::note(7, "note".into())];
        write(&mut bytes, frames, &mut Vec::new()).await.unwrap();
        interlock_golden::values(
            "peer-frames",
            [("a ping and a note", bytes), ("the kind of a message", vec![MESSAGE])],
        );
    }
}
