//! Gives each client its process id, lists the group's clients, and cancels or ends one by that id.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use interlock_link::{
    ClientList, ClientListing, ClientPid, ClientScope, ClientSignal, ClientState, Holder, LoginRole,
};
use interlock_wire::startup::CancelKey;
use interlock_writeset::MemberId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::event_loop::{Command, Seat};
use super::lanes::{LaneActivity, LaneProgress};
use super::questions::{self, Question, Reply};
use super::{Attachment, Shared, now};
use crate::conversation::{Conversation, Parameters};

/// How long a list or a signal waits for another member. It then goes without.
const PATIENCE: Duration = Duration::from_secs(2);

/// How long PostgreSQL may take to name the roles in a list.
const NAMING_TIME_MAX: Duration = Duration::from_secs(1);

/// How long it may take to say what its backends are doing. The list then goes without.
const ACTIVITY_TIME_MAX: Duration = Duration::from_millis(700);

/// A process starts to count logins from the clock, at this many a second. So after a restart it does
/// not repeat the pids of the last two days, unless logins came faster than that on average.
const SERIALS_PER_SECOND: u64 = 100;

/// This member's clients.
pub struct Directory {
    next_serial: AtomicU64,
    entries: Mutex<FxHashMap<ClientPid, Arc<Entry>>>,
}

struct Entry {
    secret: u32,
    event_loop: usize,
    seat: usize,
    role: u32,
    address: Option<SocketAddr>,
    is_encrypted: bool,
    logged_in_at: Duration,
    activity: Mutex<Activity>,
}

struct Activity {
    state: ClientState,
    since: Duration,
    application: Vec<u8>,
    lane: LaneActivity,
}

/// Who is using a pooled backend.
#[derive(Clone, Copy, Default)]
pub struct Tenancy {
    /// The client that holds it, and since when.
    pub holder: Option<(ClientPid, Duration)>,
    /// How many commits still hold locks in its name, and when one last let go.
    undecided: usize,
    decided_at: Duration,
}

impl Tenancy {
    fn holder_at(&self, now: Duration) -> Option<Holder> {
        let (pid, since) = self.holder?;
        let locks_own_since = if self.undecided > 0 { now } else { since.max(self.decided_at) };
        let (held_for, locks_own_for) =
            (now.saturating_sub(since), now.saturating_sub(locks_own_since));
        Some(Holder { pid, held_for, locks_own_for })
    }
}

/// Says that a commit holds locks in a backend's name, until it is dropped.
pub struct LocksOutlastLease(Arc<Mutex<Tenancy>>);

impl LocksOutlastLease {
    pub fn new(tenancy: &Arc<Mutex<Tenancy>>) -> Self {
        tenancy.lock().undecided += 1;
        Self(tenancy.clone())
    }
}

impl Drop for LocksOutlastLease {
    fn drop(&mut self) {
        let mut tenancy = self.0.lock();
        tenancy.undecided -= 1;
        tenancy.decided_at = now();
    }
}

/// An order to cancel or end a client.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Signal {
    pub pid: ClientPid,
    pub kind: ClientSignal,
    /// That of a cancel request. Without one, the sender's rights have been checked.
    pub secret: Option<u32>,
}

impl Default for Directory {
    fn default() -> Self {
        let clock = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let first = clock.as_millis() as u64 * SERIALS_PER_SECOND / 1000;
        Self { next_serial: AtomicU64::new(first), entries: Mutex::default() }
    }
}

/// Keeps a client in the directory until it is dropped.
pub struct Listed<'a> {
    directory: &'a Directory,
    pid: ClientPid,
    entry: Arc<Entry>,
    /// What the entry was last brought up to date with.
    state: ClientState,
    parameters: Parameters,
    in_lane: LaneProgress,
}

impl<'a> Listed<'a> {
    /// Gives the client on this seat a pid that no other here has.
    pub fn enter(
        seat: &'a Seat,
        role: u32,
        address: Option<SocketAddr>,
        is_encrypted: bool,
    ) -> Self {
        let (directory, state, logged_in_at) =
            (&seat.home.shared.directory, ClientState::Idle, now());
        let entry = Arc::new(Entry {
            secret: seat.mailbox.secret,
            event_loop: seat.home.index,
            seat: seat.number,
            role,
            address,
            is_encrypted,
            logged_in_at,
            activity: Mutex::new(Activity {
                state,
                since: logged_in_at,
                application: Vec::new(),
                lane: LaneActivity::default(),
            }),
        });
        let mut entries = directory.entries.lock();
        let pid = loop {
            let pid = ClientPid::new(
                seat.home.shared.config.member,
                directory.next_serial.fetch_add(1, Relaxed),
            );
            if !entries.contains_key(&pid) {
                break pid;
            }
        };
        entries.insert(pid, entry.clone());
        seat.mailbox.pid.set(Some(pid));
        Self {
            directory,
            pid,
            entry,
            state,
            parameters: Parameters::default(),
            in_lane: LaneProgress::default(),
        }
    }

    /// Notes what the client is doing now. It takes no lock unless that has changed.
    pub fn follow(&mut self, conversation: &Conversation, now: Duration) {
        let state = conversation.client_state();
        if std::mem::replace(&mut self.state, state) != state {
            let mut activity = self.entry.activity.lock();
            (activity.state, activity.since) = (state, now);
        }
        let lane = conversation.lane_status();
        if self.in_lane.follow(lane.as_ref()) {
            self.entry.activity.lock().lane.follow(lane, now);
        }
        if !self.parameters.is(conversation.parameters()) {
            self.parameters = conversation.parameters().clone();
            let application = self.parameters.get(b"application_name").unwrap_or_default();
            application.clone_into(&mut self.entry.activity.lock().application);
        }
    }
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        self.directory.entries.lock().remove(&self.pid);
    }
}

/// The client that holds the backend with this real process id.
pub fn holder_of(shared: &Shared, backend: i32) -> Option<ClientPid> {
    let tenancy = shared.backends.lock().get(&backend)?.tenancy.clone();
    tenancy.lock().holder.map(|(pid, _)| pid)
}

/// This member's list, and then those of the others that `scope` concerns. One that is late has none.
pub async fn list(
    shared: &Shared,
    attachment: &Attachment,
    scope: ClientScope,
) -> Vec<(MemberId, Option<ClientList>)> {
    let own = list_with_waits(shared, attachment, scope).await;
    let mut lists = vec![(shared.config.member, Some(own))];
    let others = match scope {
        ClientScope::LocalBackends => Vec::new(),
        ClientScope::Client(pid) => others_that_may_have(attachment, pid),
        ClientScope::Backends | ClientScope::Clients | ClientScope::LockWaits => {
            shared.balance.balancer.lock().alive().collect()
        }
    };
    let replies = questions::ask(shared, attachment, others, Question::List(scope), PATIENCE).await;
    lists.extend(replies.into_iter().map(|(member, reply)| match reply {
        Some((Reply::List(list), made_at)) => (member, Some(ClientList { made_at, ..list })),
        _ => (member, None),
    }));
    lists
}

fn others_that_may_have(attachment: &Attachment, pid: ClientPid) -> Vec<MemberId> {
    attachment.replicator.others().into_iter().filter(|&member| pid.may_be_of(member)).collect()
}

fn list_here(shared: &Shared, scope: ClientScope) -> ClientList {
    let copy = |(&pid, entry): (&ClientPid, &Arc<Entry>)| (pid, entry.clone());
    let entries: Vec<_> = match (scope, shared.directory.entries.lock()) {
        (ClientScope::LocalBackends | ClientScope::Backends | ClientScope::LockWaits, _) => {
            Vec::new()
        }
        (ClientScope::Client(pid), all) => all.get_key_value(&pid).map(copy).into_iter().collect(),
        (ClientScope::Clients, all) => all.iter().map(copy).collect(),
    };
    let backends: Vec<_> =
        shared.backends.lock().iter().map(|(&pid, it)| (pid, *it.tenancy.lock())).collect();
    let made_at = now();
    let listing = |(pid, entry): (ClientPid, Arc<Entry>)| {
        let activity = entry.activity.lock();
        ClientListing {
            pid,
            role: LoginRole::Oid(entry.role),
            application: activity.application.clone(),
            address: entry.address,
            is_encrypted: entry.is_encrypted,
            connected_for: made_at.saturating_sub(entry.logged_in_at),
            state: activity.state,
            in_state_for: made_at.saturating_sub(activity.since),
            statement: activity.lane.statement_at(made_at),
            tables_in_lane: activity.lane.tables().to_vec(),
        }
    };
    ClientList {
        made_at,
        backends: backends
            .into_iter()
            .map(|(pid, tenancy)| (pid, tenancy.holder_at(made_at)))
            .collect(),
        clients: entries.into_iter().map(listing).collect(),
        lock_waits: Vec::new(),
    }
}

async fn list_with_waits(
    shared: &Shared,
    attachment: &Attachment,
    scope: ClientScope,
) -> ClientList {
    if scope != ClientScope::LockWaits {
        return list_here(shared, scope);
    }
    let lock_waits = timeout(ACTIVITY_TIME_MAX, attachment.roles.lock_waits()).await;
    ClientList { lock_waits: lock_waits.unwrap_or_default(), ..list_here(shared, scope) }
}

/// PostgreSQL is read first, so a statement that began within its backend's present lease is that client's.
async fn list_with_statements(shared: &Shared, attachment: &Attachment) -> ClientList {
    let read = timeout(ACTIVITY_TIME_MAX, attachment.roles.statements()).await;
    let (mut read, now) = (read.unwrap_or_default(), SystemTime::now());
    let mut list = list_here(shared, ClientScope::Clients);
    let of_holder = |(backend, holder): &(i32, Option<Holder>)| {
        let (holder, statement) = ((*holder)?, read.remove(backend)?);
        Some((holder.pid, statement.of_lease(now, holder.held_for)?))
    };
    let mut statements: FxHashMap<_, _> = list.backends.iter().filter_map(of_holder).collect();
    for client in &mut list.clients {
        client.statement = statements.remove(&client.pid).or(client.statement.take());
    }
    list
}

/// This member's list, with the roles by name, and with what only its own PostgreSQL knows.
pub async fn list_for_another(
    shared: &Shared,
    attachment: &Attachment,
    scope: ClientScope,
) -> ClientList {
    let mut list = match scope {
        ClientScope::Clients => list_with_statements(shared, attachment).await,
        _ => list_with_waits(shared, attachment, scope).await,
    };
    let mut names = FxHashMap::default();
    let name_all = async {
        for client in &list.clients {
            if let LoginRole::Oid(oid) = client.role
                && !names.contains_key(&oid)
            {
                names.insert(oid, attachment.roles.stale_name_of(oid).await);
            }
        }
    };
    let _ = timeout(NAMING_TIME_MAX, name_all).await;
    for client in &mut list.clients {
        let LoginRole::Oid(oid) = client.role else { continue };
        client.role =
            names.get(&oid).cloned().flatten().map_or(LoginRole::Unknown, LoginRole::Name);
    }
    list
}

/// Signals a client of that member, and returns whether it was there. `None` if the member is silent.
pub async fn signal(
    shared: &Shared,
    attachment: &Attachment,
    member: MemberId,
    signal: Signal,
) -> Option<bool> {
    if member == shared.config.member {
        return Some(deliver(shared, signal).await);
    }
    let asked =
        questions::ask(shared, attachment, vec![member], Question::Signal(signal), PATIENCE);
    let (reply, _) = asked.await.remove(&member)??;
    Some(matches!(reply, Reply::Signaled(true)))
}

/// Carries out a cancel request, whichever member has its client. It returns only when the request has
/// arrived. A driver waits for that, so that its cancel cannot hit its own next statement.
pub async fn cancel(shared: &Shared, key: CancelKey) {
    let Some(pid) = ClientPid::parse(key.pid.cast_signed()) else { return };
    let signal = Signal { pid, kind: ClientSignal::Cancel, secret: Some(key.secret) };
    let attachment = shared.attachment.read().clone();
    if !deliver(shared, signal).await
        && let Some(attachment) = attachment
    {
        let others = others_that_may_have(&attachment, pid);
        questions::ask(shared, &attachment, others, Question::Signal(signal), PATIENCE).await;
    }
}

/// Ends every client of this member, as `pg_terminate_backend` would.
pub async fn terminate_all(shared: &Shared) {
    let pids: Vec<_> = shared.directory.entries.lock().keys().copied().collect();
    for pid in pids {
        deliver(shared, Signal { pid, kind: ClientSignal::Terminate, secret: None }).await;
    }
}

/// Signals a client of this member, and returns whether it was there.
pub async fn deliver(shared: &Shared, signal: Signal) -> bool {
    let entry = shared.directory.entries.lock().get(&signal.pid).cloned();
    let Some(entry) = entry.filter(|it| signal.secret.is_none_or(|secret| secret == it.secret))
    else {
        return false;
    };
    let (done, arrived) = oneshot::channel();
    let command = Command::Signal { seat: entry.seat, signal, done };
    let _ = shared.loops[entry.event_loop].commands.send(command).await;
    arrived.await.is_ok()
}
