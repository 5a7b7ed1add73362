//! Tells the lock manager who waits for whom in this member's PostgreSQL, for its search for deadlocks.

use std::sync::Arc;
use std::time::Instant;

use interlock_locks::{LocalWait, Proxy};

use super::deputy::Deputy;
use super::places;
use crate::Failure;
use crate::postgres::Connection;
use crate::state::Shared;

/// Three numbers for each wait in PostgreSQL's lock manager. See `extension/src/locks/queues.rs`.
/// Reading them holds that up, so it is done only if somebody waits there.
const LOCAL_WAITS_SQL: &str = "
    SELECT unnest(interlock.waits())
     WHERE EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE wait_event_type = 'Lock')";

/// Does what the manager wants of this member's PostgreSQL: holds the group's table locks there, tells
/// who waits for whom, and ends the waiters' places. If PostgreSQL does not answer, it is asked again.
pub async fn answer_manager(shared: Arc<Shared>) -> Result<(), Failure> {
    let (mut probes, mut connection) = (shared.locks.probes.subscribe(), None);
    let mut deputy = Deputy::new(shared.clone());
    loop {
        let probe = tokio::select! {
            Ok(()) = probes.changed() => Some(*probes.borrow_and_update()),
            () = deputy.due() => None,
            () = shared.locks.lent_places.due() => None,
        };
        let asked = async {
            shared.locks.unanswered_since.lock().get_or_insert_with(Instant::now);
            let mut open = match connection.take() {
                Some(open) => open,
                None => {
                    let mut fresh = Connection::open(&shared.config).await?;
                    fresh.run("SET application_name = 'interlock deputy'").await?;
                    fresh
                }
            };
            // A user that has ended must not be taken for its backend's next transaction, which may wait.
            deputy.tend(&mut open).await?;
            places::end_for_waiters(&shared, &mut open).await?;
            let mut pids = Vec::new();
            if probe.is_some() {
                // The last probe has found these queues in a cycle.
                for pid in shared.locks.with(Proxy::take_passes) {
                    open.run(&format!("SELECT interlock.let_pass({pid})")).await?;
                }
                pids = open.column(LOCAL_WAITS_SQL).await?;
            }
            (connection, *shared.locks.unanswered_since.lock()) = (Some(open), None);
            Ok::<Vec<i32>, Failure>(pids)
        };
        let pids = asked.await.inspect_err(|error| {
            tracing::debug!("could not hold or list locks: {error}");
            deputy.note_lost();
        });
        if let Some(probe) = probe {
            let waits =
                lasting_waits(pids.unwrap_or_default().as_chunks().0, shared.locks.worker_waits());
            let jobs = shared.locks.job_waits();
            shared.locks.with(|proxy| {
                // A lane holds its transactions' tables as one, so no search finds a cycle through those.
                if !waits.is_empty() || proxy.duties.requests().next().is_some() {
                    proxy.refuse_waits_in_lanes();
                }
                proxy.report_waits(probe, &waits, &jobs);
            });
        }
    }
}

/// Adds PostgreSQL's edges to those of the jobs. A job's worker rolls back the writers in its way, so
/// a cycle through one of those is no deadlock.
fn lasting_waits(edges: &[[i32; 3]], mut waits: Vec<LocalWait<i32>>) -> Vec<LocalWait<i32>> {
    const QUEUED: i32 = 1;
    const BY_WRITER: i32 = 2;
    let worker = |wait: &_| match *wait {
        LocalWait::Worker { worker, .. } => Some(worker),
        _ => None,
    };
    let workers: Vec<i32> = waits.iter().filter_map(worker).collect();
    for edge @ &[waiter, blocker, kind] in edges {
        if kind == QUEUED {
            waits.push(LocalWait::Queued { waiter, blocker });
        } else if !workers.contains(&waiter) {
            waits.push(LocalWait::Backend { waiter, blocker });
        } else {
            // A negative number stands for all who are in a crowd's way.
            let ends =
                edges.iter().filter(|it| if blocker < 0 { it[0] == blocker } else { *it == edge });
            let lasting = ends.filter(|it| it[2] != BY_WRITER || workers.contains(&it[1]));
            waits.extend(lasting.map(|it| LocalWait::Backend { waiter, blocker: it[1] }));
        }
    }
    waits
}

#[cfg(test)]
mod tests {
    use interlock_writeset::Key;

    use super::*;

    /// Worker 1 and client 3 wait for reader 4, writer 5 and worker 2.
    #[test]
    fn a_worker_does_not_wait_for_a_writer_that_it_rolls_back() {
        let workers = [1, 2].map(|worker| LocalWait::Worker { key: Key::from_hash(2), worker });
        let edges = [[-1, 4, 0], [-1, 5, 2], [-1, 2, 2], [1, -1, 0], [3, -1, 0], [2, 5, 2]];
        let pair = |wait| match wait {
            LocalWait::Backend { waiter, blocker } => Some((waiter, blocker)),
            _ => None,
        };
        let waits: Vec<_> =
            lasting_waits(&edges, workers.into()).into_iter().filter_map(pair).collect();
        assert_eq!(waits, [(-1, 4), (-1, 5), (-1, 2), (1, 4), (1, 2), (3, -1)]);
    }
}
