//! One client connection, driven a statement at a time.

use std::sync::Arc;

use futures_util::StreamExt;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio_postgres::{AsyncMessage, Client, NoTls, SimpleQueryMessage};

use crate::{RUNTIME, block_on};

/// An expression for the real process id of the backend that evaluates it.
pub const PROCESS_ID: &str =
    "CASE set_config('interlock.local_ids', 'on', true) WHEN 'on' THEN pg_backend_pid() END";

/// Statements go by the simple protocol, and values come back as text.
pub struct Session {
    client: Arc<Client>,
    connection: JoinHandle<()>,
    messages: Arc<Mutex<Vec<AsyncMessage>>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SqlError {
    /// The SQLSTATE, or [`SqlError::CLOSED`].
    pub code: String,
    pub message: String,
    pub detail: String,
    pub hint: String,
}

impl SqlError {
    /// Stands for a SQLSTATE when the connection broke without one.
    pub const CLOSED: &str = "closed";
}

impl From<tokio_postgres::Error> for SqlError {
    fn from(error: tokio_postgres::Error) -> Self {
        let Some(answer) = error.as_db_error() else {
            let message = format!("{error:?}");
            return Self { code: Self::CLOSED.to_owned(), message, ..Self::default() };
        };
        Self {
            code: answer.code().code().to_owned(),
            message: answer.message().to_owned(),
            detail: answer.detail().unwrap_or_default().to_owned(),
            hint: answer.hint().unwrap_or_default().to_owned(),
        }
    }
}

/// A statement that was sent, and whose answer has not been waited for.
pub struct Pending(JoinHandle<Result<Vec<String>, SqlError>>);

impl Pending {
    pub fn is_answered(&self) -> bool {
        self.0.is_finished()
    }

    #[track_caller]
    pub fn wait(self) -> Result<Vec<String>, SqlError> {
        block_on(self.0).expect("the statement's task does not panic")
    }
}

impl Session {
    #[track_caller]
    pub fn connect(url: &str) -> Result<Self, SqlError> {
        let (client, mut connection) = block_on(tokio_postgres::connect(url, NoTls))?;
        let messages = Arc::<Mutex<Vec<_>>>::default();
        let inbox = messages.clone();
        let connection = RUNTIME.spawn(async move {
            let mut incoming = futures_util::stream::poll_fn(|cx| connection.poll_message(cx));
            while let Some(Ok(message)) = incoming.next().await {
                inbox.lock().push(message);
            }
        });
        Ok(Self { client: Arc::new(client), connection, messages })
    }

    /// Sends `sql` without waiting, for a statement that will block.
    pub fn send(&self, sql: &str) -> Pending {
        let (client, sql) = (self.client.clone(), sql.to_owned());
        Pending(RUNTIME.spawn(async move { Ok(rows_as_text(client.simple_query(&sql).await?)) }))
    }

    /// The rows of all statements in `sql`, each as `a|b|NULL`.
    #[track_caller]
    pub fn try_run(&self, sql: &str) -> Result<Vec<String>, SqlError> {
        Ok(rows_as_text(block_on(self.client.simple_query(sql))?))
    }

    /// Like [`Self::try_run`], for what must succeed.
    #[track_caller]
    pub fn run(&self, sql: &str) -> Vec<String> {
        match self.try_run(sql) {
            Ok(rows) => rows,
            Err(error) => panic!("{sql}\nfailed with {error:#?}"),
        }
    }

    /// The only row that `sql` returns.
    #[track_caller]
    pub fn value(&self, sql: &str) -> String {
        let mut rows = self.run(sql);
        assert_eq!(rows.len(), 1, "{sql}\nreturned {rows:?}");
        rows.remove(0)
    }

    #[track_caller]
    pub fn number(&self, sql: &str) -> i64 {
        self.value(sql).parse().expect("the value is not a whole number")
    }

    /// Asserts that `sql` fails with this SQLSTATE.
    #[track_caller]
    pub fn fails(&self, sql: &str, code: &str) -> SqlError {
        match self.try_run(sql) {
            Err(error) if error.code == code => error,
            other => panic!("{sql}\nshould have failed with {code}, but gave {other:#?}"),
        }
    }

    /// Has this session see its member's own process ids and system columns from now on.
    #[track_caller]
    pub fn with_local_ids(self) -> Self {
        self.run("SET interlock.local_ids = on");
        self
    }

    /// Runs `sql`, whose one value is a `pg_backend_pid()`, so that this names the backend's process.
    #[track_caller]
    pub fn process_id(&self, sql: &str) -> i64 {
        self.number(&sql.replace("pg_backend_pid()", PROCESS_ID))
    }

    /// The notifications received so far, each as `channel:payload`.
    pub fn notifications(&self) -> Vec<String> {
        self.received(|message| match message {
            AsyncMessage::Notification(n) => Some(format!("{}:{}", n.channel(), n.payload())),
            _ => None,
        })
    }

    /// The notices and warnings received so far.
    pub fn notices(&self) -> Vec<String> {
        self.received(|message| match message {
            AsyncMessage::Notice(notice) => Some(notice.message().to_owned()),
            _ => None,
        })
    }

    /// The driver itself, for the extended protocol, COPY and cancel. See [`block_on`].
    pub fn client(&self) -> &Client {
        &self.client
    }

    fn received(&self, describe: impl Fn(&AsyncMessage) -> Option<String>) -> Vec<String> {
        self.messages.lock().iter().filter_map(describe).collect()
    }
}

/// Closes the socket at once, as a client that crashed would, even with a statement under way.
impl Drop for Session {
    fn drop(&mut self) {
        self.connection.abort();
    }
}

fn rows_as_text(messages: Vec<SimpleQueryMessage>) -> Vec<String> {
    let text = |message| {
        let SimpleQueryMessage::Row(row) = message else { return None };
        Some((0..row.len()).map(|i| row.get(i).unwrap_or("NULL")).collect::<Vec<_>>().join("|"))
    };
    messages.into_iter().filter_map(text).collect()
}
