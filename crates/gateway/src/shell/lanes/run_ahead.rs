//! Runs a statement in its lane while its barrier is under way. `../../lane/README.md` has the argument.

use std::pin::pin;

use interlock_replicator::Lead;

use crate::conversation::Need;
use crate::lane::{Answer, Opening};
use crate::shell::barriers::{self, Depth};
use crate::shell::client::Client;
use crate::shell::now;

impl Client<'_> {
    /// Tries the statement that needs a barrier without waiting for that. Returns false if it is not to be tried.
    ///
    /// One whose result does not count needs its barrier as before, and then goes to the lane again.
    pub(in crate::shell) async fn run_ahead(&mut self) -> bool {
        let Some(text) = self.conversation.statement_fit_to_run_ahead() else { return false };
        let (shape, lanes) = (Opening::of(text), &self.seat.home.lanes);
        let lead = self.attachment.replicator.take_lead();
        let Some(lead) = lead.filter(|_| lanes.stale_shapes.borrow_mut().admits(shape)) else {
            return false;
        };
        self.conversation.begin_run_ahead();
        match self.ask_lane_ahead(lead).await {
            Some((number, Some(answer))) => {
                self.seat.home.stats().lane_runs_ahead += 1;
                self.heed_lane(number, Ok(answer)).await;
            }
            Some((_, None)) => {
                self.seat.home.stats().lane_runs_in_vain += 1;
                lanes.stale_shapes.borrow_mut().fell_back(shape, false);
            }
            None => {}
        }
        self.conversation.end_run_ahead();
        true
    }

    /// The statement's number, and its answer if that counts. Nothing, if the conversation has stopped waiting.
    async fn ask_lane_ahead(&mut self, lead: Lead) -> Option<(u64, Option<Answer>)> {
        let (home, attachment) = (&self.seat.home, self.attachment);
        let barrier = barriers::join(home, attachment, Depth::Certified);
        let (number, question) = self.conversation.lane_question();
        let answer = self.visited_lane().ask(question, now());
        let checked = async {
            let answer = answer.await.ok()?;
            let needs = answer.done()?.needs;
            barrier.end().await.ok()?;
            attachment
                .replicator
                .has_missed_nothing(lead, needs.seen, &needs.checks)
                .then_some(answer)
        };
        Some((number, self.during(Need::Lane, pin!(checked)).await?))
    }
}
