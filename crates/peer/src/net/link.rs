//! Sending to one other member: a bounded queue and a connection for each lane.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use interlock_consensus::Lane;
use interlock_writeset::MemberId;
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::sync::{Notify, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use super::frame::{self, Outgoing};
use super::handshake::{DialError, Purpose, Refusal};
use super::{Network, Stream};
use crate::driver::Event;

/// A lane that has this much queued drops what comes next, which the core sends again if need be.
fn queued_bytes_max(lane: Lane) -> usize {
    match lane {
        Lane::Control => 1 << 20,
        Lane::Bulk => 64 << 20,
    }
}

/// Shows that this process still runs, so that no other can take its identity.
pub const PING_EVERY: Duration = Duration::from_millis(500);

/// The wait doubles after each failure, and stays short so that a restarted member is soon found.
const REDIAL_WAIT_MIN: Duration = Duration::from_millis(10);
pub const REDIAL_WAIT_MAX: Duration = Duration::from_millis(250);

/// A member that has just restarted is taken for a duplicate until its old connections time out.
/// One that is refused for longer really is one.
pub const DUPLICATE_WAIT_MAX: Duration = Duration::from_secs(5);

/// How often the direct way is tried, while a relay is in use or is being suggested.
const PROBE_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Queue {
    /// The frames and their size.
    frames: Mutex<(Vec<Outgoing>, usize)>,
    filled: Notify,
    redial: Notify,
}

/// Queues that have been filled, and whose senders are woken when this is dropped. A thread that is woken
/// may take the waker's core at once, so the waker should hold no lock by then.
#[derive(Default)]
pub struct Unsent(Vec<Arc<Queue>>);

impl Drop for Unsent {
    fn drop(&mut self) {
        self.0.iter().for_each(|queue| queue.filled.notify_one());
    }
}

#[derive(Default)]
pub struct Link {
    queues: [Arc<Queue>; 2],
    tasks: Mutex<Vec<AbortHandle>>,
    trouble: Mutex<Option<String>>,
    duplicate_since: Mutex<Option<Instant>>,
    /// The member's last answer was that this one has been removed.
    pub tells_of_removal: AtomicBool,
    /// The member through which the lanes go, if they are not direct.
    relay: watch::Sender<Option<MemberId>>,
    suggested_relay: watch::Sender<Option<MemberId>>,
}

impl Link {
    pub fn open(network: &Arc<Network>, to: MemberId) -> Arc<Self> {
        let link = Arc::new(Self::default());
        let spawn = |lane| network.runtime.spawn(link.clone().run(network.clone(), to, lane));
        *link.tasks.lock() = [Lane::Control, Lane::Bulk].map(|l| spawn(l).abort_handle()).into();
        let router = network.runtime.spawn(link.clone().route(network.clone(), to));
        link.tasks.lock().push(router.abort_handle());
        link
    }

    pub fn relay(&self) -> Option<MemberId> {
        *self.relay.borrow()
    }

    pub fn suggest_relay(&self, via: MemberId) {
        self.suggested_relay.send_replace(Some(via));
    }

    /// Uses the last suggested relay that got through, for as long as the member cannot be dialled
    /// directly. The two ends may need different relays, so each keeps its own while the other searches.
    async fn route(self: Arc<Self>, network: Arc<Network>, to: MemberId) {
        let mut suggested = self.suggested_relay.subscribe();
        loop {
            if self.relay().is_none() {
                let _ = suggested.changed().await;
            }
            let is_down = network.dial_member(to, Purpose::Roster).await.is_err();
            let mut relay = suggested.borrow_and_update().filter(|_| is_down);
            if let Some(via) = relay
                && relay != self.relay()
                && network.dial_through(via, to, Purpose::Roster).await.is_err()
            {
                relay = self.relay();
            }
            if self.relay.send_if_modified(|old| mem::replace(old, relay) != relay) {
                match relay {
                    Some(via) => tracing::warn!("reaching member {to} through member {via}"),
                    None => tracing::info!("reaching member {to} directly again"),
                }
            }
            sleep(PROBE_EVERY).await;
        }
    }

    /// What is already queued still goes out: it may tell the member that it has been removed.
    pub fn close(&self) {
        let tasks = mem::take(&mut *self.tasks.lock());
        tokio::spawn(async move {
            sleep(PING_EVERY).await;
            tasks.iter().for_each(AbortHandle::abort);
        });
    }

    pub fn send(&self, lane: Lane, frame: Outgoing, unsent: &mut Unsent) {
        let queue = &self.queues[lane as usize];
        let (frames, bytes) = &mut *queue.frames.lock();
        if *bytes < queued_bytes_max(lane) {
            *bytes += frame.size_bytes();
            frames.push(frame);
            if frames.len() == 1 {
                unsent.0.push(queue.clone());
            }
        }
    }

    /// The member has called, so it is worth dialling now.
    pub fn redial(&self) {
        self.queues.iter().for_each(|queue| queue.redial.notify_waiters());
    }

    pub fn trouble(&self) -> Option<String> {
        self.trouble.lock().clone()
    }

    fn is_duplicate(&self) -> bool {
        self.duplicate_since.lock().is_some_and(|since| since.elapsed() > DUPLICATE_WAIT_MAX)
    }

    async fn run(self: Arc<Self>, network: Arc<Network>, to: MemberId, lane: Lane) {
        let mut relay = self.relay.subscribe();
        loop {
            tokio::select! {
                biased;
                () = self.keep_connected(&network, to, lane) => {}
                _ = relay.changed() => {}
            }
        }
    }

    async fn keep_connected(&self, network: &Arc<Network>, to: MemberId, lane: Lane) {
        let queue = &self.queues[lane as usize];
        let mut wait = REDIAL_WAIT_MIN;
        loop {
            let dialled = network.reach(to, Purpose::Lane(lane)).await;
            if lane == Lane::Control {
                self.note_outcome(network, to, dialled.as_ref().err());
            }
            if let Ok(stream) = dialled {
                wait = REDIAL_WAIT_MIN;
                pump(network, queue, stream, lane).await;
            }
            *queue.frames.lock() = Default::default();
            let _ = timeout(wait, queue.redial.notified()).await;
            wait = REDIAL_WAIT_MAX.min(2 * wait);
        }
    }

    fn note_outcome(&self, network: &Network, to: MemberId, error: Option<&DialError>) {
        let trouble =
            error.filter(|error| !matches!(error, DialError::Absent(_) | DialError::Mute));
        let trouble = trouble.map(|error| format!("cannot talk to member {to}: {error}"));
        let before = mem::replace(&mut *self.trouble.lock(), trouble.clone());
        if let Some(trouble) = trouble.filter(|trouble| before.as_ref() != Some(trouble)) {
            tracing::warn!("{trouble}");
        }

        let is_removed = matches!(error, Some(DialError::Refused(Refusal::Removed)));
        self.tells_of_removal.store(is_removed, Relaxed);

        if let Some(&DialError::Refused(Refusal::Expelled { recoveries })) = error {
            let _ = network.events.try_send(Event::Expelled { recoveries });
        }

        let is_duplicate = matches!(error, Some(DialError::Refused(Refusal::Duplicate)));
        let since = self.duplicate_since.lock().unwrap_or_else(Instant::now);
        *self.duplicate_since.lock() = is_duplicate.then_some(since);
        // Not on one member's word: it may have restarted and met the duplicate first.
        let links = &network.state.lock().links;
        if 2 * links.values().filter(|link| link.is_duplicate()).count() > links.len() {
            let _ = network.events.try_send(Event::Failed(Refusal::Duplicate.to_string()));
        }
    }
}

/// Sends until the connection fails. The other side never writes, so a read can only be its end.
async fn pump(network: &Network, queue: &Queue, mut stream: Stream, lane: Lane) {
    let mut buffer = Vec::new();
    let mut pings = interval(PING_EVERY);
    pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let (mut frames, bytes) = mem::take(&mut *queue.frames.lock());
        if frames.is_empty() {
            tokio::select! {
                biased;
                () = queue.filled.notified() => {
                    // A write costs far more than a frame. So first the sockets are read, and all is done
                    // that is ready, which may add frames. An idle thread loses one system call.
                    tokio::task::yield_now().await;
                    continue;
                }
                _ = pings.tick(), if lane == Lane::Control => frames.push(Outgoing::ping()),
                _ = stream.read_u8() => return,
            }
        }
        if frame::write(&mut stream, frames, &mut buffer).await.is_err() {
            return;
        }
        network.sent_bytes.fetch_add(bytes as u64, Relaxed);
    }
}
