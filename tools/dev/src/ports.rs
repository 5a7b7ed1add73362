//! Finds ports that are free, and that stay free while a member is down.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use anyhow::{Context, Result};

/// Below Linux's ephemeral range, where any outgoing connection could take a dead member's port.
const SEARCHED: Range<u16> = 27_008..32_768;

/// Ports are reserved in blocks of this many.
const BLOCK: usize = 16;

/// Consecutive ports that no other search on this machine will find while this value lives.
#[derive(Debug)]
pub struct Reservation {
    pub first: u16,
    /// Abstract sockets serve as locks that a crash cannot leave behind.
    _locks: Vec<UnixDatagram>,
}

impl Reservation {
    pub fn find(count: usize) -> Result<Self> {
        let mut firsts: Vec<u16> = SEARCHED.step_by(BLOCK).collect();
        let start = rand::random_range(0..firsts.len());
        firsts.rotate_left(start);
        let found = firsts.into_iter().find_map(|first| Self::take(first, count));
        found.with_context(|| format!("could not find {count} consecutive free ports"))
    }

    fn take(first: u16, count: usize) -> Option<Self> {
        let end = first.checked_add(count.try_into().ok()?).filter(|&end| end <= SEARCHED.end)?;
        let lock = |block| {
            let name = SocketAddr::from_abstract_name(format!("interlock-dev-ports-{block}"));
            UnixDatagram::bind_addr(&name.ok()?).ok()
        };
        let locks = (first..end).step_by(BLOCK).map(lock).collect::<Option<_>>()?;
        (first..end).all(|port| check_free(port).is_ok()).then_some(Self { first, _locks: locks })
    }
}

pub fn check_free(port: u16) -> Result<()> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port));
    listener.map(drop).with_context(|| format!("could not listen on port {port}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reserved_block_is_not_taken_again_though_nothing_listens_on_it() {
        let reservation = Reservation::find(20).unwrap();
        assert!(Reservation::take(reservation.first, 1).is_none());
        assert!(Reservation::take(reservation.first + BLOCK as u16, 1).is_none());
    }
}
