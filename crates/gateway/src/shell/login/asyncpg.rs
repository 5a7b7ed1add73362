//! Gets old versions of asyncpg past a member that is out of service.

use std::net::SocketAddr;

use interlock_wire::scram::Channel;
use interlock_wire::startup::Startup;

use super::{LOCAL_LOGIN_PATIENCE, Stream, authenticate};
use crate::shell::Shared;

/// Old versions of asyncpg try their next host only if they cannot connect. So a member that turns
/// asyncpg away stops listening for a while, and the program's next login gets past it.
pub(super) fn make_way(shared: &Shared, startup: &Startup) {
    if is_asyncpg(startup) && shared.may_stay_away() {
        shared.stay_away.notify_waiters();
    }
}

pub(super) fn is_asyncpg(startup: &Startup) -> bool {
    // No other driver puts quotes round it.
    startup.pairs().next() == Some((b"client_encoding", b"'utf-8'"))
}

/// Whether a client that is about to be turned away may have the port closed for it. That shuts out
/// cancels and local readers, so where there can be any it must know its password.
pub(super) async fn may_ask_for_way(
    shared: &Shared,
    stream: &mut Stream,
    channel: (Channel<'_>, Option<SocketAddr>),
    user: &str,
    out: &mut Vec<u8>,
) -> bool {
    let Some(attachment) = shared.readable_attachment() else { return true };
    let account = tokio::time::timeout(LOCAL_LOGIN_PATIENCE, attachment.roles.look_up_stale(user));
    let Ok(Some(account)) = account.await else { return false };
    authenticate(shared, stream, channel, user, &account, out)
        .await
        .is_ok_and(|role| role.can_log_in)
}
