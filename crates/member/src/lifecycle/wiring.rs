//! Turns a member's settings into what each of its parts is started with.

use std::sync::Arc;
use std::time::Duration;

use interlock_gateway::{GatewayConfig, Limits};
use interlock_peer::transfer::Files;
use interlock_peer::{DiskTrust, GroupId, PeerConfig, Timing, Tls};
use interlock_replicator::{Hooks, ReplicatorConfig};
use interlock_writeset::Spool;
use nix::sys::resource::{Resource, getrlimit};

use crate::config::{Config, Size, Sizing};
use crate::error::Result;
use crate::group::extensions;
use crate::member::Member;
use crate::postgres::{PORT, Postgres};
use crate::storage::data_dir::{CERTIFIER, DataDir, GENERATIONS, LOG, PG, RECEIPT};
use crate::storage::secret;

/// What a log keeps by default on a volume that is nine tenths full.
const NOMINAL_RETENTION: Size = Size::gigabytes(4);

/// File descriptors for the log, the other members, HTTP, and connections on their way to a loop.
const OWN_DESCRIPTORS: usize = 2048;

/// Its socket, a copy while that is full, and the socket on which it asks the member.
const DESCRIPTORS_PER_BACKEND: usize = 3;

pub fn group_id(config: &Config) -> GroupId {
    GroupId(config.group_id().expect("the settings were validated"))
}

pub fn peer(member: &Member, files: Files) -> Result<PeerConfig> {
    Ok(PeerConfig { blocked: member.blocked(), ..peer_in(&member.dir, &member.config, files)? })
}

pub fn peer_in(dir: &DataDir, config: &Config, files: Files) -> Result<PeerConfig> {
    let peers = &config.peers;
    peers.key.as_deref().map(secret::read).transpose()?;
    let tls = peers.authority.clone().zip(peers.certificate.clone()).zip(peers.key.clone());
    Ok(PeerConfig {
        id: config.id,
        group: group_id(config),
        log_dir: dir.path(LOG),
        // Until the supervisor has seen that the files fit the log.
        holds_state: false,
        disk_trust: DiskTrust {
            witness_file: Some(config.witness_file()),
            receipt_file: Some(dir.path(RECEIPT)),
            generations_file: Some(dir.path(GENERATIONS)),
            // Without a database, nothing would show that the log is a copy.
            never_rolled_back: config.replication.disk_never_rolled_back && files.has_database,
            state: files.own_checkpoint(),
        },
        listen: peers.listen,
        advertise: Some(peers.address()),
        seeds: peers.seeds.clone(),
        tls: tls.map(|((authority, certificate), key)| Tls { authority, certificate, key }),
        retention_bytes: log_retention_bytes(dir, config),
        retention_follows_room: config.replication.log_retention.is_none(),
        timing: Timing {
            replaces_slow_leader: !config.replication.keeps_slow_leader,
            ..Timing::default()
        },
        real_time_cores: Sizing::of(config).real_time_cores,
        blocked: Vec::new(),
    })
}

fn log_retention_bytes(dir: &DataDir, config: &Config) -> u64 {
    let wanted = config.replication.log_retention.unwrap_or(NOMINAL_RETENTION);
    dir.log_retention_bytes(wanted.0)
}

pub fn replicator(member: &Member) -> ReplicatorConfig {
    let Config { replication, .. } = &member.config;
    let sizing = Sizing::of(&member.config);
    ReplicatorConfig {
        records_batches: member.config.archive.is_some(),
        member: member.config.id,
        group: group_id(&member.config).0,
        dir: member.dir.path(CERTIFIER),
        log_dir: member.dir.path(LOG),
        socket_dir: member.postgres.socket_dir(),
        port: PORT,
        database: member.config.database.clone(),
        appliers: sizing.appliers,
        real_time_cores: sizing.real_time_cores,
        spool_dir: member.dir.path(PG).join(Spool::DIRECTORY),
        thresholds: interlock_link::Thresholds {
            halvings: member.config.replication.threshold_halvings.unwrap_or(0).into(),
        },
        log_retention_bytes: log_retention_bytes(&member.dir, &member.config),
        replaces_slow_leader: !replication.keeps_slow_leader,
        staleness_max: Duration::from_millis(replication.staleness_max_ms),
        fence_age_max: match replication.fence_max_ms {
            0 => Duration::MAX,
            limit_ms => Duration::from_millis(limit_ms),
        },
    }
}

/// The member holds the replicator and these hold the member, until the supervisor lets go.
pub fn hooks(member: &Arc<Member>) -> Hooks {
    let (gateway, asked, marked) = (member.gateway.clone(), member.clone(), member.clone());
    let (asker, updated) = (member.clone(), member.clone());
    let (sessions, donor) = (member.gateway.clone(), member.clone());
    Hooks {
        preempt: Box::new(move |pid, seen_at, table| gateway.preempt(pid, seen_at, table)),
        sessions: Box::new(move |ask| Box::pin(sessions.clone().answer(ask))),
        status: Box::new(move || asked.status_json()),
        mark: Box::new(move |token, position| Box::pin(marked.marks.reached(token, position))),
        long_waits: member.postgres.long_waits.sender.clone(),
        crashes: member.crashes.clone(),
        lives: member.postgres.lives.clone(),
        is_kept_elsewhere: Box::new(move |position| {
            let member = updated.clone();
            Box::pin(async move { super::minor_update::is_kept_elsewhere(&member, position).await })
        }),
        updated_recipient: Box::new(move || donor.releases.lock().updated_recipient),
        extensions: Box::new(move || {
            let member = asker.clone();
            Box::pin(async move { extensions::ask_others(&member).await })
        }),
    }
}

/// How many file descriptors clients may take, so that the member itself never runs out.
fn client_sockets_max(sizing: &Sizing) -> usize {
    let limit = getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(soft, _)| soft);
    let limit = usize::try_from(limit).unwrap_or(usize::MAX);
    let own = OWN_DESCRIPTORS + DESCRIPTORS_PER_BACKEND * sizing.backends_max;
    limit.saturating_sub(own).max(limit / 2)
}

pub fn gateway(config: &Config, postgres: &Postgres) -> Result<GatewayConfig> {
    let (clients, sizing, defaults) = (&config.clients, Sizing::of(config), Limits::default());
    let tls = clients.certificate.clone().zip(clients.key.clone());
    clients.key.as_deref().map(secret::read).transpose()?;
    let clients_max = clients.connections_max.unwrap_or(defaults.clients_max);
    let sockets_max = client_sockets_max(&sizing);
    // A lane keeps room for two statements.
    let halvings = config.replication.threshold_halvings.unwrap_or(0).min(8);
    Ok(GatewayConfig {
        member: config.id,
        load_balance: clients.load_balance,
        shared_lane: clients.shared_lane,
        force_lanes: clients.force_lanes,
        listen: clients.listen,
        hba_file: clients.hba_file.clone(),
        admits_unchecked_logins: clients.unchecked_logins,
        proxies: clients.proxies.clone(),
        socket_dir: postgres.socket_dir(),
        port: PORT,
        database: config.database.clone(),
        loops: sizing.loops,
        cores: sizing.loop_cores.clone(),
        limits: Limits {
            backends_max: sizing.backends_max,
            held_bytes_max: sizing.memory.0 as usize / 4,
            running_max: clients.running_max.unwrap_or(defaults.running_max),
            clients_max: clients_max.min(sockets_max - sockets_max / 16),
            sockets_max,
            lane_statements_max: defaults.lane_statements_max >> halvings,
            queue_wait_max: clients
                .queue_wait_max_ms
                .map_or(defaults.queue_wait_max, Duration::from_millis),
            ..defaults
        },
        tls: tls.map(|(certificate, key)| interlock_gateway::Tls {
            certificate,
            key,
            required: clients.requires_tls(),
        }),
    })
}
