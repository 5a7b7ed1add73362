//! Sends a large job through the log in fragments: its claims, and once those are known to hold,
//! its changes. Only two fragments are under way at a time, so other commits wait behind no more,
//! and it pauses between them while those commits are delayed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use interlock_certifier::Bulk;
use interlock_changes::keys;
use interlock_writeset::{Claim, Extent, Key, Position};
use tokio::sync::oneshot;

use super::spool::{SpoolReader, escalated_tables};
use super::{Boundary, JobCommand, JobError, Sender};
use crate::ClosedTables;
use crate::command::Reply;
use crate::history::{Evidence, Listings};
use crate::locks::slow_commits::SlowCommit;
use crate::state::{Shared, next_ticket};

const FRAGMENT_BYTES: u64 = 256 << 10;

/// Reserving takes the certifier's time, and every other verdict waits meanwhile.
const FRAGMENT_CLAIMS: usize = 8 << 10;

const FRAGMENTS_UNDER_WAY: usize = 2;

pub struct Upload<'a> {
    shared: &'a Shared,
    job: Sender,
    spool: &'a SpoolReader,
    snapshot: Position,
    escalated: Vec<Key>,
    /// The locks on those, which must outlast the job.
    pub locks: Option<ClosedTables>,
    /// The claims in all other tables.
    exact: Vec<Claim>,
    under_way: VecDeque<oneshot::Receiver<Reply>>,
}

impl<'a> Upload<'a> {
    pub(super) async fn plan(
        shared: &'a Arc<Shared>,
        job: Sender,
        user: &SlowCommit,
        spool: &'a SpoolReader,
        snapshot: Position,
    ) -> Result<Self, JobError> {
        let escalated = escalated_tables(&spool.contents.claims, shared.config.thresholds);
        let whole = escalated.clone();
        let exact = spool.with(move |it| {
            it.claims(it.contents.claims.iter().filter(|run| !whole.contains(&run.table)))
        });
        let (exact, under_way) = (exact.await?, VecDeque::new());
        let locks = ClosedTables::close(shared, &escalated, Some(user)).await;
        Ok(Self { shared, job, spool, snapshot, escalated, locks, exact, under_way })
    }

    pub fn bulk(&self) -> Bulk {
        let tables = self.escalated.iter().flat_map(|&table| keys::of_row_claimants(table));
        Bulk { claims: self.exact.len(), tables: tables.collect() }
    }

    /// The size of the changes.
    pub fn bytes(&self) -> u64 {
        self.spool.contents.pieces.iter().map(|piece| piece.bytes).sum()
    }

    pub async fn send(mut self) -> Result<(), JobError> {
        for claims in std::mem::take(&mut self.exact).chunks(FRAGMENT_CLAIMS) {
            self.propose(JobCommand::Reserve(claims.to_vec())).await?;
        }
        // From here on nothing can commit that conflicts, so only the past is left to check.
        self.await_log().await?;
        let evidence = Evidence::gather(self.shared, Listings::Read).await?;
        let (spool, snapshot) = (self.spool.clone(), self.snapshot);
        evidence.examine(move |evidence| spool.validate(evidence, snapshot)).await?;
        self.list_claims().await?;
        self.send_changes().await
    }

    /// Logs the claims in escalated tables, against which other long transactions will be checked.
    async fn list_claims(&mut self) -> Result<(), JobError> {
        let runs = self.spool.contents.claims.iter();
        for run in
            runs.filter(|run| self.escalated.contains(&run.table)).cloned().collect::<Vec<_>>()
        {
            let claims = self.spool.with(move |it| it.claims([&run])).await?;
            self.propose(JobCommand::List(claims)).await?;
        }
        Ok(())
    }

    async fn send_changes(&mut self) -> Result<(), JobError> {
        let spool = self.spool;
        let fragments = spool.contents.pieces.iter().flat_map(|&piece| fragments_of(piece));
        let last = (Extent::default(), Boundary::EndOfJob);
        for (number, (extent, boundary)) in (0..).zip(fragments.chain([last])) {
            let bytes = &spool.with(move |it| it.read(extent)).await?;
            self.propose(JobCommand::Changes { number, bytes, boundary }).await?;
        }
        Ok(())
    }

    async fn propose(&mut self, command: JobCommand<'_>) -> Result<(), JobError> {
        let began = Instant::now();
        self.await_all_but(FRAGMENTS_UNDER_WAY - 1).await?;
        self.shared.pacing.pause(began).await;
        let command = self.job.address(command);
        let (command, reply) = self.shared.enroll(next_ticket(), command, None).await?;
        self.shared.peer.propose(command);
        self.under_way.push_back(reply);
        Ok(())
    }

    /// Waits until this member has read all that was proposed for the job, its `Prepare` included.
    async fn await_log(&mut self) -> Result<(), JobError> {
        self.propose(JobCommand::Reserve(Vec::new())).await?;
        self.await_all_but(0).await
    }

    async fn await_all_but(&mut self, count: usize) -> Result<(), JobError> {
        while self.under_way.len() > count
            && let Some(reply) = self.under_way.pop_front()
        {
            reply.await.map_err(|_| JobError::origin_lost(self.shared.config.member))?;
        }
        Ok(())
    }
}

fn fragments_of(piece: Extent) -> impl Iterator<Item = (Extent, Boundary)> {
    (0..piece.bytes).step_by(FRAGMENT_BYTES as usize).map(move |start| {
        let bytes = FRAGMENT_BYTES.min(piece.bytes - start);
        let is_last = start + bytes == piece.bytes;
        let boundary = if is_last { Boundary::EndOfPiece } else { Boundary::None };
        (Extent { offset: piece.offset + start, bytes }, boundary)
    })
}
