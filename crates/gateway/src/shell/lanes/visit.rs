//! A client's side of a lane: entering it, asking it, and leaving it.

use std::pin::pin;
use std::rc::Rc;

use interlock_replicator::Standing;
use tokio::sync::oneshot;

use super::{Lane, Lanes, TimedOut};
use crate::conversation::Need;
use crate::lane::{Answer, Opening};
use crate::pool::Blame;
use crate::shell::client::Client;
use crate::shell::lease::{LanePass, LaterStatement, PoolRole};
use crate::shell::now;

/// How often one transaction leaves the queue for backends to try a lane. Each try that fails costs it its place.
const RETURNS_MAX: u8 = 3;

/// What is known of a transaction that fits a lane, and has to ask for a backend all the same.
#[derive(Default)]
pub struct Detour {
    opening: Option<Opening>,
    returns: u8,
}

impl Detour {
    /// How the transaction begins, if a lane may yet take it from the queue.
    pub fn take_hope(&mut self) -> Option<Opening> {
        self.opening.take().filter(|_| self.returns < RETURNS_MAX)
    }
}

/// A transaction's stay in a lane.
pub struct Visit {
    lane: Rc<Lane>,
    /// How the transaction began, until it falls back.
    opening: Option<Opening>,
    /// The lane has yet to run a statement of it.
    is_new: bool,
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
        self.detour.opening = self.opening(role);
        let Some((lane, opening)) = self.choose_lane(role) else { return false };
        self.detour.opening = None;
        let pass = LanePass::take(self.seat, role, self.purpose());
        match self.in_pools_queue(pin!(pass)).await {
            Some(Ok(pass)) => self.begin_visit(lane, opening, pass).await,
            Some(Err(cause)) => self.shed(cause),
            None => {}
        }
        true
    }

    /// Takes a transaction to a lane that has queued for a backend, and was given a pass.
    pub(in crate::shell) async fn return_to_lane(&mut self, role: &PoolRole, pass: LanePass<'_>) {
        self.detour.returns += 1;
        self.conversation.forget_unused_lane();
        self.lane.take_if(|_| !self.conversation.is_in_lane());
        if let Some(opening) = self.opening(role).filter(|_| self.may_use_lanes(role))
            && let Some(lane) =
                Lanes::find(&self.seat.home, role, self.conversation.session(), now())
        {
            self.begin_visit(lane, opening, pass).await;
        }
    }

    async fn begin_visit(&mut self, lane: Rc<Lane>, opening: Opening, pass: LanePass<'_>) {
        // That is asked again, since a cancel may have put the client's next transaction in this one's place.
        if !self.conversation.fits_lane() {
            return;
        }
        lane.visits.update(|it| it + 1);
        self.lane = Some(Visit { lane, opening: Some(opening), is_new: true });
        self.conversation.enter_lane();
        self.ask_lane(Some(pass)).await;
    }

    /// Counts a statement that the lane has run. If it is a transaction's first, those who queue with the same one follow.
    pub(super) fn note_served(&mut self) {
        let home = &self.seat.home;
        home.stats().lane_statements += 1;
        if let Some(Visit { opening: Some(opening), is_new, .. }) = &mut self.lane
            && std::mem::take(is_new)
        {
            self.detour = Detour::default();
            if home.pool.borrow_mut().note_lane_serves(self.role, *opening) {
                home.admit(now());
            }
        }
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
        let is_repeated = home.pool.borrow_mut().is_repeated(opening);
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

    /// How the transaction begins, if it fits a lane and its text is likely to come again.
    fn opening(&self, role: &PoolRole) -> Option<Opening> {
        let (home, session) = (&self.seat.home, self.conversation.session());
        let may_enter = home.shared.config.shared_lane && !self.contender.needs_backend();
        let (text, is_reusable) = may_enter.then(|| self.conversation.lane_opening())??;
        let opening = Opening::of((role.key, session.settings(), text));
        let is_promising = home.shared.config.force_lanes
            || is_reusable
            || home.pool.borrow_mut().is_repeated(opening);
        (is_promising && role.other_database.is_none() && self.conversation.fits_lane())
            .then_some(opening)
    }

    fn choose_lane(&self, role: &PoolRole) -> Option<(Rc<Lane>, Opening)> {
        let (home, session, now) = (&self.seat.home, self.conversation.session(), now());
        let opening = self.detour.opening.filter(|_| self.may_use_lanes(role))?;
        let enters = home.shared.config.force_lanes
            || home.pool.borrow_mut().sends_to_lane(role.id, opening, now);
        enters.then(|| Lanes::find(home, role, session, now))?.map(|it| (it, opening))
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
            self.note_served();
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
            let blame = Blame::of(reason);
            home.pool.borrow_mut().note_fallback(opening, blame, now());
            let may_return =
                blame == Blame::Circumstances && self.conversation.has_left_lane_unused();
            self.detour.opening = may_return.then_some(opening);
        }
        let has_left = self.lane.take_if(|_| !self.conversation.is_in_lane()).is_some();
        if has_left && !self.has_backend() && !self.conversation.has_handed_off() {
            self.count_losses();
            self.contender.ended(&self.attachment.hot);
        }
    }
}
