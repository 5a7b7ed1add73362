//! Ends a state transfer or a backup before the WAL that is kept for it fills the disk.
//!
//! Each keeps its WAL by a temporary physical slot, which ends with its backend. The watch is apart from
//! them, so it holds whatever they wait for.

use std::convert::Infallible;
use std::time::Duration;

use interlock_replicator::end_backend;
use tokio::time::sleep;

use super::Postgres;
use crate::config::Size;
use crate::error::{Result, failed};
use crate::storage::data_dir::PG;
use crate::storage::files::in_background;

const PERIOD: Duration = Duration::from_millis(250);

/// A slot that keeps less is not what fills a disk. Even a backup that keeps up is a few segments behind.
const BLAME_BYTES_MIN: u64 = 64 << 20;

/// Each slot's backend, and how much WAL it keeps that PostgreSQL does not need itself.
const KEPT: &str = "
    SELECT active_pid, greatest(redo_lsn - restart_lsn, 0)::int8
    FROM pg_replication_slots, pg_control_checkpoint()
    WHERE slot_type = 'physical' AND temporary AND active_pid IS NOT NULL";

/// Runs for one life of PostgreSQL. It keeps no connection while that has no slot.
pub async fn bound(postgres: &Postgres) -> Infallible {
    loop {
        sleep(PERIOD).await;
        let slots = postgres.dir.path(PG).join("pg_replslot");
        let has_slot = move || Ok(slots.read_dir().is_ok_and(|mut it| it.next().is_some()));
        if matches!(in_background(has_slot).await, Ok(true))
            && let Err(error) = bound_while_any(postgres).await
        {
            tracing::debug!("{error}");
        }
    }
}

async fn bound_while_any(postgres: &Postgres) -> Result<()> {
    let (client, mut was_ending) = (postgres.connect().await?, false);
    loop {
        let slots = client.query(KEPT, &[]).await.map_err(failed("look at the WAL"))?;
        let bytes_max = postgres.dir.spare_bytes().max(BLAME_BYTES_MIN);
        let mut is_ending = false;
        for slot in &slots {
            let bytes = slot.get::<_, i64>(1).cast_unsigned();
            if bytes > bytes_max {
                let kept = Size(bytes).rounded();
                tracing::warn!(%kept, "ending a transfer or a backup whose WAL would fill the disk");
                end_backend(slot.get(0));
                is_ending = true;
            }
        }
        // Only a checkpoint removes that WAL, and only once its slot has gone.
        if std::mem::replace(&mut was_ending, is_ending) && !is_ending {
            client.batch_execute("CHECKPOINT").await.map_err(failed("remove old WAL"))?;
        }
        if slots.is_empty() {
            return Ok(());
        }
        sleep(PERIOD).await;
    }
}
