//! The messages a client sends once it has logged in.

use crate::{Frame, Violation, put_message};

/// PostgreSQL's own bound on messages that carry only names.
const SMALL_MESSAGE_BYTES_MAX: usize = 10_000 - 4;

/// What Describe and Close refer to. An empty name is the unnamed one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target<'a> {
    Statement(&'a [u8]),
    Portal(&'a [u8]),
}

/// A client's message, read as far as a gateway has to. Parameter values stay as they came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request<'a> {
    Query {
        text: &'a [u8],
    },
    /// `types` is a count and that many OIDs, which is also the body of a ParameterDescription.
    Parse {
        name: &'a [u8],
        text: &'a [u8],
        types: &'a [u8],
    },
    Bind {
        portal: &'a [u8],
        statement: &'a [u8],
        values: &'a [u8],
    },
    Describe(Target<'a>),
    Execute {
        portal: &'a [u8],
        rows_max: u32,
    },
    Close(Target<'a>),
    FunctionCall {
        function: u32,
        arguments: &'a [u8],
    },
    Flush,
    Sync,
    CopyData(&'a [u8]),
    CopyDone,
    CopyFail {
        reason: &'a [u8],
    },
    Terminate,
}

/// For [`Request::Parse`]: let the server infer every parameter's type.
pub const NO_TYPES: &[u8] = &[0; 2];
/// For [`Request::Bind`]: no parameters, and results as text.
pub const NO_VALUES: &[u8] = &[0; 6];

impl<'a> Request<'a> {
    /// The first request in `stream` and its length, or `None` if more bytes are needed.
    pub fn first(stream: &'a [u8], limit: usize) -> Result<Option<(Self, usize)>, Violation> {
        let limit = match stream.first() {
            None => return Ok(None),
            Some(b'Q' | b'P' | b'B' | b'F' | b'd') => limit,
            Some(b'D' | b'E' | b'C' | b'H' | b'S' | b'c' | b'f' | b'X') => SMALL_MESSAGE_BYTES_MAX,
            Some(&other) => return Err(Violation::Type(other)),
        };
        let Some(frame) = Frame::first(stream, limit)? else { return Ok(None) };
        Ok(Some((Self::decode(frame)?, frame.bytes().len())))
    }

    fn decode(frame: Frame<'a>) -> Result<Self, Violation> {
        let mut fields = frame.fields();
        let request = match frame.tag() {
            b'Q' => Self::Query { text: fields.string()? },
            b'P' => {
                let (name, text, types) = (fields.string()?, fields.string()?, fields.0);
                let count = fields.u16()?;
                fields.take(4 * usize::from(count))?;
                Self::Parse { name, text, types }
            }
            b'B' => {
                let (portal, statement) = (fields.string()?, fields.string()?);
                return Ok(Self::Bind { portal, statement, values: fields.0 });
            }
            tag @ (b'D' | b'C') => {
                let target = match (fields.byte()?, fields.string()?) {
                    (b'S', name) => Target::Statement(name),
                    (b'P', name) => Target::Portal(name),
                    _ => return Err(Violation::Format),
                };
                if tag == b'D' { Self::Describe(target) } else { Self::Close(target) }
            }
            b'E' => Self::Execute { portal: fields.string()?, rows_max: fields.u32()? },
            b'F' => return Ok(Self::FunctionCall { function: fields.u32()?, arguments: fields.0 }),
            b'H' => Self::Flush,
            b'S' => Self::Sync,
            b'd' => return Ok(Self::CopyData(fields.0)),
            b'c' => Self::CopyDone,
            b'f' => Self::CopyFail { reason: fields.string()? },
            b'X' => Self::Terminate,
            other => return Err(Violation::Type(other)),
        };
        fields.end().map(|()| request)
    }

    pub fn put(self, out: &mut Vec<u8>) {
        match self {
            Self::Query { text } => put_message(out, b'Q', &[text, b"\0"]),
            Self::Parse { name, text, types } => {
                put_message(out, b'P', &[name, b"\0", text, b"\0", types]);
            }
            Self::Bind { portal, statement, values } => {
                put_message(out, b'B', &[portal, b"\0", statement, b"\0", values]);
            }
            Self::Describe(target) => target.put(out, b'D'),
            Self::Execute { portal, rows_max } => {
                put_message(out, b'E', &[portal, b"\0", &rows_max.to_be_bytes()]);
            }
            Self::Close(target) => target.put(out, b'C'),
            Self::FunctionCall { function, arguments } => {
                put_message(out, b'F', &[&function.to_be_bytes(), arguments]);
            }
            Self::Flush => put_message(out, b'H', &[]),
            Self::Sync => put_message(out, b'S', &[]),
            Self::CopyData(data) => put_message(out, b'd', &[data]),
            Self::CopyDone => put_message(out, b'c', &[]),
            Self::CopyFail { reason } => put_message(out, b'f', &[reason, b"\0"]),
            Self::Terminate => put_message(out, b'X', &[]),
        }
    }
}

impl Target<'_> {
    fn put(self, out: &mut Vec<u8>, tag: u8) {
        match self {
            Self::Statement(name) => put_message(out, tag, &[b"S", name, b"\0"]),
            Self::Portal(name) => put_message(out, tag, &[b"P", name, b"\0"]),
        }
    }
}

/// Appends a call to a function that takes one argument, passed in binary.
pub fn put_function_call(out: &mut Vec<u8>, function: u32, argument: &[u8]) {
    const ONE_BINARY_ARGUMENT: &[u8] = &[0, 1, 0, 1, 0, 1];
    const BINARY_RESULT: &[u8] = &[0, 1];
    let (function, length) = (function.to_be_bytes(), (argument.len() as u32).to_be_bytes());
    put_message(out, b'F', &[&function, ONE_BINARY_ARGUMENT, &length, argument, BINARY_RESULT]);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        /// So forwarding a decoded request never shows PostgreSQL something the gateway did not see.
        #[test]
        fn whatever_decodes_encodes_to_the_same_bytes(
            tag in prop::sample::select(b"QPBDECFHSdcfXp".as_slice()),
            body in prop::collection::vec(prop::sample::select(b"\0\0\0\x01SPa".as_slice()), 0..12),
        ) {
            let (mut stream, mut again) = (Vec::new(), Vec::new());
            put_message(&mut stream, tag, &[&body]);
            if let Ok(request) = Request::first(&stream, 100) {
                let (request, length) = request.unwrap();
                request.put(&mut again);
                prop_assert_eq!((length, again), (stream.len(), stream));
            }
        }
    }
}
