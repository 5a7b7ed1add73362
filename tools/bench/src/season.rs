//! The timetable that goes on sale in an opening: which seat each buyer wants.
//!
//! Its services follow the history's, and begin empty. Drivers take turns at them, so each knows
//! which of its seats are free without asking.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicI32, AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;
use tokio_postgres::Client;

use crate::railway::SEATS_PER_SERVICE;
use crate::share::Share;

/// One buyer in twenty comes to give back a seat of this season.
const REFUND_SHARE: f64 = 0.05;

/// Half of the buyers first ask for the first quarter of the services.
const UNEVENNESS: i32 = 2;

/// Seats are taken this far apart, so that two sales in a row seldom share a page.
const STRIDE: i32 = 211;
const STRIDE_INVERSE: i32 = 391;
const _: () = assert!(STRIDE * STRIDE_INVERSE % SEATS_PER_SERVICE == 1);

/// A buyer who has found this many services full takes the season for sold out.
const FULL_SERVICES_MAX: usize = 1000;

pub struct Season {
    /// This driver's services, each with the number of its seats that have been asked for.
    services: Vec<(i32, AtomicI32)>,
    latecomers: AtomicU64,
}

impl Season {
    pub fn new(services: RangeInclusive<i32>, share: Share) -> Result<Self> {
        let own = services.skip(share.index as usize).step_by(share.drivers as usize);
        let services: Vec<_> = own.map(|service| (service, AtomicI32::new(0))).collect();
        ensure!(!services.is_empty(), "there are too few seats for so many drivers");
        Ok(Self { services, latecomers: AtomicU64::new(0) })
    }

    /// Returns a service, and a seat of it that is free or is to be given back.
    pub fn draw(&self, random: &mut SmallRng) -> (i32, i32) {
        let wants_refund = random.random_bool(REFUND_SHARE);
        let mut full_services = 0;
        loop {
            let place = random.random::<f64>().powi(UNEVENNESS) * self.services.len() as f64;
            let (service, taken) = &self.services[place as usize];
            let is_sold_out = full_services == FULL_SERVICES_MAX;
            self.latecomers.fetch_add(is_sold_out.into(), Relaxed);
            let nth = match taken.load(Relaxed) {
                taken @ 1.. if wants_refund || is_sold_out => Ok(random.random_range(0..taken)),
                _ => taken.fetch_update(Relaxed, Relaxed, |it| {
                    (it < SEATS_PER_SERVICE).then_some(it + 1)
                }),
            };
            match nth {
                Ok(nth) => return (*service, 1 + nth * STRIDE % SEATS_PER_SERVICE),
                Err(_) => full_services += 1,
            }
        }
    }

    /// How many buyers found no free seat, and so did not do what an opening's buyers do.
    pub fn latecomers(&self) -> u64 {
        self.latecomers.load(Relaxed)
    }

    /// Goes on after the seats that an earlier run has sold.
    pub async fn resume(&self, client: &Client) -> Result<()> {
        let sql = format!(
            "SELECT service, 1 + max((seat - 1) * {STRIDE_INVERSE} % {SEATS_PER_SERVICE}) FROM seat
             WHERE service >= $1 AND booking IS NOT NULL GROUP BY service"
        );
        for row in client.query(&sql, &[&self.services[0].0]).await? {
            if let Ok(at) = self.services.binary_search_by_key(&row.get(0), |it| it.0) {
                self.services[at].1.store(row.get(1), Relaxed);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;

    use super::*;

    #[test]
    fn drivers_sell_every_seat_between_them_before_any_is_sold_out() {
        let (mut random, mut seats, mut draws) = (SmallRng::seed_from_u64(1), BTreeSet::new(), 0);
        for share in ["1/2", "2/2"] {
            let season = Season::new(11..=15, share.parse().unwrap()).unwrap();
            while season.latecomers() == 0 {
                seats.insert(season.draw(&mut random));
                draws += 1;
            }
        }
        let all = (11..=15).flat_map(|it| (1..=SEATS_PER_SERVICE).map(move |seat| (it, seat)));
        assert_eq!(seats, all.collect());
        assert!((2580..2700).contains(&draws), "a twentieth of {draws} should be refunds");
    }
}
