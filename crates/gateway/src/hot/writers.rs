//! What the writers of one hot row have in common, among the transactions that begin with one shape.
//!
//! A crowd outnumbers everybody else, so whatever it shares with them seems to predict its row: the shape,
//! a constant, a class of seat. But a value that nearly all of its writers have is **required**, and a
//! transaction without it is a **stranger**, whatever its other fingerprints say.

use std::time::Duration;

use super::{COOLS_AFTER, Fingerprint, Fingerprints};

/// Nothing is required before the row has had so many writers, or once so many strangers in a row wrote it.
const WRITERS_MIN: u32 = 3;

/// Counts are halved at this many writers, so that they follow a crowd that changes.
const WRITERS_MAX: u32 = 64;

/// One writer in so many may lack a required value. It goes without a turn until it has lost.
const WRITERS_PER_EXCEPTION: u32 = 16;

/// Further values are ignored until the counts are halved, which drops those that came once.
const VALUES_MAX: usize = 64;

#[derive(Default)]
pub struct Writers {
    count: u32,
    /// How many of them had each.
    values: Vec<(Fingerprint, u32)>,
    strangers_in_a_row: u32,
    /// Until then it is remembered that a transaction which was no stranger wrote only other rows.
    fallible_until: Duration,
}

impl Writers {
    /// Of these transactions, which wrote something, `hits` wrote the row. In a convoy nobody knows which.
    pub fn learn(&mut self, transactions: &[&Fingerprints], hits: usize, now: Duration) {
        let fitting = transactions.iter().filter(|it| !self.lacks_a_value(it)).count();
        if hits < fitting {
            self.fallible_until = now + COOLS_AFTER;
        }
        if fitting < transactions.len() {
            let all_hit = hits == transactions.len();
            self.strangers_in_a_row =
                if all_hit { self.strangers_in_a_row.saturating_add(1) } else { 0 };
        }
        if hits > 0 {
            self.count_values(transactions, hits);
        }
    }

    pub fn is_stranger(&self, transaction: &Fingerprints) -> bool {
        self.strangers_in_a_row < WRITERS_MIN && self.lacks_a_value(transaction)
    }

    /// Whether only the shape speaks for the row, and has lately been wrong.
    pub fn is_guess(&self, now: Duration) -> bool {
        now < self.fallible_until && self.required().next().is_none()
    }

    fn count_values(&mut self, transactions: &[&Fingerprints], hits: usize) {
        for value in transactions.iter().flat_map(|it| it.values()) {
            if self.values.len() < VALUES_MAX && self.values.iter().all(|it| it.0 != value) {
                self.values.push((value, 0));
            }
        }
        for (value, count) in &mut self.values {
            *count += transactions.iter().filter(|it| it.has(*value)).count().min(hits) as u32;
        }
        self.count += hits as u32;
        if self.count >= WRITERS_MAX {
            self.count /= 2;
            self.values.retain_mut(|(_, count)| {
                *count /= 2;
                *count > 0
            });
        }
    }

    fn lacks_a_value(&self, transaction: &Fingerprints) -> bool {
        self.required().any(|value| !transaction.has(value))
    }

    fn required(&self) -> impl Iterator<Item = Fingerprint> {
        let least = WRITERS_MIN.max(self.count - self.count / WRITERS_PER_EXCEPTION);
        self.values.iter().filter(move |it| it.1 >= least).map(|it| it.0)
    }
}
