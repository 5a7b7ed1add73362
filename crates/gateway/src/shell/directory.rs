//! Lists this member's clients for `interlock.clients`, and cancels or ends those that are named.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use interlock_link::{ClientAnswer, ClientListing, ClientRequest, ClientSignal, ClientWait};
use rustc_hash::FxHashSet;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::client_log::ClientEvent;
use super::event_loop::{ClientMailbox, EventLoop, LoopCommand};
use super::{Attachment, Gateway, now};
use crate::conversation::{ClientActivity, QUERY_BYTES_MAX};

/// About how much text of statements one member's listing has. Clients without a backend share it,
/// and each gets at least the minimum.
const QUERIES_BYTES_MAX: usize = 4 << 20;
const QUERY_BYTES_MIN: usize = 128;

/// How many clients a loop lists before it lets its other tasks run.
const CLIENTS_PER_STEP: usize = 128;

/// How long the loops may take. Without their answer there is no listing.
const LOOPS_WAIT_MAX: Duration = Duration::from_secs(3);

/// How long PostgreSQL may take. Without its answer the listing has no wait events.
const POSTGRES_WAIT_MAX: Duration = Duration::from_secs(1);

/// Hands out clients' ids. They count from the microsecond at which the process started, so that an
/// id from before a restart names nobody.
pub struct ClientIds(AtomicU64);

impl ClientIds {
    pub fn new() -> Self {
        let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self(AtomicU64::new(since_epoch.as_micros() as u64))
    }

    /// Makes the entry of a client that has just logged in.
    pub fn enter(&self, activity: Rc<RefCell<ClientActivity>>) -> DirectoryEntry {
        DirectoryEntry { id: self.0.fetch_add(1, Relaxed), logged_in_at: now(), activity }
    }
}

/// What a loop knows of a client that has logged in.
pub struct DirectoryEntry {
    id: u64,
    logged_in_at: Duration,
    activity: Rc<RefCell<ClientActivity>>,
}

/// A [`ClientRequest`], as the loops get it.
pub struct Inquiry {
    only: Option<FxHashSet<u64>>,
    signal: Option<(ClientSignal, String)>,
    query_bytes_max: usize,
    clock_start: SystemTime,
}

/// Listings, each with the OID of its role.
pub type Found = Vec<(u32, ClientListing)>;

impl Gateway {
    /// Carries out a request. It needs no other member, and waits only briefly for PostgreSQL.
    pub async fn clients(&self, request: ClientRequest) -> ClientAnswer {
        // Without one there are no clients.
        let Some(attachment) = self.shared.attachment.read().clone() else { return Ok(Vec::new()) };
        let share = QUERIES_BYTES_MAX / self.shared.clients.load(Relaxed).max(1);
        let inquiry = Arc::new(Inquiry {
            only: request.only.map(FxHashSet::from_iter),
            signal: request.signal,
            query_bytes_max: share.max(QUERY_BYTES_MIN),
            clock_start: SystemTime::now() - now(),
        });
        let found = timeout(LOOPS_WAIT_MAX, self.ask_loops(&inquiry)).await.ok().flatten();
        let mut found = found.ok_or("a thread of its gateway does not answer")?;
        if inquiry.signal.is_none() && !found.is_empty() {
            add_from_postgres(&attachment, &mut found).await;
        }
        Ok(found.into_iter().map(|(_, listing)| listing).collect())
    }

    async fn ask_loops(&self, inquiry: &Arc<Inquiry>) -> Option<Found> {
        let (mut answers, mut found) = (Vec::new(), Vec::new());
        for handle in &self.shared.loops {
            let (reply, answer) = oneshot::channel();
            handle.commands.send(LoopCommand::Inquire(inquiry.clone(), reply)).await.ok()?;
            answers.push(answer);
        }
        for answer in answers {
            found.append(&mut answer.await.ok()?);
        }
        Some(found)
    }
}

/// Fills in what the roles are called now, and what the backends wait for.
async fn add_from_postgres(attachment: &Attachment, found: &mut Found) {
    let roles = found.iter().map(|&(role, _)| role).collect::<FxHashSet<_>>();
    let asked = timeout(POSTGRES_WAIT_MAX, attachment.roles.survey(Vec::from_iter(roles)));
    let survey = asked.await.ok().flatten().unwrap_or_default();
    let lock_waiters = FxHashSet::from_iter(attachment.replicator.lock_waiters());
    for (role, listing) in found {
        if let Some(name) = survey.role_names.get(role) {
            listing.role.clone_from(name);
            listing.is_role_current = true;
        }
        let Some(pid) = listing.pid else { continue };
        listing.wait_event = survey.wait_events.get(&pid).cloned();
        let waits_locally = listing.wait_event.as_ref().is_some_and(|it| it.starts_with("Lock:"));
        if waits_locally || lock_waiters.contains(&pid) {
            listing.waits_for.get_or_insert(ClientWait::Lock);
        }
    }
}

/// Answers an inquiry for one loop's clients.
pub async fn answer(
    event_loop: Rc<EventLoop>,
    inquiry: Arc<Inquiry>,
    reply: oneshot::Sender<Found>,
) {
    let mut found = Vec::new();
    for mailboxes in event_loop.all_mailboxes().chunks(CLIENTS_PER_STEP) {
        if reply.is_closed() {
            return;
        }
        for mailbox in mailboxes {
            let Some(listing) = list(mailbox, &inquiry) else { continue };
            found.push((mailbox.identity.role(), listing));
            if let Some((signal, by)) = &inquiry.signal {
                deliver(&event_loop, mailbox, *signal, by);
            }
        }
        tokio::task::yield_now().await;
    }
    let _ = reply.send(found);
}

/// Describes a client, if it has logged in and the inquiry concerns it.
fn list(mailbox: &ClientMailbox, inquiry: &Inquiry) -> Option<ClientListing> {
    let is_wanted =
        |it: &&DirectoryEntry| inquiry.only.as_ref().is_none_or(|ids| ids.contains(&it.id));
    let entry = mailbox.entry.get().filter(is_wanted)?;
    let (origin, activity) = (mailbox.origin.borrow(), entry.activity.borrow());
    let pid = mailbox.backend_pid();
    let bytes_max = if pid.is_some() { QUERY_BYTES_MAX } else { inquiry.query_bytes_max };
    let query = String::from_utf8_lossy(&activity.query);
    let application = activity.parameters.get(b"application_name").unwrap_or_default();
    Some(ClientListing {
        id: entry.id,
        role: origin.role.clone()?,
        is_role_current: false,
        database: origin.database.clone()?,
        application: String::from_utf8_lossy(application).into_owned(),
        address: origin.address,
        is_encrypted: origin.is_encrypted,
        state: activity.state,
        waits_for: activity.waits_for,
        pid,
        wait_event: None,
        query: query[..query.floor_char_boundary(bytes_max.min(QUERY_BYTES_MAX))].to_owned(),
        clock_start: inquiry.clock_start,
        logged_in_at: entry.logged_in_at,
        transaction_at: activity.transaction_at,
        query_at: activity.query_at,
        state_at: activity.state_at,
    })
}

fn deliver(event_loop: &EventLoop, mailbox: &ClientMailbox, signal: ClientSignal, by: &str) {
    match signal {
        ClientSignal::Cancel => mailbox.cancel.set(true),
        ClientSignal::Terminate => {
            mailbox.identity.terminate();
            let reason = format!("role \"{by}\" terminated it");
            let log = &event_loop.shared.client_log;
            log.write(&mailbox.origin.borrow(), ClientEvent::Terminated, None, &reason);
        }
    }
    mailbox.wake();
}
