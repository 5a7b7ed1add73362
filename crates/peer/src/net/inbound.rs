//! Accepting connections, deciding who may stay, and receiving from them.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use interlock_consensus::{Lane, Membership};
use interlock_writeset::MemberId;
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinHandle};
use tokio::time::{Instant, sleep, timeout};

use super::frame::{self, Incoming};
use super::handshake::{self, Answer, Hello, Purpose, Refusal};
use super::link::PING_EVERY;
use super::{Network, Stream, tls};
use crate::driver::Event;
use crate::generations::{Heard, Known, SUPERSEDED};

/// Connections that have yet to prove themselves. Past it the oldest is closed, so that strangers
/// who say nothing cannot keep a member out.
const HANDSHAKES_MAX: usize = 128;

/// A member that misses this many pings may be replaced by another process with its id.
const MISSED_PINGS_MAX: u32 = 3;

const READ_BUFFER_BYTES: usize = 64 << 10;

/// The one process that is heard as a given member.
pub struct Caller {
    incarnation: u64,
    /// Where it says that it can be found.
    pub address: Option<String>,
    heard_at: Instant,
    lanes: [Option<AbortHandle>; 2],
}

impl Drop for Caller {
    fn drop(&mut self) {
        self.lanes.iter().flatten().for_each(AbortHandle::abort);
    }
}

impl Network {
    pub async fn accept(self: Arc<Self>, listener: std::net::TcpListener) {
        let listener = match TcpListener::from_std(listener) {
            Ok(listener) => listener,
            Err(error) => {
                let reason = format!("could not listen for members: {error}");
                return drop(self.events.send(Event::Failed(reason)).await);
            }
        };
        let mut handshakes: VecDeque<JoinHandle<()>> = VecDeque::new();
        loop {
            let Ok((socket, address)) = listener.accept().await else {
                // Out of descriptors, most likely. Some will be freed.
                sleep(Duration::from_millis(50)).await;
                continue;
            };
            handshakes.retain(|handshake| !handshake.is_finished());
            if handshakes.len() == HANDSHAKES_MAX {
                handshakes.pop_front().iter().for_each(JoinHandle::abort);
            }
            handshakes.push_back(tokio::spawn(self.clone().greet(socket, address)));
        }
    }

    async fn greet(self: Arc<Self>, socket: TcpStream, address: SocketAddr) {
        // The caller reports a refusal. Doing so here would let any stranger fill the log.
        let answer = async {
            socket.set_nodelay(true)?;
            if let Some((relay, stream)) = self.answer(Box::new(socket), None).await? {
                self.answer(stream, Some(relay)).await?;
            }
            io::Result::Ok(())
        };
        if let Ok(Err(error)) = timeout(self.callers_wait_max(), answer).await {
            tracing::debug!("turned away {address}: {error}");
        }
    }

    /// The members that a caller of this group names in its greeting. It gets no answer.
    pub async fn roster_of_caller(self: Arc<Self>, socket: TcpStream) -> Option<Membership> {
        let hello = async {
            let mut stream: Stream = Box::new(socket);
            if let Some(tls) = &self.tls {
                stream = tls.accept(stream).await?.0;
            }
            handshake::receive::<Hello>(&mut stream).await
        };
        let hello = timeout(self.callers_wait_max(), hello).await.ok()?.ok()?;
        (hello.group == self.group).then_some(hello.roster)
    }

    /// Returns the caller and its connection if it is a relay, through which another is to be answered.
    async fn answer(
        self: &Arc<Self>,
        socket: Stream,
        relay: Option<MemberId>,
    ) -> io::Result<Option<(MemberId, Stream)>> {
        let (mut stream, certificate) = match &self.tls {
            Some(tls) => tls.accept(socket).await.map(|(stream, proof)| (stream, Some(proof)))?,
            None => (socket, None),
        };
        let hello: Hello = match handshake::receive(&mut stream).await {
            Ok(hello) => hello,
            Err(error) => {
                // Even an empty answer shows the caller which version is spoken here.
                handshake::send(&mut stream, &()).await?;
                return Err(error);
            }
        };
        let neighbor = relay.unwrap_or(hello.from);
        let answer = match certificate {
            Some(proof) if !tls::is_issued_to(&proof, hello.from) => Err(Refusal::WrongCertificate),
            _ => self.judge(&hello, neighbor),
        };
        handshake::send(&mut stream, &answer).await?;
        answer.map_err(io::Error::other)?;

        self.compare_generations(&hello.generations).await?;
        self.hear_of(hello.roster.clone());
        match hello.purpose {
            Purpose::Lane(lane) => self.attach(&hello, neighbor, lane, stream),
            Purpose::Stream => {
                let streams = self.state.lock().streams.clone();
                let _ = streams.map(|streams| streams.try_send((hello.from, stream)));
            }
            Purpose::Relay(to) => self.relay(neighbor, to, stream),
            Purpose::Relayed => return Ok(Some((hello.from, stream))),
            Purpose::Roster => {}
        }
        Ok(None)
    }

    /// Fails if the caller knows that this member has run on another disk since this one. Members
    /// listen only on connections that were greeted here, so it then has no part in that caller's quorums.
    async fn compare_generations(&self, known: &Known) -> io::Result<()> {
        match self.generations.hear(known) {
            Heard::Nothing => {}
            Heard::News => {
                let generations = self.generations.clone();
                let warn = |error| tracing::warn!("could not save the generations: {error}");
                tokio::task::spawn_blocking(move || generations.save().unwrap_or_else(warn));
            }
            Heard::Superseded => {
                let _ = self.events.send(Event::Failed(SUPERSEDED.into())).await;
                return Err(io::Error::other(SUPERSEDED));
            }
        }
        Ok(())
    }

    /// `neighbor` is the member at the other end of the socket: the caller, or its relay.
    fn judge(&self, hello: &Hello, neighbor: MemberId) -> Answer {
        let state = self.state.lock();
        let is_rival = |caller: &Caller| {
            caller.incarnation != hello.incarnation
                && caller.heard_at.elapsed() < PING_EVERY * MISSED_PINGS_MAX
        };
        let is_lane = matches!(hello.purpose, Purpose::Lane(_));
        if hello.group != self.group {
            Err(Refusal::OtherGroup(self.group))
        } else if hello.to.is_some_and(|to| to != self.id) {
            Err(Refusal::OtherMember(self.id))
        } else if hello.from == self.id || state.callers.get(&hello.from).is_some_and(is_rival) {
            Err(Refusal::Duplicate)
        } else if state.membership.expelled.contains(&hello.from) {
            match state.blocked.contains(&neighbor) {
                true => Err(Refusal::Blocked),
                // A recovery that only this member knows of must not stop a group that has gone on.
                false if !state.has_quorum => Err(Refusal::Expelled { recoveries: 0 }),
                false => Err(Refusal::Expelled { recoveries: state.membership.recoveries }),
            }
        } else if state.roster().removed.contains(&hello.from) {
            Err(Refusal::Removed)
        } else if !is_lane && state.blocked.contains(&neighbor) {
            Err(Refusal::Blocked)
        } else {
            Ok(state.membership.clone())
        }
    }

    fn attach(self: &Arc<Self>, hello: &Hello, neighbor: MemberId, lane: Lane, stream: Stream) {
        let Hello { from, incarnation, .. } = *hello;
        let task = tokio::spawn(self.clone().receive(from, neighbor, lane, stream)).abort_handle();
        let mut state = self.state.lock();
        state.callers.retain(|&id, caller| id != from || caller.incarnation == incarnation);
        let fresh =
            || Caller { incarnation, address: None, heard_at: Instant::now(), lanes: [None, None] };
        let caller = state.callers.entry(from).or_insert_with(fresh);
        caller.address = hello.roster.addresses.get(&from).cloned();
        caller.lanes[lane as usize].replace(task).iter().for_each(AbortHandle::abort);
        state.links.get(&from).iter().for_each(|link| link.redial());
        drop(state);
        self.tend_links();
    }

    async fn receive(
        self: Arc<Self>,
        from: MemberId,
        neighbor: MemberId,
        lane: Lane,
        stream: Stream,
    ) {
        let mut stream = BufReader::with_capacity(READ_BUFFER_BYTES, stream);
        while let Ok(incoming) = frame::read(&mut stream, lane).await {
            if let Some(event) = self.sort(from, neighbor, incoming) {
                let _ = self.events.send(event).await;
            }
        }
        let is_blocked = {
            let mut state = self.state.lock();
            if let Some(caller) = state.callers.get_mut(&from) {
                caller.lanes[lane as usize] = None;
            }
            state.callers.retain(|_, caller| caller.lanes.iter().any(Option::is_some));
            state.blocked.contains(&neighbor)
        };
        // Either lane may end last, after messages that made the member look alive again.
        if !is_blocked {
            let _ = self.events.send(Event::Disconnected(from)).await;
        }
    }

    fn sort(&self, from: MemberId, neighbor: MemberId, incoming: Incoming) -> Option<Event> {
        let mut state = self.state.lock();
        state.callers.get_mut(&from)?.heard_at = Instant::now();
        match incoming {
            _ if state.blocked.contains(&neighbor) => None,
            Incoming::Ping => None,
            Incoming::Message(message) => Some(Event::Message(from, message)),
            Incoming::Note(channel, note) => {
                let listener = state.channels.get(&channel)?.clone();
                drop(state);
                listener(from, note);
                None
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::GroupId;
    use crate::generations::Generations;

    #[tokio::test]
    async fn an_old_list_of_members_does_not_hide_the_address_of_a_caller() {
        let network = Arc::new(Network {
            id: MemberId(1),
            incarnation: 1,
            sent_bytes: 0.into(),
            group: GroupId(1),
            generations: Arc::new(Generations::load(MemberId(1), None)),
            tls: None,
            runtime: tokio::runtime::Handle::current(),
            events: tokio::sync::mpsc::channel(1).0,
            state: Default::default(),
        });
        let members = [1, 2, 3].map(|id| (MemberId(id), format!("127.0.0.1:{id}")));
        let hello = Hello {
            group: GroupId(1),
            from: MemberId(3),
            incarnation: 1,
            to: None,
            purpose: Purpose::Lane(Lane::Control),
            roster: Membership::of_voters(&members),
            generations: Known::new(),
        };
        network.hear_of(hello.roster.clone());
        network.attach(&hello, hello.from, Lane::Control, Box::new(tokio::io::duplex(1).0));
        network.hear_of(Membership::of_voters(&members[..2]));
        assert_eq!(network.addresses(MemberId(3)), ["127.0.0.1:3"]);
    }
}
