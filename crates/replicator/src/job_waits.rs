//! Waits for the end of a job. That may take any time, and its workers may wait for the waiter's locks. So each
//! such wait must say what keeps it from being a deadlock that nobody sees.

use std::time::Duration;

use interlock_writeset::{JobId, Key};

use crate::jobs::Job;
use crate::state::Shared;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Bound {
    /// It is an edge of the graph of waits, from the job that holds this key as `Running`.
    Edge(Key),
    /// It is given up after this time.
    Deadline(Duration),
    /// It is given up when the job votes that it waits for a reader. Only through a reader can a job wait for a client.
    ReaderVote,
}

impl Shared {
    /// Returns whether the job has ended.
    pub async fn job_ended(&self, id: JobId, bound: Bound) -> bool {
        let mut jobs = self.jobs.subscribe();
        let running = jobs.borrow().iter().find(|it| it.id() == id).and_then(|it| it.spec.running);
        let (_edge, deadline) = match bound {
            Bound::Edge(waiter) => (running.map(|it| self.locks.add_job_wait(waiter, it)), None),
            Bound::Deadline(after) => (None, Some(after)),
            Bound::ReaderVote => (None, None),
        };
        let is_awaited =
            |it: &Job| it.id() == id && !(bound == Bound::ReaderVote && it.waits_for_reader());
        tokio::select! {
            biased;
            open = jobs.wait_for(|open| !open.iter().any(is_awaited)) => {
                open.is_ok_and(|open| open.iter().all(|it| it.id() != id))
            }
            () = tokio::time::sleep(deadline.unwrap_or_default()), if deadline.is_some() => false,
        }
    }
}
