//! How several drivers divide a long haul among them.
//!
//! They take turns at the batches of ids, and a seat belongs to the driver that has the id of its
//! first booking. So no driver changes another's rows, and each can audit its own.

use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};

/// The ids that one transaction clears. It then stays below the 2,048 rows of a large one.
pub const IDS_PER_BATCH: i64 = 400;

/// One driver's share.
#[derive(Clone, Copy)]
pub struct Share {
    /// Counts from 0.
    pub index: i64,
    pub drivers: i64,
}

impl Share {
    pub fn has_id(self, id: i64) -> bool {
        batch_of(id) % self.drivers == self.index
    }

    /// Returns the first of its batches from `batch` on.
    pub fn batch_from(self, batch: i64) -> i64 {
        batch + (self.index - batch).rem_euclid(self.drivers)
    }

    /// Returns the first of its ids after `id`.
    pub fn id_after(self, id: i64) -> i64 {
        (id + 1).max(self.batch_from(batch_of(id + 1)) * IDS_PER_BATCH + 1)
    }
}

impl Default for Share {
    fn default() -> Self {
        Self { index: 0, drivers: 1 }
    }
}

impl FromStr for Share {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (number, drivers) = text.split_once('/').context("expected two numbers, as in 2/5")?;
        let (number, drivers): (u16, u16) = (number.parse()?, drivers.parse()?);
        ensure!((1..=drivers).contains(&number), "the first number must be from 1 to the second");
        Ok(Self { index: (number - 1).into(), drivers: drivers.into() })
    }
}

pub fn batch_of(id: i64) -> i64 {
    (id - 1) / IDS_PER_BATCH
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_id_is_used_by_exactly_one_driver() {
        let mut used = Vec::new();
        for share in ["1/3", "2/3", "3/3"].map(|text| text.parse::<Share>().unwrap()) {
            let ids = std::iter::successors(Some(450), |&id| Some(share.id_after(id)));
            let ids = ids.skip(1).take_while(|&id| id <= 5000);
            used.extend(ids.inspect(|&id| assert!(share.has_id(id))));
        }
        used.sort_unstable();
        assert_eq!(used, Vec::from_iter(451..=5000));
    }

    #[test]
    fn a_driver_must_be_one_of_its_number() {
        for text in ["0/2", "3/2", "1/0", "2", "a/b"] {
            assert!(text.parse::<Share>().is_err(), "{text}");
        }
    }
}
