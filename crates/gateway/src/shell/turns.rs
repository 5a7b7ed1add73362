//! Gets a client's transaction the turns, the place, the convoy or the fence that `hot` advises, and reports
//! back what came of it.

use std::pin::{Pin, pin};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::task::Context;
use std::time::Duration;

use bytes::Bytes;
use interlock_replicator::{ClosedTables, CommitError, Fence, Place, Turn};
use interlock_writeset::{Claim, Key, Mode, Verdict, WriteSet, codec};
use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep, timeout};

use super::client::Client;
use super::convoy::{Rider, Route};
use super::lease::PoolRole;
use super::precedence::{Outcome, Precedence};
use super::{Attachment, now};
use crate::conversation::Need;
use crate::hot::{
    COOLS_AFTER, FenceEscalation, Fingerprints, Heat, Lines, PLACE_PATIENCE, Pace, Retry,
    Starvation,
};
use crate::{Cause, Overload, Stage};

/// A transaction that has not reached its commit by then goes on without its turns. Other members
/// take a turn away only later, and that empties this member's whole queue. See
/// [`HotRows::turn_time_max`] for a slow member.
const TURN_TIME_MAX: Duration = Duration::from_millis(40);

/// Likewise for a batch and its fence, which keeps others waiting for as long as it stands, and for a place.
const FENCE_TIME_MAX: Duration = Duration::from_secs(2);

/// How often one that waits for a turn looks whether it may get in line for a convoy instead.
const RIDE_CHECK_PERIOD: Duration = Duration::from_millis(20);

/// How a wait for turns has ended.
enum Queued {
    /// It goes on, with its turn or without.
    Ended(Option<Turn>),
    Overdue(Overload),
    MayRide(Retry),
}

/// What all loops of a member know about hot rows.
#[derive(Default)]
pub struct HotRows {
    heat: Mutex<Heat>,
    /// Spares ordinary transactions the lock.
    any: AtomicBool,
    pace: AtomicU8,
    /// The [`Pace`] of transactions from the start of their turns to their commits.
    holders_pace: AtomicU8,
    pub lines: Mutex<Lines<Route, Rider>>,
}

impl HotRows {
    pub fn with<R>(&self, use_it: impl FnOnce(&mut Heat) -> R) -> R {
        let mut heat = self.heat.lock();
        heat.pace = self.pace();
        let result = use_it(&mut heat);
        if self.any.load(Relaxed) != heat.any_hot() {
            self.any.store(heat.any_hot(), Relaxed);
        }
        result
    }

    /// Ends with that retry once transactions with these fingerprints may ride.
    async fn leave_to_ride(&self, would_ride: Option<(Fingerprints, Retry)>) -> Retry {
        let Some((fingerprints, retry)) = would_ride else { return std::future::pending().await };
        loop {
            sleep(RIDE_CHECK_PERIOD).await;
            if self.with(|heat| heat.may_ride(&fingerprints, now())) {
                return retry;
            }
        }
    }

    /// Notes how long a commit has taken.
    pub fn note_verdict_time(&self, took: Duration) {
        note_time(&self.pace, took);
    }

    pub fn pace(&self) -> Pace {
        Pace(self.pace.load(Relaxed))
    }

    /// A holder has the time of two verdicts, and of five like itself. If most holders ran out of
    /// time, they would hold up the next ones at the row, who would then run out of time too.
    pub fn turn_time_max(&self) -> Duration {
        let holders_pace = Pace(self.holders_pace.load(Relaxed));
        holders_pace.stretch(TURN_TIME_MAX).max(2 * self.pace().verdict_time())
    }
}

/// In a quick group it writes nothing, so the loops do not fight over this word.
fn note_time(word: &AtomicU8, took: Duration) {
    let pace = Pace(word.load(Relaxed));
    if pace.after(took) != pace {
        word.store(pace.after(took).0, Relaxed);
    }
}

/// One connection's part in it.
#[derive(Default)]
pub struct Contender {
    /// Of the running transaction, unless it has lost, or began when nothing was contended.
    fingerprints: Fingerprints,
    retry: Retry,
    /// The last row that the running transaction has waited for.
    awaited: Option<Key>,
    /// When the running transaction got its turns, even if it has given them up since.
    turn_began: Option<Duration>,
    /// It only prepares statements for now, and will queue for its turns and its place when it goes on.
    pub has_put_off_turns: bool,
    pub escalation: FenceEscalation,
    pub starvation: Starvation,
    /// What it is to take once it has a backend.
    pub precedence: Option<Box<Precedence>>,
    advantage: Option<Box<Advantage>>,
    /// It outlasts the turn, which may be over before the transaction comes to its row.
    place: Option<(Place, Pin<Box<Sleep>>)>,
}

/// What the running transaction keeps others waiting with. Dropping it lets them go.
struct Advantage {
    turn: Option<Turn>,
    fence: Option<Fence>,
    tables: Option<ClosedTables>,
    expiry: Pin<Box<Sleep>>,
}

/// What a committing transaction holds ahead of its rivals. An ordinary one holds none of it.
pub struct HeadStart {
    place: Option<(Place, Pin<Box<Sleep>>)>,
    _tables: Option<ClosedTables>,
    _fence: Option<Fence>,
    /// It passes on right behind the write set.
    pub turn: Option<Turn>,
    turn_began: Option<Duration>,
}

impl HeadStart {
    /// Lets go those who queue for its rows. A job would keep them waiting for too long.
    pub fn leave_queues(&mut self) {
        self.turn = None;
        self.place = None;
    }
}

impl Contender {
    /// Whether others wait for its turn, or it has been starved.
    pub fn goes_first(&self) -> bool {
        self.advantage.is_some() || self.precedence.is_some()
    }

    /// Whether it is to take something that only a transaction with a backend may have.
    pub fn needs_backend(&self) -> bool {
        self.precedence.is_some()
    }

    /// A place has more than [`FENCE_TIME_MAX`] only while the gateway runs again what has asked for its row.
    pub fn poll_expiry(&mut self, cx: &mut Context, is_rerun: bool) {
        if let Some((_, expiry)) = self.place.as_mut().filter(|_| !is_rerun) {
            let deadline = expiry.deadline().min(Instant::now() + FENCE_TIME_MAX);
            expiry.as_mut().reset(deadline);
        }
        let expired = self.advantage.take_if(|it| it.expiry.as_mut().poll(cx).is_ready());
        if expired.is_some_and(|it| it.tables.is_some()) {
            self.escalation.outlasted_closing(now());
        }
        self.place.take_if(|(_, expiry)| expiry.as_mut().poll(cx).is_ready());
    }

    /// The connection's run of losses is over.
    fn forget_losses(&mut self) {
        (self.escalation, self.starvation) = Default::default();
    }

    fn hold(&mut self, time_max: Duration) -> &mut Advantage {
        let expiry = Box::pin(sleep(time_max));
        let nothing = Advantage { turn: None, fence: None, tables: None, expiry };
        self.advantage.insert(Box::new(nothing))
    }

    pub fn waited(&mut self, hot: &HotRows, row: Key) {
        hot.with(|heat| match self.turn_began {
            Some(_) => heat.lost_in_turn(Claim::exclusive(row), now()),
            None => heat.waited(row, now()),
        });
        self.awaited = Some(row);
    }

    pub fn lost(&mut self, hot: &HotRows, cause: Cause) {
        if matches!(cause, Cause::LocalConflict | Cause::Preempted) {
            if let Some(row) = self.awaited.filter(|_| cause == Cause::LocalConflict) {
                hot.with(|heat| heat.learn_from_loss(&self.fingerprints, row, now()));
            }
            (self.fingerprints, self.retry) = (
                Fingerprints::default(),
                self.awaited.take().map_or(Retry::AfterLoss, Retry::AfterConflict),
            );
            self.escalation.lost(&[]);
            if let Some(row) = self.starvation.lost() {
                hot.with(|heat| heat.lost_to_holder(row, now()));
            }
        }
    }

    /// Learns from a write set which rows such transactions want, and hands over what its transaction holds.
    /// If that includes a fence, the write set is made to name it.
    pub fn before_commit(&mut self, hot: &HotRows, write_set: &mut Bytes) -> HeadStart {
        let fingerprints = std::mem::take(&mut self.fingerprints);
        if !fingerprints.is_empty() {
            let claims = claims_of(write_set);
            let turn = self.advantage.as_ref().and_then(|it| it.turn.as_ref());
            hot.with(|heat| {
                let now = now();
                heat.learn(&[&fingerprints], &claims, now);
                // A row that is not predicted yet would otherwise cool before it is.
                if turn.is_some_and(Turn::contended) {
                    let written = claims.iter().filter(|it| it.mode() == Mode::Exclusive);
                    written.for_each(|it| heat.contended(it.key(), now));
                }
            });
        }
        let turn_began = self.turn_began.take();
        if let Some(began) = turn_began {
            note_time(&hot.holders_pace, now() - began);
        }
        let (turn, mut fence, tables) =
            self.advantage.take().map(|it| (it.turn, it.fence, it.tables)).unwrap_or_default();
        if let Some(id) = fence.as_ref().map(Fence::id)
            && let Ok(set) = codec::decode::<WriteSet>(write_set)
        {
            match set.fence {
                // A schema change has raised a fence of its own, and ours would be in its way.
                Some(_) => drop(fence.take()),
                None => *write_set = codec::encode(&WriteSet { fence: Some(id), ..set }).into(),
            }
        }
        HeadStart { place: self.place.take(), _tables: tables, _fence: fence, turn, turn_began }
    }

    /// Notes the row that a write set has lost at, so that its next attempt can queue there.
    pub fn after_commit(
        &mut self,
        hot: &HotRows,
        head_start: HeadStart,
        write_set: &[u8],
        outcome: &Result<Verdict, CommitError>,
    ) {
        match *outcome {
            Ok(Verdict::Conflict { claim, key, .. } | Verdict::Yielded { claim, key }) => {
                let set = decode(write_set);
                if let Some((_, claim)) = set.all_claims().nth(claim as usize) {
                    hot.with(|heat| match (outcome, head_start.turn_began) {
                        // Once is enough, since its client may try again through another connection.
                        (Ok(Verdict::Yielded { .. }), _) => {
                            heat.lost_in_turn(claim, now());
                            heat.lost_to_holder(key, now());
                        }
                        (_, Some(_)) => heat.lost_in_turn(claim, now()),
                        (_, None) => heat.lost(claim, now()),
                    });
                }
                self.retry = Retry::AfterConflict(key);
                self.escalation.lost(&set.claims);
            }
            Ok(Verdict::Fenced { .. } | Verdict::Reserved { .. }) => {}
            _ => self.forget_losses(),
        }
    }

    /// The transaction has ended without a write set.
    pub fn ended(&mut self, hot: &HotRows) {
        (self.advantage, self.place) = (None, None);
        if self.retry == Retry::No {
            self.forget_losses();
        }
        let fingerprints = std::mem::take(&mut self.fingerprints);
        if !fingerprints.is_empty() {
            hot.with(|heat| heat.learn(&[&fingerprints], &[], now()));
        }
    }
}

/// Waits for a turn at these rows.
pub async fn queue_for(attachment: &Attachment, keys: &[Key]) -> Result<Turn, CommitError> {
    let keep_hot =
        || attachment.hot.with(|heat| keys.iter().for_each(|&key| heat.contended(key, now())));
    let mut queued = pin!(attachment.replicator.turn(keys));
    let turn = loop {
        match timeout(COOLS_AFTER / 2, &mut queued).await {
            Ok(turn) => break turn?,
            // In a long queue, a member may go without a turn for longer than a row stays hot.
            Err(_) => keep_hot(),
        }
    };
    if turn.contended() {
        keep_hot();
    }
    Ok(turn)
}

pub fn decode(write_set: &[u8]) -> WriteSet<'_> {
    // The replicator refuses one that is malformed.
    codec::decode(write_set).unwrap_or_default()
}

/// All claims of a write set. Under READ COMMITTED those on rows are late claims.
pub fn claims_of(write_set: &[u8]) -> Vec<Claim> {
    decode(write_set).all_claims().map(|(_, claim)| claim).collect()
}

impl Client<'_> {
    /// Holds a transaction back until it has a good chance. Returns false if it no longer needs
    /// a backend.
    pub(super) async fn contend(&mut self, role: &PoolRole) -> bool {
        let hot = &self.attachment.hot;
        (self.contender.advantage, self.contender.awaited) = (None, None);
        (self.contender.turn_began, self.contender.place) = (None, None);
        self.contender.has_put_off_turns = false;
        if !hot.any.load(Relaxed) && !self.contender.escalation.has_begun() {
            return true;
        }
        let fingerprints = self.conversation.fingerprints(role.oid);
        if fingerprints.is_empty() {
            return true;
        }
        let (retry, now) = (std::mem::take(&mut self.contender.retry), now());
        let is_rerun = self.conversation.is_retrying();
        if !is_rerun {
            self.contender.escalation.begin(fingerprints.iter().next());
        }
        if let Some(rows) = self.contender.escalation.take_places() {
            self.contender.fingerprints = fingerprints;
            let patience = PLACE_PATIENCE;
            self.contender.precedence = Some(Box::new(Precedence::Place { rows, patience }));
            return true;
        }
        if let Some(enclosure) = self.contender.escalation.take_enclosure(now) {
            self.contender.fingerprints = fingerprints;
            let tables = self.contender.escalation.tables(now);
            self.contender.precedence = Some(Box::new(Precedence::Fence { enclosure, tables }));
            return true;
        }
        let was_told = retry != Retry::No && !is_rerun;
        let (keys, crowded, may_ride) = hot.with(|it| {
            let mut keys = it.advise(&fingerprints, retry, now);
            if retry == Retry::No && it.is_long_shot(&fingerprints, &keys, now) {
                keys.clear();
            }
            (keys, it.crowded_shape(&fingerprints, was_told), it.may_ride(&fingerprints, now))
        });
        let keys = crowded.map_or(keys, |shape| vec![shape.key(&role.name)]);
        // With locking it queues for the row itself, and need not keep others waiting before that.
        let takes_turns = !keys.is_empty() && !self.conversation.session().locking;
        if takes_turns && self.is_refused_at(&keys) {
            return !self.turn_away(Overload::HotRow);
        }
        if !keys.is_empty()
            && may_ride
            && let Some(trip) = self.conversation.board()
        {
            self.contender.escalation = FenceEscalation::default();
            let ticket = self.join_row_queue(&keys);
            Box::pin(self.ride(trip, fingerprints, keys, role)).await;
            self.leave_row_queue(ticket, true);
            return false;
        }
        // A client's thread may block on a Parse, while its other connections let their turns expire.
        let may_wait = takes_turns || self.contender.starvation.has_begun();
        if may_wait && self.conversation.can_use_spare() {
            (self.contender.retry, self.contender.has_put_off_turns) = (retry, true);
            return true;
        }
        let mut rows =
            self.contender.starvation.rows_for(fingerprints.iter().next(), is_rerun).to_vec();
        let would_ride = (!may_ride && self.conversation.can_board()).then(|| fingerprints.clone());
        self.contender.fingerprints = fingerprints;
        if takes_turns {
            if !Box::pin(self.wait_for_turns(&keys, would_ride.map(|it| (it, retry)))).await {
                return false;
            }
            if rows.is_empty() && !is_rerun {
                rows = hot.with(|heat| heat.locked_among(&keys, super::now()));
            }
        }
        if !rows.is_empty() {
            let patience = self.contender.starvation.patience();
            self.contender.precedence = Some(Box::new(Precedence::Place { rows, patience }));
        }
        true
    }

    /// Likewise for a session that has kept its backend, which takes its precedence at once.
    pub(super) async fn contend_on_kept_backend(&mut self, role: &PoolRole) -> bool {
        if !self.contend(role).await {
            return false;
        }
        let Some(precedence) = self.contender.precedence.take() else { return true };
        let pid = self.seat.mailbox.backend_pid();
        self.take_precedence(precedence.take_for(self.attachment, pid)).await
    }

    /// If this fails, the member is out of service, which the transaction will be told in the usual way.
    ///
    /// One that `would_ride` contends anew, as it did with that retry, once those with its fingerprints may.
    async fn wait_for_turns(
        &mut self,
        keys: &[Key],
        would_ride: Option<(Fingerprints, Retry)>,
    ) -> bool {
        let attachment = self.attachment;
        let (began, ticket) = (now(), self.join_row_queue(keys));
        let overdue = self.overdue(&ticket, keys);
        let patience = self.conversation.lock_deadline().map(|it| it.saturating_sub(began));
        let queued = async {
            tokio::select! {
                biased;
                turn = queue_for(attachment, keys) => Queued::Ended(turn.ok()),
                () = sleep(patience.unwrap_or_default()), if patience.is_some() => Queued::Ended(None),
                cause = overdue => Queued::Overdue(cause),
                retry = attachment.hot.leave_to_ride(would_ride) => Queued::MayRide(retry),
            }
        };
        let waited = self.during(Need::Backend, pin!(queued)).await;
        self.leave_row_queue(ticket, matches!(waited, Some(Queued::Ended(Some(_)))));
        self.seat.home.record(Stage::Turn, now() - began);
        match waited {
            Some(Queued::Ended(Some(turn))) => {
                attachment.hot.with(|heat| heat.took_turn(keys));
                turn.hurry(&self.seat.home.busy_poll);
                self.contender.turn_began = Some(now());
                self.contender.hold(attachment.hot.turn_time_max()).turn = Some(turn);
            }
            Some(Queued::Ended(None)) => {}
            Some(Queued::Overdue(cause)) => return !self.turn_away(cause),
            Some(Queued::MayRide(retry)) => {
                self.contender.retry = retry;
                return false;
            }
            None => return false,
        }
        true
    }

    /// Returns false if the transaction no longer needs its backend.
    pub(super) async fn take_precedence(&mut self, taking: impl Future<Output = Outcome>) -> bool {
        let (began, taking) = (now(), pin!(taking));
        let outcome = self.during(Need::Backend, taking).await;
        self.seat.home.record(Stage::Turn, now() - began);
        match outcome {
            Some(Outcome::Place(place, patience)) => {
                self.contender.place = Some((place, Box::pin(sleep(FENCE_TIME_MAX.max(patience)))));
            }
            Some(Outcome::Fence(fence)) => self.contender.hold(FENCE_TIME_MAX).fence = Some(fence),
            Some(Outcome::Tables(tables)) => {
                self.contender.hold(FENCE_TIME_MAX).tables = Some(tables)
            }
            Some(Outcome::Refused) => self.contender.starvation.was_refused(),
            Some(Outcome::Missed | Outcome::Nothing | Outcome::Evicted) => {}
            None => return false,
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_holder_has_longer_where_most_are_slow_though_verdicts_are_quick() {
        let (hot, millis) = (HotRows::default(), Duration::from_millis);
        let time_max_after = |count, took| {
            (0..count).for_each(|_| note_time(&hot.holders_pace, millis(took)));
            hot.turn_time_max()
        };
        assert_eq!(time_max_after(100, 5), TURN_TIME_MAX);
        assert!(time_max_after(1, 5000) < millis(50));
        assert_eq!(time_max_after(30, 50), millis(250));
        assert_eq!(time_max_after(100, 5000), millis(320));
        assert_eq!(time_max_after(30, 1), TURN_TIME_MAX);
    }
}
