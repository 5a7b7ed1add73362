//! Passes a turn among transactions that are sent step by step, each at its `COMMIT`, and then commits them all
//! as one convoy. `../hot/README.md` has the argument.

use std::collections::VecDeque;
use std::pin::pin;
use std::time::{Duration, Instant};

use bytes::Bytes;
use interlock_replicator::{CommitError, Turn};
use interlock_writeset::{Verdict, codec};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::client::Client;
use super::commit::timed_commit;
use super::convoy::{Convoy, HandedOff, RUN_TIME_MAX, Route};
use super::event_loop::Seat;
use super::lease::{Committing, Lease, Standby};
use super::now;
use super::turns::decode;
use crate::conversation::{
    BatchOutcome, BatchedTransaction, Breakdown, Need, Transcript, findings,
};
use crate::pool::Purpose;

/// A relay takes nobody on after this time from the start of its turn, or longer at a slow pace.
const GATHERING_TIME_MAX: Duration = Duration::from_millis(12);

/// The right to run next in another's turn. Its holder sends it back with its transaction, or drops it.
pub type Baton = oneshot::Sender<Runner>;

/// A transaction whose client has sent its `COMMIT`.
pub struct Runner {
    write_set: Bytes,
    /// When its first run began.
    began: Instant,
    /// Its statements and their findings, if it can be run again.
    trip: Option<(BatchedTransaction, Vec<u8>)>,
    finish: oneshot::Sender<Finish>,
}

enum Finish {
    /// With its sequence memory, if that has changed.
    Committed(Vec<u8>),
    Unknown,
    /// It has not committed, and is to submit the write set of its first run.
    Alone(Option<Turn>),
}

/// One transaction's part in a relay.
pub struct Entrant {
    pub transcript: Transcript,
    pub convoy: Convoy,
}

/// Those who wait for a turn, and would take a baton instead.
#[derive(Default)]
pub struct Waiters(Mutex<FxHashMap<Route, VecDeque<oneshot::Sender<Baton>>>>);

impl Waiters {
    pub async fn await_baton(&self, route: &Route) -> Option<Baton> {
        struct Tidy<'a>(&'a Waiters, &'a Route);
        impl Drop for Tidy<'_> {
            fn drop(&mut self) {
                self.0.with_line(self.1, |line| line.retain(|it| !it.is_closed()));
            }
        }
        let _tidy = Tidy(self, route);
        let (sender, baton) = oneshot::channel();
        self.0.lock().entry(route.clone()).or_default().push_back(sender);
        baton.await.ok()
    }

    /// Does nothing if nobody waits on this route.
    fn with_line<R>(
        &self,
        route: &Route,
        use_it: impl FnOnce(&mut VecDeque<oneshot::Sender<Baton>>) -> R,
    ) -> Option<R> {
        let mut lines = self.0.lock();
        let line = lines.get_mut(route)?;
        let result = use_it(line);
        if line.is_empty() {
            lines.remove(route);
        }
        Some(result)
    }
}

/// What came of offering a transaction to a relay.
pub enum Relayed {
    Decided(Result<Verdict, CommitError>),
    /// Its own write set has yet to be submitted, with this turn.
    No(Option<Turn>),
}

impl Client<'_> {
    /// Has a relay commit the transaction that needs a verdict. One that has had its own `turn` since `began`
    /// starts that, if others wait. Returns nothing if the verdict is no longer needed.
    pub(super) async fn relay(
        &mut self,
        Entrant { transcript, convoy }: Entrant,
        write_set: Bytes,
        (turn, baton): (Option<Turn>, Option<Baton>),
        began: Duration,
    ) -> Option<Relayed> {
        let has_waiters =
            || convoy.attachment.hot.waiters.with_line(&convoy.route, |_| ()).is_some();
        if baton.is_none() && !(turn.is_some() && convoy.has_room(1, began) && has_waiters()) {
            return Some(Relayed::No(turn));
        }
        let (finish, finished) = oneshot::channel();
        let trip = self.conversation.trip_of(transcript);
        let runner = Runner { write_set, began: self.began(), trip, finish };
        if baton.is_none() && runner.trip.is_none() {
            return Some(Relayed::No(turn));
        }
        // The next one would wait at these rows for a verdict.
        self.rows = None;
        match (baton, turn) {
            (Some(baton), _) => drop(baton.send(runner)),
            (None, turn) => drop(tokio::task::spawn_local(convoy.relay(runner, turn, began))),
        }
        Some(match self.during(Need::Verdict, pin!(finished)).await? {
            Ok(Finish::Committed(sequence_memory)) => {
                self.conversation.note_second_run(&sequence_memory);
                Relayed::Decided(Ok(Verdict::Commit))
            }
            Ok(Finish::Alone(turn)) => Relayed::No(turn),
            Ok(Finish::Unknown) | Err(_) => Relayed::Decided(Err(CommitError::Unknown)),
        })
    }
}

impl Convoy {
    /// Whether a relay of so many, whose turn came at `began`, may take on another.
    fn has_room(&self, count: usize, began: Duration) -> bool {
        let (hot, now) = (&self.attachment.hot, now());
        now - began < hot.pace().stretch(GATHERING_TIME_MAX)
            && self.route.shape.is_some_and(|it| count < hot.relays.lock().length(it, now))
    }

    async fn relay(self, first: Runner, mut turn: Option<Turn>, began: Duration) {
        let (hot, mut runners) = (&self.attachment.hot, vec![first]);
        while runners.iter().all(|it| it.trip.is_some())
            && self.has_room(runners.len(), began)
            && let Some(next) = hot.waiters.with_line(&self.route, VecDeque::pop_front).flatten()
        {
            let (baton, returned) = oneshot::channel();
            drop(next.send(baton));
            runners.extend(returned.await);
        }
        hot.with(|heat| self.route.keys.iter().for_each(|&key| heat.contended(key, now())));

        let mut finishes = Vec::new();
        if let Some((handed_off, memories)) = self.run_again(&runners).await {
            let riders = &runners[..memories.len()];
            match self.commit_for(riders, handed_off, turn.take()).await {
                Ok(Verdict::Commit) => finishes.extend(memories.into_iter().map(Finish::Committed)),
                Err(CommitError::Unknown) => {
                    finishes.extend(riders.iter().map(|_| Finish::Unknown))
                }
                _ => {}
            }
        }
        let all_committed = finishes.len() == runners.len();
        self.route.shape.inspect(|&it| hot.relays.lock().note(it, all_committed, now()));
        finishes.resize_with(runners.len(), || Finish::Alone(turn.take()));
        runners.into_iter().zip(finishes).for_each(|(it, finish)| drop(it.finish.send(finish)));
    }

    /// Runs as a convoy as many of the first runners as find there what their clients were told, unless that is
    /// only one. Returns the write set, and the sequence memory of each.
    async fn run_again(&self, runners: &[Runner]) -> Option<(HandedOff, Vec<Vec<u8>>)> {
        let seat = Seat::take(self.home.clone()).await;
        let mut riders: Vec<_> = runners.iter().map_while(|it| it.trip.as_ref()).collect();
        while riders.len() > 1 {
            let trips: Vec<_> = riders.iter().map(|it| &it.0).collect();
            // The runners count as commits in flight, and so may be why the pool has no room.
            let taking = Lease::take(&seat, &self.role, Purpose::Turn);
            let time_max = self.attachment.hot.pace().stretch(RUN_TIME_MAX);
            let standby = Standby::new(timeout(time_max, taking).await.ok()?.ok()?);
            let (handed_off, arrivals) = match self.run(&seat, &trips, standby).await {
                Ok(result) => result,
                Err(Breakdown::Rider(at, _)) => {
                    riders.truncate(at);
                    continue;
                }
                Err(Breakdown::Whole) => return None,
            };
            let memories = arrivals.into_iter().zip(&riders).map_while(|(arrival, (_, told))| {
                let BatchOutcome::Committed { replies, sequence_memory } = arrival else {
                    return None;
                };
                (findings(&replies).as_ref() == Some(told)).then_some(sequence_memory)
            });
            let memories: Vec<_> = memories.collect();
            if memories.len() == riders.len() {
                return Some((handed_off?, memories));
            }
            riders.truncate(memories.len());
        }
        None
    }

    /// Commits the second run of `riders`. It takes over the claims of their first, so that each still loses
    /// to whoever has written one of its rows since it began, and to a table lock that this member has missed since.
    async fn commit_for(
        &self,
        riders: &[Runner],
        HandedOff { write_set, writes, began, _locks, rows }: HandedOff,
        turn: Option<Turn>,
    ) -> Result<Verdict, CommitError> {
        let mut set = decode(&write_set);
        riders.iter().for_each(|it| set.late_claims.extend(decode(&it.write_set).all_claims()));
        set.late_claims.sort_unstable_by_key(|&(since, claim)| (claim, since));
        set.late_claims.dedup_by_key(|it| it.1);
        let began = riders.iter().map(|it| it.began).fold(began, Instant::min);
        let _committing = Committing::begin(&self.home, self.role.id);
        let write_set = codec::encode(&set).into();
        let outcome = timed_commit(&self.attachment, write_set, writes, began, turn, rows).await;
        if outcome == Ok(Verdict::Commit) {
            let mut stats = self.home.stats();
            stats.convoys += 1;
            stats.convoyed += riders.len() as u64;
        }
        outcome
    }
}
