//! When a transaction must queue for a row's lock before it begins. One that queues later has an
//! older snapshot than the holder's commit, and so loses for as long as the lock is never free.

use std::time::Duration;

use interlock_writeset::Key;

use super::Fingerprint;

/// How long a place is waited for: this, and twice as long after each loss, up to the second. It must
/// outlast a holder, but the transaction may not want that row at all.
pub const PLACE_PATIENCE: Duration = Duration::from_millis(250);
const PLACE_PATIENCE_MAX: Duration = Duration::from_secs(30);

/// Rows at which one transaction takes a place.
const ROWS_MAX: usize = 8;

/// What one connection's run of losses to the holders of locks has shown.
#[derive(Default)]
pub struct Starvation {
    /// The last row whose lock the running transaction has waited for.
    awaited: Option<Key>,
    /// Those that it has waited for in vain, in the order in which it first came to them.
    rows: Vec<Key>,
    losses: u32,
    /// The shape of the first statement of the last transaction that began after such a loss.
    shape: Option<Fingerprint>,
}

impl Starvation {
    pub fn waited(&mut self, row: Key) {
        self.awaited = Some(row);
    }

    /// Returns the row, if the transaction has lost after a wait for one. Otherwise the locks that it
    /// wants are free at times, and a turn will do.
    pub fn lost(&mut self) -> Option<Key> {
        let Some(row) = self.awaited.take() else {
            *self = Self::default();
            return None;
        };
        self.losses += 1;
        if !self.rows.contains(&row) && self.rows.len() < ROWS_MAX {
            self.rows.push(row);
        }
        Some(row)
    }

    /// The rows at which a transaction with this shape is to take a place. A client may go on with
    /// other work after a loss, so it must first have tried the same again, unless the gateway does.
    pub fn rows_for(&mut self, shape: Option<Fingerprint>, is_rerun: bool) -> &[Key] {
        self.awaited = None;
        let is_same = std::mem::replace(&mut self.shape, shape) == shape;
        if is_same || is_rerun { &self.rows } else { &[] }
    }

    /// Whether the next transaction may have to take a place.
    pub fn has_begun(&self) -> bool {
        !self.rows.is_empty()
    }

    pub fn patience(&self) -> Duration {
        PLACE_PATIENCE_MAX.min(PLACE_PATIENCE * (1 << self.losses.saturating_sub(1).min(7)))
    }

    /// Its places would have closed a deadlock, so others take these rows in another order.
    pub fn was_refused(&mut self) {
        self.rows.reverse();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hot::Fingerprints;

    const ROW: Key = Key::from_hash(2);

    fn shape(sql: &str) -> Option<Fingerprint> {
        let mut fingerprints = Fingerprints::default();
        fingerprints.add(1, sql.as_bytes(), b"");
        fingerprints.iter().next()
    }

    #[test]
    fn only_the_same_work_takes_a_place_and_only_after_a_wait_in_vain() {
        let mut starvation = Starvation::default();
        assert_eq!(starvation.lost(), None);
        starvation.waited(ROW);
        assert_eq!(starvation.lost(), Some(ROW));
        assert_eq!(starvation.rows_for(shape("CALL sell(1)"), false), []);
        assert_eq!(starvation.rows_for(shape("CALL sell(2)"), false), [ROW]);
        assert_eq!(starvation.rows_for(shape("TABLE seat"), false), []);
        assert_eq!(starvation.rows_for(shape("TABLE train"), true), [ROW]);
        assert_eq!(starvation.lost(), None);
        assert_eq!(starvation.rows_for(shape("TABLE train"), true), []);
    }
}
