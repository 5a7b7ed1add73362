//! The queues in which riders wait for their convoy. Each queue has exactly one runner, the task
//! that will take its riders, so each method says whether the caller must start one.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::hash::Hash;

use rustc_hash::FxHashMap;

/// Riders in one convoy. More would take longer than a turn lasts, and have more to lose together.
const RIDERS_MAX: usize = 64;

/// One queue for each kind of convoy. Each rider is a client that waits, so their number is
/// bounded.
pub struct ConvoyQueues<ConvoyKey, Rider>(FxHashMap<ConvoyKey, VecDeque<Rider>>);

/// Whether the caller must start a runner for the queue.
#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Runner {
    Needed,
    NotNeeded,
}

impl<ConvoyKey, Rider> Default for ConvoyQueues<ConvoyKey, Rider> {
    fn default() -> Self {
        Self(FxHashMap::default())
    }
}

impl<ConvoyKey: Clone + Eq + Hash, Rider> ConvoyQueues<ConvoyKey, Rider> {
    /// Adds a rider at the back of its queue.
    pub fn join(&mut self, key: &ConvoyKey, rider: Rider) -> Runner {
        let (queue, runner) = self.queue(key);
        queue.push_back(rider);
        runner
    }

    /// Returns riders to the front of their queue, when they were left out through no fault of
    /// their own.
    pub fn put_back(&mut self, key: &ConvoyKey, riders: Vec<Rider>) -> Runner {
        if riders.is_empty() {
            return Runner::NotNeeded;
        }
        let (queue, runner) = self.queue(key);
        riders.into_iter().rev().for_each(|rider| queue.push_front(rider));
        runner
    }

    /// Takes a rider out, unless a runner has taken it already. The queue's runner comes all the
    /// same.
    pub fn leave(&mut self, key: &ConvoyKey, is_it: impl Fn(&Rider) -> bool) -> Option<Rider> {
        let queue = self.0.get_mut(key)?;
        queue.remove(queue.iter().position(is_it)?)
    }

    /// Takes the riders of one convoy from the front. The runner calls it when its turn has come.
    pub fn take_riders(&mut self, key: &ConvoyKey) -> (Vec<Rider>, Runner) {
        let mut riders = Vec::from(self.0.remove(key).unwrap_or_default());
        let behind = riders.split_off(riders.len().min(RIDERS_MAX));
        (riders, self.put_back(key, behind))
    }

    fn queue(&mut self, key: &ConvoyKey) -> (&mut VecDeque<Rider>, Runner) {
        match self.0.entry(key.clone()) {
            Entry::Occupied(queue) => (queue.into_mut(), Runner::NotNeeded),
            Entry::Vacant(place) => (place.insert(VecDeque::new()), Runner::Needed),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_rider_can_leave_only_until_it_is_taken_and_its_runner_takes_the_next() {
        let mut convoy_queues = ConvoyQueues::default();
        assert_eq!(convoy_queues.join(&(), 1), Runner::Needed);
        assert_eq!(convoy_queues.leave(&(), |&it| it == 1), Some(1));
        assert_eq!(convoy_queues.join(&(), 2), Runner::NotNeeded);
        assert_eq!(convoy_queues.take_riders(&()), (vec![2], Runner::NotNeeded));
        assert_eq!(convoy_queues.leave(&(), |&it| it == 2), None);
    }

    proptest! {
        #[test]
        fn everyone_is_taken_in_order_and_nobody_waits_without_a_runner(
            steps in prop::collection::vec((0..100usize, 0..10usize), 1..30),
        ) {
            let (mut convoy_queues, mut joined, mut taken) = (ConvoyQueues::default(), 0, Vec::new());
            let mut on_the_way = 0;
            let count = |runner| usize::from(runner == Runner::Needed);
            for (arrivals, left_behind) in steps {
                for _ in 0..arrivals {
                    on_the_way += count(convoy_queues.join(&(), joined));
                    joined += 1;
                }
                if on_the_way > 0 {
                    let (mut riders, next) = convoy_queues.take_riders(&());
                    let behind = riders.split_off(riders.len().saturating_sub(left_behind));
                    on_the_way = on_the_way - 1 + count(next) + count(convoy_queues.put_back(&(), behind));
                    taken.extend(riders);
                }
                prop_assert_eq!(on_the_way, usize::from(taken.len() < joined));
                prop_assert_eq!(convoy_queues.0.len(), on_the_way);
            }
            prop_assert!(taken.iter().copied().eq(0..taken.len()));
        }
    }
}
