//! Notices when writes wait and nothing commits, and says why in the status and the log.
//!
//! A stall does not make a member unready. Its cause is mostly the same on all of them, and a load
//! balancer that found none ready would turn away the readers too.

mod detector;

use std::sync::Arc;
use std::time::{Duration, Instant};

use interlock_gateway::Stage;
use serde::{Deserialize, Serialize};

use self::detector::{Detector, Sample};
use crate::member::Member;

const LOOK: Duration = Duration::from_millis(200);
const QUERY_WAIT_MAX: Duration = Duration::from_secs(2);

/// A stall that goes on is logged again this often, since its details may have changed.
const REMINDER: Duration = Duration::from_secs(30);

/// A time in which writes have waited, and nothing has committed, for over a second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stall {
    pub cause: StallCause,
    /// The cause in words, with the members, processes or positions that it involves.
    pub detail: String,
    pub seconds: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StallCause {
    NoQuorum,
    /// Too many members have restarted to vouch for one another.
    Suspects,
    CannotApply,
    ApplierBlocked,
    LongCommit,
    SlowMajority,
    Reservation,
    Fence,
    /// There is a leader, but the log does not grow.
    SlowLog,
    PoolFull,
}

impl StallCause {
    /// As in the JSON.
    pub fn name(self) -> String {
        let name = serde_json::to_value(self).expect("a cause is plain data");
        name.as_str().expect("a cause has no fields").to_owned()
    }
}

impl std::fmt::Display for Stall {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "nothing has committed for {:.0} s: {}", self.seconds, self.detail)
    }
}

/// Runs for as long as the member does.
pub async fn watch(member: Arc<Member>) {
    let (began, mut detector) = (Instant::now(), Detector::default());
    let (mut last, mut warned_at) = (None::<Stall>, began);
    loop {
        tokio::time::sleep(LOOK).await;
        // A member without a replicator is not online, and says why itself.
        let stall = match sample(&member, detector.is_quiet()).await {
            Some(sample) => detector.observe(began.elapsed(), &sample),
            None => {
                detector = Detector::default();
                None
            }
        };
        match (&last, &stall) {
            (Some(last), Some(now))
                if last.cause == now.cause && warned_at.elapsed() < REMINDER => {}
            (_, Some(now)) => {
                tracing::warn!("stalled: {now}");
                warned_at = Instant::now();
            }
            (Some(last), None) => tracing::info!("the stall has ended after {:.1} s", last.seconds),
            (None, None) => {}
        }
        member.show_stall(stall.clone());
        last = stall;
    }
}

async fn sample(member: &Member, is_quiet: bool) -> Option<Sample> {
    let replication = member.replicator().ok()?.stats();
    let group = member.peer().ok()?.status().borrow().clone();
    let gateway = member.gateway.stats();
    let leases = gateway.latency.get(&Stage::Queue).map_or(0, |it| it.counts.iter().sum());
    let has_old_job = replication.jobs.iter().any(|job| job.age >= LOOK);
    let may_be_locked_out = is_quiet && (has_old_job || !replication.fence_holders.is_empty());
    let is_locked_out = may_be_locked_out && has_client_waiting_for_a_job(member).await;
    Some(Sample { group, replication, pool: gateway.pool, leases, is_locked_out })
}

/// Only PostgreSQL knows of those who wait for the locks that the deputy or a job's worker holds.
async fn has_client_waiting_for_a_job(member: &Member) -> bool {
    const SQL: &str = "
        WITH workers AS (
            SELECT array_agg(pid) AS pids FROM pg_stat_activity
            WHERE application_name IN ('interlock replicator', 'interlock deputy') AND usename = current_user)
        SELECT FROM pg_stat_activity, workers
        WHERE wait_event_type = 'Lock' AND usename <> current_user AND pg_blocking_pids(pid) && pids";
    let ask = async { member.postgres.connect().await.ok()?.query(SQL, &[]).await.ok() };
    let rows = tokio::time::timeout(QUERY_WAIT_MAX, ask).await.ok().flatten();
    rows.is_some_and(|rows| !rows.is_empty())
}
