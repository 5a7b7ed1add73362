//! How long a connection to one address may take to set up. The limits start short, so that a
//! network that has healed is soon found, and grow for as long as the other end proves slower.

use std::time::Duration;

/// A lost SYN is repeated only after a second; starting afresh finds a healed network as soon.
const CONNECT_WAIT_MIN: Duration = Duration::from_secs(1);

/// A connection that has not proved itself by then is closed.
const HANDSHAKE_WAIT_MIN: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Patience {
    /// For TCP's own handshake.
    pub connect: Duration,
    /// For TLS, the hello and its answer.
    pub handshake: Duration,
    /// An attempt that ran out of time is being watched, to see whether it connects after all.
    pub is_watching: bool,
}

impl Default for Patience {
    fn default() -> Self {
        Self { connect: CONNECT_WAIT_MIN, handshake: HANDSHAKE_WAIT_MIN, is_watching: false }
    }
}

impl Patience {
    /// How long a lane's data may go unacknowledged before it is dialled again. Otherwise TCP would
    /// back off so far during a partition that it stayed silent long after the end of it.
    pub fn unacknowledged(self) -> Duration {
        3 * self.connect
    }

    /// Sets the limit for connecting to twice the time that it just took.
    pub fn connected(&mut self, took: Duration) {
        self.connect = CONNECT_WAIT_MIN.max(2 * took);
    }

    /// Doubles the limit for connecting. How late the attempt was is no guide, because it may have
    /// waited out a partition.
    pub fn connected_late(&mut self) {
        self.connect *= 2;
    }

    /// Sets the limit for a handshake to twice the time that one just took, or was given in vain.
    pub fn handshake_ended(&mut self, took: Duration) {
        self.handshake = HANDSHAKE_WAIT_MIN.max(2 * took);
    }
}
