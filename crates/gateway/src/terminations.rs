//! Which roles have had their sessions terminated, and which have been altered lately.
//!
//! Roles are named by OID. An OID means something only in one PostgreSQL, and so do sessions and
//! this record: all three end when it does.

use std::time::Duration;

use interlock_link::RoleEvent;
use rustc_hash::FxHashMap;

/// How long `pg_stat_activity` has a row for the sessions of a role that was altered.
const LISTED_FOR: Duration = Duration::from_secs(3600);

/// Holds at most two entries for each role.
#[derive(Default)]
pub struct Terminations {
    /// How many there have been. Each is known by the count that it led to.
    count: u64,
    by_role: FxHashMap<u32, Latest>,
    altered_at: FxHashMap<u32, Duration>,
}

/// The latest termination of one role's sessions.
#[derive(Clone, Copy, Default)]
struct Latest {
    number: u64,
    /// The token of the session that asked for it, which it spares.
    spared: Option<u64>,
    /// The number of the latest one that did not spare that session.
    unspared_number: u64,
}

impl Terminations {
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn record(&mut self, event: RoleEvent, now: Duration) {
        match event {
            RoleEvent::Altered { role } => _ = self.altered_at.insert(role, now),
            RoleEvent::Terminated { role, spared } => {
                self.count += 1;
                self.altered_at.remove(&role);
                let latest = self.by_role.entry(role).or_default();
                if latest.spared != spared {
                    latest.unspared_number = latest.number;
                }
                latest.number = self.count;
                latest.spared = spared;
            }
        }
    }

    /// Whether a session of `role` has been terminated since the count was `seen`. `token` is the
    /// one that the session gave when it last asked for a termination itself.
    pub fn ends(&self, role: u32, seen: u64, token: Option<u64>) -> bool {
        self.by_role.get(&role).is_some_and(|latest| {
            let is_spared = token.is_some() && token == latest.spared;
            seen < if is_spared { latest.unspared_number } else { latest.number }
        })
    }

    /// The roles that were altered lately, and whose sessions have not been terminated since.
    pub fn altered(&mut self, now: Duration) -> Vec<u32> {
        self.altered_at.retain(|_, at| now.saturating_sub(*at) < LISTED_FOR);
        self.altered_at.keys().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::ZERO;

    #[test]
    fn a_termination_ends_the_earlier_sessions_of_its_role_except_the_one_that_asked() {
        let mut record = Terminations::default();
        record.record(RoleEvent::Terminated { role: 1, spared: Some(7) }, NOW);
        record.record(RoleEvent::Terminated { role: 1, spared: Some(7) }, NOW);
        assert!(record.ends(1, 0, None) && record.ends(1, 1, Some(8)));
        assert!(!record.ends(1, 0, Some(7)) && !record.ends(1, 2, None));
        assert!(!record.ends(2, 0, None));

        // A session cannot escape someone else's termination by asking for one of its own.
        record.record(RoleEvent::Terminated { role: 1, spared: None }, NOW);
        record.record(RoleEvent::Terminated { role: 1, spared: Some(9) }, NOW);
        assert!(record.ends(1, 2, Some(9)));
    }

    #[test]
    fn an_altered_role_is_listed_until_its_sessions_are_terminated_or_time_is_up() {
        let mut record = Terminations::default();
        [1, 2].into_iter().for_each(|role| record.record(RoleEvent::Altered { role }, NOW));
        record.record(RoleEvent::Terminated { role: 1, spared: None }, NOW);
        assert_eq!(record.altered(NOW), [2]);
        assert!(record.altered(NOW + LISTED_FOR).is_empty());
    }
}
