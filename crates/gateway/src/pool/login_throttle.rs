//! Slows logins while clients answer 53000 by reconnecting.
//!
//! Such a client turns each refusal into a handshake, a stretched password and all its statements
//! prepared again, which together cost many sales. Once it is out, it is cheapest to keep it out.

use std::time::Duration;

/// While the throttle is on, one login passes this often, so that an operator can still get in.
const TURN_PERIOD: Duration = Duration::from_millis(100);

/// How long a login waits, for a turn or to be refused. One refused at once is back at once.
const WAIT_MAX: Duration = Duration::from_secs(1);

/// The throttle ends once the queue has been short for this long.
const CALM: Duration = Duration::from_secs(1);

/// In any crowd some hang up for reasons of their own. Logins are slowed only if one does for so many
/// refusals, of which the second figure are remembered.
const REFUSALS_PER_WALK_OUT: usize = 4;
const REFUSALS_MAX: usize = 64;

/// What becomes of a login, and after how long.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    Now,
    After(Duration),
    RefusedAfter(Duration),
}

#[derive(Debug, Default)]
pub struct LoginThrottle {
    narrow_until: Duration,
    next_turn: Duration,
    /// Recent refusals that no walk-out has been set against.
    refusals: usize,
}

impl LoginThrottle {
    pub fn count_refusals(&mut self, count: usize) {
        self.refusals = REFUSALS_MAX.min(self.refusals + count);
    }

    /// A client has hung up on being shed.
    pub fn count_walk_out(&mut self, now: Duration) {
        match self.refusals.checked_sub(REFUSALS_PER_WALK_OUT) {
            Some(left) => self.refusals = left,
            None => self.narrow(now),
        }
    }

    fn narrow(&mut self, now: Duration) {
        self.narrow_until = now + CALM;
    }

    /// Those who are inside are enough to keep the loop busy.
    pub fn hold(&mut self, now: Duration) {
        if self.is_narrow(now) {
            self.narrow(now);
        }
    }

    pub fn is_narrow(&self, now: Duration) -> bool {
        now < self.narrow_until
    }

    pub fn knock(&mut self, now: Duration) -> Entry {
        if !self.is_narrow(now) {
            return Entry::Now;
        }
        let wait = self.next_turn.saturating_sub(now);
        if wait >= WAIT_MAX {
            return Entry::RefusedAfter(WAIT_MAX);
        }
        self.next_turn = now + wait + TURN_PERIOD;
        Entry::After(wait)
    }
}
