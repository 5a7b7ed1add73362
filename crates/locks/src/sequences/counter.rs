//! One sequence's counter: the values under its logged ceiling that are not handed out yet, and when
//! and how far to raise that ceiling.

use std::collections::VecDeque;

use interlock_changes::sequence::{Limits, State, Values};
use interlock_writeset::Position;

/// A raise covers what would be drawn in so many ticks. So a busy sequence costs a few commits a
/// second, and a quiet one has a ceiling that is exactly its last value.
const RAISE_TICKS: u64 = 5;

/// Values that one raise adds, unless requests are waiting for more. A new manager skips at most
/// one and a half times as many.
const RAISE_VALUES_MAX: u64 = 1 << 16;

/// After a raise of so many values, the next is made when half of them are left.
const EARLY_RAISE_VALUES_MIN: u64 = 64;

/// Values, and the position of the commit that put them under the ceiling.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Logged {
    pub values: Values,
    pub at: Position,
}

/// The last batch that was handed out, with those that its transaction drew just before it.
struct Streak {
    batch: u64,
    /// The size of that batch.
    count: u64,
    /// All of their values, but for any that were given back.
    logged: Logged,
    /// The state before the first of them.
    before: State,
    has_given_back: bool,
}

pub struct Counter {
    limits: Limits,
    ceiling: State,
    /// What the page would hold on one server.
    state: State,
    /// The sequence's page has held `ceiling` from this position on.
    raised_at: Position,
    /// In the order in which they are handed out. None is empty.
    free: VecDeque<Logged>,
    /// What the raise that has no verdict yet would add.
    proposed: Option<Values>,
    streak: Option<Streak>,
    /// The size of the last raise, its tick, and how many values have been handed out since.
    raise_size: u64,
    raise_tick: u64,
    used: u64,
}

impl Counter {
    /// A counter that goes on above `ceiling`, which the page held at position `seen`.
    pub fn new(ceiling: State, limits: Limits, seen: Position) -> Self {
        Self {
            limits,
            ceiling,
            state: ceiling,
            raised_at: seen,
            free: VecDeque::new(),
            proposed: None,
            streak: None,
            raise_size: 0,
            raise_tick: 0,
            used: 0,
        }
    }

    pub fn state(&self) -> State {
        self.state
    }

    pub fn raised_at(&self) -> Position {
        self.raised_at
    }

    pub fn is_empty(&self) -> bool {
        self.free.is_empty()
    }

    pub fn is_raising(&self) -> bool {
        self.proposed.is_some()
    }

    /// Whether it would run empty before long, so that everybody would wait for a commit.
    pub fn is_low(&self) -> bool {
        let left = || self.free.iter().map(|it| it.values.count()).sum::<u64>();
        self.raise_size >= EARLY_RAISE_VALUES_MIN && left() < self.raise_size / 2
    }

    /// Hands out up to `count` values as the batch with this number. Its transaction last got the batch that it `follows`.
    pub fn draw(&mut self, count: u64, batch: u64, follows: Option<u64>) -> Option<Logged> {
        let first = self.free.front_mut()?;
        let drawn = Logged { values: first.values.split_off_front(count), at: first.at };
        self.free.pop_front_if(|it| it.values.count() == 0);
        let (count, earlier) = (drawn.values.count(), self.streak.take());
        let joined = earlier.filter(|it| Some(it.batch) == follows).and_then(|it| {
            let values = it.logged.values.followed_by(drawn.values)?;
            Some((Logged { values, at: drawn.at.max(it.logged.at) }, it.before))
        });
        let (logged, before) = joined.unwrap_or((drawn, self.state));
        self.streak = Some(Streak { batch, count, logged, before, has_given_back: false });
        (self.state, self.used) = (drawn.values.end(), self.used + count);
        Some(drawn)
    }

    /// Takes back the last `count` values of a batch, unless another has been handed out since. A batch's first value
    /// is always used. So all of it comes back only if nobody has seen what its transaction drew, and its streak comes with it.
    pub fn give_back(&mut self, count: u64, batch: u64) {
        let Some(streak) = self.streak.as_mut().filter(|it| it.batch == batch) else { return };
        let mut returned = streak.logged;
        if count == streak.count {
            (self.state, self.streak) = (streak.before, None);
        } else if (1..streak.count).contains(&count) && !streak.has_given_back {
            let kept = returned.values.split_off_front(returned.values.count() - count);
            (self.state, streak.logged.values, streak.has_given_back) = (kept.end(), kept, true);
        } else {
            return;
        }
        self.used = self.used.saturating_sub(returned.values.count());
        self.free.push_front(returned);
    }

    /// The ceiling to propose, in whole batches of `count` values, when requests wait for `demand`.
    /// None if the sequence has ended. [`raised`](Self::raised) must follow its commit.
    pub fn propose(&mut self, count: u64, demand: u64, tick: u64) -> Option<State> {
        let by_rate = (self.used * RAISE_TICKS).checked_div(tick - self.raise_tick);
        let expected = by_rate.unwrap_or(u64::MAX).min(2 * self.raise_size).min(RAISE_VALUES_MAX);
        let wanted = expected.max(demand).checked_next_multiple_of(count).unwrap_or(count);
        let values = Values::after(self.ceiling, self.limits, wanted)?;
        (self.raise_size, self.raise_tick, self.used) = (values.count(), tick, 0);
        Some(self.proposed.insert(values).end())
    }

    /// The proposed ceiling has been committed at this position.
    pub fn raised(&mut self, at: Position) {
        let values = self.proposed.take().expect("a ceiling was proposed");
        (self.ceiling, self.raised_at) = (values.end(), at);
        self.free.push_back(Logged { values, at });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn counter() -> Counter {
        let limits = Limits { increment: 1, min: 1, max: i64::MAX, cycle: false };
        Counter::new((1, false), limits, Position(0))
    }

    /// Uses up a raise, and returns its size.
    fn use_raise(counter: &mut Counter, demand: u64, tick: u64) -> u64 {
        counter.propose(1, demand, tick);
        counter.raised(Position(1));
        counter.draw(u64::MAX, 0, None).unwrap().values.count()
    }

    #[test]
    fn raises_grow_with_demand_and_shrink_without_it() {
        let mut counter = counter();
        let raises = [(100, 0), (1, 0), (1, 10), (1, 1000)];
        let sizes = raises.map(|(demand, tick)| use_raise(&mut counter, demand, tick));
        assert_eq!(sizes, [100, 200, 100, 1]);
    }

    #[test]
    fn the_end_of_a_batch_is_taken_back_only_if_nobody_has_drawn_since() {
        let mut counter = counter();
        counter.propose(1, 100, 0);
        counter.raised(Position(1));
        let first = |counter: &mut Counter, count, batch| {
            counter.draw(count, batch, None).unwrap().values.pop_front().unwrap()
        };
        assert_eq!(first(&mut counter, 10, 1), 1);
        counter.give_back(4, 1);
        counter.give_back(4, 1);
        assert_eq!(counter.state(), (6, true));
        assert_eq!(first(&mut counter, 3, 2), 7);
        assert_eq!(first(&mut counter, 1, 3), 10);
        counter.give_back(2, 2);
        assert_eq!(first(&mut counter, 1, 4), 11);
    }

    #[test]
    fn a_streak_comes_back_whole_and_only_once() {
        let mut counter = counter();
        counter.propose(1, 100, 0);
        counter.raised(Position(1));
        counter.draw(1, 1, None);
        counter.draw(4, 2, Some(1));
        counter.give_back(2, 2);
        counter.draw(2, 3, Some(2));
        // A member that registers anew repeats its requests.
        (0..2).for_each(|_| counter.give_back(1, 3));
        assert_eq!(counter.state(), (4, true));
        (0..2).for_each(|_| counter.give_back(2, 3));
        assert_eq!(counter.state(), (1, false));
        let rest = std::iter::from_fn(|| counter.draw(1, 4, None)?.values.pop_front());
        assert!(rest.eq(1..=100));
    }

    #[test]
    fn a_streak_ends_at_the_draw_of_another() {
        let mut counter = counter();
        counter.propose(1, 100, 0);
        counter.raised(Position(1));
        counter.draw(2, 1, None);
        counter.draw(1, 2, None);
        counter.give_back(2, 1);
        counter.draw(2, 3, Some(1));
        counter.give_back(2, 3);
        assert_eq!(counter.state(), (3, true));
    }
}
