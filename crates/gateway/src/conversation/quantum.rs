//! Bounds the work that a conversation does before the other clients of its loop get a turn.
//!
//! Counting messages or bytes received would not do, because a Bind of thirty bytes can name a
//! statement of sixty megabytes. So each message is charged for the bytes that it may touch.

/// What a quantum holds, and what any message costs besides its bytes. A sale takes a twentieth.
const QUANTUM_BYTES: usize = 256 << 10;
const MESSAGE_BYTES: usize = 1 << 10;

#[derive(Debug)]
pub struct Quantum {
    bytes_left: usize,
    /// The next message is served whatever it costs.
    may_overdraw: bool,
    is_exhausted: bool,
    /// The message that was paid for last. It may be looked at many times while it waits.
    paid_for: Option<u64>,
}

impl Quantum {
    pub fn unlimited() -> Self {
        Self { bytes_left: usize::MAX, may_overdraw: false, is_exhausted: false, paid_for: None }
    }

    /// Starts a new quantum, unless the last one ran out. Then only [`Self::grant`] does.
    pub fn renew(&mut self) {
        self.bytes_left = QUANTUM_BYTES;
    }

    /// Starts a quantum that the conversation has queued for, in which it is sure to get further.
    pub fn grant(&mut self) {
        self.renew();
        self.may_overdraw = true;
        self.is_exhausted = false;
    }

    pub fn is_exhausted(&self) -> bool {
        self.is_exhausted
    }

    /// Charges for the message at `at`, and returns false if it must wait for the next grant.
    pub(super) fn pay(&mut self, at: u64, bytes: usize) -> bool {
        if self.paid_for != Some(at) {
            let cost = MESSAGE_BYTES + bytes;
            self.is_exhausted |= !std::mem::take(&mut self.may_overdraw) && cost > self.bytes_left;
            if !self.is_exhausted {
                self.bytes_left = self.bytes_left.saturating_sub(cost);
                self.paid_for = Some(at);
            }
        }
        !self.is_exhausted
    }
}
