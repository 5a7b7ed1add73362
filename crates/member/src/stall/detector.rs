//! Decides from samples of a member's parts whether it is stalled, and by what. It does no I/O.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::time::Duration;

use interlock_gateway::PoolStats;
use interlock_peer::PeerStatus;
use interlock_replicator::{Stats, StuckCommit, Vote};
use interlock_writeset::Position;

use super::{Stall, StallCause};

const STALL_MIN: Duration = Duration::from_secs(1);

pub struct Sample {
    pub group: PeerStatus,
    pub replication: Stats,
    pub pool: PoolStats,
    /// How often a wait for a backend has ended.
    pub leases: u64,
    /// A client waits for a lock that a job holds here.
    pub is_locked_out: bool,
}

#[derive(Default)]
pub struct Detector {
    /// Since when something has waited at every sample, with no commit applied.
    since: Option<Duration>,
    last_commit: Position,
    certified: Position,
    turned_away: u64,
    leases: u64,
    is_quiet: bool,
}

/// What has changed since the sample before.
struct News {
    has_log_grown: bool,
    has_turned_away: bool,
    has_leased: bool,
}

impl Detector {
    /// Whether nothing committed between the last two samples.
    pub fn is_quiet(&self) -> bool {
        self.is_quiet
    }

    pub fn observe(&mut self, now: Duration, sample: &Sample) -> Option<Stall> {
        let tally = &sample.replication.tally;
        let news = News {
            has_log_grown: std::mem::replace(&mut self.certified, tally.certified)
                != tally.certified,
            has_turned_away: std::mem::replace(&mut self.turned_away, tally.fenced) != tally.fenced,
            has_leased: std::mem::replace(&mut self.leases, sample.leases) != sample.leases,
        };
        let found = diagnose(sample, &news);
        let has_committed =
            std::mem::replace(&mut self.last_commit, tally.last_commit) != tally.last_commit;
        self.is_quiet = !has_committed;
        if has_committed || found.is_none() {
            self.since = None;
        }
        let (cause, detail) = found?;
        let lasted = now - *self.since.get_or_insert(now);
        (lasted >= STALL_MIN).then_some(Stall { cause, detail, seconds: lasted.as_secs_f64() })
    }
}

/// What writes are waiting for, if any are. An earlier cause would hold them up without the later.
fn diagnose(sample: &Sample, news: &News) -> Option<(StallCause, String)> {
    let Sample { group, replication, pool, .. } = sample;
    // A client that waits for its own job is being served, and is not among those committing.
    let has_held_writers = pool.committing > 0 || news.has_turned_away || sample.is_locked_out;
    if !group.has_quorum || group.leader.is_none() {
        let cause = if group.awaits_suspects { StallCause::Suspects } else { StallCause::NoQuorum };
        let awaited = group.waiting_for.as_deref().unwrap_or("an election");
        Some((cause, format!("there is no quorum; waiting for {awaited}")))
    } else if let Some(stuck) = &replication.stuck {
        Some((StallCause::CannotApply, describe_stuck(stuck)))
    } else if replication.tally.certified > replication.applied {
        Some(diagnose_apply(replication))
    } else if replication.in_flight > 0 && (replication.paced || !news.has_log_grown) {
        Some(diagnose_in_flight(group, replication))
    } else if has_held_writers && let Some(found) = diagnose_held_writers(replication) {
        Some(found)
    } else {
        let detail =
            format!("{} transactions wait for a backend, and none is given back", pool.queued);
        (pool.queued > 0 && !news.has_leased).then_some((StallCause::PoolFull, detail))
    }
}

fn describe_stuck(stuck: &StuckCommit) -> String {
    let way_on = match stuck.is_provable {
        true => format!(
            "waiting for member {} to try it, or for `interlock void`",
            list(&stuck.awaited)
        ),
        false => "see `interlock void`".into(),
    };
    format!(
        "the commit at position {} cannot be applied ({}); {way_on}",
        stuck.position, stuck.error
    )
}

fn diagnose_apply(replication: &Stats) -> (StallCause, String) {
    let (position, appliers) = (replication.applied.next(), &replication.slow_appliers);
    if let Some(blocked) = appliers.iter().find(|it| !it.blocked_by.is_empty()) {
        let detail = format!(
            "the applier with pid {} is blocked by pid {}",
            blocked.pid,
            list(&blocked.blocked_by)
        );
        return (StallCause::ApplierBlocked, detail);
    }
    let pids: Vec<_> = appliers.iter().map(|it| it.pid).collect();
    let by = if pids.is_empty() { String::new() } else { format!(", by pid {}", list(&pids)) };
    (
        StallCause::LongCommit,
        format!("the batch from position {position} is still being applied{by}"),
    )
}

fn diagnose_in_flight(group: &PeerStatus, replication: &Stats) -> (StallCause, String) {
    if replication.paced {
        let behind = replication.others.iter().filter(|it| it.applied < replication.applied);
        let behind = list(&behind.map(|it| it.member).collect::<Vec<_>>());
        let detail = format!("answers wait for a majority to catch up; behind is member {behind}");
        return (StallCause::SlowMajority, detail);
    }
    let leader = list(group.leader.as_slice());
    let suspects = format!("the disks or links of member {leader}, which leads, or of a majority");
    (StallCause::SlowLog, format!("the log does not grow: {suspects} are slow"))
}

/// A writer that was turned away is held back for a while, and has nothing in flight.
fn diagnose_held_writers(replication: &Stats) -> Option<(StallCause, String)> {
    if let Some(job) = replication.jobs.first() {
        let mut detail =
            format!("{} from member {} has reserved what writers need", job.label, job.origin);
        let waiting = job.votes.iter().filter(|(_, vote)| **vote == Vote::WaitingForLock);
        let waiting: Vec<_> = waiting.map(|(member, _)| *member).collect();
        if !waiting.is_empty() {
            detail += &format!(", and waits for a reader on member {}", list(&waiting));
        }
        return Some((StallCause::Reservation, detail));
    }
    let holders = list(&replication.fence_holders);
    let detail = format!("a transaction on member {holders} has fenced off what writers need");
    (!holders.is_empty()).then_some((StallCause::Fence, detail))
}

fn list<T: Display + Ord>(items: &[T]) -> String {
    let items: BTreeSet<_> = items.iter().collect();
    items.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
}

#[cfg(test)]
mod tests {
    use interlock_writeset::MemberId;

    use super::*;

    fn idle() -> Sample {
        let group =
            PeerStatus { has_quorum: true, leader: Some(MemberId(2)), ..PeerStatus::default() };
        let (replication, pool) = Default::default();
        Sample { group, replication, pool, leases: 0, is_locked_out: false }
    }

    /// The cause after two seconds, in which `change` is called before each sample.
    fn cause(change: impl Fn(&mut Sample)) -> Option<StallCause> {
        let (mut detector, mut sample) = (Detector::default(), idle());
        let observe = |fifth: u64| {
            change(&mut sample);
            let stall = detector.observe(Duration::from_millis(200 * fifth), &sample);
            assert!(stall.is_none() || fifth >= 5, "it takes a second");
            stall
        };
        let stalls: Vec<_> = (0..10).map(observe).collect();
        stalls[9].as_ref().map(|stall| stall.cause)
    }

    #[test]
    fn neither_an_idle_member_nor_a_busy_one_is_stalled() {
        assert_eq!(cause(|_| {}), None);
        assert_eq!(cause(|it| it.replication.fence_holders = vec![MemberId(3)]), None);
        let commits = |it: &mut Sample| {
            it.replication.in_flight = 100;
            it.replication.tally.last_commit.0 += 1;
        };
        assert_eq!(cause(commits), None);
        let reads = |it: &mut Sample| {
            it.pool.queued = 100;
            it.leases += 1;
        };
        assert_eq!(cause(reads), None);
        let uploads = |it: &mut Sample| {
            (it.pool.committing, it.replication.in_flight) = (1, 4);
            it.replication.tally.certified.0 += 4;
            it.replication.applied = it.replication.tally.certified;
        };
        assert_eq!(cause(uploads), None);
    }

    #[test]
    fn a_writer_in_flight_waits_for_the_log_and_not_for_a_fence() {
        let fenced = |it: &mut Sample| {
            it.pool.committing = 1;
            it.replication.fence_holders = vec![MemberId(3)];
        };
        assert_eq!(cause(fenced), Some(StallCause::Fence));
        let in_flight = |it: &mut Sample| {
            fenced(it);
            it.replication.in_flight = 1;
        };
        assert_eq!(cause(in_flight), Some(StallCause::SlowLog));
    }

    #[test]
    fn a_queue_that_does_not_move_is_a_stall() {
        assert_eq!(cause(|it| it.pool.queued = 1), Some(StallCause::PoolFull));
    }
}
