//! Decides when a donor steps aside: it drains its clients and then applies nothing, so that its
//! database stands still and the copy needs next to no WAL.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use interlock_gateway::Gateway;
use interlock_peer::transfer::Extent;
use interlock_replicator::Replicator;
use interlock_writeset::MemberId;
use tokio::sync::watch;
use tokio::time::sleep;

use super::HEARTBEAT;
use crate::lifecycle::drain;
use crate::member::Member;
use crate::{Capacity, Listing, State, stop_hazard};

/// Less WAL than this says little about its rate.
const SAMPLE_BYTES_MIN: u64 = 48 << 20;

/// Less WAL than this is replayed in seconds, which is not worth moving any client for.
const SAVED_BYTES_MIN: u64 = 512 << 20;

/// Nor is WAL of less than this share of the data.
const WAL_SHARE_MIN: f64 = 0.1;

/// How long after the group has needed this member it asks again. That doubles with each try.
const RETRY_AFTER: Duration = Duration::from_secs(5);

const LOOK_EVERY: Duration = Duration::from_millis(20);

const APPLYING: &str = "applying commits while it sends the database";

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
        return pending().await;
    }
    let (mut pause, mut logged) = (RETRY_AFTER, String::new());
    loop {
        if let Some(objection) = objection(member, replicator).await {
            if objection != logged {
                tracing::info!("{APPLYING}: {objection}");
                logged = objection;
            }
            sleep(RETRY_AFTER).await;
            continue;
        }
        tokio::select! {
            objection = await_objection(member, replicator) => tracing::info!("{APPLYING}: {objection}"),
            () = stay_aside(member, replicator) => break,
        }
        // Each try may close its clients' sessions.
        sleep(pause).await;
        pause *= 2;
    }
    tracing::info!("{APPLYING}: a client's transaction does not end");
    pending().await
}

/// Drains its clients, and then stays aside until this is dropped. Returns if a client outlasts the drain.
async fn stay_aside(member: &Member, replicator: &Replicator) {
    tracing::info!("draining, to step aside while it sends the database");
    let draining = drain::carry_out(member, Gateway::begin_passing_drain).await;
    if draining.finish_within(Duration::ZERO).await {
        let _aside = replicator.step_aside();
        // From then on it turns writers away by itself.
        while member.state_of_parts() == State::Online {
            sleep(LOOK_EVERY).await;
        }
        drop(draining);
        pending().await
    }
}

async fn await_objection(member: &Member, replicator: &Replicator) -> String {
    loop {
        sleep(HEARTBEAT).await;
        if let Some(objection) = objection(member, replicator).await {
            return objection;
        }
    }
}

/// Why this member must apply commits, if it must.
async fn objection(member: &Member, replicator: &Replicator) -> Option<String> {
    if !replicator.has_stepped_aside() && member.gateway.has_pinned_sessions() {
        return Some("a client's session holds an advisory lock or other state here".into());
    }
    match replicator.has_room_for_backlog() {
        true => need_of(member.config.id, &member.group().await),
        false => Some("its log would outgrow `log_retention`".into()),
    }
}

/// Why the group cannot spare the member `id`, if it cannot.
fn need_of(id: MemberId, group: &[Listing]) -> Option<String> {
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
