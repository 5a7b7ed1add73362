//! Notices an applier that hangs, or a backend in its way, in a PostgreSQL that still answers.
//!
//! Time alone cannot tell a hang from a long job, a slow disk or a busy machine. So a process counts
//! as hung only while it uses no processor, wants none, waits for no disk, and has not told PostgreSQL
//! that it waits for something. A client's backend in an applier's way has been told to exit, so it
//! counts as hung in the end whatever it does.

use std::collections::BTreeMap;
use std::time::Duration;

use interlock_writeset::Position;
use tokio::time::{sleep, timeout};

use super::Postgres;
use crate::member::Member;

const LOOK: Duration = Duration::from_secs(1);
const QUERY_WAIT_MAX: Duration = Duration::from_secs(5);

/// A backend that was told to exit gets this many times as long if it is at work.
const RIVAL_FACTOR: u64 = 8;

/// The processes that commits may depend on, whether each may sleep, and whether it is a rival: one
/// that blocks an applier, as `$1` lists them, and is not the member's own.
/// A lightweight lock does not show who holds it, nor a read which worker has it, so a wait for either makes it all.
const SUSPECTS: &str = "
    WITH everyone AS MATERIALIZED (
        SELECT pid, wait_event_type, wait_event, is_own OR pid = ANY ($1) AS is_needed,
               NOT is_own AND pid = ANY ($1) AND backend_type = 'client backend' AS is_rival
        FROM pg_stat_activity,
             LATERAL (SELECT application_name IN ('interlock replicator', 'interlock deputy') AND usename = current_user) it (is_own))
    SELECT pid, wait_event_type IS NOT NULL OR is_needed IS NOT TRUE, is_rival IS TRUE FROM everyone
    WHERE is_needed
       OR EXISTS (SELECT FROM everyone WHERE is_needed AND (wait_event_type = 'LWLock' OR wait_event = 'AioIoCompletion'))";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Sample {
    pid: i32,
    /// As in `/proc`: `S` is asleep, and `T` or `t` is stopped.
    state: char,
    processor_ticks: u64,
    may_sleep: bool,
}

impl Sample {
    fn take(pid: i32, may_sleep: bool) -> Option<Self> {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
        let ticks = |at: usize| fields.get(at)?.parse::<u64>().ok();
        let state = fields.first()?.chars().next()?;
        Some(Self { pid, state, processor_ticks: ticks(11)? + ticks(12)?, may_sleep })
    }

    fn is_still(&self) -> bool {
        matches!(self.state, 'T' | 't') || self.state == 'S' && !self.may_sleep
    }
}

/// Decides from samples whether a process hangs. It outlives PostgreSQL, in the member's memory.
pub struct Hangs {
    /// Counts looks and not time, so that a pause of the whole machine counts as one.
    looks_max: u64,
    /// The processes that were still at the last look, and for how many looks in a row.
    still: BTreeMap<i32, (Sample, u64)>,
    /// Likewise, the rivals.
    rivals: BTreeMap<i32, u64>,
    /// Where the last hang was, and how many looks it took. Another that is no further gets twice
    /// as many, so a commit that only looks hung gets through in the end.
    last: Option<(Position, u64)>,
}

impl Hangs {
    pub fn new(hang_max_ms: u64) -> Self {
        let looks_max = hang_max_ms.div_ceil(LOOK.as_millis() as u64);
        Self {
            looks_max: looks_max.max(1),
            still: BTreeMap::new(),
            rivals: BTreeMap::new(),
            last: None,
        }
    }

    /// Returns once PostgreSQL must be restarted.
    pub async fn watch(&mut self, member: &Member) -> String {
        let (mut client, mut before) = (None, None);
        loop {
            sleep(LOOK).await;
            let stats = member.replicator().ok().map(|it| it.stats());
            let waiting = stats.filter(|it| it.tally.certified > it.applied || !it.jobs.is_empty());
            let applied = waiting.as_ref().map(|it| it.applied);
            let stands = std::mem::replace(&mut before, applied) == applied;
            let Some(stats) = waiting.filter(|_| stands) else {
                self.still.clear();
                self.rivals.clear();
                client = None;
                continue;
            };
            let blockers =
                stats.slow_appliers.iter().flat_map(|it| it.blocked_by.clone()).collect();
            let asked =
                timeout(QUERY_WAIT_MAX, suspects(&member.postgres, &mut client, blockers)).await;
            let Ok(Some(suspects)) = asked else { continue };
            // A trial's function may take its time, since no commit waits for it.
            let is_trial = stats.tally.certified <= stats.applied;
            let take = |&(pid, may_sleep, _): &_| Sample::take(pid, may_sleep || is_trial);
            let hung = self.observe(stats.applied, suspects.iter().filter_map(take));
            let rivals = suspects.iter().filter(|it| it.2).map(|it| it.0);
            if let Some(pid) = hung.or(self.observe_rivals(rivals)) {
                return format!("process {pid} hangs, and holds up the commits here");
            }
        }
    }

    /// Returns one that has been in the way at every look for too long.
    fn observe_rivals(&mut self, pids: impl Iterator<Item = i32>) -> Option<i32> {
        self.rivals = pids.map(|pid| (pid, self.rivals.get(&pid).map_or(0, |it| it + 1))).collect();
        self.rivals.iter().find(|it| *it.1 >= RIVAL_FACTOR * self.looks_max).map(|it| *it.0)
    }

    /// Takes one look at a member that has applied nothing since the last. Returns who hangs.
    fn observe(&mut self, applied: Position, samples: impl Iterator<Item = Sample>) -> Option<i32> {
        let count = |sample: Sample| {
            let same = self.still.get(&sample.pid).filter(|(last, _)| *last == sample);
            (sample.pid, (sample, same.map_or(0, |(_, looks)| looks + 1)))
        };
        self.still = samples.filter(Sample::is_still).map(count).collect();
        let again = self.last.filter(|&(at, _)| applied <= at);
        let looks_max = again.map_or(self.looks_max, |(_, looks)| 2 * looks);
        let (&pid, _) = self.still.iter().find(|(_, (_, looks))| *looks >= looks_max)?;
        self.last = Some((again.map_or(applied, |(at, _)| at), looks_max));
        self.still.clear();
        Some(pid)
    }
}

async fn suspects(
    postgres: &Postgres,
    kept: &mut Option<tokio_postgres::Client>,
    blockers: Vec<i32>,
) -> Option<Vec<(i32, bool, bool)>> {
    let client = match kept.take() {
        Some(client) => client,
        None => postgres.connect().await.ok()?,
    };
    let rows = client.query(SUSPECTS, &[&blockers]).await.ok()?;
    *kept = Some(client);
    Some(rows.iter().map(|row| (row.get(0), row.get(1), row.get(2))).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    const ASLEEP: Sample = Sample { pid: 7, state: 'S', processor_ticks: 0, may_sleep: false };

    /// After how many looks at this position it is found hung, of a thousand.
    fn looks(hangs: &mut Hangs, at: u64, sample: impl Fn(u64) -> Sample) -> Option<u64> {
        (0..1000).find(|&look| hangs.observe(Position(at), [sample(look)].into_iter()).is_some())
    }

    #[test]
    fn only_a_process_that_neither_works_nor_waits_for_anything_hangs() {
        let after = |sample: fn(u64) -> Sample| looks(&mut Hangs::new(15_000), 1, sample);
        assert_eq!(after(|_| ASLEEP), Some(15));
        assert_eq!(after(|_| Sample { state: 'T', may_sleep: true, ..ASLEEP }), Some(15));

        assert_eq!(after(|_| Sample { state: 'R', ..ASLEEP }), None, "it is starved");
        assert_eq!(after(|_| Sample { state: 'D', ..ASLEEP }), None, "the disk is slow");
        assert_eq!(after(|_| Sample { may_sleep: true, ..ASLEEP }), None, "it waits for a lock");
        assert_eq!(after(|n| Sample { processor_ticks: n / 10, ..ASLEEP }), None, "it is paced");
    }

    #[test]
    fn a_rival_hangs_in_the_end_whatever_it_does_but_a_series_of_them_does_not() {
        let after = |pid: fn(i32) -> i32| {
            let mut hangs = Hangs::new(15_000);
            (0..1000).find(|&look| hangs.observe_rivals([pid(look)].into_iter()).is_some())
        };
        assert_eq!(after(|_| 7), Some(120));
        assert_eq!(after(|look| look / 100), None);
    }

    #[test]
    fn a_commit_that_seems_to_hang_again_gets_twice_as_long() {
        let mut hangs = Hangs::new(15_000);
        let after = [5, 5, 4, 5, 6].map(|at| looks(&mut hangs, at, |_| ASLEEP).unwrap());
        assert_eq!(after, [15, 30, 60, 120, 15]);
    }
}
