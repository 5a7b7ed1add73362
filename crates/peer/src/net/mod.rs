//! Connections between members. Each member dials every other twice, once for each lane, and only
//! sends on the connections it dialled.

mod frame;
mod handshake;
mod inbound;
mod link;
mod relay;
mod timeouts;
pub mod tls;

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use interlock_consensus::{Lane, Membership, Message};
use interlock_writeset::MemberId;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::AbortHandle;

use self::frame::Outgoing;
pub use self::handshake::caller_in;
use self::handshake::{DialError, Purpose, Refusal};
pub use self::link::Unsent;
use self::link::{DUPLICATE_WAIT_MAX, Link, REDIAL_WAIT_MAX};
use crate::driver::Event;
use crate::generations::Generations;
use crate::{GroupId, PeerConfig, PeerError, PeerStatus};

/// Notes on one channel that may wait for their listener. Further ones are dropped.
const NOTES_MAX: usize = 1024;

/// Streams that may wait to be taken. Further ones are closed.
const STREAMS_MAX: usize = 32;

/// A longer note takes the bulk lane, so that it cannot delay a heartbeat.
const CONTROL_NOTE_BYTES_MAX: usize = 64 << 10;

const CONSULT_EVERY: Duration = Duration::from_secs(1);

pub trait Duplex: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Duplex for T {}

/// A connection to a member that has proved who it is. What is written must be flushed.
pub type Stream = Box<dyn Duplex>;

type Listener = Arc<dyn Fn(MemberId, Bytes) + Send + Sync>;

#[derive(Default)]
struct State {
    membership: Membership,
    /// The group as another member described it. It stands in for an empty or old log.
    hearsay: Membership,
    has_quorum: bool,
    advertised: Option<String>,
    links: BTreeMap<MemberId, Arc<Link>>,
    callers: BTreeMap<MemberId, inbound::Caller>,
    /// By address, for those of the members and seeds that have been slow.
    patience: BTreeMap<String, timeouts::Patience>,
    blocked: Vec<MemberId>,
    /// The connections that this member carries for others, oldest first.
    relayed: Vec<AbortHandle>,
    channels: BTreeMap<u8, Listener>,
    streams: Option<mpsc::Sender<(MemberId, Stream)>>,
}

impl State {
    /// What the member `id` greets others with. Its own address may be newer than its log.
    fn introduction(&self, id: MemberId) -> Membership {
        let mut roster = self.membership.clone();
        if roster.voters.is_empty() || roster.addresses.contains_key(&id) {
            roster.addresses.extend(self.advertised.clone().map(|address| (id, address)));
        }
        roster
    }

    fn roster(&self) -> &Membership {
        if self.membership.voters.is_empty() { &self.hearsay } else { &self.membership }
    }
}

pub struct Network {
    pub id: MemberId,
    pub incarnation: u64,
    pub sent_bytes: AtomicU64,
    group: GroupId,
    generations: Arc<Generations>,
    tls: Option<tls::Context>,
    runtime: Handle,
    events: mpsc::Sender<Event>,
    state: Mutex<State>,
}

pub fn listen(config: &PeerConfig) -> Result<TcpListener, PeerError> {
    if config.tls.is_none() && !config.listen.ip().is_loopback() {
        return Err(PeerError::TlsRequired(config.listen));
    }
    let listener = TcpListener::bind(config.listen);
    let listener = listener.and_then(|listener| listener.set_nonblocking(true).map(|()| listener));
    listener.map_err(|error| PeerError::Listen(config.listen, error))
}

impl Network {
    pub fn new(
        config: &PeerConfig,
        incarnation: u64,
        generations: Arc<Generations>,
        tls: Option<tls::Context>,
        runtime: &Handle,
        events: mpsc::Sender<Event>,
    ) -> Arc<Self> {
        let state = Mutex::new(State {
            blocked: config.blocked.clone(),
            advertised: config.advertise.clone(),
            ..State::default()
        });
        let (id, group, runtime) = (config.id, config.group, runtime.clone());
        let sent_bytes = 0.into();
        Arc::new(Self {
            id,
            incarnation,
            sent_bytes,
            group,
            generations,
            tls,
            runtime,
            events,
            state,
        })
    }

    pub fn set_membership(&self, membership: &Membership) {
        self.state.lock().membership = membership.clone();
    }

    pub fn set_has_quorum(&self, has_quorum: bool) {
        self.state.lock().has_quorum = has_quorum;
    }

    pub fn reload_certificates(&self) -> Result<(), PeerError> {
        self.tls.as_ref().map_or(Ok(()), tls::Context::reload)
    }

    pub fn roster(&self) -> Membership {
        self.state.lock().roster().clone()
    }

    fn hear_of(&self, roster: Membership) {
        if roster.is_valid() {
            self.state.lock().hearsay = roster;
        }
    }

    /// Where `member` may be found: by this log, and by hearsay in case this log is out of date.
    /// The last hearsay may be as old, so a member that is calling is also asked where it says.
    fn addresses(&self, member: MemberId) -> Vec<String> {
        let state = self.state.lock();
        let known = [&state.membership, &state.hearsay].map(|list| list.addresses.get(&member));
        let mut addresses: Vec<String> = known.into_iter().flatten().cloned().collect();
        addresses.extend(state.callers.get(&member).and_then(|caller| caller.address.clone()));
        addresses.dedup();
        addresses
    }

    /// Keeps a link to every member, and to any other that is calling this one, unless that was
    /// removed or expelled. It then calls again, and is told so.
    pub fn tend_links(self: &Arc<Self>) {
        let state = &mut *self.state.lock();
        let Membership { removed, expelled, .. } = &state.membership;
        state.callers.retain(|member, _| !removed.contains(member) && !expelled.contains(member));
        let members = state.roster().addresses.keys().chain(state.callers.keys());
        let wanted: Vec<MemberId> = members.copied().filter(|&member| member != self.id).collect();
        state.links.retain(|member, link| {
            let is_wanted = wanted.contains(member);
            if !is_wanted {
                link.close();
            }
            is_wanted
        });
        for member in wanted {
            state.links.entry(member).or_insert_with(|| Link::open(self, member));
        }
    }

    /// The members by the roster, and any other that is calling this one.
    pub fn linked(&self) -> Vec<MemberId> {
        self.state.lock().links.keys().copied().collect()
    }

    /// Why other members turn this one away.
    pub fn trouble(&self) -> Vec<String> {
        self.state.lock().links.values().filter_map(|link| link.trouble()).take(1).collect()
    }

    /// Whether another member turns this one away as removed. Its own log may never show that.
    pub fn is_told_of_removal(&self) -> bool {
        self.state.lock().links.values().any(|link| link.tells_of_removal.load(Relaxed))
    }

    pub fn send(&self, to: MemberId, message: Message) {
        let (lane, frame, mut unsent) =
            (message.lane(), Outgoing::message(message), Unsent::default());
        if let Some(link) = self.state.lock().links.get(&to) {
            link.send(lane, frame, &mut unsent);
        }
    }

    pub fn tell(&self, to: Option<MemberId>, channel: u8, note: &Bytes) {
        self.queue_note(to, channel, note, &mut Unsent::default());
    }

    pub fn queue_note(&self, to: Option<MemberId>, channel: u8, note: &Bytes, unsent: &mut Unsent) {
        let lane = if note.len() > CONTROL_NOTE_BYTES_MAX { Lane::Bulk } else { Lane::Control };
        let state = self.state.lock();
        for (member, link) in &state.links {
            if to.map_or(state.roster().addresses.contains_key(member), |to| to == *member) {
                link.send(lane, Outgoing::note(channel, note.clone()), unsent);
            }
        }
    }

    pub fn is_connected(&self, member: MemberId) -> bool {
        self.state.lock().callers.contains_key(&member)
    }

    pub fn listen(&self, channel: u8) -> mpsc::Receiver<(MemberId, Bytes)> {
        let (sender, receiver) = mpsc::channel(NOTES_MAX);
        self.listen_with(channel, Arc::new(move |from, note| drop(sender.try_send((from, note)))));
        receiver
    }

    pub fn listen_with(&self, channel: u8, listener: Listener) {
        self.state.lock().channels.insert(channel, listener);
    }

    pub fn streams(&self) -> mpsc::Receiver<(MemberId, Stream)> {
        let (sender, receiver) = mpsc::channel(STREAMS_MAX);
        self.state.lock().streams = Some(sender);
        receiver
    }

    pub async fn open_stream(self: &Arc<Self>, to: MemberId) -> Result<Stream, PeerError> {
        if self.state.lock().blocked.contains(&to) && !self.relayed().contains(&to) {
            return Err(PeerError::Unreachable(to, "it is blocked".into()));
        }
        let stream = outlast_duplicate(|| self.reach(to, Purpose::Stream)).await;
        stream.map_err(|it| PeerError::Unreachable(to, it.to_string()))
    }

    /// See [`crate::Visitor::call`].
    pub async fn call_anyone_at(self: &Arc<Self>, address: &str) -> Result<Option<Stream>, String> {
        match outlast_duplicate(|| self.dial(address, None, Purpose::Stream)).await {
            Ok(stream) => Ok(Some(stream)),
            // A block rehearses silence.
            Err(DialError::Absent(_) | DialError::Refused(Refusal::Blocked)) => Ok(None),
            Err(DialError::Refused(Refusal::OtherGroup(_))) => Ok(None),
            Err(error) => Err(error.to_string()),
        }
    }

    pub fn block(&self, members: &[MemberId]) {
        self.state.lock().blocked = members.to_vec();
    }

    /// Frees what is queued and ends every listener's stream of notes.
    pub fn close(&self) {
        *self.state.lock() = State::default();
    }

    /// Asks the seeds who is in the group, whenever there is no quorum.
    pub async fn consult(
        self: Arc<Self>,
        seeds: Vec<String>,
        mut status: watch::Receiver<PeerStatus>,
    ) {
        for seed in seeds.iter().cycle() {
            if status.wait_for(|status| !status.has_quorum).await.is_err() {
                return;
            }
            if let Err(error) = self.dial(seed, None, Purpose::Roster).await {
                tracing::debug!("could not consult {seed}: {error}");
            }
            tokio::time::sleep(CONSULT_EVERY).await;
        }
    }
}

/// Just after a restart, the other may not have noticed that the old process is gone.
async fn outlast_duplicate<F>(dial: impl Fn() -> F) -> Result<Stream, DialError>
where
    F: Future<Output = Result<Stream, DialError>>,
{
    let began = Instant::now();
    loop {
        match dial().await {
            Err(DialError::Refused(Refusal::Duplicate)) if began.elapsed() < DUPLICATE_WAIT_MAX => {
                tokio::time::sleep(REDIAL_WAIT_MAX).await;
            }
            dialled => return dialled,
        }
    }
}
