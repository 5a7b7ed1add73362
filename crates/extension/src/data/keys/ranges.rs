//! Places the values of a column that is compared by `&&` on a line of integers, so that ranges
//! which overlap have a point in common there too.

use std::ops::RangeInclusive;
use std::rc::Rc;

use interlock_changes::overlap::Grid;
use interlock_writeset::{Claim, Key};
use pgrx::pg_sys::{self, Datum, Oid};

use super::comparison::code_of;
use crate::data::values::{Container, Type};

/// A multirange with more ranges than this is claimed from its first point to its last.
const RANGES_MAX: usize = 4;

/// Up to here, a `f64` holds every integer and its neighbours. All beyond it counts as one point.
const EXACT_MAX: f64 = (1u64 << 52) as f64;

/// A column of ranges or multiranges whose bounds are ordered in a way that we know.
pub struct RangeColumn {
    of_type: Rc<Type>,
    bounds: Bounds,
}

/// What a range's bounds are.
#[derive(Clone, Copy)]
enum Bounds {
    Int4,
    Int8,
    Date,
    Microseconds,
    Float8,
    Numeric,
}

impl RangeColumn {
    /// `None` unless `function` is PostgreSQL's own test for overlap, and the bounds are known.
    pub fn new(function: Oid, of_type: Rc<Type>) -> Option<Self> {
        let entry = match (code_of(function)?.as_str(), of_type.container.as_ref()?) {
            ("range_overlaps", Container::Range { entry, .. })
            | ("multirange_overlaps_multirange", Container::Multirange { entry, .. }) => *entry,
            _ => return None,
        };
        // SAFETY: entries of the type cache are never freed.
        let bounds = match code_of(unsafe { (*entry).rng_cmp_proc_finfo.fn_oid })?.as_str() {
            "btint4cmp" => Bounds::Int4,
            "btint8cmp" => Bounds::Int8,
            "date_cmp" => Bounds::Date,
            "timestamp_cmp" | "time_cmp" => Bounds::Microseconds,
            "btfloat8cmp" => Bounds::Float8,
            "numeric_cmp" => Bounds::Numeric,
            _ => return None,
        };
        Some(Self { of_type, bounds })
    }

    /// Appends the claims for a value. An empty one overlaps nothing, and has none.
    ///
    /// # Safety
    /// `value` is of the column's type.
    pub unsafe fn claim(&self, root: Key, value: Datum, claims: &mut Vec<Claim>) {
        // SAFETY: as the caller promises.
        let mut ranges = unsafe { self.points(&self.of_type, value) };
        // Those of a multirange are in order.
        if let [first, .., last] = ranges.as_slice()
            && ranges.len() > RANGES_MAX
        {
            ranges = vec![*first.start()..=*last.end()];
        }
        ranges.into_iter().for_each(|range| self.bounds.grid().claim(root, range, claims));
    }

    /// # Safety
    /// `value` is of this type, which is the column's or that of its ranges.
    unsafe fn points(&self, of_type: &Type, value: Datum) -> Vec<RangeInclusive<i64>> {
        let container = of_type.container.as_ref().expect("a range is a container");
        // SAFETY: as the caller promises, and each part comes with its own type.
        unsafe {
            let (is_inclusive, parts) = container.split(value);
            if let Container::Multirange { range, .. } = container {
                let ranges = parts.iter().filter_map(|part| part.value);
                return ranges.flat_map(|value| self.points(range, value)).collect();
            }
            let [lower, upper] = parts.as_slice() else { return Vec::new() };
            // An exclusive lower bound keeps its point, since `(1,2)` need not be empty.
            let first = lower.value.map_or(i64::MIN, |bound| self.bounds.point_at(bound));
            let last = upper.value.map_or(i64::MAX, |bound| match is_inclusive[1] {
                0 => self.bounds.point_below(bound),
                _ => self.bounds.point_at(bound),
            });
            vec![first..=last]
        }
    }
}

impl Bounds {
    fn grid(self) -> &'static Grid {
        match self {
            Self::Int4 | Self::Int8 | Self::Float8 | Self::Numeric => &Grid::INTEGERS,
            Self::Date => &Grid::DAYS,
            Self::Microseconds => &Grid::MICROSECONDS,
        }
    }

    /// The point that stands for a value. A greater value never has a smaller one.
    ///
    /// # Safety
    /// `value` is such a bound.
    unsafe fn point_at(self, value: Datum) -> i64 {
        match self {
            Self::Int4 | Self::Date => (value.value() as i32).into(),
            Self::Int8 | Self::Microseconds => value.value() as i64,
            Self::Float8 => point_of(float(value).floor()),
            // SAFETY: as the caller promises.
            Self::Numeric => point_of(unsafe { rounded(pg_sys::F_FLOOR_NUMERIC, value) }),
        }
    }

    /// The last point that stands for any smaller value.
    ///
    /// # Safety
    /// `value` is such a bound.
    unsafe fn point_below(self, value: Datum) -> i64 {
        // SAFETY: as the caller promises.
        unsafe {
            match self {
                Self::Float8 => point_of(float(value).ceil() - 1.0),
                Self::Numeric => point_of(rounded(pg_sys::F_CEIL_NUMERIC, value) - 1.0),
                _ => self.point_at(value).saturating_sub(1),
            }
        }
    }
}

/// PostgreSQL sorts NaN after every number.
fn point_of(whole: f64) -> i64 {
    (if whole.is_nan() { EXACT_MAX } else { whole.clamp(-EXACT_MAX, EXACT_MAX) }) as i64
}

fn float(value: Datum) -> f64 {
    f64::from_bits(value.value() as u64)
}

/// # Safety
/// `value` is a `numeric`, and `function` rounds one.
unsafe fn rounded(function: u32, value: Datum) -> f64 {
    // SAFETY: as the caller promises.
    unsafe {
        let whole = pg_sys::OidFunctionCall1Coll(function.into(), Oid::INVALID, value);
        let convert = pg_sys::numeric_float8_no_overflow;
        pgrx::direct_function_call(convert, &[Some(whole)]).expect("it never returns null")
    }
}
