//! Going on without a majority, on an operator's order. README.md, "A forced recovery", has the argument.

use std::collections::{BTreeMap, BTreeSet};

use interlock_writeset::MemberId;

use super::{Node, TERMS_SKIPPED_AFTER_LOSS};
use crate::{Body, Index, MEMBERS_MAX, Membership, RecoveryOrder, Term};

/// The orders that stand, by the member on which each was given, with that member's incarnation.
pub type Orders = BTreeMap<MemberId, (u64, RecoveryOrder)>;

impl Node {
    /// An operator says that all members but the survivors are gone for good. Those are told, elect
    /// the one with the longest log, and log a membership without the others.
    pub fn recover(&mut self, order: RecoveryOrder) {
        self.hear_order(self.id, self.incarnation, order);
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

    pub(super) fn own_order(&self) -> Option<RecoveryOrder> {
        self.orders.get(&self.id).map(|(_, order)| order.clone())
    }

    /// Whether a recovery that is under way goes on without `member`. Only its orders are heard then.
    pub(super) fn leaves_out(&self, member: MemberId) -> bool {
        self.recovery.as_ref().is_some_and(|order| !order.survivors.contains(&member))
    }

    pub(super) fn tick_recovery(&mut self) {
        let Some(order) = self.own_order() else { return };
        for member in self.others() {
            self.send(member, Body::Recover(order.clone()));
        }
    }

    /// Drops the orders that `committed` has carried out, and gives the membership that the rest leave.
    pub(super) fn override_by_orders(&mut self, committed: Membership) -> Membership {
        // A leader that was elected by its order may first commit an earlier one that was cut short.
        if self.leading.is_none() {
            self.orders.retain(|_, (_, order)| !order.is_spent(&committed));
        } else if self.recovery.as_ref().is_some_and(|it| committed.voters.is_subset(&it.survivors))
        {
            self.orders.clear();
        }
        self.recovery = self.joint_order();
        let Some(order) = &self.recovery else { return committed };
        // Until it is logged, another order may yet name those that this one leaves out.
        let mut reduced = committed.reduced_to(order);
        reduced.expelled = committed.expelled;
        reduced
    }

    /// Makes a forced recovery part of the log, as soon as a survivor leads.
    pub(super) fn log_recovery(&mut self) {
        if let Some(order) = self.recovery.as_ref().filter(|_| self.leading.is_some()) {
            self.log_membership(Membership::committed_in(self.outline()).reduced_to(order));
        }
    }

    /// The last entry, but for those past a gap in the terms after which nothing is known to be committed.
    pub(super) fn settled_end(&self) -> (Index, Term) {
        let entry = |index| (index, self.outline().term(index).unwrap_or(0));
        let committed = entry(self.commit());
        let mut entries = (committed.0..=self.last_index()).rev().map(entry);
        entries.find(|it| it.1 < committed.1 + TERMS_SKIPPED_AFTER_LOSS).unwrap_or(committed)
    }

    /// What to show raft-rs as the end of a candidate's log. It goes by the last term, so it would
    /// prefer the first entry of a leader that never committed to any number of commits.
    pub(super) fn weigh_log(
        &self,
        last: (Index, Term),
        settled: Option<(Index, Term)>,
    ) -> (Index, Term) {
        let Some(settled) = settled else { return last };
        let own_settled = self.settled_end();
        if settled.1.abs_diff(own_settled.1) >= TERMS_SKIPPED_AFTER_LOSS {
            return last;
        }
        let own_last = (self.last_index(), self.outline().term(self.last_index()).unwrap_or(0));
        let rank = |ends: [(Index, Term); 2]| ends.map(|(index, term)| (term, index));
        if rank([settled, last]) >= rank([own_settled, own_last]) { own_last } else { (0, 0) }
    }
}
