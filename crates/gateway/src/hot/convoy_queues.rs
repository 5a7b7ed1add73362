//! Where riders wait for their convoy. A line has exactly one conductor on its
//! way, so each method says whether the caller must send for one.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::hash::Hash;

use rustc_hash::FxHashMap;

/// Riders in one convoy. More would outstay the turn, and have more to lose together.
const RIDERS_MAX: usize = 64;

/// Each rider is a client that waits, so their number is bounded.
pub struct Lines<Route, Rider>(FxHashMap<Route, VecDeque<Rider>>);

#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conductor {
    Needed,
    NotNeeded,
}

impl<Route, Rider> Default for Lines<Route, Rider> {
    fn default() -> Self {
        Self(FxHashMap::default())
    }
}

impl<Route: Clone + Eq + Hash, Rider> Lines<Route, Rider> {
    pub fn join(&mut self, route: &Route, rider: Rider) -> Conductor {
        let (line, conductor) = self.line(route);
        line.push_back(rider);
        conductor
    }

    /// Riders that were left behind through no fault of their own keep their places.
    pub fn put_back(&mut self, route: &Route, riders: Vec<Rider>) -> Conductor {
        if riders.is_empty() {
            return Conductor::NotNeeded;
        }
        let (line, conductor) = self.line(route);
        riders.into_iter().rev().for_each(|rider| line.push_front(rider));
        conductor
    }

    /// Takes a rider out, unless its convoy has left with it. The conductor comes all the same.
    pub fn leave(&mut self, route: &Route, is_it: impl Fn(&Rider) -> bool) -> Option<Rider> {
        let line = self.0.get_mut(route)?;
        line.remove(line.iter().position(is_it)?)
    }

    /// The conductor's turn has come. It takes no more than it has time and room for, if that is known.
    pub fn depart(&mut self, route: &Route, riders_max: Option<usize>) -> (Vec<Rider>, Conductor) {
        let mut riders = Vec::from(self.0.remove(route).unwrap_or_default());
        let room = riders_max.unwrap_or(RIDERS_MAX).min(RIDERS_MAX);
        let behind = riders.split_off(riders.len().min(room));
        (riders, self.put_back(route, behind))
    }

    fn line(&mut self, route: &Route) -> (&mut VecDeque<Rider>, Conductor) {
        match self.0.entry(route.clone()) {
            Entry::Occupied(line) => (line.into_mut(), Conductor::NotNeeded),
            Entry::Vacant(place) => (place.insert(VecDeque::new()), Conductor::Needed),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_rider_can_leave_only_until_it_departs_and_its_conductor_takes_the_next() {
        let mut lines = Lines::default();
        assert_eq!(lines.join(&(), 1), Conductor::Needed);
        assert_eq!(lines.leave(&(), |&it| it == 1), Some(1));
        assert_eq!(lines.join(&(), 2), Conductor::NotNeeded);
        assert_eq!(lines.depart(&(), None), (vec![2], Conductor::NotNeeded));
        assert_eq!(lines.leave(&(), |&it| it == 2), None);
    }

    #[test]
    fn those_for_whom_there_is_no_time_wait_for_the_next_conductor() {
        let mut lines = Lines::default();
        (0..100).for_each(|rider| _ = lines.join(&(), rider));
        assert_eq!(lines.depart(&(), Some(2)), (vec![0, 1], Conductor::Needed));
        assert_eq!(lines.depart(&(), Some(1000)).0.len(), RIDERS_MAX);
    }

    proptest! {
        #[test]
        fn everyone_departs_in_order_and_nobody_waits_without_a_conductor(
            steps in prop::collection::vec((0..100usize, 0..10usize), 1..30),
        ) {
            let (mut lines, mut joined, mut departed) = (Lines::default(), 0, Vec::new());
            let mut on_the_way = 0;
            let count = |conductor| usize::from(conductor == Conductor::Needed);
            for (arrivals, left_behind) in steps {
                for _ in 0..arrivals {
                    on_the_way += count(lines.join(&(), joined));
                    joined += 1;
                }
                if on_the_way > 0 {
                    let (mut riders, next) = lines.depart(&(), None);
                    let behind = riders.split_off(riders.len().saturating_sub(left_behind));
                    on_the_way = on_the_way - 1 + count(next) + count(lines.put_back(&(), behind));
                    departed.extend(riders);
                }
                prop_assert_eq!(on_the_way, usize::from(departed.len() < joined));
                prop_assert_eq!(lines.0.len(), on_the_way);
            }
            prop_assert!(departed.iter().copied().eq(0..departed.len()));
        }
    }
}
