//! How far apart PostgreSQL's checkpoints are, and how much WAL that takes.
//!
//! A page is logged whole and written once between two checkpoints, however often it changes. So a
//! longer interval means less writing, but more WAL to keep, and more to replay after a crash. See
//! `journal/settings-for-large-machines.md`.

use crate::config::{Size, Sizing};

/// A short interval, and the WAL that it needs at full load.
const SHORT_SECONDS: u64 = 30;
const SHORT_WAL: Size = Size::megabytes(4096);

/// With a short interval, crash recovery replays the WAL of at most this long: the time between two
/// checkpoints, and the time that the second takes.
const SHORT_REPLAYED_SECONDS_MAX: f64 = 50.0;

/// That makes five minutes. Fifteen would save another third, but recovery would take too long.
const STRETCH_MAX: u64 = 10;

/// The WAL of a long interval takes no more than this part of memory's size, and of the free disk.
const MEMORY_DIVISOR: u64 = 2;
const FREE_DISK_DIVISOR: u64 = 8;

pub struct Checkpoints {
    pub seconds: u64,
    /// The share of those over which each spreads its writes.
    pub completion: f64,
    /// Large enough that the clock paces a checkpoint. Paced by the WAL, it would write fastest
    /// in its first seconds, just when every commit is slowed by logging whole pages.
    pub wal_max: Size,
}

impl Checkpoints {
    /// Members with a different `stagger`, from 0 to 4, seldom begin one at the same time.
    pub(crate) fn of(sizing: &Sizing, free_disk: Size, stagger: u64) -> Self {
        let room = (sizing.memory.0 / MEMORY_DIVISOR).min(free_disk.0 / FREE_DISK_DIVISOR);
        let stretch_max = if sizing.is_dedicated { STRETCH_MAX } else { 1 };
        let stretch = (room / SHORT_WAL.0).clamp(1, stretch_max);
        let short_seconds = SHORT_SECONDS + 2 * stagger;
        let short_wal = Size::megabytes(((sizing.memory.0 >> 20) / 4).max(256)).min(SHORT_WAL);
        Self {
            seconds: stretch * short_seconds,
            completion: SHORT_REPLAYED_SECONDS_MAX / short_seconds as f64 - 1.0,
            wal_max: if stretch > 1 { Size(stretch * SHORT_WAL.0) } else { short_wal },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checkpoints_are_far_apart_only_with_a_large_machine_and_disk_of_its_own() {
        let of = |is_dedicated, memory_gb: u64, free_gb: u64| {
            let sizing =
                Sizing { is_dedicated, memory: Size(memory_gb << 30), ..Sizing::default() };
            let it = Checkpoints::of(&sizing, Size(free_gb << 30), 0);
            (it.seconds, it.wal_max.0 >> 30)
        };
        assert_eq!(of(true, 128, 700), (300, 40));
        assert_eq!(of(true, 32, 700), (120, 16));
        assert_eq!(of(true, 128, 100), (90, 12));
        assert_eq!(of(true, 128, 20), (30, 4));
        assert_eq!(of(true, 8, 700), (30, 2));
        assert_eq!(of(false, 128, 700), (30, 4));
    }
}
