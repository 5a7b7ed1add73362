//! The one binary encoding used between processes and on disk.

use serde::{Deserialize, Serialize, Serializer};

/// Bytes that do not hold a value of the expected type.
#[derive(Debug, thiserror::Error)]
pub enum Malformed {
    #[error("malformed message: {0}")]
    Value(#[from] postcard::Error),
    #[error("malformed message: {0} bytes left over")]
    Trailing(usize),
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut out = Vec::new();
    encode_into(value, &mut out);
    out
}

/// Appends `value` to `out`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) {
    encode_to(value, out);
}

/// Writes `value` to a buffer, whose writes must not fail.
pub fn encode_to<T: Serialize + ?Sized>(value: &T, out: impl std::io::Write) {
    postcard::to_io(value, out).expect("our types have known lengths and a buffer takes any write");
}

/// Reads a value that fills `bytes`, borrowing from them where the type allows.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    match decode_prefix(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(Malformed::Trailing(rest.len())),
    }
}

/// Reads a value from the start of `bytes`, and returns it with what follows.
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), Malformed> {
    Ok(postcard::take_from_bytes(bytes)?)
}

/// For `#[serde(serialize_with)]`: writes a byte slice with one copy instead of byte by byte.
pub fn as_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Claim, Key, Position, TransactionId, WriteSet};

    proptest! {
        #[test]
        fn a_write_set_survives_the_trip(snapshot: u64, keys: Vec<u64>, changes: Vec<u8>) {
            let set = WriteSet {
                snapshot: Position(snapshot),
                claims: keys.iter().map(|&key| Claim::exclusive(Key::from_hash(key))).collect(),
                changes: &changes,
                ..WriteSet::default()
            };
            let bytes = encode(&set);
            prop_assert_eq!(decode::<WriteSet>(&bytes).unwrap(), set);
            prop_assert!(decode::<WriteSet>(&bytes[..bytes.len() - 1]).is_err());
        }

        #[test]
        fn noise_never_panics(bytes: Vec<u8>) {
            let _ = decode::<WriteSet>(&bytes);
        }

        #[test]
        fn a_transaction_id_survives_as_text(born: u64, nonce: u64, checksum: u64) {
            let id = TransactionId { born: Position(born), nonce, checksum };
            prop_assert_eq!(id.to_string().parse::<TransactionId>().unwrap(), id);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        /// Noise seldom gets past the first fields, so this starts from valid bytes.
        #[test]
        fn a_damaged_write_set_is_refused_or_survives_another_trip(
            keys in prop::collection::vec(any::<u64>(), 0..4),
            damage in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 1..4),
        ) {
            let claims = keys.iter().map(|&key| Claim::exclusive(Key::from_hash(key))).collect();
            let mut bytes = encode(&WriteSet { claims, changes: b"rows", ..WriteSet::default() });
            for (at, byte) in damage {
                *at.get_mut(&mut bytes) = byte;
            }
            if let Ok(set) = decode::<WriteSet>(&bytes) {
                let again = encode(&set);
                prop_assert_eq!(decode::<WriteSet>(&again).unwrap(), set);
            }
        }
    }
}
