//! Claims: the only thing the certifier compares.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A well-mixed 63-bit hash of something that transactions can fight over: a row, a value of a
/// unique index, a table. It must be equal on every member, so no OID may go into it. A collision
/// costs a needless abort, never a wrong commit.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(#[serde(with = "postcard::fixint::le")] u64);

impl Key {
    /// Keeps all but the lowest bit of `hash`, which a [`Claim`] needs for its mode.
    pub const fn from_hash(hash: u64) -> Self {
        Self(hash & !1)
    }

    pub const fn bits(self) -> u64 {
        self.0
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// Two concurrent claims on one key conflict unless both are shared.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    Shared,
    Exclusive,
}

/// A key and a mode, in one word.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Claim(#[serde(with = "postcard::fixint::le")] u64);

impl Claim {
    pub const fn shared(key: Key) -> Self {
        Self(key.0)
    }

    pub const fn exclusive(key: Key) -> Self {
        Self(key.0 | 1)
    }

    pub const fn key(self) -> Key {
        Key::from_hash(self.0)
    }

    pub const fn mode(self) -> Mode {
        if self.0 & 1 == 1 { Mode::Exclusive } else { Mode::Shared }
    }

    pub const fn to_bytes(self) -> [u8; 8] {
        self.0.to_le_bytes()
    }

    pub const fn from_bytes(bytes: [u8; 8]) -> Self {
        Self(u64::from_le_bytes(bytes))
    }

    /// The claims that conflict with this one.
    pub fn rivals(self) -> impl Iterator<Item = Claim> {
        let shared = (self.mode() == Mode::Exclusive).then_some(Self::shared(self.key()));
        std::iter::once(Self::exclusive(self.key())).chain(shared)
    }

    pub fn conflicts_with(self, other: Self) -> bool {
        self.rivals().any(|rival| rival == other)
    }
}

/// Sorts claims, and keeps one for each key. An exclusive claim covers a shared one.
pub fn consolidate(claims: &mut Vec<Claim>) {
    claims.sort_unstable();
    claims.dedup_by(|later, kept| {
        let repeats = later.key() == kept.key();
        if repeats {
            *kept = *later;
        }
        repeats
    });
}

impl fmt::Debug for Claim {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}({:?})", self.mode(), self.key())
    }
}
