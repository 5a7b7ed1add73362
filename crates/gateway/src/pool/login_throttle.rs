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
}

impl LoginThrottle {
    /// A client has hung up on being shed.
    pub fn narrow(&mut self, now: Duration) {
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
