//! Bounds how many lines clients can cause in the log, and counts the rest.

use std::collections::BTreeMap;
use std::time::Duration;

/// In each period, each kind of event gets this many lines.
pub const LOG_PERIOD: Duration = Duration::from_secs(10);
const LINES_MAX: u64 = 20;

/// Counts the events of each kind `K` in the present period. A flood of one kind hides no other.
pub struct LogLimit<K>(BTreeMap<K, u64>);

impl<K> Default for LogLimit<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord> LogLimit<K> {
    /// Counts an event, and returns whether it gets a line.
    pub fn allows(&mut self, kind: K) -> bool {
        let count = self.0.entry(kind).or_default();
        *count += 1;
        *count <= LINES_MAX
    }

    /// Begins a new period, and returns how many events of each kind got no line in the last.
    pub fn end_period(&mut self) -> Vec<(K, u64)> {
        let counts = std::mem::take(&mut self.0).into_iter();
        counts.filter(|&(_, n)| n > LINES_MAX).map(|(kind, n)| (kind, n - LINES_MAX)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_event_gets_a_line_or_is_counted() {
        let mut limit = LogLimit::default();
        assert_eq!((0..1000).filter(|_| limit.allows("flood")).count() as u64, LINES_MAX);
        assert!(limit.allows("other"));
        assert_eq!(limit.end_period(), [("flood", 1000 - LINES_MAX)]);
        assert!(limit.allows("flood"));
        assert_eq!(limit.end_period(), []);
    }
}
