//! Decides when a member keeps too much log that it has yet to apply.

/// A backlog below this is no danger to any disk, whatever the retention.
const GROWTH_BYTES_MIN: u64 = 32 << 20;

#[derive(Debug)]
pub struct Backlog {
    /// The least by which this log has been too long. After a state transfer it starts out with all
    /// that was committed meanwhile, and another transfer would not shorten that.
    least_excess_bytes: u64,
}

impl Backlog {
    pub fn new() -> Self {
        Self { least_excess_bytes: u64::MAX }
    }

    /// Whether this member's log has gained a whole retention on those of the members that keep up.
    /// It is `own_bytes` over its retention, and they are `usual_bytes` over theirs, which may differ.
    /// An open job lengthens all alike.
    pub fn has_outgrown(&mut self, own_bytes: u64, usual_bytes: u64, retention_bytes: u64) -> bool {
        let excess = own_bytes.saturating_sub(usual_bytes);
        self.least_excess_bytes = self.least_excess_bytes.min(excess);
        excess - self.least_excess_bytes > retention_bytes.max(GROWTH_BYTES_MIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_backlog_that_grows_beyond_the_others_is_too_long() {
        let mut backlog = Backlog::new();
        let mut is_too_long = |own: u64, usual: u64| {
            backlog.has_outgrown((own - 1) << 30, (usual - 1) << 30, 1 << 30)
        };
        assert!(!is_too_long(9, 1), "it piled up during a transfer");
        assert!(!is_too_long(1, 1));
        assert!(!is_too_long(9, 9), "a job keeps it on all members");
        assert!(is_too_long(3, 1));
    }
}
