//! The loop that feeds the core and carries out what it asks for.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use interlock_consensus::{Body, Change, Membership, Message, Node, Output, Status};
use interlock_logstore::Entry;
use interlock_writeset::MemberId;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::shared::{Read, Requests, Shared};
use crate::storage::read_log;
use crate::{PeerStatus, offline};

/// Events that may wait for the core. Past it, sockets are not read.
pub const EVENTS_MAX: usize = 256;

/// How much is read from disk at once for a follower that is catching up. Sending it occupies
/// the core's thread for a millisecond or two.
const FETCH_BYTES: usize = 2 << 20;

/// How often the driver looks for callers who gave up, and for news from the network.
const REVIEW_EVERY: Duration = Duration::from_millis(100);

pub enum Event {
    Message(MemberId, Message),
    Disconnected(MemberId),
    /// A member that has been through so many forced recoveries has turned this one away.
    Expelled {
        recoveries: u64,
    },
    Flushed(usize),
    Fetched(Vec<Entry>),
    Failed(String),
}

pub struct Driver {
    node: Node,
    shared: Arc<Shared>,
    events: mpsc::Sender<Event>,
    /// In order of ticket.
    reads: VecDeque<(u64, Read)>,
    status: Status,
    membership: Membership,
    review_at: Instant,
}

impl Driver {
    pub fn new(node: Node, shared: Arc<Shared>, events: mpsc::Sender<Event>) -> Self {
        let (status, membership) = (node.status(), node.membership().clone());
        shared.network.set_membership(&membership);
        let (reads, review_at) = (VecDeque::new(), Instant::now());
        let mut driver = Self { node, shared, events, reads, status, membership, review_at };
        driver.publish_progress();
        driver.publish_status();
        driver
    }

    /// Runs until it is dropped.
    pub async fn run(mut self, mut events: mpsc::Receiver<Event>) {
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
            self.node.set_room(self.shared.storage.gauge.room());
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
            inbox.wants_reads = !self.node.is_asking();
            if inbox.wants_commands && !inbox.requests.commands.is_empty()
                || inbox.wants_reads && !inbox.requests.reads.is_empty()
            {
                self.shared.wake.notify_one();
            }
        }
    }

    fn handle(&mut self, event: Event) {
        match event {
            // Its sender has missed that removal.
            Event::Message(
                _,
                Message {
                    body: Body::Change(Change::Add(id, _) | Change::AddReplica(id, _)), ..
                },
            ) if self.node.membership().removed.contains(&id) => {}
            Event::Message(from, message) => self.node.receive(from, message),
            Event::Disconnected(member) => self.node.disconnected(member),
            Event::Expelled { recoveries } if self.node.hear_of_expulsion(recoveries) => {
                tracing::error!(
                    "the group has gone on without this member, which takes no more writes"
                );
                let directory = self.shared.storage.directory.clone();
                tokio::task::spawn_blocking(move || {
                    let warn = |error| tracing::warn!("could not record the expulsion: {error}");
                    offline::note_expulsion(&*directory, recoveries).unwrap_or_else(warn);
                });
            }
            Event::Expelled { .. } => {}
            Event::Flushed(count) => self.node.flushed(count),
            Event::Fetched(entries) => self.node.fetched(entries),
            Event::Failed(reason) => self.shared.fail(reason),
        }
    }

    fn take_requests(&mut self) {
        let Requests { commands, reads, calls } = {
            let mut inbox = self.shared.inbox.lock();
            (inbox.wants_commands, inbox.wants_reads) = (false, false);
            mem::take(&mut inbox.requests)
        };
        commands.into_iter().for_each(|command| self.node.propose(command));
        self.reads.extend(reads.into_iter().map(|read| (self.node.read(), read)));
        calls.into_iter().for_each(|call| call(&mut self.node));
    }

    fn carry_out(&mut self, output: Output) {
        let Output { messages, writes, fetch, committed, read, disputed } = output;
        if let Some(commit) = disputed {
            let directory = self.shared.storage.directory.clone();
            tokio::task::spawn_blocking(move || {
                let warn = |error| tracing::warn!("could not record the other history: {error}");
                offline::note_dispute(&*directory, commit).unwrap_or_else(warn);
            });
        }
        if !writes.is_empty() {
            self.shared.storage.write(writes);
        }
        for (to, message) in messages {
            self.shared.network.send(to, message);
        }
        if !committed.is_empty() {
            self.shared.tail.lock().extend(committed);
        }
        if let Some((ticket, index)) = read {
            while let Some((_, read)) = self.reads.pop_front_if(|(asked, _)| *asked <= ticket) {
                read.answer(index);
            }
        }
        if let Some(from) = fetch {
            let (shared, events) = (self.shared.clone(), self.events.clone());
            tokio::task::spawn_blocking(move || {
                let entries = read_log(&shared, from, FETCH_BYTES).unwrap_or_default();
                let _ = events.blocking_send(Event::Fetched(entries));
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
        self.reads.retain(|(_, read)| !read.reply.is_closed());
        if *self.node.membership() != self.membership {
            self.membership = self.node.membership().clone();
            self.shared.network.set_membership(&self.membership);
        }

        if status.has_forked {
            self.shared.storage.abandon();
            let reason = "the group has gone on without some of the commits in this member's log";
            self.shared.fail(format!("{reason}, which is set aside"));
        }
        self.shared.network.set_has_quorum(status.has_quorum);
        self.status = status;
        self.shared.network.tend_links();
        self.publish_status();
    }

    fn publish_status(&self) {
        let network = &self.shared.network;
        let next = PeerStatus::new(network.id, &self.status, &network.roster(), &network.trouble());
        self.shared.status.send_if_modified(|status| {
            let is_news = status.failure.is_none() && *status != next;
            if is_news {
                log_changes(status, &next);
                *status = next;
            }
            is_news
        });
    }
}

fn log_changes(before: &PeerStatus, after: &PeerStatus) {
    if (before.leader, before.term) != (after.leader, after.term) {
        match (before.leader, after.leader) {
            (_, Some(leader)) => tracing::info!("member {leader} leads in term {}", after.term),
            (Some(leader), None) => tracing::info!("member {leader} is no longer known to lead"),
            (None, None) => {}
        }
    }
    if let Some(reason) = after.waiting_for.as_ref().filter(|_| before.has_quorum) {
        tracing::warn!("lost the quorum; waiting for {reason}");
    }
    if let Some(warning) = after.contradiction().filter(|_| before.rivals != after.rivals) {
        tracing::error!("{warning}");
    }
    if after.is_full && !before.is_full {
        tracing::warn!("the disk is full, so the log takes no more entries");
    }
    if before.suspect && !after.suspect {
        tracing::info!("counted in elections and commits again");
    }
    let ids = |members: &[MemberId]| members.iter().map(|id| id.0).collect::<Vec<_>>();
    if before.replicas != after.replicas {
        tracing::info!("replicas are {:?}", ids(&after.replicas));
    }
    if !before.voters.is_empty()
        && (&before.voters, &before.learners) != (&after.voters, &after.learners)
    {
        tracing::info!("voters are {:?}, learners {:?}", ids(&after.voters), ids(&after.learners));
    }
}
