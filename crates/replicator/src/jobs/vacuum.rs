//! Vacuums a large job's rolled-back rows on its origin, so that the replay can reuse their space.
//!
//! This comes before the job is proposed. Nothing is reserved yet and no member waits for this
//! one, so only the job's own client is delayed. Whatever goes wrong here costs only space.

use std::time::Duration;

use interlock_writeset::Spool;
use tokio::sync::Semaphore;

use crate::postgres::Connection;
use crate::state::Shared;
use crate::{Failure, end_backend};

/// Vacuums that run at a time. Their backends come from those that workers need too.
static PLACES: Semaphore = Semaphore::const_new(4);

/// An open cursor can hold a vacuum up for ever. So it gets this long, and a second more for every
/// [`BYTES_PER_SECOND_MIN`] of the job's changes.
const PATIENCE_MIN: Duration = Duration::from_secs(5);
const BYTES_PER_SECOND_MIN: u64 = 4 << 20;

/// Autovacuum gives up its lock after the first time. Nobody is waited for beyond the second.
const LOCK_SETTINGS: &str = "SET deadlock_timeout = '20ms'; SET lock_timeout = '1s'";

/// How long to wait for transactions that began before the first vacuum ended.
const HORIZON_POLL: Duration = Duration::from_millis(10);
const HORIZON_POLLS_MAX: u32 = 20;

/// Vacuums the tables that the spool lists as bloated. Dropping the future stops that.
pub async fn reclaim(shared: &Shared, spool: &Spool) {
    if spool.bloated_tables.is_empty() {
        return;
    }
    let bytes: u64 = spool.pieces.iter().map(|piece| piece.bytes).sum();
    let patience = PATIENCE_MIN + Duration::from_secs(bytes / BYTES_PER_SECOND_MIN);
    let work = async {
        let _place = PLACES.acquire().await;
        let mut backend = Backend(Some(Connection::open(&shared.config).await?));
        let connection = backend.0.as_mut().expect("it was just opened");
        let slow_down = shared.pacing.slow_down(connection.pid());
        let done = tokio::select! {
            done = vacuum(connection, &spool.bloated_tables) => done,
            never = slow_down => match never {},
        };
        backend.0 = None;
        done
    };
    match tokio::time::timeout(patience, work).await {
        Ok(Ok(())) => {}
        Ok(Err(failure)) => tracing::info!("left a large transaction's dead rows: {failure}"),
        Err(_) => tracing::info!("left a large transaction's dead rows after {patience:?}"),
    }
}

/// Terminates a backend that is still busy when it is dropped.
struct Backend(Option<Connection>);

impl Drop for Backend {
    fn drop(&mut self) {
        if let Some(connection) = &self.0 {
            end_backend(connection.pid());
        }
    }
}

async fn vacuum(connection: &mut Connection, tables: &[u32]) -> Result<(), Failure> {
    let query =
        format!("SELECT oid::regclass FROM pg_class WHERE oid = ANY (ARRAY{tables:?}::oid[])");
    let names: Vec<String> = connection.column(&query).await?;
    // Without a name, the statement would mean every table.
    if names.is_empty() {
        return Ok(());
    }
    // Shrinking a file takes a lock that would stall the appliers.
    let vacuum = format!("VACUUM (TRUNCATE false, PARALLEL 0) {}", names.join(", "));
    connection.run(LOCK_SETTINGS).await?;
    // Left with the kernel, its pages would go out all at once.
    connection.run("SET backend_flush_after = '256kB'").await?;
    connection.run(&vacuum).await?;
    // A B-tree reuses a page only if a later vacuum finds that no snapshot can still lead to it.
    await_newer_snapshots(connection).await?;
    connection.run(&vacuum).await
}

/// Uses up a transaction id, and waits briefly until every snapshot here is newer than that.
async fn await_newer_snapshots(connection: &mut Connection) -> Result<(), Failure> {
    let used: Vec<u32> = connection.column("SELECT pg_current_xact_id()::xid").await?;
    let Some(used) = used.first() else { return Ok(()) };
    let older = format!(
        "SELECT pid FROM pg_stat_get_activity(NULL) WHERE backend_type = 'client backend'
         AND greatest(age(backend_xmin), age(backend_xid)) >= age('{used}'::xid)"
    );
    for _ in 0..HORIZON_POLLS_MAX {
        if connection.column::<i32>(&older).await?.is_empty() {
            break;
        }
        tokio::time::sleep(HORIZON_POLL).await;
    }
    Ok(())
}
