//! Turns a member's settings into what each of its parts is started with.

use std::sync::Arc;
use std::time::Duration;

use interlock_gateway::{GatewayConfig, GatewayLimits};
use interlock_peer::transfer::DatabaseFiles;
use interlock_peer::{DiskTrust, GroupId, PeerConfig, PeerTls, Timing};
use interlock_replicator::{Hooks, ReplicatorConfig};
use interlock_writeset::Spool;
use nix::sys::resource::{Resource, getrlimit};
use nix::sys::statvfs::statvfs;

use crate::config::{Config, Sizing};
use crate::data_dir::{CERTIFIER, LOG, PG};
use crate::error::Result;
use crate::member::Member;
use crate::postgres::{PORT, Postgres};
use crate::{extensions, secret};

/// A restart certifies at most this much log again. Each checkpoint writes the whole history, so
/// it should not come much more often.
const CHECKPOINT_BYTES_MAX: u64 = 256 << 20;

/// File descriptors for the log, the other members, HTTP, and connections on their way to a loop.
const OWN_DESCRIPTORS: usize = 2048;

/// Its socket, a copy while that is full, and the socket on which it asks the member.
const DESCRIPTORS_PER_BACKEND: usize = 3;

/// The group's id, from settings that have been validated.
pub fn group_id(config: &Config) -> GroupId {
    GroupId(config.group_id().expect("the settings were validated"))
}

/// `log_retention`, but at most half of the log's own volume. All members write the same log, so
/// volumes that it outgrew would be full at the same moment.
fn log_retention_bytes(Member { config, dir, .. }: &Member) -> u64 {
    let volume = config.log_dir.as_ref().and_then(|_| statvfs(&dir.path(LOG)).ok());
    let half = volume.map(|it| it.blocks() * it.fragment_size() / 2).filter(|&bytes| bytes > 0);
    config.replication.log_retention.0.min(half.unwrap_or(u64::MAX))
}

/// The peer's configuration. `files` is what was found in the data directory.
pub fn peer(member: &Member, files: DatabaseFiles) -> Result<PeerConfig> {
    let Member { config, sizing, dir, .. } = member;
    let peers = &config.peers;
    peers.key.as_deref().map(secret::read).transpose()?;
    let tls = peers.authority.clone().zip(peers.certificate.clone()).zip(peers.key.clone());
    Ok(PeerConfig {
        id: config.id,
        group: group_id(config),
        formats: crate::FORMATS,
        log_dir: dir.path(LOG),
        // Until the supervisor has seen that the files fit the log.
        holds_state: false,
        disk_trust: DiskTrust {
            witness_file: Some(config.witness_file()),
            // Without a database, nothing would show that the log is a copy.
            never_rolled_back: config.replication.disk_never_rolled_back && files.has_database,
            state: files.own_checkpoint(),
        },
        listen: peers.listen,
        seeds: peers.seeds.clone(),
        tls: tls.map(|((authority, certificate), key)| PeerTls { authority, certificate, key }),
        retention_bytes: log_retention_bytes(member),
        timing: Timing::default(),
        real_time_cores: sizing.real_time_cores.clone(),
        blocked: member.blocked(),
    })
}

/// The replicator's configuration.
pub fn replicator(member: &Member) -> ReplicatorConfig {
    let Config { replication, .. } = &member.config;
    let sizing = &member.sizing;
    ReplicatorConfig {
        member: member.config.id,
        group: group_id(&member.config).0,
        dir: member.dir.path(CERTIFIER),
        log_dir: member.dir.path(LOG),
        socket_dir: member.postgres.socket_dir(),
        port: PORT,
        database: member.config.database.clone(),
        postgres_major: member.postgres_major().unwrap_or_default(),
        appliers: sizing.appliers,
        real_time_cores: sizing.real_time_cores.clone(),
        checkpoint_bytes: (log_retention_bytes(member) / 4).clamp(1, CHECKPOINT_BYTES_MAX),
        spool_dir: member.dir.path(PG).join(Spool::DIRECTORY),
        log_retention_bytes: log_retention_bytes(member),
        staleness_max: Duration::from_millis(replication.staleness_max_ms),
        has_failed_before: member.status().failures > 0,
        records_batches: member.config.archive.is_some(),
    }
}

/// The callbacks by which the replicator reaches the rest of the member. The member holds the
/// replicator and these hold the member, until the supervisor lets go.
pub fn hooks(member: &Arc<Member>) -> Hooks {
    let gateway = member.gateway.clone();
    let asked = member.clone();
    let marked = member.clone();
    let asker = member.clone();
    let lister = member.clone();
    let dir = member.dir.clone();
    let sessions = member.gateway.clone();
    Hooks {
        preempt: Box::new(move |pid, seen_at, table| gateway.preempt(pid, seen_at, table)),
        sessions: Box::new(move |ask| sessions.answer(ask)),
        status: Box::new(move || asked.status_json()),
        mark: Box::new(move |token, position| Box::pin(marked.marks.reached(token, position))),
        format: Box::new(move |format| dir.raise_format(format).map_err(|error| error.to_string())),
        crashes: member.crashes.clone(),
        clients: Box::new(move |(only, request)| {
            let member = lister.clone();
            Box::pin(async move { crate::clients::ask(&member, only, request).await })
        }),
        extensions: Box::new(move |()| {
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

/// The gateway's configuration.
pub fn gateway(config: &Config, sizing: &Sizing, postgres: &Postgres) -> Result<GatewayConfig> {
    let clients = &config.clients;
    let defaults = GatewayLimits::default();
    let tls = clients.certificate.clone().zip(clients.key.clone());
    clients.key.as_deref().map(secret::read).transpose()?;
    let clients_max = clients.connections_max.unwrap_or(defaults.clients_max);
    let sockets_max = client_sockets_max(sizing);
    Ok(GatewayConfig {
        member: config.id,
        load_balance: clients.load_balance,
        listen: clients.listen,
        proxies: clients.proxies.clone(),
        ignore_hba: clients.ignore_hba,
        socket_dir: postgres.socket_dir(),
        port: PORT,
        database: config.database.clone(),
        loops: sizing.loops,
        cores: sizing.loop_cores.clone(),
        limits: GatewayLimits {
            backends_max: sizing.backends_max,
            held_bytes_max: sizing.memory.0 as usize / 4,
            running_max: clients.running_max.unwrap_or(defaults.running_max),
            clients_max: clients_max.min(sockets_max - sockets_max / 16),
            sockets_max,
            queue_wait_max: clients
                .queue_wait_max_ms
                .map_or(defaults.queue_wait_max, Duration::from_millis),
            ..defaults
        },
        tls: tls.map(|(certificate, key)| interlock_gateway::ClientTls {
            certificate,
            key,
            required: clients.require_tls,
        }),
    })
}
