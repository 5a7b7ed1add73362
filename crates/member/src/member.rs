//! A running member's parts, and its status. The supervisor replaces the parts, and other tasks
//! look them up here.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use interlock_gateway::{Freeze, Gateway};
use interlock_peer::transfer::Recipient;
use interlock_peer::{Peer, PeerStatus};
use interlock_replicator::{Crashes, Replicator, ServiceState};
use interlock_writeset::{MemberId, Position};
use parking_lot::Mutex;

use crate::archive::ArchiveStatus;
use crate::check::Marks;
use crate::check::background::{self, Comparison};
use crate::config::Sizing;
use crate::data_dir::{DataDir, PG};
use crate::error::{Error, Result, failed};
use crate::faults::{self, Faults};
use crate::history::{Event, EventKind, History};
use crate::peer_rpc::{self, PeerRequest};
use crate::postgres::{Postgres, major_of_database};
use crate::transfer::Donations;
use crate::{
    Config, Expiries, Listeners, MemberListing, Stall, StallCause, State, Status, Transfer,
};

/// Within the time that a client gives its own member.
const STATUS_WAIT_MAX: Duration = Duration::from_secs(1);

const GATEWAY_FROZEN: &str = "a thread of the gateway has frozen";

/// A running member, shared by its supervisor, its HTTP server and its answers to other members.
pub struct Member {
    pub config: Config,
    /// Worked out once, so that all parts are sized from the same view of the machine.
    pub sizing: Sizing,
    pub dir: Arc<DataDir>,
    pub postgres: Postgres,
    pub gateway: Gateway,
    pub donations: Donations,
    pub recipient: Mutex<Recipient>,
    /// Held by whoever writes in the directory `incoming`.
    pub incoming: Arc<tokio::sync::Mutex<()>>,
    pub marks: Marks,
    pub history: History,
    pub comparison: Comparison,
    pub crashes: Arc<Mutex<Crashes>>,
    pub expiries: Mutex<Expiries>,
    pub archive: Mutex<ArchiveStatus>,
    parts: Mutex<Parts>,
}

#[derive(Clone, Default)]
struct Parts {
    peer: Option<Peer>,
    replicator: Option<Replicator>,
    postgres_pid: Option<u32>,
    /// While this is set, the supervisor speaks for the member; otherwise the replicator does.
    phase: Option<(State, String)>,
    is_gateway_frozen: bool,
    transfer: Option<Transfer>,
    /// Where the last replicator got to.
    applied: Position,
    failures: u64,
    stall: Option<Stall>,
    stalls: u64,
    faults: Faults,
}

impl Member {
    /// Makes a member whose log is not yet open.
    pub fn new(
        config: Config,
        sizing: Sizing,
        dir: Arc<DataDir>,
        postgres: Postgres,
        gateway: Gateway,
        expiries: Expiries,
    ) -> Self {
        let parts = Parts {
            phase: Some((State::Starting, "opening the log".into())),
            faults: Faults { blocked: config.peers.blocked.clone(), ..Faults::default() },
            ..Parts::default()
        };
        Self {
            comparison: Comparison::load(&dir),
            config,
            sizing,
            dir,
            postgres,
            gateway,
            donations: Donations::default(),
            recipient: Mutex::new(Recipient::new(rand::random())),
            incoming: Arc::default(),
            marks: Marks::default(),
            history: History::default(),
            crashes: Arc::default(),
            expiries: Mutex::new(expiries),
            archive: Mutex::default(),
            parts: Mutex::new(parts),
        }
    }

    /// The peer, or an error while the log is closed.
    pub fn peer(&self) -> Result<Peer> {
        let peer = self.parts.lock().peer.clone();
        peer.ok_or_else(|| self.not_now())
    }

    /// The replicator, or an error while there is none.
    pub fn replicator(&self) -> Result<Replicator> {
        let replicator = self.parts.lock().replicator.clone();
        replicator.ok_or_else(|| self.not_now())
    }

    fn not_now(&self) -> Error {
        Error::Failed(format!("member {} is {}", self.config.id, self.state()))
    }

    /// Installs or removes the peer, and returns the one before.
    pub fn replace_peer(&self, peer: Option<Peer>) -> Option<Peer> {
        let mut parts = self.parts.lock();
        peer.iter().for_each(|peer| peer.block(&parts.faults.blocked));
        std::mem::replace(&mut parts.peer, peer)
    }

    /// Installs or removes the replicator, and returns the one before.
    pub fn replace_replicator(&self, replicator: Option<Replicator>) -> Option<Replicator> {
        let mut parts = self.parts.lock();
        replicator.iter().for_each(|replicator| replicator.set_apply_rate(parts.faults.apply_rate));
        let last = std::mem::replace(&mut parts.replicator, replicator)?;
        parts.applied = last.stats().applied;
        Some(last)
    }

    pub fn set_postgres_pid(&self, pid: Option<u32>) {
        self.parts.lock().postgres_pid = pid;
    }

    /// The major version of its database, unless it has none.
    pub fn postgres_major(&self) -> Option<u32> {
        major_of_database(&self.dir.path(PG))
    }

    pub fn count_failure(&self) {
        self.parts.lock().failures += 1;
    }

    /// Injects a fault: caps the transactions applied each second. Zero lifts the cap.
    pub fn slow(&self, apply_rate: u64) {
        let mut parts = self.parts.lock();
        parts.faults.apply_rate = apply_rate;
        parts.replicator.iter().for_each(|replicator| replicator.set_apply_rate(apply_rate));
    }

    /// Injects a fault: freezes one of the gateway's event loops.
    pub async fn freeze(&self, how: Freeze) {
        self.parts.lock().faults.has_frozen_loop = true;
        self.gateway.freeze(how).await;
    }

    /// The members whose traffic is dropped.
    pub fn blocked(&self) -> Vec<MemberId> {
        self.parts.lock().faults.blocked.clone()
    }

    /// Injects a fault: drops all traffic from exactly these members.
    pub fn block(&self, members: Vec<MemberId>) {
        let mut parts = self.parts.lock();
        parts.peer.iter().for_each(|peer| peer.block(&members));
        parts.faults.blocked = members;
    }

    /// Says what the supervisor is busy with, in the status and, if it is news, in the log.
    pub fn enter(&self, state: State, reason: &str) {
        let phase = Some((state, reason.to_owned()));
        let mut parts = self.parts.lock();
        parts.transfer = None;
        if std::mem::replace(&mut parts.phase, phase.clone()) == phase {
            return;
        }
        drop(parts);
        if state == State::Stopped {
            let text = format!("Member {} has stopped: {reason}", self.config.id);
            self.history.record(Event { kind: EventKind::Failure, text });
        }
        match state {
            State::Stopped => tracing::error!(%state, "{state}: {reason}"),
            _ => tracing::info!(%state, "{state}: {reason}"),
        }
    }

    /// Leaves it to the replicator to say what state the member is in.
    pub fn serve(&self) {
        self.parts.lock().phase = None;
    }

    /// While this is set, the member is `stopped` whatever its other parts say.
    pub fn set_gateway_frozen(&self, is_frozen: bool) {
        let was_frozen = std::mem::replace(&mut self.parts.lock().is_gateway_frozen, is_frozen);
        if is_frozen && !was_frozen {
            tracing::error!(state = %State::Stopped, "{}: {GATEWAY_FROZEN}", State::Stopped);
        }
    }

    /// Puts `stall` in the status, and counts it if it is new.
    pub fn show_stall(&self, stall: Option<Stall>) {
        let mut parts = self.parts.lock();
        parts.stalls += u64::from(parts.stall.is_none() && stall.is_some());
        parts.stall = stall;
    }

    /// Puts the progress of a state transfer in the status.
    pub fn show_transfer(&self, transfer: Transfer) {
        self.parts.lock().transfer = Some(transfer);
    }

    /// The member's state: the supervisor's phase if it has one, and otherwise the replicator's
    /// state.
    pub fn state(&self) -> State {
        self.parts.lock().state()
    }

    /// The other members, as far as this one knows them.
    pub fn others(&self) -> Vec<MemberId> {
        let Ok(peer) = self.peer() else { return Vec::new() };
        let group = peer.status().borrow().clone();
        group.addresses.into_keys().filter(|&id| id != self.config.id).collect()
    }

    /// Gathers the status of all parts.
    pub fn status(&self) -> Status {
        let parts = self.parts.lock().clone();
        let group = parts.peer.as_ref().map(|peer| peer.status().borrow().clone());
        let group = group.unwrap_or_default();
        let replication = parts.replicator.as_ref().map(Replicator::stats);
        let expiries = *self.expiries.lock();
        let archive = self.config.archive.as_ref().map(|_| self.archive.lock().clone());
        Status {
            id: self.config.id,
            group: self.config.group.clone(),
            version: crate::RELEASE.to_owned(),
            format: group.format,
            supported_formats: crate::FORMATS,
            newest_formats: group.newest_formats.clone(),
            pid: std::process::id(),
            postgres_pid: parts.postgres_pid,
            postgres_version: self.postgres_major(),
            state: parts.state(),
            reason: parts.reason(&group),
            stall: parts.stall.clone(),
            stalls: parts.stalls,
            injected_faults: faults::in_force(&self.config, &parts.faults),
            comparison: background::status(self),
            warning: expiries.warning(SystemTime::now()).or_else(|| archive.as_ref()?.warning()),
            leader: group.leader == Some(self.config.id),
            leader_id: group.leader,
            term: group.term,
            suspect: group.suspect,
            voters: group.voters,
            learners: group.learners,
            addresses: group.addresses,
            listen: Some(Listeners {
                clients: self.config.clients.listen,
                http: self.config.http.listen,
            }),
            applied: replication.as_ref().map_or(parts.applied, |stats| stats.applied),
            lag: replication.as_ref().map_or(0, |stats| stats.lag),
            transfer: parts.transfer,
            donating_to: self.donations.recipient(),
            failures: parts.failures,
            disk_free_bytes: self.dir.free_bytes(),
            certificates_expire: expiries,
            log: parts.peer.as_ref().map(Peer::log_stats).unwrap_or_default(),
            replication,
            archive,
            gateway: self.gateway.stats(),
        }
    }

    /// The body of `GET /status`.
    pub fn status_json(&self) -> String {
        serde_json::to_string(&self.status()).expect("a status is plain data")
    }

    /// Asks every member for its status.
    pub async fn group(&self) -> Vec<MemberListing> {
        let ask = async |id| {
            let mut stream = peer_rpc::request(&self.peer()?, id, PeerRequest::Status).await?;
            let json: String = peer_rpc::receive(&mut stream).await?;
            serde_json::from_str(&json).map_err(failed("understand it"))
        };
        let listing = async |id| MemberListing {
            id,
            status: peer_rpc::within(STATUS_WAIT_MAX, ask(id)).await.ok(),
        };
        let mut group = join_all(self.others().into_iter().map(listing)).await;
        group.push(MemberListing { id: self.config.id, status: Some(self.status()) });
        group.sort_by_key(|listing| listing.id);
        group
    }
}

impl Parts {
    fn state(&self) -> State {
        match (&self.phase, self.replicator.as_ref().map(Replicator::service_state)) {
            _ if self.is_gateway_frozen => State::Stopped,
            (Some((state, _)), _) => *state,
            (None, Some(ServiceState::Recovering)) => State::Recovering,
            (None, Some(ServiceState::Online)) => State::Online,
            (None, Some(ServiceState::Lagging)) => State::Lagging,
            (None, Some(ServiceState::Minority)) => State::Minority,
            (None, Some(ServiceState::Stuck)) => State::Stuck,
            (None, Some(ServiceState::Stopped) | None) => State::Stopped,
        }
    }

    fn reason(&self, group: &PeerStatus) -> Option<String> {
        let own = match (&self.phase, self.state()) {
            _ if self.is_gateway_frozen => GATEWAY_FROZEN,
            (Some((_, reason)), _) => reason,
            (None, State::Recovering) if group.has_quorum => "replaying the log",
            (None, State::Recovering | State::Minority) => "not in touch with a majority",
            (None, State::Online | State::Stuck) if let Some(stall) = &self.stall => {
                return Some(stall.to_string());
            }
            (None, State::Stuck) => "a commit could not be applied",
            (None, State::Lagging)
                if let Some(stall) = &self.stall
                    && stall.cause == StallCause::ApplierBlocked =>
            {
                return Some(stall.to_string());
            }
            (None, State::Lagging) => {
                "slower than the majority, in applying or by its disk or link"
            }
            _ => return None,
        };
        Some(match &group.waiting_for {
            Some(awaited) => format!("{own}; waiting for {awaited}"),
            None => own.to_owned(),
        })
    }
}
