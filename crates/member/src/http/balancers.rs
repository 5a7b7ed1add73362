//! Which load balancers send clients here, as far as their checks of `/ready` show.
//!
//! A balancer passes a refused login on to its client. So a member that plans to turn clients away
//! first fails the checks, and serves on until the balancers have seen that.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;
use std::time::{Duration, Instant};

/// A caller that has had this many good answers within this time is a balancer. One that checks
/// less often could not notice within the time that a member waits.
const CHECKS: usize = 3;
const CHECKS_WITHIN: Duration = Duration::from_secs(4);

/// `deploy/haproxy.cfg` acts on the second, so its third check shows that it has.
const REFUSALS: u32 = 3;

/// Further callers are not waited for.
const CALLERS_MAX: usize = 256;

/// An address, and the path that it checks. One balancer may have a pool for each path.
type Pool = (IpAddr, &'static str);

#[derive(Default)]
pub struct Balancers {
    callers: HashMap<Pool, Caller>,
}

#[derive(Default)]
struct Caller {
    /// Its last good answers, oldest first.
    passed_at: VecDeque<Instant>,
    /// Since the last of them.
    refusals: u32,
}

impl Balancers {
    pub fn note_check(&mut self, now: Instant, from: Pool, has_passed: bool) {
        if !has_passed {
            self.callers.entry(from).and_modify(|it| it.refusals = it.refusals.saturating_add(1));
            return;
        }
        if self.callers.len() >= CALLERS_MAX {
            self.callers.retain(|_, it| it.passed_at.back().is_some_and(|&at| is_recent(at, now)));
        }
        if self.callers.len() < CALLERS_MAX || self.callers.contains_key(&from) {
            let caller = self.callers.entry(from).or_default();
            caller.refusals = 0;
            caller.passed_at.push_back(now);
            if caller.passed_at.len() > CHECKS {
                caller.passed_at.pop_front();
            }
        }
    }

    /// Whether any that was a balancer at that time has yet to notice that its checks fail.
    pub fn any_unaware(&self, since: Instant) -> bool {
        self.callers.values().any(|it| {
            it.passed_at.len() == CHECKS
                && is_recent(it.passed_at[0], since)
                && it.refusals < REFUSALS
        })
    }
}

fn is_recent(at: Instant, now: Instant) -> bool {
    now.saturating_duration_since(at) < CHECKS_WITHIN
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pool(address: u32) -> Pool {
        (IpAddr::V4(address.into()), "/ready")
    }

    fn checked(balancers: &mut Balancers, from: u32, start: Instant, period_ms: u64) -> Instant {
        let times = (0..10).map(|it| start + Duration::from_millis(it * period_ms));
        let from = pool(from);
        times.inspect(|&at| balancers.note_check(at, from, true)).max().unwrap()
    }

    #[test]
    fn each_balancer_must_have_been_refused_three_times() {
        let (mut balancers, start) = (Balancers::default(), Instant::now());
        checked(&mut balancers, 1, start, 250);
        let now = checked(&mut balancers, 2, start, 250);
        for from in [1, 1, 1, 1, 2, 2, 3, 2] {
            assert!(balancers.any_unaware(now));
            balancers.note_check(now, pool(from), false);
        }
        assert!(!balancers.any_unaware(now));
    }

    #[test]
    fn the_refusals_of_another_pool_do_not_count() {
        let (mut balancers, start) = (Balancers::default(), Instant::now());
        let now = checked(&mut balancers, 1, start, 250);
        (0..REFUSALS).for_each(|_| balancers.note_check(now, (pool(1).0, "/ready/read"), false));
        assert!(balancers.any_unaware(now));
    }

    #[test]
    fn a_caller_that_checks_seldom_or_no_longer_is_not_waited_for() {
        let (mut balancers, start) = (Balancers::default(), Instant::now());
        checked(&mut balancers, 1, start, 250);
        let now = checked(&mut balancers, 2, start, 2000);
        balancers.note_check(now, pool(3), true);
        assert!(!balancers.any_unaware(now));
    }

    #[test]
    fn callers_that_have_gone_make_room() {
        let (mut balancers, start) = (Balancers::default(), Instant::now());
        (0..1000).for_each(|from| _ = checked(&mut balancers, from, start, 0));
        assert_eq!(balancers.callers.len(), CALLERS_MAX);
        let now = checked(&mut balancers, 1000, start + CHECKS_WITHIN, 250);
        assert!(balancers.any_unaware(now));
    }
}
