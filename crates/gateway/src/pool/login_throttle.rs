//! Slows logins while clients answer 53000 by reconnecting.
//!
//! Such a client turns each refusal into a TLS handshake, a round of SCRAM and all its statements
//! prepared again, which together cost as much as many short transactions. Once it has left, it is
//! cheapest to keep it out.

use std::time::Duration;

/// While the throttle is engaged, one login passes this often, so that an operator can still get
/// in.
const LOGIN_INTERVAL: Duration = Duration::from_millis(100);

/// How long a login waits before it passes or is refused. A client that is refused at once would be
/// back at once.
const WAIT_MAX: Duration = Duration::from_secs(1);

/// The throttle is released once the queue has been short for this long.
const CALM: Duration = Duration::from_secs(1);

/// What becomes of a login, and after how long.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThrottleDecision {
    Now,
    After(Duration),
    RefusedAfter(Duration),
}

/// Limits the rate of one role's logins while it is engaged.
#[derive(Debug, Default)]
pub struct LoginThrottle {
    engaged_until: Duration,
    next_login_at: Duration,
}

impl LoginThrottle {
    /// Engages the throttle. Called when a client has hung up on being shed.
    pub fn engage(&mut self, now: Duration) {
        self.engaged_until = now + CALM;
    }

    /// Extends the throttle, if it is engaged. Called while the queue is long.
    pub fn extend(&mut self, now: Duration) {
        if self.is_engaged(now) {
            self.engage(now);
        }
    }

    pub fn is_engaged(&self, now: Duration) -> bool {
        now < self.engaged_until
    }

    /// Decides on a login that arrives now, and reserves its time if it is to pass.
    pub fn decide(&mut self, now: Duration) -> ThrottleDecision {
        if !self.is_engaged(now) {
            return ThrottleDecision::Now;
        }
        let wait = self.next_login_at.saturating_sub(now);
        if wait >= WAIT_MAX {
            return ThrottleDecision::RefusedAfter(WAIT_MAX);
        }
        self.next_login_at = now + wait + LOGIN_INTERVAL;
        ThrottleDecision::After(wait)
    }
}
