//! One connection to a member, and the ways to send a statement on it.

use std::collections::HashMap;
use std::fmt;
use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures_util::{SinkExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;
use tokio::time::error::Elapsed;
use tokio::time::timeout;
use tokio_postgres::{Client, Config, NoTls, SimpleQueryMessage, Statement};

/// How long anything may take before it counts as hung. It must hold on a busy machine.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Prepared statements that a connection keeps. Past it, all are closed.
const PREPARED_MAX: usize = 64;

/// Joins a `COPY TO STDOUT` and the `COPY FROM STDIN` that is fed its output.
const PIPE: &str = " |> ";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Protocol {
    #[default]
    Simple,
    /// The statement is prepared once, and executed whenever it comes again.
    Extended,
    /// The statement is `COMMIT`, and the database is compared before and after it.
    Compared,
}

/// Why a statement did not succeed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// The SQLSTATE, or one of the constants here.
    pub code: String,
    pub message: String,
}

impl Failure {
    pub const CLOSED: &str = "closed";
    pub const HUNG: &str = "hung";
    /// The commit succeeded, but left something else than the transaction had seen.
    pub const ALTERED: &str = "altered";

    /// Whether other sessions caused it, so that the statement could succeed at another time.
    pub fn is_contention(&self) -> bool {
        ["40001", "40P01", "55P03", "53000"].contains(&self.code.as_str())
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.message, self.code)
    }
}

impl std::error::Error for Failure {}

impl From<Elapsed> for Failure {
    fn from(_: Elapsed) -> Self {
        Self { code: Self::HUNG.into(), message: "no answer came".into() }
    }
}

impl From<tokio_postgres::Error> for Failure {
    fn from(error: tokio_postgres::Error) -> Self {
        match error.as_db_error() {
            Some(said) => Self { code: said.code().code().into(), message: said.message().into() },
            None => Self { code: Self::CLOSED.into(), message: format!("{error:?}") },
        }
    }
}

pub struct Connection {
    client: Client,
    socket: JoinHandle<()>,
    prepared: HashMap<String, Statement>,
    /// The driver has lost its place in the conversation, or waits for an answer that is overdue.
    is_spoiled: bool,
}

impl Connection {
    pub async fn open(config: &Config) -> Result<Self> {
        let (client, mut socket) = timeout(PATIENCE, config.connect(NoTls)).await??;
        // Notices and notifications are thrown away.
        let socket = tokio::spawn(async move {
            while let Some(Ok(_)) = poll_fn(|context| socket.poll_message(context)).await {}
        });
        Ok(Self { client, socket, prepared: HashMap::new(), is_spoiled: false })
    }

    pub fn is_closed(&self) -> bool {
        self.is_spoiled || self.client.is_closed()
    }

    /// Runs one of the tool's own queries. A null comes back as an empty string.
    pub async fn rows(&self, sql: &str) -> Result<Vec<Vec<String>>> {
        Ok(self.try_rows(sql).await?)
    }

    /// Like [`Self::rows`], for a caller that tells one failure from another.
    pub async fn try_rows(&self, sql: &str) -> Result<Vec<Vec<String>>, Failure> {
        let answer = timeout(PATIENCE, self.client.simple_query(sql)).await;
        let text = |message| {
            let SimpleQueryMessage::Row(row) = message else { return None };
            Some((0..row.len()).map(|at| row.get(at).unwrap_or_default().to_owned()).collect())
        };
        Ok(answer??.into_iter().filter_map(text).collect())
    }

    /// Runs a generated statement, and throws its rows away.
    pub async fn run(&mut self, sql: &str, protocol: Protocol) -> Result<(), Failure> {
        let outcome = match protocol {
            Protocol::Compared => crate::oracle::commit_and_compare(self).await,
            _ => async { Ok(timeout(PATIENCE, self.send(sql, protocol)).await??) }.await,
        };
        let is_lost = |why: &Failure| [Failure::CLOSED, Failure::HUNG].contains(&&*why.code);
        self.is_spoiled |= outcome.as_ref().is_err_and(is_lost);
        outcome
    }

    async fn send(&mut self, sql: &str, protocol: Protocol) -> Result<(), tokio_postgres::Error> {
        if let Some((source, destination)) = sql.split_once(PIPE) {
            return self.copy(source, destination).await;
        }
        if protocol == Protocol::Simple {
            return self.client.batch_execute(sql).await;
        }
        if !self.prepared.contains_key(sql) {
            if self.prepared.len() == PREPARED_MAX {
                self.prepared.clear();
            }
            self.prepared.insert(sql.into(), self.client.prepare(sql).await?);
        }
        self.client.execute(&self.prepared[sql], &[]).await.map(drop)
    }

    async fn copy(&mut self, source: &str, destination: &str) -> Result<(), tokio_postgres::Error> {
        let data: Vec<Bytes> = self.client.copy_out(source).await?.try_collect().await?;
        let destination = self.client.prepare(destination).await?;
        let copying = async {
            let mut sink = pin!(self.client.copy_in(&destination).await?);
            sink.send(Bytes::from(data.concat())).await?;
            sink.finish().await?;
            // The driver returns before the implicit commit, which this waits for.
            self.client.batch_execute("").await
        };
        let outcome = copying.await;
        // If COPY fails before it has read a row, the driver gets one ReadyForQuery too many.
        let read_a_row = |error: &tokio_postgres::Error| {
            let context = error.as_db_error().and_then(|said| said.where_());
            context.is_some_and(|text| text.contains("COPY ") && text.contains(", line "))
        };
        self.is_spoiled = outcome.as_ref().is_err_and(|error| !read_a_row(error));
        outcome
    }
}

/// Closes the socket at once, even with a statement under way.
impl Drop for Connection {
    fn drop(&mut self) {
        self.socket.abort();
    }
}
