//! What a gateway is given when it starts.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::Pin;
use std::time::Duration;

use interlock_writeset::MemberId;

#[derive(Clone, Debug)]
pub struct GatewayConfig {
    pub member: MemberId,
    pub listen: SocketAddr,
    /// PostgreSQL's private socket directory, and the port in its socket's name.
    pub socket_dir: PathBuf,
    pub port: u16,
    /// The group's database.
    pub database: String,
    /// Event loops, each a thread with its own clients and backends.
    pub loops: usize,
    /// Cores that the loops take in turn, each with its backends. Empty means no pinning.
    pub cores: Vec<usize>,
    /// Whether to close sessions so that clients go to other members.
    pub load_balance: bool,
    /// Whether simple transactions begin in a lane.
    pub shared_lane: bool,
    /// Whether they do so even where that is unlikely to pay.
    pub force_lanes: bool,
    /// A `pg_hba.conf`. Without one, every role may log in from anywhere.
    pub hba_file: Option<PathBuf>,
    /// A `local` login that can pass no barrier gets in, by the roles that this member has.
    pub admits_unchecked_logins: bool,
    /// Connections from these ranges begin with a PROXY header.
    pub proxies: Vec<ipnet::IpNet>,
    pub limits: Limits,
    pub tls: Option<Tls>,
}

/// Is asked about each login to a database other than the group's, with that name and the role's OID.
pub type OtherDatabases =
    Box<dyn Fn(&str, u32) -> Pin<Box<dyn Future<Output = OtherDatabase> + Send>> + Send + Sync>;

pub enum OtherDatabase {
    /// The client's backends are to connect to the database of this name.
    Ready(&'static str),
    Missing,
    /// The role lacks the right to connect.
    Forbidden,
    /// It holds what no member would replicate.
    Unfit,
    /// PostgreSQL could not be asked.
    Unavailable,
}

#[derive(Clone, Debug)]
pub struct Tls {
    /// PEM files.
    pub certificate: PathBuf,
    pub key: PathBuf,
    /// Turn away clients that do not ask for TLS.
    /// The member's `require_tls` sets it, and says when.
    pub required: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Backends of all loops together. One role may have eight ninths of them. At the limit
    /// transactions queue, and then slow ones are rolled back.
    pub backends_max: usize,
    /// Short statements that one loop has running at once before new transactions queue. More
    /// would only share the same core, with older snapshots and colder caches.
    pub running_max: usize,
    /// Commits of all loops that await their verdict. Past it new transactions queue, so that a
    /// paced group makes clients wait before they take a snapshot, not after.
    pub committing_max: usize,
    /// Clients that have logged in. Further ones get 53300.
    pub clients_max: usize,
    /// Connections that have not logged in yet, each worth at most some tens of kilobytes.
    /// Past it the oldest is closed.
    pub logins_max: usize,
    /// File descriptors for all connections of clients. Those that have not logged in get what the
    /// others leave.
    pub sockets_max: usize,
    /// How long a connection may take to log in before it is closed.
    pub login_time_max: Duration,
    /// A transaction that has queued this long gets 53000, unless the queue is short. While
    /// that goes on, others get it much sooner.
    pub queue_wait_max: Duration,
    /// A queue of up to this many of one role, over all loops, is busy clients and not overload.
    /// Nobody in it is shed, however long they wait.
    pub queue_spared: usize,
    /// The longest message a client may send, since each is held whole. A longer one ends the
    /// connection.
    pub message_bytes_max: usize,
    /// Long messages, either way, and prepared statements of all clients together. A client that adds to them
    /// past this is closed.
    pub held_bytes_max: usize,
    /// Statements that one lane knows. Past it, it forgets the one that has gone unused for longest.
    pub lane_statements_max: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            backends_max: 192,
            running_max: 4,
            committing_max: 1024,
            clients_max: 25_000,
            logins_max: 16_384,
            sockets_max: usize::MAX,
            login_time_max: Duration::from_secs(10),
            queue_wait_max: Duration::from_millis(500),
            queue_spared: 512,
            message_bytes_max: 256 << 20,
            held_bytes_max: 1 << 30,
            lane_statements_max: 512,
        }
    }
}
