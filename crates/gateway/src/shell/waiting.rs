//! A client's wait in a queue, for a backend or for a hot row: its limit, and what happens if the client leaves.
//!
//! What a client sends just before it says goodbye is served, as in PostgreSQL. But one that has waited
//! for its answer and then hangs up has **given up**, and its transaction is dropped if it has not begun.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use interlock_writeset::Key;
use tokio::time::timeout;

use super::client::Client;
use super::event_loop::EventLoop;
use super::{Attachment, now};
use crate::conversation::Need;
use crate::hot::LockWaiter;
use crate::pool::RoleId;
use crate::{Limits, Overload};

/// How often one that waits for a turn or a lock is held against its queue's limit.
const CHECK_PERIOD: Duration = Duration::from_millis(250);

/// A transaction that has queued this long for a row gets 53000 in any case.
const TURN_WAIT_MAX: Duration = Duration::from_secs(30);

/// A lane's statement counts among the waiters for a row's lock from this wait on.
const BRIEF_LOCK_WAIT: Duration = Duration::from_millis(50);

pub struct Wait {
    since: Duration,
    is_given_up: bool,
}

/// Counts among those who wait for a hot row until it is dropped.
pub struct RowTicket {
    attachment: Arc<Attachment>,
    key: Key,
}

impl Drop for RowTicket {
    fn drop(&mut self) {
        self.attachment.hot.with(|heat| heat.queue(self.key).leave());
    }
}

/// Counts among those who wait for a row's lock until it is dropped.
struct LockTicket {
    attachment: Arc<Attachment>,
    waiter: LockWaiter,
    limits: Limits,
    is_served: bool,
}

impl Drop for LockTicket {
    fn drop(&mut self) {
        self.attachment.lock_queues.lock().leave(&self.waiter, self.is_served, &self.limits, now());
    }
}

/// While a role is a crowd, its queues for rows are a part of that, however short each is.
fn row_limits(home: &EventLoop, role: RoleId) -> Limits {
    let limits = home.shared.config.limits;
    match home.pool.borrow().has_crowd(role, now()) {
        true => Limits { queue_spared: 0, ..limits },
        false => limits,
    }
}

impl Client<'_> {
    /// Awaits a backend or a pass, like [`Self::during`].
    pub(super) async fn in_pools_queue<F: Future + Unpin>(&mut self, work: F) -> Option<F::Output> {
        self.wait = Some(Wait { since: now(), is_given_up: false });
        let output = self.during(Need::Backend, work).await;
        if let Some(Wait { since, is_given_up: true }) = self.wait.take() {
            self.seat.home.pool.borrow_mut().note_departure(self.role, now() - since, now());
        }
        output
    }

    /// Whether the transaction can expect to wait too long for these rows.
    pub(super) fn is_refused_at(&self, keys: &[Key]) -> bool {
        let (client, limits) =
            (self.seat.cancel_key().pid, &row_limits(&self.seat.home, self.role));
        self.may_be_refused()
            && self.attachment.hot.with(|heat| heat.refuses(keys, client, None, limits, now()))
    }

    /// Joins those who wait for these rows. [`Self::leave_row_queue`] must follow.
    pub(super) fn join_row_queue(&mut self, keys: &[Key]) -> RowTicket {
        self.attachment.hot.with(|heat| heat.queue(keys[0]).join(self.seat.cancel_key().pid));
        self.wait = Some(Wait { since: now(), is_given_up: false });
        RowTicket { attachment: self.attachment.clone(), key: keys[0] }
    }

    pub(super) fn leave_row_queue(&mut self, ticket: RowTicket, is_served: bool) {
        let Some(Wait { since, is_given_up }) = self.wait.take() else { return };
        let (limits, now) = (&row_limits(&self.seat.home, self.role), now());
        self.attachment.hot.with(|heat| match is_given_up {
            true if heat.is_held(&[ticket.key]) => {}
            true => heat.queue(ticket.key).note_departure(now - since, now),
            false if is_served => heat.queue(ticket.key).note_served(now - since, limits, now),
            false => {}
        });
    }

    /// Ends when the holder of this ticket has waited for these rows for too long.
    pub(super) fn overdue<'a>(
        &self,
        ticket: &'a RowTicket,
        keys: &'a [Key],
    ) -> impl Future<Output = Overload> + use<'a> {
        let (since, may_refuse) = (now(), self.may_be_refused());
        let (client, home, role) = (self.seat.cancel_key().pid, self.seat.home.clone(), self.role);
        let is_refused = move |waited| {
            let limits = row_limits(&home, role);
            ticket.attachment.hot.with(|it| it.refuses(keys, client, Some(waited), &limits, now()))
        };
        async move {
            loop {
                tokio::time::sleep(CHECK_PERIOD).await;
                let waited = now() - since;
                if waited >= TURN_WAIT_MAX {
                    return Overload::RowWait;
                } else if may_refuse && is_refused(waited) {
                    return Overload::HotRow;
                }
            }
        }
    }

    /// Awaits a lane's request for locks, among which are those that queue at `rows`. Gives it up if too many wait there.
    pub(super) fn in_lock_queues<T, E, F, R>(
        &self,
        rows: R,
        leaves_no_trace: bool,
        request: F,
    ) -> impl Future<Output = Option<Result<T, E>>> + use<T, E, F, R>
    where
        F: Future<Output = Result<T, E>>,
        R: Iterator<Item = Key>,
    {
        let (attachment, limits) = (self.attachment.clone(), self.seat.home.shared.config.limits);
        let (client, may_refuse) =
            (self.seat.cancel_key().pid, leaves_no_trace && self.may_be_refused());
        async move {
            let mut request = pin!(request);
            if let Ok(outcome) = timeout(BRIEF_LOCK_WAIT, &mut request).await {
                return Some(outcome);
            }
            let waiter = attachment.lock_queues.lock().join(
                rows.collect(),
                client,
                may_refuse,
                &limits,
                now(),
            )?;
            let mut ticket = LockTicket { attachment, waiter, limits, is_served: false };
            loop {
                if let Ok(outcome) = timeout(CHECK_PERIOD, &mut request).await {
                    ticket.is_served = outcome.is_ok();
                    return Some(outcome);
                } else if ticket.attachment.lock_queues.lock().refuses(
                    &mut ticket.waiter,
                    &limits,
                    now(),
                ) {
                    return None;
                }
            }
        }
    }

    /// The client has canceled, or has closed its side of the connection.
    pub(super) fn note_giving_up(&mut self) {
        let wait_min = self.seat.home.shared.config.limits.queue_wait_max;
        self.wait.iter_mut().for_each(|it| it.is_given_up |= now() - it.since >= wait_min);
    }

    /// The client has turned out to be gone altogether.
    pub(super) fn hang_up(&mut self) {
        match self.wait.as_ref().is_some_and(|it| it.is_given_up) && self.conversation.may_shed() {
            true => self.conversation.close(None),
            false => self.conversation.hang_up(),
        }
    }

    /// Work that has run before is finished.
    fn may_be_refused(&self) -> bool {
        self.conversation.may_shed() && !self.conversation.has_run_before()
    }
}
