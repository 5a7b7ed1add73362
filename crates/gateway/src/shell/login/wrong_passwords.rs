//! Logs wrong passwords, but not so many that a stranger could fill the disk.

use std::net::SocketAddr;
use std::time::Duration;

/// Lines in each period. Further failures are counted in the next line.
const LINES_MAX: u32 = 20;
const PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct WrongPasswords {
    period_ends_at: Duration,
    lines: u32,
    unlogged: u64,
}

impl WrongPasswords {
    /// What to log, if anything.
    pub fn line(&mut self, user: &str, from: Option<SocketAddr>, now: Duration) -> Option<String> {
        if now >= self.period_ends_at {
            (self.period_ends_at, self.lines) = (now + PERIOD, 0);
        }
        if self.lines == LINES_MAX {
            self.unlogged += 1;
            return None;
        }
        self.lines += 1;
        let from = from.map(|it| format!(" from {}", it.ip())).unwrap_or_default();
        let others = match std::mem::take(&mut self.unlogged) {
            0 => String::new(),
            count => format!(", after {count} failures that were not logged"),
        };
        Some(format!("password authentication failed for user {user:?}{from}{others}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_counted_and_a_name_cannot_forge_a_line() {
        let mut log = WrongPasswords::default();
        assert_eq!((0..100).filter_map(|_| log.line("ann", None, PERIOD)).count(), 20);
        assert_eq!(
            log.line("a\nb", None, PERIOD * 2).unwrap(),
            r#"password authentication failed for user "a\nb", after 80 failures that were not logged"#
        );
    }
}
