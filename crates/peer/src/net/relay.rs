//! Reaching a member by way of a third, while the direct link is down.
//!
//! The relay only passes bytes on. The two ends shake hands through it as they would directly, so
//! it can neither read nor forge what they say, and each turns away whom it would otherwise.
//!
//! A relay may itself be reached through another. Only the caller knows that path: each relay dials
//! the next member directly, so no connection can go round in a circle.

use std::io;
use std::sync::Arc;

use interlock_writeset::MemberId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use super::handshake::{DialError, Purpose};
use super::{Network, Stream};

/// Connections that one member carries for others. Past it the oldest is closed, and dialled again.
const RELAYED_MAX: usize = 128;

const CHUNK_BYTES: usize = 64 << 10;

impl Network {
    /// Has what is sent to `to` go through `via`, unless the direct link works or until it does.
    pub fn suggest_relay(&self, to: MemberId, via: MemberId) {
        self.state.lock().links.get(&to).inspect(|link| link.suggest_relay(via));
    }

    /// The members that are heard, and are reached only through a relay.
    pub fn relayed(&self) -> Vec<MemberId> {
        let state = self.state.lock();
        let relayed = state.links.iter().filter(|(_, link)| link.relay().is_some());
        relayed.map(|(&member, _)| member).filter(|it| state.callers.contains_key(it)).collect()
    }

    /// Dials a member directly, or through its link's relay if that has one.
    pub(super) async fn reach(
        self: &Arc<Self>,
        to: MemberId,
        purpose: Purpose,
    ) -> Result<Stream, DialError> {
        match self.relay_to(to) {
            Some(via) => self.dial_through(via, to, purpose).await,
            None => self.dial_member(to, purpose).await,
        }
    }

    /// Dials `to` from `via`, which is reached as its own link is.
    pub(super) async fn dial_through(
        self: &Arc<Self>,
        mut via: MemberId,
        to: MemberId,
        purpose: Purpose,
    ) -> Result<Stream, DialError> {
        let (mut hellos, mut next) = (vec![(to, purpose)], to);
        while let Some(nearer) = self.relay_to(via) {
            hellos.push((via, Purpose::Relay(next)));
            if hellos.iter().any(|&(member, _)| member == nearer) {
                return Err(io::Error::other("its relays lead in a circle").into());
            }
            (via, next) = (nearer, via);
        }
        let mut tunnel = self.dial_member(via, Purpose::Relay(next)).await?;
        for (member, purpose) in hellos.into_iter().rev() {
            let hello = self.say_hello(tunnel, Some(member), purpose);
            tunnel = timeout(self.callers_wait_max(), hello).await.map_err(io::Error::from)??;
        }
        Ok(tunnel)
    }

    fn relay_to(&self, member: MemberId) -> Option<MemberId> {
        self.state.lock().links.get(&member)?.relay()
    }

    /// Begins to carry a caller's connection to `to`. `from` is at the other end of its socket.
    pub(super) fn relay(self: &Arc<Self>, from: MemberId, to: MemberId, caller: Stream) {
        let task = tokio::spawn(self.clone().carry(from, to, caller)).abort_handle();
        let relayed = &mut self.state.lock().relayed;
        relayed.retain(|task| !task.is_finished());
        if relayed.len() == RELAYED_MAX {
            relayed.remove(0).abort();
        }
        relayed.push(task);
    }

    /// Any failure closes both connections, which is how their ends learn of it.
    async fn carry(self: Arc<Self>, from: MemberId, to: MemberId, caller: Stream) {
        let Ok(callee) = self.dial_member(to, Purpose::Relayed).await else { return };
        let (mut questions, mut to_caller) = tokio::io::split(caller);
        let (mut answers, mut to_callee) = tokio::io::split(callee);
        let there = async {
            let mut chunk = vec![0; CHUNK_BYTES];
            while let length @ 1.. = questions.read(&mut chunk).await?
                && !self.state.lock().blocked.contains(&from)
            {
                to_callee.write_all(&chunk[..length]).await?;
                to_callee.flush().await?;
            }
            io::Result::Ok(())
        };
        tokio::select! {
            _ = there => {}
            _ = tokio::io::copy(&mut answers, &mut to_caller) => {}
        }
    }
}
