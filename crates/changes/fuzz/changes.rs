//! Any bytes either fail to decode, or decode to what survives another trip.

#![no_main]

use std::num::NonZeroU64;

use interlock_changes::net::{PackedTid, Write, net_effects};
use interlock_changes::{Change, Field, Row, stream};

macro_rules! read_and_check {
    ($item:ty, $bytes:expr) => {
        stream::read::<$item>($bytes).flatten().inspect(|item| {
            let mut again = Vec::new();
            stream::write(item, &mut again);
            assert!(stream::read::<$item>(&again).map(Result::unwrap).eq([item.clone()]));
        })
    };
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for change in read_and_check!(Change, bytes) {
        let Change::Rows(rows) = change else { continue };
        for row in read_and_check!(Row, rows.rows) {
            let values = match row {
                Row::Insert(values) | Row::Update { changed: values, .. } | Row::Entry { values, .. } => Some(values),
                Row::Delete { .. } | Row::Held => None,
            };
            for fields in values.into_iter().chain(row.identity()) {
                read_and_check!(Field, fields).for_each(drop);
            }
        }
    }

    // Even histories that cannot happen, with forks and cycles, must end.
    let place = |byte: u8| NonZeroU64::new(byte.into()).map(PackedTid);
    let pairs = bytes.as_chunks().0.iter();
    net_effects(&mut pairs.map(|&[old, new]| Write { old: place(old), new: place(new) }).collect());
});
