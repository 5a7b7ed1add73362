//! The state that the replicator's tasks and its callers share, which the code calls `shared`.
//! `in_flight.rs`, `freshness.rs` and `tasks.rs` have the methods for their parts of it.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU16, AtomicU64};
use std::time::{Duration, Instant};

use bytes::Bytes;
use interlock_certifier::Reservation;
use interlock_peer::{BusyPoll, Index, Peer, PeerStatus};
use interlock_writeset::{FormatVersion, MemberId, Position, Reserver, Timeline, codec};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};

use crate::fences::EarlyWorkers;
use crate::flow::{GOSSIP_CHANNEL, ServiceMonitor};
use crate::freshness::Freshness;
use crate::history::Archive;
use crate::in_flight::InFlight;
use crate::jobs::{Coordinator, GroupView, Job, Pacing};
use crate::locks::GroupLocks;
use crate::state_machine::StateMachine;
use crate::stats::SlowAppliers;
use crate::tasks::Tasks;
use crate::voiding::Voiding;
use crate::{Failure, Hooks, ReplicatorConfig, ReplicatorCounters, ServiceState};

/// How much of the log is visible in PostgreSQL.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Applied {
    pub position: Position,
    /// The last entry whose commands are all applied.
    pub index: Index,
}

/// Whether a leader with a quorum is known.
pub fn has_leader(status: &PeerStatus) -> bool {
    status.has_quorum && status.leader.is_some()
}

/// What one replicator knows, apart from what only its apply loop needs.
pub struct ReplicatorState {
    pub config: ReplicatorConfig,
    pub peer: Peer,
    pub hooks: Hooks,
    pub applied: watch::Sender<Applied>,
    /// Writers are answered up to this position.
    pub pace: watch::Sender<Position>,
    /// Who has a reservation, as far as the log has been read, and for a fence its member.
    pub reservations: watch::Sender<Vec<(Reserver, Option<MemberId>)>>,
    /// The open jobs, as far as the log has been read.
    pub jobs: watch::Sender<Vec<Job>>,
    /// What the members have announced, as far as the log has been read.
    pub postgres_versions: watch::Sender<crate::PostgresVersions>,
    /// What this member wants the log to say of it.
    pub own_postgres_version: watch::Sender<crate::PostgresVersion>,
    pub coordinator: Mutex<Coordinator>,
    pub pacing: Pacing,
    pub early_workers: EarlyWorkers,
    machine_requests: mpsc::Sender<oneshot::Sender<StateMachine>>,
    pub archive: Archive,
    pub locks: Arc<GroupLocks>,
    pub voiding: Voiding,
    /// The timeline of the last entry that was read.
    pub timeline: Mutex<Timeline>,
    /// Keeps the replicator's thread awake while a queue for a hot row is waiting for it.
    pub busy_poll: BusyPoll,
    /// Whether the last turn at a hot row was read from the log together with no other commit.
    pub is_log_quiet: AtomicBool,
    pub service_states: watch::Sender<ServiceState>,
    pub monitor: Mutex<ServiceMonitor>,
    gossip: Mutex<mpsc::Receiver<(MemberId, Bytes)>>,
    pub tally: Mutex<ReplicatorCounters>,
    pub slow_appliers: Mutex<SlowAppliers>,
    /// The cap on commits applied each second, or 0 for none.
    pub apply_rate: AtomicU64,
    /// A copy of the value in `service_states`, which takes no lock to read.
    service_state: AtomicU8,
    /// [`has_leader`], as of flow control's last tick.
    pub has_leader: AtomicBool,
    /// The format of the last entry that was read.
    format: AtomicU16,
    started: Instant,
    pub in_flight: InFlight,
    pub freshness: Freshness,
    pub tasks: Tasks,
}

impl ReplicatorState {
    pub fn new(
        config: ReplicatorConfig,
        peer: Peer,
        hooks: Hooks,
        locks: Arc<GroupLocks>,
        machine_requests: mpsc::Sender<oneshot::Sender<StateMachine>>,
    ) -> Self {
        Self {
            postgres_versions: watch::Sender::default(),
            own_postgres_version: watch::Sender::new(crate::PostgresVersion {
                runs: config.postgres_major,
                intends: config.postgres_major,
            }),
            monitor: Mutex::new(ServiceMonitor::new(config.staleness_max)),
            gossip: Mutex::new(peer.listen(GOSSIP_CHANNEL)),
            config,
            peer,
            hooks,
            applied: watch::Sender::default(),
            pace: watch::Sender::new(Position(u64::MAX)),
            reservations: watch::Sender::default(),
            jobs: watch::Sender::default(),
            coordinator: Mutex::default(),
            pacing: Pacing::default(),
            early_workers: EarlyWorkers::default(),
            machine_requests,
            archive: Archive::default(),
            locks,
            voiding: Voiding::default(),
            timeline: Mutex::default(),
            busy_poll: BusyPoll::default(),
            is_log_quiet: AtomicBool::new(false),
            service_states: watch::Sender::new(ServiceState::Recovering),
            tally: Mutex::default(),
            slow_appliers: Mutex::default(),
            apply_rate: AtomicU64::new(0),
            service_state: AtomicU8::new(ServiceState::Recovering as u8),
            has_leader: AtomicBool::new(false),
            format: AtomicU16::new(0),
            started: Instant::now(),
            in_flight: InFlight::default(),
            freshness: Freshness::default(),
            tasks: Tasks::default(),
        }
    }

    /// The clock that the flow control cores are fed.
    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }

    /// The format that the log is known to have reached. Whatever this member proposes from now on
    /// follows that raise in the log, so it may use this format, and so may any other message.
    pub fn format(&self) -> FormatVersion {
        FormatVersion(self.format.load(SeqCst))
    }

    /// Goes on to `format`, once the data directory is marked so that no older release opens it.
    pub fn adopt_format(&self, format: FormatVersion) -> Result<(), Failure> {
        (self.hooks.format)(format).map_err(Failure::Disk)?;
        self.format.store(format.0, SeqCst);
        Ok(())
    }

    pub fn service_state(&self) -> ServiceState {
        ServiceState::ALL[usize::from(self.service_state.load(SeqCst))]
    }

    /// Changes the service state, unless the replicator has stopped.
    pub fn set_service_state(&self, service_state: ServiceState) {
        self.service_states.send_if_modified(|current| {
            let changes = *current != service_state && *current != ServiceState::Stopped;
            if changes {
                *current = service_state;
                self.service_state.store(service_state as u8, SeqCst);
            }
            changes
        });
    }

    /// Waits until the member is not online, and says what it is instead.
    pub async fn out_of_service(&self) -> ServiceState {
        let mut service_states = self.service_states.subscribe();
        let found =
            service_states.wait_for(|&service_state| service_state != ServiceState::Online).await;
        found.map_or(ServiceState::Stopped, |service_state| *service_state)
    }

    /// A copy of the state machine as far as the log has been read, unless the replicator has stopped.
    pub async fn state_machine(&self) -> Option<StateMachine> {
        let (request, answer) = oneshot::channel();
        self.machine_requests.send(request).await.ok()?;
        answer.await.ok()
    }

    /// Waits until this entry of the log is wholly applied.
    pub async fn applied_through(&self, index: Index) {
        let _ = self.applied.subscribe().wait_for(|applied| applied.index >= index).await;
    }

    /// Shares the certifier's reservations, if they have changed.
    pub fn set_reservations(&self, all: &[Reservation]) {
        let active = all.iter().map(|it| (it.by, it.expires_with.map(|(member, _)| member)));
        if !self.reservations.borrow().iter().copied().eq(active.clone()) {
            self.reservations.send_replace(active.collect());
        }
    }

    /// Shares the open jobs, if they have changed.
    pub fn set_jobs(&self, open: &[Job]) {
        if *self.jobs.borrow() != open {
            self.jobs.send_replace(open.to_vec());
        }
    }

    /// Waits until this fence or job has no reservation.
    pub async fn reservation_ended(&self, by: Reserver) {
        let _ = self.reservations.subscribe().wait_for(|all| all.iter().all(|it| it.0 != by)).await;
    }

    /// Which members serve, as far as this one knows. It counts itself as online.
    pub fn group_view(&self) -> GroupView {
        self.hear_gossip();
        let members: Vec<_> = self.peer.status().borrow().addresses.keys().copied().collect();
        let me = self.config.member;
        let monitor = self.monitor.lock();
        let now = self.now();
        let state_of = |id| {
            if id == me { Some(ServiceState::Online) } else { monitor.service_state_of(now, id) }
        };
        let that_are =
            |state| members.iter().copied().filter(|&id| state_of(id) == Some(state)).collect();
        GroupView {
            me,
            incarnation: self.peer.incarnation(),
            online: that_are(ServiceState::Online),
            lagging: that_are(ServiceState::Lagging),
            is_disk_short: false,
        }
    }

    /// Takes in the gossip that has arrived. It wakes nobody, and waits until someone asks.
    pub fn hear_gossip(&self) {
        let mut arrived = self.gossip.lock();
        while let Ok((member, bytes)) = arrived.try_recv() {
            if let Ok(heard) = codec::decode(&bytes) {
                self.monitor.lock().hear(self.now(), member, heard);
            }
        }
    }
}
