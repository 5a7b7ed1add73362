//! What the apply loop shares about voiding with flow control, status and the operator.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use interlock_peer::{Index, PeerStatus};
use interlock_writeset::{MemberId, Position};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::{Force, VoidCommand};
use crate::command::Command;
use crate::state::Shared;

/// A void that needs no operator takes milliseconds, and clients are not turned away meanwhile.
const GRACE: Duration = Duration::from_secs(1);

/// A member that has spoken this recently is running.
const HEARD_LATELY: Duration = Duration::from_secs(2);

/// How long an operator's order may take to come back through the log.
const FORCE_WAIT_MAX: Duration = Duration::from_secs(10);

/// The commit that this member cannot apply, as status shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StuckCommit {
    pub position: Position,
    pub error: String,
    /// What it changes, without any row data.
    pub summary: String,
    /// The members that cannot apply it either, this one included.
    pub reported: Vec<MemberId>,
    /// The members that have not said so.
    pub awaited: Vec<MemberId>,
    /// Whether it will be voided without an operator once those have.
    pub is_provable: bool,
    /// Later commits that saw it, which proves that some member applied it.
    pub dependents: usize,
}

/// A commit that this member cannot apply, and the order that would void it now.
#[derive(Clone)]
pub struct Impasse {
    pub since: Duration,
    pub commit: StuckCommit,
    pub order: Force,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VoidError {
    #[error("this member is not stuck at position {0}")]
    NotStuck(Position),
    #[error("member {0} is running and may yet apply it; wait for that member, or stop it")]
    StillTrying(MemberId),
    #[error("only {reported} of the members have failed to apply it, and it takes {needed}")]
    TooFewReports { reported: usize, needed: usize },
    #[error("the group has not voided it, though it may yet do so; see interlock status")]
    NoEffect,
    #[error("this member is a replica; give the order on a voter")]
    Replica,
}

pub struct Voiding {
    /// Whether this replicator's `Start` is applied.
    pub has_started: watch::Sender<bool>,
    /// Whether the apply loop waits for a void, or for its own `Start` to show that there is none.
    pub is_halted: AtomicBool,
    pub impasse: watch::Sender<Option<Impasse>>,
    /// The commit that was last voided for failing.
    pub last_voided: watch::Sender<Position>,
    /// The same, as soon as the void is read, and whichever life first read it.
    pub last_known_void: AtomicU64,
    /// The members that the log counts as able to serve.
    pub members: Mutex<BTreeSet<MemberId>>,
    /// The last start or departure, and an entry by which it had been read.
    pub last_change: Mutex<(Position, Index)>,
    /// The `after` of the first batch that has failed, while later ones are still under way.
    failed_after: AtomicU64,
}

impl Default for Voiding {
    fn default() -> Self {
        Self {
            has_started: watch::Sender::default(),
            is_halted: AtomicBool::new(false),
            impasse: watch::Sender::default(),
            last_voided: watch::Sender::default(),
            last_known_void: AtomicU64::new(0),
            members: Mutex::default(),
            last_change: Mutex::default(),
            failed_after: AtomicU64::new(u64::MAX),
        }
    }
}

impl Voiding {
    /// Whether a commit has held this member up for so long that it should stop serving.
    pub fn is_stuck(&self, now: Duration) -> bool {
        self.impasse.borrow().as_ref().is_some_and(|it| now >= it.since + GRACE)
    }

    pub fn stuck_commit(&self) -> Option<StuckCommit> {
        self.impasse.borrow().as_ref().map(|it| it.commit.clone())
    }

    /// Tells the appliers of all later batches to give up, or with `None` ends that.
    pub fn set_failed_batch(&self, after: Option<Position>) {
        self.failed_after.store(after.map_or(u64::MAX, |after| after.0), Relaxed);
    }

    /// Whether the batch that follows position `after` can never commit.
    pub fn follows_failed_batch(&self, after: Position) -> bool {
        after.0 > self.failed_after.load(Relaxed)
    }
}

/// Logs the departure of members that were removed, or are replicas. Only the leader calls it, since its view of
/// the membership is never behind the log that it has read.
///
/// By the time that it is logged, that member may vote again. So it counts only if nobody has started or left
/// meanwhile. Either brings the member back into `members`, and so has this try again.
pub fn log_departures(shared: &Shared, group: &PeerStatus) {
    let (changed_at, _) = *shared.voiding.last_change.lock();
    let mut members = shared.voiding.members.lock();
    let has_left = |id: &MemberId| !group.addresses.contains_key(id) || group.replicas.contains(id);
    for member in members.extract_if(.., has_left) {
        shared.announce(Command::Void(VoidCommand::Absent { member, changed_at }));
    }
}

/// Voids the commit at `position` on an operator's word. Returns how many commits went.
pub async fn force(shared: &Shared, position: Position) -> Result<usize, VoidError> {
    if shared.is_replica() {
        return Err(VoidError::Replica);
    }
    let impasse = shared.voiding.impasse.borrow().clone();
    let impasse = impasse.filter(|it| it.commit.position == position);
    let Impasse { commit, order, .. } = impasse.ok_or(VoidError::NotStuck(position))?;
    let others = shared.monitor.lock().others(shared.now());
    let mut running = others.iter().filter(|it| it.silent_for < HEARD_LATELY).map(|it| it.member);
    // One that cannot hear can neither report nor give its database, however long it is waited for.
    let can_hear = |member| shared.monitor.lock().is_heard_by(member, HEARD_LATELY);
    if let Some(member) = running.find(|&it| !commit.reported.contains(&it) && can_hear(it)) {
        return Err(VoidError::StillTrying(member));
    }
    if commit.reported.len() < order.quorum {
        let (reported, needed) = (commit.reported.len(), order.quorum);
        return Err(VoidError::TooFewReports { reported, needed });
    }
    let count = 1 + order.dependents.len();
    let mut voided = shared.voiding.last_voided.subscribe();
    shared.announce(Command::Void(VoidCommand::Force(order)));
    let done =
        tokio::time::timeout(FORCE_WAIT_MAX, voided.wait_for(|&last| last >= position)).await;
    done.map(|_| count).map_err(|_| VoidError::NoEffect)
}
