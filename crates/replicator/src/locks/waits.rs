//! Reports the waits within this member's PostgreSQL to the lock manager's search for deadlocks.

use std::sync::Arc;
use std::time::Instant;

use interlock_locks::LocalWait;

use crate::Failure;
use crate::postgres::SystemConnection;
use crate::state::ReplicatorState;

/// Each backend that waits in PostgreSQL's lock manager, followed by one that it waits for.
const LOCAL_WAITS_SQL: &str = "
    SELECT unnest(ARRAY[waiter, blocker])
      FROM pg_stat_get_activity(NULL), coalesce(leader_pid, pid) waiter,
           unnest(pg_blocking_pids(waiter)) blocker
     WHERE wait_event_type = 'Lock'";

/// Answers the manager's probes with the waits within this member. If PostgreSQL does not tell, the
/// next probe tries again.
pub async fn report_waits(shared: Arc<ReplicatorState>) -> Result<(), Failure> {
    let mut probes = shared.locks.probes.subscribe();
    let mut connection = None;
    while probes.changed().await.is_ok() {
        let probe = *probes.borrow_and_update();
        let asked = async {
            let mut open = match connection.take() {
                Some(open) => open,
                None => SystemConnection::open(&shared.config).await?,
            };
            let pids = open.column(LOCAL_WAITS_SQL).await?;
            connection = Some(open);
            Ok::<Vec<i32>, Failure>(pids)
        };
        *shared.locks.asked_at.lock() = Some(Instant::now());
        let pids = asked.await.inspect_err(|error| tracing::debug!(%error, "could not list waits"));
        *shared.locks.asked_at.lock() = None;
        let wait = |&[waiter, blocker]: &[i32; 2]| LocalWait::Backend { waiter, blocker };
        let mut waits = shared.locks.edges.lock().clone();
        waits.extend(pids.unwrap_or_default().as_chunks().0.iter().map(wait));
        shared.locks.with(|proxy| proxy.report_waits(probe, &waits));
    }
    Ok(())
}
