//! The keys that undecided transactions keep others away from.
//!
//! A job is certified once, when it is prepared. From then on its reservation turns away every
//! write set that it would conflict with, so it can commit at any later position, however much
//! history has been forgotten meanwhile. That is part of the safety argument, so it ends only with
//! the job's commit or abort.
//!
//! A fence is the reservation of a transaction that is still running, and keeps it from being
//! starved. Its claims have yet to be certified, so a fence may shrink or expire at any time.

use std::collections::BTreeSet;
use std::sync::Arc;

use interlock_writeset::{
    Claim, FenceId, JobId, Key, MemberId, Position, Reserver, TransactionId, WriteSet,
};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::Roster;
use crate::claim_set::ClaimSet;

/// Jobs that are prepared at once. Each takes a backend on every member. A further one is turned
/// away until the oldest ends.
pub const JOBS_MAX: usize = 24;

/// Bulk claims that all open jobs may hold, in 128 MB. As many again are kept after their commits.
pub const BULK_CLAIMS_MAX: usize = 16 << 20;

/// Fences that are active at once. A further one is ignored, and its transaction takes its chances.
const FENCES_MAX: usize = 64;

/// Keys behind one fence, a table or a row each. Further ones are ignored.
const FENCE_KEYS_MAX: usize = 1 << 16;

/// A change to a fence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FenceChange {
    /// Raises it around these keys too.
    Extend(Vec<Key>),
    Narrow(Vec<Key>),
    Lift,
}

/// What a job will claim beyond its write set, which could not hold it all.
///
/// These claims are reserved, but not checked against history. The job's origin does that once
/// they are all reserved, and sends no change before.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bulk {
    /// How many claims will follow.
    pub claims: usize,
    /// Tables in which it has too many even for that. It reserves each as a whole.
    pub tables: Vec<Key>,
}

/// The claims and keys that one job or fence keeps other write sets away from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reservation {
    pub by: Reserver,
    /// The fence that it is, or that its job's transaction had raised.
    pub fence: Option<FenceId>,
    /// It expires with the registration that this member had at this position.
    pub expires_with: Option<(MemberId, Position)>,
    pub name: Option<TransactionId>,
    /// It turns away every claim on these: a fence's keys, or a job's [`Bulk::tables`].
    pub whole: BTreeSet<Key>,
    held: Arc<FxHashSet<Claim>>,
    /// Claims from [`Position::FUTURE`]. They turn nobody away. Whoever holds a rival of one when
    /// this job commits loses, as any transaction in flight does.
    deferred: FxHashSet<Claim>,
    bulk_claims_announced: usize,
    pub bulk_claims: ClaimSet,
}

impl Reservation {
    /// Reserves the claims of `set`, and makes room for those that `bulk` announces.
    pub fn new(by: Reserver, set: &WriteSet, bulk: Bulk) -> Self {
        let (mut held, mut deferred) = (FxHashSet::default(), FxHashSet::default());
        for (since, claim) in set.all_claims() {
            let claims = if since == Position::FUTURE { &mut deferred } else { &mut held };
            claims.insert(claim);
        }
        Self {
            by,
            fence: set.fence,
            expires_with: None,
            name: set.name,
            whole: bulk.tables.into_iter().collect(),
            held: Arc::new(held),
            deferred,
            bulk_claims_announced: bulk.claims,
            bulk_claims: ClaimSet::default(),
        }
    }

    /// The claims of its write set, in an order that is the same on every member.
    pub fn claims(&self) -> Vec<Claim> {
        let mut claims: Vec<_> = self.held.union(&self.deferred).copied().collect();
        claims.sort_unstable();
        claims
    }

    fn turns_away(&self, claim: Claim) -> bool {
        claim.rivals().any(|it| self.held.contains(&it))
            || self.whole.contains(&claim.key())
            || self.bulk_claims.has_rival(claim)
    }
}

/// All active reservations, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reservations(Vec<Reservation>);

impl Reservations {
    pub fn all(&self) -> &[Reservation] {
        &self.0
    }

    fn jobs(&self) -> impl Iterator<Item = (JobId, &Reservation)> {
        self.0.iter().filter_map(|it| match it.by {
            Reserver::Job(job) => Some((job, it)),
            Reserver::Fence(_) => None,
        })
    }

    fn find(&mut self, by: Reserver) -> Option<&mut Reservation> {
        self.0.iter_mut().find(|it| it.by == by)
    }

    /// Adds a job's reservation, unless another job must end first: for lack of room, or because it
    /// writes a table that this one needs as a whole.
    pub fn add(&mut self, new: Reservation) -> Result<(), JobId> {
        let needs_table = |other: &Reservation| {
            new.whole.iter().any(|&table| other.turns_away(Claim::exclusive(table)))
        };
        let in_the_way = self.jobs().find(|it| needs_table(it.1)).map(|it| it.0);
        if let Some(other) = in_the_way.or_else(|| self.crowding(&new)) {
            return Err(other);
        }
        self.0.push(new);
        Ok(())
    }

    /// The oldest job among those that leave no room for a new one.
    fn crowding(&self, new: &Reservation) -> Option<JobId> {
        let oldest_if_over = |limit: usize, size: &dyn Fn(&Reservation) -> usize| {
            let total = self.jobs().map(|it| size(it.1)).sum::<usize>() + size(new);
            let is_over = size(new) > 0 && total > limit;
            self.jobs().find(|it| is_over && size(it.1) > 0).map(|it| it.0)
        };
        oldest_if_over(JOBS_MAX, &|_| 1)
            .or_else(|| oldest_if_over(BULK_CLAIMS_MAX, &|it| it.bulk_claims_announced))
    }

    /// Adds bulk claims to a job's reservation, unless another job's is in their way. A job that
    /// sends more than it announced, or sends them out of order, is in its own way.
    pub fn extend(&mut self, job: JobId, claims: &[Claim]) -> Result<(), JobId> {
        let is_in_the_way = |it: &Reservation| claims.iter().any(|&new| it.turns_away(new));
        if let Some((other, _)) = self.jobs().find(|it| it.0 != job && is_in_the_way(it.1)) {
            return Err(other);
        }
        let own = self.find(Reserver::Job(job)).ok_or(job)?;
        let fits = own.bulk_claims.len() + claims.len() <= own.bulk_claims_announced;
        (fits && own.bulk_claims.extend(claims)).then_some(()).ok_or(job)
    }

    /// Raises, widens, narrows or lifts a fence. `holder` is the member that asks, with the
    /// position of its command.
    pub fn change_fence(
        &mut self,
        id: FenceId,
        holder: (MemberId, Position),
        change: &FenceChange,
    ) {
        let by = Reserver::Fence(id);
        let fences = self.0.len() - self.jobs().count();
        match (change, self.find(by)) {
            (FenceChange::Extend(keys), Some(fence)) => {
                fence.whole.extend(keys.iter().take(FENCE_KEYS_MAX - fence.whole.len()));
            }
            (FenceChange::Extend(_), None) if fences < FENCES_MAX => {
                let empty = Reservation::new(by, &WriteSet::default(), Bulk::default());
                self.0.push(Reservation { fence: Some(id), expires_with: Some(holder), ..empty });
                self.change_fence(id, holder, change);
            }
            (FenceChange::Narrow(keys), Some(fence)) => {
                keys.iter().for_each(|key| _ = fence.whole.remove(key));
            }
            (FenceChange::Lift, Some(_)) => drop(self.remove(by)),
            (_, None) => {}
        }
    }

    /// Lifts the fences whose members have lost their locks.
    pub fn expire(&mut self, roster: &Roster) {
        self.0.retain(|it| it.expires_with.is_none_or(|(member, at)| roster.has_since(member, at)));
    }

    /// Whose reservation turns away `claim`, by a write set that raised the fence `own`. Of two
    /// fences around one table the older has the way, so they cannot turn each other away.
    pub fn in_the_way(&self, claim: Claim, own: Option<FenceId>) -> Option<Reserver> {
        let mut is_younger = false;
        let mut binding = self.0.iter().filter(|it| {
            is_younger |= Some(it.by) == own.map(Reserver::Fence);
            !is_younger || matches!(it.by, Reserver::Job(_))
        });
        binding.find(|it| it.turns_away(claim)).map(|it| it.by)
    }

    /// The jobs that lose to the commit of this one, each with a key on which it does.
    pub fn losers_to(&self, winner: &Reservation) -> Vec<(JobId, Key)> {
        let lost_key = |loser: &Reservation| {
            let lost = winner.deferred.iter().filter(|&&claim| loser.turns_away(claim));
            lost.map(|claim| claim.key()).min()
        };
        self.jobs().filter_map(|(job, loser)| Some((job, lost_key(loser)?))).collect()
    }

    /// The prepared job whose transaction has this name.
    pub fn named(&self, name: TransactionId) -> Option<JobId> {
        self.jobs().find(|it| it.1.name == Some(name)).map(|it| it.0)
    }

    /// Ends a reservation, and returns it if there was one.
    pub fn remove(&mut self, by: Reserver) -> Option<Reservation> {
        Some(self.0.remove(self.0.iter().position(|it| it.by == by)?))
    }
}
