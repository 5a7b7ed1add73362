//! A job as its origin sees it: from the client's write set to the end of the vote.

use std::pin::pin;

use bytes::Bytes;
use interlock_writeset::{JobId, Verdict};

use super::{JobCommand, JobError, Prepare};
use crate::CommitError;
use crate::command::{Command, Reply};
use crate::shared::{Shared, next_ticket};

/// Puts a write set to the vote, and returns its verdict once that is visible here. While another
/// job is in its way, it waits and tries again. `cancel` asks for an abort, which may come too late.
pub async fn run(
    shared: &Shared,
    write_set: Bytes,
    cancel: impl Future<Output = ()>,
) -> Result<Verdict, CommitError> {
    let mut cancel = pin!(cancel);
    loop {
        let job = Open::new(shared);
        let mut ending = pin!(job.prepare(&write_set));
        let verdict = tokio::select! {
            biased;
            ended = &mut ending => ended?,
            () = &mut cancel => return job.cancel(ending).await,
        };
        let Verdict::Reserved { job: other, .. } = verdict else { return Ok(verdict) };
        tokio::select! {
            () = shared.job_ended(other) => {}
            standing = shared.out_of_service() => return Err(CommitError::Refused(standing)),
            () = &mut cancel => return Err(CommitError::Aborted(JobError::canceled().into())),
        }
    }
}

/// One try at a job. If nobody waits for it any more, it is aborted.
struct Open<'a> {
    shared: &'a Shared,
    id: JobId,
    is_under_way: std::sync::atomic::AtomicBool,
}

impl<'a> Open<'a> {
    fn new(shared: &'a Shared) -> Self {
        // Small enough for an operator to type, and for JSON to carry exactly.
        let id = JobId(rand::random::<u64>() >> 16);
        Self { shared, id, is_under_way: false.into() }
    }

    async fn prepare(&self, write_set: &[u8]) -> Result<Verdict, CommitError> {
        let (waiter, view) = (next_ticket(), self.shared.group_view());
        let quorum = self.shared.peer.status().borrow().voters.len() / 2 + 1;
        let prepare = Prepare { write_set, waiter, participants: view.online, quorum };
        let command = Command::Job(self.id, JobCommand::Prepare(prepare));
        let (command, _) = self.shared.enroll(next_ticket(), command).await?;
        let ending = self.shared.expect_answer(waiter);
        self.set_under_way(true);
        self.shared.peer.propose(command);
        let reply = ending.await.map_err(|_| CommitError::Unknown)?;
        self.set_under_way(false);
        match reply {
            Reply::Verdict(verdict) => Ok(verdict),
            Reply::Aborted(error) => Err(CommitError::Aborted(error)),
            _ => unreachable!("a job ends with a verdict or an error"),
        }
    }

    /// Asks for an abort, and waits to hear whether that came in time.
    async fn cancel(
        &self,
        ending: impl Future<Output = Result<Verdict, CommitError>>,
    ) -> Result<Verdict, CommitError> {
        let canceled = CommitError::Aborted(JobError::canceled().into());
        if !self.abort() {
            return Err(canceled);
        }
        match ending.await? {
            Verdict::Commit => Ok(Verdict::Commit),
            _ => Err(canceled),
        }
    }

    /// Proposes an abort, if the job may be open.
    fn abort(&self) -> bool {
        let was_under_way = self.set_under_way(false);
        if was_under_way {
            self.shared.announce(Command::Job(self.id, JobCommand::Abort(JobError::canceled())));
        }
        was_under_way
    }

    fn set_under_way(&self, is_under_way: bool) -> bool {
        self.is_under_way.swap(is_under_way, std::sync::atomic::Ordering::Relaxed)
    }
}

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.abort();
    }
}
