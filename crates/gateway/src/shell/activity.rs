//! Reads what this member's backends are doing, for the views of the whole group.

use std::time::{Duration, SystemTime};

use interlock_link::{BackendWait, ClientStatement};
use rustc_hash::FxHashMap;
use tokio_postgres::{Client, Error, Row};

const STATEMENTS: &str = "
    SELECT pid, query, query_start, xact_start FROM pg_stat_get_activity(NULL)
     WHERE backend_type = 'client backend' AND state <> 'idle' AND query_start IS NOT NULL";

/// A waiter for a row waits for its holder's transaction, and has a lock on the tuple meanwhile.
const LOCK_WAITS: &str = "
    WITH lock AS MATERIALIZED (SELECT * FROM pg_locks WHERE NOT granted OR locktype = 'tuple')
    SELECT DISTINCT ON (pid) pid, coalesce(awaited.mode, wanted.mode),
           coalesce(awaited.relation, wanted.relation, held.relation)::regclass::text, pg_blocking_pids(pid)
      FROM lock wanted LEFT JOIN lock held USING (pid),
           json_to_record(interlock.awaited_table(pid)) AS awaited (relation oid, mode text)
     WHERE NOT wanted.granted ORDER BY pid, 3";

/// A backend's statement, as `pg_stat_activity` shows it.
pub struct Statement {
    text: String,
    began: SystemTime,
    transaction_began: Option<SystemTime>,
}

impl Statement {
    /// As of the time of day `now`, unless it began before the backend's present lease and so is another's.
    pub fn of_lease(self, now: SystemTime, leased_for: Duration) -> Option<ClientStatement> {
        let age_of = |began| now.duration_since(began).unwrap_or_default();
        let (age, transaction_age) = (age_of(self.began), self.transaction_began.map(age_of));
        (age <= leased_for).then_some(ClientStatement { text: self.text, age, transaction_age })
    }
}

/// By the backend's real process id.
pub type Statements = FxHashMap<i32, Statement>;

pub async fn read_statements(client: &Client) -> Result<Statements, Error> {
    let read = |row: &Row| {
        let (text, began, transaction_began) = (row.try_get(1)?, row.try_get(2)?, row.try_get(3)?);
        Ok((row.try_get(0)?, Statement { text, began, transaction_began }))
    };
    client.query_typed(STATEMENTS, &[]).await?.iter().map(read).collect()
}

pub async fn read_lock_waits(client: &Client) -> Result<Vec<BackendWait>, Error> {
    let read = |row: &Row| {
        let (backend, mode) = (row.try_get(0)?, row.try_get(1)?);
        Ok(BackendWait { backend, mode, table: row.try_get(2)?, blockers: row.try_get(3)? })
    };
    client.query_typed(LOCK_WAITS, &[]).await?.iter().map(read).collect()
}
