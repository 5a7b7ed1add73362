//! Letting the transactions under way finish, before a member stops or is removed.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use interlock_gateway::{Draining, Gateway};

use crate::member::Member;

/// With the gateway's last ten seconds, this leaves PostgreSQL half a minute of the two that the
/// systemd unit allows for a stop.
pub const WAIT_MAX: Duration = Duration::from_secs(80);

/// The part of that time which load balancers get to notice.
const NOTICE_MAX: Duration = Duration::from_secs(5);

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Returns once no client is left, or the time is up, or none could commit here anyway. Clients are
/// turned away until the result is dropped.
pub async fn let_transactions_finish(member: &Member) -> Draining {
    carry_out(member, Gateway::begin_drain).await
}

/// Like [`let_transactions_finish`], for either kind of drain.
pub async fn carry_out(member: &Member, begin: fn(&Gateway) -> Draining) -> Draining {
    let began = Instant::now();
    let is_sent_clients = || member.could_commit() && member.balancers.lock().any_unaware(began);
    let announcement = is_sent_clients().then(|| Announcement::make(member));
    while is_sent_clients() && began.elapsed() < NOTICE_MAX {
        tokio::time::sleep(LOOK_EVERY).await;
    }
    let draining = begin(&member.gateway);
    drop(announcement);
    while member.could_commit()
        && began.elapsed() < WAIT_MAX
        && !draining.finish_within(LOOK_EVERY).await
    {}
    draining
}

/// `/ready` fails for as long as one of these exists.
struct Announcement<'a>(&'a Member);

impl<'a> Announcement<'a> {
    fn make(member: &'a Member) -> Self {
        member.announced_drains.fetch_add(1, SeqCst);
        Self(member)
    }
}

impl Drop for Announcement<'_> {
    fn drop(&mut self) {
        self.0.announced_drains.fetch_sub(1, SeqCst);
    }
}
