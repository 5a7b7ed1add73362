//! Where a client connects from, and whether its role may log in from there.

use std::net::SocketAddr;
use std::sync::Arc;

use interlock_wire::proxy;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use super::{Failure, not_now, refuse};
use crate::GatewayConfig;
use crate::hba::{HbaDecision, HbaLogin, HbaRules};
use crate::shell::roles::Roles;
use crate::shell::{Shared, StartError};

/// Reads the file of rules, if the settings name one.
pub fn load_rules(config: &GatewayConfig) -> Result<Option<Arc<HbaRules>>, StartError> {
    let Some(path) = &config.hba_file else { return Ok(None) };
    let text = std::fs::read_to_string(path).map_err(|error| error.to_string());
    let rules = text.and_then(|text| HbaRules::parse(&text));
    Ok(Some(Arc::new(rules.map_err(|why| StartError::Rules(path.clone(), why))?)))
}

/// Returns the client's address. A listed proxy must send it in a PROXY header. If that were
/// optional, a client of a proxy that sends none could send its own.
pub(super) async fn learn(shared: &Shared, socket: &mut TcpStream) -> Result<SocketAddr, Failure> {
    let peer = socket.peer_addr()?;
    if shared.config.proxies.iter().any(|it| it.contains(&peer.ip().to_canonical())) {
        return Ok(read_proxy_header(socket).await?.unwrap_or(peer));
    }
    Ok(peer)
}

async fn read_proxy_header(socket: &mut TcpStream) -> Result<Option<SocketAddr>, Failure> {
    // A client that asks for TLS sends only this much, and then waits.
    const START_BYTES: usize = 8;
    let mut prefix = [0; proxy::PROXY_PREFIX_BYTES];
    socket.read_exact(&mut prefix[..START_BYTES]).await?;
    if !proxy::may_be_header(&prefix[..START_BYTES]) {
        let message = "expected a PROXY header of version 2 from an address in clients.proxies";
        return Err(refuse("08P01", message));
    }
    socket.read_exact(&mut prefix[START_BYTES..]).await?;
    // Memory grows with what really arrives.
    let mut body = Vec::new();
    socket.take(proxy::body_length(&prefix) as u64).read_to_end(&mut body).await?;
    Ok(proxy::client_address(&prefix, &body)?)
}

/// Refuses a login that the rules do not allow, in PostgreSQL's words. It looks up the memberships.
pub(super) async fn check(
    shared: &Shared,
    roles: &Roles,
    is_encrypted: bool,
    address: SocketAddr,
    (role, database): (&str, &str),
) -> Result<(), Failure> {
    let Some(rules) = shared.rules.read().clone() else { return Ok(()) };
    let memberships = &match rules.needs_memberships() {
        true => roles.memberships(role).await.ok_or_else(|| not_now("starting up"))?,
        false => Vec::new(),
    };
    let address = address.ip().to_canonical();
    let opening =
        match rules.decide(&HbaLogin { address, is_encrypted, database, role, memberships }) {
            HbaDecision::Allowed => return Ok(()),
            HbaDecision::Rejected => "pg_hba.conf rejects connection",
            HbaDecision::NoMatch => "no pg_hba.conf entry",
        };
    let encryption = if is_encrypted { "SSL encryption" } else { "no encryption" };
    let message = format!(
        "{opening} for host \"{address}\", user \"{role}\", database \"{database}\", {encryption}"
    );
    Err(refuse("28000", message))
}
