//! The arithmetic of leasing a sequence's values to members.
//!
//! A sequence's replicated state is the last value leased to anyone. A member that needs values
//! moves that mark through the log, and then hands out what lies between.

use std::time::Duration;

/// A lease used up faster than this is followed by one twice the size, so a busy member asks the
/// group a few times a second, and a quiet one takes values singly and leaves no gaps.
const BUSY_LIFETIME: Duration = Duration::from_millis(250);

/// After this long, a lease is given up if another member has leased later values. So values
/// grow with time across the group, to within about this much.
const STALE_AGE: Duration = Duration::from_secs(1);

/// Values in one lease. A crash or a pause wastes at most this many.
const LEASE_VALUES_MAX: u64 = 1 << 16;

/// A lease takes at most one part in this many of what remains, so that no member reports the
/// end of a sequence while another sits on many unused values.
const REMAINDER_PARTS: u64 = 16;

/// A sequence's definition.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub increment: i64,
    pub min: i64,
    pub max: i64,
    pub cycle: bool,
}

/// Values that one member alone may hand out. Times are on any one monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lease {
    next: i64,
    last: i64,
    increment: i64,
    size: u64,
    left: u64,
    granted_at: Duration,
}

impl Lease {
    /// Up to `wanted` values after the mark `last_value`; none if the sequence has ended.
    pub fn after(
        (last_value, is_called): (i64, bool),
        limits: Limits,
        wanted: u64,
        now: Duration,
    ) -> Option<Self> {
        let (min, max) = (i128::from(limits.min), i128::from(limits.max));
        let step = i128::from(limits.increment);
        let (start, end) = if step > 0 { (min, max) } else { (max, min) };
        let mut next = i128::from(last_value) + if is_called { step } else { 0 };
        if !(min..=max).contains(&next) {
            next = limits.cycle.then_some(start)?;
        }
        let share = ((end - next) / step / i128::from(REMAINDER_PARTS)) as u64;
        let size = wanted.min(share).clamp(1, LEASE_VALUES_MAX);
        let last = (next + step * i128::from(size - 1)) as i64;
        let increment = limits.increment;
        Some(Self { next: next as i64, last, increment, size, left: size, granted_at: now })
    }

    /// The mark that this lease leaves.
    pub fn last(&self) -> i64 {
        self.last
    }

    pub fn granted_at(&self) -> Duration {
        self.granted_at
    }

    pub fn is_stale(&self, now: Duration) -> bool {
        now.saturating_sub(self.granted_at) > STALE_AGE
    }

    pub fn draw(&mut self) -> Option<i64> {
        self.left = self.left.checked_sub(1)?;
        let value = self.next;
        self.next = value.wrapping_add(self.increment);
        Some(value)
    }

    /// The value that [`draw`](Self::draw) gave last.
    pub fn last_drawn(&self) -> Option<i64> {
        (self.left < self.size).then(|| self.next.wrapping_sub(self.increment))
    }

    /// How many values to ask for after this lease: what the member would use in a
    /// [`BUSY_LIFETIME`] at the rate it used these, but no more than twice as many.
    pub fn wanted_next(&self, now: Duration) -> u64 {
        let lifetime = now.saturating_sub(self.granted_at).as_micros().max(1);
        let used = u128::from(self.size - self.left);
        (used * BUSY_LIFETIME.as_micros() / lifetime).min(2 * u128::from(self.size)) as u64
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const NOW: Duration = Duration::ZERO;

    /// What `nextval` does on one server.
    fn nextval(state: &mut (i64, bool), limits: Limits) -> Option<i64> {
        if state.1 {
            let next = state.0.checked_add(limits.increment);
            let restart = if limits.increment > 0 { limits.min } else { limits.max };
            let within = next.filter(|next| (limits.min..=limits.max).contains(next));
            state.0 = within.or(limits.cycle.then_some(restart))?;
        }
        state.1 = true;
        Some(state.0)
    }

    fn edge() -> impl Strategy<Value = i64> {
        prop_oneof![-300i64..300, i64::MAX - 300..=i64::MAX, i64::MIN..i64::MIN + 300]
    }

    proptest! {
        #[test]
        fn leases_give_the_values_of_one_server(
            mut bounds in [edge(), edge(), edge()],
            increment in prop_oneof![-3i64..4, edge()].prop_filter("moves", |step| *step != 0),
            cycle: bool,
            sizes in prop::collection::vec(0u64..50, 1..40),
        ) {
            bounds.sort_unstable();
            let limits = Limits { increment, min: bounds[0], max: bounds[2], cycle };
            let (mut mark, mut model) = ((bounds[1], false), (bounds[1], false));
            for wanted in sizes {
                let Some(mut lease) = Lease::after(mark, limits, wanted, NOW) else {
                    prop_assert_eq!(nextval(&mut model, limits), None);
                    break;
                };
                mark = (lease.last(), true);
                prop_assert_eq!(lease.last_drawn(), None);
                while let Some(value) = lease.draw() {
                    prop_assert_eq!(lease.last_drawn(), Some(value));
                    prop_assert_eq!(Some(value), nextval(&mut model, limits));
                }
                prop_assert_eq!(mark, model);
            }
        }
    }

    #[test]
    fn leases_grow_with_demand_and_shrink_without_it() {
        let limits = Limits { increment: 1, min: 1, max: i64::MAX, cycle: false };
        let mut lease = Lease::after((1, false), limits, 100, NOW).unwrap();
        while lease.draw().is_some() {}
        assert_eq!(lease.wanted_next(Duration::from_millis(1)), 200);
        assert_eq!(lease.wanted_next(Duration::from_millis(500)), 50);
        assert_eq!(lease.wanted_next(Duration::from_secs(60)), 0);
    }
}
