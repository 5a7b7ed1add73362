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
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use super::frame::{self, OutgoingFrame};
use super::handshake::{ConnectionPurpose, DialError, HelloRefusal};
use super::{Network, PeerStream};
use crate::driver::DriverEvent;

/// A lane that has this much queued drops what comes next, which the core sends again if need be.
fn queued_bytes_max(lane: Lane) -> usize {
    match lane {
        Lane::Control | Lane::Direct => 1 << 20,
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

#[derive(Default)]
struct SendQueue {
    /// The frames and their size.
    frames: Mutex<(Vec<OutgoingFrame>, usize)>,
    filled: Notify,
    redial: Notify,
    is_up: AtomicBool,
}

/// The connections to one other member, and their queues.
#[derive(Default)]
pub struct OutboundLink {
    queues: [SendQueue; 3],
    tasks: Mutex<Vec<AbortHandle>>,
    dial_error: Mutex<Option<String>>,
    duplicate_since: Mutex<Option<Instant>>,
}

impl OutboundLink {
    /// Starts a task for each lane, which dials `to` and dials again whenever the connection ends.
    pub fn open(network: &Arc<Network>, to: MemberId) -> Arc<Self> {
        let link = Arc::new(Self::default());
        let spawn = |lane| network.runtime.spawn(link.clone().run(network.clone(), to, lane));
        *link.tasks.lock() =
            [Lane::Control, Lane::Bulk, Lane::Direct].map(|l| spawn(l).abort_handle()).into();
        link
    }

    /// Ends the connections after a moment. What is already queued still goes out, since it may
    /// tell the member that it has been removed.
    pub fn close(&self) {
        let tasks = mem::take(&mut *self.tasks.lock());
        tokio::spawn(async move {
            tokio::time::sleep(PING_EVERY).await;
            tasks.iter().for_each(AbortHandle::abort);
        });
    }

    /// Queues a frame, or drops it if the lane's queue is full.
    pub fn send(&self, lane: Lane, frame: OutgoingFrame) {
        let queue = &self.queues[lane as usize];
        let (frames, bytes) = &mut *queue.frames.lock();
        if *bytes < queued_bytes_max(lane) {
            *bytes += frame.size_bytes();
            frames.push(frame);
            if frames.len() == 1 {
                queue.filled.notify_one();
            }
        }
    }

    /// Whether `lane` is connected.
    pub fn is_up(&self, lane: Lane) -> bool {
        self.queues[lane as usize].is_up.load(Relaxed)
    }

    /// Cuts short the wait before the next dial. Called when the member has called this one.
    pub fn redial(&self) {
        self.queues.iter().for_each(|queue| queue.redial.notify_waiters());
    }

    /// Why the last dial failed, unless it is only that nobody answered.
    pub fn dial_error(&self) -> Option<String> {
        self.dial_error.lock().clone()
    }

    fn is_duplicate(&self) -> bool {
        self.duplicate_since.lock().is_some_and(|since| since.elapsed() > DUPLICATE_WAIT_MAX)
    }

    async fn run(self: Arc<Self>, network: Arc<Network>, to: MemberId, lane: Lane) {
        let queue = &self.queues[lane as usize];
        let mut wait = REDIAL_WAIT_MIN;
        loop {
            let runtime = match lane {
                Lane::Direct => {
                    let mut served = network.direct_runtime.subscribe();
                    served.wait_for(Option::is_some).await.ok().and_then(|it| it.clone())
                }
                _ => None,
            };
            let dialled = network.dial_member(to, ConnectionPurpose::Lane(lane)).await;
            if lane == Lane::Control {
                self.note_outcome(&network, to, dialled.as_ref().err());
            }
            if let Ok(stream) = dialled {
                let link = self.clone();
                let network = network.clone();
                let began = Instant::now();
                let mut sending = JoinSet::new();
                let runtime = runtime.unwrap_or_else(Handle::current);
                let send = async move {
                    send_frames(&network, &link.queues[lane as usize], stream, lane).await
                };
                sending.spawn_on(send, &runtime);
                queue.is_up.store(true, Relaxed);
                sending.join_next().await;
                queue.is_up.store(false, Relaxed);
                // The direct lane ends at once for as long as either side has nobody to serve it.
                if lane != Lane::Direct || began.elapsed() > REDIAL_WAIT_MAX {
                    wait = REDIAL_WAIT_MIN;
                }
            }
            *queue.frames.lock() = Default::default();
            let _ = timeout(wait, queue.redial.notified()).await;
            wait = REDIAL_WAIT_MAX.min(2 * wait);
        }
    }

    fn note_outcome(&self, network: &Network, to: MemberId, error: Option<&DialError>) {
        let dial_error = error.filter(|error| !matches!(error, DialError::Absent(_)));
        let dial_error = dial_error.map(|error| format!("cannot talk to member {to}: {error}"));
        let before = mem::replace(&mut *self.dial_error.lock(), dial_error.clone());
        if let Some(dial_error) =
            dial_error.filter(|dial_error| before.as_ref() != Some(dial_error))
        {
            tracing::warn!(member = to.0, "{dial_error}");
        }

        let is_duplicate = matches!(error, Some(DialError::Refused(HelloRefusal::Duplicate)));
        let since = self.duplicate_since.lock().unwrap_or_else(Instant::now);
        *self.duplicate_since.lock() = is_duplicate.then_some(since);
        // Not on one member's word: it may have restarted and met the duplicate first.
        let links = &network.state.lock().links;
        if 2 * links.values().filter(|link| link.is_duplicate()).count() > links.len() {
            let _ =
                network.events.try_send(DriverEvent::Failed(HelloRefusal::Duplicate.to_string()));
        }
    }
}

/// Sends until the connection fails. The other side never writes, so a read can only be its end.
async fn send_frames(network: &Network, queue: &SendQueue, mut stream: PeerStream, lane: Lane) {
    let mut buffer = Vec::new();
    let mut pings = interval(PING_EVERY);
    pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let (mut frames, bytes) = mem::take(&mut *queue.frames.lock());
        if frames.is_empty() {
            tokio::select! {
                biased;
                () = queue.filled.notified() => continue,
                _ = pings.tick(), if lane == Lane::Control => frames.push(OutgoingFrame::ping()),
                _ = stream.read_u8() => return,
            }
        }
        if frame::write(&mut stream, frames, &mut buffer).await.is_err() {
            return;
        }
        network.sent_bytes.fetch_add(bytes as u64, Relaxed);
    }
}
