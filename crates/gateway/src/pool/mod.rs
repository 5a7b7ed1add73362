//! One loop's backends, and the roles that share them.
//!
//! A transaction is admitted when the loop's core has room for it, which the pool judges by how
//! many short statements are running. A backend that waits for its client, for a lock or on a long
//! statement takes no room, so the pool grows past those, up to its limit. A backend counts against
//! its role until its process has exited. Times are read from any one monotonic clock.
//!
//! - `share` has the rule by which roles divide a limit, and `admission` applies it.
//! - `queue` orders and sheds one role's waiting transactions. Roles are served in turn.
//! - `patience` learns how long clients will wait.
//! - `eviction` takes backends back.
//! - `lanes` admits transactions that need no backend of their own, and `routing` picks them.

mod admission;
mod eviction;
mod lanes;
mod load;
mod login_throttle;
mod patience;
mod queue;
mod routing;
mod share;
mod shedding;

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use slab::Slab;

pub use self::admission::RESERVED_BACKENDS;
pub use self::eviction::Displaced;
use self::load::Load;
pub use self::login_throttle::Entry;
pub use self::patience::{Patience, QUEUE_LENGTH_MIN};
use self::queue::{Position, Queue, Waiter};
pub use self::routing::Blame;
pub use self::share::Usage;
pub use self::shedding::HEAD_COUNT_PERIOD;
use crate::lane::Predictor;
use crate::{Overload, PoolStats};

/// A statement that has run this long is waiting for something, or is long enough for the kernel
/// to share the core fairly. It stops counting as running.
const SHORT_STATEMENT_MAX: Duration = Duration::from_millis(5);

/// A statement that has run this long is better off on any core than on the loop's.
const LINGER_AFTER: Duration = Duration::from_millis(50);

/// A transaction that has held its backend this long is slow.
const SLOW_AFTER: Duration = Duration::from_millis(200);

/// A backend that has not rolled back this long after it was evicted or abandoned is terminated.
/// SQL can catch a cancel, but not that.
const TERMINATE_AFTER: Duration = Duration::from_millis(400);

/// A backend unused for this long is closed, unless it is the last. A role is forgotten likewise.
const IDLE_MAX: Duration = Duration::from_secs(30);

/// Room in lanes is kept for a role's regulars for this long after one has come.
const REGULARS_MEMORY: Duration = Duration::from_secs(1);

/// Backends with equal keys are interchangeable.
pub type RoleKey = u64;

/// The role that a client logged in as, to which all that it uses is charged. Unlike the
/// [`RoleKey`], it does not change when the role alters its own settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RoleId(pub u64);

/// Who asks for a backend.
#[derive(Clone, Copy, Debug)]
pub struct User {
    pub role: RoleId,
    pub key: RoleKey,
    pub is_superuser: bool,
    /// It asks only for a pass.
    pub enters_lane: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct PoolLimits {
    pub backends_max: usize,
    pub running_max: usize,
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
    /// Its transaction has yet to begin, and waits for something else first. An eviction costs it nothing.
    Standby,
    /// Kept by its session between transactions, or by a lane.
    Pinned,
    /// Kept by a lane whose transactions are all waiting for their clients.
    SilentLane,
    /// Being rolled back, because its client has gone.
    Abandoned,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaseId(usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    role: RoleId,
    position: Position,
}

/// A login goes ahead of transactions. It needs a backend for a moment, and a client that is
/// refused one comes back for another, far dearer, round of SCRAM.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// It only prepares statements while its role is short of backends. Its client may hold the lock
    /// that they all wait for, on another connection.
    Prepare,
    /// It leaves a lane with row locks, whose waiters may have all of its role's backends.
    Holder,
    Login,
    /// It leaves a lane without locks, and has queued already.
    TakeOver,
    /// A lane starts. That is the cure for a shortage of backends, so it must not wait for the end of one.
    Lane,
    /// The whole group waits for a transaction that has the turn at a hot row.
    Turn,
    /// A transaction that goes ahead of a crowd. See [`Pool::is_regular`].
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
    Shed(Overload),
    /// Roll back and release the backend.
    Evict,
    /// Its statement has turned out to be a long one.
    Linger,
    /// Its backend has not rolled back in time, and must be made to exit.
    Terminate,
}

/// An idle backend that the pool no longer wants. It counts until [`Pool::end_exit`].
pub struct Retired<B> {
    pub role: RoleId,
    pub backend: B,
}

struct Idle<B> {
    user: User,
    backend: B,
    since: Duration,
}

struct Lease<C> {
    user: User,
    client: C,
    granted: Duration,
    activity: Activity,
    since: Duration,
    running: bool,
    lingering: bool,
    pinned: bool,
    /// When it was evicted or abandoned.
    leaving_since: Option<Duration>,
    /// The role for whose sake it was evicted.
    evicted_for: Option<RoleId>,
    terminated: bool,
}

/// One role's queue, and its part of each of the pool's totals.
struct Role<C> {
    queue: Queue<C>,
    /// Leased or exiting.
    backends: usize,
    connecting: usize,
    pinned: usize,
    committing: usize,
    load: Load,
    passes: Load,
    /// Since when its queue has been waiting for a backend to be freed.
    short_since: Option<Duration>,
    /// Until then, its statements are taken to be waiting for a lock instead of using the core.
    blocked_until: Duration,
    /// When it was last granted a backend within its share, or had one evicted for it.
    last_progress: Duration,
    /// Until then, it is remembered that a regular has asked for anything.
    has_regulars_until: Duration,
    /// When it was last granted anything.
    last_grant: Duration,
}

impl<C> Role<C> {
    fn new(limits: &PoolLimits) -> Self {
        Self {
            queue: Queue::new(limits),
            backends: 0,
            connecting: 0,
            pinned: 0,
            committing: 0,
            load: Load::default(),
            passes: Load::default(),
            short_since: None,
            blocked_until: Duration::ZERO,
            last_progress: Duration::ZERO,
            has_regulars_until: Duration::ZERO,
            last_grant: Duration::ZERO,
        }
    }

    fn is_in_use(&self, now: Duration) -> bool {
        self.backends + self.passes.running() + self.committing + self.queue.len() > 0
            || now.saturating_sub(self.last_grant) < IDLE_MAX
    }
}

/// `B` is a backend, and `C` is a way to reach a client.
pub struct Pool<B, C> {
    limits: PoolLimits,
    /// The most recently used is last, and is taken first while its caches are warm.
    idle: Vec<Idle<B>>,
    retired: Vec<Retired<B>>,
    leases: Slab<Lease<C>>,
    roles: FxHashMap<RoleId, Role<C>>,
    /// Exactly the roles whose queues are not empty. The one that was served last is at the back.
    waiting: VecDeque<RoleId>,
    load: Load,
    passes: Load,
    later_statements: Load,
    predictor: Predictor,
    connecting: usize,
    pinned: usize,
    committing: usize,
    exiting: usize,
}

impl<B, C: Clone> Pool<B, C> {
    pub fn new(limits: PoolLimits) -> Self {
        Self {
            limits,
            idle: Vec::new(),
            retired: Vec::new(),
            leases: Slab::new(),
            roles: FxHashMap::default(),
            waiting: VecDeque::new(),
            load: Load::default(),
            passes: Load::default(),
            later_statements: Load::default(),
            predictor: Predictor::default(),
            connecting: 0,
            pinned: 0,
            committing: 0,
            exiting: 0,
        }
    }

    /// Grants a backend at once, or queues the client for [`Self::next_grant`].
    pub fn request(
        &mut self,
        user: User,
        purpose: Purpose,
        client: C,
        now: Duration,
    ) -> Result<Grant<B>, Ticket> {
        let role = self.role(user.role);
        if purpose == Purpose::Regular {
            role.has_regulars_until = now + REGULARS_MEMORY;
        }
        let is_first = role.queue.is_empty();
        let role = &self.roles[&user.role];
        if self.waiting.is_empty() && self.admits(role, user, purpose, now) {
            return Ok(self.grant(user, client, now));
        }
        if is_first {
            self.waiting.push_back(user.role);
        }
        let position =
            self.role(user.role).queue.push(purpose, Waiter { user, client, since: now });
        self.note_shortage(user.role, now);
        Err(Ticket { role: user.role, position })
    }

    pub fn withdraw(&mut self, ticket: Ticket) {
        if self.role(ticket.role).queue.remove(ticket.position).is_some() {
            self.drop_if_served(ticket.role);
        }
    }

    /// Admits a waiting client if there is room for one. Call it after every change.
    pub fn next_grant(&mut self, now: Duration) -> Option<(C, Grant<B>)> {
        let try_role = |(turn, id): (usize, &RoleId)| {
            let role = &self.roles[id];
            let admit = |(&position, waiter): (&Position, &Waiter<C>)| {
                self.admits(role, waiter.user, position.purpose, now).then_some((turn, position))
            };
            // A shortage of backends is no reason to hold up those who need none.
            let for_lane = || role.queue.next_for_lane().filter(|_| self.is_short(*id));
            admit(role.queue.next(now)?).or_else(|| admit(for_lane()?))
        };
        let (turn, position) = self.waiting.iter().enumerate().find_map(try_role)?;
        let id = self.waiting.remove(turn)?;
        self.waiting.push_back(id);
        let Waiter { user, client, .. } = self.role(id).queue.serve(position)?;
        self.drop_if_served(id);
        Some((client.clone(), self.grant(user, client, now)))
    }

    /// Ends a lease, and keeps its backend if that is fit for another client.
    pub fn release(&mut self, id: LeaseId, backend: Option<B>, now: Duration) {
        self.set_activity(id, Activity::AwaitingClient, now);
        let Lease { user, pinned, terminated, .. } = self.leases.remove(id.0);
        self.pinned -= usize::from(pinned);
        let role = self.role(user.role);
        role.pinned -= usize::from(pinned);
        role.backends -= 1;
        match backend {
            // It rolled back just too late, and the signal is on its way.
            Some(backend) if terminated => self.retire(user.role, backend),
            Some(backend) => self.idle.push(Idle { user, backend, since: now }),
            None => {}
        }
    }

    /// Also says that the lease has just made progress.
    pub fn set_activity(&mut self, id: LeaseId, activity: Activity, now: Duration) {
        let lease = &mut self.leases[id.0];
        let role = self.roles.get_mut(&lease.user.role).expect("a role with a lease is known");
        let was_running = std::mem::replace(&mut lease.running, activity == Activity::Executing);
        for load in [&mut self.load, &mut role.load] {
            let others = load.running() - usize::from(was_running);
            load.set_running(others + usize::from(lease.running), now);
        }
        for connecting in [&mut self.connecting, &mut role.connecting] {
            *connecting -= usize::from(lease.activity == Activity::Connecting);
            *connecting += usize::from(activity == Activity::Connecting);
        }
        lease.activity = activity;
        lease.since = now;
        if activity == Activity::Abandoned {
            lease.leaving_since.get_or_insert(now);
        }
    }

    /// Whether a session may keep its backend between transactions. Half the pool may be kept so.
    pub fn may_pin(&self, id: LeaseId) -> bool {
        let (lease, limit) = (&self.leases[id.0], self.limits.backends_max / 2);
        let own = self.roles[&lease.user.role].pinned;
        lease.pinned || Usage { own, total: self.pinned, limit }.may_grow()
    }

    /// Lets a session keep its backend between transactions, if it may.
    pub fn pin(&mut self, id: LeaseId) -> bool {
        let may_pin = self.may_pin(id);
        let lease = &mut self.leases[id.0];
        let role = self.roles.get_mut(&lease.user.role).expect("a role with a lease is known");
        if !lease.pinned && may_pin {
            lease.pinned = true;
            self.pinned += 1;
            role.pinned += 1;
        }
        // If it was evicted, it has rolled back by now.
        lease.leaving_since = None;
        lease.evicted_for = None;
        lease.pinned
    }

    pub fn begin_commit(&mut self, role: RoleId) {
        self.committing += 1;
        self.role(role).committing += 1;
    }

    pub fn end_commit(&mut self, role: RoleId) {
        self.committing -= 1;
        self.role(role).committing -= 1;
    }

    /// Counts a backend that has been closed against its role, until [`Self::end_exit`].
    pub fn begin_exit(&mut self, role: RoleId) {
        self.exiting += 1;
        self.role(role).backends += 1;
    }

    pub fn end_exit(&mut self, role: RoleId) {
        self.exiting -= 1;
        self.role(role).backends -= 1;
    }

    /// The backends that the caller is to close.
    pub fn take_retired(&mut self) -> Vec<Retired<B>> {
        std::mem::take(&mut self.retired)
    }

    pub fn close_idle(&mut self) {
        self.retire_oldest(self.idle.len());
    }

    /// Whether a client that logged in or was last shed at `since` was there before its role's crowd.
    pub fn is_regular(&mut self, role: RoleId, since: Duration, now: Duration) -> bool {
        self.role(role).queue.shedding.is_regular(since, now)
    }

    /// Whether the role has all the backends that its transactions may have.
    pub fn is_short(&self, role: RoleId) -> bool {
        self.roles.get(&role).is_some_and(|role| !self.backends(role).may_grow())
    }

    pub fn has_crowd(&self, role: RoleId, now: Duration) -> bool {
        self.roles.get(&role).is_some_and(|it| it.queue.shedding.has_crowd(now))
    }

    /// A client was shed that has not been counted within [`HEAD_COUNT_PERIOD`].
    pub fn count_shed_client(&mut self, role: RoleId, now: Duration) {
        self.role(role).queue.shedding.count_head(now);
    }

    /// Whether the role is short of backends, or has lately had a crowd.
    pub fn is_pressed(&self, role: RoleId, now: Duration) -> bool {
        self.is_short(role) || self.has_crowd(role, now)
    }

    /// A client has given up after waiting so long in its role's queue.
    pub fn note_departure(&mut self, role: RoleId, waited: Duration, now: Duration) {
        let role = self.role(role);
        if role.is_moving(now) {
            role.queue.shedding.patience.note_departure(waited, now);
        }
    }

    /// One of the role's clients has hung up on being shed. If many do, its logins are slowed.
    pub fn throttle_logins(&mut self, role: RoleId, now: Duration) {
        self.role(role).queue.login_throttle.count_walk_out(now);
    }

    /// What becomes of a login under this name. It may be anyone's, so nothing is kept for it.
    pub fn login_entry(&mut self, role: RoleId, now: Duration) -> Entry {
        self.roles.get_mut(&role).map_or(Entry::Now, |role| role.queue.login_throttle.knock(now))
    }

    pub fn clients(&self) -> impl Iterator<Item = &C> {
        self.leases.iter().map(|(_, lease)| &lease.client)
    }

    /// Whether [`Self::tick`] should be called every few milliseconds, and not just now and then.
    pub fn is_busy(&self) -> bool {
        let watched = |(_, it): (_, &Lease<C>)| {
            it.activity == Activity::Executing && !it.lingering
                || it.leaving_since.is_some() && !it.terminated
        };
        !self.waiting.is_empty() || self.load.running() > 0 || self.leases.iter().any(watched)
    }

    pub fn tick(&mut self, now: Duration) -> Vec<(C, Order)> {
        let mut orders = self.age_leases(now);
        for id in self.waiting.clone() {
            let is_moving = self.role(id).is_moving(now);
            let shed = self.role(id).queue.tick(is_moving, now);
            let overdue = self.role(id).take_overdue_from_lanes(now);
            orders.extend(overdue.into_iter().map(|it| (it, Order::Shed(Overload::Crowd))));
            self.role(id).queue.login_throttle.count_refusals(shed.len());
            orders.extend(shed.into_iter().map(|(client, cause)| (client, Order::Shed(cause))));
            self.note_shortage(id, now);
            self.drop_if_served(id);
            if let Some(victim) = self.victim(id, now) {
                self.leases[victim].evict_for(id, now);
                self.role(id).last_progress = now;
                orders.push((self.leases[victim].client.clone(), Order::Evict));
            }
        }
        let expired = self.idle.partition_point(|idle| now.saturating_sub(idle.since) >= IDLE_MAX);
        self.retire_oldest(expired.min(self.idle.len().saturating_sub(1)));
        self.roles.retain(|_, role| role.is_in_use(now));
        orders
    }

    /// How many short statements have been running at once, lately.
    pub fn mean_running(&self, now: Duration) -> f64 {
        self.load.mean(now) + self.passes.mean(now)
    }

    pub fn stats(&self) -> PoolStats {
        PoolStats {
            backends: (self.idle.len() + self.leases.len() + self.exiting) as u64,
            idle: self.idle.len() as u64,
            pinned: self.pinned as u64,
            exiting: self.exiting as u64,
            queued: self.waiting.iter().map(|id| self.roles[id].queue.len() as u64).sum(),
            committing: self.committing as u64,
            ..PoolStats::default()
        }
    }

    fn role(&mut self, id: RoleId) -> &mut Role<C> {
        self.roles.entry(id).or_insert_with(|| Role::new(&self.limits))
    }

    /// Takes a role out of `waiting` if its queue is empty now.
    fn drop_if_served(&mut self, id: RoleId) {
        let role = self.role(id);
        if role.queue.is_empty() {
            role.short_since = None;
            self.waiting.retain(|&other| other != id);
        }
    }

    fn note_shortage(&mut self, id: RoleId, now: Duration) {
        let is_short = !self.backends(&self.roles[&id]).may_grow();
        let since = &mut self.role(id).short_since;
        *since = is_short.then(|| since.unwrap_or(now));
    }

    fn age_leases(&mut self, now: Duration) -> Vec<(C, Order)> {
        let mut orders = Vec::new();
        for (_, lease) in &mut self.leases {
            let is_overdue = |since| now.saturating_sub(since) >= TERMINATE_AFTER;
            if lease.leaving_since.is_some_and(is_overdue) && !lease.terminated {
                lease.terminated = true;
                orders.push((lease.client.clone(), Order::Terminate));
            }
            let role = self.roles.get_mut(&lease.user.role).expect("a role with a lease is known");
            let age = now.saturating_sub(lease.since);
            if age >= SHORT_STATEMENT_MAX && std::mem::take(&mut lease.running) {
                for load in [&mut self.load, &mut role.load] {
                    load.set_running(load.running() - 1, now);
                }
            }
            let is_working = matches!(lease.activity, Activity::Executing | Activity::Abandoned);
            if is_working && age >= LINGER_AFTER && !std::mem::replace(&mut lease.lingering, true) {
                orders.push((lease.client.clone(), Order::Linger));
            }
        }
        orders
    }

    fn grant(&mut self, user: User, client: C, now: Duration) -> Grant<B> {
        let loads = [&self.load, &self.passes, &self.later_statements];
        let has_time_to_spare = !loads.iter().any(|it| it.is_well_used(now));
        let is_progress = !user.enters_lane && !self.is_short(user.role);
        let role = self.role(user.role);
        role.last_grant = now;
        if is_progress {
            role.last_progress = now;
        }
        // A refusal costs half as much as a sale in a lane, so on a busy core none is worth giving early.
        if has_time_to_spare || !user.enters_lane {
            role.queue.shedding.count_grant(has_time_to_spare);
        }
        if user.enters_lane {
            return self.grant_pass(user.role, now);
        }
        let found = self.idle.iter().rposition(|idle| idle.user.key == user.key);
        let backend = found.map(|at| self.idle.remove(at).backend);
        if backend.is_none() && self.idle.len() + self.leases.len() >= self.limits.backends_max {
            // Another role's backend makes way.
            self.retire_oldest(self.idle.len().min(1));
        }
        self.role(user.role).backends += 1;
        let lease = LeaseId(self.leases.insert(Lease {
            user,
            client,
            granted: now,
            activity: Activity::AwaitingClient,
            since: now,
            running: false,
            lingering: false,
            pinned: false,
            leaving_since: None,
            evicted_for: None,
            terminated: false,
        }));
        let activity = if backend.is_some() { Activity::Executing } else { Activity::Connecting };
        self.set_activity(lease, activity, now);
        Grant { lease, backend }
    }

    fn retire_oldest(&mut self, count: usize) {
        for idle in self.idle.drain(..count).collect::<Vec<_>>() {
            self.retire(idle.user.role, idle.backend);
        }
    }

    fn retire(&mut self, role: RoleId, backend: B) {
        self.begin_exit(role);
        self.retired.push(Retired { role, backend });
    }
}

#[cfg(test)]
mod fairness_tests;
#[cfg(test)]
mod kiosk_simulation;
#[cfg(test)]
mod simulation;
#[cfg(test)]
mod tests;
