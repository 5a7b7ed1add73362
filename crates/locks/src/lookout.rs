//! Judges which members are up, from their connections, their gossip and the roster.

use std::collections::BTreeMap;

use interlock_certifier::Roster;
use interlock_writeset::{MemberId, Registration};

use crate::Health;

/// A member whose connections have been closed for this many ticks has probably exited. It need
/// not be waited for as long as one that is silent.
const DISCONNECTED_TICKS_MAX: u32 = 5;

/// A member registers only while it is online, so that is news of it, and lasts as long as gossip
/// does. It comes by the log, and may overtake both the gossip and the member's first connection.
const NEWCOMER_TICKS: u32 = 14;

#[derive(Default)]
pub struct Lookout {
    /// Each member's registration, and for how many ticks this member has known of it.
    registrations: BTreeMap<MemberId, (Registration, u32)>,
    /// For how many ticks each member has had no connection to this one.
    disconnected_ticks: BTreeMap<MemberId, u32>,
}

impl Lookout {
    /// Takes in the roster as it now stands.
    pub fn follow(&mut self, roster: &Roster) {
        let aged = |(member, registration)| {
            let known = self.registrations.get(&member).filter(|it| it.0 == registration);
            (member, known.copied().unwrap_or((registration, 0)))
        };
        self.registrations = roster.registrations().map(aged).collect();
    }

    pub fn tick(&mut self, disconnected: impl Iterator<Item = MemberId>) {
        let ticks = |it| self.disconnected_ticks.get(&it).map_or(1, |it| it.saturating_add(1));
        self.disconnected_ticks = disconnected.map(|member| (member, ticks(member))).collect();
        self.registrations.values_mut().for_each(|(_, age)| *age = age.saturating_add(1));
    }

    pub fn member_with(&self, registration: Registration) -> Option<MemberId> {
        self.registrations.iter().find(|(_, it)| it.0 == registration).map(|(&member, _)| member)
    }

    pub fn health(&self, member: MemberId, by_gossip: Health) -> Health {
        if self.registrations.get(&member).is_some_and(|&(_, age)| age <= NEWCOMER_TICKS) {
            Health::Up
        } else if self.disconnected_ticks.get(&member) >= Some(&DISCONNECTED_TICKS_MAX) {
            Health::Down
        } else {
            by_gossip
        }
    }
}

#[cfg(test)]
mod tests {
    use interlock_certifier::{Certifier, RosterCommand};

    use super::*;
    use crate::Manager;

    const OTHER: MemberId = MemberId(2);

    /// At which tick after its registration a manager evicts a member that has looked so all along.
    fn eviction(by_gossip: Health, is_connected: bool) -> Option<u32> {
        let (mut lookout, mut log) = (Lookout::default(), Certifier::default());
        let mut manager = Manager::new(log.position(), log.roster());
        let disconnected = || [OTHER].into_iter().filter(move |_| !is_connected);
        (0..100).for_each(|_| lookout.tick(disconnected()));
        log.change_roster(OTHER, RosterCommand::Register { life: 1 });
        manager.follow(log.roster());
        (0..100).find(|_| {
            lookout.follow(log.roster());
            lookout.tick(disconnected());
            !manager.tick(|it| lookout.health(it, by_gossip), true).is_empty()
        })
    }

    #[test]
    fn a_registration_that_overtakes_gossip_and_connections_is_not_ended_at_once() {
        assert_eq!(eviction(Health::Down, true), Some(14));
        assert_eq!(eviction(Health::Up, false), Some(14));
        assert_eq!(eviction(Health::Up, true), None);
    }

    #[test]
    fn only_a_new_registration_is_news() {
        let (mut lookout, mut log) = (Lookout::default(), Certifier::default());
        for life in [1, 2] {
            log.change_roster(OTHER, RosterCommand::Register { life });
            lookout.follow(log.roster());
            assert_eq!(lookout.health(OTHER, Health::Down), Health::Up);
            (0..=NEWCOMER_TICKS).for_each(|_| lookout.tick([].into_iter()));
            log.change_roster(MemberId(3), RosterCommand::Register { life });
            lookout.follow(log.roster());
            assert_eq!(lookout.health(OTHER, Health::Down), Health::Down);
        }
    }
}
