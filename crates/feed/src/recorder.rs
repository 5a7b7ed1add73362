//! Gathers the records of one applier's transaction, in bounded memory.

use std::mem::take;

use indexmap::IndexSet;
use interlock_changes::stream;
use interlock_writeset::{Position, codec};
use rustc_hash::FxBuildHasher;

use crate::record::{Action, Batch, Commit, Encoded, Record};

/// A commit's records are stored apart from their batch whenever they have reached this size.
const PIECE_BYTES_MIN: usize = 128 << 10;

#[derive(Default)]
pub struct Recorder {
    tables: IndexSet<Vec<u8>, FxBuildHasher>,
    commits: Vec<(Position, Records)>,
    current: Records,
    /// They follow the other changes to their table, which may free the keys that they take.
    inserts: Records,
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

    /// Adds a step of a history.
    pub fn push_in_order(&mut self, record: &Record) {
        stream::write(record, &mut self.current.rest);
        self.pieces.cut(&mut self.current, PIECE_BYTES_MIN);
    }

    /// The present commit has the addresses of this many positions before its own.
    pub fn set_spare_positions(&mut self, count: u32) {
        self.spare_positions = Some(count);
    }

    /// Adds a net effect.
    pub fn push(&mut self, record: &Record) {
        let is_insert = matches!(record, Record::Row(row) if row.action == Action::Insert);
        let records = if is_insert { &mut self.inserts } else { &mut self.current };
        stream::write(record, &mut records.rest);
        self.pieces.cut(records, PIECE_BYTES_MIN);
    }

    /// Ends the changes to one table.
    pub fn end_table(&mut self) {
        if !self.inserts.pieces.is_empty() {
            self.pieces.cut(&mut self.current, 1);
            self.current.pieces.append(&mut self.inserts.pieces);
        }
        self.current.rest.append(&mut self.inserts.rest);
        self.pieces.cut(&mut self.current, PIECE_BYTES_MIN);
    }

    /// Gives the records since the last call their position. Commits may come in any order.
    pub fn end_commit(&mut self, position: Position) {
        self.end_table();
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
    use crate::record::{Row, Value};

    /// Whether each row of each table of a commit is an insert, and how large.
    fn commit() -> impl Strategy<Value = Vec<Vec<(bool, usize)>>> {
        let row = (any::<bool>(), prop_oneof![0..9usize, Just(PIECE_BYTES_MIN / 2)]);
        prop::collection::vec(prop::collection::vec(row, 1..6), 1..4)
    }

    proptest! {
        #[test]
        fn commits_come_back_in_order_with_each_tables_inserts_last(
            commits in prop::collection::vec(commit(), 1..4),
        ) {
            let (mut recorder, mut expected) = (Recorder::default(), Vec::new());
            let (filler, mut numbers) = ("x".repeat(PIECE_BYTES_MIN), 0..);
            for (at, tables) in commits.iter().enumerate().rev() {
                let mut order = Vec::new();
                for rows in tables {
                    let mut rows: Vec<_> = rows.iter().zip(&mut numbers).collect();
                    for &(&(is_insert, bytes), table) in &rows {
                        let action = if is_insert { Action::Insert } else { Action::Update };
                        let new = Some(vec![Value::Text(&filler[..bytes])]);
                        recorder.push(&Record::Row(Row { table, action, old: None, new }));
                    }
                    recorder.end_table();
                    rows.sort_by_key(|((is_insert, _), _)| *is_insert);
                    order.extend(rows.iter().map(|it| it.1));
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
