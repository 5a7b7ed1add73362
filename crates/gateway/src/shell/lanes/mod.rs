//! A loop's lanes, and which of them a transaction may enter.
//!
//! - `task` holds a lane's backend, and moves its bytes.
//! - `visit` takes a client's transaction into a lane, and out again.
//! - `run_ahead` spares its later statements the wait for their barriers.
//! - `locks` holds its row locks meanwhile.
//! - `scheduling` has the kernel let a loop and its lanes finish their batches.
//! - `activity` shows it in the views of sessions and locks.

mod activity;
mod locks;
mod run_ahead;
mod scheduling;
mod task;
mod visit;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use interlock_link::lane::Duty;
use interlock_link::{Adoption, Session, WriteLocks};
use tokio::sync::oneshot;

pub use self::activity::{LaneActivity, LaneProgress};
pub use self::locks::Holdings;
use self::scheduling::BusyLanes;
pub use self::visit::{Detour, Visit};
use super::event_loop::EventLoop;
use super::lease::PoolRole;
use crate::PoolStats;
use crate::conversation::Backend;
use crate::lane::{Answer, Multiplexer, Predictor, Question};
use crate::stats::Fallback;

/// A lane that has gone unused for this long makes way for another.
const REPLACED_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Lanes {
    all: RefCell<Vec<Rc<Lane>>>,
    /// Keeps behind their barriers the statements whose results have mostly not counted.
    stale_shapes: RefCell<Predictor>,
    busy: BusyLanes,
}

struct Lane {
    role: PoolRole,
    /// That of its first client. Others need only its settings.
    session: Session,
    /// There is one until the lane ends. Statements wait in it while the backend starts.
    multiplexer: RefCell<Option<Multiplexer<Waiter>>>,
    used_at: Cell<Duration>,
    /// It takes no new transaction, and ends after its last.
    is_retired: Cell<bool>,
    /// It has left a statement unanswered for too long, and has said nothing since.
    is_stalled: Cell<bool>,
    /// The transactions in it, and those of them that wait for a backend.
    visits: Cell<usize>,
    leaving: Cell<usize>,
}

struct Waiter {
    /// It is dropped to tell the client that it has waited long enough, and is to fall back.
    client: Option<oneshot::Sender<Result<Answer, TimedOut>>>,
    since: Duration,
}

/// A statement that could not fall back has outlasted its `statement_timeout`.
struct TimedOut;

impl Lanes {
    /// The lane for this role and this session's settings, if it is open. Starts one if there is room.
    fn find(
        home: &Rc<EventLoop>,
        role: &PoolRole,
        session: &Session,
        now: Duration,
    ) -> Option<Rc<Lane>> {
        let mut all = home.lanes.all.borrow_mut();
        let fits =
            |it: &Lane| it.role.key == role.key && it.session.settings() == session.settings();
        if let Some(lane) = all.iter().find(|it| fits(it) && !it.is_retired.get()) {
            return lane.is_open().then(|| lane.clone());
        }
        let own = all.iter().filter(|it| it.role.id == role.id).count();
        if home.pool.borrow().may_start_lane(own, all.len()) {
            let statements_max = home.shared.config.limits.lane_statements_max;
            let lane = Rc::new(Lane::new(role, session, statements_max, now));
            all.push(lane.clone());
            tokio::task::spawn_local(task::run(lane.clone(), home.clone()));
            return Some(lane);
        }
        let oldest = all.iter().min_by_key(|it| it.used_at.get());
        oldest.filter(|it| it.unused_for(now) >= REPLACED_AFTER).inspect(|it| it.retire());
        None
    }

    pub fn retire(&self) {
        self.all.borrow().iter().for_each(|it| it.retire());
    }

    pub fn count(&self, stats: &mut PoolStats) {
        for lane in self.all.borrow().iter().filter(|it| it.multiplexer.borrow().is_some()) {
            stats.lanes += 1;
            stats.in_lanes += (lane.visits.get() - lane.leaving.get()) as u64;
        }
    }
}

impl Lane {
    fn new(role: &PoolRole, session: &Session, statements_max: usize, now: Duration) -> Self {
        let (mut multiplexer, state) = (Multiplexer::new(statements_max), Some(&*session.state));
        let adoption = Adoption {
            write_locks: WriteLocks::ByMode,
            is_another_client: true,
            state,
            begun: None,
            lane: Some(Duty::Serve),
            queued: None,
        };
        Backend::new().put_adoption(&mut multiplexer.outgoing, adoption);
        let multiplexer = RefCell::new(Some(multiplexer));
        let (is_retired, is_stalled, visits, leaving) = Default::default();
        let (role, session, used_at) = (role.clone(), session.clone(), Cell::new(now));
        Self { role, session, multiplexer, used_at, is_retired, is_stalled, visits, leaving }
    }

    fn is_open(&self) -> bool {
        self.multiplexer.borrow().is_some() && !self.is_stalled.get()
    }

    fn unused_for(&self, now: Duration) -> Duration {
        now.saturating_sub(self.used_at.get())
    }

    fn retire(&self) {
        self.is_retired.set(true);
    }

    /// The lane's task runs after the clients that woke it, so their statements leave in one write.
    fn ask(
        &self,
        question: Question,
        now: Duration,
    ) -> oneshot::Receiver<Result<Answer, TimedOut>> {
        self.send(now, |multiplexer, waiter| multiplexer.ask(question, waiter))
    }

    fn send(
        &self,
        now: Duration,
        request: impl FnOnce(&mut Multiplexer<Waiter>, Waiter),
    ) -> oneshot::Receiver<Result<Answer, TimedOut>> {
        let (client, answer) = oneshot::channel();
        if let Some(multiplexer) = &mut *self.multiplexer.borrow_mut()
            && !self.is_stalled.get()
        {
            request(multiplexer, Waiter { client: Some(client), since: now });
            self.used_at.set(now);
        }
        answer
    }

    fn reason_for_silence(&self) -> Fallback {
        if self.multiplexer.borrow().is_some() {
            Fallback::LaneStalled
        } else {
            Fallback::LaneEnded
        }
    }
}
