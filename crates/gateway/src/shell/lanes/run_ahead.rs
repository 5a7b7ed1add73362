//! Runs a statement in its lane while its barrier is under way. `../../lane/README.md` has the argument.

use std::pin::pin;

use interlock_replicator::{Lead, Terms};

use crate::conversation::Need;
use crate::lane::Opening;
use crate::shell::barriers::{self, Depth};
use crate::shell::client::Client;
use crate::shell::lease::LaterStatement;
use crate::shell::now;

impl Client<'_> {
    /// Tries the statement that needs a barrier without waiting for that. Returns false if it is not to be tried.
    ///
    /// One whose result does not count needs its barrier as before, and then goes to the lane again.
    pub(in crate::shell) async fn run_ahead(&mut self) -> bool {
        let Some(text) = self.conversation.statement_fit_to_run_ahead() else { return false };
        let (shape, home) = (Opening::of(text), &self.seat.home);
        let lead = self.attachment.replicator.take_lead();
        let Some(lead) = lead.filter(|_| home.lanes.stale_shapes.borrow_mut().admits(shape)) else {
            return false;
        };
        self.conversation.begin_run_ahead();
        let is_answered = self.ask_lane_ahead(lead).await;
        self.conversation.end_run_ahead();
        let mut stats = home.stats();
        if is_answered {
            stats.lane_statements += 1;
            stats.lane_runs_ahead += 1;
        } else {
            stats.lane_runs_in_vain += 1;
            home.lanes.stale_shapes.borrow_mut().fell_back(shape, false, now());
        }
        true
    }

    /// Returns whether the statement has been answered.
    async fn ask_lane_ahead(&mut self, lead: Lead) -> bool {
        let (home, attachment) = (&self.seat.home, self.attachment);
        let barrier = barriers::join(home, attachment, Depth::Certified);
        let (number, question) = self.conversation.lane_question();
        let later = LaterStatement::begin(home);
        let answer = self.visited_lane().ask(question, now());
        let Some(Ok(Ok(answer))) = self.during(Need::Lane, answer).await else { return false };
        drop(later);
        let Some(needs) = answer.done().map(|it| &it.needs) else { return false };
        let (seen, checks) = (needs.seen, &needs.checks.clone());
        let is_current = async {
            barrier.end().await.is_ok()
                && attachment.replicator.has_missed_nothing(lead, seen, checks)
        };
        if needs.locks.is_empty() {
            return self.still_during(Need::Lane, pin!(is_current)).await == Some(true)
                && (self.conversation.lane_answered(number, Ok(answer))
                    || self.lock_for_lane().await);
        }
        let is_answered = self.conversation.lane_answered(number, Ok(answer));
        assert!(!is_answered, "a result that needs locks is held back");
        self.lock_ahead(Terms::IfUnchanged { seen, checks }, is_current).await
    }
}
