//! Digests of one member's schema and rows, as of one snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use interlock_replicator::end_backend;
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_postgres::{Client, Error, Row, SimpleQueryMessage};

/// For each object, by name, a text that is equal exactly where the object is.
pub type Digests = BTreeMap<String, String>;

/// The start of the names under which rows are digested.
pub const ROWS_PREFIX: &str = "table ";

/// What `schema.sql` gives in place of the digest of an index that a member has yet to make valid.
pub const UNFINISHED: &str = "unfinished";

/// Members of an earlier format take that word for a version of the index.
const UNFINISHED_SINCE_FORMAT: u32 = 11;

/// Leaves out what some member of a group in this format would misread.
pub fn for_format(mut digests: Digests, format: u32) -> Digests {
    digests.retain(|_, digest| format >= UNFINISHED_SINCE_FORMAT || digest != UNFINISHED);
    digests
}

const SCHEMA: &str = include_str!("schema.sql");

/// Rows are digested as text, which must not depend on one member's settings.
const SETTINGS: &str = "SET timezone = 'UTC'; SET datestyle = 'iso, ymd'; SET lc_monetary = 'C'; \
    SET intervalstyle = 'postgres'; SET extra_float_digits = 1; SET bytea_output = 'hex'; \
    SET quote_all_identifiers = off; SET standard_conforming_strings = on; \
    SET max_parallel_workers_per_gather = 0";

const TABLES: &str = "SELECT c.oid::regclass::text FROM pg_class c \
    JOIN pg_namespace n ON n.oid = relnamespace \
    WHERE relkind IN ('r', 'm') AND relispopulated AND relpersistence = 'p' \
    AND nspname NOT IN ('pg_catalog', 'information_schema', 'interlock')";

/// For each sequence, a statement that reads its name and its state, and keeps no lock.
const SEQUENCES: &str = "SELECT format('SELECT %L, concat_ws('' '', last_value, is_called) FROM %s; \
    ROLLBACK TO unlocked;', 'sequence ' || oid::regclass, oid::regclass) FROM pg_class \
    WHERE relkind = 'S' AND relpersistence = 'p'";

/// How often to look whether anybody waits for the check.
const YIELD_POLL: Duration = Duration::from_millis(100);

/// Whether anybody waits for the check, or it waits for anybody but autovacuum, which gives way by itself.
const IS_IN_THE_WAY: &str = "WITH backends AS MATERIALIZED (SELECT * FROM pg_stat_get_activity(NULL)) \
    SELECT FROM backends waiter WHERE CASE WHEN wait_event_type <> 'Lock' OR wait_event IS NULL THEN false \
        WHEN pid <> $1 THEN $1 = ANY (pg_blocking_pids(pid)) \
        ELSE EXISTS (SELECT FROM backends holder WHERE holder.pid = ANY (pg_blocking_pids($1)) \
            AND holder.backend_type <> 'autovacuum worker') END LIMIT 1";

/// Waits a while for the tables that are locked now, and keeps no lock itself.
const AWAIT_TABLES: &str = "SET LOCAL statement_timeout = '5s'; \
    SELECT count(pg_relation_size(oid)) FROM pg_class WHERE relkind IN ('r', 'm', 'S') AND relpersistence = 'p'";

pub struct Examiner {
    client: Arc<Client>,
    /// Dropping this ends the backend, even in the middle of a table.
    _alive: oneshot::Sender<()>,
    tables: Vec<String>,
    digests: Digests,
}

impl Examiner {
    /// Does beforehand all that need not be done while the applier waits.
    pub async fn prepare(client: Client, watcher: Client) -> Result<Self, Error> {
        client.batch_execute(SETTINGS).await?;
        // If a lock outlasts that, it ends the check at its mark.
        let _ = client.batch_execute(AWAIT_TABLES).await;
        let pid = client.query_one("SELECT pg_backend_pid()", &[]).await?.get(0);
        let (client, (_alive, dropped)) = (Arc::new(client), oneshot::channel());
        tokio::spawn(give_way(client.clone(), pid, watcher, dropped));
        Ok(Self { client, _alive, tables: Vec::new(), digests: Digests::new() })
    }

    /// Takes the snapshot, and reads the sequences, which are written in place.
    pub async fn freeze(&mut self) -> Result<(), Error> {
        self.client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
        self.read_sequences().await
    }

    /// Holds only if the schema has not changed since the snapshot: definitions are printed from the newest catalog,
    /// and a table that is truncated or rewritten looks empty to an older snapshot. Afterwards locks see to that.
    pub async fn digest_schema(&mut self) -> Result<(), Error> {
        self.tables = self.client.query(TABLES, &[]).await?.iter().map(|row| row.get(0)).collect();
        // LOCK TABLE would refuse a materialized view, and planning a query would run the owner's
        // index expressions as a superuser. Parsing one takes the lock.
        let lock = |table| format!("PREPARE it AS SELECT FROM ONLY {table}; DEALLOCATE it;");
        let locks = self.tables.iter().map(lock);
        self.client.batch_execute(&locks.collect::<String>()).await?;
        let objects = self.client.query(SCHEMA, &[]).await?;
        // One that has been dropped meanwhile may have neither.
        let text = |row: &Row, at: usize| row.get::<_, Option<String>>(at).unwrap_or_default();
        self.digests.extend(objects.iter().map(|row| (text(row, 0), text(row, 1))));
        Ok(())
    }

    async fn read_sequences(&mut self) -> Result<(), Error> {
        let reads = self.client.query(SEQUENCES, &[]).await?;
        let reads: String = reads.iter().map(|row| row.get::<_, &str>(0)).collect();
        for message in self.client.simple_query(&format!("SAVEPOINT unlocked; {reads}")).await? {
            if let SimpleQueryMessage::Row(row) = message {
                let [name, state] = [0, 1].map(|at| row.get(at).unwrap_or_default().to_owned());
                self.digests.insert(name, state);
            }
        }
        self.client.batch_execute("RELEASE unlocked").await
    }

    /// Reads every row.
    pub async fn finish(mut self) -> Result<Digests, Error> {
        for table in &self.tables {
            let query = "SELECT interlock.digest($1::text::regclass)";
            let digest = self.client.query_one(query, &[table]).await?.get(0);
            self.digests.insert(format!("{ROWS_PREFIX}{table}"), digest);
        }
        Ok(self.digests)
    }
}

/// Ends the backend of `client` as soon as anybody waits for it, or nobody wants its result. It locks
/// every table for hours, and a schema change that waited for it would keep all writers waiting.
/// Nor may it wait for a lock: nothing is applied here until it has its snapshot.
async fn give_way(
    client: Arc<Client>,
    pid: i32,
    watcher: Client,
    mut dropped: oneshot::Receiver<()>,
) {
    while timeout(YIELD_POLL, &mut dropped).await.is_err()
        && matches!(watcher.query_opt(IS_IN_THE_WAY, &[&pid]).await, Ok(None))
    {}
    // While the connection is open, the process id is still that backend's.
    if !client.is_closed() {
        end_backend(pid);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_member_of_format_10_is_told_of_an_unfinished_index() {
        let both = [("index a", "x"), ("index b", UNFINISHED)];
        let digests = Digests::from(both.map(|(name, digest)| (name.into(), digest.into())));
        assert_eq!(for_format(digests.clone(), 11), digests);
        assert_eq!(Vec::from_iter(for_format(digests, 10).into_keys()), ["index a"]);
    }
}
