//! Tells systemd that the member has started.

use std::ffi::OsStr;
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::Arc;
use std::time::Duration;

use crate::State;
use crate::member::Member;

/// The start has succeeded once all that is left depends on the other members.
pub async fn notify_when_started(member: Arc<Member>) {
    let Some(socket) = std::env::var_os("NOTIFY_SOCKET") else { return };
    while member.state() == State::Starting {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    if let Err(error) = send(&socket, b"READY=1\n") {
        tracing::warn!("could not tell systemd of the start, at {socket:?}: {error}");
    }
}

/// A name that begins with `@` is an abstract socket's, and any other is a path.
fn send(socket: &OsStr, message: &[u8]) -> io::Result<usize> {
    let address = match socket.as_bytes() {
        [b'@', name @ ..] => SocketAddr::from_abstract_name(name),
        _ => SocketAddr::from_pathname(socket),
    };
    UnixDatagram::unbound()?.send_to_addr(message, &address?)
}
