//! Fails a writer that waits for a row's lock as soon as another has committed that row.

use std::time::Duration;

use interlock_link::LockRefusal;
use interlock_locks::AwaitedWrite;
use interlock_writeset::{Claim, Key, Position};

use crate::{Replicator, history};

/// How often a process is looked at while it waits to write a row. Otherwise that doubles, up to the second.
const PERIOD: Duration = Duration::from_millis(20);
const PERIOD_MAX: Duration = Duration::from_millis(320);

impl Replicator {
    /// Watches a process for which the first writer wins. Ends with the row at which it has been refused with 40001.
    pub async fn fail_when_overtaken(&self, pid: i32) -> Key {
        let (mut period, mut searched) = (PERIOD, None);
        loop {
            tokio::time::sleep(period).await;
            let awaited = self.shared.locks.proxy.lock().awaited_write(pid);
            period = if awaited.is_some() { PERIOD } else { PERIOD_MAX.min(2 * period) };
            let Some(awaited) = awaited else { continue };
            // In a long wait, only the commits since the last look are searched.
            let last_look = searched.replace((awaited, self.shared.recent_commits.last()));
            let since = last_look.filter(|it| it.0 == awaited).map_or(awaited.since, |it| it.1);
            if self.is_committed_after(awaited, since).await && self.refuse(pid, awaited) {
                return awaited.row;
            }
        }
    }

    async fn is_committed_after(&self, awaited: AwaitedWrite, since: Position) -> bool {
        let (AwaitedWrite { row, table, .. }, shared) = (awaited, &*self.shared);
        let claims = vec![Claim::exclusive(row)];
        shared.recent_commits.may_have_rival(&claims, since)
            && history::find_rival(shared, since, table, claims).await == Ok(Some(row))
    }

    /// Returns false if that wait has ended meanwhile.
    fn refuse(&self, pid: i32, awaited: AwaitedWrite) -> bool {
        let message = "could not serialize access due to concurrent update".into();
        let refusal = LockRefusal::Failed { sqlstate: "40001".into(), message };
        self.shared.locks.with(|proxy| proxy.refuse_write(pid, awaited, &refusal))
    }
}
