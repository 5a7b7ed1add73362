//! Digests of one member's schema and rows, as of one snapshot.

use std::collections::BTreeMap;

use tokio_postgres::{Client, Error};

/// For each object, by name, a text that is equal exactly where the object is.
pub type Digests = BTreeMap<String, String>;

/// The start of the names under which rows are digested.
pub const ROWS_PREFIX: &str = "table ";

/// The name under which a member gives its major version of PostgreSQL. It is no object.
pub const MAJOR: &str = "major version";

/// Lists the objects of the schema, each with a digest of its definition.
pub const SCHEMA: &str = include_str!("schema.sql");

/// Definitions are digested as text, which must not depend on one member's settings.
pub const SETTINGS: &str = "SET timezone = 'UTC'; SET datestyle = 'iso, ymd'; SET lc_monetary = 'C'; \
    SET intervalstyle = 'postgres'; SET extra_float_digits = 1; SET bytea_output = 'hex'; \
    SET max_parallel_workers_per_gather = 0";

/// The `FROM` and `WHERE` clauses that find the tables whose rows are compared.
pub const TABLES: &str = "FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace \
    WHERE relkind IN ('r', 'm') AND relispopulated AND relpersistence = 'p' \
    AND nspname NOT IN ('pg_catalog', 'information_schema', 'interlock')";

/// Computes one member's [`Digests`] on a connection of its own.
pub struct Digester {
    client: Client,
    tables: Vec<String>,
    digests: Digests,
}

impl Digester {
    /// Sets up the connection. This comes first, so that the applier does not wait for it.
    pub async fn prepare(client: Client) -> Result<Self, Error> {
        client.batch_execute(SETTINGS).await?;
        Ok(Self { client, tables: Vec::new(), digests: Digests::new() })
    }

    /// Takes the snapshot, and does the two things that a snapshot does not make safe to do
    /// later: definitions are printed from the newest catalog, and a table that is truncated or
    /// rewritten looks empty to an older snapshot.
    pub async fn take_snapshot(&mut self) -> Result<(), Error> {
        self.client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
        let tables =
            self.client.query(&format!("SELECT c.oid::regclass::text {TABLES}"), &[]).await?;
        self.tables = tables.iter().map(|row| row.get(0)).collect();
        // LOCK TABLE would refuse a materialized view, and planning a query would run the owner's
        // index expressions as a superuser. Parsing one takes the lock.
        let lock = |table| format!("PREPARE it AS SELECT FROM ONLY {table}; DEALLOCATE it;");
        let locks = self.tables.iter().map(lock);
        self.client.batch_execute(&locks.collect::<String>()).await?;
        let objects = self.client.query(SCHEMA, &[]).await?;
        self.digests.extend(objects.iter().map(|row| (row.get(0), row.get(1))));
        let major = "SELECT (current_setting('server_version_num')::int / 10000)::text";
        self.digests.insert(MAJOR.into(), self.client.query_one(major, &[]).await?.get(0));
        Ok(())
    }

    /// Reads every row, and returns all digests.
    pub async fn finish(mut self) -> Result<Digests, Error> {
        for table in &self.tables {
            let query = "SELECT interlock.digest($1::text::regclass)";
            let digest = self.client.query_one(query, &[table]).await?.get(0);
            self.digests.insert(format!("{ROWS_PREFIX}{table}"), digest);
        }
        Ok(self.digests)
    }
}
