//! A member's one settings file. `template.toml` explains each setting to the operator.

mod size;
mod sizing;
mod validate;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use interlock_writeset::MemberId;
use jiff::SignedDuration;
use serde::{Deserialize, Serialize};
pub use size::Size;
pub(crate) use sizing::{Sizing, check_memory};
pub(crate) use validate::{is_address, is_name};

use crate::error::{Context, Error, Result};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub id: MemberId,
    /// From [`Config::draw_group`]. Members of other groups are turned away.
    pub group: String,
    /// The one database that the group replicates.
    pub database: String,
    pub data_dir: PathBuf,
    /// A directory on another volume, under which the group's log is kept. Unset, it is in `data_dir`.
    pub log_dir: Option<PathBuf>,
    /// A directory on a tmpfs, for [`Config::witness_file`].
    #[serde(default = "default_runtime_dir")]
    pub runtime_dir: PathBuf,
    #[serde(default)]
    pub machine: Machine,
    #[serde(default)]
    pub clients: Clients,
    #[serde(default)]
    pub peers: Peers,
    #[serde(default)]
    pub http: Http,
    #[serde(default)]
    pub replication: Replication,
    /// Set if this member archives its WAL and takes backups.
    pub archive: Option<ArchiveConfig>,
    #[serde(default)]
    pub postgres: Postgres,
}

fn default_runtime_dir() -> PathBuf {
    "/run/interlock".into()
}

/// The share of the machine that is this member's. Sizes left unset are derived from it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Machine {
    /// Unset, all that the machine or its control group allows.
    pub memory: Option<Size>,
    /// How many cores to size for. Unset, all of them.
    pub cores: Option<usize>,
    /// Whether nothing else needs the cores that the member may run on, so that it can pin its loops
    /// and use real-time priority. Unset, they are taken to be unless something shows otherwise.
    pub dedicated: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Clients {
    pub listen: SocketAddr,
    pub certificate: Option<PathBuf>,
    pub key: Option<PathBuf>,
    /// Turn away clients that do not ask for TLS. Unset, it is on unless `listen` is on loopback.
    pub require_tls: Option<bool>,
    /// A `pg_hba.conf`, which says who may log in from where. Unset, every role may from anywhere.
    pub hba_file: Option<PathBuf>,
    /// Lets `local` readers log in while this member cannot check them against the newest commits. It is off
    /// because a withdrawn password then reads. See `journal/bugs/withdrawn-password-reads.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub unchecked_logins: bool,
    /// Connections from these ranges begin with a PROXY header, which gives the client's address.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub proxies: Vec<ipnet::IpNet>,
    /// Event loops, each with a pool of backends.
    pub loops: Option<usize>,
    /// Cores for the loops, each shared with that loop's backends. Empty leaves that to `machine.dedicated`.
    pub pin_to_cores: Vec<usize>,
    pub connections_max: Option<usize>,
    /// Over all loops.
    pub backends_max: Option<usize>,
    /// Short statements that one loop runs at once.
    pub running_max: Option<usize>,
    /// How long a transaction may wait for a backend before it is shed.
    pub queue_wait_max_ms: Option<u64>,
    /// Send clients on to other members when a fault has left too many here.
    pub load_balance: bool,
    /// Run simple transactions in a backend that they share.
    ///
    /// It more than halves a sale's processor time. See `journal/lane.md`.
    pub shared_lane: bool,
    /// For tests: begin every transaction in a lane that can, even where that is unlikely to pay.
    pub force_lanes: bool,
}

impl Clients {
    pub fn requires_tls(&self) -> bool {
        self.require_tls.unwrap_or(!self.listen.ip().is_loopback())
    }
}

impl Default for Clients {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 5432).into(),
            certificate: None,
            key: None,
            require_tls: None,
            hba_file: None,
            unchecked_logins: false,
            proxies: Vec::new(),
            loops: None,
            pin_to_cores: Vec::new(),
            connections_max: None,
            backends_max: None,
            running_max: None,
            queue_wait_max_ms: None,
            load_balance: true,
            shared_lane: true,
            force_lanes: false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Peers {
    pub listen: SocketAddr,
    /// The `host:port` at which the others reach this member. Unset, `listen`.
    pub advertise: Option<String>,
    /// Other members' `host:port`, by which a member with an empty disk finds its group.
    pub seeds: Vec<String>,
    /// For rehearsing partitions: members whose traffic is dropped from the start. `recover` does not
    /// call them.
    ///
    /// It gives a partition without root, and one that outlasts a restart. It is empty because it
    /// cuts the member off: leave it to `interlock dev`. There is no gain to measure. See
    /// "Partitions" in `journal/test-tooling.md`.
    pub blocked: Vec<MemberId>,
    pub authority: Option<PathBuf>,
    pub certificate: Option<PathBuf>,
    pub key: Option<PathBuf>,
}

impl Default for Peers {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 7432).into(),
            advertise: None,
            seeds: Vec::new(),
            blocked: Vec::new(),
            authority: None,
            certificate: None,
            key: None,
        }
    }
}

impl Peers {
    pub fn address(&self) -> String {
        self.advertise.clone().unwrap_or_else(|| self.listen.to_string())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Http {
    pub listen: SocketAddr,
    /// Holds the credential for administrative calls, readable by its owner only. Unset, all
    /// such calls are refused.
    pub admin_token_file: Option<PathBuf>,
}

impl Default for Http {
    fn default() -> Self {
        Self { listen: (Ipv4Addr::LOCALHOST, 8432).into(), admin_token_file: None }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Replication {
    /// How much applied log to keep for members that are away. Unless it is set, that follows the
    /// room on the log's volume.
    pub log_retention: Option<Size>,
    /// How much of the change feed a replication slot may hold back before it is lost. Unless it is
    /// set, that follows the size of the volume.
    pub slot_retention: Option<Size>,
    pub appliers: Option<usize>,
    pub write_set_max: Size,
    /// What a state transfer may send each second.
    pub transfer_rate: Size,
    /// A member that is further behind refuses writes, and reads that did not ask to be local.
    pub staleness_max_ms: u64,
    /// How long a schema change may keep writers off its tables.
    ///
    /// A limit frees other members' writers from a client that locks a table and stays idle, by
    /// aborting it. It is 0, for none, because the lock that a fence stands for does not expire in
    /// PostgreSQL, and a sound migration may be long. Set it where sales matter more than any
    /// migration. The gain was not measured. `journal/jobs.md` compares fences with reservations;
    /// no entry weighs this limit.
    pub fence_max_ms: u64,
    /// How long an applier may hang before PostgreSQL is restarted.
    #[serde(skip_serializing_if = "is_usual_hang_max")]
    pub hang_max_ms: u64,
    /// For tests: how many times to halve each size past which a transaction's locks and claims are kept
    /// in another way.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub threshold_halvings: Option<u8>,
    /// For tests: the leader does not hand over for being slow, as it may by chance on a busy machine.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub keeps_slow_leader: bool,
    /// The operator promises that this member's disk is never replaced by an older copy of itself.
    ///
    /// On, a majority resumes after a power cut on all, without the rest or an operator. It is off
    /// because no member can check the promise, and a restored disk could then lose acknowledged
    /// commits. Turn it on only where nobody restores or clones disks. The time gained was not
    /// measured, nor was its second flush for each commit. See `journal/witness.md` and
    /// `journal/bugs/one-dead-server-after-a-power-cut.md`.
    pub disk_never_rolled_back: bool,
    /// The operator promises that a power cut takes nothing from this disk that was flushed.
    ///
    /// On, a start after a power cut reads 1 GB of the tables, and the rest while it serves. That
    /// saves 8 to 27 minutes at 800 GB. It is off because only the tables can show that the promise was
    /// broken, and the member may until then count as sound, or even answer wrongly. Turn it on for a
    /// large database on disks with power-loss protection. See `journal/crash-start.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub disk_keeps_flushed_writes: bool,
}

/// An older version can read a file that leaves it out.
fn is_usual_hang_max(ms: &u64) -> bool {
    *ms == Replication::default().hang_max_ms
}

impl Default for Replication {
    fn default() -> Self {
        Self {
            log_retention: None,
            slot_retention: None,
            appliers: None,
            write_set_max: Size::megabytes(64 << 10),
            transfer_rate: Size::megabytes(200),
            staleness_max_ms: 1000,
            fence_max_ms: 0,
            hang_max_ms: 15_000,
            threshold_halvings: None,
            keeps_slow_leader: false,
            disk_never_rolled_back: false,
            disk_keeps_flushed_writes: false,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Postgres {
    /// Where `postgres` and `initdb` are. Unset, those of the database's major version are looked for
    /// beside the executable, where packages put them, and on the `PATH`.
    pub bin_dir: Option<PathBuf>,
    /// Who PostgreSQL runs as when the member is root. Unset, `postgres`.
    pub user: Option<String>,
    /// Unset, the library beside the executable or in `/usr/lib/interlock`.
    pub extension: Option<PathBuf>,
    /// Rebuild all indexes at a start, if this machine's locales differ from the database's.
    ///
    /// On, a member that would stay stopped starts again with sound indexes. It is off because the
    /// member serves nobody during the rebuild, and a changed locale may be a mistake to undo. Turn
    /// it on when a member complains after an upgrade of its C library, ICU or time zones. Neither
    /// the gain nor the rebuild was measured. See `journal/bugs/members-with-other-locales.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub reindex_for_locales: bool,
    /// Laid over the settings that the member derives.
    pub settings: BTreeMap<String, toml::Value>,
}

/// The `[archive]` section: point-in-time recovery with pgBackRest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ArchiveConfig {
    /// pgBackRest's own settings, which say where the repository is.
    pub pgbackrest_config: PathBuf,
    /// How often the segment that is being written is closed and archived.
    pub flush_every: SignedDuration,
    pub full_backup_every: SignedDuration,
    pub incremental_backup_every: SignedDuration,
    /// How far back a restore can reach.
    pub retention_days: u16,
    /// The most WAL that may wait to be archived. Beyond that it is dropped.
    pub queue_max: Size,
}

impl Default for ArchiveConfig {
    fn default() -> Self {
        Self {
            pgbackrest_config: "/etc/interlock/pgbackrest.conf".into(),
            flush_every: SignedDuration::from_secs(60),
            full_backup_every: SignedDuration::from_hours(168),
            incremental_backup_every: SignedDuration::from_hours(24),
            retention_days: 14,
            queue_max: Size::gigabytes(64),
        }
    }
}

impl Config {
    /// A member with every default.
    pub fn new(id: MemberId, group: &str, database: &str, data_dir: PathBuf) -> Self {
        Self {
            id,
            group: group.to_owned(),
            database: database.to_owned(),
            data_dir,
            log_dir: None,
            runtime_dir: default_runtime_dir(),
            machine: Machine::default(),
            clients: Clients::default(),
            peers: Peers::default(),
            http: Http::default(),
            replication: Replication::default(),
            archive: None,
            postgres: Postgres::default(),
        }
    }

    /// The file that records where this member's log stands, for as long as its machine stays up.
    pub fn witness_file(&self) -> PathBuf {
        self.runtime_dir.join(format!("interlock-{}-{}.witness", self.group, self.id))
    }

    /// The file that records the newest page that PostgreSQL has written, for as long.
    pub fn high_water_file(&self) -> PathBuf {
        self.witness_file().with_extension("high-water")
    }

    /// An identity for a new group.
    pub fn draw_group() -> String {
        format!("{:032x}", rand::random::<u128>())
    }

    /// Reads a settings file. Relative paths in it count from the file's directory.
    pub fn load(path: &Path) -> Result<Self> {
        let config = Self::load_unchecked(path)?;
        config.validate()?;
        Ok(config)
    }

    /// Like [`Self::load`], for one who must find a member even if that would refuse its settings.
    pub fn load_unchecked(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).on("read", path)?;
        let mut config: Self = toml::from_str(&text).map_err(|error| {
            Error::Settings(format!("{}: {}", path.display(), error.to_string().trim_end()))
        })?;
        let file = std::path::absolute(path).on("resolve", path)?;
        config.anchor_paths(file.parent().unwrap_or(&file));
        Ok(config)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let text = toml::to_string(self).map_err(|error| Error::Settings(error.to_string()))?;
        std::fs::write(path, text).on("write", path)
    }

    fn anchor_paths(&mut self, base: &Path) {
        let optional = [
            &mut self.clients.certificate,
            &mut self.clients.key,
            &mut self.clients.hba_file,
            &mut self.peers.authority,
            &mut self.log_dir,
            &mut self.peers.certificate,
            &mut self.peers.key,
            &mut self.http.admin_token_file,
            &mut self.postgres.bin_dir,
            &mut self.postgres.extension,
        ];
        let pgbackrest = self.archive.iter_mut().map(|archive| &mut archive.pgbackrest_config);
        let required = [&mut self.data_dir, &mut self.runtime_dir];
        for path in optional.into_iter().flatten().chain(pgbackrest).chain(required) {
            *path = base.join(&path);
        }
    }
}
