//! Finds the members that others are in touch with, and this one is not.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use interlock_writeset::MemberId;

/// A cut counts once it has lasted this many ticks of flow control, and this long. Members that
/// start, or whose network heals, find each other sooner.
const LASTING_TICKS: u32 = 20;
const LASTING: Duration = Duration::from_secs(5);

/// The members that this one hears, and whom each of them does.
pub type Hearing = BTreeMap<MemberId, Vec<MemberId>>;

#[derive(Debug)]
pub struct Cuts {
    me: MemberId,
    now: Duration,
    hearing: Hearing,
    /// Since when each has been cut off from this member, and for how many ticks.
    since: BTreeMap<MemberId, (Duration, u32)>,
}

impl Cuts {
    pub fn new(me: MemberId) -> Self {
        Self { me, now: Duration::ZERO, hearing: Hearing::new(), since: BTreeMap::new() }
    }

    pub fn tick(&mut self, now: Duration, hearing: Hearing) {
        (self.now, self.hearing) = (now, hearing);
        let is_bridged = |far| self.hearing.keys().any(|&it| it != far && self.are_linked(it, far));
        let is_cut = |&it: &MemberId| !self.are_linked(self.me, it) && is_bridged(it);
        let age = |id| self.since.get(&id).map_or((now, 0), |it| (it.0, it.1.saturating_add(1)));
        self.since = self.others().into_iter().filter(is_cut).map(|it| (it, age(it))).collect();
    }

    pub fn lasting(&self) -> Vec<MemberId> {
        let has_lasted = |&(since, ticks)| self.now >= since + LASTING && ticks >= LASTING_TICKS;
        self.since.iter().filter(|(_, age)| has_lasted(*age)).map(|(&member, _)| member).collect()
    }

    /// A member that is in touch with all, if this one has long not been. It will not hand back.
    pub fn better_leader(&self, is_fit: impl Fn(MemberId) -> bool) -> Option<MemberId> {
        self.lasting().first()?;
        self.in_touch_with_all(is_fit)
    }

    /// Members that have long been cut off, each with one that can relay, if no voter is in touch
    /// with all and so moving the lead would not do. A relay that does not help gives way to the next.
    ///
    /// A member without a quorum does not count on the lead while it knows nothing of some voter,
    /// which may be out of reach of the one that seems to reach all.
    pub fn relays(&self, voters: &[MemberId], has_quorum: bool) -> Vec<(MemberId, MemberId)> {
        let relay = |far: MemberId| {
            let is_bridge =
                |&it: &MemberId| self.are_linked(self.me, it) && self.are_linked(it, far);
            let bridges: Vec<_> =
                self.hearing.keys().copied().filter(|&it| it != far).filter(is_bridge).collect();
            let turn = (self.now - self.since[&far].0 - LASTING).as_secs() / LASTING.as_secs();
            Some((far, bridges[(turn as usize).checked_rem(bridges.len())?]))
        };
        let is_needed = |_: &MemberId| {
            !has_quorum && voters.iter().any(|it| *it != self.me && !self.others().contains(it))
                || self.in_touch_with_all(|it| voters.contains(&it)).is_none()
        };
        self.lasting().into_iter().filter(is_needed).filter_map(relay).collect()
    }

    fn in_touch_with_all(&self, is_fit: impl Fn(MemberId) -> bool) -> Option<MemberId> {
        let others = self.others();
        let reaches_all =
            |it| others.iter().chain([&self.me]).all(|&to| to == it || self.are_linked(it, to));
        self.hearing.keys().copied().find(|&it| is_fit(it) && reaches_all(it))
    }

    /// Those that anybody hears.
    fn others(&self) -> BTreeSet<MemberId> {
        let all = self.hearing.keys().chain(self.hearing.values().flatten());
        all.copied().filter(|&it| it != self.me).collect()
    }

    fn are_linked(&self, one: MemberId, other: MemberId) -> bool {
        self.may_hear(one, other) && self.may_hear(other, one)
    }

    fn may_hear(&self, listener: MemberId, speaker: MemberId) -> bool {
        match listener == self.me {
            true => self.hearing.contains_key(&speaker),
            false => self.hearing.get(&listener).is_none_or(|heard| heard.contains(&speaker)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What member 1 of four makes of these lost directions, from speaker to listener.
    fn cuts_after(seconds: u32, lost: &[(u64, u64)]) -> Cuts {
        let heard_by = |to| (1..=4).filter(move |&from| from != to && !lost.contains(&(from, to)));
        let hearing = heard_by(1).map(|it| (MemberId(it), heard_by(it).map(MemberId).collect()));
        let (hearing, mut cuts): (Hearing, _) = (hearing.collect(), Cuts::new(MemberId(1)));
        for tick in 0..5 * seconds {
            cuts.tick(Duration::from_millis(200) * tick, hearing.clone());
        }
        cuts
    }

    fn after(seconds: u32, lost: &[(u64, u64)]) -> (Vec<u64>, Option<u64>) {
        let cuts = cuts_after(seconds, lost);
        (
            cuts.lasting().iter().map(|it| it.0).collect(),
            cuts.better_leader(|_| true).map(|it| it.0),
        )
    }

    #[test]
    fn a_lasting_cut_in_either_direction_moves_the_lead_to_a_member_that_reaches_all() {
        for lost in [&[(1, 2)][..], &[(2, 1)], &[(1, 2), (2, 1)]] {
            assert_eq!(after(4, lost), (vec![], None));
            assert_eq!(after(6, lost), (vec![2], Some(3)));
        }
        assert_eq!(after(6, &[(1, 2), (2, 1), (2, 3), (3, 2)]), (vec![2], Some(4)));
    }

    #[test]
    fn relays_take_turns_and_only_where_no_member_reaches_all() {
        let relays = |seconds, lost: &[_]| -> Vec<_> {
            let relays = cuts_after(seconds, lost).relays(&[1, 2, 3, 4].map(MemberId), false);
            relays.iter().map(|(far, via)| (far.0, via.0)).collect()
        };
        let two_cuts = [(1, 2), (2, 1), (3, 4), (4, 3)];
        assert_eq!(relays(4, &two_cuts), []);
        assert_eq!(relays(6, &two_cuts), [(2, 3)]);
        assert_eq!(relays(11, &two_cuts), [(2, 4)]);
        assert_eq!(relays(6, &two_cuts[..2]), []);
    }

    /// Member 2 seems to reach all, since nobody that member 1 hears has heard of member 5.
    #[test]
    fn the_end_of_a_chain_asks_for_a_relay_if_it_has_no_quorum() {
        let ids = |ids: &[u64]| ids.iter().copied().map(MemberId).collect::<Vec<_>>();
        let hearing = Hearing::from([(MemberId(2), ids(&[1, 3, 4])), (MemberId(3), ids(&[2, 4]))]);
        let mut cuts = Cuts::new(MemberId(1));
        (0..30).for_each(|tick| cuts.tick(Duration::from_millis(200) * tick, hearing.clone()));
        let voters = ids(&[1, 2, 3, 4, 5]);
        assert!(cuts.relays(&voters, false).contains(&(MemberId(3), MemberId(2))));
        assert_eq!(cuts.relays(&voters, true), []);
    }

    #[test]
    fn the_lead_stays_if_no_other_would_do_better() {
        assert_eq!(after(6, &[(2, 3), (3, 2)]), (vec![], None));
        assert_eq!(after(6, &[(1, 2), (3, 2), (4, 2)]), (vec![], None), "it is deaf");
        assert_eq!(after(6, &[(2, 1), (2, 3), (2, 4)]), (vec![], None), "it is mute");
        assert_eq!(after(6, &[(1, 2), (2, 1), (3, 4), (4, 3)]), (vec![2], None));
    }
}
