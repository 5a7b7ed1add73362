//! Where a client connects from, and whether its role may log in from there.

use std::net::SocketAddr;

use interlock_link::hba::{HBA_SETTING, HbaDecision, HbaLogin};
use interlock_wire::{Diagnostic, proxy};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use super::{LoginFailure, refuse};
use crate::shell::event_loop::ClientSlot;
use crate::shell::roles::Credentials;

/// Records the client's address. A listed proxy must send it in a PROXY header. If that were
/// optional, a client of a proxy that sends none could send its own.
pub(super) async fn learn_address(
    slot: &ClientSlot,
    socket: &mut TcpStream,
) -> Result<(), LoginFailure> {
    let peer = socket.peer_addr()?;
    slot.mailbox.origin.borrow_mut().address = Some(peer);
    let proxies = &slot.event_loop.shared.config.proxies;
    if proxies.iter().any(|it| it.contains(&peer.ip().to_canonical())) {
        let address = read_proxy_header(socket).await?.unwrap_or(peer);
        slot.mailbox.origin.borrow_mut().address = Some(address);
    }
    Ok(())
}

async fn read_proxy_header(socket: &mut TcpStream) -> Result<Option<SocketAddr>, LoginFailure> {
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

/// Refuses a login that the rules do not allow, in PostgreSQL's words.
pub(super) fn check_address(slot: &ClientSlot, account: &Credentials) -> Result<(), LoginFailure> {
    if slot.event_loop.shared.config.ignore_hba {
        return Ok(());
    }
    let rules = match &*account.rules {
        Ok(rules) => rules,
        Err(error) => {
            return Err(refuse("28000", format!("could not load {HBA_SETTING}: {error}")));
        }
    };
    let origin = slot.mailbox.origin.borrow();
    let login = HbaLogin {
        address: origin.address.ok_or(LoginFailure::Silent)?.ip().to_canonical(),
        is_encrypted: origin.is_encrypted,
        database: origin.database.as_deref().unwrap_or_default(),
        role: origin.role.as_deref().unwrap_or_default(),
        memberships: &account.memberships,
    };
    let (opening, detail) = match rules.decide(&login) {
        HbaDecision::Allowed => return Ok(()),
        HbaDecision::Rejected { line } => {
            ("pg_hba.conf rejects connection", format!("Line {line} of {HBA_SETTING} rejects it."))
        }
        HbaDecision::NoMatch => {
            ("no pg_hba.conf entry", format!("No line of {HBA_SETTING} matches."))
        }
    };
    let HbaLogin { address, role, database, is_encrypted, .. } = login;
    let encryption = if is_encrypted { "SSL encryption" } else { "no encryption" };
    let message = format!(
        "{opening} for host \"{address}\", user \"{role}\", database \"{database}\", {encryption}"
    );
    Err(LoginFailure::Refused(Diagnostic::new("28000", message).detail(detail)))
}
