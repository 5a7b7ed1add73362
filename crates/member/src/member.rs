//! The parts of a running member as they stand now. The supervisor changes them; others look.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use interlock_gateway::Gateway;
use interlock_peer::transfer::Recipient;
use interlock_peer::{Peer, PeerStatus};
use interlock_replicator::{Crashes, Replicator, Standing};
use interlock_writeset::{MemberId, Position};
use parking_lot::Mutex;

use crate::archive::ArchiveStatus;
use crate::check::Marks;
use crate::error::{Error, Result};
use crate::group::peer_rpc::{self, Request};
use crate::http::balancers::Balancers;
use crate::lifecycle::minor_update::Releases;
use crate::postgres::Postgres;
use crate::storage::data_dir::DataDir;
use crate::transfer::Donations;
use crate::{Capacity, Config, Expiries, Listing, Stall, StallCause, State, Status, Transfer};

/// Within the time that a client gives its own member.
const STATUS_WAIT_MAX: Duration = Duration::from_secs(1);

const GATEWAY_FROZEN: &str = "a thread of the gateway has frozen";

pub struct Member {
    pub config: Config,
    pub dir: Arc<DataDir>,
    pub postgres: Postgres,
    pub gateway: Gateway,
    pub donations: Donations,
    pub recipient: Mutex<Recipient>,
    /// Held by whoever writes in the directory `incoming`.
    pub incoming: Arc<tokio::sync::Mutex<()>>,
    /// The commit index when another member last took the lead to give this one its longer log.
    pub longer_log_sought_at: AtomicU64,
    pub marks: Marks,
    pub archive: Mutex<ArchiveStatus>,
    pub crashes: Arc<Mutex<Crashes>>,
    pub expiries: Mutex<Expiries>,
    pub releases: Mutex<Releases>,
    pub balancers: Mutex<Balancers>,
    /// How many drains wait for the load balancers. The member calls itself draining, but still serves.
    pub announced_drains: AtomicUsize,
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
    /// The log has yet to reach the format of the data directory's label.
    is_founding: bool,
    capacity: Capacity,
    slots: crate::Slots,
    /// Rehearsed faults, which outlast the part that they were given to.
    apply_rate: u64,
    blocked: Vec<MemberId>,
}

impl Member {
    pub fn new(
        config: Config,
        dir: Arc<DataDir>,
        postgres: Postgres,
        gateway: Gateway,
        expiries: Expiries,
    ) -> Self {
        let parts = Parts {
            phase: Some((State::Starting, "opening the log".into())),
            blocked: config.peers.blocked.clone(),
            ..Parts::default()
        };
        let (donations, incoming, marks, crashes) = Default::default();
        let (expiries, parts) = (Mutex::new(expiries), Mutex::new(parts));
        let recipient = Mutex::new(Recipient::new(rand::random()));
        Self {
            config,
            dir,
            postgres,
            gateway,
            donations,
            recipient,
            incoming,
            longer_log_sought_at: 0.into(),
            marks,
            archive: Mutex::default(),
            crashes,
            expiries,
            releases: Mutex::default(),
            balancers: Mutex::default(),
            announced_drains: 0.into(),
            parts,
        }
    }

    pub fn peer(&self) -> Result<Peer> {
        let peer = self.parts.lock().peer.clone();
        peer.ok_or_else(|| self.not_now())
    }

    pub fn replicator(&self) -> Result<Replicator> {
        let replicator = self.parts.lock().replicator.clone();
        replicator.ok_or_else(|| self.not_now())
    }

    fn not_now(&self) -> Error {
        Error::Failed(format!("member {} is {}", self.config.id, self.state()))
    }

    pub fn replace_peer(&self, peer: Option<Peer>) -> Option<Peer> {
        let mut parts = self.parts.lock();
        peer.iter().for_each(|peer| peer.block(&parts.blocked));
        std::mem::replace(&mut parts.peer, peer)
    }

    pub fn replace_replicator(&self, replicator: Option<Replicator>) -> Option<Replicator> {
        let mut parts = self.parts.lock();
        replicator.iter().for_each(|replicator| replicator.set_apply_rate(parts.apply_rate));
        let last = std::mem::replace(&mut parts.replicator, replicator)?;
        parts.applied = last.stats().applied;
        Some(last)
    }

    pub fn set_postgres_pid(&self, pid: Option<u32>) {
        self.parts.lock().postgres_pid = pid;
    }

    pub fn count_failure(&self) {
        self.parts.lock().failures += 1;
    }

    pub fn slow(&self, apply_rate: u64) {
        let mut parts = self.parts.lock();
        parts.apply_rate = apply_rate;
        parts.replicator.iter().for_each(|replicator| replicator.set_apply_rate(apply_rate));
    }

    pub fn blocked(&self) -> Vec<MemberId> {
        self.parts.lock().blocked.clone()
    }

    pub fn block(&self, members: Vec<MemberId>) {
        let mut parts = self.parts.lock();
        parts.peer.iter().for_each(|peer| peer.block(&members));
        parts.blocked = members;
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
        match state {
            State::Stopped => tracing::error!("{state}: {reason}"),
            _ => tracing::info!("{state}: {reason}"),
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
            tracing::error!("{}: {GATEWAY_FROZEN}", State::Stopped);
        }
    }

    /// While this is set, the member does not call itself `online`.
    pub fn set_founding(&self, is_founding: bool) {
        self.parts.lock().is_founding = is_founding;
    }

    pub fn is_founding(&self) -> bool {
        self.parts.lock().is_founding
    }

    pub fn show_stall(&self, stall: Option<Stall>) {
        let mut parts = self.parts.lock();
        parts.stalls += u64::from(parts.stall.is_none() && stall.is_some());
        parts.stall = stall;
    }

    pub fn show_capacity(&self, capacity: Capacity) {
        self.parts.lock().capacity = capacity;
    }

    pub fn show_slots(&self, slots: crate::Slots) {
        self.parts.lock().slots = slots;
    }

    pub fn show_transfer(&self, transfer: Transfer) {
        self.parts.lock().transfer = Some(transfer);
    }

    pub fn state(&self) -> State {
        self.state_of(&self.parts.lock()).0
    }

    /// The state that it would have, were it not joining or leaving.
    pub fn state_of_parts(&self) -> State {
        self.parts.lock().state()
    }

    /// Whether its database works, and follows a group that commits.
    pub fn could_commit(&self) -> bool {
        matches!(self.state_of_parts(), State::Online | State::Lagging)
    }

    /// The state of its parts, unless the member is joining or leaving. Then it comes with a reason.
    fn state_of(&self, parts: &Parts) -> (State, Option<&'static str>) {
        let is_learner = |peer: &Peer| peer.status().borrow().learners.contains(&self.config.id);
        let is_full = |peer: &Peer| peer.status().borrow().is_full;
        let is_draining = self.announced_drains.load(SeqCst) > 0 || self.gateway.is_draining();
        match parts.state() {
            State::Online | State::Lagging | State::Minority if is_draining => (
                State::Draining,
                Some("asked to shut down, to leave the group, or to give its database"),
            ),
            State::Online if parts.peer.as_ref().is_some_and(is_learner) => {
                (State::Recovering, Some("waiting to be made a voter"))
            }
            State::Online if parts.is_founding => {
                (State::Recovering, Some("bringing the group to its format"))
            }
            State::Lagging | State::Minority | State::Recovering
                if parts.peer.as_ref().is_some_and(is_full) =>
            {
                (State::Stopped, None)
            }
            state => (state, None),
        }
    }

    /// The replicas, as far as this member knows them.
    pub fn replicas(&self) -> Vec<MemberId> {
        self.peer().map(|peer| peer.status().borrow().replicas.clone()).unwrap_or_default()
    }

    pub fn is_replica(&self) -> bool {
        self.replicas().contains(&self.config.id)
    }

    pub fn takes_writes(&self) -> bool {
        self.state() == State::Online && self.replicator().is_ok_and(|it| !it.is_replica())
    }

    /// The other members, as far as this one knows them.
    pub fn others(&self) -> Vec<MemberId> {
        let Ok(peer) = self.peer() else { return Vec::new() };
        let group = peer.status().borrow().clone();
        group.addresses.into_keys().filter(|&id| id != self.config.id).collect()
    }

    pub fn status(&self) -> Status {
        let parts = self.parts.lock().clone();
        let group = parts.peer.as_ref().map(|peer| peer.status().borrow().clone());
        let group = group.unwrap_or_default();
        let replication = parts.replicator.as_ref().map(Replicator::stats);
        let (expiries, releases) = (*self.expiries.lock(), *self.releases.lock());
        let cuts = (replication.iter().flat_map(|it| &it.cut_off_from))
            .map(|id| format!("its link to member {id} is down, though others reach that member"));
        let archive = self.config.archive.as_ref().map(|_| self.archive.lock().clone());
        let warnings: Vec<_> = expiries
            .warning(SystemTime::now())
            .into_iter()
            .chain(cuts)
            .chain(group.contradiction())
            .chain(parts.postgres_pid.and_then(|_| releases.warning()))
            .chain(group.shortage())
            .chain(parts.capacity.warning())
            .chain(archive.as_ref().and_then(ArchiveStatus::warning))
            .chain(parts.slots.warnings())
            .collect();
        let (state, reason) = self.state_of(&parts);
        // In this order, since a log starts anew only after its database is given up.
        let log = parts.peer.as_ref().map(Peer::log_figures).unwrap_or_default();
        let holding = self.recipient.lock().holding();
        Status {
            id: self.config.id,
            group: self.config.group.clone(),
            version: crate::group::upgrade::RELEASE.to_owned(),
            format: parts.replicator.as_ref().map(Replicator::format),
            format_newest: interlock_replicator::FORMAT_NEWEST,
            pid: std::process::id(),
            postgres_pid: parts.postgres_pid,
            postgres_release: releases.running.map(|it| it.to_string()),
            is_restart_due: parts.postgres_pid.is_some() && releases.is_restart_due(),
            state,
            reason: reason.map(str::to_owned).or_else(|| parts.reason(&group)),
            stall: parts.stall.clone(),
            stalls: parts.stalls,
            warning: (!warnings.is_empty()).then(|| warnings.join("; ")),
            leader: group.leader == Some(self.config.id),
            leader_id: group.leader,
            term: group.term,
            suspect: group.suspect,
            voters: group.voters,
            learners: group.learners,
            replicas: group.replicas,
            size: group.size,
            addresses: group.addresses,
            applied: replication.as_ref().map_or(parts.applied, |stats| stats.applied),
            lag: replication.as_ref().map_or(0, |stats| stats.lag),
            transfer: parts.transfer,
            donating_to: self.donations.recipient(),
            holding,
            failures: parts.failures,
            disk_free_bytes: self.dir.free_bytes(),
            capacity: parts.capacity,
            archive,
            slots: parts.slots,
            certificates_expire: expiries,
            log,
            replication,
            gateway: self.gateway.stats(),
        }
    }

    pub fn status_json(&self) -> String {
        serde_json::to_string(&self.status()).expect("a status is plain data")
    }

    /// Asks every member for its status.
    pub async fn group(&self) -> Vec<Listing> {
        let ask = async |id| {
            peer_rpc::receive_status(peer_rpc::begin(&self.peer()?, id, Request::Status).await?)
                .await
        };
        let listing = async |id| Listing {
            id,
            status: peer_rpc::within(STATUS_WAIT_MAX, ask(id)).await.ok(),
        };
        let mut group = join_all(self.others().into_iter().map(listing)).await;
        group.push(Listing { id: self.config.id, status: Some(self.status()) });
        group.sort_by_key(|listing| listing.id);
        group
    }
}

impl Parts {
    fn state(&self) -> State {
        match (&self.phase, self.replicator.as_ref().map(Replicator::standing)) {
            _ if self.is_gateway_frozen => State::Stopped,
            (Some((state, _)), _) => *state,
            (None, Some(Standing::Recovering)) => State::Recovering,
            (None, Some(Standing::Online)) => State::Online,
            (None, Some(Standing::Lagging)) => State::Lagging,
            (None, Some(Standing::Minority)) => State::Minority,
            (None, Some(Standing::Stuck)) => State::Stuck,
            (None, Some(Standing::Stopped) | None) => State::Stopped,
        }
    }

    fn reason(&self, group: &PeerStatus) -> Option<String> {
        let own = match (&self.phase, self.state()) {
            _ if self.is_gateway_frozen => GATEWAY_FROZEN,
            (Some((_, reason)), _) => reason,
            (None, _) if group.is_full => "the disk is full, so the log takes no more entries",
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
            (None, State::Lagging) if self.replicator.iter().any(Replicator::has_stepped_aside) => {
                "it has stepped aside to give its database, and catches up afterwards"
            }
            (None, State::Lagging) if group.is_obstructed => {
                "its link to the leader carries small messages but no commits; check its MTU"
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
