//! What a replicator is given when it starts.

use std::path::PathBuf;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use interlock_link::{Answer, SessionAsk, Thresholds};
use interlock_writeset::{MemberId, Position};
use parking_lot::Mutex;

use crate::{Crashes, Lives};

#[derive(Clone, Debug)]
pub struct ReplicatorConfig {
    pub member: MemberId,
    /// The id that the group drew when it was founded.
    pub group: u128,
    /// Where the certifier's checkpoint is kept.
    pub dir: PathBuf,
    /// Where the log is kept, which may be on another volume.
    pub log_dir: PathBuf,
    /// PostgreSQL's private socket directory, and the port in its socket's name.
    pub socket_dir: PathBuf,
    pub port: u16,
    pub database: String,
    /// Backends that apply batches side by side.
    pub appliers: usize,
    /// Whether each batch leaves its [record](crate::BatchRecord) in the WAL.
    pub records_batches: bool,
    /// Where the thread that certifies runs with real-time priority. Empty means not at all.
    pub real_time_cores: Vec<usize>,
    /// Where backends leave the files of large transactions.
    pub spool_dir: PathBuf,
    /// The log's nominal retention, whatever room its volume has. The history that old transactions
    /// need may take as much again.
    pub log_retention_bytes: u64,
    /// How stale a read may be, unless its client asked for local reads. A member that is
    /// further behind than this refuses writes.
    pub staleness_max: Duration,
    /// How long a schema change may keep writers off its tables.
    pub fence_age_max: Duration,
    pub thresholds: Thresholds,
    /// A leader hands over if it is slower or further away than another member.
    pub replaces_slow_leader: bool,
}

pub type PreemptHook = Box<dyn Fn(i32, u64, Option<&str>) -> bool + Send + Sync>;

pub type MarkHook =
    Box<dyn Fn(u64, Position) -> Pin<Box<dyn Future<Output = ()> + Send>> + Send + Sync>;

pub type SessionsHook =
    Box<dyn Fn(SessionAsk) -> Pin<Box<dyn Future<Output = Answer> + Send>> + Send + Sync>;

pub type AskHook = Box<dyn Fn() -> Pin<Box<dyn Future<Output = Answer> + Send>> + Send + Sync>;

pub type PositionHook =
    Box<dyn Fn(Position) -> Pin<Box<dyn Future<Output = bool> + Send>> + Send + Sync>;

/// How the replicator reaches the rest of the member.
pub struct Hooks {
    /// An applier waits for the transaction that the backend with this process id was running at
    /// this time on `CLOCK_MONOTONIC`: roll it back. The table is named if it is known.
    /// Returns false if no client has that backend.
    pub preempt: PreemptHook,
    /// The member's status as JSON, for the SQL views.
    pub status: Box<dyn Fn() -> String + Send + Sync>,
    /// Called with a mark's token and position while exactly the commits before it are visible.
    /// Nothing is applied until the future ends, so it should take a snapshot and no more.
    pub mark: MarkHook,
    /// Answers [`Ask::Extensions`](interlock_link::Ask::Extensions).
    pub extensions: AskHook,
    /// Answers [`Ask::Sessions`](interlock_link::Ask::Sessions).
    pub sessions: SessionsHook,
    /// Whether another member's database has the commit at this position, or is about to. It waits until it can tell.
    pub is_kept_elsewhere: PositionHook,
    /// A member that copies this one's database or catches up after that, and runs a later release of PostgreSQL.
    pub updated_recipient: Box<dyn Fn() -> Option<MemberId> + Send + Sync>,
    /// Gets the waits that are to be logged.
    pub long_waits: tokio::sync::mpsc::Sender<crate::LongWait>,
    /// The same for each replicator of a member.
    pub crashes: Arc<Mutex<Crashes>>,
    /// Likewise.
    pub lives: Arc<Lives>,
}
