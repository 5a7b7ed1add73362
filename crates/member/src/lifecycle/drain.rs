//! Letting the transactions under way finish, before a member stops or is removed.

use std::time::{Duration, Instant};

use interlock_gateway::Draining;

use crate::member::Member;

/// With the gateway's last ten seconds, this leaves PostgreSQL half a minute of the two that the
/// systemd unit allows for a stop.
pub const WAIT_MAX: Duration = Duration::from_secs(80);

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Returns once no client is left, or the time is up, or none could commit here anyway. Clients are
/// turned away until the result is dropped.
pub async fn let_transactions_finish(member: &Member) -> Draining {
    wait_for(member, member.gateway.begin_drain()).await
}

/// Like [`let_transactions_finish`], for a drain that has begun.
pub async fn wait_for(member: &Member, draining: Draining) -> Draining {
    let began = Instant::now();
    while member.could_commit()
        && began.elapsed() < WAIT_MAX
        && !draining.finish_within(LOOK_EVERY).await
    {}
    draining
}
