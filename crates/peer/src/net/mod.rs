//! Connections between members. Each member dials every other once for each lane, and only
//! sends on the connections it dialled.

mod frame;
mod handshake;
mod inbound;
mod link;
mod socket;
mod timeouts;
pub mod tls;

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use bytes::Bytes;
use interlock_consensus::{Lane, Membership, PeerMessage};
use interlock_writeset::{FormatRange, MemberId};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};

use self::frame::OutgoingFrame;
pub use self::handshake::caller_in;
use self::handshake::{ConnectionPurpose, DialError, HelloRefusal};
use self::link::{DUPLICATE_WAIT_MAX, OutboundLink, REDIAL_WAIT_MAX};
use crate::driver::DriverEvent;
use crate::{GroupId, PeerConfig, PeerError, PeerStatus};

/// Notes on one channel that may wait for their listener. Further ones are dropped.
const NOTES_MAX: usize = 1024;

/// Streams that may wait to be taken. Further ones are closed.
const STREAMS_MAX: usize = 32;

/// A longer note takes the bulk lane, so that it cannot delay a heartbeat.
const CONTROL_NOTE_BYTES_MAX: usize = 64 << 10;

const POLL_SEEDS_EVERY: Duration = Duration::from_secs(1);

/// A byte stream, with or without TLS.
pub trait PeerIo: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> PeerIo for T {}

/// A connection to a member that has proved who it is. What is written must be flushed.
pub type PeerStream = Box<dyn PeerIo>;

#[derive(Default)]
struct NetworkState {
    membership: Membership,
    /// The group as another member described it. It stands in for an empty or old log.
    reported_membership: Membership,
    links: BTreeMap<MemberId, Arc<OutboundLink>>,
    callers: BTreeMap<MemberId, inbound::InboundPeer>,
    /// By address, for those of the members and seeds that have been slow.
    timeouts: BTreeMap<String, timeouts::ConnectTimeouts>,
    blocked: Vec<MemberId>,
    channels: BTreeMap<u8, mpsc::Sender<(MemberId, Bytes)>>,
    streams: Option<mpsc::Sender<(MemberId, PeerStream)>>,
}

impl NetworkState {
    fn known_membership(&self) -> &Membership {
        if self.membership.voters.is_empty() { &self.reported_membership } else { &self.membership }
    }
}

/// All connections of one peer. The methods without a comment are described at [`crate::Peer`]'s of
/// the same name.
pub struct Network {
    pub id: MemberId,
    pub incarnation: u64,
    pub sent_bytes: AtomicU64,
    pub formats: FormatRange,
    group: GroupId,
    tls: Option<tls::TlsContext>,
    runtime: Handle,
    /// Where the direct lane is written and read, once somebody listens to it.
    direct_runtime: watch::Sender<Option<Handle>>,
    events: mpsc::Sender<DriverEvent>,
    state: Mutex<NetworkState>,
}

/// Binds the address for other members. Without TLS it must be on loopback.
pub fn listen(config: &PeerConfig) -> Result<TcpListener, PeerError> {
    if config.tls.is_none() && !config.listen.ip().is_loopback() {
        return Err(PeerError::TlsRequired(config.listen));
    }
    let listener = TcpListener::bind(config.listen);
    let listener = listener.and_then(|listener| listener.set_nonblocking(true).map(|()| listener));
    listener.map_err(|error| PeerError::Listen(config.listen, error))
}

fn lane_for(note: &Bytes) -> Lane {
    if note.len() > CONTROL_NOTE_BYTES_MAX { Lane::Bulk } else { Lane::Control }
}

impl Network {
    pub fn new(
        config: &PeerConfig,
        incarnation: u64,
        tls: Option<tls::TlsContext>,
        runtime: &Handle,
        events: mpsc::Sender<DriverEvent>,
    ) -> Arc<Self> {
        let state =
            Mutex::new(NetworkState { blocked: config.blocked.clone(), ..NetworkState::default() });
        Arc::new(Self {
            id: config.id,
            incarnation,
            sent_bytes: AtomicU64::new(0),
            formats: config.formats,
            group: config.group,
            tls,
            runtime: runtime.clone(),
            direct_runtime: watch::Sender::new(None),
            events,
            state,
        })
    }

    /// Records the membership in force. [`Self::update_links`] acts on it.
    pub fn set_membership(&self, membership: &Membership) {
        self.state.lock().membership = membership.clone();
    }

    pub fn reload_certificates(&self) -> Result<(), PeerError> {
        self.tls.as_ref().map_or(Ok(()), tls::TlsContext::reload)
    }

    /// The membership by this member's log or, while that is empty, as another member reported it.
    pub fn known_membership(&self) -> Membership {
        self.state.lock().known_membership().clone()
    }

    fn learn_membership(&self, known_membership: Membership) {
        if known_membership.is_valid() {
            self.state.lock().reported_membership = known_membership;
        }
    }

    /// Where `member` may be found: by this log, and as reported, in case this log is out of date.
    fn addresses(&self, member: MemberId) -> Vec<String> {
        let state = self.state.lock();
        let known =
            [&state.membership, &state.reported_membership].map(|list| list.addresses.get(&member));
        let mut addresses: Vec<String> = known.into_iter().flatten().cloned().collect();
        addresses.dedup();
        addresses
    }

    /// Keeps a link to every member, and to any other that is calling this one, unless that was
    /// removed.
    pub fn update_links(self: &Arc<Self>) {
        let state = &mut *self.state.lock();
        state.callers.retain(|member, _| !state.membership.removed.contains(member));
        let members = state.known_membership().addresses.keys().chain(state.callers.keys());
        let wanted: Vec<MemberId> = members.copied().filter(|&member| member != self.id).collect();
        state.links.retain(|member, link| {
            let is_wanted = wanted.contains(member);
            if !is_wanted {
                link.close();
            }
            is_wanted
        });
        for member in wanted {
            state.links.entry(member).or_insert_with(|| OutboundLink::open(self, member));
        }
    }

    /// The members by the known membership, and any other that is calling this one.
    pub fn linked(&self) -> Vec<MemberId> {
        self.state.lock().links.keys().copied().collect()
    }

    /// Why some other member turns this one away.
    pub fn dial_error(&self) -> Option<String> {
        self.state.lock().links.values().find_map(|link| link.dial_error())
    }

    /// Queues a message on its lane to `to`. It is dropped if there is no link.
    pub fn send(&self, to: MemberId, message: PeerMessage) {
        if let Some(link) = self.state.lock().links.get(&to) {
            link.send(message.lane(), OutgoingFrame::message(message));
        }
    }

    pub fn tell(&self, to: Option<MemberId>, channel: u8, note: &Bytes) {
        let state = self.state.lock();
        for (member, link) in &state.links {
            if to
                .map_or(state.known_membership().addresses.contains_key(member), |to| to == *member)
            {
                link.send(lane_for(note), OutgoingFrame::note(channel, note.clone()));
            }
        }
    }

    pub fn tell_directly(&self, to: MemberId, channel: u8, note: Bytes) {
        if let Some(link) = self.state.lock().links.get(&to) {
            let is_direct = link.is_up(Lane::Direct) && note.len() <= CONTROL_NOTE_BYTES_MAX;
            let lane = if is_direct { Lane::Direct } else { lane_for(&note) };
            link.send(lane, OutgoingFrame::note(channel, note));
        }
    }

    pub fn serve_direct_lane(&self, runtime: Handle) {
        self.direct_runtime.send_replace(Some(runtime));
    }

    pub fn is_connected(&self, member: MemberId) -> bool {
        self.state.lock().callers.contains_key(&member)
    }

    pub fn listen(&self, channel: u8) -> mpsc::Receiver<(MemberId, Bytes)> {
        let (sender, receiver) = mpsc::channel(NOTES_MAX);
        self.state.lock().channels.insert(channel, sender);
        receiver
    }

    pub fn streams(&self) -> mpsc::Receiver<(MemberId, PeerStream)> {
        let (sender, receiver) = mpsc::channel(STREAMS_MAX);
        self.state.lock().streams = Some(sender);
        receiver
    }

    pub async fn open_stream(self: &Arc<Self>, to: MemberId) -> Result<PeerStream, PeerError> {
        if self.state.lock().blocked.contains(&to) {
            return Err(PeerError::Unreachable(to, "it is blocked".into()));
        }
        let began = Instant::now();
        loop {
            match self.dial_member(to, ConnectionPurpose::Stream).await {
                // Just after a restart, the other may not have noticed that the old process is gone.
                Err(DialError::Refused(HelloRefusal::Duplicate))
                    if began.elapsed() < DUPLICATE_WAIT_MAX =>
                {
                    tokio::time::sleep(REDIAL_WAIT_MAX).await;
                }
                stream => return stream.map_err(|it| PeerError::Unreachable(to, it.to_string())),
            }
        }
    }

    pub fn block(&self, members: &[MemberId]) {
        self.state.lock().blocked = members.to_vec();
    }

    /// Frees what is queued and ends every listener's stream of notes.
    pub fn close(&self) {
        *self.state.lock() = NetworkState::default();
    }

    /// Asks the seeds who is in the group, whenever there is no quorum.
    pub async fn poll_seeds(
        self: Arc<Self>,
        seeds: Vec<String>,
        mut status: watch::Receiver<PeerStatus>,
    ) {
        for seed in seeds.iter().cycle() {
            if status.wait_for(|status| !status.has_quorum).await.is_err() {
                return;
            }
            if let Err(error) = self.dial(seed, None, ConnectionPurpose::Discovery).await {
                tracing::debug!(%seed, %error, "could not consult a seed");
            }
            tokio::time::sleep(POLL_SEEDS_EVERY).await;
        }
    }
}
