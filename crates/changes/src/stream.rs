//! Values written one after another, with no count in front, so that a writer only ever appends.

use interlock_writeset::codec::{self, Malformed};
use serde::{Deserialize, Serialize};

pub fn write<T: Serialize>(item: &T, stream: &mut Vec<u8>) {
    codec::encode_into(item, stream);
}

/// Reads a whole stream. Nothing follows an error.
pub fn read<'a, T: Deserialize<'a>>(
    mut stream: &'a [u8],
) -> impl Iterator<Item = Result<T, Malformed>> {
    std::iter::from_fn(move || {
        let bytes = std::mem::take(&mut stream);
        (!bytes.is_empty()).then(|| {
            let (item, rest) = postcard::take_from_bytes(bytes)?;
            stream = rest;
            Ok(item)
        })
    })
}
