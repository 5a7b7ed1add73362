//! The first packet of a connection, which has a length but no type byte.

use crate::{Fields, Violation, backend, put_message};

/// PostgreSQL's own bound.
const PACKET_BYTES_MAX: usize = 10_000;

const VERSION_3_0: u32 = 3 << 16;
/// Version 3.2, of PostgreSQL 18, only allows longer cancel keys than 3.0. Ours fit both.
const MINOR_MAX: u16 = 2;
const CANCEL_CODE: u32 = 1234 << 16 | 5678;
const TLS_CODE: u32 = 1234 << 16 | 5679;
const GSS_CODE: u32 = 1234 << 16 | 5680;

/// Names that start so are protocol extensions, not settings.
const EXTENSION_PREFIX: &[u8] = b"_pq_.";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CancelKey {
    pub pid: u32,
    pub secret: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Opening {
    Tls,
    Gss,
    Cancel(CancelKey),
    Startup(Startup),
    Unsupported { major: u16, minor: u16 },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Startup {
    minor: u16,
    /// Names and values in turn, each ended by a NUL.
    pairs: Vec<u8>,
}

impl Opening {
    /// How many bytes follow the packet's first four.
    pub fn body_length(prefix: [u8; 4]) -> Result<usize, Violation> {
        match u32::from_be_bytes(prefix) as usize {
            length @ 8..=PACKET_BYTES_MAX => Ok(length - 4),
            _ => Err(Violation::Length),
        }
    }

    pub fn decode(body: &[u8]) -> Result<Self, Violation> {
        let mut fields = Fields(body);
        let opening = match fields.u32()? {
            TLS_CODE => Self::Tls,
            GSS_CODE => Self::Gss,
            CANCEL_CODE => Self::Cancel(CancelKey { pid: fields.u32()?, secret: fields.u32()? }),
            version if version >> 16 == 3 => {
                let pairs = fields.0;
                while !fields.string()?.is_empty() {
                    fields.string()?;
                }
                let pairs = pairs[..pairs.len() - 1].to_vec();
                Self::Startup(Startup { minor: version as u16, pairs })
            }
            version => {
                return Ok(Self::Unsupported {
                    major: (version >> 16) as u16,
                    minor: version as u16,
                });
            }
        };
        fields.end().map(|()| opening)
    }
}

impl Startup {
    /// A packet that asks for version 3.0.
    pub fn new(pairs: &[(&str, &str)]) -> Self {
        let strings = pairs.iter().flat_map(|&(name, value)| [name, value]);
        Self { minor: 0, pairs: strings.flat_map(|string| string.bytes().chain([0])).collect() }
    }

    /// A packet for version 3.0 with the same settings, but for this one.
    #[must_use]
    pub fn without(&self, name: &[u8]) -> Self {
        let kept = self.pairs().filter(|it| it.0 != name && !it.0.starts_with(EXTENSION_PREFIX));
        let pairs = kept.flat_map(|it| [it.0, b"\0", it.1, b"\0"].concat());
        Self { minor: 0, pairs: pairs.collect() }
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        out.extend((self.pairs.len() as u32 + 9).to_be_bytes());
        out.extend((VERSION_3_0 | u32::from(self.minor)).to_be_bytes());
        out.extend(&self.pairs);
        out.push(0);
    }

    /// Names and values in turn, each ended by a NUL.
    pub fn encoded_pairs(&self) -> &[u8] {
        &self.pairs
    }

    pub fn pairs(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut fields = Fields(&self.pairs);
        std::iter::from_fn(move || Some((fields.string().ok()?, fields.string().ok()?)))
    }

    /// As in PostgreSQL, the last of several values wins.
    pub fn get(&self, name: &str) -> Option<&[u8]> {
        self.pairs().filter(|pair| pair.0 == name.as_bytes()).last().map(|pair| pair.1)
    }

    /// Tells a client that asked for a later version than 3.2, or for extensions, what it gets.
    pub fn negotiate(&self, out: &mut Vec<u8>) {
        let names = self.pairs().map(|pair| pair.0);
        let unknown: Vec<_> = names.filter(|name| name.starts_with(EXTENSION_PREFIX)).collect();
        if self.minor > MINOR_MAX || !unknown.is_empty() {
            let version = (VERSION_3_0 | u32::from(self.minor.min(MINOR_MAX))).to_be_bytes();
            let count = (unknown.len() as u32).to_be_bytes();
            let mut parts = vec![&version[..], &count[..]];
            parts.extend(unknown.into_iter().flat_map(|name| [name, b"\0"]));
            put_message(out, backend::NEGOTIATE_PROTOCOL_VERSION, &parts);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_startup_packet_survives_the_trip() {
        let (startup, mut packet) = (Startup::new(&[("user", "a"), ("user", "b")]), Vec::new());
        startup.put(&mut packet);
        assert_eq!(Opening::body_length(*packet.first_chunk().unwrap()), Ok(packet.len() - 4));
        assert_eq!(startup.get("user"), Some(&b"b"[..]));
        assert_eq!(Opening::decode(&packet[4..]), Ok(Opening::Startup(startup)));
    }

    #[test]
    fn a_client_is_told_of_a_version_only_if_it_asked_for_a_later_one() {
        let told = |minor| {
            let mut out = Vec::new();
            Startup { minor, ..Startup::new(&[]) }.negotiate(&mut out);
            out
        };
        assert_eq!([told(0), told(2)], [[], []]);
        assert_eq!(told(3), b"v\0\0\0\x0c\0\x03\0\x02\0\0\0\0");
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn noise_never_panics(rest in prop::collection::vec(0u8..3, 0..12), minor: u8) {
            if let Ok(Opening::Startup(startup)) = Opening::decode(&[&[0, 3, 0, minor], &rest[..]].concat()) {
                startup.negotiate(&mut Vec::new());
                let length: usize = startup.pairs().map(|(name, value)| name.len() + value.len() + 2).sum();
                prop_assert_eq!(length, startup.encoded_pairs().len());
            }
        }
    }
}
