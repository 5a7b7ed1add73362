//! The arithmetic of a sequence, and the claims of those who move its page.
//!
//! The page holds a ceiling: no value beyond it has been handed out. See
//! `crates/extension/src/sequences/README.md`.

use interlock_writeset::{Claim, Key};
use serde::{Deserialize, Serialize};

use crate::keys;

/// Values that are taken at once are at most one part in this many of what remains, so that little is
/// lost with them near the end of a sequence.
const REMAINDER_PARTS: i128 = 16;

/// `last_value` and `is_called`, as a sequence's page has them.
pub type State = (i64, bool);

/// A sequence's definition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    pub increment: i64,
    pub min: i64,
    pub max: i64,
    pub cycle: bool,
}

impl Limits {
    /// Whether a sequence in `state` has got further than one in `other`.
    pub fn is_beyond(&self, state: State, other: State) -> bool {
        (self.successor(state) - self.successor(other)).signum() == self.increment.signum().into()
    }

    /// The state after up to `count` more values. Most are left of those that fit into a column which holds up to `column_max`.
    pub fn skip(self, state: State, count: u64, column_max: i64) -> State {
        let (min, max) = (self.min.max(-column_max - 1), self.max.min(column_max));
        let limits = if (min..=max).contains(&state.0) { Self { min, max, ..self } } else { self };
        Values::after(state, limits, count).filter(|_| count > 0).map_or(state, |it| it.end())
    }

    /// The value that follows, whether or not it is within bounds.
    fn successor(&self, (last_value, is_called): State) -> i128 {
        i128::from(last_value) + if is_called { self.increment.into() } else { 0 }
    }
}

/// Successive values of a sequence. They never wrap around.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Values {
    next: i64,
    increment: i64,
    count: u64,
}

impl Values {
    /// The values that follow `state`: at least one, and up to `wanted`. None if the sequence has ended.
    pub fn after(state: State, limits: Limits, wanted: u64) -> Option<Self> {
        let (min, max) = (i128::from(limits.min), i128::from(limits.max));
        let step = i128::from(limits.increment);
        let (start, end) = if step > 0 { (min, max) } else { (max, min) };
        let mut next = limits.successor(state);
        if !(min..=max).contains(&next) {
            next = limits.cycle.then_some(start)?;
        }
        let share = ((end - next) / step / REMAINDER_PARTS) as u64;
        Some(Self {
            next: next as i64,
            increment: limits.increment,
            count: wanted.min(share).max(1),
        })
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    /// The state of a sequence that has given all of these.
    pub fn end(&self) -> State {
        (self.nth(self.count.wrapping_sub(1)), true)
    }

    /// Removes the first `count` values, or as many as there are.
    pub fn split_off_front(&mut self, count: u64) -> Self {
        let front = Self { count: count.min(self.count), ..*self };
        (self.next, self.count) = (self.nth(front.count), self.count - front.count);
        front
    }

    /// These and then `later`, unless there is a gap or a wrap between them.
    pub fn followed_by(self, later: Self) -> Option<Self> {
        let is_next = self.end().0.checked_add(self.increment) == Some(later.next);
        is_next.then_some(Self { count: self.count + later.count, ..self })
    }

    pub fn pop_front(&mut self) -> Option<i64> {
        (self.count > 0).then(|| self.split_off_front(1).next)
    }

    fn nth(&self, index: u64) -> i64 {
        self.next.wrapping_add(self.increment.wrapping_mul(index as i64))
    }
}

/// What a write set needs in order to move the page of the sequence whose name has this key.
pub struct PageClaims {
    /// The name leads to the same sequence as before, with the same definition.
    pub definition: [Claim; 2],
    /// Nobody else has moved the page.
    pub state: Claim,
}

impl PageClaims {
    pub fn of(name: Key) -> Self {
        let definition = [name, keys::SCHEMA_EPOCH].map(Claim::shared);
        Self { definition, state: Claim::exclusive(keys::sequence_state(name)) }
    }

    pub fn all(&self) -> [Claim; 3] {
        [self.definition[0], self.definition[1], self.state]
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// What `nextval` does on one server.
    fn nextval(state: &mut State, limits: Limits) -> Option<i64> {
        if state.1 {
            let next = state.0.checked_add(limits.increment);
            let restart = if limits.increment > 0 { limits.min } else { limits.max };
            let within = next.filter(|next| (limits.min..=limits.max).contains(next));
            state.0 = within.or(limits.cycle.then_some(restart))?;
        }
        state.1 = true;
        Some(state.0)
    }

    #[test]
    fn a_loss_skips_no_more_than_a_small_part_of_what_a_column_can_hold() {
        let up = Limits { increment: 1, min: 1, max: i64::MAX, cycle: false };
        assert_eq!(up.skip((7, true), 100_000_000, i64::MAX), (100_000_007, true));
        assert_eq!(up.skip((1, false), 100_000_000, 32_767), (2_047, true));
        assert_eq!(up.skip((i64::MAX, true), 100_000_000, 32_767), (i64::MAX, true));
        assert_eq!(up.skip((7, true), 0, i64::MAX), (7, true));
        let down = Limits { increment: -2, min: i64::MIN, max: -1, cycle: false };
        assert_eq!(down.skip((-1, true), 100_000_000, i64::MAX), (-200_000_001, true));
    }

    fn edge() -> impl Strategy<Value = i64> {
        prop_oneof![-300i64..300, i64::MAX - 300..=i64::MAX, i64::MIN..i64::MIN + 300]
    }

    proptest! {
        #[test]
        fn ranges_give_the_values_of_one_server(
            mut bounds in [edge(), edge(), edge()],
            increment in prop_oneof![-3i64..4, edge()].prop_filter("moves", |step| *step != 0),
            cycle: bool,
            sizes in prop::collection::vec(0u64..50, 1..40),
        ) {
            bounds.sort_unstable();
            let limits = Limits { increment, min: bounds[0], max: bounds[2], cycle };
            let (mut ceiling, mut model) = ((bounds[1], false), (bounds[1], false));
            for wanted in sizes {
                let Some(mut values) = Values::after(ceiling, limits, wanted) else {
                    prop_assert_eq!(nextval(&mut model, limits), None);
                    break;
                };
                prop_assert!(cycle || limits.is_beyond(values.end(), ceiling));
                ceiling = values.end();
                while let Some(value) = values.pop_front() {
                    prop_assert_eq!(Some(value), nextval(&mut model, limits));
                }
                prop_assert_eq!(ceiling, model);
            }
        }
    }
}
