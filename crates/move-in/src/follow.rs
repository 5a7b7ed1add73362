//! Reads the old server's changes, and commits them in the group, many at a time.

use std::mem::take;
use std::time::Duration;

use anyhow::{Result, bail};
use interlock_wire::Fields;
use interlock_wire::backend::COPY_DATA;
use interlock_wire::frontend::Request;
use postgres_protocol::escape::escape_identifier;
use tokio::time::{Instant, timeout_at};
use tokio_postgres::Client;
use tokio_postgres::types::PgLsn;

use crate::checks;
use crate::connect::Server;
use crate::destination::{Destination, Stage, Statement};
use crate::replication::{Replication, free_slot};
use crate::statements::Tables;

/// A step ends with the first commit after this long, or once it is half full. Only a commit that
/// does not fit in it is split. A larger step would be a job, which takes longer for each row.
const GATHER_TIME: Duration = Duration::from_millis(50);
const STATEMENTS_MAX: usize = 2000;
const BYTES_MAX: usize = 8 << 20;

/// Progress that changes no row is stored this often. The old server keeps its WAL until then.
const IDLE_STEP_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub enum Until {
    Ever,
    /// All that the old server has committed by now is applied.
    CaughtUp,
    /// All commits before this address are applied, and no other.
    Exactly(u64),
}

pub async fn changes(
    old: &Server,
    publication: &str,
    destination: &mut Destination,
    until: Until,
) -> Result<()> {
    let Stage::Following { lsn, changes: skipped } = destination.stage else { return Ok(()) };
    let client = old.connect().await?;
    free_slot(&client, &destination.slot).await?;
    check_slot(&client, &destination.slot, lsn).await?;
    drop(client);
    let mut replication = Replication::connect(old).await?;
    let (goal, limit) = match until {
        Until::Ever => (u64::MAX, u64::MAX),
        Until::CaughtUp => (end_of_commits(old).await?, u64::MAX),
        Until::Exactly(lsn) => (lsn, lsn),
    };
    // The replication commands know no escapes but doubled quotes.
    let publication = escape_identifier(publication).replace('\'', "''");
    let (slot, start) = (&destination.slot, PgLsn::from(lsn));
    let command = format!(
        "START_REPLICATION SLOT {slot} LOGICAL {start} (proto_version '1', publication_names '{publication}')"
    );
    replication.send(Request::Query { text: command.as_bytes() }).await?;
    if !matches!(until, Until::Exactly(_)) {
        println!("Following the old server's changes.");
    }

    let mut stream = Stream { lsn, skipped, limit, ..Stream::default() };
    let (mut stored, mut stored_at) = (lsn, Instant::now());
    while stream.lsn < goal && !stream.is_at_limit {
        let deadline = Instant::now() + GATHER_TIME;
        while stream.has_room() {
            let message = match stream.is_in_commit {
                true => Ok(replication.until(COPY_DATA).await),
                false => timeout_at(deadline, replication.until(COPY_DATA)).await,
            };
            let Ok(message) = message else { break };
            stream.take(&message?, destination).await?;
        }
        if !stream.statements.is_empty()
            || stream.lsn > stored && stored_at.elapsed() >= IDLE_STEP_TIME
        {
            let changes = stream.changes.max(stream.skipped);
            let stage = Stage::Following { lsn: stream.lsn, changes };
            checks::commit(take(&mut stream.statements), stage, old, destination).await?;
            stream.bytes = 0;
            (stored, stored_at) = (stream.lsn, Instant::now());
        }
        // The next run starts at the later of the two, and counts the changes to skip from there.
        replication.confirm(stored).await?;
    }
    Ok(())
}

/// Fails unless the slot has all changes after `lsn`. No run confirms more than it has stored, so a
/// slot that is further on has been made anew, or read by somebody else.
async fn check_slot(old: &Client, slot: &str, lsn: u64) -> Result<()> {
    let sql =
        "SELECT confirmed_flush_lsn <= $2 AND to_jsonb(s)->>'wal_status' IS DISTINCT FROM 'lost'
               FROM pg_replication_slots s WHERE slot_name = $1";
    let row = old.query_opt(sql, &[&slot, &PgLsn::from(lsn)]).await?;
    let fault = match row.map(|it| it.get(0)) {
        Some(Some(true)) => return Ok(()),
        Some(_) => "has lost changes that the group lacks",
        None => "is gone",
    };
    bail!(
        "the old server's slot {slot} {fault}\n\
         To empty the group's tables and copy them again, run the command with --start-over."
    )
}

/// Returns an address after all the old server's commits so far, up to which it will send.
pub async fn end_of_commits(old: &Server) -> Result<u64> {
    let (setting, sql) = match old.is_group().await? {
        true => ("SET interlock.consistency = synchronized", "SELECT pg_current_wal_lsn()"),
        // This has it flush its WAL.
        false => (
            "SET synchronous_commit = local",
            "SELECT pg_logical_emit_message(true, 'interlock', '')",
        ),
    };
    let client = old.connect().await?;
    client.batch_execute(setting).await?;
    Ok(client.query_one(sql, &[]).await?.get::<_, PgLsn>(0).into())
}

#[derive(Default)]
struct Stream {
    tables: Tables,
    /// All commits up to here have been read, and so many changes of the next.
    lsn: u64,
    changes: u64,
    is_in_commit: bool,
    /// The address of the last commit that has begun.
    commit: u64,
    /// An earlier run has applied so many changes of the first commit.
    skipped: u64,
    /// No commit is taken from this address on, and whether one has come.
    limit: u64,
    is_at_limit: bool,
    statements: Vec<Statement>,
    bytes: usize,
}

impl Stream {
    fn has_room(&self) -> bool {
        let share = if self.is_in_commit { 1 } else { 2 };
        !self.is_at_limit
            && self.statements.len() < STATEMENTS_MAX / share
            && self.bytes < BYTES_MAX / share
    }

    async fn take(&mut self, message: &[u8], destination: &mut Destination) -> Result<()> {
        let mut fields = Fields(message);
        if fields.byte()? == b'k' {
            let sent = fields.u64()?;
            self.lsn = if self.is_in_commit { self.lsn } else { self.lsn.max(sent) };
            return Ok(());
        }
        // Two addresses and a time.
        fields.take(24)?;
        match fields.byte()? {
            b'B' => {
                self.commit = fields.u64()?;
                self.is_at_limit = self.commit >= self.limit;
                self.is_in_commit = !self.is_at_limit;
            }
            b'C' => {
                let (_flags, _commit, end) = (fields.byte()?, fields.u64()?, fields.u64()?);
                self.skipped = self.skipped.saturating_sub(self.changes);
                (self.lsn, self.changes, self.is_in_commit) = (end, 0, false);
            }
            b'R' => self.tables.describe(fields, destination).await?,
            b'O' | b'Y' => {}
            kind => {
                self.changes += 1;
                if self.changes > self.skipped
                    && let Some(statement) =
                        self.tables.statement(kind, self.commit, fields, destination).await?
                {
                    self.bytes += statement.sql.len();
                    self.statements.push(statement);
                }
            }
        }
        Ok(())
    }
}
