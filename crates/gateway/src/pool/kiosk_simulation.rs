//! Kiosks that think in the middle of a sale, of which backends could serve only a few, and one disturbance of their lane.

use std::ops::Range;

use interlock_link::lane::Reason;

use super::*;
use crate::lane::Opening;
use crate::stats::Fallback;

const ANN: User = User { role: RoleId(1), key: 1, is_superuser: false, enters_lane: false };
const TICK: Duration = Duration::from_millis(10);
const SECOND: Duration = Duration::from_secs(1);

/// The lane's name in the pool, where a kiosk's is its number.
const LANE: usize = usize::MAX;

/// A kiosk thinks after each but the last, which is its `COMMIT`.
const STATEMENTS: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disturbance {
    /// The lane turns every statement away, and later those of transactions that were open meanwhile.
    Refusal(Fallback),
    /// Likewise, and statements wait for its end in their backends.
    TableLock,
    /// The member lags, and lets nobody into a lane.
    Lag,
    /// Nothing is answered, as in a pause or a change of leader.
    Standstill,
    EndOfLane,
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Idle,
    Queue,
    Lane { since: Duration },
    Backend(LeaseId),
}

struct Kiosk {
    place: Place,
    answered: u32,
    acts_at: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum Lane {
    Closed { until: Duration },
    Queued,
    Open { lease: LeaseId, used_at: Duration },
}

struct Station {
    pool: Pool<(), usize>,
    kiosks: Vec<Kiosk>,
    lane: Lane,
    disturbance: Option<(Disturbance, Range<Duration>)>,
    now: Duration,
    thoughts: u64,
    sales: usize,
}

fn sale() -> Opening {
    Opening::of("sale")
}

impl Station {
    fn new(kiosks: u32, backends_max: usize) -> Self {
        let crate::Limits { running_max, committing_max, queue_wait_max, queue_spared, .. } =
            crate::Limits::default();
        let limits =
            PoolLimits { backends_max, running_max, committing_max, queue_wait_max, queue_spared };
        let kiosk =
            |it| Kiosk { place: Place::Idle, answered: 0, acts_at: 4 * SECOND * it / kiosks };
        Self {
            pool: Pool::new(limits),
            kiosks: (0..kiosks).map(kiosk).collect(),
            lane: Lane::Closed { until: Duration::ZERO },
            disturbance: None,
            now: Duration::ZERO,
            thoughts: 0,
            sales: 0,
        }
    }

    /// Returns the sales in that time.
    fn run(&mut self, time: Duration) -> usize {
        let (end, before) = (self.now + time, self.sales);
        while self.now < end {
            self.now += TICK;
            for (client, order) in self.pool.tick(self.now) {
                if matches!(order, Order::Shed(_) | Order::Evict) {
                    self.end(client);
                }
            }
            self.pool.take_retired().iter().for_each(|it| self.pool.end_exit(it.role));
            self.look_over_lane();
            self.admit();
            for kiosk in 0..self.kiosks.len() {
                if self.kiosks[kiosk].acts_at <= self.now && !self.is(Disturbance::Standstill) {
                    self.act(kiosk);
                    self.admit();
                }
            }
        }
        self.sales - before
    }

    fn is(&self, disturbance: Disturbance) -> bool {
        self.disturbance.as_ref().is_some_and(|it| it.0 == disturbance && it.1.contains(&self.now))
    }

    fn look_over_lane(&mut self) {
        let Lane::Open { used_at, .. } = self.lane else { return };
        let is_in_use = self.kiosks.iter().any(|it| matches!(it.place, Place::Lane { .. }));
        let is_wanted = is_in_use || self.pool.keeps_lane(self.now - used_at, self.now);
        if !is_wanted || self.is(Disturbance::EndOfLane) {
            self.end(LANE);
        }
    }

    fn end(&mut self, client: usize) {
        if client == LANE {
            let Lane::Open { lease, .. } = self.lane else { panic!("its start was shed") };
            self.pool.release(lease, None, self.now);
            self.lane = Lane::Closed { until: self.now + SECOND };
            return;
        }
        if let Place::Backend(lease) = self.kiosks[client].place {
            self.pool.release(lease, Some(()), self.now);
        }
        self.kiosks[client] = Kiosk { place: Place::Idle, answered: 0, acts_at: self.think(0) };
    }

    /// A time within the second that begins so many seconds from now.
    fn think(&mut self, seconds: u32) -> Duration {
        self.thoughts += 1;
        self.now + seconds * SECOND + Duration::from_millis(self.thoughts * 617 % 1000)
    }

    fn act(&mut self, kiosk: usize) {
        match self.kiosks[kiosk].place {
            Place::Idle => self.begin(kiosk),
            Place::Queue => {}
            Place::Lane { since } => self.ask_lane(kiosk, since),
            Place::Backend(_) if self.is(Disturbance::TableLock) => {}
            Place::Backend(lease) => {
                self.pool.set_activity(lease, Activity::AwaitingClient, self.now);
                self.answer(kiosk);
            }
        }
    }

    fn begin(&mut self, kiosk: usize) {
        let enters_lane = !self.is(Disturbance::Lag)
            && self.pool.sends_to_lane(ANN.role, sale(), self.now)
            && self.find_lane();
        self.request(kiosk, User { enters_lane, ..ANN }, Purpose::Transaction, !enters_lane);
    }

    fn find_lane(&mut self) -> bool {
        if matches!(self.lane, Lane::Closed { until } if until <= self.now)
            && self.pool.may_start_lane(0, 0)
        {
            self.lane = Lane::Queued;
            self.request(LANE, ANN, Purpose::Lane, false);
            self.admit();
        }
        matches!(self.lane, Lane::Open { .. })
    }

    fn request(&mut self, client: usize, user: User, purpose: Purpose, has_hope: bool) {
        self.kiosks.get_mut(client).into_iter().for_each(|it| it.place = Place::Queue);
        match self.pool.request(user, purpose, client, self.now) {
            Ok(grant) => self.take(client, grant.lease),
            Err(ticket) if has_hope => self.pool.note_hope_for_lane(ticket, sale()),
            Err(_) => {}
        }
    }

    fn admit(&mut self) {
        while let Some((client, grant)) = self.pool.next_grant(self.now) {
            self.take(client, grant.lease);
        }
    }

    fn take(&mut self, client: usize, lease: LeaseId) {
        if client == LANE {
            self.pool.set_activity(lease, Activity::Pinned, self.now);
            self.lane = Lane::Open { lease, used_at: self.now };
        } else if lease == LeaseId::PASS {
            self.pool.return_pass(ANN.role, self.now);
            self.kiosks[client].place = Place::Lane { since: self.now };
        } else {
            self.pool.set_activity(lease, Activity::AwaitingClient, self.now);
            self.kiosks[client].place = Place::Backend(lease);
        }
    }

    fn refusal(&self, entered_at: Duration) -> Option<Fallback> {
        if !matches!(self.lane, Lane::Open { .. }) {
            return Some(Fallback::LaneEnded);
        }
        let (disturbance, time) = self.disturbance.as_ref().filter(|it| entered_at < it.1.end)?;
        match disturbance {
            Disturbance::Refusal(reason) => Some(*reason),
            Disturbance::TableLock => Some(Fallback::Refused(Reason::SchemaChange)),
            Disturbance::EndOfLane => (entered_at < time.start).then_some(Fallback::LaneEnded),
            Disturbance::Lag | Disturbance::Standstill => None,
        }
    }

    fn ask_lane(&mut self, kiosk: usize, entered_at: Duration) {
        let is_first = self.kiosks[kiosk].answered == 0;
        if let Lane::Open { used_at, .. } = &mut self.lane {
            *used_at = self.now;
        }
        match self.refusal(entered_at) {
            Some(Fallback::LaneEnded) if !is_first => self.end(kiosk),
            Some(reason) => {
                let blame = Blame::of(reason);
                self.pool.note_fallback(sale(), blame, self.now);
                let purpose = if is_first { Purpose::Transaction } else { Purpose::Holder };
                self.request(kiosk, ANN, purpose, blame == Blame::Circumstances);
            }
            None => {
                if is_first {
                    self.pool.note_lane_serves(ANN.role, sale());
                }
                self.answer(kiosk);
            }
        }
    }

    fn answer(&mut self, kiosk: usize) {
        self.kiosks[kiosk].answered += 1;
        self.kiosks[kiosk].acts_at = self.think(1);
        if self.kiosks[kiosk].answered == STATEMENTS {
            self.sales += 1;
            self.end(kiosk);
        }
    }
}

#[test]
fn ten_seconds_after_any_one_disturbance_thinking_kiosks_sell_as_before() {
    use Disturbance::{EndOfLane, Lag, Refusal, Standstill, TableLock};
    use Fallback::{LaneStalled, Message, NewSlot, Refused, Size};
    use Reason::{Error, NotAdmitted, OwnWrites, Rival, SchemaChange, Slow};
    let refused = [Error, NotAdmitted, OwnWrites, Rival, SchemaChange, Slow].map(Refused);
    let refusals = refused.into_iter().chain([LaneStalled, Message, NewSlot, Size]).map(Refusal);
    let mut collapses = Vec::new();
    for disturbance in refusals.chain([TableLock, Lag, Standstill, EndOfLane]) {
        for (kiosks, backends, seconds) in [(500, 96, 0.3), (500, 18, 8.0), (3_000, 48, 1.0)] {
            let mut station = Station::new(kiosks, backends);
            station.run(7 * SECOND);
            let before = station.run(7 * SECOND);
            assert!(10 * before > 19 * kiosks as usize, "a sale takes 3.5 s, not {before} in 7");
            let time = Duration::from_secs_f64(seconds);
            station.disturbance = Some((disturbance, station.now..station.now + time));
            station.run(time + 10 * SECOND);
            let after = station.run(7 * SECOND);
            if 10 * after < 8 * before {
                collapses.push(format!("{disturbance:?}, {kiosks}, {time:?}: {after} of {before}"));
            }
        }
    }
    assert!(collapses.is_empty(), "{collapses:#?}");
}
