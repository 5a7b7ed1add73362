//! When to fence off what a batch writes. It touches so many rows that some small transaction
//! always gets to one of them first, though none of them is hot.

use interlock_link::{Abandoned, BATCH_ROWS_MIN};
use interlock_writeset::{Claim, Key, Mode};

use super::Cue;

/// A fence around a table stops all its writers, so one loss, which may be chance, is not enough.
const TABLE_LOSSES_MIN: u32 = 2;

/// As many as one fence holds. A larger batch is fenced in part.
const ROWS_MAX: usize = 1 << 16;

/// What one connection's run of losses has shown.
#[derive(Default)]
pub struct FenceEscalation {
    losses: u32,
    rows: Vec<Key>,
    tables: Option<Abandoned>,
<<<<<<< HEAD
    /// The shape of the first statement of its tries, from the second on.
    shape: Option<Cue>,
||||||| 0ccf38f7 (Keep the unreleased features in the history)
=======
    /// The rows that its last try had locked, or was about to.
    wanted: Option<Box<[Key]>>,
    has_reserved: bool,
>>>>>>> parent of 0ccf38f7 (Keep the unreleased features in the history)
}

/// What to fence off for a batch.
#[derive(Debug, PartialEq, Eq)]
pub enum Enclosure {
    /// It has written these, and so could have kept them locked.
    Rows(Vec<Key>),
    /// Those of these tables that its role has the right to lock.
    Tables(Abandoned),
}

impl FenceEscalation {
    pub fn has_begun(&self) -> bool {
        self.losses > 0
    }

    /// `claims` are none if the transaction did not get as far as its commit.
    pub fn lost(&mut self, claims: &[Claim]) {
        self.losses += 1;
        let written = || claims.iter().filter(|it| it.mode() == Mode::Exclusive);
        if written().count() >= BATCH_ROWS_MIN {
            self.rows = written().map(|it| it.key()).take(ROWS_MAX).collect();
        }
    }

    /// A batch was rolled back while it wrote these tables. Its rows are lost with it.
    pub fn abandoned(&mut self, tables: Abandoned) {
        self.tables = Some(tables);
    }

<<<<<<< HEAD
    /// The client begins a transaction with this shape. If that is other work, the siege is over.
    pub fn begin(&mut self, shape: Option<Cue>) {
        if self.shape.is_some() && self.shape != shape {
            *self = Self::default();
        }
        self.shape = shape.filter(|_| self.has_begun());
||||||| 0ccf38f7 (Keep the unreleased features in the history)
=======
    pub fn wanted(&mut self, rows: Box<[Key]>) {
        self.wanted = Some(rows);
    }

    /// The rows to keep for the next try, before any table is closed. Only a rerun by the gateway is known
    /// to want them again. If it loses all the same, it wants others too.
    pub fn take_rows_to_reserve(&mut self, is_rerun: bool) -> Option<Box<[Key]>> {
        let rows =
            self.wanted.take().filter(|_| is_rerun && self.has_begun() && !self.has_reserved);
        self.has_reserved |= rows.is_some();
        rows
>>>>>>> parent of 0ccf38f7 (Keep the unreleased features in the history)
    }

    /// What to fence off for the next try. Rows do for one try: if the batch loses behind that
    /// fence, it writes other rows each time.
    pub fn take_enclosure(&mut self) -> Option<Enclosure> {
        match std::mem::take(&mut self.rows) {
            rows if !rows.is_empty() => Some(Enclosure::Rows(rows)),
            _ => self.tables(),
        }
    }

    /// Its tables, if it has lost often enough for that.
    pub fn tables(&self) -> Option<Enclosure> {
        self.tables.clone().filter(|_| self.losses >= TABLE_LOSSES_MIN).map(Enclosure::Tables)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE: Key = Key::from_hash(0);

    fn writes(rows: usize) -> Vec<Claim> {
        let rows = (1..=rows as u64).map(|row| Claim::exclusive(Key::from_hash(2 * row)));
        rows.chain([Claim::shared(TABLE)]).collect()
    }

    #[test]
    fn a_small_transaction_is_never_fenced() {
        let mut escalation = FenceEscalation::default();
        for _ in 0..100 {
            escalation.lost(&writes(BATCH_ROWS_MIN - 1));
            assert_eq!(escalation.take_enclosure(), None);
        }
    }

    #[test]
    fn rows_are_reserved_once_and_only_for_a_rerun() {
        let mut escalation = FenceEscalation::default();
        let reserves = [false, true, true].map(|is_rerun| {
            escalation.wanted([Key::from_hash(2)].into());
            escalation.lost(&[]);
            escalation.take_rows_to_reserve(is_rerun).is_some()
        });
        assert_eq!(reserves, [false, true, false]);
    }

    #[test]
    fn a_batch_gets_its_rows_if_they_are_known_and_its_tables_if_it_keeps_losing() {
        let mut escalation = FenceEscalation::default();
        let tables = Abandoned { role: 1, tables: vec![(2, TABLE)] };
        escalation.abandoned(tables.clone());
        escalation.lost(&[]);
        assert_eq!(escalation.take_enclosure(), None);
        escalation.lost(&writes(1000));
        assert!(
            matches!(escalation.take_enclosure(), Some(Enclosure::Rows(it)) if it.len() == 1000)
        );
        escalation.lost(&[]);
        assert_eq!(escalation.take_enclosure(), Some(Enclosure::Tables(tables)));
    }
}
