//! Claims for a range, which conflict with those of every range that overlaps it.
//!
//! This is locking at several granularities. The line is divided into cells, each of those into
//! smaller ones, and so on. A range claims exclusively a few cells that together cover it, and
//! shares every larger cell that contains one of them, up to the root, which is the whole line.
//!
//! If two ranges have a point in common, each has an exclusive cell around that point. Either those
//! are the same cell, or the larger is one that the other range shares. So the claims conflict,
//! however coarsely either range was covered.

use std::ops::RangeInclusive;

use interlock_writeset::{Claim, Key};

use crate::keys::within;

/// The most claims for a range within one [`Zone`]. A range that would need more is rounded
/// outward to larger cells, and may then conflict with a neighbour that it does not overlap.
const CLAIMS_MAX: i128 = 64;

const SECOND: i64 = 1_000_000;
const MINUTE: i64 = 60 * SECOND;
const HOUR: i64 = 60 * MINUTE;
const DAY: i64 = 24 * HOUR;

/// How a line is divided. Changing one changes verdicts, so all members must agree on it.
#[derive(Debug)]
pub struct Grid(&'static [Zone]);

/// A stretch of the line, and the widths of its cells. Each width divides the one before it.
#[derive(Debug)]
struct Zone {
    points: RangeInclusive<i64>,
    widths: &'static [i64],
}

impl Grid {
    /// Small numbers, such as the stops of a train, have few levels and so make few claims.
    pub const INTEGERS: Self = {
        const WIDTHS: &[i64] = &[1 << 32, 1 << 24, 1 << 18, 1 << 12, 1 << 8, 1 << 4, 1];
        Self(&[
            Zone { points: i64::MIN..=-1, widths: WIDTHS },
            Zone { points: 0..=255, widths: &[16, 1] },
            Zone { points: 256..=i64::MAX, widths: WIDTHS },
        ])
    };

    pub const DAYS: Self = Self(&[Zone { points: i64::MIN..=i64::MAX, widths: &[256, 16, 1] }]);

    /// Its cells begin where appointments do, so that those that merely touch do not conflict.
    pub const MICROSECONDS: Self = Self(&[Zone {
        points: i64::MIN..=i64::MAX,
        widths: &[
            256 * DAY,
            16 * DAY,
            DAY,
            6 * HOUR,
            HOUR,
            15 * MINUTE,
            MINUTE,
            10 * SECOND,
            SECOND,
        ],
    }]);

    /// Appends the claims for the points of `range`, on the line whose key is `root`. An exclusive
    /// claim on `root` conflicts with them all.
    pub fn claim(&self, root: Key, range: RangeInclusive<i64>, claims: &mut Vec<Claim>) {
        for zone in self.0 {
            let first = *range.start().max(zone.points.start());
            let last = *range.end().min(zone.points.end());
            if first <= last {
                let whole = Piece { cell: root, first: first.into(), last: last.into() };
                cover(whole, zone.widths, claims);
            }
        }
    }
}

/// The points of a range that lie within one cell.
#[derive(Clone, Copy)]
struct Piece {
    cell: Key,
    first: i128,
    last: i128,
}

impl Piece {
    /// The numbers of the cells of this width that hold its points.
    fn cells(self, width: i128) -> RangeInclusive<i128> {
        self.first.div_euclid(width)..=self.last.div_euclid(width)
    }

    fn part(self, width: i128, number: i128) -> Self {
        let name = [width as i64, number as i64].map(i64::to_le_bytes);
        Self {
            cell: within(self.cell, name.as_flattened()),
            first: self.first.max(number * width),
            last: self.last.min((number + 1) * width - 1),
        }
    }
}

/// Divides the cells that a range fills only in part, a level at a time, while claims are left.
fn cover(whole: Piece, widths: &[i64], claims: &mut Vec<Claim>) {
    // These are the cells at the range's two ends, or the one that holds it all.
    let mut partly_filled = vec![whole];
    let mut claims_left = CLAIMS_MAX - 1;
    for width in widths.iter().map(|&width| i128::from(width)) {
        let cells = partly_filled.iter().map(|piece| piece.cells(width));
        claims_left -= cells.map(|cells| cells.end() - cells.start() + 1).sum::<i128>();
        if claims_left < 0 {
            break;
        }
        for piece in std::mem::take(&mut partly_filled) {
            claims.push(Claim::shared(piece.cell));
            for part in piece.cells(width).map(|number| piece.part(width, number)) {
                if part.last - part.first + 1 == width {
                    claims.push(Claim::exclusive(part.cell));
                } else {
                    partly_filled.push(part);
                }
            }
        }
    }
    claims.extend(partly_filled.iter().map(|piece| Claim::exclusive(piece.cell)));
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const GRIDS: [&Grid; 3] = [&Grid::INTEGERS, &Grid::DAYS, &Grid::MICROSECONDS];

    fn claims(grid: &Grid, range: RangeInclusive<i64>) -> Vec<Claim> {
        let mut claims = Vec::new();
        grid.claim(Key::from_hash(2), range, &mut claims);
        claims
    }

    fn conflict(grid: &Grid, one: RangeInclusive<i64>, other: RangeInclusive<i64>) -> bool {
        let other = claims(grid, other);
        claims(grid, one).iter().flat_map(|claim| claim.rivals()).any(|it| other.contains(&it))
    }

    /// Of every magnitude, from 0 to the largest.
    fn distance() -> impl Strategy<Value = i64> {
        (0..=i64::MAX, 0..64).prop_map(|(bits, shift)| bits >> shift)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn ranges_with_a_common_point_conflict(
            grid in 0..GRIDS.len(),
            point in prop_oneof![distance(), distance().prop_map(|it| -it - 1)],
            reaches in prop::array::uniform4(prop_oneof![Just(0), distance()]),
        ) {
            let [one, other] = [0, 2]
                .map(|at| point.saturating_sub(reaches[at])..=point.saturating_add(reaches[at + 1]));
            let zones = GRIDS[grid].0.len();
            prop_assert!(claims(GRIDS[grid], one.clone()).len() <= CLAIMS_MAX as usize * zones);
            prop_assert!(conflict(GRIDS[grid], one, other));
        }

        #[test]
        fn neighbours_of_up_to_256_integers_or_days_do_not_conflict(
            grid in 0..2usize,
            border in prop_oneof![-600..600i64, any::<i32>().prop_map(i64::from)],
            before in 1..=256i64,
            after in 1..=256i64,
        ) {
            prop_assert!(!conflict(GRIDS[grid], border - before..=border - 1, border..=border + after - 1));
        }

        #[test]
        fn neighbours_of_whole_minutes_up_to_a_day_or_quarter_hours_up_to_a_month_do_not_conflict(
            (unit, before, after) in prop_oneof![
                (Just(MINUTE), 1..=1440i64, 1..=1440i64),
                (Just(15 * MINUTE), 1..=31 * 96i64, 1..=31 * 96i64),
            ],
            border in -100_000..10_000_000i64,
        ) {
            let range = |from: i64, to: i64| from * unit..=to * unit - 1;
            let (one, other) = (range(border - before, border), range(border, border + after));
            prop_assert!(!conflict(&Grid::MICROSECONDS, one, other));
        }
    }

    #[test]
    fn a_few_legs_of_a_journey_make_few_claims() {
        assert_eq!(claims(&Grid::INTEGERS, 1..=4).len(), 6);
    }
}
