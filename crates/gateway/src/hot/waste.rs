//! Whether the convoys of one shape waste more runs than they save.

/// From so many wasted runs that no commit has made up for, the shape runs alone for a while.
const WASTED_RUNS_MAX: usize = 8;

/// What came of one run of a convoy.
#[derive(Clone, Copy)]
pub enum RunYield {
    /// So many riders have shared one round.
    Committed(usize),
    Wasted,
    /// It was wasted, and has kept its line waiting for a holder.
    Stalled,
    /// It was wasted on a first rider that is too large by itself.
    Oversized,
}

#[derive(Default)]
pub struct Waste(usize);

impl Waste {
    /// Returns whether convoys are not worth their runs, and then starts anew.
    pub fn add(&mut self, run: RunYield) -> bool {
        self.0 = match run {
            RunYield::Committed(riders) => self.0.saturating_sub(riders.saturating_sub(1)),
            RunYield::Wasted => self.0 + 1,
            RunYield::Stalled | RunYield::Oversized => self.0 + WASTED_RUNS_MAX / 2,
        };
        let is_too_much = self.0 >= WASTED_RUNS_MAX;
        if is_too_much {
            self.0 = 0;
        }
        is_too_much
    }
}

#[cfg(test)]
mod tests {
    use super::RunYield::*;
    use super::*;

    #[test]
    fn only_followers_make_up_for_wasted_runs() {
        let runs_until_barred = |cycle: &[RunYield]| {
            let mut waste = Waste::default();
            cycle.iter().cycle().take(100).position(|&run| waste.add(run)).map(|at| at + 1)
        };
        assert_eq!(runs_until_barred(&[Wasted]), Some(8));
        assert_eq!(runs_until_barred(&[Stalled]), Some(2));
        assert_eq!(runs_until_barred(&[Oversized]), Some(2));
        assert_eq!(runs_until_barred(&[Oversized, Committed(5)]), None);
        assert_eq!(runs_until_barred(&[Wasted, Committed(1)]), Some(15));
        assert_eq!(runs_until_barred(&[Wasted, Wasted, Committed(3)]), None);
    }
}
