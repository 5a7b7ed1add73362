//! Lets a later statement of a block go to its lane before its barrier has ended.

use interlock_link::Consistency;
use interlock_link::lane::Locking;

use super::execution::Execution;
use super::{Asked, State};
use crate::conversation::{Conversation, Need};

impl Conversation {
    /// The text of the statement that needs a barrier, if it may be tried without.
    pub fn statement_fit_to_run_ahead(&self) -> Option<&[u8]> {
        self.execution_fit_to_run_ahead().map(|it| it.source.text())
    }

    /// A first statement dates its transaction, and so needs a fresh snapshot.
    fn execution_fit_to_run_ahead(&self) -> Option<Execution<'_>> {
        let lane = self.lane.as_deref()?;
        let is_fit = matches!(lane.state, State::Idle)
            && lane.snapshot.is_some()
            && !lane.is_full()
            && lane.locks.mode == Locking::StepByStep
            && self.session.consistency == Some(Consistency::Synchronized)
            && self.backend.is_none()
            && self.is_in_lane_block();
        is_fit.then(|| self.execution_in(self.input.from(self.cursor.at)))?
    }

    /// That statement then has a [`Self::lane_question`], and needs no barrier until [`Self::end_run_ahead`].
    /// Its answer must be passed on only if it has missed nothing.
    pub fn begin_run_ahead(&mut self) {
        let number = self.draw_unique();
        let asked = Asked::new(number, self.execution_fit_to_run_ahead().expect("it is fit"));
        let lane = self.lane();
        (lane.state, lane.is_ahead) = (State::Running(asked), true);
        self.need = Need::Lane;
    }

    /// If the statement has not been answered, it needs its barrier, and then goes to the lane again.
    pub fn end_run_ahead(&mut self) {
        self.lane.iter_mut().for_each(|it| it.is_ahead = false);
        self.drop_held_back_result();
    }

    pub(super) fn is_running_ahead(&self) -> bool {
        self.lane.as_ref().is_some_and(|it| it.is_ahead)
    }
}
