//! Decides what the votes alone cannot: when to stop waiting for a member, and when a job has lost
//! its origin. Every online member runs this, and the first decision in the log stands.

use std::time::Duration;

use interlock_writeset::{JobId, MemberId};
use rustc_hash::FxHashMap;

use super::{Job, JobCommand, JobError, JobStatus, Vote};
use crate::flow::LAGGING_PATIENCE;

/// A job is aborted once its origin has not served for this long.
const ORIGIN_ABSENCE: Duration = Duration::from_secs(2);

/// Or has not been online for this long. It has then given its client up, and its own `Abort` may be
/// stuck behind whatever makes it lag.
const ORIGIN_LAG: Duration = LAGGING_PATIENCE.saturating_add(Duration::from_secs(1));

/// And once too few members have served for this long to give it a majority of votes.
const VOTERS_ABSENCE: Duration = Duration::from_secs(4);

/// How long the other members are waited for, once some are ready.
struct Patience {
    /// A multiple of the time that those took.
    factor: u32,
    least: Duration,
}

/// A majority and one more are ready. The job then commits.
const WITH_ONE_TO_SPARE: Patience = Patience { factor: 1, least: Duration::from_secs(5) };

/// A bare majority is. The job then commits too, and one more crash would stop the group for a while.
const WITH_A_MAJORITY: Patience = Patience { factor: 2, least: Duration::from_secs(15) };

/// Only a minority is. The job is then aborted, which frees its tables.
const WITH_A_MINORITY: Patience = Patience { factor: 10, least: Duration::from_secs(60) };

/// After a longer gap between two looks, what this member knew of the others is out of date.
const LOOK_GAP_MAX: Duration = Duration::from_secs(1);

/// A decision that has not ended its job is proposed again after this long.
const REPEAT_AFTER: Duration = Duration::from_secs(1);

/// What a log needs beside the changes of the open jobs. If they are smaller than this, they are
/// not what fills it.
const LOG_SPARE_BYTES: u64 = 16 << 20;

/// What this member knows of the group now.
pub struct GroupView {
    pub me: MemberId,
    pub incarnation: u64,
    /// This member included.
    pub online: Vec<MemberId>,
    pub lagging: Vec<MemberId>,
    /// This member's log must be trimmed soon.
    pub is_disk_short: bool,
}

struct Timers {
    first_seen: Duration,
    origin_served_at: Duration,
    origin_online_at: Duration,
    /// When a majority last was ready, or in service to become so.
    had_voters_at: Duration,
    /// Since when one more member than the quorum has been ready, the quorum has, and any has.
    ready_since: [Option<Duration>; 3],
    proposed_at: Option<Duration>,
}

#[derive(Default)]
pub struct Coordinator {
    timers: FxHashMap<JobId, Timers>,
    looked_at: Duration,
}

impl Coordinator {
    /// The decisions to propose now. This member's log could grow to `log_room_bytes`.
    pub fn due(
        &mut self,
        now: Duration,
        jobs: &[Job],
        group: &GroupView,
        log_room_bytes: Option<u64>,
    ) -> Vec<(JobId, JobCommand<'static>)> {
        let was_away = now - std::mem::replace(&mut self.looked_at, now) > LOOK_GAP_MAX;
        self.timers.retain(|id, _| jobs.iter().any(|job| job.id() == *id));
        let (mut due, mut open_bytes) = (Vec::new(), 0);
        for job in jobs {
            // A log that open jobs have filled cannot take their end, so its member must fetch a database.
            let overflows = job.source.fragments.zip(log_room_bytes).is_some_and(|(it, room)| {
                open_bytes += it.bytes;
                open_bytes > LOG_SPARE_BYTES && open_bytes + LOG_SPARE_BYTES > room
            });
            let timers = self.timers.entry(job.id()).or_insert(Timers {
                first_seen: now,
                origin_served_at: now,
                origin_online_at: now,
                had_voters_at: now,
                ready_since: [None; 3],
                proposed_at: None,
            });
            if was_away || group.online.contains(&job.origin) {
                (timers.origin_online_at, timers.origin_served_at) = (now, now);
            } else if group.lagging.contains(&job.origin) {
                timers.origin_served_at = now;
            }
            let serving = group.online.iter().chain(&group.lagging);
            let may_yet_vote = serving.filter(|it| job.votes.get(it) != Some(&Vote::Ready)).count();
            if was_away || job.ready_count() + may_yet_vote >= job.quorum {
                timers.had_voters_at = now;
            }
            for (since, count) in timers.ready_since.iter_mut().zip([job.quorum + 1, job.quorum, 1])
            {
                *since = (job.ready_count() >= count).then(|| since.unwrap_or(now));
            }
            // A reader is waited for, and its member then needs time to do the work.
            let is_waiting = |member| job.votes.get(member) == Some(&Vote::WaitingForLock);
            if was_away || group.online.iter().any(is_waiting) {
                timers.ready_since[2] = None;
            }
            if timers.proposed_at.is_none_or(|at| now - at >= REPEAT_AFTER)
                && let Some(decision) = timers.decide(now, job, group, overflows)
            {
                timers.proposed_at = Some(now);
                due.push((job.id(), decision));
            }
        }
        due
    }

    pub fn describe(&self, now: Duration, job: &Job) -> JobStatus {
        let first_seen = self.timers.get(&job.id()).map_or(now, |it| it.first_seen);
        JobStatus {
            id: job.id(),
            label: job.spec.label.clone(),
            origin: job.origin,
            age: now.saturating_sub(first_seen),
            votes: job.votes.clone(),
            progress: job.progress.clone(),
        }
    }
}

impl Timers {
    fn decide(
        &self,
        now: Duration,
        job: &Job,
        group: &GroupView,
        overflows: bool,
    ) -> Option<JobCommand<'static>> {
        let is_from_earlier_life =
            job.origin == group.me && job.waiter.incarnation != group.incarnation;
        if is_from_earlier_life
            || now - self.origin_served_at > ORIGIN_ABSENCE
            || now - self.origin_online_at > ORIGIN_LAG
        {
            return Some(JobCommand::Abort(JobError::origin_lost(job.origin)));
        }
        if now - self.had_voters_at > VOTERS_ABSENCE {
            return Some(JobCommand::Abort(JobError::too_few_voters()));
        }
        let vote_of = |member: &MemberId| job.votes.get(member).copied().unwrap_or(Vote::Working);
        let is_short_here = overflows || group.is_disk_short && job.source.fragments.is_some();
        let lacks_room =
            |it: &MemberId| vote_of(it) == Vote::NoRoom || is_short_here && *it == group.me;
        let serving = group.online.iter().chain(&group.lagging).copied();
        let (short, roomy): (Vec<_>, Vec<_>) = serving.partition(lacks_room);
        if let Some(&needed) =
            short.iter().find(|&&it| it == job.origin || roomy.len() < job.quorum)
        {
            return Some(JobCommand::Abort(JobError::disk_short(needed)));
        }
        if is_short_here && vote_of(&group.me) != Vote::NoRoom {
            return Some(JobCommand::Vote(Vote::NoRoom));
        }
        let mut votes = group.online.iter().map(vote_of);
        let has_run_out = |since: Option<Duration>, Patience { factor, least }| {
            since.is_some_and(|since| now - since >= least.max((since - self.first_seen) * factor))
        };
        let [spare, majority, minority] = self.ready_since;
        if majority.is_none() && has_run_out(minority, WITH_A_MINORITY) {
            return Some(JobCommand::Abort(JobError::too_few_ready()));
        }
        let is_overdue =
            has_run_out(spare, WITH_ONE_TO_SPARE) || has_run_out(majority, WITH_A_MAJORITY);
        // A member that waits for a reader is waited for, as one PostgreSQL would wait.
        let may_go = |vote| {
            matches!(vote, Vote::Ready | Vote::NoRoom) || is_overdue && vote == Vote::Working
        };
        (job.ready_count() >= job.quorum && votes.all(may_go)).then_some(JobCommand::Commit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::jobs::open_jobs::tests::Log;

    /// Looks ten times a second as member 2, and says in which second it first decides what.
    fn first_decision(log: &Log, online: &[u64]) -> Option<(u64, JobCommand<'static>)> {
        first_decision_beside(log, online, Vec::new())
    }

    fn first_decision_beside(
        log: &Log,
        online: &[u64],
        lagging: Vec<MemberId>,
    ) -> Option<(u64, JobCommand<'static>)> {
        let online = online.iter().copied().map(MemberId).collect();
        let group =
            GroupView { me: MemberId(2), incarnation: 2, online, lagging, is_disk_short: false };
        let mut coordinator = Coordinator::default();
        (0..1000).map(|tenths| Duration::from_millis(100 * tenths)).find_map(|now| {
            let (_, decision) = coordinator.due(now, log.board.open(), &group, None).pop()?;
            Some((now.as_secs(), decision))
        })
    }

    fn with_ready(ready: &[u64]) -> Log {
        let mut log = Log::prepared(&[1, 2, 3, 4, 5], 3);
        ready.iter().for_each(|&member| assert_eq!(log.vote(member, Vote::Ready), None));
        log
    }

    #[test]
    fn members_that_are_not_online_are_not_waited_for() {
        assert_eq!(
            first_decision(&with_ready(&[1, 2, 3]), &[1, 2, 3]),
            Some((0, JobCommand::Commit))
        );
    }

    #[test]
    fn a_job_that_a_majority_never_finishes_is_aborted() {
        let abort = Some((60, JobCommand::Abort(JobError::too_few_ready())));
        let mut log = with_ready(&[1, 2]);
        assert_eq!(first_decision(&log, &[1, 2, 3]), abort);
        log.vote(3, Vote::WaitingForLock);
        assert_eq!(first_decision(&log, &[1, 2, 3]), None);
        // Nobody knows how long it should take.
        assert_eq!(first_decision(&with_ready(&[]), &[1, 2, 3]), None);
    }

    #[test]
    fn a_job_that_too_few_members_could_vote_on_is_aborted_soon() {
        let abort = Some((4, JobCommand::Abort(JobError::too_few_voters())));
        assert_eq!(first_decision(&with_ready(&[1, 2]), &[1, 2]), abort);
        assert_eq!(first_decision(&with_ready(&[]), &[1, 2]), abort);
    }

    #[test]
    fn a_straggler_is_left_behind_sooner_if_the_group_can_spare_another_member() {
        let all = [1, 2, 3, 4, 5];
        assert_eq!(first_decision(&with_ready(&[1, 2, 3, 4]), &all), Some((5, JobCommand::Commit)));
        assert_eq!(first_decision(&with_ready(&[1, 2, 3]), &all), Some((15, JobCommand::Commit)));
    }

    #[test]
    fn a_member_that_waits_for_a_reader_is_no_straggler() {
        let mut log = with_ready(&[1, 2, 3, 4]);
        log.vote(5, Vote::WaitingForLock);
        assert_eq!(first_decision(&log, &[1, 2, 3, 4, 5]), None);
    }

    #[test]
    fn a_member_without_room_fails_a_job_only_if_that_needs_it() {
        let short = |id| Some((0, JobCommand::Abort(JobError::disk_short(MemberId(id)))));
        let mut log = with_ready(&[1, 2, 3]);
        log.vote(4, Vote::NoRoom);
        assert_eq!(first_decision(&log, &[1, 2, 3, 4]), Some((0, JobCommand::Commit)));
        assert_eq!(first_decision(&log, &[1, 2, 4]), short(4));
        log.vote(1, Vote::NoRoom);
        assert_eq!(first_decision(&log, &[1, 2, 3, 4, 5]), short(1));
    }

    #[test]
    fn a_job_does_not_outlive_the_client_that_its_lagging_origin_has_given_up() {
        let lost = JobCommand::Abort(JobError::origin_lost(MemberId(1)));
        let decision = first_decision_beside(&with_ready(&[]), &[2, 3, 4, 5], vec![MemberId(1)]);
        assert_eq!(decision, Some((6, lost)));
    }

    #[test]
    fn a_job_does_not_outlive_its_origin() {
        let lost = JobCommand::Abort(JobError::origin_lost(MemberId(1)));
        assert_eq!(first_decision(&with_ready(&[2]), &[2, 3, 4, 5]), Some((2, lost)));
    }
}
