//! Gets old versions of asyncpg past a member that is out of service.

use std::net::SocketAddr;

use interlock_wire::scram::Channel;
use interlock_wire::startup::Startup;

use super::{LOCAL_LOGIN_PATIENCE, Stream, address, authenticate};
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
/// cancels and local readers, so where there can be any it must be let in by the rules, and know its password.
pub(super) async fn may_ask_for_way(
    shared: &Shared,
    stream: &mut Stream,
    (channel, address): (Channel<'_>, SocketAddr),
    (user, database): (&str, &str),
    out: &mut Vec<u8>,
) -> bool {
    let Some(attachment) = shared.readable_attachment() else { return true };
    let (roles, is_encrypted) = (&attachment.roles, stream.is_encrypted());
    let account = async {
        address::check(shared, roles, is_encrypted, address, (user, database)).await.ok()?;
        roles.look_up_stale(user).await
    };
    let Ok(Some(account)) = tokio::time::timeout(LOCAL_LOGIN_PATIENCE, account).await else {
        return false;
    };
    authenticate(shared, stream, (channel, address), user, &account, out)
        .await
        .is_ok_and(|role| role.can_log_in)
}
