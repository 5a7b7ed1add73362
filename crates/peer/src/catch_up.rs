//! Paces the leader's reads of old entries for followers that are catching up.
//!
//! At full speed they would fill the leader's link, and every commit would queue behind them.

use std::time::Duration;

use tokio::time::Instant;

/// How much is read from disk at once. Sending it occupies the core's thread for a millisecond or two.
pub const FETCH_BYTES: usize = 2 << 20;

/// How much faster than the log grows it is sent. That is still faster than a member applies it.
const GAIN_BYTES_PER_SECOND: f64 = 32e6;

/// Decides when the next old entries may be read.
pub struct CatchUpPace {
    last_read: Instant,
    /// What the group has committed since the last read was asked for.
    committed_bytes: usize,
}

impl CatchUpPace {
    pub fn new(now: Instant) -> Self {
        Self { last_read: now, committed_bytes: 0 }
    }

    /// Records that the group has committed `bytes` more.
    pub fn committed(&mut self, bytes: usize) {
        self.committed_bytes = self.committed_bytes.saturating_add(bytes);
    }

    /// When the next read may begin. If nothing has committed, that is at once: the group is
    /// idle, or it needs that follower for a majority.
    pub fn next_read(&mut self, now: Instant) -> Instant {
        let gain_bytes = match std::mem::take(&mut self.committed_bytes) {
            0 => 0,
            committed => FETCH_BYTES.saturating_sub(committed),
        };
        let interval = Duration::from_secs_f64(gain_bytes as f64 / GAIN_BYTES_PER_SECOND);
        self.last_read = now.max(self.last_read + interval);
        self.last_read
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_waits_only_while_the_group_commits_less_than_is_read() {
        let mut now = Instant::now();
        let mut pace = CatchUpPace::new(now);
        let mut wait_ms = |committed| {
            pace.committed(committed);
            let asked = now;
            now = pace.next_read(asked);
            (now - asked).as_millis()
        };
        assert_eq!([1, FETCH_BYTES / 2, FETCH_BYTES, 0].map(&mut wait_ms), [65, 32, 0, 0]);
    }
}
