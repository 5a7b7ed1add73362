//! Bounds PostgreSQL's crash recovery, by setting `max_wal_size` to suit the WAL that is written.
//!
//! Replaying takes time for each record, and much less for each byte. One fixed size would either
//! make a recovery from small records long, or make checkpoints follow one another ever faster when
//! the WAL is mostly images of pages, since each checkpoint causes more of those.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::sleep;

use super::Postgres;
use crate::config::{Config, Size, Sizing};

/// What a recovery may have to replay. One core replays one or two million records a second.
const RECORDS_MAX: u64 = 8_000_000;

/// The mean size of a record when rows are small and no images of pages are logged.
const SMALL_RECORD_BYTES: u64 = 80;

const POLL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub struct Spacing {
    bytes_max: u64,
}

impl Spacing {
    pub fn of(config: &Config) -> Self {
        Self { bytes_max: (Sizing::of(config).memory.0 / 4).clamp(256 << 20, 2 << 30) }
    }

    pub fn initial_size(self) -> Size {
        self.size_for(SMALL_RECORD_BYTES)
    }

    /// In steps, since each change makes every backend read the settings again.
    fn size_for(self, record_bytes: u64) -> Size {
        let bytes = RECORDS_MAX * record_bytes.max(SMALL_RECORD_BYTES);
        Size::megabytes(bytes.next_multiple_of(128 << 20).min(self.bytes_max) >> 20)
    }

    /// The size that suits this much WAL, once that is enough to span a checkpoint.
    fn judge(self, records: u64, bytes: u64) -> Option<Size> {
        let is_enough = records >= RECORDS_MAX || bytes >= self.bytes_max;
        is_enough.then(|| self.size_for(bytes / records.max(1)))
    }
}

/// Runs for one life of PostgreSQL. It does nothing if the operator has set `max_wal_size`.
pub async fn space_checkpoints(postgres: &Postgres, config: &Config) -> Infallible {
    let mut names = config.postgres.settings.keys();
    let is_fixed = names.any(|name| name.eq_ignore_ascii_case("max_wal_size"));
    let (spacing, mut size) = (Spacing::of(config), Spacing::of(config).initial_size());
    loop {
        sleep(POLL).await;
        if !is_fixed && let Err(error) = follow(postgres, spacing, &mut size).await {
            tracing::warn!("could not adjust max_wal_size: {error}");
        }
    }
}

async fn follow(
    postgres: &Postgres,
    spacing: Spacing,
    size: &mut Size,
) -> Result<Infallible, Box<dyn std::error::Error + Send + Sync>> {
    let client = postgres.connect().await?;
    let count = async || {
        let row =
            client.query_one("SELECT wal_records, wal_bytes::int8 FROM pg_stat_wal", &[]).await;
        row.map(|row| [0, 1].map(|column| row.get::<_, i64>(column).cast_unsigned()))
    };
    let mut then = count().await?;
    loop {
        sleep(POLL).await;
        let now = count().await?;
        // The counts fall only if somebody resets them, and that starts the sample again.
        let [records, bytes] = [0, 1].map(|at| now[at].saturating_sub(then[at]));
        let judged = spacing.judge(records, bytes);
        if judged.is_some() || now < then {
            then = now;
        }
        if let Some(next) = judged.filter(|next| next != size) {
            // This lasts until the next start, which removes the file that it writes.
            client.batch_execute(&format!("ALTER SYSTEM SET max_wal_size = '{next}'")).await?;
            client.batch_execute("SELECT pg_reload_conf()").await?;
            *size = next;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn larger_records_get_more_room_between_checkpoints() {
        let spacing = Spacing { bytes_max: 2 << 30 };
        assert_eq!(spacing.judge(1_000_000, 80_000_000), None);
        assert_eq!(spacing.judge(RECORDS_MAX, RECORDS_MAX * 60), Some(Size::megabytes(640)));
        assert_eq!(spacing.judge(RECORDS_MAX, RECORDS_MAX * 120), Some(Size::gigabytes(1)));
        assert_eq!(spacing.judge(1_000_000, 3 << 30), Some(Size::gigabytes(2)));
    }
}
