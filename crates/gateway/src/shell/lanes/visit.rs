//! A client's side of a lane: entering it, asking it, and leaving it.

use std::pin::pin;
use std::rc::Rc;

use interlock_link::lane::Reason;
use interlock_replicator::Standing;
use tokio::sync::oneshot;

use super::{Lane, Lanes, TimedOut};
use crate::conversation::Need;
use crate::lane::{Answer, Opening};
use crate::shell::client::Client;
use crate::shell::lease::{LanePass, LaterStatement, PoolRole};
use crate::shell::now;
use crate::stats::Fallback;

/// A transaction's stay in a lane.
pub struct Visit {
    lane: Rc<Lane>,
    /// How the transaction began, until it falls back.
    opening: Option<Opening>,
}

impl Drop for Visit {
    fn drop(&mut self) {
        self.lane.visits.update(|it| it - 1);
        if self.opening.is_none() {
            // Its backend has yet to take the snapshot over.
            self.lane.used_at.set(now());
            self.lane.leaving.update(|it| it - 1);
        }
    }
}

impl Client<'_> {
    /// Begins the transaction that needs a backend in a lane instead. Returns false if it needs the backend after all.
    pub(in crate::shell) async fn enter_lane(&mut self, role: &PoolRole) -> bool {
        let Some((lane, opening)) = self.choose_lane(role) else { return false };
        let pass = LanePass::take(self.seat, role, self.purpose());
        let Some(pass) = self.in_pools_queue(pin!(pass)).await else { return true };
        if let Err(cause) = pass {
            self.shed(cause);
        } else if self.conversation.fits_lane() {
            // That is asked again, since a cancel may have put the client's next transaction in this one's place.
            lane.visits.update(|it| it + 1);
            self.lane = Some(Visit { lane, opening: Some(opening) });
            self.conversation.enter_lane();
            self.ask_lane(pass.ok()).await;
        }
        true
    }

    /// Spares a client that only prepares a statement the backend, while those are scarce. Returns false if it needs one after all.
    pub(in crate::shell) async fn parse_in_lane(&mut self, role: &PoolRole) -> bool {
        if let Some((at, answer)) = self.ask_lane_to_parse(role) {
            let Some(answer) = self.during(Need::Backend, answer).await else { return true };
            if matches!(answer, Ok(Ok(it)) if self.conversation.lane_parsed(at, &it)) {
                return true;
            }
        }
        self.conversation.fall_back_to_parse();
        false
    }

    fn ask_lane_to_parse(
        &self,
        role: &PoolRole,
    ) -> Option<(u64, oneshot::Receiver<Result<Answer, TimedOut>>)> {
        let (home, session) = (&self.seat.home, self.conversation.session());
        let (at, parse) = self.conversation.parse_for_lane()?;
        let opening = Opening::of((role.key, session.settings(), parse.text));
        let is_repeated = home.lanes.predictor.borrow_mut().is_repeated(opening);
        let is_worthwhile = home.shared.config.force_lanes
            || is_repeated && home.pool.borrow().is_pressed(role.id, now());
        let lane = match &self.lane {
            _ if !is_worthwhile || !self.may_use_lanes(role) => None,
            Some(visit) => Some(visit.lane.clone()),
            None => Lanes::find(home, role, session, now()),
        }?;
        Some((at, lane.send(now(), |multiplexer, waiter| multiplexer.describe(parse, waiter))))
    }

    fn may_use_lanes(&self, role: &PoolRole) -> bool {
        self.seat.home.shared.config.shared_lane
            && role.other_database.is_none()
            && self.attachment.replicator.standing() == Standing::Online
    }

    fn choose_lane(&self, role: &PoolRole) -> Option<(Rc<Lane>, Opening)> {
        let (home, session) = (&self.seat.home, self.conversation.session());
        let may_enter = self.may_use_lanes(role) && !self.contender.needs_backend();
        let (text, is_reusable) = may_enter.then(|| self.conversation.lane_opening())??;
        let opening = Opening::of((role.key, session.settings(), text));
        let mut predictor = home.lanes.predictor.borrow_mut();
        let is_promising = home.shared.config.force_lanes
            || (is_reusable || predictor.is_repeated(opening)) && predictor.admits(opening);
        let enters = is_promising && self.conversation.fits_lane();
        enters.then(|| Lanes::find(home, role, session, now()))?.map(|it| (it, opening))
    }

    pub(super) fn visited_lane(&self) -> &Rc<Lane> {
        &self.lane.as_ref().expect("a transaction keeps its lane").lane
    }

    /// A pass is given back before the statement waits for its locks, which takes no room in the lane.
    pub(in crate::shell) async fn ask_lane(&mut self, pass: Option<LanePass<'_>>) {
        let lane = self.visited_lane().clone();
        let later = pass.is_none().then(|| LaterStatement::begin(&self.seat.home));
        let (number, question) = self.conversation.lane_question();
        let answer = lane.ask(question, now());
        let Some(answer) = self.during(Need::Lane, answer).await else { return };
        drop((pass, later));
        let answer = match answer {
            Ok(Ok(answer)) => Ok(answer),
            Ok(Err(TimedOut)) if self.conversation.is_asking_lane(number) => {
                return self.conversation.time_out();
            }
            _ => Err(lane.reason_for_silence()),
        };
        if self.conversation.lane_answered(number, answer) || self.lock_for_lane().await {
            self.seat.home.stats().lane_statements += 1;
        }
    }

    /// Counts a fallback. Lets go of the lane once the transaction has left it, and of its turns if it has ended there.
    pub(in crate::shell) fn follow_visit(&mut self) {
        let Some(visit) = &mut self.lane else { return };
        if let Some(reason) = self.conversation.take_fallback()
            && let Some(opening) = visit.opening.take()
        {
            let home = &self.seat.home;
            visit.lane.leaving.update(|it| it + 1);
            home.stats().record_fallback(reason);
            if !matches!(reason, Fallback::LaneStalled | Fallback::LaneEnded) {
                let was_slow = reason == Fallback::Refused(Reason::Slow);
                home.lanes.predictor.borrow_mut().fell_back(opening, was_slow);
            }
        }
        let has_left = self.lane.take_if(|_| !self.conversation.is_in_lane()).is_some();
        if has_left && !self.has_backend() && !self.conversation.has_handed_off() {
            self.count_losses();
            self.contender.ended(&self.attachment.hot);
        }
    }
}
