//! Splitting a stream into messages, and a message into fields.

/// A message's type byte and its length.
pub const HEADER_BYTES: usize = 5;

/// The peer broke the protocol, so the connection cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("invalid message length")]
    Length,
    #[error("message of {length} bytes is longer than the limit of {limit}")]
    TooLong { length: usize, limit: usize },
    #[error("invalid message format")]
    Format,
    #[error("unexpected message type 0x{0:02x}")]
    Type(u8),
}

/// One whole message, header included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame<'a>(&'a [u8]);

impl<'a> Frame<'a> {
    /// The first message in `stream`, or `None` if more bytes are needed. A body longer than
    /// `limit` is refused as soon as its header is there.
    pub fn first(stream: &'a [u8], limit: usize) -> Result<Option<Self>, Violation> {
        let Some(&[_, a, b, c, d]) = stream.first_chunk() else { return Ok(None) };
        let length = (u32::from_be_bytes([a, b, c, d]) as usize).checked_sub(4);
        let length = length.ok_or(Violation::Length)?;
        if length > limit {
            return Err(Violation::TooLong { length, limit });
        }
        Ok(stream.get(..HEADER_BYTES + length).map(Self))
    }

    pub fn tag(self) -> u8 {
        self.0[0]
    }

    pub fn body(self) -> &'a [u8] {
        &self.0[HEADER_BYTES..]
    }

    pub fn bytes(self) -> &'a [u8] {
        self.0
    }

    pub fn fields(self) -> Fields<'a> {
        Fields(self.body())
    }
}

/// What is left to read of a message's body.
#[derive(Clone, Copy, Debug)]
pub struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    /// A NUL-terminated string, without the NUL. It is in the client's encoding, so not a `str`.
    pub fn string(&mut self) -> Result<&'a [u8], Violation> {
        let end = memchr::memchr(0, self.0).ok_or(Violation::Format)?;
        Ok(&self.take(end + 1)?[..end])
    }

    pub fn take(&mut self, count: usize) -> Result<&'a [u8], Violation> {
        self.0.split_off(..count).ok_or(Violation::Format)
    }

    pub fn byte(&mut self) -> Result<u8, Violation> {
        self.array().map(u8::from_be_bytes)
    }

    pub fn u16(&mut self) -> Result<u16, Violation> {
        self.array().map(u16::from_be_bytes)
    }

    pub fn u32(&mut self) -> Result<u32, Violation> {
        self.array().map(u32::from_be_bytes)
    }

    pub fn u64(&mut self) -> Result<u64, Violation> {
        self.array().map(u64::from_be_bytes)
    }

    /// Checks that nothing is left over.
    pub fn end(self) -> Result<(), Violation> {
        if self.0.is_empty() { Ok(()) } else { Err(Violation::Format) }
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N], Violation> {
        let (first, rest) = self.0.split_first_chunk().ok_or(Violation::Format)?;
        self.0 = rest;
        Ok(*first)
    }
}

/// Appends a message whose body is `parts`, one after another.
pub fn put_message(out: &mut Vec<u8>, tag: u8, parts: &[&[u8]]) {
    let length = 4 + parts.iter().map(|part| part.len()).sum::<usize>();
    out.reserve(1 + length);
    out.push(tag);
    out.extend(u32::try_from(length).expect("messages are far below 4 GB").to_be_bytes());
    for part in parts {
        out.extend_from_slice(part);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_bad_length_is_refused_before_the_body_arrives() {
        assert_eq!(Frame::first(b"Q\0\0\0\x03", 100), Err(Violation::Length));
        let too_long = Violation::TooLong { length: 0xffff_fffb, limit: 100 };
        assert_eq!(Frame::first(b"Q\xff\xff\xff\xff", 100), Err(too_long));
    }

    proptest! {
        #[test]
        fn a_message_appears_only_with_its_last_byte(tag: u8, body: Vec<u8>) {
            let mut stream = Vec::new();
            put_message(&mut stream, tag, &[&body]);
            for cut in 0..stream.len() {
                prop_assert_eq!(Frame::first(&stream[..cut], usize::MAX), Ok(None));
            }
            stream.push(b'S');
            let frame = Frame::first(&stream, usize::MAX).unwrap().unwrap();
            prop_assert_eq!((frame.tag(), frame.body()), (tag, &body[..]));
        }
    }
}
