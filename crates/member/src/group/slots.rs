//! Looks after the group's replication slots: frees and fails them, and trims this member's copy of the feed.

use std::convert::Infallible;
use std::time::Duration;

use interlock_feed::control::{CALL_SQL, Request, SlotStatus, Survey};
use interlock_writeset::codec;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tokio_postgres::Client;

use crate::State;
use crate::config::Size;
use crate::error::{Result, failed};
use crate::member::Member;

const PERIOD: Duration = Duration::from_secs(1);

/// What a slot may hold back by default, and the share of the volume that this must not exceed.
const RETENTION: Size = Size::gigabytes(32);
const VOLUMES_PER_RETENTION: u64 = 10;

/// A slot that holds back less is not what fills a disk, so a lack of room never costs it.
const BLAME_BYTES_MIN: u64 = 32 << 20;

/// The feed is vacuumed each time that this much has been deleted. So its pages are used again while
/// they are still in memory.
const VACUUM_BYTES_MIN: i64 = 16 << 20;

/// Deletes the batches in a range of positions, with their pieces, and returns their size. With `$3`,
/// the very last batch loses only its pieces, since it says where the feed ends.
const TRIM: &str = "
    WITH unneeded AS (
        SELECT pieces, bytes_after - bytes_before AS bytes FROM interlock.feed WHERE id > $1 AND id <= $2
    ), pieces AS (
        DELETE FROM interlock.feed WHERE id = ANY (ARRAY(SELECT pieces FROM unneeded WHERE pieces < 0))
    ), batches AS (
        DELETE FROM interlock.feed WHERE id >= $1 AND id <= $2
           AND NOT ($3 AND id = (SELECT max(id) FROM interlock.feed))
    )
    SELECT coalesce(sum(bytes), 0)::int8 FROM unneeded";

/// The slots, as this member last saw them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Slots {
    pub list: Vec<SlotStatus>,
    /// A slot that holds back more is lost.
    pub retention_bytes: u64,
}

impl Slots {
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        self.list.iter().filter_map(|SlotStatus { name, is_lost, retained_bytes, .. }| {
            let percent = retained_bytes * 100 / self.retention_bytes.max(1);
            let trouble = match percent {
                _ if *is_lost => {
                    "fell too far behind or predates a take-over, and is lost; drop it".into()
                }
                50.. => format!("holds back {percent}% of replication.slot_retention"),
                _ => return None,
            };
            Some(format!("replication slot \"{name}\" {trouble}"))
        })
    }
}

/// Runs as long as one replicator. It keeps no connection while the group has no slot.
pub async fn tend(member: &Member) -> Infallible {
    let mut looked_at = None;
    loop {
        let changes = member.replicator().ok().map(|it| it.slots_changed_at());
        if changes != looked_at {
            match tend_while_any(member).await {
                Ok(()) => looked_at = changes,
                Err(error) if member.state() == State::Online => tracing::warn!("{error}"),
                Err(error) => tracing::debug!("{error}"),
            }
        }
        sleep(PERIOD).await;
    }
}

async fn tend_while_any(member: &Member) -> Result<()> {
    let client = member.postgres.connect().await?;
    // The planner's figures for the feed are always out of date.
    run(&client, "SET enable_seqscan = off; SET enable_bitmapscan = off").await?;
    let (mut trimmed, mut dead_bytes) = (0, 0);
    loop {
        // A job goes on recording if the last slot is dropped meanwhile.
        let has_jobs = !member.replicator()?.stats().jobs.is_empty();
        let Survey { slots: list, unneeded } =
            codec::decode(&call(&client, Request::Survey).await?)
                .map_err(failed("list the slots"))?;
        let (has_slots, unneeded) = (!list.is_empty(), unneeded.0.cast_signed());
        let retained_bytes = list.iter().map(|it| it.retained_bytes).max().unwrap_or(0);
        let retention_bytes =
            wanted_bytes(member).min(affordable_bytes(retained_bytes, member.dir.spare_bytes()));
        member.show_slots(Slots { list, retention_bytes });

        let deleted = client.query_one(TRIM, &[&trimmed, &unneeded, &has_slots]).await;
        dead_bytes += deleted.map_err(failed("trim the feed"))?.get::<_, i64>(0);
        if !has_slots && trimmed == 0 && dead_bytes == 0 {
            return Ok(());
        }
        if !has_slots && !has_jobs {
            return run(&client, "VACUUM (TRUNCATE) interlock.feed").await;
        }
        trimmed = unneeded;
        if dead_bytes >= VACUUM_BYTES_MIN {
            run(&client, "VACUUM interlock.feed, interlock.slots").await?;
            dead_bytes = 0;
        }
        sleep(PERIOD).await;
        if member.state() == State::Online {
            // Neither a replica's small disk nor its bad links may cost a consumer its slot.
            let request = match member.is_replica() {
                true => Request::FreeOwn,
                false => Request::Tend { retention_bytes },
            };
            call(&client, request).await?;
        }
    }
}

/// The feed may take half of the room that there would be without it. Losing a slot takes a commit, and
/// trimming the feed logs its pages once more.
fn affordable_bytes(retained_bytes: u64, spare_bytes: u64) -> u64 {
    retained_bytes.midpoint(spare_bytes).max(BLAME_BYTES_MIN)
}

fn wanted_bytes(member: &Member) -> u64 {
    let usual = || RETENTION.0.min(member.dir.volume_bytes() / VOLUMES_PER_RETENTION);
    member.config.replication.slot_retention.map_or_else(usual, |it| it.0)
}

async fn call(client: &Client, request: Request) -> Result<Vec<u8>> {
    let row = client.query_one(CALL_SQL, &[&codec::encode(&request)]).await;
    Ok(row.map_err(failed("look after the replication slots"))?.get(0))
}

async fn run(client: &Client, sql: &str) -> Result<()> {
    client.batch_execute(sql).await.map_err(failed("trim the feed"))
}
