//! Queues in which the contenders for a hot row take turns, across the group.
//!
//! The queues are a function of the log, so every member knows whose turn it is without a message.
//! A holder logs the end of its turn right behind its write set. The next one starts when its own
//! member has applied that far, which is the first moment at which it can win.
//!
//! Turns are advice. A transaction may run without one or outstay it; only the certifier decides.

use std::collections::{BTreeMap, VecDeque};

use interlock_writeset::Key;
use serde::{Deserialize, Serialize};

use crate::command::Caller;

/// Contenders in all queues together. A further one is told to go ahead without a turn.
const CONTENDERS_MAX: usize = 1 << 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Turns {
    /// The first of each queue holds the turn. No queue is empty.
    queues: BTreeMap<Key, VecDeque<Caller>>,
    contenders: usize,
}

impl Turns {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Returns whether the contender may go ahead at once.
    pub fn join(&mut self, key: Key, contender: Caller) -> bool {
        if self.contenders == CONTENDERS_MAX {
            return true;
        }
        self.contenders += 1;
        let queue = self.queues.entry(key).or_default();
        queue.push_back(contender);
        queue.len() == 1
    }

    /// A contender ends its turn, or gives up waiting for it. Returns those that need wait no
    /// longer.
    pub fn leave(&mut self, key: Key, contender: Caller) -> Vec<Caller> {
        self.remove(key, |other| other == contender)
    }

    /// If `holder` still has the turn, takes it away. Its process is probably dead or slow, so
    /// its other contenders go too, rather than hold up the queue once each.
    pub fn evict(&mut self, key: Key, holder: Caller) -> Vec<Caller> {
        if self.queues.get(&key).and_then(VecDeque::front) != Some(&holder) {
            return Vec::new();
        }
        self.remove(key, |other| other.incarnation == holder.incarnation)
    }

    fn remove(&mut self, key: Key, goes: impl Fn(Caller) -> bool) -> Vec<Caller> {
        let Some(queue) = self.queues.get_mut(&key) else { return Vec::new() };
        let holder = queue[0];
        let mut released: Vec<_> = queue.iter().copied().filter(|&it| goes(it)).collect();
        queue.retain(|&it| !goes(it));
        self.contenders -= released.len();
        released.retain(|&it| it != holder);
        match queue.front() {
            Some(&next) => released.extend((next != holder).then_some(next)),
            None => drop(self.queues.remove(&key)),
        }
        released
    }

    /// The holders that keep a contender of process `incarnation` waiting, and are not its own.
    pub fn in_the_way_of(&self, incarnation: u64) -> impl Iterator<Item = (Key, Caller)> {
        let waits = move |queue: &VecDeque<Caller>| {
            queue.iter().position(|it| it.incarnation == incarnation).is_some_and(|place| place > 0)
        };
        self.queues
            .iter()
            .filter(move |(_, queue)| waits(queue))
            .map(|(&key, queue)| (key, queue[0]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::command::Ticket;

    const ROW: Key = Key::from_hash(2);

    /// Contender 21 is the first of process 2.
    fn contender(name: u64) -> Caller {
        Caller { incarnation: name / 10, ticket: Ticket(name) }
    }

    fn queue(names: &[u64]) -> Turns {
        let mut turns = Turns::default();
        for (place, &name) in names.iter().enumerate() {
            assert_eq!(turns.join(ROW, contender(name)), place == 0);
        }
        turns
    }

    #[test]
    fn turns_go_in_order_of_arrival_and_a_cold_row_is_forgotten() {
        let mut turns = queue(&[11, 21, 12, 31]);
        assert_eq!(turns.leave(ROW, contender(12)), [contender(12)]);
        assert_eq!(turns.leave(ROW, contender(11)), [contender(21)]);
        assert_eq!(turns.leave(ROW, contender(21)), [contender(31)]);
        assert_eq!(turns.leave(ROW, contender(31)), []);
        assert!(turns.queues.is_empty() && turns.contenders == 0);
    }

    #[test]
    fn a_dead_holder_takes_its_process_out_of_the_queue_once() {
        let mut turns = queue(&[11, 12, 21, 13, 31]);
        assert_eq!(turns.in_the_way_of(3).collect::<Vec<_>>(), [(ROW, contender(11))]);
        assert_eq!(turns.in_the_way_of(1).count(), 0);
        assert_eq!(turns.evict(ROW, contender(11)), [12, 13, 21].map(contender));
        assert_eq!(turns.evict(ROW, contender(11)), []);
        assert_eq!(turns.leave(ROW, contender(11)), []);
        assert_eq!(turns.leave(ROW, contender(21)), [contender(31)]);
    }
}
