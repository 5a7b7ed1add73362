//! The open jobs and their votes. Like the certifier, this is a function of the log alone,
//! except for which jobs are shed. No verdict depends on that.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use interlock_certifier::Certifier;
use interlock_changes::history;
use interlock_peer::Index;
use interlock_writeset::{
    JobId, JobSpec, MemberId, Position, Registration, Verdict, WriteSet, codec,
};
use serde::{Deserialize, Serialize};

use super::{JobCommand, JobError, Prepare, Vote};
use crate::command::Caller;

/// What a worker needs to run a job.
#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
pub struct Source {
    pub job: JobId,
    /// All commits before this position must be visible before the job is tried.
    pub prepared_at: Position,
    /// Encoded. It holds the changes, unless those follow in fragments.
    pub write_set: Bytes,
    pub fragments: Option<Fragments>,
}

/// Spares comparing a megabyte of write set.
impl PartialEq for Source {
    fn eq(&self, other: &Self) -> bool {
        (self.prepared_at, self.is_shed()) == (other.prepared_at, other.is_shed())
    }
}

/// Where in the log a large job's changes lie. No member keeps them in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragments {
    /// No entry before this one holds any that this member needs.
    pub first: Index,
    pub bytes: u64,
    /// The entry of the latest that was read since the checkpoint.
    #[serde(skip)]
    latest: Index,
}

/// Stands for the size of a job that this member has shed. It is more than any log holds.
const SHED_BYTES: u64 = 1 << 56;

impl Source {
    /// Its size in the log.
    pub fn bytes(&self) -> u64 {
        self.write_set.len() as u64 + self.fragments.map_or(0, |it| it.bytes)
    }

    /// Whether this member's log does not keep the changes. README.md, "Shedding", has the argument.
    pub fn is_shed(&self) -> bool {
        self.fragments.is_some_and(|it| it.bytes == SHED_BYTES)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    pub source: Source,
    pub spec: JobSpec,
    pub origin: MemberId,
    /// Who waits for its end.
    pub waiter: Caller,
    pub quorum: usize,
    /// Every participant, and any other member that has voted.
    pub votes: BTreeMap<MemberId, Vote>,
    pub progress: BTreeMap<MemberId, u8>,
    /// The entries that list claims of it.
    listed_in: RangeInclusive<Index>,
    /// The registration of its locks, if they guard its client's work. It is aborted when that ends.
    locks: Option<Registration>,
}

impl Job {
    pub fn id(&self) -> JobId {
        self.source.job
    }

    pub fn waits_for_reader(&self) -> bool {
        self.votes.values().any(|&vote| vote == Vote::WaitingForLock)
    }

    pub fn ready_count(&self) -> usize {
        self.votes.values().filter(|&&vote| vote == Vote::Ready).count()
    }
}

/// The end of a job, or its refusal.
#[derive(Debug, PartialEq, Eq)]
pub struct Ending {
    pub job: JobId,
    pub waiter: Caller,
    pub outcome: Result<Verdict, JobError>,
    /// Set if it commits.
    pub source: Option<Source>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Board {
    /// Oldest first. The certifier bounds their number.
    open: Vec<Job>,
}

/// Who proposed a command, and where it lies.
#[derive(Clone, Copy)]
pub struct Proposer {
    pub member: MemberId,
    pub incarnation: u64,
    pub index: Index,
}

impl Board {
    pub fn open(&self) -> &[Job] {
        &self.open
    }

    /// The first entry of the log that an open job still needs.
    pub fn first_needed(&self) -> Option<Index> {
        self.open.iter().filter_map(|job| Some(job.source.fragments?.first)).min()
    }

    /// Sheds the jobs that `me` cannot have voted for, and that its log cannot keep. That could grow to
    /// `log_bytes_max`.
    pub fn shed(&mut self, me: MemberId, log_bytes_max: u64, is_log_full: bool) {
        for job in self.open.iter_mut().filter(|it| it.origin != me && !it.source.is_shed()) {
            let has_declined = job.votes.get(&me) == Some(&Vote::NoRoom);
            if let Some(fragments) = &mut job.source.fragments
                && (fragments.bytes > log_bytes_max || is_log_full && has_declined)
            {
                tracing::warn!("the log has no room to keep job {}", job.source.job);
                fragments.bytes = SHED_BYTES;
                fragments.first = fragments.first.max(fragments.latest);
            }
        }
    }

    /// Consumes one command, and one of the certifier's positions. Commands about a job that has
    /// ended change nothing, so the first decision in the log stands. Returns the jobs that it ends.
    /// `objection` is what screening has against the command's claims. A commit also consumes the
    /// [spare positions](history::History::SparePositions) that its job has asked for.
    pub fn decide(
        &mut self,
        certifier: &mut Certifier,
        from: Proposer,
        job: JobId,
        command: JobCommand,
        objection: Option<Verdict>,
    ) -> Result<Vec<Ending>, codec::Malformed> {
        // A fragment's claims are not among the write set's.
        let to_fragment = objection.map(|verdict| match verdict {
            Verdict::Yielded { key, .. } => Verdict::Yielded { claim: u32::MAX, key },
            verdict => verdict,
        });
        let commits = match (command, self.open.iter_mut().find(|it| it.id() == job)) {
            (JobCommand::Prepare(prepare), None) => {
                return self.prepare(certifier, from, job, prepare, objection).map(Vec::from_iter);
            }
            (JobCommand::Vote(vote), Some(open)) => {
                open.votes.insert(from.member, vote);
                open.ready_count() >= open.quorum.max(open.votes.len())
            }
            (JobCommand::Commit, Some(open)) => open.ready_count() >= open.quorum,
            (JobCommand::Abort(error), Some(_)) => {
                certifier.advance();
                return Ok(Vec::from_iter(self.abort(certifier, job, Err(error))));
            }
            (JobCommand::Reserve(claims), Some(_)) => {
                let refusal = certifier.reserve(job, &claims).err().or(to_fragment);
                let ending = refusal.and_then(|verdict| self.abort(certifier, job, Ok(verdict)));
                return Ok(Vec::from_iter(ending));
            }
            (JobCommand::List(_), Some(open)) => {
                if let Some(verdict) = to_fragment {
                    certifier.advance();
                    return Ok(Vec::from_iter(self.abort(certifier, job, Ok(verdict))));
                }
                open.listed_in = *open.listed_in.start()..=from.index;
                false
            }
            (JobCommand::Progress(percent), Some(open)) => {
                open.progress.insert(from.member, percent);
                false
            }
            (JobCommand::Changes { .. }, Some(open)) => {
                if let Some(fragments) = &mut open.source.fragments {
                    fragments.latest = from.index;
                    if fragments.bytes == SHED_BYTES {
                        fragments.first = from.index;
                    }
                }
                false
            }
            (JobCommand::Prepare(_), Some(_)) | (_, None) => false,
        };
        let Some(Job { source, waiter, listed_in, .. }) =
            commits.then(|| self.remove(job)).flatten()
        else {
            certifier.advance();
            return Ok(Vec::new());
        };
        let set: WriteSet = codec::decode(&source.write_set)?;
        (0..history::spare_positions_in(set.changes)).for_each(|_| _ = certifier.advance());
        let mut endings =
            vec![Ending { job, waiter, outcome: Ok(Verdict::Commit), source: Some(source) }];
        for (loser, verdict) in certifier.commit(job, listed_in) {
            endings.extend(self.abort(certifier, loser, Ok(verdict)));
        }
        Ok(endings)
    }

    /// Ends a job without a commit. It takes no position.
    pub fn abort(
        &mut self,
        certifier: &mut Certifier,
        job: JobId,
        outcome: Result<Verdict, JobError>,
    ) -> Option<Ending> {
        certifier.abort(job);
        self.remove(job).map(|it| Ending { job, waiter: it.waiter, outcome, source: None })
    }

    /// Aborts the jobs whose locks the roster no longer has. It takes no position.
    pub fn abort_evicted(&mut self, certifier: &mut Certifier) -> Vec<Ending> {
        let has_ended = |registration| certifier.roster().member_with(registration).is_none();
        let evicted = self.open.iter().filter(|job| job.locks.is_some_and(has_ended));
        let evicted: Vec<_> = evicted.map(Job::id).collect();
        let abort = |job| self.abort(certifier, job, Ok(Verdict::LocksLost));
        evicted.into_iter().filter_map(abort).collect()
    }

    fn prepare(
        &mut self,
        certifier: &mut Certifier,
        from: Proposer,
        job: JobId,
        prepare: Prepare,
        objection: Option<Verdict>,
    ) -> Result<Option<Ending>, codec::Malformed> {
        let set: WriteSet = codec::decode(prepare.write_set)?;
        let waiter = Caller { incarnation: from.incarnation, ticket: prepare.waiter };
        if let Err(verdict) = certifier.prepare(job, &set, prepare.bulk, objection) {
            return Ok(Some(Ending { job, waiter, outcome: Ok(verdict), source: None }));
        }
        self.open.push(Job {
            source: Source {
                job,
                prepared_at: certifier.position(),
                write_set: Bytes::copy_from_slice(prepare.write_set),
                fragments: prepare.bytes_to_follow.map(|bytes| Fragments {
                    first: from.index,
                    bytes,
                    latest: 0,
                }),
            },
            spec: set.job.unwrap_or_default(),
            origin: from.member,
            waiter,
            quorum: prepare.quorum,
            votes: prepare.participants.into_iter().map(|it| (it, Vote::Working)).collect(),
            progress: BTreeMap::new(),
            listed_in: from.index..=from.index,
            locks: set.locks.filter(|it| it.guards_work).map(|it| it.registration),
        });
        Ok(None)
    }

    fn remove(&mut self, job: JobId) -> Option<Job> {
        Some(self.open.remove(self.open.iter().position(|it| it.id() == job)?))
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::command::Ticket;

    const JOB: JobId = JobId(7);

    #[derive(Default)]
    pub struct Log {
        pub board: Board,
        certifier: Certifier,
    }

    impl Log {
        /// With a job from member 1 that these members take part in.
        pub fn prepared(participants: &[u64], quorum: usize) -> Self {
            let mut log = Self::default();
            let write_set = &codec::encode(&WriteSet::default());
            let participants = participants.iter().copied().map(MemberId).collect();
            let prepare = Prepare {
                write_set,
                waiter: Ticket(0),
                participants,
                quorum,
                bulk: <_>::default(),
                bytes_to_follow: None,
            };
            assert_eq!(log.append(1, JobCommand::Prepare(prepare)), None);
            log
        }

        /// Returns the job's outcome, if this command ends it.
        pub fn append(
            &mut self,
            by: u64,
            command: JobCommand,
        ) -> Option<Result<Verdict, JobError>> {
            let before = self.certifier.position();
            let from = Proposer { member: MemberId(by), incarnation: by, index: 1 };
            let ending =
                self.board.decide(&mut self.certifier, from, JOB, command, None).unwrap().pop();
            assert_eq!(self.certifier.position(), before.next());
            ending.map(|it| it.outcome)
        }

        pub fn vote(&mut self, by: u64, vote: Vote) -> Option<Result<Verdict, JobError>> {
            self.append(by, JobCommand::Vote(vote))
        }
    }

    #[test]
    fn a_job_commits_with_the_last_vote_and_one_that_was_withdrawn_does_not_count() {
        let mut log = Log::prepared(&[1, 2, 3], 2);
        assert_eq!(log.vote(1, Vote::Ready), None);
        assert_eq!(log.vote(2, Vote::Ready), None);
        assert_eq!(log.vote(2, Vote::Working), None);
        assert_eq!(log.vote(3, Vote::Ready), None);
        assert_eq!(log.vote(2, Vote::Ready), Some(Ok(Verdict::Commit)));
    }

    #[test]
    fn nothing_commits_a_job_that_too_few_have_tried() {
        let mut log = Log::prepared(&[1], 2);
        assert_eq!(log.vote(1, Vote::Ready), None);
        assert_eq!(log.append(1, JobCommand::Commit), None);
        assert_eq!(log.vote(3, Vote::Ready), Some(Ok(Verdict::Commit)));
    }

    #[test]
    fn a_job_yields_for_a_claim_that_it_only_lists() {
        let (mut log, key) = (Log::prepared(&[1], 1), interlock_writeset::Key::from_hash(2));
        let from = Proposer { member: MemberId(1), incarnation: 1, index: 1 };
        let (list, mark) = (JobCommand::List(Vec::new()), Some(Verdict::Yielded { claim: 0, key }));
        let before = log.certifier.position();
        let endings = log.board.decide(&mut log.certifier, from, JOB, list, mark).unwrap();
        assert_eq!(endings[0].outcome, Ok(Verdict::Yielded { claim: u32::MAX, key }));
        assert_eq!(log.certifier.position(), before.next());
        assert_eq!(log.vote(1, Vote::Ready), None);
    }

    #[test]
    fn the_first_decision_stands() {
        let abort = || JobCommand::Abort(JobError::canceled());
        let mut log = Log::prepared(&[1, 2, 3], 1);
        log.vote(1, Vote::Ready);
        assert_eq!(log.append(3, abort()), Some(Err(JobError::canceled())));
        assert_eq!(log.append(2, JobCommand::Commit), None);

        let mut log = Log::prepared(&[1, 2, 3], 1);
        log.vote(1, Vote::Ready);
        assert_eq!(log.append(2, JobCommand::Commit), Some(Ok(Verdict::Commit)));
        assert_eq!(log.append(3, abort()), None);
    }
}
