//! Every claim that was committed up to one position, wherever it is kept.

use std::sync::Arc;

use interlock_certifier::Escalation;
use interlock_peer::Peer;
use interlock_writeset::{Claim, JobId, Key, Position};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::stored::Stored;
use crate::command::Command;
use crate::jobs::JobCommand;
use crate::state::Shared;
use crate::state_machine::StateMachine;
use crate::{CommitError, Standing};

/// Evidence that exists at once in this process. Each piece keeps segments alive, and a core busy.
/// Scans and reads of the log can take seconds, and so those who only look claims up do not queue behind them.
static SCANS: Semaphore = Semaphore::const_new(2);
static LOOKUPS: Semaphore = Semaphore::const_new(2);

const READ_BYTES: usize = 1 << 20;

/// Whether to read the claims of a job that reserved whole tables. They lie in the log, by the
/// million, which is worth reading only for another job, or a transaction that takes locks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Listings {
    Read,
    GiveUp,
}

/// Some of the history that was asked about is not to be had.
pub struct Incomplete;

pub struct Evidence {
    position: Position,
    floor: Position,
    segments: Vec<Stored>,
    escalations: Vec<Escalation>,
    listings: Listings,
    peer: Peer,
    /// In ascending order. Other claims may be missing, unless there is no such list.
    wanted: Option<Arc<[Claim]>>,
    permit: SemaphorePermit<'static>,
}

impl Evidence {
    /// The whole history as far as this member has read the log.
    pub async fn gather(shared: &Shared, listings: Listings) -> Result<Self, CommitError> {
        Self::gather_with(&SCANS, shared, listings, None).await
    }

    /// The same for a search that asks only for some claims, with which its cost grows, and hardly with the history.
    /// It will read the listings that `reads_listing` picks.
    pub async fn gather_for(
        shared: &Shared,
        listings: Listings,
        mut wanted: Vec<Claim>,
        reads_listing: impl Fn(&Escalation) -> bool,
    ) -> Result<Self, CommitError> {
        wanted.sort_unstable();
        let evidence = Self::gather_with(&LOOKUPS, shared, listings, Some(wanted.into())).await?;
        if listings == Listings::GiveUp || !evidence.escalations.iter().any(reads_listing) {
            return Ok(evidence);
        }
        let Self { wanted, permit, .. } = { evidence };
        drop(permit);
        Self::gather_with(&SCANS, shared, listings, wanted).await
    }

    /// The permit comes first, so that those who queue hold nothing, and cost the thread that certifies nothing.
    async fn gather_with(
        permits: &'static Semaphore,
        shared: &Shared,
        listings: Listings,
        wanted: Option<Arc<[Claim]>>,
    ) -> Result<Self, CommitError> {
        let (permit, claims) =
            (permits.acquire().await.expect("it is never closed"), wanted.clone());
        let remembered = shared.with_machine(move |StateMachine { certifier, .. }| {
            let escalations = certifier.escalations_after(Position::default()).cloned().collect();
            (certifier.position(), certifier.segments(claims.as_deref()), escalations)
        });
        let (position, remembered, escalations) =
            remembered.await.ok_or(CommitError::Refused(Standing::Stopped))?;
        // Read second, so that it has all that the certifier had forgotten.
        let (floor, mut segments) = shared.archive.contents();
        segments.extend(remembered.into_iter().map(Stored::Memory));
        let peer = shared.peer.clone();
        Ok(Self { position, floor, segments, escalations, listings, peer, wanted, permit })
    }

    pub fn position(&self) -> Position {
        self.position
    }

    /// Runs searches on a thread that may block.
    pub async fn examine<T: Send + 'static>(
        self,
        search: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let search = move || search(&self);
        tokio::task::spawn_blocking(search).await.expect("a search of the history panicked")
    }

    /// Shows `look` each claim that was committed after `since`, and where, until it finds
    /// something. It may leave out claims on rows of tables that are not `of_interest`.
    pub fn search<T>(
        &self,
        since: Position,
        of_interest: impl Fn(Key) -> bool,
        mut look: impl FnMut(Claim, Position) -> Option<T>,
    ) -> Result<Option<T>, Incomplete> {
        if since < self.floor {
            return Err(Incomplete);
        }
        for segment in self.segments.iter().filter(|it| it.last() > since) {
            let found = segment.search(self.wanted.as_deref(), |claim, at| {
                if at > since { look(claim, at) } else { None }
            });
            if let Some(found) = found.map_err(|_| Incomplete)? {
                return Ok(Some(found));
            }
        }
        let matters =
            |it: &&Escalation| it.position > since && it.tables.iter().any(|&it| of_interest(it));
        for escalation in self.escalations.iter().filter(matters) {
            let found =
                self.search_listing(escalation, |claim| look(claim, escalation.position))?;
            if found.is_some() {
                return Ok(found);
            }
        }
        Ok(None)
    }

    fn search_listing<T>(
        &self,
        escalation: &Escalation,
        mut look: impl FnMut(Claim) -> Option<T>,
    ) -> Result<Option<T>, Incomplete> {
        let (mut read, last) = (escalation.listed_in.start() - 1, *escalation.listed_in.end());
        if self.listings == Listings::GiveUp || self.peer.log_figures().base > read {
            return Err(Incomplete);
        }
        let mut reader = self.peer.reader(read);
        while read < last {
            let entries = Handle::current().block_on(reader.next(READ_BYTES));
            for entry in entries.map_err(|_| Incomplete)? {
                read = entry.index;
                for bytes in entry.proposal.iter().flat_map(|proposal| &proposal.commands) {
                    if let Some(found) =
                        listed(bytes, escalation.job)?.into_iter().find_map(&mut look)
                    {
                        return Ok(Some(found));
                    }
                }
            }
        }
        Ok(None)
    }
}

/// The claims that a command lists for this job.
fn listed(command: &[u8], job: JobId) -> Result<Vec<Claim>, Incomplete> {
    match Command::decode(command).map_err(|_| Incomplete)? {
        (
            _,
            Command::Job(id, JobCommand::List(claims))
            | Command::UnlockedJob(id, _, JobCommand::List(claims))
            | Command::PartlyLockedJob(id, _, JobCommand::List(claims))
            | Command::WholeJob(_, id, _, JobCommand::List(claims)),
        ) if id == job => Ok(claims),
        _ => Ok(Vec::new()),
    }
}
