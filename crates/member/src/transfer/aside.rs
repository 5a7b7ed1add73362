//! Decides when a donor steps aside: it then serves no writer and applies nothing, so that its
//! database stands still and the copy needs next to no WAL.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use interlock_peer::transfer::Extent;
use interlock_replicator::Replicator;
use interlock_writeset::MemberId;
use tokio::sync::watch;
use tokio::time::sleep;

use super::HEARTBEAT;
use crate::member::Member;
use crate::{Capacity, Listing, State, stop_hazard};

/// Less WAL than this says little about its rate.
const SAMPLE_BYTES_MIN: u64 = 48 << 20;

/// Less WAL than this is replayed in seconds, which is not worth moving any client for.
const SAVED_BYTES_MIN: u64 = 512 << 20;

/// Nor is WAL of less than this share of the data.
const WAL_SHARE_MIN: f64 = 0.1;

/// After the group has needed this member, it must do without for this long before the next try.
const RETRY_AFTER: Duration = Duration::from_secs(5);

/// A member that uses this much of its capacity has no more to give.
const UTILIZATION_MAX: f64 = 0.95;

/// Whether stepping aside pays, if copying `copied_bytes` has brought `wal_bytes`.
pub fn pays(wal_bytes: u64, copied_bytes: u64, extent: Extent) -> bool {
    let share = wal_bytes as f64 / copied_bytes.max(1) as f64;
    let saved_bytes = share * extent.total.saturating_sub(extent.done) as f64;
    wal_bytes >= SAMPLE_BYTES_MIN && share >= WAL_SHARE_MIN && saved_bytes >= SAVED_BYTES_MIN as f64
}

/// From when it `pays`, keeps this member aside whenever the group can spare it, until this is dropped.
pub async fn keep(
    member: &Member,
    replicator: &Replicator,
    mut pays: watch::Receiver<bool>,
) -> Infallible {
    if pays.wait_for(|&it| it).await.is_err() {
        return std::future::pending().await;
    }
    let (mut aside, mut needed_at) = (None, None::<Instant>);
    loop {
        let objection = match replicator.has_room_for_backlog() {
            true => objection(member.config.id, &member.group().await),
            false => Some("its log would outgrow `log_retention`".into()),
        };
        if let Some(objection) = objection {
            if aside.take().is_some() | needed_at.replace(Instant::now()).is_none() {
                tracing::info!("applying commits while it sends the database: {objection}");
            }
        } else if needed_at.is_none_or(|at| at.elapsed() >= RETRY_AFTER) {
            aside.get_or_insert_with(|| replicator.step_aside());
        }
        sleep(HEARTBEAT).await;
    }
}

/// Why the group cannot spare the member `id`, if it cannot.
fn objection(id: MemberId, group: &[Listing]) -> Option<String> {
    let statuses = group.iter().filter_map(|it| it.status.as_ref());
    let online: Vec<_> = statuses.filter(|it| it.state == State::Online).collect();
    let capacities: Vec<_> = online.iter().map(|it| it.capacity).collect();
    let serves = online.iter().any(|it| it.id == id);
    stop_hazard(id, group).or_else(|| {
        lacks_capacity(serves, &capacities).then(|| "the others cannot carry the load".into())
    })
}

/// While the donor `serves`, this goes by the leader's estimate, and afterwards by what has happened.
fn lacks_capacity(serves: bool, online: &[Capacity]) -> bool {
    match serves {
        true => online.iter().any(|it| it.utilization_without_one > Some(1.0)),
        false => online.iter().all(|it| it.utilization >= UTILIZATION_MAX),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stepping_aside_pays_only_if_much_wal_is_still_to_come() {
        let pays_at = |wal_mb: u64, done_mb: u64, total_mb: u64| {
            pays(wal_mb << 20, done_mb << 20, Extent { done: done_mb << 20, total: total_mb << 20 })
        };
        assert!(pays_at(64, 100, 800_000));
        assert!(!pays_at(16, 1, 800_000), "one segment may have been nearly full at the start");
        assert!(!pays_at(64, 1000, 800_000), "the group is quiet");
        assert!(!pays_at(64, 100, 500), "the copy is soon over");
    }

    #[test]
    fn a_donor_is_needed_if_the_others_would_be_overloaded_or_are() {
        let at = |utilization, without| Capacity {
            cores: 8.0,
            utilization,
            utilization_without_one: without,
        };
        assert!(lacks_capacity(true, &[at(0.8, None), at(0.8, Some(1.1))]));
        assert!(!lacks_capacity(true, &[at(0.6, None), at(0.6, Some(0.8))]));
        assert!(!lacks_capacity(false, &[at(0.8, None), at(0.8, Some(1.2))]));
        assert!(lacks_capacity(false, &[at(1.0, None), at(0.97, Some(1.5))]));
    }
}
