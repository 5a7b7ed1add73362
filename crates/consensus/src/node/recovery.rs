//! Going on without a majority, on an operator's order. README.md, "A forced recovery", has the argument.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use interlock_writeset::MemberId;

use super::Node;
use crate::{Body, Index, MEMBERS_MAX, Membership, RecoveryOrder, Term};

/// How many values each sequence skips at a forced recovery, unless its order says otherwise.
pub const SKIPPED_VALUES_DEFAULT: u64 = 1_000_000;

/// The orders that stand, by the member on which each was given, with that member's incarnation.
pub type Orders = BTreeMap<MemberId, (u64, RecoveryOrder)>;

/// What an order to take over has beyond any other.
pub struct TakeOver {
    lapses_at: Duration,
    skipped_values: u64,
}

impl Node {
    /// An operator says that all members but the survivors are gone for good. Those are told, elect
    /// the one with the longest log, and log a membership without the others. The order was given `age` ago.
    pub fn recover(&mut self, order: RecoveryOrder, age: Duration) {
        self.own_order_age = (age, self.now);
        self.hear_order(self.id, self.incarnation, order);
    }

    /// Call before [`Self::recover`]. Only an order that lapses has room for another number than the default,
    /// so this one is then told as such, for as long as this member runs.
    pub fn set_skipped_values(&mut self, skipped_values: u64) {
        if skipped_values != SKIPPED_VALUES_DEFAULT {
            self.take_overs.insert(self.id, TakeOver { lapses_at: Duration::MAX, skipped_values });
        }
    }

    /// Like [`Self::recover`], for an order that lapses unless it is given again within [`crate::Timing::order_life`].
    pub fn take_over(&mut self, survivors: BTreeSet<MemberId>, skipped_values: u64) {
        if self.own_order().is_some() {
            return;
        }
        self.note_take_over(self.id, skipped_values);
        let order = RecoveryOrder::new(survivors, &Membership::committed_in(self.outline()));
        self.hear_order(self.id, self.incarnation, order);
    }

    pub(super) fn note_take_over(&mut self, giver: MemberId, skipped_values: u64) {
        // An order that lasts is told in these words too, and does not lapse for that.
        let life = self.contacts.get(&giver).map(|it| it.incarnation);
        let is_known = self.orders.get(&giver).is_some_and(|it| Some(it.0) == life);
        if is_known && !self.take_overs.contains_key(&giver) {
            return;
        }
        let lapses_at = self.now + self.timing.order_life();
        self.take_overs.insert(giver, TakeOver { lapses_at, skipped_values });
    }

    /// A member that has been through so many forced recoveries turns this one away. If this log lacks one of them,
    /// its group has gone on elsewhere, and this member takes no further part. Returns whether that is news.
    pub fn hear_of_expulsion(&mut self, recoveries: u64) -> bool {
        let is_news =
            self.last_index() > 0 && recoveries > self.membership.recoveries.max(self.expelled_by);
        if is_news {
            (self.expelled_by, self.working_at) = (recoveries, None);
            self.stand_down();
        }
        is_news
    }

    pub(super) fn stand_down(&mut self) {
        if self.leading.is_some() {
            self.resign();
        }
        self.raft.become_follower(self.term(), raft::INVALID_ID);
        self.settle();
    }

    /// It ends if an operator orders a recovery on this member too.
    pub(super) fn is_expelled(&self) -> bool {
        self.expelled_by > self.membership.recoveries
    }

    /// Drops the orders of the members that `order` gives up, if they were silent before it was given.
    /// It is then the later one.
    pub(super) fn supersede_orders(&mut self, order: &RecoveryOrder, age: Duration) {
        let (contacts, now) = (&self.contacts, self.now);
        let since = age.max(self.timing.silence);
        let is_gone = |id: &MemberId| contacts.get(id).is_some_and(|it| now - it.heard_at > since);
        self.orders.retain(|id, (_, earlier)| {
            earlier.recoveries != order.recoveries || order.survivors.contains(id) || !is_gone(id)
        });
    }

    pub(super) fn hear_order(&mut self, giver: MemberId, incarnation: u64, order: RecoveryOrder) {
        if self.leader().is_some() || order.is_spent(&Membership::committed_in(self.outline())) {
            return;
        }
        // A member that has restarted says again what it was ordered, if that still stands.
        let contacts = &self.contacts;
        self.orders
            .retain(|id, (life, _)| contacts.get(id).is_none_or(|it| it.incarnation == *life));
        self.orders.insert(giver, (incarnation, order));
        let joint = self.joint_order();
        if joint == self.recovery {
            return;
        }
        if std::mem::replace(&mut self.recovery, joint).is_none() {
            self.count_on_order();
        }
        self.is_told_of_no_growth = self.recovery.is_some();
        self.membership_index = 0;
        self.settle();
    }

    /// Nothing shows which of two orders is the later, so whoever either names survives.
    fn joint_order(&self) -> Option<RecoveryOrder> {
        let orders = self.orders.values().map(|(_, order)| order);
        let recoveries = orders.clone().map(|order| order.recoveries).max()?;
        let latest = orders.filter(|order| order.recoveries == recoveries);
        let survivors: BTreeSet<_> = latest.flat_map(|order| &order.survivors).copied().collect();
        (survivors.contains(&self.id) && survivors.len() <= MEMBERS_MAX)
            .then_some(RecoveryOrder { survivors, recoveries })
    }

    /// Unless it lapses.
    pub(super) fn own_order(&self) -> Option<RecoveryOrder> {
        let lasts = !self.take_overs.contains_key(&self.id);
        self.orders.get(&self.id).filter(|_| lasts).map(|(_, order)| order.clone())
    }

    /// Up to format 10, a leader has sequences skip values only if the last that it has heard of an order was
    /// a take-over. So that is how a member tells its own to the candidate that it votes for.
    pub(super) fn own_order_for_candidate(&self) -> Option<Body> {
        let skipped_values = SKIPPED_VALUES_DEFAULT;
        self.own_order().map(|order| Body::TakeOver { order, skipped_values })
    }

    /// Whether a recovery that is under way goes on without `member`. Only its orders are heard then.
    pub(super) fn leaves_out(&self, member: MemberId) -> bool {
        self.recovery.as_ref().is_some_and(|order| !order.survivors.contains(&member))
    }

    pub(super) fn tick_recovery(&mut self) {
        self.drop_lapsed_orders();
        // The next leader logs the number that is wanted now.
        if self.leading.is_some()
            && self.recovery.is_some()
            && (self.logged_memberships().next())
                .is_some_and(|(_, logged)| logged.skipped_values != self.skipped_values())
        {
            self.stand_down();
        }
        let Some((_, order)) = self.orders.get(&self.id).cloned() else { return };
        let age = self.own_order_age.0 + (self.now - self.own_order_age.1);
        let body = match self.take_overs.get(&self.id) {
            Some(&TakeOver { skipped_values, .. }) => Body::TakeOver { order, skipped_values },
            None => Body::Recover { order, age_ms: age.as_millis() as u64 },
        };
        for member in self.others() {
            let instead = self.own_order_for_candidate().filter(|_| member.0 == self.raft.vote);
            self.send(member, instead.unwrap_or_else(|| body.clone()));
        }
    }

    /// This member is then as a restart would leave it, which forgets such orders too.
    fn drop_lapsed_orders(&mut self) {
        let now = self.now;
        if self.take_overs.values().all(|it| now < it.lapses_at) {
            return;
        }
        for (giver, _) in self.take_overs.extract_if(.., |_, it| it.lapses_at <= now) {
            self.orders.remove(&giver);
        }
        let joint = self.joint_order();
        if joint != self.recovery {
            self.is_told_of_no_growth = joint.is_some();
            (self.recovery, self.membership_index) = (joint, 0);
            self.stand_down();
        }
    }

    /// Drops the orders that `committed` has carried out, and gives the membership that the rest leave.
    pub(super) fn override_by_orders(&mut self, committed: Membership) -> Membership {
        self.orders.retain(|_, (_, order)| !order.is_spent(&committed));
        self.recovery = self.joint_order();
        let Some(order) = &self.recovery else { return committed };
        // Until it is logged, another order may yet name those that this one leaves out.
        let mut reduced = committed.reduced_to(order);
        reduced.expelled = committed.expelled;
        reduced
    }

    /// The most that any order asks for.
    fn skipped_values(&self) -> Option<u64> {
        let of = |giver| self.take_overs.get(giver).map(|it| it.skipped_values);
        self.orders.keys().map(|giver| of(giver).unwrap_or(SKIPPED_VALUES_DEFAULT)).max()
    }

    /// What the recovery that is under way makes of the log up to `end`.
    pub(super) fn recovered_membership(&self, end: Index) -> Option<Membership> {
        let order = self.recovery.as_ref()?;
        let (_, base) =
            self.logged_memberships().find(|it| it.0 <= end && !order.is_spent(&it.1))?;
        let mut reduced = base.reduced_to(order);
        reduced.skipped_values = self.skipped_values();
        Some(reduced)
    }

    /// Whether this leader's log up to `index` lacks the recovery that elected it. It commits no such
    /// part, so an order is carried out at one stroke, and can be corrected until then.
    pub(super) fn lacks_recovery(&self, index: Index) -> bool {
        self.recovery.is_some()
            && self.outline().pin(index).is_none_or(|pin| !self.is_of_this_term(pin.0))
    }

    /// The last comes first.
    pub(super) fn logged_memberships(&self) -> impl Iterator<Item = (Index, Membership)> {
        let outline = self.outline();
        std::iter::successors(outline.pin(Index::MAX), |pin| outline.pin(pin.0 - 1))
            .filter_map(|pin| Some((pin.0, Membership::decode(&pin.1)?)))
    }

    /// The last entry, but for those that a leader logs before it has committed: its empty one, and
    /// the membership of a recovery.
    pub(super) fn settled_end(&self) -> (Index, Term) {
        let term = |index| self.outline().term(index).unwrap_or(0);
        let is_recovery =
            |it: &Membership| self.recovery.as_ref().is_some_and(|order| order.is_spent(it));
        let recoveries = self.logged_memberships().filter(|it| is_recovery(&it.1));
        let recoveries = Vec::from_iter(recoveries.map(|it| it.0));
        let mut unsure = self.commit() + 1..=self.last_index();
        let settled = unsure.rfind(|it| term(*it) == term(it - 1) && !recoveries.contains(it));
        let index = settled.unwrap_or(self.commit());
        (index, term(index))
    }

    /// What to show raft-rs as the end of a candidate's log. It goes by the last term, so it would
    /// prefer the first entry of a leader that never committed to any number of commits.
    pub(super) fn weigh_log(
        &self,
        last: (Index, Term),
        settled: Option<(Index, Term)>,
    ) -> (Index, Term) {
        let rank = |(index, term): (Index, Term)| (term, index);
        let own_settled = settled.map(|_| self.settled_end());
        let is_as_long =
            (settled.map(rank), rank(last)) >= (own_settled.map(rank), rank(self.lasting_end()));
        if is_as_long { self.last_entry() } else { (0, 0) }
    }
}

#[cfg(test)]
mod tests {
    use interlock_logstore::{Continuity, LogMetadata, TermAndVote};

    use super::*;
    use crate::{Message, Timing, Trust};

    /// Flushes and delivers until the two have no more to say. Returns what the first has said to the second.
    fn talk(nodes: &mut [Node; 2]) -> Vec<Body> {
        let mut said = Vec::new();
        for from in [0, 1].repeat(20) {
            let output = nodes[from].poll();
            nodes[from].flushed(output.writes.len());
            let sender = nodes[from].id;
            for (to, message) in output.messages {
                // The first has no use for a leader here, and so goes on telling its order.
                let is_heard = from == 0 || matches!(message.body, Body::RequestVote { .. });
                if to == nodes[1 - from].id && is_heard {
                    said.extend((from == 0).then(|| message.body.clone()));
                    nodes[1 - from].receive(sender, message);
                }
            }
        }
        said
    }

    /// Two of five. The first has an order, and the second has the longer log.
    fn survivors() -> [Node; 2] {
        let group = Membership::of_voters(&[1, 2, 3, 4, 5].map(|id| (MemberId(id), String::new())));
        let mut nodes = [1, 2].map(|id| {
            let vote = TermAndVote { term: 1, vote: 0 };
            let log = LogMetadata::after(id, 1, (1, group.entry().body), vote);
            Node::new(MemberId(id), id, log, Continuity::Current, Timing::default())
        });
        nodes[0].recover(RecoveryOrder::new([1, 2].map(MemberId).into(), &group), Duration::ZERO);
        nodes
    }

    #[test]
    fn a_leader_of_format_10_knows_how_many_values_to_skip_from_the_vote_on() {
        let (mut nodes, mut now) = (survivors(), Duration::ZERO);
        let (mut skipped_by_format_10, mut since_the_vote) = (None, 0);
        while since_the_vote < 3 {
            assert!(now < Duration::from_secs(60), "nobody is elected");
            now += Duration::from_millis(10);
            nodes.iter_mut().for_each(|it| it.advance(now));
            for body in talk(&mut nodes) {
                match body {
                    Body::Recover { .. } | Body::VoteGranted { order: Some(_), .. } => {
                        skipped_by_format_10 = None;
                    }
                    Body::TakeOver { skipped_values, .. } => {
                        skipped_by_format_10 = Some(skipped_values);
                    }
                    _ => {}
                }
                if since_the_vote > 0 || matches!(body, Body::VoteGranted { pre_vote: false, .. }) {
                    assert_eq!(skipped_by_format_10, Some(SKIPPED_VALUES_DEFAULT), "{body:?}");
                    since_the_vote += 1;
                }
            }
        }
    }

    #[test]
    fn an_order_that_lasts_does_not_lapse_for_being_told_as_a_take_over() {
        let mut nodes = survivors();
        talk(&mut nodes);
        let [giver, mut other] = nodes;
        let body = giver.own_order_for_candidate().unwrap();
        other.receive(giver.id, Message { incarnation: 1, trust: Trust::Trusted, body });
        other.advance(2 * Timing::default().order_life());
        other.poll();
        assert!(other.recovery.is_some());
    }
}
