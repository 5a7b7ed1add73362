//! One loop's backends, and the queue in front of them.
//!
//! A transaction is admitted when the loop's core has room for it, which the pool judges by how
//! many short statements are running. A backend that waits for its client, for a lock or on a long
//! statement takes no room, so the pool grows past those, up to its limit. At the limit, those
//! that stall others are evicted. Times are read from any one monotonic clock.
//!
//! A short queue is served in order and never shed. When a crowd comes, the clients that were there
//! before it keep that service. If the others wait too long, the oldest are shed and the newest
//! are served, so that what gets through does so without waiting.

mod brisk;
mod door;
mod load;
mod shedding;

use std::collections::BTreeMap;
use std::time::Duration;

use slab::Slab;

use self::brisk::{Effect, Trial};
use self::door::Door;
pub use self::door::Entry;
use self::load::Load;
pub use self::shedding::HEAD_COUNT_PERIOD;
use self::shedding::Shedding;
use crate::PoolStats;

/// A statement that has run this long is waiting for something, or is long enough for the kernel
/// to share the core fairly. It stops counting as running.
const SHORT_STATEMENT_MAX: Duration = Duration::from_millis(5);

/// A transaction is brisk if it has sent a statement or had an answer this recently.
const BRISK_WITHIN: Duration = Duration::from_millis(2);

/// A statement that has run this long is better off on any core than on the loop's.
const LINGER_AFTER: Duration = Duration::from_millis(50);

/// Starting a backend costs milliseconds of CPU, so a burst must not start dozens at once.
const CONNECTING_MAX: usize = 2;

/// In a full pool, a transaction that has waited this long for its client is evicted in favor of
/// one that has queued for [`STARVED_AFTER`].
const STALLED_AFTER: Duration = Duration::from_secs(1);
const STARVED_AFTER: Duration = Duration::from_millis(100);

/// If a full pool has admitted nobody for this long, its youngest transaction is evicted whatever
/// it is doing. It has the least to lose.
const STUCK_AFTER: Duration = Duration::from_secs(5);

/// A backend unused for this long is closed, unless it is the last.
const IDLE_MAX: Duration = Duration::from_secs(30);

/// A crowd gets a turn after being passed over this many times, so that nobody is shut out.
const PASSED_OVER_MAX: usize = 7;

/// Backends with equal keys are interchangeable.
pub type RoleKey = u64;

#[derive(Clone, Copy, Debug)]
pub struct PoolLimits {
    pub backends_max: usize,
    pub running_max: usize,
    pub brisk_max: usize,
    pub committing_max: usize,
    pub queue_wait_max: Duration,
    pub queue_spared: usize,
}

/// What a leased backend is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    Connecting,
    Executing,
    /// In a transaction, waiting for the client to send or to read.
    AwaitingClient,
    /// Kept by its session between transactions.
    Pinned,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaseId(usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(Purpose, u64);

/// A login goes ahead of transactions. It needs a backend for a moment, and a client that is
/// refused one comes back for another, far dearer, round of SCRAM.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    Login,
    /// The whole group waits for a transaction that has the turn at a hot row.
    Turn,
    /// A transaction that goes ahead of a crowd. See [`Shedding::is_regular`].
    Regular,
    Transaction,
}

/// The right to one backend. If there is none in it, the holder starts one.
pub struct Grant<B> {
    pub lease: LeaseId,
    pub backend: Option<B>,
}

/// What the pool asks of a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// It has lost its place in the queue.
    Shed,
    /// Roll back and release the backend.
    Evict,
    /// Its statement has turned out to be a long one.
    Linger,
}

struct Idle<B> {
    role: RoleKey,
    backend: B,
    since: Duration,
}

struct Waiter<C> {
    role: RoleKey,
    client: C,
    since: Duration,
}

struct Lease<C> {
    role: RoleKey,
    client: C,
    granted: Duration,
    activity: Activity,
    since: Duration,
    running: bool,
    lingering: bool,
    pinned: bool,
    evicted: bool,
}

/// `B` is a backend, closed by dropping it, and `C` is a way to reach a client.
pub struct Pool<B, C> {
    pub door: Door,
    pub shedding: Shedding,
    limits: PoolLimits,
    /// The most recently used is last, and is taken first while its caches are warm.
    idle: Vec<Idle<B>>,
    leases: Slab<Lease<C>>,
    queue: BTreeMap<Ticket, Waiter<C>>,
    next_ticket: u64,
    regulars_queued: usize,
    passed_over: usize,
    load: Load,
    trial: Trial,
    /// How many leases are connecting and pinned.
    connecting: usize,
    pinned: usize,
    committing: usize,
    last_progress: Duration,
}

impl<B, C: Clone> Pool<B, C> {
    pub fn new(limits: PoolLimits) -> Self {
        Self {
            door: Door::default(),
            shedding: Shedding::new(limits.queue_wait_max, limits.queue_spared),
            limits,
            idle: Vec::new(),
            leases: Slab::new(),
            queue: BTreeMap::new(),
            next_ticket: 0,
            regulars_queued: 0,
            passed_over: 0,
            load: Load::default(),
            trial: Trial::default(),
            connecting: 0,
            pinned: 0,
            committing: 0,
            last_progress: Duration::ZERO,
        }
    }

    /// Grants a backend at once, or queues the client for [`Self::next_grant`].
    pub fn request(
        &mut self,
        role: RoleKey,
        purpose: Purpose,
        client: C,
        now: Duration,
    ) -> Result<Grant<B>, Ticket> {
        if self.queue.is_empty() && self.has_room_for(role) && !self.must_yield(purpose, now) {
            return Ok(self.grant(role, client, now));
        }
        let ticket = Ticket(purpose, self.next_ticket);
        self.next_ticket += 1;
        self.regulars_queued += usize::from(purpose == Purpose::Regular);
        self.queue.insert(ticket, Waiter { role, client, since: now });
        Err(ticket)
    }

    pub fn withdraw(&mut self, ticket: Ticket) {
        self.dequeue(ticket);
    }

    /// Admits the next in the queue if there is room. Call it after every change.
    pub fn next_grant(&mut self, now: Duration) -> Option<(C, Grant<B>)> {
        let next = self.next_in_queue(now).filter(|(_, waiter)| self.has_room_for(waiter.role));
        let next = next.map(|(&ticket, _)| (ticket, self.must_yield(ticket.0, now)));
        let effect = match next {
            Some((_, true)) if self.load.running() == 0 => Effect::Wasting,
            Some((_, true)) => Effect::Holding,
            _ => Effect::Nothing,
        };
        self.trial.note(effect, now);
        let (ticket, false) = next? else { return None };
        let Waiter { role, client, .. } = self.dequeue(ticket)?;
        self.passed_over = match ticket.0 {
            Purpose::Transaction => 0,
            _ => self.passed_over + 1,
        };
        Some((client.clone(), self.grant(role, client, now)))
    }

    /// Ends a lease, and keeps its backend if that is fit for another client.
    pub fn release(&mut self, id: LeaseId, backend: Option<B>, now: Duration) {
        self.set_activity(id, Activity::AwaitingClient, now);
        let lease = self.leases.remove(id.0);
        self.pinned -= usize::from(lease.pinned);
        self.idle.extend(backend.map(|backend| Idle { role: lease.role, backend, since: now }));
    }

    /// Also says that the lease has just made progress.
    pub fn set_activity(&mut self, id: LeaseId, activity: Activity, now: Duration) {
        let lease = &mut self.leases[id.0];
        let others = self.load.running() - usize::from(lease.running);
        self.connecting -= usize::from(lease.activity == Activity::Connecting);
        (lease.activity, lease.since) = (activity, now);
        lease.running = activity == Activity::Executing;
        lease.evicted &= activity != Activity::Pinned;
        self.load.set_running(others + usize::from(lease.running), now);
        self.connecting += usize::from(activity == Activity::Connecting);
    }

    /// Lets a session keep its backend between transactions, while half the pool is left to others.
    pub fn pin(&mut self, id: LeaseId) -> bool {
        let lease = &mut self.leases[id.0];
        if !lease.pinned && self.pinned < self.limits.backends_max / 2 {
            lease.pinned = true;
            self.pinned += 1;
        }
        lease.pinned
    }

    pub fn begin_commit(&mut self) {
        self.committing += 1;
    }

    pub fn end_commit(&mut self) {
        self.committing -= 1;
    }

    pub fn close_idle(&mut self) {
        self.idle.clear();
    }

    pub fn clients(&self) -> impl Iterator<Item = &C> {
        self.leases.iter().map(|(_, lease)| &lease.client)
    }

    /// Whether [`Self::tick`] should be called every few milliseconds, and not just now and then.
    pub fn is_busy(&self) -> bool {
        let watched = |(_, it): (_, &Lease<C>)| it.activity == Activity::Executing && !it.lingering;
        !self.queue.is_empty() || self.load.running() > 0 || self.leases.iter().any(watched)
    }

    pub fn tick(&mut self, now: Duration) -> Vec<(C, Order)> {
        let mut orders = Vec::new();
        for (_, lease) in self.leases.iter_mut().filter(|it| it.1.activity == Activity::Executing) {
            let age = now.saturating_sub(lease.since);
            if age >= SHORT_STATEMENT_MAX && std::mem::take(&mut lease.running) {
                self.load.set_running(self.load.running() - 1, now);
            }
            if age >= LINGER_AFTER && !std::mem::replace(&mut lease.lingering, true) {
                orders.push((lease.client.clone(), Order::Linger));
            }
        }
        orders.extend(std::iter::from_fn(|| self.shed(now)).map(|client| (client, Order::Shed)));
        if self.queue.len() > self.limits.queue_spared {
            self.shedding.note_crowd(now);
        }
        if self.queue.len() > self.limits.queue_spared / 2 {
            self.door.hold(now);
        }
        if let Some(victim) = self.victim(now) {
            self.leases[victim].evicted = true;
            self.last_progress = now;
            orders.push((self.leases[victim].client.clone(), Order::Evict));
        }
        let expired = self.idle.partition_point(|idle| now.saturating_sub(idle.since) >= IDLE_MAX);
        self.idle.drain(..expired.min(self.idle.len().saturating_sub(1)));
        orders
    }

    pub fn stats(&self) -> PoolStats {
        PoolStats {
            backends: (self.idle.len() + self.leases.len()) as u64,
            idle: self.idle.len() as u64,
            pinned: self.pinned as u64,
            queued: self.queue.len() as u64,
            committing: self.committing as u64,
        }
    }

    fn dequeue(&mut self, ticket: Ticket) -> Option<Waiter<C>> {
        let waiter = self.queue.remove(&ticket)?;
        self.regulars_queued -= usize::from(ticket.0 == Purpose::Regular);
        Some(waiter)
    }

    fn oldest(&self, purpose: Purpose) -> Option<(&Ticket, &Waiter<C>)> {
        self.queue.range(Ticket(purpose, 0)..=Ticket(purpose, u64::MAX)).next()
    }

    fn next_in_queue(&self, now: Duration) -> Option<(&Ticket, &Waiter<C>)> {
        let first @ (&Ticket(purpose, number), _) = self.queue.first_key_value()?;
        let Some(other) = self.oldest(Purpose::Transaction) else { return Some(first) };
        let goes_first = match purpose {
            Purpose::Login | Purpose::Turn => true,
            Purpose::Regular if self.favors_regulars(now) => self.passed_over < PASSED_OVER_MAX,
            Purpose::Regular | Purpose::Transaction => number < other.0.1,
        };
        if goes_first {
            Some(first)
        } else if self.shedding.serves_newest(now.saturating_sub(other.1.since), now) {
            self.queue.last_key_value()
        } else {
            Some(other)
        }
    }

    /// A crowd may stand just short of the deadline, so this does not wait for one to be missed.
    fn favors_regulars(&self, now: Duration) -> bool {
        let spared = self.limits.queue_spared;
        self.shedding.is_overloaded(now)
            || self.queue.len() > spared && self.regulars_queued <= spared
    }

    /// The oldest transaction, if it is past its deadline in a crowd. Regulars count only if they
    /// are a crowd by themselves.
    fn shed(&mut self, now: Duration) -> Option<C> {
        // Clients that reconnect when shed are dear to refuse, so as few of them as possible are.
        let is_crowd = self.queue.len() > self.limits.queue_spared
            || self.shedding.is_mobbed(now) && !self.door.is_narrow(now);
        let regulars_crowd = self.regulars_queued > self.limits.queue_spared;
        let regular = self.oldest(Purpose::Regular).filter(|_| regulars_crowd);
        let other = self.oldest(Purpose::Transaction).filter(|_| is_crowd);
        let (&ticket, oldest) = regular.into_iter().chain(other).min_by_key(|it| it.0.1)?;
        if !self.shedding.sheds(now.saturating_sub(oldest.since), now) {
            return None;
        }
        self.dequeue(ticket).map(|waiter| waiter.client)
    }

    /// A crowd can fill every lull, and each statement of a regular then waits behind several of
    /// the crowd's. So in an overload others get in only while the core is not quite full.
    /// That replaces the usual limit, which a crowd that is slow to answer would leave half unused.
    fn must_yield(&self, purpose: Purpose, now: Duration) -> bool {
        if !self.shedding.is_overloaded(now) {
            return purpose > Purpose::Turn && self.has_enough_under_way(now);
        }
        purpose == Purpose::Transaction
            && self.passed_over < PASSED_OVER_MAX
            && self.load.mean(now) >= self.limits.running_max as f64 / 2.0
    }

    /// `brisk.rs` says why that can be enough.
    fn has_enough_under_way(&self, now: Duration) -> bool {
        let is_brisk = |(_, lease): &(_, &Lease<C>)| {
            matches!(lease.activity, Activity::Executing | Activity::AwaitingClient)
                && now.saturating_sub(lease.since) < BRISK_WITHIN
        };
        let max = self.limits.brisk_max;
        self.leases.len() >= max
            && self.load.is_well_used(now)
            && !self.trial.is_lifted(now)
            && self.leases.iter().filter(is_brisk).count() >= max
    }

    fn has_room_for(&self, role: RoleKey) -> bool {
        self.load.running() < self.limits.running_max
            && self.committing < self.limits.committing_max
            && self.leases.len() < self.limits.backends_max
            && (self.connecting < CONNECTING_MAX || self.idle.iter().any(|it| it.role == role))
    }

    fn grant(&mut self, role: RoleKey, client: C, now: Duration) -> Grant<B> {
        let found = self.idle.iter().rposition(|idle| idle.role == role);
        let backend = found.map(|at| self.idle.remove(at).backend);
        if self.idle.len() + self.leases.len() >= self.limits.backends_max {
            // Another role's backend makes way.
            self.idle.remove(0);
        }
        let lease = LeaseId(self.leases.insert(Lease {
            role,
            client,
            granted: now,
            activity: Activity::AwaitingClient,
            since: now,
            running: false,
            lingering: false,
            pinned: false,
            evicted: false,
        }));
        let activity = if backend.is_some() { Activity::Executing } else { Activity::Connecting };
        self.set_activity(lease, activity, now);
        self.shedding.count_grant(!self.load.is_well_used(now));
        self.last_progress = now;
        Grant { lease, backend }
    }

    fn longest_wait(&self, now: Duration) -> Duration {
        let oldest =
            self.queue.first_key_value().into_iter().chain(self.oldest(Purpose::Transaction));
        oldest.map(|(_, waiter)| now.saturating_sub(waiter.since)).max().unwrap_or_default()
    }

    fn victim(&self, now: Duration) -> Option<usize> {
        let waited = self.longest_wait(now);
        let leaving = || self.leases.iter().filter(|(_, lease)| lease.evicted).count();
        if self.leases.len() < self.limits.backends_max
            || waited < STARVED_AFTER
            || leaving() >= self.queue.len()
        {
            return None;
        }
        let candidates = || self.leases.iter().filter(|(_, it)| !it.pinned && !it.evicted);
        let stalled = candidates()
            .filter(|(_, lease)| lease.activity == Activity::AwaitingClient)
            .filter(|(_, lease)| now.saturating_sub(lease.since) >= STALLED_AFTER)
            .min_by_key(|(_, lease)| lease.since);
        let stuck = waited.min(now.saturating_sub(self.last_progress)) >= STUCK_AFTER;
        let youngest = || candidates().filter(|_| stuck).max_by_key(|(_, lease)| lease.granted);
        stalled.or_else(youngest).map(|(key, _)| key)
    }
}

#[cfg(test)]
mod tests;
