//! One member's reading of one slice.

use std::time::Duration;

use interlock_link::{KeyRange, LOCALES_IN_USE_SQL, SliceDigest, SliceReply, SliceRequest};
use interlock_writeset::{Position, codec};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::progress::Subject;
use crate::check::Pause;
use crate::check::digest::{Digests, SCHEMA, SETTINGS, TABLES};
use crate::error::{Error, Result, failed};
use crate::member::Member;

/// A member that is further behind than this sits the slice out.
pub const MARK_WAIT_MAX: Duration = Duration::from_secs(2);

/// So does one whose snapshot would hold up its appliers for longer than this.
const PAUSE_MAX: Duration = Duration::from_millis(10);

/// No snapshot is read for longer than this.
pub const READ_TIME_MAX: Duration = Duration::from_secs(60);

/// A table without a usable key is one slice, if this many seconds of the budget pay for it.
const SLICE_SECONDS_MAX: u64 = 128;

/// In place of the digest of an index that is not valid here. Each member builds an index in its
/// own time, so it is not compared.
pub const UNFINISHED: &str = "unfinished";

/// The object under which the digest of a table's slice is listed.
pub const ROWS: &str = "the slice";

/// The errors that show a member's files to be damaged.
const DAMAGE: [SqlState; 4] = [
    SqlState::DATA_CORRUPTED,
    SqlState::INDEX_CORRUPTED,
    SqlState::UNDEFINED_FILE,
    SqlState::IO_ERROR,
];

/// What a member has made of a slice.
#[derive(Debug, Serialize, Deserialize)]
pub enum Reading {
    Digests {
        /// Only digests that were made by the same method are compared.
        method: String,
        digests: Digests,
        slice: Box<SliceDigest>,
    },
    /// The slice costs too much. It has at least this many rows.
    TooLarge { rows: u64 },
    /// Reading it failed with this SQLSTATE, which means damage.
    Unreadable(String),
}

/// A connection whose transaction will take its snapshot at a mark.
pub struct SliceReader {
    client: Client,
    mark: oneshot::Receiver<Pause>,
}

impl SliceReader {
    /// Does all that can be done before the mark, so that the appliers do not wait for it.
    pub async fn prepare(member: &Member, token: u64) -> Result<Self> {
        let client = member.postgres.connect().await?;
        let limit = READ_TIME_MAX.as_millis();
        let settings =
            format!("{SETTINGS}; SET lock_timeout = 100; SET statement_timeout = {limit}");
        for statements in [&settings, "BEGIN ISOLATION LEVEL REPEATABLE READ"] {
            client.batch_execute(statements).await.map_err(failed("prepare to compare"))?;
        }
        Ok(Self { client, mark: member.marks.expect(token, PAUSE_MAX) })
    }

    /// Waits for the mark, and takes the snapshot while the appliers stand still at it.
    pub async fn take_snapshot(&mut self) -> Result<Position> {
        let reached = timeout(MARK_WAIT_MAX, &mut self.mark).await.ok().and_then(Result::ok);
        let late = || Error::Failed("it did not reach the mark in time".into());
        let (position, resume) = reached.ok_or_else(late)?;
        self.client.batch_execute("SELECT").await.map_err(failed("take a snapshot"))?;
        resume.send(()).map_err(|()| Error::Failed("its snapshot took too long".into()))?;
        Ok(position)
    }

    /// Reads the slice, or with `cut_at_bytes` as much of it as that pays for, and lets go of the
    /// snapshot.
    pub async fn read(
        self,
        member: &Member,
        subject: &Subject,
        range: KeyRange,
        cut_at_bytes: Option<u64>,
    ) -> Result<Reading> {
        let read = match subject {
            Subject::Schema => self.read_schema().await,
            Subject::Table { schema, name } => {
                let bytes_max = member.config.comparison.rate.0.saturating_mul(SLICE_SECONDS_MAX);
                let request = SliceRequest { table: 0, range, cut_at_bytes, bytes_max };
                self.read_rows(member, schema, name, request).await
            }
        };
        match read {
            Ok(reading) => reading.ok_or(Error::Failed("a schema change was in the way".into())),
            Err(error) => match error.code() {
                Some(code) if DAMAGE.contains(code) => Ok(Reading::Unreadable(code.code().into())),
                // The message could quote row data.
                Some(code) => Err(Error::Failed(format!("reading failed with {}", code.code()))),
                None => Err(failed("read it")(error)),
            },
        }
    }

    /// Returns `None` if a schema change has followed the snapshot, since definitions are printed
    /// from the newest catalog.
    async fn read_schema(&self) -> Result<Option<Reading>, tokio_postgres::Error> {
        let objects = self.client.query(SCHEMA, &[]).await?;
        let mut digests: Digests = objects.iter().map(|row| (row.get(0), row.get(1))).collect();
        let invalid = "SELECT 'index ' || indexrelid::regclass FROM pg_index WHERE NOT indisvalid";
        let invalid = self.client.query(invalid, &[]).await?;
        digests.extend(invalid.iter().map(|row| (row.get(0), UNFINISHED.into())));
        let last = "SELECT interlock.has_schema_changed(), current_setting('server_version_num')";
        let last = self.client.query_one(last, &[]).await?;
        // Versions of PostgreSQL print definitions differently.
        let (query, server) = (blake3::hash(SCHEMA.as_bytes()), last.get::<_, &str>(1));
        let method = format!("{} {query} {server}", env!("CARGO_PKG_VERSION"));
        let reading = Reading::Digests { method, digests, slice: Box::default() };
        Ok((!last.get::<_, bool>(0)).then_some(reading))
    }

    async fn read_rows(
        &self,
        member: &Member,
        schema: &str,
        name: &str,
        request: SliceRequest,
    ) -> Result<Option<Reading>, tokio_postgres::Error> {
        let reading = |method: String, digest: String, slice| {
            let digests = Digests::from([(ROWS.into(), digest)]);
            Some(Reading::Digests { method, digests, slice })
        };
        let find = format!("SELECT c.oid {TABLES} AND nspname = $1 AND relname = $2");
        let Some(found) = self.client.query_opt(&find, &[&schema, &name]).await? else {
            let slice = SliceDigest { range: request.range, ..SliceDigest::default() };
            return Ok(reading(
                self.method_for(&slice.range).await?,
                "no such table".into(),
                slice.into(),
            ));
        };
        let request = codec::encode(&SliceRequest { table: found.get(0), ..request });
        let reply = self.client.query_one("SELECT interlock.digest_slice($1)", &[&request]).await?;
        Ok(match codec::decode(reply.get(0)).expect("the extension is of this build") {
            SliceReply::Busy => None,
            SliceReply::TooLarge { rows, bytes } => {
                member.comparison.count_read(bytes);
                Some(Reading::TooLarge { rows })
            }
            SliceReply::Read(slice) => {
                member.comparison.count_read(slice.bytes);
                let method = self.method_for(&slice.range).await?;
                reading(method, format!("{} rows, digest {:x}", slice.rows, slice.digest), slice)
            }
        })
    }

    /// What a digest of this range depends on. Which rows lie between two keys depends on the sort
    /// orders, and those differ while members are being taken to a new C library or ICU.
    async fn method_for(&self, range: &KeyRange) -> Result<String, tokio_postgres::Error> {
        let mut method = env!("CARGO_PKG_VERSION").to_owned();
        if range.after.is_some() || range.until.is_some() {
            let orders = format!(
                "SELECT DISTINCT ' ' || fingerprint COLLATE \"C\" FROM ({}) _ \
                 WHERE starts_with(name, 'the sort order') ORDER BY 1",
                LOCALES_IN_USE_SQL.to_string_lossy()
            );
            let orders = self.client.query(&orders, &[]).await?;
            method.extend(orders.iter().map(|row| row.get::<_, &str>(0)));
        }
        Ok(method)
    }
}

/// The table that follows `subject` in the order of names.
pub async fn table_after(member: &Member, subject: &Subject) -> Result<Option<Subject>> {
    let (schema, name) = match subject {
        Subject::Schema => ("", ""),
        Subject::Table { schema, name } => (schema.as_str(), name.as_str()),
    };
    let query = format!(
        "SELECT nspname, relname {TABLES} AND (nspname, relname) > ($1::name, $2::name) \
         ORDER BY 1, 2 LIMIT 1"
    );
    let row = member.postgres.connect().await?.query_opt(&query, &[&schema, &name]).await;
    let row = row.map_err(failed("find the next table"))?;
    Ok(row.map(|row| Subject::Table { schema: row.get(0), name: row.get(1) }))
}
