//! Accepting connections, deciding who may stay, and receiving from them.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use interlock_consensus::Lane;
use interlock_writeset::MemberId;
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinHandle};
use tokio::time::{Instant, sleep, timeout};

use super::frame::{self, IncomingFrame};
use super::handshake::{self, ConnectionPurpose, Hello, HelloRefusal, HelloReply};
use super::link::PING_EVERY;
use super::socket::Socket;
use super::{Network, PeerStream, tls};
use crate::driver::DriverEvent;

/// Connections that have yet to prove themselves. Past it the oldest is closed, so that strangers
/// who say nothing cannot keep a member out.
const HANDSHAKES_MAX: usize = 128;

/// A member that misses this many pings may be replaced by another process with its id.
const MISSED_PINGS_MAX: u32 = 3;

const READ_BUFFER_BYTES: usize = 64 << 10;

/// The one process that is heard as a given member.
pub struct InboundPeer {
    incarnation: u64,
    heard_at: Instant,
    /// The tasks that read the core's two lanes. It is connected while either lasts.
    lanes: [Option<AbortHandle>; 2],
    direct: Option<AbortHandle>,
}

impl Drop for InboundPeer {
    fn drop(&mut self) {
        self.lanes.iter().chain([&self.direct]).flatten().for_each(AbortHandle::abort);
    }
}

impl Network {
    /// Accepts connections for ever, and starts a handshake for each.
    pub async fn accept(self: Arc<Self>, listener: std::net::TcpListener) {
        let listener = match TcpListener::from_std(listener) {
            Ok(listener) => listener,
            Err(error) => {
                let reason = format!("could not listen for members: {error}");
                return drop(self.events.send(DriverEvent::Failed(reason)).await);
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
        if let Ok(Err(error)) = timeout(self.callers_wait_max(), self.answer(socket)).await {
            tracing::debug!(%address, %error, "turned away a caller");
        }
    }

    async fn answer(self: &Arc<Self>, socket: TcpStream) -> io::Result<()> {
        socket.set_nodelay(true)?;
        let socket = Socket::new(socket);
        let (mut stream, certificate) = match &self.tls {
            Some(tls) => tls.accept(socket).await.map(|(stream, proof)| (stream, Some(proof)))?,
            None => (Box::new(socket) as PeerStream, None),
        };
        let hello: Hello = match handshake::receive(&mut stream).await {
            Ok(hello) => hello,
            Err(error) => {
                // Even an empty answer shows the caller which version is spoken here.
                handshake::send(&mut stream, &()).await?;
                return Err(error);
            }
        };
        let answer = match certificate {
            Some(proof) if !tls::is_issued_to(&proof, hello.from) => {
                Err(HelloRefusal::WrongCertificate)
            }
            _ => self.check_hello(&hello),
        };
        handshake::send(&mut stream, &answer).await?;
        answer.map_err(io::Error::other)?;

        self.learn_membership(hello.known_membership);
        match hello.purpose {
            ConnectionPurpose::Lane(Lane::Direct) => self.attach_direct(hello.from, stream),
            ConnectionPurpose::Lane(lane) => {
                self.attach(hello.from, hello.incarnation, lane, stream)
            }
            ConnectionPurpose::Stream => {
                let streams = self.state.lock().streams.clone();
                let _ = streams.map(|streams| streams.try_send((hello.from, stream)));
            }
            ConnectionPurpose::Discovery => {}
        }
        Ok(())
    }

    fn check_hello(&self, hello: &Hello) -> HelloReply {
        let state = self.state.lock();
        let is_rival = |caller: &InboundPeer| {
            caller.incarnation != hello.incarnation
                && caller.heard_at.elapsed() < PING_EVERY * MISSED_PINGS_MAX
        };
        let is_lane = matches!(hello.purpose, ConnectionPurpose::Lane(_));
        // Either side may have an old disk or none, and neither can be ahead of the group.
        let known = [state.known_membership(), &hello.known_membership];
        let format = known.iter().filter(|it| it.is_valid()).map(|it| it.format).max();
        if hello.group != self.group {
            Err(HelloRefusal::OtherGroup(self.group))
        } else if hello.to.is_some_and(|to| to != self.id) {
            Err(HelloRefusal::OtherMember(self.id))
        } else if hello.from == self.id || state.callers.get(&hello.from).is_some_and(is_rival) {
            Err(HelloRefusal::Duplicate)
        } else if state.membership.expelled.contains(&hello.from) {
            Err(HelloRefusal::Expelled)
        } else if state.known_membership().removed.contains(&hello.from) {
            Err(HelloRefusal::Removed)
        } else if let Some(Err(unsupported)) = format.map(|it| hello.formats.check(it)) {
            Err(HelloRefusal::Format(unsupported))
        } else if !is_lane && state.blocked.contains(&hello.from) {
            Err(HelloRefusal::Blocked)
        } else {
            Ok(state.membership.clone())
        }
    }

    fn attach(self: &Arc<Self>, from: MemberId, incarnation: u64, lane: Lane, stream: PeerStream) {
        let task = tokio::spawn(self.clone().receive(from, lane, stream)).abort_handle();
        let mut state = self.state.lock();
        state.callers.retain(|&id, caller| id != from || caller.incarnation == incarnation);
        let fresh = || InboundPeer {
            incarnation,
            heard_at: Instant::now(),
            lanes: [None, None],
            direct: None,
        };
        let caller = state.callers.entry(from).or_insert_with(fresh);
        caller.lanes[lane as usize].replace(task).iter().for_each(AbortHandle::abort);
        state.links.get(&from).iter().for_each(|link| link.redial());
        drop(state);
        self.update_links();
    }

    /// If nobody listens, or the caller has no other lane yet, this hangs up. It will dial again.
    fn attach_direct(self: &Arc<Self>, from: MemberId, stream: PeerStream) {
        let Some(runtime) = self.direct_runtime.borrow().clone() else { return };
        let network = self.clone();
        let task = runtime.spawn(async move { network.read(from, Lane::Direct, stream).await });
        let ended = match self.state.lock().callers.get_mut(&from) {
            Some(caller) => caller.direct.replace(task.abort_handle()),
            None => Some(task.abort_handle()),
        };
        ended.iter().for_each(AbortHandle::abort);
    }

    async fn read(&self, from: MemberId, lane: Lane, stream: PeerStream) {
        let mut stream = BufReader::with_capacity(READ_BUFFER_BYTES, stream);
        while let Ok(incoming) = frame::read(&mut stream, lane).await {
            if let Some(event) = self.route(from, incoming) {
                let _ = self.events.send(event).await;
            }
        }
    }

    async fn receive(self: Arc<Self>, from: MemberId, lane: Lane, stream: PeerStream) {
        self.read(from, lane, stream).await;
        let is_blocked = {
            let mut state = self.state.lock();
            if let Some(caller) = state.callers.get_mut(&from) {
                caller.lanes[lane as usize] = None;
            }
            state.callers.retain(|_, caller| caller.lanes.iter().any(Option::is_some));
            state.blocked.contains(&from)
        };
        // Either lane may end last, after messages that made the member look alive again.
        if !is_blocked {
            let _ = self.events.send(DriverEvent::Disconnected(from)).await;
        }
    }

    fn route(&self, from: MemberId, incoming: IncomingFrame) -> Option<DriverEvent> {
        let mut state = self.state.lock();
        state.callers.get_mut(&from)?.heard_at = Instant::now();
        match incoming {
            _ if state.blocked.contains(&from) => None,
            IncomingFrame::Ping => None,
            IncomingFrame::Message(message) => Some(DriverEvent::Message(from, message)),
            IncomingFrame::Note(channel, note) => {
                let _ = state.channels.get(&channel)?.try_send((from, note));
                None
            }
        }
    }
}
