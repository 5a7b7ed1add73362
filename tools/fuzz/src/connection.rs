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
use tokio_postgres::error::SqlState;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, Config, NoTls, SimpleQueryMessage, Statement};

use crate::parameters::{self, Parameter};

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
    /// Likewise, with its literals as parameters, so that it also comes again with other values.
    Named(Format),
    /// Its literals are parameters of the unnamed statement, which is parsed and run in one go.
    Unnamed(Format),
    /// The statement is `COMMIT`, and the database is compared before and after it.
    Compared,
}

/// How parameters are sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Format {
    Text,
    Binary,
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
    prepared: HashMap<(String, Vec<Type>), Statement>,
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
        let (sql, parameters) = match protocol {
            Protocol::Simple | Protocol::Compared => return self.client.batch_execute(sql).await,
            Protocol::Extended => (sql.to_owned(), Vec::new()),
            Protocol::Named(format) | Protocol::Unnamed(format) => {
                parameters::extract(sql, format == Format::Binary)
            }
        };
        let types: Vec<_> = parameters.iter().map(Parameter::declared_type).collect();
        let values: Vec<_> = parameters.iter().map(|it| it as &(dyn ToSql + Sync)).collect();
        if let Protocol::Unnamed(_) = protocol {
            let typed: Vec<_> = values.into_iter().zip(types).collect();
            return self.client.execute_typed(&sql, &typed).await.map(drop);
        }
        let key = (sql, types);
        if !self.prepared.contains_key(&key) {
            if self.prepared.len() == PREPARED_MAX {
                self.prepared.clear();
            }
            let statement = self.client.prepare_typed(&key.0, &key.1).await?;
            self.prepared.insert(key.clone(), statement);
        }
        let outcome = self.client.execute(&self.prepared[&key], &values).await;
        // Its result has changed, so a driver would prepare it again the next time.
        if outcome.as_ref().is_err_and(|it| it.code() == Some(&SqlState::FEATURE_NOT_SUPPORTED)) {
            self.prepared.remove(&key);
        }
        outcome.map(drop)
    }

    async fn copy(&mut self, source: &str, destination: &str) -> Result<(), tokio_postgres::Error> {
        let data: Vec<Bytes> = self.client.copy_out(source).await?.try_collect().await?;
        let destination = self.client.prepare(destination).await?;
        let copying = async {
            let mut sink = pin!(self.client.copy_in(&destination).await?);
            sink.send(Bytes::from(data.concat())).await?;
            sink.finish().await?;
            // The driver returns before the implicit commit, which this waits for. An empty query
            // would be a ping, which rightly ends a session that has just lost its locks.
            self.client.check_connection().await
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
