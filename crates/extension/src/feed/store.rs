//! The table `interlock.feed`, which holds what appliers have recorded.

use interlock_writeset::Position;
use pgrx::pg_sys::{self, Datum, ScanDirection};
use pgrx::{FromDatum, IntoDatum};

use super::open_own;
use crate::data::table::Tuple;

/// Stores a piece of a commit of the running transaction.
pub fn add_piece(number: u32, records: &[u8]) {
    insert(id_of_pieces(), number, [None; 3], records);
}

/// Stores the running transaction's batch, which takes `bytes` with its pieces. It must be its turn.
pub fn add_batch(end: Position, batch: &[u8], bytes: u64) {
    let before = View::newest().last().map_or(0, |it| it.bytes_after);
    let pieces = (bytes > batch.len() as u64).then(id_of_pieces);
    let figures = [pieces.map(Datum::from), Some(before.into()), Some((before + bytes).into())];
    insert(end.0.cast_signed(), 0, figures, batch);
}

/// A job learns its position only at its commit, so pieces go by their transaction.
fn id_of_pieces() -> i64 {
    // SAFETY: a transaction is running.
    -unsafe { pg_sys::GetTopFullTransactionId() }.value.cast_signed()
}

fn insert(id: i64, number: u32, [pieces, before, after]: [Option<Datum>; 3], data: &[u8]) {
    let row = [Some(id.into()), Some(number.into()), pieces, before, after, data.into_datum()];
    crate::pg::catalog::insert(&open_own("feed", pg_sys::RowExclusiveLock), row);
}

/// What a batch's row says about it.
pub struct Heading {
    pub end: Position,
    pub pieces: i64,
    bytes_before: u64,
    bytes_after: u64,
}

impl Heading {
    fn of(row: &Tuple) -> Self {
        let [end, pieces, bytes_before, bytes_after] =
            [0, 2, 3, 4].map(|column| row.get(column).map_or(0, |it| it.value() as u64));
        Self { end: Position(end), pieces: pieces.cast_signed(), bytes_before, bytes_after }
    }
}

fn data_of(row: &Tuple) -> Vec<u8> {
    // SAFETY: that column is a `bytea`.
    row.get(5).and_then(|it| unsafe { Vec::from_datum(it, false) }).expect("NOT NULL")
}

/// The feed and the slots at one moment, whatever the transaction's own snapshot is.
pub struct View(pub pg_sys::Snapshot);

impl View {
    pub fn newest() -> Self {
        // SAFETY: a transaction is running.
        Self(unsafe { pg_sys::RegisterSnapshot(pg_sys::GetLatestSnapshot()) })
    }

    /// The position of the last commit that changed a table, or made a slot.
    pub fn end(&self) -> Option<Position> {
        self.last().map(|it| it.end)
    }

    pub fn bytes_after(&self, position: Position) -> u64 {
        let span = self.first_after(position, Heading::of).zip(self.last());
        span.map_or(0, |(first, last)| last.bytes_after.saturating_sub(first.bytes_before))
    }

    pub fn batch_after(&self, position: Position) -> Option<(Heading, Vec<u8>)> {
        self.first_after(position, |row| (Heading::of(row), data_of(row)))
    }

    pub fn piece(&self, id: i64, number: u32) -> Option<Vec<u8>> {
        let equal = pg_sys::BTEqualStrategyNumber;
        let key = [(equal, pg_sys::F_INT8EQ, id.into()), (equal, pg_sys::F_INT4EQ, number.into())];
        self.first(&key, ScanDirection::ForwardScanDirection, data_of)
    }

    fn last(&self) -> Option<Heading> {
        self.first(&[after(Position(0))], ScanDirection::BackwardScanDirection, Heading::of)
    }

    fn first_after<R>(&self, position: Position, read: impl FnOnce(&Tuple) -> R) -> Option<R> {
        self.first(&[after(position)], ScanDirection::ForwardScanDirection, read)
    }

    fn first<R>(
        &self,
        conditions: &[Condition],
        direction: ScanDirection::Type,
        read: impl FnOnce(&Tuple) -> R,
    ) -> Option<R> {
        let table = open_own("feed", pg_sys::AccessShareLock);
        // Ours is the oldest. Its name could be changed.
        let index =
            table.indices(pg_sys::AccessShareLock as _).next().expect("it cannot be dropped");
        let mut keys = vec![pg_sys::ScanKeyData::default(); conditions.len()];
        // SAFETY: both relations are open during the scan, and the row is read before that ends.
        unsafe {
            for ((key, column), condition) in keys.iter_mut().zip(1..).zip(conditions) {
                let &(strategy, function, value) = condition;
                pg_sys::ScanKeyInit(key, column, strategy as _, function.into(), value);
            }
            let (count, keys) = (keys.len() as _, keys.as_mut_ptr());
            let scan = pg_sys::systable_beginscan_ordered(
                table.as_ptr(),
                index.as_ptr(),
                self.0,
                count,
                keys,
            );
            let found = pg_sys::systable_getnext_ordered(scan, direction).as_mut().map(|row| {
                let mut tuple = Tuple::default();
                tuple.deform(row, table.rd_att);
                read(&tuple)
            });
            pg_sys::systable_endscan_ordered(scan);
            found
        }
    }
}

impl Drop for View {
    fn drop(&mut self) {
        // After an error, the abort lets go of it.
        if !std::thread::panicking() {
            // SAFETY: it was registered, and nothing uses it any more.
            unsafe { pg_sys::UnregisterSnapshot(self.0) };
        }
    }
}

/// How the index's next column compares with a value: a strategy, its function, and the value.
type Condition = (u32, u32, Datum);

fn after(position: Position) -> Condition {
    (pg_sys::BTGreaterStrategyNumber, pg_sys::F_INT8GT, position.0.into())
}
