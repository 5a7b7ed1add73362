//! Commits steps in the group, each exactly once.
//!
//! Every step also updates the one row of `interlock_move.progress`. After a failure, a write to that
//! row makes any commit that is still in doubt lose. The row then says whether the step was taken.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Error, Result, bail, ensure};
use futures_util::SinkExt;
use interlock_link::locking_sql;
use postgres_protocol::escape::escape_literal;
use tokio::time::error::Elapsed;
use tokio::time::{sleep, timeout};
use tokio_postgres::config::LoadBalanceHosts;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::connect::{CONNECT_TIME_MAX, Server};
use crate::definitions::Alike;
use crate::stray_writes::DISARM;

/// A member that takes longer over a step is left for another, which gets twice as long.
const STEP_TIME_MAX: Duration = Duration::from_secs(20);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// The old server has fired its triggers and checked its foreign keys. Nobody else writes, so no locks are needed.
/// Where `interlock.locking` takes them all the same, the level still makes the second writer of a row lose.
const SETTINGS: &str = "SET session_replication_role = replica; SET interlock.optimistic = on;
    SET default_transaction_isolation = 'repeatable read';
    SET interlock.consistency = synchronized; SET interlock_move.is_mover = on";

const DROP: &str = "DROP SCHEMA IF EXISTS interlock_move CASCADE";

const CREATE: &str = "
    CREATE SCHEMA interlock_move;
    CREATE TABLE interlock_move.progress (
        slot text PRIMARY KEY, run int8, connections int8, steps int8, lsn int8, changes int8,
        compared text[]);
    CREATE TABLE interlock_move.tables (name text);
    CREATE TABLE interlock_move.checks (statement text);
    CREATE TABLE interlock_move.alike (pairs int8[]);
    INSERT INTO interlock_move.progress
    VALUES ('interlock_move_' || left(md5(random()::text), 16), 0, 0, 0, NULL, NULL, NULL)";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Copying,
    /// All commits up to this address in the old server's WAL are applied, and so many changes of the next.
    Following {
        lsn: u64,
        changes: u64,
    },
}

pub enum Work<'a> {
    /// A `COPY ... FROM STDIN`, and its rows.
    Copy(&'a str, &'a [u8]),
    Statements(&'a [Statement]),
}

pub struct Statement {
    pub sql: String,
    /// The table in which it must find exactly one row, if it must.
    pub finds_in: Option<String>,
    /// It may also find none, because of a [truncation](crate::truncations).
    pub may_miss: bool,
}

impl Statement {
    pub fn new(sql: String) -> Self {
        Self { sql, finds_in: None, may_miss: false }
    }

    fn check(&self, rows: u64) -> Result<()> {
        match (&self.finds_in, rows) {
            (None, _) | (_, 1) => Ok(()),
            (_, 0) if self.may_miss => Ok(()),
            (Some(table), 0) => {
                bail!("the old server has changed a row of {table} that the group lacks")
            }
            (Some(table), _) => bail!(
                "the old server has changed one row of {table}, and what it sent of the key fits {rows}\n\
                 Give that table REPLICA IDENTITY FULL there, and run the command with --start-over."
            ),
        }
    }
}

pub struct Destination {
    server: Server,
    /// [`SETTINGS`], and the group's own time zone, by which checks and generated columns may go.
    settings: String,
    client: Option<Client>,
    /// Tells this process from any other that works on the move. The last to start wins.
    run: i64,
    has_taken_over: bool,
    steps: i64,
    pub stage: Stage,
    /// The name of the move's slot on the old server.
    pub slot: String,
}

pub async fn has_begun(group: &Client) -> Result<bool> {
    Ok(group
        .query_one("SELECT to_regclass('interlock_move.progress') IS NOT NULL", &[])
        .await?
        .get(0))
}

/// What the first run has noted.
pub async fn alike(group: &Client) -> Result<Alike> {
    let rows = group.query("SELECT unnest(pairs) FROM interlock_move.alike", &[]).await?;
    Ok(rows.iter().map(|it| it.get(0)).collect())
}

/// Fails if a write to this table would fire a trigger or a rule, whose effects the old server sends too.
pub async fn check_inert(group: &Client, table: &str) -> Result<()> {
    let sql = "
        SELECT name::text FROM (
            SELECT tgname, tgrelid, tgenabled FROM pg_trigger
            WHERE NOT tgisinternal AND tgfoid IS DISTINCT FROM to_regproc('interlock_move.note_write')
            UNION ALL SELECT rulename, ev_class, ev_enabled FROM pg_rewrite) _(name, relation, enabled)
        WHERE enabled IN ('A', 'R')
          AND $1::text::regclass IN (SELECT relation::regclass UNION SELECT pg_partition_ancestors(relation))";
    let Some(row) = group.query(sql, &[&table]).await?.pop() else { return Ok(()) };
    let name: &str = row.get(0);
    bail!(
        "\"{name}\" on {table} would fire again; disable it in the group until the move is complete"
    )
}

/// A statement that empties these tables of the group, each of which is given with `ONLY` unless it is partitioned.
/// It also names each partitioned table that has no other rows, since that may hold a foreign key.
pub async fn truncation(group: &Client, tables: &[String]) -> Result<Statement> {
    let sql = "
        WITH emptied AS (
            SELECT relid FROM unnest($1::text[]) name, pg_partition_tree(regexp_replace(name, '^ONLY ', '')::regclass))
        SELECT DISTINCT above::text FROM emptied, pg_partition_ancestors(relid) above
        WHERE above NOT IN (TABLE emptied)
          AND NOT EXISTS (SELECT FROM pg_partition_tree(above) it WHERE isleaf AND it.relid NOT IN (TABLE emptied))";
    let above = group.query(sql, &[&tables]).await?;
    let names = tables.iter().map(String::as_str).chain(above.iter().map(|it| it.get(0)));
    Ok(Statement::new(format!("TRUNCATE {}", Vec::from_iter(names).join(", "))))
}

/// Pauses after an error that another try may not meet, and returns any other.
async fn survive(error: Error) -> Result<()> {
    let classes = ["08", "25006", "40", "53", "57"];
    let is_passing = |it: &tokio_postgres::Error| {
        it.code().is_none_or(|code| classes.iter().any(|class| code.code().starts_with(class)))
    };
    if !error.is::<Elapsed>() && !error.downcast_ref().is_some_and(is_passing) {
        return Err(error);
    }
    tracing::warn!("trying again: {error:#}");
    sleep(RETRY_PAUSE).await;
    Ok(())
}

impl Destination {
    /// Begins a move, or goes on with the one that is under way. No earlier run can commit afterwards.
    pub async fn take_over(mut server: Server) -> Result<Self> {
        // A frozen member accepts connections, and must not be tried first every time.
        server.config.load_balance_hosts(LoadBalanceHosts::Random);
        let zone = server.connect_unchanged().await?.query_one("SHOW timezone", &[]).await?;
        let settings = format!("{SETTINGS}; SET timezone = {}", escape_literal(zone.get(0)));
        let (client, has_taken_over, steps, slot) = Default::default();
        let mut this = Self {
            server,
            settings,
            client,
            run: rand::random(),
            has_taken_over,
            steps,
            stage: Stage::Copying,
            slot,
        };
        this.client = Some(this.client().await?);
        Ok(this)
    }

    /// Takes the connection, which is put back only after a success.
    async fn client(&mut self) -> Result<Client> {
        loop {
            if let Some(client) = self.client.take() {
                return Ok(client);
            }
            match timeout(2 * CONNECT_TIME_MAX, self.connect()).await.map_err(Error::from).flatten()
            {
                Ok(client) => return Ok(client),
                Err(error) => survive(error).await?,
            }
        }
    }

    async fn connect(&mut self) -> Result<Client> {
        let client = self.server.connect().await?;
        client.batch_execute(&self.settings).await?;
        if !self.has_taken_over && !has_begun(&client).await? {
            client.batch_execute(&format!("{DROP}; {CREATE}")).await?;
        }
        let sql = "UPDATE interlock_move.progress SET run = $1, connections = connections + 1
                   WHERE run = $1 OR NOT $2 RETURNING *";
        let row = client.query(sql, &[&self.run, &self.has_taken_over]).await?.pop();
        let row = row.context("another run has taken over")?;
        let number = |name| row.get::<_, Option<i64>>(name).map(i64::cast_unsigned);
        self.stage = match number("lsn").zip(number("changes")) {
            Some((lsn, changes)) => Stage::Following { lsn, changes },
            None => Stage::Copying,
        };
        (self.has_taken_over, self.steps, self.slot) = (true, row.get("steps"), row.get("slot"));
        Ok(client)
    }

    /// Commits some work together with the stage that it leads to, through whichever member can.
    pub async fn commit(&mut self, work: Work<'_>, stage: Stage) -> Result<()> {
        let (step, mut patience) = (self.steps + 1, STEP_TIME_MAX);
        loop {
            let client = self.client().await?;
            if self.steps < step {
                let tried = timeout(patience, self.try_step(&client, &work, stage)).await;
                if let Err(error) =
                    tried.inspect_err(|_| patience *= 2).map_err(Error::from).flatten()
                {
                    survive(error).await?;
                    continue;
                }
            }
            (self.client, self.steps, self.stage) = (Some(client), step, stage);
            return Ok(());
        }
    }

    async fn try_step(&self, client: &Client, work: &Work<'_>, stage: Stage) -> Result<()> {
        let Self { run, steps, .. } = self;
        let change = match stage {
            Stage::Copying => "lsn = NULL, compared = NULL".into(),
            Stage::Following { lsn, changes } => {
                format!("lsn = {}, changes = {changes}", lsn.cast_signed())
            }
        };
        let begin = format!(
            "BEGIN; UPDATE interlock_move.progress SET steps = steps + 1, {change} WHERE (run, steps) = ({run}, {steps})"
        );
        ensure!(row_counts(client, &begin).await? == [0, 1], "another run has taken over");
        match *work {
            Work::Copy(sql, rows) => {
                let mut sink = pin!(client.copy_in(sql).await?);
                sink.send(std::io::Cursor::new(rows.to_vec())).await?;
                sink.finish().await?;
            }
            Work::Statements(statements) => {
                let sql: String = statements.iter().flat_map(|it| [&it.sql, ";"]).collect();
                let counts = row_counts(client, &sql).await?;
                statements.iter().zip(counts).try_for_each(|(it, rows)| it.check(rows))?;
            }
        }
        Ok(client.batch_execute("COMMIT").await?)
    }

    pub async fn is_taken_over(&self) -> bool {
        let asked = async {
            let (client, sql) = (
                self.server.connect().await?,
                "SELECT FROM interlock_move.progress WHERE run = $1",
            );
            let is_other = client.execute(sql, &[&self.run]).await.is_ok_and(|rows| rows == 0);
            anyhow::Ok(is_other || !has_begun(&client).await?)
        };
        asked.await.unwrap_or(false)
    }

    /// Runs something that does no harm if it is run twice.
    pub async fn repeatably<T>(&mut self, run: impl AsyncFn(&Client) -> Result<T>) -> Result<T> {
        self.repeat(STEP_TIME_MAX, run).await
    }

    /// Likewise, for something that takes as long as a table is large.
    pub async fn at_length<T>(&mut self, run: impl AsyncFn(&Client) -> Result<T>) -> Result<T> {
        self.repeat(Duration::MAX, run).await
    }

    async fn repeat<T>(
        &mut self,
        patience: Duration,
        run: impl AsyncFn(&Client) -> Result<T>,
    ) -> Result<T> {
        loop {
            let tried = async {
                if let Some(client) = &self.client {
                    return run(client).await;
                }
                let client = timeout(2 * CONNECT_TIME_MAX, self.server.connect()).await??;
                client.batch_execute(&self.settings).await?;
                run(&client).await
            };
            match timeout(patience, tried).await.map_err(Error::from).flatten() {
                Ok(result) => return Ok(result),
                Err(error) => survive(error).await?,
            }
            self.client = None;
        }
    }

    /// Sets `interlock.locking` for the sessions to come, if there is a choice. Returns whether it is on.
    pub async fn choose_locking(&mut self, choice: Option<bool>) -> Result<bool> {
        self.repeatably(async |client| {
            let Some(is_on) = choice else {
                let sql = "SELECT current_setting('interlock.locking')::bool";
                return Ok(client.query_one(sql, &[]).await?.get(0));
            };
            client.batch_execute(&locking_sql(is_on)).await?;
            Ok(is_on)
        })
        .await
    }

    pub async fn note_alike(&mut self, alike: &Alike) -> Result<()> {
        let pairs = Vec::from_iter(alike.iter().map(i64::to_string)).join(",");
        let sql = format!("INSERT INTO interlock_move.alike VALUES ('{{{pairs}}}')");
        self.commit(Work::Statements(&[Statement::new(sql)]), self.stage).await
    }

    pub async fn forget(&mut self) -> Result<()> {
        let drop =
            format!("SET LOCAL lock_timeout = '2s'; SET LOCAL statement_timeout = '5s'; {DROP}");
        let timeouts = [SqlState::LOCK_NOT_AVAILABLE, SqlState::QUERY_CANCELED];
        let is_dropped = async |client: &Client| match client.batch_execute(&drop).await {
            Err(error) if error.code().is_some_and(|it| timeouts.contains(it)) => Ok(false),
            dropped => Ok(dropped.map(|()| true)?),
        };
        if self.at_length(is_dropped).await? {
            return Ok(());
        }
        self.repeatably(async |client| Ok(client.batch_execute(DISARM).await?)).await?;
        println!(
            "The group keeps some idle triggers, which could not be dropped quickly. Later, run: {DROP}"
        );
        Ok(())
    }
}

async fn row_counts(client: &Client, sql: &str) -> Result<Vec<u64>> {
    let count =
        |it| if let SimpleQueryMessage::CommandComplete(rows) = it { Some(rows) } else { None };
    Ok(client.simple_query(sql).await?.into_iter().filter_map(count).collect())
}
