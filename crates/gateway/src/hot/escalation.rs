//! When to fence off what a batch writes. It touches so many rows that some small transaction
//! always gets to one of them first, though none of them is hot.

use std::time::Duration;

use interlock_link::{Abandoned, BATCH_ROWS_MIN};
use interlock_writeset::{Claim, Key, Mode};

use super::Fingerprint;

/// A fence around a table stops all its writers, so one loss, which may be chance, is not enough.
const TABLE_LOSSES_MIN: u32 = 2;

/// Before that, so many tries have places at the rows that the last one wanted. A place may be refused.
const PLACED_TRIES_MAX: u32 = 2;

/// Tables stay open this long for a batch that has outlasted their closing. It would only stop their writers again.
const RESPITE: Duration = Duration::from_secs(20);

/// As many as one fence holds. A larger batch is fenced in part.
const ROWS_MAX: usize = 1 << 16;

/// What one connection's run of losses has shown.
#[derive(Default)]
pub struct FenceEscalation {
    losses: u32,
    rows: Vec<Key>,
    tables: Option<Abandoned>,
    /// The rows that its last try had locked, or was about to.
    wanted: Option<Box<[Key]>>,
    placed_tries: u32,
    open_until: Duration,
    /// The shape of the first statement of its tries, from the second on.
    shape: Option<Fingerprint>,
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

    pub fn wanted(&mut self, rows: Box<[Key]>) {
        self.wanted = Some(rows);
    }

    /// The rows at which its next try is to take places, which stops no writer of any other.
    pub fn take_places(&mut self) -> Option<Vec<Key>> {
        let may_try = self.has_begun() && self.placed_tries < PLACED_TRIES_MAX;
        self.wanted.take().filter(|_| may_try).inspect(|_| self.placed_tries += 1).map(Vec::from)
    }

    /// Its tables have been opened before it was done.
    pub fn outlasted_closing(&mut self, now: Duration) {
        self.open_until = now + RESPITE;
    }

    /// The client begins a transaction with this shape. If that is other work, the escalation is over.
    pub fn begin(&mut self, shape: Option<Fingerprint>) {
        if self.shape.is_some() && self.shape != shape {
            *self = Self::default();
        }
        self.shape = shape.filter(|_| self.has_begun());
        // Only a rerun by the gateway is known to have the same parameters.
        self.wanted = None;
    }

    /// What to fence off for the next try. Rows do for one try: if the batch loses behind that
    /// fence, it writes other rows each time.
    pub fn take_enclosure(&mut self, now: Duration) -> Option<Enclosure> {
        match std::mem::take(&mut self.rows) {
            rows if !rows.is_empty() => Some(Enclosure::Rows(rows)),
            _ => self.tables(now),
        }
    }

    /// Its tables, if it has lost often enough for that.
    pub fn tables(&self, now: Duration) -> Option<Enclosure> {
        let is_due = self.losses >= TABLE_LOSSES_MIN && now >= self.open_until;
        self.tables.clone().filter(|_| is_due).map(Enclosure::Tables)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::from_secs(1);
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
            assert_eq!(escalation.take_enclosure(NOW), None);
        }
    }

    #[test]
    fn only_the_first_reruns_take_places() {
        let mut escalation = FenceEscalation::default();
        let have_places = [false, true, true, true].map(|is_rerun| {
            escalation.wanted([TABLE].into());
            escalation.lost(&[]);
            if !is_rerun {
                escalation.begin(None);
            }
            escalation.take_places().is_some()
        });
        assert_eq!(have_places, [false, true, true, false]);
    }

    #[test]
    fn tables_stay_open_for_a_while_once_a_batch_has_outlasted_their_closing() {
        let mut escalation = FenceEscalation::default();
        escalation.abandoned(Abandoned { role: 1, tables: vec![(2, TABLE)] });
        (0..TABLE_LOSSES_MIN).for_each(|_| escalation.lost(&[]));
        assert!(escalation.take_enclosure(NOW).is_some());
        escalation.outlasted_closing(NOW);
        escalation.lost(&[]);
        assert_eq!(escalation.take_enclosure(NOW + RESPITE / 2), None);
        assert!(escalation.take_enclosure(NOW + RESPITE).is_some());
    }

    #[test]
    fn a_batch_gets_its_rows_if_they_are_known_and_its_tables_if_it_keeps_losing() {
        let mut escalation = FenceEscalation::default();
        let tables = Abandoned { role: 1, tables: vec![(2, TABLE)] };
        escalation.abandoned(tables.clone());
        escalation.lost(&[]);
        assert_eq!(escalation.take_enclosure(NOW), None);
        escalation.lost(&writes(1000));
        assert!(
            matches!(escalation.take_enclosure(NOW), Some(Enclosure::Rows(it)) if it.len() == 1000)
        );
        escalation.lost(&[]);
        assert_eq!(escalation.take_enclosure(NOW), Some(Enclosure::Tables(tables)));
    }
}
