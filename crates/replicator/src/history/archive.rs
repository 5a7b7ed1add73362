//! Keeps what the certifier forgets, for as long as a transaction on this member is older.
//!
//! Nothing here is flushed or outlives PostgreSQL, since no transaction does. Losing any of it costs
//! an old transaction its commit, and nothing more.

use std::collections::VecDeque;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use interlock_certifier::{FORGOTTEN_CLAIMS_MAX, Forgotten};
use interlock_writeset::Position;
use parking_lot::Mutex;

use super::stored::{SegmentFile, Stored};
use crate::Failure;
use crate::postgres::Connection;
use crate::state::Shared;

/// How often to ask PostgreSQL for its oldest transaction, while anything is being committed.
const LOOK_PERIOD: Duration = Duration::from_secs(1);

const OLDEST_AGE_SQL: &str = "
    SELECT coalesce(extract(epoch FROM clock_timestamp() - min(xact_start)), 0)
    FROM pg_stat_get_activity(NULL)
    WHERE backend_type = 'client backend' AND usesysid <> session_user::regrole";

#[derive(Default)]
pub struct Archive {
    state: Mutex<State>,
    /// The certifier's, which the hot path reads.
    horizon: AtomicU64,
}

#[derive(Default)]
struct State {
    /// With the certifier's history, the segments hold all that was committed after this position.
    floor: Position,
    /// Each with a number of its own, in the order in which they were forgotten.
    segments: VecDeque<(u64, Stored)>,
    count: u64,
    /// The snapshots of write sets that have left PostgreSQL, and are not yet checked.
    pins: Vec<Position>,
}

impl State {
    /// Removes the segments that `is_unwanted` picks. The caller drops them after the lock.
    fn discard(&mut self, mut is_unwanted: impl FnMut(u64, &Stored) -> bool) -> Vec<Stored> {
        let mut discarded = Vec::new();
        self.segments.retain(|(number, stored)| {
            let goes = is_unwanted(*number, stored);
            discarded.extend(goes.then(|| stored.clone()));
            !goes
        });
        self.floor = discarded.iter().map(Stored::last).fold(self.floor, Position::max);
        discarded
    }
}

/// Keeps the history after a position until it is dropped.
pub struct Pin<'a>(&'a Archive, Position);

impl Drop for Pin<'_> {
    fn drop(&mut self) {
        let pins = &mut self.0.state.lock().pins;
        pins.iter().position(|&it| it == self.1).map(|at| pins.swap_remove(at));
    }
}

impl Archive {
    /// Snapshots before this position are too old for the certifier.
    pub fn horizon(&self) -> Position {
        Position(self.horizon.load(Relaxed))
    }

    /// Takes what the certifier has forgotten on its way to this horizon.
    pub fn receive(&self, horizon: Position, forgotten: Forgotten) {
        self.horizon.store(horizon.0, Relaxed);
        if forgotten.segments.is_empty() && forgotten.lost_up_to == Position::default() {
            return;
        }
        let mut state = self.state.lock();
        state.floor = state.floor.max(forgotten.lost_up_to);
        for segment in forgotten.segments {
            state.count += 1;
            let number = state.count;
            state.segments.push_back((number, Stored::Memory(segment)));
        }
        // More come before they can be written only while the member is catching up.
        let in_memory = |it: &Stored| match it {
            Stored::Memory(segment) => segment.claim_count(),
            Stored::Disk(_) => 0,
        };
        let mut claims: usize = state.segments.iter().map(|it| in_memory(&it.1)).sum();
        state.discard(|_, it| {
            let goes = claims > FORGOTTEN_CLAIMS_MAX && in_memory(it) > 0;
            claims -= if goes { in_memory(it) } else { 0 };
            goes
        });
    }

    pub fn pin(&self, position: Position) -> Pin<'_> {
        self.state.lock().pins.push(position);
        Pin(self, position)
    }

    /// The segments, and the position after which they are complete.
    pub fn contents(&self) -> (Position, Vec<Stored>) {
        let state = self.state.lock();
        (state.floor, state.segments.iter().map(|(_, it)| it.clone()).collect())
    }

    /// Discards what no snapshot from `needed_after` on needs, and writes the rest to disk.
    fn tend(&self, needed_after: Position, dir: &Path, bytes_max: u64) {
        let mut state = self.state.lock();
        let needed_after = state.pins.iter().copied().fold(needed_after, Position::min);
        let mut bytes: u64 = state.segments.iter().map(|(_, it)| it.disk_bytes()).sum();
        let needed_after = needed_after.max(state.floor);
        let discarded = state.discard(|_, it| {
            let goes = it.last() <= needed_after || bytes > bytes_max;
            bytes -= if goes { it.disk_bytes() } else { 0 };
            goes
        });
        let kept = state.segments.clone();
        drop(state);
        drop(discarded);
        for (number, stored) in kept {
            let Stored::Memory(segment) = stored else { continue };
            match SegmentFile::write(&segment, dir.join(number.to_string())) {
                Ok(file) => {
                    let mut state = self.state.lock();
                    if let Some((_, slot)) = state.segments.iter_mut().find(|it| it.0 == number) {
                        *slot = Stored::Disk(file.into());
                    }
                }
                Err(error) => {
                    tracing::warn!("could not keep history for a long transaction: {error}");
                    self.state.lock().discard(|other, _| other == number);
                }
            }
        }
    }
}

/// Finds out how old this member's oldest transaction is, and keeps the history since then.
pub async fn keep(shared: Arc<Shared>) -> Result<(), Failure> {
    let dir = shared.config.dir.join("history");
    let _ = fs::remove_dir_all(&dir);
    let mut connection = Connection::open(&shared.config).await?;
    let mut applied = shared.applied.subscribe();
    // What was applied at each look, from the last one before the oldest transaction began.
    let mut looks = VecDeque::from([(Duration::ZERO, Position::default())]);
    loop {
        let _ = applied.changed().await;
        tokio::time::sleep(LOOK_PERIOD).await;
        // A transaction that has just been handed off is in neither PostgreSQL nor the pins, so
        // this goes by the look before.
        let needed_after = looks[0].1;
        let position = applied.borrow_and_update().position;
        looks.push_back((shared.now(), position));
        let now = shared.now();
        let age: f64 = connection.column(OLDEST_AGE_SQL).await?.pop().unwrap_or_default();
        let began = now.saturating_sub(Duration::try_from_secs_f64(age).unwrap_or_default());
        looks.drain(..looks.partition_point(|&(at, _)| at <= began).saturating_sub(1));

        let (shared, dir, running) = (shared.clone(), dir.clone(), shared.running());
        let tend = tokio::task::spawn_blocking(move || {
            // If this fails, so does each write, which says why.
            let _ = fs::create_dir_all(&dir);
            shared.archive.tend(needed_after, &dir, shared.config.log_retention_bytes);
            crate::jobs::sweep_spools(&shared.config.spool_dir);
            drop(running);
        });
        tend.await.map_err(|_| Failure::Stopped)?;
    }
}
