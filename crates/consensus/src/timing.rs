//! How long a member waits. Only progress depends on these, never safety.

use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// How often the leader shows that it is alive, and every member looks at its timers.
    pub heartbeat: Duration,
    /// A leader that is silent this long is replaced. One that hears no quorum resigns. It is
    /// stretched for a while after an election whose votes were slow.
    pub silence: Duration,
    /// A member reports no quorum after this long without a working leader. It outlasts an
    /// election, so that a failover delays writes instead of refusing them.
    pub quorum_grace: Duration,
    /// A leader whose disk keeps trailing the group's commits hands over.
    pub replaces_slow_leader: bool,
}

impl Timing {
    /// For how long an order to take over holds after it was last given or heard.
    pub fn order_life(&self) -> Duration {
        4 * self.silence
    }
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            heartbeat: Duration::from_millis(100),
            silence: Duration::from_millis(500),
            quorum_grace: Duration::from_millis(1500),
            replaces_slow_leader: true,
        }
    }
}
