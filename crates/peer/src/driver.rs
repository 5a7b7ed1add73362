//! The loop that feeds the core and carries out what it asks for.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use interlock_consensus::{Membership, Node, NodeOutput, NodeStatus, PeerMessage};
use interlock_logstore::LogEntry;
use interlock_writeset::{MemberId, UnsupportedFormat};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::catch_up::{CatchUpPace, FETCH_BYTES};
use crate::shared::{PeerShared, Requests};
use crate::storage::read_log;
use crate::{Index, PeerStatus};

/// Events that may wait for the core. Past it, sockets are not read.
pub const EVENTS_MAX: usize = 256;

/// How often the driver looks for callers who gave up, and for news from the network.
const REVIEW_EVERY: Duration = Duration::from_millis(100);

/// Something that has happened on the network or the disk, for the core to hear of.
pub enum DriverEvent {
    Message(MemberId, PeerMessage),
    Disconnected(MemberId),
    Flushed(usize),
    Fetched(Vec<LogEntry>),
    Failed(String),
    /// Another member says that the group's format is beyond this build.
    Outdated(UnsupportedFormat),
}

/// Owns the consensus core, and connects it to the network, the disk and the peer's callers.
pub struct Driver {
    node: Node,
    shared: Arc<PeerShared>,
    events: mpsc::Sender<DriverEvent>,
    /// In order of ticket.
    reads: VecDeque<(u64, oneshot::Sender<Index>)>,
    status: NodeStatus,
    membership: Membership,
    review_at: Instant,
    catch_up: CatchUpPace,
}

impl Driver {
    /// Wraps `node`, and publishes its first status.
    pub fn new(node: Node, shared: Arc<PeerShared>, events: mpsc::Sender<DriverEvent>) -> Self {
        let (status, membership) = (node.status(), node.membership().clone());
        shared.network.set_membership(&membership);
        let reads = VecDeque::new();
        let review_at = Instant::now();
        let catch_up = CatchUpPace::new(review_at);
        let mut driver =
            Self { node, shared, events, reads, status, membership, review_at, catch_up };
        driver.publish_progress();
        driver.publish_status();
        driver
    }

    /// Runs until it is dropped.
    pub async fn run(mut self, mut events: mpsc::Receiver<DriverEvent>) {
        let started = Instant::now();
        let mut timer = std::pin::pin!(sleep_until(started));
        let mut batch = Vec::new();
        loop {
            tokio::select! {
                biased;
                _ = events.recv_many(&mut batch, EVENTS_MAX) => {}
                () = self.shared.wake.notified() => {}
                () = &mut timer => {}
            }
            let now = Instant::now();
            self.node.advance(now - started);
            batch.drain(..).for_each(|event| self.handle(event));
            self.take_requests();
            let output = self.node.poll();
            self.carry_out(output);
            self.publish_progress();
            self.review(now);

            let deadline = started + self.node.deadline();
            if deadline != timer.deadline() || timer.is_elapsed() {
                timer.as_mut().reset(deadline);
            }
            let mut inbox = self.shared.inbox.lock();
            inbox.wants_commands = !self.node.is_gathering();
            if inbox.wants_commands && !inbox.requests.commands.is_empty() {
                self.shared.wake.notify_one();
            }
        }
    }

    fn handle(&mut self, event: DriverEvent) {
        match event {
            DriverEvent::Message(from, message) => self.node.receive(from, message),
            DriverEvent::Disconnected(member) => self.node.disconnected(member),
            DriverEvent::Flushed(count) => self.node.flushed(count),
            DriverEvent::Fetched(entries) => self.node.fetched(entries),
            DriverEvent::Failed(reason) => self.shared.fail(reason),
            DriverEvent::Outdated(unsupported) => self.shared.fail_on_format(unsupported),
        }
    }

    fn take_requests(&mut self) {
        let Requests { commands, reads, calls } = {
            let mut inbox = self.shared.inbox.lock();
            inbox.wants_commands = false;
            mem::take(&mut inbox.requests)
        };
        commands.into_iter().for_each(|command| self.node.propose(command));
        self.reads.extend(reads.into_iter().map(|reply| (self.node.read(), reply)));
        calls.into_iter().for_each(|call| call(&mut self.node));
    }

    fn carry_out(&mut self, output: NodeOutput) {
        let NodeOutput { messages, writes, fetch, committed, read } = output;
        if !writes.is_empty() {
            self.shared.storage.write(writes);
        }
        for (to, message) in messages {
            self.shared.network.send(to, message);
        }
        if !committed.is_empty() {
            self.catch_up.committed(committed.iter().map(LogEntry::weight_bytes).sum());
            self.shared.tail.lock().extend(committed);
        }
        if let Some((ticket, index)) = read {
            while let Some((_, reply)) = self.reads.pop_front_if(|(asked, _)| *asked <= ticket) {
                let _ = reply.send(index);
            }
        }
        if let Some(from) = fetch {
            let (shared, events) = (self.shared.clone(), self.events.clone());
            let due = self.catch_up.next_read(Instant::now());
            tokio::task::spawn_blocking(move || {
                std::thread::sleep(due - Instant::now());
                let entries = read_log(&shared, from, FETCH_BYTES).unwrap_or_default();
                let _ = events.blocking_send(DriverEvent::Fetched(entries));
            });
        }
    }

    fn publish_progress(&mut self) {
        self.shared.commit_index.store(self.node.commit_index(), Relaxed);
        self.shared.last_index.store(self.node.last_index(), Relaxed);
        let readable = self.node.readable();
        self.shared.progress.send_if_modified(|progress| {
            let is_news = readable > progress.readable;
            progress.readable = progress.readable.max(readable);
            is_news
        });
    }

    fn review(&mut self, now: Instant) {
        let status = self.node.status();
        if status == self.status
            && now < self.review_at
            && *self.node.membership() == self.membership
        {
            return;
        }
        self.review_at = now + REVIEW_EVERY;
        self.reads.retain(|(_, reply)| !reply.is_closed());
        if *self.node.membership() != self.membership {
            self.membership = self.node.membership().clone();
            self.shared.network.set_membership(&self.membership);
        }

        self.status = status;
        self.shared.network.update_links();
        self.publish_status();
    }

    fn publish_status(&self) {
        let network = &self.shared.network;
        let next = PeerStatus::new(
            network.id,
            &self.status,
            &network.known_membership(),
            network.dial_error(),
        );
        self.shared.status.send_if_modified(|status| {
            let is_news = status.failure.is_none() && *status != next;
            if is_news {
                log_changes(status, &next);
                *status = next;
            }
            is_news
        });
        if let Err(unsupported) = network.formats.check(self.membership.format)
            && unsupported.needs_newer_build()
        {
            self.shared.fail_on_format(unsupported);
        }
    }
}

fn log_changes(before: &PeerStatus, after: &PeerStatus) {
    if !before.voters.is_empty() && before.format != after.format {
        tracing::info!(format = %after.format, "the group has gone on to a new format");
    }
    if (before.leader, before.term) != (after.leader, after.term) {
        match (before.leader, after.leader) {
            (_, Some(leader)) => {
                tracing::info!(leader = leader.0, term = after.term, "a member leads in this term")
            }
            (Some(leader), None) => {
                tracing::info!(leader = leader.0, "the leader is no longer known to lead")
            }
            (None, None) => {}
        }
    }
    if let Some(reason) = after.waiting_for.as_ref().filter(|_| before.has_quorum) {
        tracing::warn!(waiting_for = %reason, "lost the quorum");
    }
    if before.suspect && !after.suspect {
        tracing::info!("counted in elections and commits again");
    }
    if !before.voters.is_empty()
        && (&before.voters, &before.learners) != (&after.voters, &after.learners)
    {
        let ids = |members: &[MemberId]| members.iter().map(|id| id.0).collect::<Vec<_>>();
        tracing::info!(voters = ?ids(&after.voters), learners = ?ids(&after.learners), "the membership has changed");
    }
}
