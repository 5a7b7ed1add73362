//! What can be known of a transaction before it runs: its first statements, and their values.

use std::hash::{BuildHasher, Hash, Hasher};

use interlock_wire::{Fields, Violation};
use interlock_writeset::Key;
use ring::digest::{SHA256, digest};
use rustc_hash::{FxBuildHasher, FxHasher};

/// Fingerprints of one transaction. Later statements and values go unnoticed.
const CUES_MAX: usize = 32;

/// How much of a statement or a value is looked at.
const PREFIX_BYTES_MAX: usize = 1024;

/// A hash of a statement's shape, or of that with one of its values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fingerprint {
    /// The OID of the login role. A role gets turns only at rows that it has been seen to write,
    /// and cannot spoil what is known about another's statements by sending the same ones.
    role: u32,
    hash: u64,
}

impl Fingerprint {
    /// The key at which all with this fingerprint can take turns. It goes by the name of their role, which is the same
    /// on every member.
    pub fn key(self, role: &str) -> Key {
        let digest = digest(&SHA256, &[&self.hash.to_le_bytes(), role.as_bytes()].concat());
        Key::from_hash(u64::from_le_bytes(*digest.as_ref().first_chunk().expect("it has 32 bytes")))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fingerprints {
    all: Vec<Fingerprint>,
    /// A hash of the shapes of all its statements.
    shapes: u64,
    outline: Option<Fingerprint>,
}

impl Fingerprints {
    /// `values` are those of a Bind, if there is one. Literals count as values too, since many
    /// drivers write parameters into the text.
    pub fn add(&mut self, role: u32, text: &[u8], values: &[u8]) {
        let (shape, mut found) = split(prefix(text));
        self.shapes = FxBuildHasher.hash_one((self.shapes, shape));
        // PostgreSQL will complain about a malformed Bind.
        let _ = parameters(values, &mut found);
        let of_value = |(place, value): (usize, &[u8])| {
            let mut hasher = FxHasher::default();
            (shape, place, prefix(value)).hash(&mut hasher);
            hasher.finish()
        };
        for hash in std::iter::once(shape).chain(found.into_iter().enumerate().map(of_value)) {
            let fingerprint = Fingerprint { role, hash };
            if !self.is_full() && !self.all.contains(&fingerprint) {
                self.all.push(fingerprint);
            }
        }
    }

    /// Adds a fingerprint for its statements together, if nothing in their text says that they write. `framing` tells
    /// a whole transaction from one that only begins alike.
    pub fn add_outline(&mut self, framing: impl Hash) {
        let hash = FxBuildHasher.hash_one((self.shapes, framing));
        self.outline = self.all.first().map(|&first| Fingerprint { hash, ..first });
        self.all.extend(self.outline);
    }

    pub fn outline(&self) -> Option<Fingerprint> {
        self.outline
    }

    pub fn is_full(&self) -> bool {
        self.all.len() >= CUES_MAX
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// The first is the shape of the first statement.
    pub fn iter(&self) -> impl Iterator<Item = Fingerprint> {
        self.all.iter().copied()
    }

    /// Those that tell it from others with the same first shape: its values, and its later statements.
    pub fn values(&self) -> impl Iterator<Item = Fingerprint> {
        self.iter().skip(1).filter(|&it| Some(it) != self.outline)
    }

    pub fn has(&self, fingerprint: Fingerprint) -> bool {
        self.all.contains(&fingerprint)
    }
}

fn prefix(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.len().min(PREFIX_BYTES_MAX)]
}

/// A hash of the text without its literals, and those.
fn split(mut text: &[u8]) -> (u64, Vec<&[u8]>) {
    let (mut shape, mut literals) = (FxHasher::default(), Vec::new());
    let in_word = |byte: &&u8| byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 128..);
    while let [first, rest @ ..] = text {
        let length = match first {
            b'\'' => rest.iter().position(|&byte| byte == b'\'').map_or(text.len(), |end| end + 2),
            _ => text.iter().take_while(in_word).count().max(1),
        };
        let token;
        (token, text) = text.split_at(length);
        if *first == b'\'' || first.is_ascii_digit() {
            literals.push(token);
        } else {
            shape.write(token);
        }
    }
    (shape.finish(), literals)
}

fn parameters<'a>(values: &'a [u8], found: &mut Vec<&'a [u8]>) -> Result<(), Violation> {
    let mut fields = Fields(values);
    let formats = fields.u16()?;
    fields.take(2 * usize::from(formats))?;
    for _ in 0..usize::from(fields.u16()?).min(CUES_MAX) {
        // A null has a negative length.
        let length = (fields.u32()? as i32).max(0);
        found.push(fields.take(length as usize)?);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shared(one: (&str, &[u8]), other: (&str, &[u8])) -> usize {
        let [one, other] = [one, other].map(|(text, values)| {
            let mut fingerprints = Fingerprints::default();
            fingerprints.add(1, text.as_bytes(), values);
            fingerprints
        });
        one.iter().filter(|fingerprint| other.all.contains(fingerprint)).count()
    }

    #[test]
    fn statements_share_a_cue_for_their_shape_and_for_each_equal_value() {
        assert_eq!(shared(("SELECT f(1, 'a b')", b""), ("SELECT f(1, 'c')", b"")), 2);
        assert_eq!(shared(("SELECT f(1, 2)", b""), ("SELECT f(2, 1)", b"")), 1);
        assert_eq!(shared(("SELECT f1(1)", b""), ("SELECT f2(1)", b"")), 0);
        let (seven, eight) = (b"\0\0\0\x01\0\0\0\x017\0\0", b"\0\0\0\x01\0\0\0\x018\0\0");
        assert_eq!(shared(("SELECT f($1)", seven), ("SELECT f($1)", seven)), 2);
        assert_eq!(shared(("SELECT f($1)", seven), ("SELECT f($1)", eight)), 1);
        assert_eq!(shared(("SELECT 'open", &seven[..6]), ("SELECT '", b"")), 1);
    }
}
