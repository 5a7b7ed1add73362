//! When this member's contenders for a hot row join the group's queue.
//!
//! While some of them are in it, newcomers have to wait anyway. They join as one run when the last
//! of those leaves, so they need no round of their own, which would be in the way of a holder's.
//! A run is sorted by place, so that one turn after another finds the same core awake and warm.

use interlock_writeset::Key;
use rustc_hash::FxHashMap;

use crate::command::Ticket;

/// Each contender is a client that waits, so their number is bounded.
#[derive(Default)]
pub struct Contenders(FxHashMap<Key, Runs>);

#[derive(Default)]
struct Runs {
    queued: usize,
    next: Vec<(usize, Ticket)>,
}

impl Contenders {
    /// Returns whether it must join at once.
    pub fn arrive(&mut self, key: Key, ticket: Ticket, place: usize) -> bool {
        let runs = self.0.entry(key).or_default();
        let is_first = runs.queued == 0;
        if is_first {
            runs.queued = 1
        } else {
            runs.next.push((place, ticket))
        }
        is_first
    }

    /// Returns those that must join before it leaves. That is itself, if it gives up early: only
    /// the log answers a command.
    pub fn leave(&mut self, key: Key, ticket: Ticket) -> Vec<Ticket> {
        let runs = self.0.get_mut(&key).expect("every contender is counted");
        if let Some(at) = runs.next.iter().position(|&(_, it)| it == ticket) {
            return vec![runs.next.remove(at).1];
        }
        runs.queued -= 1;
        if runs.queued > 0 {
            return Vec::new();
        }
        let mut run = std::mem::take(&mut runs.next);
        runs.queued = run.len();
        if run.is_empty() {
            self.0.remove(&key);
        }
        run.sort_by_key(|&(place, _)| place);
        run.into_iter().map(|(_, ticket)| ticket).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROW: Key = Key::from_hash(2);

    #[test]
    fn newcomers_join_by_place_behind_the_run_before_and_leave_no_trace() {
        let mut own = Contenders::default();
        assert!(own.arrive(ROW, Ticket(1), 0));
        for (ticket, place) in [(2, 1), (3, 0), (4, 1), (5, 0)] {
            assert!(!own.arrive(ROW, Ticket(ticket), place));
        }
        assert_eq!(own.leave(ROW, Ticket(5)), [Ticket(5)]);
        assert_eq!(own.leave(ROW, Ticket(1)), [3, 2, 4].map(Ticket));
        assert!(!own.arrive(ROW, Ticket(6), 0));
        assert_eq!(own.leave(ROW, Ticket(4)), []);
        assert_eq!(own.leave(ROW, Ticket(3)), []);
        assert_eq!(own.leave(ROW, Ticket(2)), [Ticket(6)]);
        assert_eq!(own.leave(ROW, Ticket(6)), []);
        assert!(own.0.is_empty());
    }
}
