//! The sizes past which a transaction is treated in another way.

/// Lowers them all alike, so that a test can cross each with a handful of rows.
#[derive(Clone, Copy, Debug, Default)]
pub struct Thresholds {
    /// How many times each is halved.
    pub halvings: u32,
}

impl Thresholds {
    /// The threshold that is `usual` outside of tests.
    pub fn of(self, usual: usize) -> usize {
        usual.unbounded_shr(self.halvings).max(2)
    }
}
