//! Finds ports that are free, and that stay free while a member is down.

use std::fs;
use std::io;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::symlink;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

/// Below Linux's ephemeral range, where any outgoing connection could take a dead member's port.
const SEARCHED: Range<u16> = 27_008..32_768;

/// Ports are reserved in blocks of this many.
const BLOCK: usize = 16;

/// Consecutive ports that no other search on this machine will find while this value lives.
#[derive(Debug)]
pub struct Reservation {
    pub first: u16,
    /// Abstract sockets serve as locks that a crash cannot leave behind.
    locks: Vec<UnixDatagram>,
}

impl Reservation {
    pub fn find(count: usize) -> Result<Self> {
        let mut firsts: Vec<u16> = SEARCHED.step_by(BLOCK).collect();
        let start = rand::random_range(0..firsts.len());
        firsts.rotate_left(start);
        let found = firsts.into_iter().find_map(|first| Self::take(first, count));
        found.with_context(|| format!("could not find {count} consecutive free ports"))
    }

    /// The ports from `first`, which begins a block, if nobody has them.
    pub fn take(first: u16, count: usize) -> Option<Self> {
        let end = first.checked_add(count.try_into().ok()?).filter(|&end| end <= SEARCHED.end)?;
        let lock = |block| {
            let name = SocketAddr::from_abstract_name(format!("interlock-dev-ports-{block}"));
            UnixDatagram::bind_addr(&name.ok()?).ok()
        };
        let locks = (first..end).step_by(BLOCK).map(lock).collect::<Option<_>>()?;
        let is_free = (first..end).step_by(BLOCK).all(clear_stale_claim)
            && (first..end).all(|port| check_free(port).is_ok());
        is_free.then_some(Self { first, locks })
    }

    /// Keeps the ports for as long as the file `owner` exists, which may be after this process.
    pub(crate) fn claim_for(self, owner: &Path) -> Result<()> {
        (self.first..).step_by(BLOCK).take(self.locks.len()).map(claim_path).try_for_each(|claim| {
            symlink(owner, &claim)
                .with_context(|| format!("could not create \"{}\"", claim.display()))
        })
    }
}

/// A link to the file that owns the block. Only the holder of the block's lock makes one.
fn claim_path(block: u16) -> PathBuf {
    format!("/dev/shm/interlock-dev-ports-{block}").into()
}

/// Returns whether the block is without a claim afterwards.
fn clear_stale_claim(block: u16) -> bool {
    let claim = claim_path(block);
    let Ok(owner) = fs::read_link(&claim) else { return true };
    owner.try_exists().is_ok_and(|exists| !exists) && fs::remove_file(claim).is_ok()
}

/// Call it while `owner` still exists, so that no search replaces one of its claims meanwhile.
pub(crate) fn release_claims_of(owner: &Path) {
    for claim in SEARCHED.step_by(BLOCK).map(claim_path) {
        if fs::read_link(&claim).is_ok_and(|it| it == owner) {
            let _ = fs::remove_file(claim);
        }
    }
}

pub fn check_free(port: u16) -> Result<()> {
    probe(port).map(drop).with_context(|| format!("could not listen on port {port}"))
}

/// Fails if anybody listens on the port. It must not listen itself: a child that another thread
/// forks meanwhile keeps the socket until its `exec`, which may be after a member has started.
fn probe(port: u16) -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into()).map(|()| socket)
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

    #[test]
    fn a_probe_that_a_child_has_inherited_keeps_nobody_from_the_port() {
        let reservation = Reservation::find(1).unwrap();
        let _inherited = probe(reservation.first).unwrap();
        check_free(reservation.first).unwrap();
        let _member = std::net::TcpListener::bind(("127.0.0.1", reservation.first)).unwrap();
        assert!(check_free(reservation.first).is_err());
    }
}
