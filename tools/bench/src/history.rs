//! The old bookings of a long haul or an opening: how they are loaded, deleted and audited.
//!
//! Half of the seats begin sold, with the even ids up to the number of seats. Sales go on from
//! there, and a booking is old once as many ids again have been used. So the data keeps its size.
//! An opening deletes none.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use num_integer::Integer;
use parking_lot::Mutex;
use tokio_postgres::Error;

use crate::railway::{Effect, SEATS_PER_SERVICE};
use crate::season::Season;
use crate::share::{IDS_PER_BATCH, Share, batch_of};
use crate::workload::Till;

/// About what a service takes with its seats, bookings, payments and their indexes.
pub const BYTES_PER_SERVICE: f64 = 130e3;

const SOLD_PER_SERVICE: i64 = SEATS_PER_SERVICE as i64 / 2;

/// A prime that scatters neighbouring seats over the ids, as real sales would have.
const SCATTER: i64 = 2_147_483_647;

pub const SCHEMA: &str = "CREATE INDEX ON payment (booking)";

/// The number of services, the newest id and the oldest booking that an earlier run left.
pub const SURVEY: &str = "
    SELECT (SELECT max(service) FROM fare), (SELECT max(id) FROM payment), min(id) FROM booking";

/// Seats come first, as in a sale, so that the two cannot deadlock.
const FREE_SEATS: &str = "
    UPDATE seat s SET booking = NULL FROM booking b
    WHERE b.id BETWEEN $1 AND $2 AND NOT b.refunded
        AND (s.service, s.seat, s.booking) = (b.service, b.seat, b.id) RETURNING b.id";
const DELETE_BOOKINGS: &str =
    "DELETE FROM booking WHERE id BETWEEN $1 AND $2 AND (refunded OR id = ANY ($3)) RETURNING id";
const DELETE_PAYMENTS: &str = "DELETE FROM payment WHERE booking = ANY ($1) RETURNING id";

pub struct History {
    /// The highest id that was loaded.
    pub last_id: i64,
    pub share: Share,
    /// What an opening sells. A long haul sells the history's own seats.
    pub season: Option<Season>,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    batches_begun: i64,
    to_repeat: Vec<i64>,
    deleted_payments: Vec<i64>,
    /// By batch, the payments whose deletion was sent to commit, and never acknowledged.
    doubtful_payments: BTreeMap<i64, Vec<i64>>,
}

/// A batch under way. If it is dropped unfinished, as by a timeout, it is handed out again.
struct Batch<'a> {
    history: &'a History,
    number: i64,
    is_done: bool,
}

impl Drop for Batch<'_> {
    fn drop(&mut self) {
        self.history.progress.lock().to_repeat.extend((!self.is_done).then_some(self.number));
    }
}

impl History {
    pub fn new(services: i32, share: Share) -> Self {
        Self {
            last_id: i64::from(services) * i64::from(SEATS_PER_SERVICE),
            share,
            season: None,
            progress: Mutex::default(),
        }
    }

    /// Returns an expression for the booking that the seat `service`, `seat` begins with.
    pub fn first_booking(&self) -> String {
        let place = format!("((service - 1)::bigint * {SEATS_PER_SERVICE} + seat) / 2");
        format!(
            "CASE WHEN seat % 2 = 0 AND service <= {}
                 THEN 2 + 2 * (({place})::numeric * {SCATTER} % {}) END",
            self.last_id / i64::from(SEATS_PER_SERVICE),
            self.last_id / 2
        )
    }

    /// Whether this driver sells the seat. One that begins free goes with the seat before it.
    pub fn has_seat(&self, service: i32, seat: i32) -> bool {
        let place = i64::from(service - 1) * SOLD_PER_SERVICE + i64::from(seat / 2);
        let rank = i128::from(place) * i128::from(SCATTER) % i128::from(self.last_id / 2);
        self.share.has_id(2 + 2 * rank as i64)
    }

    /// Returns the statements that add as many bookings and payments as `services` have. They are
    /// stored in the order of their ids, as sales leave them.
    pub fn bookings(&self, services: RangeInclusive<i32>) -> String {
        let first = i64::from(services.start() - 1) * SOLD_PER_SERVICE;
        let places = self.last_id / 2;
        let last = places.min(i64::from(*services.end()) * SOLD_PER_SERVICE) - 1;
        let unscatter = SCATTER.extended_gcd(&places).x.rem_euclid(places);
        let sold = format!(
            "FROM generate_series({first}::bigint, {last}) rank,
                 int8((rank::numeric * {unscatter} + {places} - 1) % {places}) place,
                 LATERAL (SELECT 2 + 2 * rank, 1 + place / {SOLD_PER_SERVICE},
                     2 + place % {SOLD_PER_SERVICE} * 2) sold (booking, service, seat)"
        );
        format!(
            "INSERT INTO booking SELECT booking, service, seat, 1 + random() * 1e7, 4500, false,
                 'Passenger <' || md5(booking::text) || '@mail.example>', now() {sold};
             INSERT INTO payment SELECT booking, booking, 4500, 'PAY-' || left(md5(booking::text), 25) {sold}"
        )
    }

    /// Goes on where an earlier run ended, which left this driver the sorted `payments`.
    pub fn resume(&self, oldest_booking: i64, payments: &[i64]) {
        let mut progress = self.progress.lock();
        progress.batches_begun = batch_of(oldest_booking);
        let gone = self.loaded_ids().filter(|id| payments.binary_search(id).is_err());
        progress.deleted_payments = gone.collect();
    }

    fn loaded_ids(&self) -> impl Iterator<Item = i64> {
        (2..=self.last_id).step_by(2).filter(|&id| self.share.has_id(id))
    }

    /// Deletes one batch of old bookings with their payments, and frees their seats. If none is old
    /// yet, the transaction is empty.
    pub async fn delete_oldest(&self, till: &mut Till, newest_id: i64) -> Result<(), Error> {
        till.begin().await?;
        let Some(mut batch) = self.next_batch(newest_id) else {
            return till.commit(Effect::default()).await;
        };
        let (first, last) = (batch.number * IDS_PER_BATCH + 1, (batch.number + 1) * IDS_PER_BATCH);
        let freed = till.ids(FREE_SEATS, &[&first, &last]).await?;
        let bookings = till.ids(DELETE_BOOKINGS, &[&first, &last, &freed]).await?;
        let payments = till.ids(DELETE_PAYMENTS, &[&bookings]).await?;
        self.progress.lock().doubtful_payments.entry(batch.number).or_default().extend(&payments);
        till.commit(Effect::default()).await?;
        batch.is_done = true;
        let mut progress = self.progress.lock();
        // What an earlier try found is gone too, by that try or by this one.
        let mut gone = progress.doubtful_payments.remove(&batch.number).unwrap_or_default();
        gone.sort_unstable();
        gone.dedup();
        progress.deleted_payments.extend(gone);
        Ok(())
    }

    fn next_batch(&self, newest_id: i64) -> Option<Batch<'_>> {
        let mut progress = self.progress.lock();
        let number =
            progress.to_repeat.pop().unwrap_or(self.share.batch_from(progress.batches_begun));
        (number < self.batches_due(newest_id)).then(|| {
            progress.batches_begun = progress.batches_begun.max(number + 1);
            Batch { history: self, number, is_done: false }
        })
    }

    fn batches_due(&self, newest_id: i64) -> i64 {
        (newest_id - self.last_id) / IDS_PER_BATCH
    }

    /// Returns how many batches are left undone, beyond a twentieth of all and one for each driver.
    pub fn batches_overdue(&self, newest_id: i64) -> u64 {
        let (progress, due) = (self.progress.lock(), self.batches_due(newest_id));
        let undone = due - progress.batches_begun + progress.to_repeat.len() as i64;
        (undone - due / 20 - self.share.drivers).max(0) as u64
    }

    /// Turns the `stored` payments into those that the run's sales would have left, had none been
    /// deleted. Returns how many loaded ones are missing, and how many deleted ones are still there.
    pub fn undo_deletions(&self, stored: &mut Vec<i64>) -> (u64, u64) {
        let progress = self.progress.lock();
        stored.sort_unstable();
        let deleted = progress.deleted_payments.iter();
        let survivors = deleted.clone().filter(|id| stored.binary_search(id).is_ok()).count();
        stored.extend(deleted.chain(progress.doubtful_payments.values().flatten()));
        stored.sort_unstable();
        stored.dedup();
        let loaded = stored.partition_point(|&id| id <= self.last_id);
        stored.drain(..loaded);
        (self.loaded_ids().count().abs_diff(loaded) as u64, survivors as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_payment_whose_deletion_went_unanswered_may_be_there_or_not() {
        let doubtful_payments = [(0, vec![4])].into();
        let progress =
            Progress { deleted_payments: vec![2, 7], doubtful_payments, ..Progress::default() };
        let history =
            History { last_id: 6, progress: progress.into(), ..History::new(1, Share::default()) };
        let cases = [
            (vec![8, 6], (0, 0)),
            (vec![4, 6, 8], (0, 0)),
            (vec![8], (1, 0)),
            (vec![6, 7, 8], (0, 1)),
        ];
        for (mut stored, expected) in cases {
            assert_eq!(history.undo_deletions(&mut stored), expected);
            assert_eq!(stored, [7, 8]);
        }
    }
}
