//! Estimates whether the group could lose a member and still carry its present load.
//!
//! Each member measures how much of its capacity it uses. The leader adds those up, and compares the
//! sum with the capacity that would be left without the largest member.

mod processors;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use self::processors::{Times, Usage};
use crate::Status;
use crate::config::Sizing;
use crate::member::Member;

/// How often the queues are looked at, and how many such looks make one measurement.
const LOOK: Duration = Duration::from_millis(500);
const LOOKS: u32 = 20;

/// What a member can do, and how much of that it did in the last ten seconds. All 0 until it is measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Capacity {
    /// The cores that it may use, less what other programs take of them.
    pub cores: f64,
    /// From 0 to 1.
    pub utilization: f64,
    /// What the others' utilization would be without the largest member that is online. Only the
    /// leader has this, and only if two are online.
    pub utilization_without_one: Option<f64>,
}

impl Capacity {
    /// `queued` is the share of the time in which transactions waited for a backend. That shows a
    /// member whose limit is its disk or its pool.
    fn of(usage: Usage, queued: f64, cores_max: usize) -> Self {
        // However busy the machine is, the scheduler would give a member that asked about one core.
        let cores = (usage.own_cores + usage.idle_cores).min(cores_max as f64).max(1.0);
        let occupied = (usage.own_cores + usage.disk_wait_cores) / cores;
        let utilization = occupied.max(usage.of_loop_cores).max(queued).min(1.0);
        Self { cores, utilization, utilization_without_one: None }
    }

    pub(crate) fn warning(&self) -> Option<String> {
        let percent = 100.0 * self.utilization_without_one.filter(|&it| it > 1.0)?;
        Some(format!(
            "the group could not lose a member and hold its load: the others would need \
             {percent:.0}% of their capacity"
        ))
    }
}

/// It counts all of a member's work as moving to the others, though its applying would not. So it errs
/// on the high side.
fn utilization_without_one(members: &[Capacity]) -> Option<f64> {
    let cores = || members.iter().map(|it| it.cores);
    let left = cores().sum::<f64>() - cores().fold(0.0, f64::max);
    let used: f64 = members.iter().map(|it| it.utilization * it.cores).sum();
    (members.len() > 1 && cores().all(|it| it > 0.0)).then(|| used / left)
}

/// Keeps the member's status up to date, for as long as its process runs.
pub async fn watch(member: Arc<Member>) {
    let sizing = Sizing::of(&member.config);
    let mut before: Option<Times> = None;
    loop {
        let queued = share_queued(&member, sizing.loops).await;
        let postmaster = member.status().postgres_pid;
        let read = tokio::task::spawn_blocking(move || Times::read(postmaster)).await;
        let now = read.ok().and_then(Result::ok);
        let usage = now.as_ref().zip(before).map(|(now, before)| now.since(&before, &sizing));
        before = now;
        let mut own = usage.map(|it| Capacity::of(it, queued, sizing.cores)).unwrap_or_default();
        if usage.is_some() && member.status().leader {
            let statuses = member.group().await.into_iter().filter_map(|it| it.status);
            let online = statuses.filter(Status::takes_writes);
            let online = online.map(|it| if it.id == member.config.id { own } else { it.capacity });
            own.utilization_without_one = utilization_without_one(&online.collect::<Vec<_>>());
        }
        member.show_capacity(own);
    }
}

/// Watches for one measurement's time, and returns the share of it in which each loop had a queue.
async fn share_queued(member: &Member, loops: usize) -> f64 {
    let mut queued = 0;
    for _ in 0..LOOKS {
        tokio::time::sleep(LOOK).await;
        queued += u32::from(member.gateway.stats().pool.queued >= loops as u64);
    }
    f64::from(queued) / f64::from(LOOKS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_load_must_fit_the_members_that_are_left_without_the_largest() {
        let without_one = |members: &[(f64, f64)]| {
            let of = |&(cores, utilization)| Capacity { cores, utilization, ..Capacity::default() };
            utilization_without_one(&members.iter().map(of).collect::<Vec<_>>())
        };
        assert_eq!(without_one(&[(8.0, 0.75); 5]), Some(0.9375));
        assert_eq!(without_one(&[(8.0, 0.75); 3]), Some(1.125));
        assert_eq!(without_one(&[(8.0, 1.0), (8.0, 0.0), (8.0, 0.0)]), Some(0.5));
        assert_eq!(without_one(&[(32.0, 0.5), (4.0, 0.0), (4.0, 0.0)]), Some(2.0));
        assert_eq!(without_one(&[(8.0, 0.5)]), None);
        assert_eq!(without_one(&[(8.0, 0.5), (8.0, 0.5), (0.0, 0.0)]), None, "one is unmeasured");
    }

    #[test]
    fn a_member_is_as_busy_as_its_scarcest_resource() {
        let utilization = |own_cores, idle_cores, of_loop_cores, queued| {
            let usage = Usage { own_cores, idle_cores, disk_wait_cores: 0.0, of_loop_cores };
            Capacity::of(usage, queued, 8).utilization
        };
        assert_eq!(utilization(2.0, 30.0, 0.0, 0.0), 0.25, "it may use only eight");
        assert_eq!(utilization(2.0, 2.0, 0.0, 0.0), 0.5, "others take the rest");
        assert_eq!(utilization(4.5, 3.5, 0.9, 0.0), 0.9, "clients run only on the loops' cores");
        assert_eq!(utilization(2.0, 6.0, 0.3, 0.8), 0.8, "it waits for its disk");
        assert_eq!(utilization(0.01, 0.0, 0.0, 0.0), 0.01, "it idles on a busy machine");
    }

    #[test]
    fn a_core_that_waits_for_the_disk_is_not_to_spare() {
        let usage =
            Usage { own_cores: 4.0, idle_cores: 4.0, disk_wait_cores: 3.0, of_loop_cores: 0.5 };
        assert_eq!(Capacity::of(usage, 0.0, 8).utilization, 0.875);
    }
}
