//! Gathers the records of one applier's transaction, in bounded memory.

use std::mem::take;

use indexmap::IndexSet;
use interlock_changes::stream;
use interlock_writeset::{Position, codec};
use rustc_hash::FxBuildHasher;

use crate::record::{Batch, Commit, Encoded, Record};

/// A commit's records are stored apart from their batch whenever they have reached this size.
const PIECE_BYTES_MIN: usize = 128 << 10;

#[derive(Default)]
pub struct Recorder {
    tables: IndexSet<Vec<u8>, FxBuildHasher>,
    commits: Vec<(Position, Records)>,
    current: Records,
    pieces: Pieces,
    spare_positions: Option<u32>,
}

#[derive(Default)]
struct Records {
    pieces: Vec<u32>,
    rest: Vec<u8>,
}

#[derive(Default)]
struct Pieces {
    count: u32,
    bytes: u64,
    unstored: Vec<(u32, Vec<u8>)>,
}

impl Pieces {
    /// Makes a piece of the records in memory, if there are at least this many bytes of them.
    fn cut(&mut self, records: &mut Records, bytes_min: usize) {
        if records.rest.len() >= bytes_min {
            self.count += 1;
            self.bytes += records.rest.len() as u64;
            records.pieces.push(self.count);
            self.unstored.push((self.count, take(&mut records.rest)));
        }
    }
}

impl Recorder {
    /// The number by which records refer to this encoded table.
    pub fn table(&mut self, encoded: &[u8]) -> u32 {
        self.tables.insert_full(encoded.to_vec()).0 as u32
    }

    pub fn push(&mut self, record: &Record) {
        stream::write(record, &mut self.current.rest);
        self.pieces.cut(&mut self.current, PIECE_BYTES_MIN);
    }

    /// The present commit has the addresses of this many positions before its own.
    pub fn set_spare_positions(&mut self, count: u32) {
        self.spare_positions = Some(count);
    }

    /// Gives the records since the last call their position. Commits may come in any order.
    pub fn end_commit(&mut self, position: Position) {
        let spare_positions = self.spare_positions.take();
        if !(self.current.pieces.is_empty() && self.current.rest.is_empty()) {
            if let Some(count) = spare_positions {
                let mut first = Records::default();
                stream::write(&Record::SparePositions(count), &mut first.rest);
                self.pieces.cut(&mut first, 1);
                self.current.pieces.splice(..0, first.pieces);
            }
            self.commits.push((position, take(&mut self.current)));
        }
    }

    /// The pieces that the caller must now store, each with its number.
    pub fn take_pieces(&mut self) -> Vec<(u32, Vec<u8>)> {
        take(&mut self.pieces.unstored)
    }

    pub fn last_position(&self) -> Option<Position> {
        self.commits.iter().map(|(position, _)| *position).max()
    }

    /// Returns the encoded batch, and its size together with its pieces.
    pub fn finish(mut self, time: i64) -> (Vec<u8>, u64) {
        self.commits.sort_unstable_by_key(|(position, _)| *position);
        let commits = self.commits.iter_mut().map(|(position, Records { pieces, rest })| Commit {
            position: *position,
            pieces: take(pieces),
            rest: Encoded(rest),
        });
        let tables = self.tables.iter().map(|it| Encoded(it)).collect();
        let batch = codec::encode(&Batch { time, tables, commits: commits.collect() });
        let bytes = self.pieces.bytes + batch.len() as u64;
        (batch, bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use proptest::prelude::*;

    use super::*;
    use crate::record::{Action, Row, Value};

    /// How large each row of a commit is.
    fn commit() -> impl Strategy<Value = Vec<usize>> {
        prop::collection::vec(prop_oneof![0..9usize, Just(PIECE_BYTES_MIN / 2)], 1..16)
    }

    proptest! {
        #[test]
        fn commits_and_their_rows_come_back_in_order(
            commits in prop::collection::vec(commit(), 1..4),
        ) {
            let (mut recorder, mut expected) = (Recorder::default(), Vec::new());
            let (filler, mut numbers) = ("x".repeat(PIECE_BYTES_MIN), 0..);
            for (at, rows) in commits.iter().enumerate().rev() {
                let mut order = Vec::new();
                for (&bytes, table) in rows.iter().zip(&mut numbers) {
                    let (action, new) = (Action::Insert, Some(vec![Value::Text(&filler[..bytes])]));
                    recorder.push(&Record::Row(Row { table, action, old: None, new }));
                    order.push(table);
                }
                recorder.end_commit(Position(at as u64));
                expected.insert(0, order);
            }
            let pieces: HashMap<_, _> = recorder.take_pieces().into_iter().collect();
            let (batch, _) = recorder.finish(0);
            let read = codec::decode::<Batch>(&batch).unwrap().commits.into_iter().map(|commit| {
                let parts = commit.pieces.iter().map(|it| &pieces[it][..]).chain([commit.rest.0]);
                let numbers = parts.flat_map(stream::read).map(|record| match record.unwrap() {
                    Record::Row(row) => row.table,
                    other => panic!("{other:?} was never pushed"),
                });
                numbers.collect::<Vec<_>>()
            });
            prop_assert_eq!(read.collect::<Vec<_>>(), expected);
        }
    }
}
