//! The claims of jobs that are prepared and not yet decided.
//!
//! A job is certified once, when it is prepared. From then on its reservation turns away every
//! write set that it would conflict with, so it can commit at any later position, however much
//! history has been forgotten meanwhile. Unlike a fence, a reservation is part of the safety
//! argument: it never expires, and ends only with the job's commit or abort.

use std::sync::Arc;

use interlock_writeset::{Claim, JobId, Position, TransactionId, WriteSet};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

/// Jobs that are prepared at once. Each takes a backend on every member. A further one is turned
/// away until the oldest ends.
pub const JOBS_MAX: usize = 16;

#[derive(Debug, Serialize, Deserialize)]
pub struct Reservation {
    pub job: JobId,
    pub name: Option<TransactionId>,
    held: FxHashSet<Claim>,
    /// Claims from [`Position::FUTURE`]. Ordinary write sets may pass them, since those commit
    /// before the job does. Another job may not, since it might commit afterwards.
    deferred: FxHashSet<Claim>,
}

impl Reservation {
    /// Its claims, in an order that is the same on every member.
    pub fn claims(&self) -> Vec<Claim> {
        let mut claims: Vec<_> = self.held.union(&self.deferred).copied().collect();
        claims.sort_unstable();
        claims
    }

    fn turns_away(&self, claim: Claim, is_job: bool) -> bool {
        claim.rivals().any(|it| self.held.contains(&it) || is_job && self.deferred.contains(&it))
    }
}

/// Oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reservations(Vec<Arc<Reservation>>);

impl Reservations {
    /// The oldest job, if there is no room for another.
    pub fn crowded_by(&self) -> Option<JobId> {
        self.0.first().filter(|_| self.0.len() >= JOBS_MAX).map(|oldest| oldest.job)
    }

    /// The job whose reservation turns away `claim`.
    pub fn in_the_way(&self, claim: Claim, is_job: bool) -> Option<JobId> {
        self.0.iter().find(|it| it.turns_away(claim, is_job)).map(|it| it.job)
    }

    pub fn named(&self, name: TransactionId) -> Option<JobId> {
        self.0.iter().find(|it| it.name == Some(name)).map(|it| it.job)
    }

    pub fn add(&mut self, job: JobId, set: &WriteSet) {
        let (mut held, mut deferred) = (FxHashSet::default(), FxHashSet::default());
        for (since, claim) in set.all_claims() {
            if since == Position::FUTURE { &mut deferred } else { &mut held }.insert(claim);
        }
        self.0.push(Arc::new(Reservation { job, name: set.name, held, deferred }));
    }

    pub fn remove(&mut self, job: JobId) -> Option<Arc<Reservation>> {
        Some(self.0.remove(self.0.iter().position(|it| it.job == job)?))
    }
}
