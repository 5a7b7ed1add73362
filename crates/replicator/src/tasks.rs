//! Starts and stops the replicator's tasks. The first that fails ends them all.

use std::sync::Arc;

use tokio::sync::watch;

use crate::state::ReplicatorState;
use crate::{Failure, ServiceState};

/// Whether the replicator has failed, and whether any of its tasks still runs.
#[derive(Default)]
pub struct Tasks {
    failure: watch::Sender<Option<Failure>>,
    /// Each task holds a receiver while it runs.
    running: watch::Sender<()>,
}

impl ReplicatorState {
    /// Stops the replicator. The first reason is the one that is kept.
    pub fn fail(&self, failure: Failure) {
        self.set_service_state(ServiceState::Stopped);
        self.abandon_in_flight();
        self.tasks.failure.send_modify(|first| *first = first.take().or(Some(failure)));
    }

    /// Waits until the replicator stops, and returns why.
    pub async fn failed(&self) -> Failure {
        let mut failure = self.tasks.failure.subscribe();
        let found = failure.wait_for(Option::is_some).await;
        found.ok().and_then(|failure| failure.clone()).unwrap_or(Failure::Stopped)
    }

    /// Wraps a task so that it ends when the replicator stops, and stops it by failing.
    pub fn supervise<T: Future<Output = Result<(), Failure>>>(
        self: &Arc<Self>,
        task: T,
    ) -> impl Future<Output = ()> + use<T> {
        let (shared, running) = (self.clone(), self.running());
        async move {
            tokio::select! {
                biased;
                _ = shared.failed() => {}
                ended = task => ended.unwrap_or_else(|failure| shared.fail(failure)),
            }
            drop(running);
        }
    }

    /// Runs a task under [`supervise`](Self::supervise).
    pub fn spawn(
        self: &Arc<Self>,
        task: impl Future<Output = Result<(), Failure>> + Send + 'static,
    ) {
        tokio::spawn(self.supervise(task));
    }

    /// A token that keeps [`finished`](Self::finished) waiting.
    pub fn running(&self) -> watch::Receiver<()> {
        self.tasks.running.subscribe()
    }

    /// Waits until all tasks have ended.
    pub async fn finished(&self) {
        self.tasks.running.closed().await;
    }
}
