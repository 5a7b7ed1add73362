//! The row locks of a transaction in a lane, which has no backend to hold them.
//! `gateway/src/lane/README.md` has the argument.

use std::cell::Cell;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use interlock_link::{
    ClientPid, Grant, Lock, LockAnswer, LockAsk, LockRefusal, LockRelease, LockRequest, LockScope,
    WaitPolicy,
};
use interlock_locks::claims_of;
use interlock_writeset::{Claim, HeldLocks, Key, LockOwner, Position, Registration};

use super::requests::{answer, confirm, registration};
use crate::state::{Shared, next_ticket};
use crate::{CommitError, Replicator, history};

/// They are held until this is dropped, unless a write set or a backend has taken them over.
pub struct LaneLocks {
    shared: Arc<Shared>,
    /// Its process id is its client's.
    owner: LockOwner,
    /// There is one while it holds any.
    registration: Cell<Option<Registration>>,
    last_request: Cell<u64>,
    /// The last request whose statement has been answered. Its client can have done nothing under later ones.
    last_heard_of: Cell<u64>,
    /// No commit after this conflicts with one of them.
    last_conflict: Cell<Position>,
}

impl Replicator {
    pub fn lane_locks(&self, client: ClientPid) -> LaneLocks {
        LaneLocks {
            shared: self.shared.clone(),
            owner: LockOwner { pid: client.get(), serial: next_ticket().0 },
            registration: Cell::default(),
            last_request: Cell::default(),
            last_heard_of: Cell::default(),
            last_conflict: Cell::default(),
        }
    }
}

/// On what terms a statement asks for its locks.
#[derive(Clone, Copy)]
pub enum Terms<'a> {
    Wait {
        /// It is only for waits behind a holder. A request whose time is up still gets its locks if all are free.
        lock_timeout: Option<Duration>,
        statement_timeout: Option<Duration>,
        log_after: Option<Duration>,
    },
    /// See [`WaitPolicy::IfUnchanged`]. If it gets none, the refusal is [`LockRefusal::TimedOut`].
    IfUnchanged { seen: Position, checks: &'a [Claim] },
}

/// What a transaction held at some moment.
#[derive(Clone, Copy)]
pub struct Mark {
    last_request: u64,
    registration: Option<Registration>,
}

impl LaneLocks {
    /// Asks for one lock or more, each with its table's key. Dropping the future leaves the queue.
    ///
    /// It asks once for each table, since only a request that names its table meets the folds there.
    pub async fn acquire(
        &self,
        locks: &[(Key, Lock)],
        terms: Terms<'_>,
    ) -> Result<Grant, LockRefusal> {
        /// The requests from this one on, which end unless all are granted.
        struct Open<'a>(&'a LaneLocks, u64);
        impl Drop for Open<'_> {
            fn drop(&mut self) {
                self.0.release_requests(self.1..=self.0.last_request.get(), false);
            }
        }

        let open = Open(self, self.last_request.get() + 1);
        let (began, mut all) = (Instant::now(), None::<Grant>);
        for run in locks.chunk_by(|one, other| one.0 == other.0) {
            let grant = self.acquire_in_table(run, terms, began).await?;
            let registration = all.as_ref().map(|it| it.registration).or(self.registration.get());
            if registration.is_some_and(|it| it != grant.registration) {
                return Err(LockRefusal::Lost);
            }
            all = Some(match all {
                None => grant,
                Some(all) => Grant {
                    granted: (0..(all.granted.len() + run.len()) as u32).collect(),
                    visible: all.visible.max(grant.visible),
                    last_conflict: all.last_conflict.max(grant.last_conflict),
                    released: all.released.max(grant.released),
                    has_waited: all.has_waited || grant.has_waited,
                    registration: all.registration,
                },
            });
        }
        let grant = all.expect("a lane asks for a lock or more");
        std::mem::forget(open);
        self.registration.set(Some(grant.registration));
        self.last_conflict.update(|it| it.max(grant.last_conflict));
        Ok(grant)
    }

    async fn acquire_in_table(
        &self,
        run: &[(Key, Lock)],
        terms: Terms<'_>,
        began: Instant,
    ) -> Result<Grant, LockRefusal> {
        let (lock_timeout, statement_timeout, log_after) = match terms {
            Terms::Wait { lock_timeout, statement_timeout, log_after } => {
                (lock_timeout, statement_timeout, log_after)
            }
            Terms::IfUnchanged { seen, checks } => {
                return self.ask(run, WaitPolicy::IfUnchanged { seen }, checks, None, None).await;
            }
        };
        let time_left = || statement_timeout.map(|it| it.saturating_sub(began.elapsed()));
        let timeout = lock_timeout.into_iter().chain(time_left()).min();
        match self.ask(run, WaitPolicy::Block, &[], timeout, log_after).await {
            Err(LockRefusal::TimedOut) if time_left() != Some(Duration::ZERO) => {
                self.release_requests(self.last_request.get()..=self.last_request.get(), false);
                self.ask(run, WaitPolicy::AllOrNone, &[], time_left(), None).await
            }
            outcome => outcome,
        }
    }

    async fn ask(
        &self,
        run: &[(Key, Lock)],
        policy: WaitPolicy,
        checks: &[Claim],
        timeout: Option<Duration>,
        log_after: Option<Duration>,
    ) -> Result<Grant, LockRefusal> {
        self.last_request.update(|it| it + 1);
        let (number, locks) = (self.last_request.get(), run.iter().map(|it| it.1).collect());
        let request = LockRequest::new(self.owner, number, LockScope::Transaction, policy, locks);
        let request = LockRequest { table: Some(run[0].0), checks: checks.into(), ..request };
        match answer(&self.shared, LockAsk::Acquire { request, timeout, log_after }).await {
            LockAnswer::Granted(grant) if grant.granted.is_empty() => Err(LockRefusal::TimedOut),
            LockAnswer::Granted(grant) => Ok(grant),
            LockAnswer::Refused(refusal) => Err(refusal),
            answer => unreachable!("a request for locks was answered with {answer:?}"),
        }
    }

    /// What a write set must name, unless they are lost. If the check `is_exact`, it needs no barrier before it.
    pub async fn check(&self, is_exact: bool) -> Result<HeldLocks, LockRefusal> {
        let (owner, last_request) = (self.owner, self.last_request.get());
        let found = registration(&self.shared, owner, is_exact).await;
        let registration = found.filter(|&it| Some(it) == self.registration.get());
        Ok(HeldLocks {
            registration: registration.ok_or(LockRefusal::Lost)?,
            owner,
            last_request,
            has_advisory_locks: false,
            guards_work: true,
        })
    }

    /// The key on which a commit after `since` conflicts with one of these locks, which it holds.
    /// Their grants mostly show that there is none.
    pub async fn find_rival(
        &self,
        since: Position,
        locks: &[(Key, Lock)],
    ) -> Result<Option<Key>, CommitError> {
        if self.last_conflict.get() <= since {
            return Ok(None);
        }
        for run in locks.chunk_by(|one, other| one.0 == other.0) {
            let claims = run.iter().flat_map(|it| claims_of(it.1)).collect();
            let search = Box::pin(history::find_rival(&self.shared, since, run[0].0, claims));
            if let Some(key) = search.await? {
                return Ok(Some(key));
            }
        }
        Ok(None)
    }

    pub fn mark(&self) -> Mark {
        Mark { last_request: self.last_request.get(), registration: self.registration.get() }
    }

    /// Releases what was got after `mark`, of which the client has not heard. The result waits until the lock
    /// manager knows.
    pub fn go_back_to(&self, mark: Mark) -> impl Future<Output = ()> + use<> {
        self.release_requests(mark.last_request + 1..=self.last_request.get(), false);
        self.registration.set(mark.registration);
        let shared = self.shared.clone();
        async move { confirm(&shared).await }
    }

    /// The client is being told that it has all of them.
    pub fn note_heard_of(&self) {
        self.last_heard_of.set(self.last_request.get());
    }

    /// Leaves them to the write set for which they are being kept.
    pub fn hand_off(&self) {
        self.registration.set(None);
    }

    /// Releases those that no backend has taken over. If there were any, the result waits until the lock
    /// manager knows, since the client may next tell another that they are free.
    pub fn release(&self) -> Option<impl Future<Output = ()> + use<>> {
        let shared = self.registration.take().map(|_| self.shared.clone())?;
        let had_any = shared.locks.with(|proxy| proxy.knows(self.owner));
        self.release_requests(self.last_heard_of.get() + 1..=u64::MAX, false);
        self.release_requests(0..=u64::MAX, true);
        had_any.then_some(async move { confirm(&shared).await })
    }

    fn release_requests(&self, requests: RangeInclusive<u64>, is_barrier: bool) {
        let (owner, scope) = (self.owner, LockScope::Transaction);
        let release = LockRelease { owner, scope, requests, is_barrier };
        self.shared.locks.with(|proxy| proxy.release(release));
    }
}

impl Drop for LaneLocks {
    fn drop(&mut self) {
        drop(self.release());
    }
}
