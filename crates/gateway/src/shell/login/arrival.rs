//! A new connection, up to its startup packet.

use std::io;
use std::net::SocketAddr;

use tokio::io::DuplexStream;
use tokio::net::TcpStream;

use super::address;
use super::encryption::{Connection, negotiate, read_opening};
use crate::shell::Shared;

pub enum Arrival {
    Network(std::net::TcpStream),
    /// From the member itself, in memory.
    Trusted(DuplexStream),
}

/// Where a connection comes from.
#[derive(Clone, Copy)]
pub enum Source {
    Network(SocketAddr),
    /// It needs no password, and has no address for the rules to check.
    Member,
}

impl Source {
    pub fn address(self) -> Option<SocketAddr> {
        match self {
            Self::Network(address) => Some(address),
            Self::Member => None,
        }
    }
}

impl Arrival {
    /// Reads all that comes before the password.
    pub(super) async fn receive(self, shared: &Shared) -> io::Result<(Source, Connection)> {
        let mut socket = match self {
            Self::Network(socket) => TcpStream::from_std(socket)?,
            Self::Trusted(mut stream) => {
                let opening = read_opening(&mut stream).await;
                return Ok((Source::Member, (Box::new(stream), None, opening)));
            }
        };
        Ok(match address::learn(shared, &mut socket).await {
            Ok(address) => (Source::Network(address), negotiate(shared, socket).await?),
            Err(failure) => {
                (Source::Network(socket.peer_addr()?), (Box::new(socket), None, Err(failure)))
            }
        })
    }
}
