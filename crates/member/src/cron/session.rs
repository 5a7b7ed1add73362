//! The session in which one firing runs, as its job's role.
//!
//! It speaks the protocol itself, because `tokio_postgres` hides a command's tag, which pg_cron
//! records, and holds each row in memory, which a job's author could make a gigabyte long.

use interlock_gateway::Gateway;
use interlock_wire::frontend::Request;
use interlock_wire::startup::Startup;
use interlock_wire::{Fields, diagnostic_field};
use tokio::io::{self, AsyncReadExt, AsyncWriteExt, DuplexStream};

/// This much of each message is kept, and the rest is skipped.
const KEPT_BYTES_MAX: u64 = 8 << 10;

/// The `return_message` of a run that succeeded, or of one that failed.
pub type Outcome = Result<String, RunError>;

/// Why a run failed, or could not start.
pub struct RunError {
    /// It is empty if the scheduler found the fault itself.
    sqlstate: String,
    pub message: String,
}

impl RunError {
    pub fn new(message: impl Into<String>) -> Self {
        Self { sqlstate: String::new(), message: message.into() }
    }

    /// Whether the member could not take the session just now. Such a firing is left for later.
    pub fn is_temporary(&self) -> bool {
        ["08", "25006", "40", "53", "57P"].iter().any(|it| self.sqlstate.starts_with(it))
    }
}

/// A logged-in client of this member's gateway. Dropping it cancels what it runs.
pub struct JobSession {
    stream: DuplexStream,
}

impl JobSession {
    pub async fn open(gateway: &Gateway, role: &str, database: &str) -> Result<Self, RunError> {
        let mut bytes = Vec::new();
        Startup::new(&[
            ("user", role),
            ("database", database),
            ("application_name", "pg_cron"),
            ("client_encoding", "UTF8"),
            ("options", crate::own_session::STAY_OPTION),
        ])
        .put(&mut bytes);
        let mut session = Self { stream: gateway.connect_trusted().await };
        session.exchange(&bytes).await?;
        Ok(session)
    }

    /// Runs one or more statements, and reports on the last.
    pub async fn run(&mut self, sql: &str) -> Outcome {
        let mut bytes = Vec::new();
        Request::Query { text: sql.as_bytes() }.put(&mut bytes);
        self.exchange(&bytes).await
    }

    async fn exchange(&mut self, request: &[u8]) -> Outcome {
        // If this fails, the reason may still be there to read.
        let _ = self.stream.write_all(request).await;
        let mut outcome = Ok(String::new());
        let mut rows = None;
        while let Ok((tag, body)) = self.receive().await {
            match (tag, rows.take()) {
                (b'T', _) => rows = Some(0_u64),
                (b'D', Some(count)) => rows = Some(count + 1),
                (b'C', Some(1)) => outcome = Ok("1 row".to_owned()),
                (b'C', Some(count)) => outcome = Ok(format!("{count} rows")),
                (b'C', None) => outcome = Ok(text(Fields(&body).string().unwrap_or_default())),
                (b'E', _) => outcome = Err(describe(&body)),
                (b'G' | b'H', _) => return Err(RunError::new("COPY not supported")),
                (b'Z', _) => return outcome,
                (_, count) => rows = count,
            }
        }
        outcome.and(Err(RunError { sqlstate: "08006".into(), message: "connection lost".into() }))
    }

    async fn receive(&mut self) -> io::Result<(u8, Vec<u8>)> {
        let tag = self.stream.read_u8().await?;
        let length = u64::from(self.stream.read_u32().await?).saturating_sub(4);
        let mut body = vec![0; length.min(KEPT_BYTES_MAX) as usize];
        self.stream.read_exact(&mut body).await?;
        if length > KEPT_BYTES_MAX {
            io::copy(&mut (&mut self.stream).take(length - KEPT_BYTES_MAX), &mut io::sink())
                .await?;
            // This ends the field that was cut short, and the list of fields.
            body.extend([0, 0]);
        }
        Ok((tag, body))
    }
}

/// Words an error as libpq does.
fn describe(error: &[u8]) -> RunError {
    let field = |code| diagnostic_field(error, code).map(text);
    let first = [b'S', b'M'].map(|code| field(code).unwrap_or_default()).join(":  ");
    let rest = [(b'D', "DETAIL"), (b'H', "HINT"), (b'W', "CONTEXT")];
    let rest =
        rest.iter().filter_map(|&(code, label)| Some(format!("\n{label}:  {}", field(code)?)));
    RunError {
        sqlstate: field(b'C').unwrap_or_default(),
        message: first + &rest.collect::<String>(),
    }
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}
