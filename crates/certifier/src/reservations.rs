//! The claims of jobs that are prepared and not yet decided.
//!
//! A job is certified once, when it is prepared. From then on its reservation turns away every
//! write set that it would conflict with, so it can commit at any later position, however much
//! history has been forgotten meanwhile. Unlike a fence, a reservation is part of the safety
//! argument: it never expires, and ends only with the job's commit or abort.

use std::sync::Arc;

use interlock_writeset::{Claim, JobId, Key, Position, TransactionId, WriteSet};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::claim_set::ClaimSet;

/// Jobs that are prepared at once. Each takes a backend on every member. A further one is turned
/// away until the oldest ends.
pub const JOBS_MAX: usize = 24;

/// Bulk claims that all open jobs may hold, in 128 MB. As many again are kept after their commits.
pub const BULK_CLAIMS_MAX: usize = 16 << 20;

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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reservation {
    pub job: JobId,
    pub name: Option<TransactionId>,
    held: Arc<FxHashSet<Claim>>,
    /// Claims from [`Position::FUTURE`]. They turn nobody away. Whoever holds a rival of one when
    /// this job commits loses, as any transaction in flight does.
    deferred: FxHashSet<Claim>,
    pub bulk: Bulk,
    pub bulk_claims: ClaimSet,
}

impl Reservation {
    pub fn new(job: JobId, set: &WriteSet, bulk: Bulk) -> Self {
        let (mut held, mut deferred) = (FxHashSet::default(), FxHashSet::default());
        for (since, claim) in set.all_claims() {
            if since == Position::FUTURE { &mut deferred } else { &mut held }.insert(claim);
        }
        let (held, bulk_claims) = (Arc::new(held), ClaimSet::default());
        Self { job, name: set.name, held, deferred, bulk, bulk_claims }
    }

    /// The claims of its write set, in an order that is the same on every member.
    pub fn claims(&self) -> Vec<Claim> {
        let mut claims: Vec<_> = self.held.union(&self.deferred).copied().collect();
        claims.sort_unstable();
        claims
    }

    fn turns_away(&self, claim: Claim) -> bool {
        claim.rivals().any(|it| self.held.contains(&it))
            || self.bulk.tables.contains(&claim.key())
            || self.bulk_claims.has_rival(claim)
    }
}

/// Oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reservations(Vec<Reservation>);

impl Reservations {
    /// Adds a reservation, unless another job must end first: for lack of room, or because it
    /// writes a table that this one needs as a whole.
    pub fn add(&mut self, new: Reservation) -> Result<(), JobId> {
        let crowding = self.crowding(&new);
        let mut tables = new.bulk.tables.iter().map(|&table| Claim::exclusive(table));
        let in_the_way = tables.find_map(|claim| self.in_the_way(claim));
        if let Some(other) = in_the_way.or(crowding) {
            return Err(other);
        }
        self.0.push(new);
        Ok(())
    }

    /// The oldest job among those that leave no room for a new one.
    fn crowding(&self, new: &Reservation) -> Option<JobId> {
        let oldest_if_over = |limit: usize, size: &dyn Fn(&Reservation) -> usize| {
            let is_over =
                size(new) > 0 && self.0.iter().chain([new]).map(size).sum::<usize>() > limit;
            self.0.iter().find(|it| is_over && size(it) > 0).map(|it| it.job)
        };
        oldest_if_over(JOBS_MAX, &|_| 1)
            .or_else(|| oldest_if_over(BULK_CLAIMS_MAX, &|it| it.bulk.claims))
    }

    /// Adds bulk claims to a job's reservation, unless another job's is in their way. A job that
    /// sends more than it announced, or sends them out of order, is in its own way.
    pub fn extend(&mut self, job: JobId, claims: &[Claim]) -> Result<(), JobId> {
        let mut others = self.0.iter().filter(|other| other.job != job);
        if let Some(other) = others.find(|it| claims.iter().any(|&new| it.turns_away(new))) {
            return Err(other.job);
        }
        let own = self.0.iter_mut().find(|it| it.job == job).ok_or(job)?;
        let fits = own.bulk_claims.len() + claims.len() <= own.bulk.claims;
        (fits && own.bulk_claims.extend(claims)).then_some(()).ok_or(job)
    }

    /// The job whose reservation turns away `claim`.
    pub fn in_the_way(&self, claim: Claim) -> Option<JobId> {
        self.0.iter().find(|it| it.turns_away(claim)).map(|it| it.job)
    }

    /// The job that reserves this table as a whole.
    pub fn of_table(&self, table: Key) -> Option<JobId> {
        self.0.iter().find(|it| it.bulk.tables.contains(&table)).map(|it| it.job)
    }

    /// The jobs that lose to the commit of this one, each with a key on which it does.
    pub fn losers_to(&self, winner: &Reservation) -> Vec<(JobId, Key)> {
        let lost_key = |loser: &Reservation| {
            let lost = winner.deferred.iter().filter(|&&claim| loser.turns_away(claim));
            lost.map(|claim| claim.key()).min()
        };
        self.0.iter().filter_map(|loser| Some((loser.job, lost_key(loser)?))).collect()
    }

    pub fn of(&self, job: JobId) -> Option<&Reservation> {
        self.0.iter().find(|it| it.job == job)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn named(&self, name: TransactionId) -> Option<JobId> {
        self.0.iter().find(|it| it.name == Some(name)).map(|it| it.job)
    }

    pub fn remove(&mut self, job: JobId) -> Option<Reservation> {
        Some(self.0.remove(self.0.iter().position(|it| it.job == job)?))
    }
}
