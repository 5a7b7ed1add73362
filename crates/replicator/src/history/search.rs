//! Every claim that was committed up to one position, wherever it is kept.

use interlock_certifier::Escalation;
use interlock_peer::Peer;
use interlock_writeset::{Claim, JobId, Key, Position};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::archive::Stored;
use crate::command::Command;
use crate::jobs::JobCommand;
use crate::state::Shared;
use crate::{CommitError, Standing};

/// Searches at once in this process. Each keeps a core busy.
static SEARCHES: Semaphore = Semaphore::const_new(2);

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
}

impl Evidence {
    /// The history as far as this member has read the log.
    pub async fn gather(shared: &Shared, listings: Listings) -> Result<Self, CommitError> {
        let machine = shared.machine().await.ok_or(CommitError::Refused(Standing::Stopped))?;
        // Read second, so that it has all that the certifier had forgotten.
        let (floor, mut segments) = shared.archive.contents();
        let certifier = machine.certifier;
        segments.extend(certifier.segments().into_iter().map(Stored::Memory));
        let escalations = certifier.escalations_after(floor).cloned().collect();
        let (position, peer) = (certifier.position(), shared.peer.clone());
        Ok(Self { position, floor, segments, escalations, listings, peer })
    }

    pub fn position(&self) -> Position {
        self.position
    }

    /// Runs searches on a thread that may block.
    pub async fn examine<T: Send + 'static>(
        self,
        search: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let permit = SEARCHES.acquire().await;
        let search = move || (search(&self), permit).0;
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
            let found = segment.search(|claim, at| if at > since { look(claim, at) } else { None });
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
