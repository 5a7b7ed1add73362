//! Finds the commit, if there is one, that crashes PostgreSQL whenever it is applied.

use std::ops::RangeInclusive;

use interlock_writeset::Position;

/// A commit that was alone under way at the end of this many lives of PostgreSQL is not tried again.
const CRASHES_MAX: u32 = 3;

/// What was being applied when replicators ended. It outlives them, in the member's memory.
#[derive(Debug, Default)]
pub struct Crashes {
    suspects: Option<RangeInclusive<Position>>,
    /// How often exactly these were under way.
    count: u32,
    /// What the last replicator left unfinished, until it is known why that one ended.
    interrupted: Option<RangeInclusive<Position>>,
    /// The furthest that any replicator had applied. No job that was prepared later had begun.
    reached: Position,
}

impl Crashes {
    pub(crate) fn reach(&mut self, applied: Position) {
        self.reached = self.reached.max(applied);
    }

    pub(crate) fn reached(&self) -> Position {
        self.reached
    }

    pub(crate) fn interrupt(&mut self, under_way: RangeInclusive<Position>) {
        self.interrupted = Some(under_way);
    }

    /// Says whether what the last replicator was applying may be what ended it.
    pub fn settle(&mut self, may_be_to_blame: bool) {
        if let Some(under_way) = self.interrupted.take().filter(|_| may_be_to_blame) {
            self.record(under_way);
        }
    }

    fn record(&mut self, under_way: RangeInclusive<Position>) {
        let is_same = self.suspects.as_ref() == Some(&under_way);
        self.count = if is_same { self.count + 1 } else { 1 };
        self.suspects = Some(under_way);
    }

    /// The commits that should now be applied one by one.
    pub(crate) fn suspects(&self) -> Option<RangeInclusive<Position>> {
        self.suspects.clone()
    }

    pub(crate) fn is_culprit(&self, position: Position) -> bool {
        self.count >= CRASHES_MAX && self.suspects == Some(position..=position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_commit_that_was_alone_each_time_is_a_culprit() {
        let mut crashes = Crashes::default();
        (0..5).for_each(|_| crashes.record(Position(3)..=Position(9)));
        assert!(!crashes.is_culprit(Position(3)));
        for at in [4, 5, 5] {
            crashes.record(Position(at)..=Position(at));
            assert!(!crashes.is_culprit(Position(at)));
        }
        crashes.record(Position(5)..=Position(5));
        assert!(crashes.is_culprit(Position(5)));
    }
}
