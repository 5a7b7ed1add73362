//! The end of a move: sees that the old server is no longer written, compares, sets the sequences, and cleans up.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use postgres_protocol::escape::escape_literal;
use tokio_postgres::Client;

use crate::compare;
use crate::connect::Server;
use crate::copy::Table;
use crate::destination::{Destination, Statement, Work};
use crate::follow::{self, Until};
use crate::replication::drop_slot;

/// How long writers are given to show themselves.
const WATCH_TIME: Duration = Duration::from_millis(500);

/// Each takes several commits, and a step that takes too long starts again.
const SEQUENCES_PER_STEP: usize = 32;

const STILL_WRITTEN: &str =
    "cannot finish while the old server is being written; stop its writers first";

/// Keeps writers off the old server's tables, so that none can commit behind the last change that is read.
pub struct Standstill {
    client: Client,
    is_group: bool,
}

impl Standstill {
    pub async fn begin(old: &Server, tables: &[Table]) -> Result<Self> {
        let this = Self { client: old.connect().await?, is_group: old.is_group().await? };
        if this.is_group {
            this.client
                .batch_execute(
                    "SET interlock.consistency = synchronized; SET interlock.optimistic = off",
                )
                .await?;
        }
        let names = Vec::from_iter(tables.iter().map(|it| &*it.alone));
        let lock = format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED; SET lock_timeout = '3s'; LOCK {} IN SHARE MODE",
            names.join(", ")
        );
        let locked = this.client.batch_execute(&lock).await;
        locked.context("could not keep writers off the old server's tables")?;
        tokio::time::sleep(WATCH_TIME).await;
        this.check().await.map(|()| this)
    }

    /// Fails if a writer is waiting.
    async fn check(&self) -> Result<()> {
        let sql = "SELECT FROM pg_locks WHERE NOT granted AND mode <> 'ShareUpdateExclusiveLock'
                   AND pg_backend_pid() = ANY (pg_blocking_pids(pid))";
        ensure!(self.client.execute(sql, &[]).await? == 0, STILL_WRITTEN);
        if self.is_group {
            // A writer may be waiting on another member. The group hears of that a moment after the member does.
            let sql = "SELECT FROM interlock.lock_waits WHERE mode = 'RowExclusiveLock'";
            ensure!(self.client.execute(sql, &[]).await? == 0, STILL_WRITTEN);
            let sql = "SELECT FROM interlock.locks WHERE NOT granted AND pg_backend_pid() = ANY (blocking_pids)";
            ensure!(self.client.execute(sql, &[]).await? == 0, STILL_WRITTEN);
        }
        Ok(())
    }

    /// Succeeds only on what it has seen itself, while it held the tables. An earlier try may have failed
    /// at any step, after which the old server may have been written again.
    pub async fn end(
        self,
        old: &Server,
        publication: &str,
        tables: &[Table],
        destination: &mut Destination,
    ) -> Result<()> {
        let sql = "SELECT FROM pg_replication_slots WHERE slot_name = $1";
        if self.client.execute(sql, &[&destination.slot]).await? > 0 {
            follow::changes(old, publication, destination, Until::CaughtUp).await?;
            compare::the_rest(&self.client, tables, destination).await?;
        } else {
            compare::rows(&self.client, tables.iter(), destination).await?;
        }
        let sequences =
            self.sequences().await.context("could not read the old server's sequences")?;
        for some in sequences.chunks(SEQUENCES_PER_STEP) {
            destination.commit(Work::Statements(some), destination.stage).await?;
        }
        self.check().await?;
        self.client.batch_execute("COMMIT").await?;
        drop_slot(&self.client, &destination.slot).await?;
        destination.forget().await
    }

    /// For each sequence, a statement that sets its namesake in the group, if there is one.
    async fn sequences(&self) -> Result<Vec<Statement>> {
        let sql = "SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class
                   WHERE relkind = 'S' AND relpersistence <> 't' AND relnamespace::regnamespace::text <> 'interlock'
                     AND (relnamespace::regnamespace::text, relname) NOT IN (('cron', 'jobid_seq'), ('cron', 'runid_seq'))";
        let mut statements = Vec::new();
        for row in self.client.query(sql, &[]).await? {
            let name: &str = row.get(0);
            let state = self
                .client
                .query_one(&format!("SELECT last_value, is_called FROM {name}"), &[])
                .await?;
            let (name, last, is_called): (_, i64, bool) =
                (escape_literal(name), state.get(0), state.get(1));
            statements.push(Statement::new(format!(
                "SELECT setval(to_regclass({name}), {last}, {is_called})"
            )));
        }
        Ok(statements)
    }
}
