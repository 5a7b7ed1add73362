//! Serves a connection with `replication=database`: PostgreSQL's logical replication protocol.
//!
//! An ordinary session runs the client's SQL. A backend of its own, outside the pools,
//! manages slots and reads the feed. `crates/feed/README.md` has the argument.

mod commands;
mod consumer;
mod control;
mod sql;
mod streaming;

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use interlock_feed::command::Command;
use interlock_replicator::{Standing, Unavailable};
use interlock_wire::backend::{Status, put_ready_for_query};
use interlock_wire::frontend::Request;
use interlock_wire::startup::{CancelKey, Startup};
use interlock_wire::{Diagnostic, Severity};
use interlock_writeset::Position;
use tokio::time::{sleep, timeout};

use self::consumer::Consumer;
use self::control::Control;
use self::sql::SqlSession;
use super::event_loop::Seat;
use super::login::Stream;
use super::{Attachment, Counted, directory, now};
use crate::conversation::Drain;
use crate::errors;

/// Replication connections of one member, whose backends come out of its spare ones. More get `53300`.
pub const CONNECTIONS_MAX: usize = 10;

/// How often a connection looks whether it must end.
const WATCH_PERIOD: Duration = Duration::from_millis(50);

/// A member that has not been online for this long sends its consumers to the others.
const OFFLINE_TIME_MAX: Duration = Duration::from_secs(5);

/// How long each step of closing may take.
const CLOSE_TIME_MAX: Duration = Duration::from_secs(2);

/// A replication connection that has logged in.
pub struct Permit<'a> {
    pub startup: Startup,
    pub _place: Counted<'a>,
}

enum Failure {
    /// It ends only the command.
    Error(Diagnostic),
    Fatal(Diagnostic),
    ClientGone,
}

type Result<T> = std::result::Result<T, Failure>;

impl From<interlock_feed::Error> for Failure {
    fn from(error: interlock_feed::Error) -> Self {
        Self::Error(Diagnostic::new(error.sqlstate, error.message))
    }
}

struct Session<'a> {
    attachment: &'a Attachment,
    control: &'a Control,
    client: &'a mut Consumer,
    sql: SqlSession,
    pid: i32,
    /// The transaction that is open in `sql` is ours, and keeps an exported snapshot alive.
    is_exporting: bool,
    /// The furthest that the client has confirmed of the slot that it is reading.
    confirmed: Position,
    temporary_slots: BTreeSet<String>,
    pin: &'a Pin<'a>,
}

/// Set while a connection has a temporary slot, an exported snapshot or an open transaction.
struct Pin<'a> {
    is_set: AtomicBool,
    count: &'a AtomicUsize,
}

impl Pin<'_> {
    fn set(&self, is_set: bool) {
        match (self.is_set.swap(is_set, SeqCst), is_set) {
            (false, true) => _ = self.count.fetch_add(1, SeqCst),
            (true, false) => _ = self.count.fetch_sub(1, SeqCst),
            _ => {}
        }
    }
}

impl Drop for Pin<'_> {
    fn drop(&mut self) {
        self.set(false);
    }
}

pub async fn serve(
    seat: &Seat,
    attachment: &Attachment,
    (role, permit): (u32, Box<Permit<'_>>),
    stream: Stream,
    greeting: Vec<u8>,
) {
    let mut client = Consumer::new(stream, greeting);
    let served = async {
        let control = &Control::connect(&seat.home.shared.config).await?;
        let sql = SqlSession::open(&seat.home.shared, &permit.startup, role, &mut client).await?;
        let (sql_key, pid) = (sql.cancel_key, seat.cancel_key().pid.cast_signed());
        let (client, is_exporting, confirmed) = (&mut client, false, Position(0));
        let pin = &Pin { is_set: false.into(), count: &seat.home.shared.pinned_consumers };
        let temporary_slots = BTreeSet::new();
        let mut session = Session {
            attachment,
            control,
            client,
            sql,
            pid,
            is_exporting,
            confirmed,
            temporary_slots,
            pin,
        };
        let ended = tokio::select! {
            ended = session.run() => ended,
            error = watch(seat, attachment, control, sql_key, pin) => Err(Failure::Fatal(error)),
        };
        let _ = timeout(CLOSE_TIME_MAX, session.stop_reading()).await;
        ended
    };
    if let Err(Failure::Error(error) | Failure::Fatal(error)) = served.await {
        error.put(&mut client.out, Severity::Fatal);
    }
    let _ = timeout(CLOSE_TIME_MAX, client.close()).await;
}

/// Passes cancels on, until the connection must end. Then says why.
async fn watch(
    seat: &Seat,
    attachment: &Attachment,
    control: &Control,
    sql_key: Option<CancelKey>,
    pin: &Pin<'_>,
) -> Diagnostic {
    let mut online_at = now();
    let reason = loop {
        sleep(WATCH_PERIOD).await;
        let is_spared = pin.is_set.load(SeqCst) && seat.home.shared.is_staying();
        if attachment.ended.load(SeqCst) || seat.home.shared.drain() != Drain::No && !is_spared {
            break errors::drained(!attachment.ended.load(SeqCst) && seat.home.shared.is_staying());
        }
        if seat.mailbox.presence.is_terminated(&attachment.terminations, None) {
            break errors::terminated();
        }
        match attachment.replicator.standing() {
            Standing::Online => online_at = now(),
            standing if now() - online_at > OFFLINE_TIME_MAX => break offline(standing),
            _ => {}
        }
        if seat.mailbox.cancel.take() {
            if let Some(key) = sql_key {
                directory::cancel(&seat.home.shared, key).await;
            }
            control.cancel().await;
        }
    };
    control.cancel().await;
    reason
}

fn offline(standing: Standing) -> Diagnostic {
    Diagnostic::new("57P03", format!("this member is {standing}"))
        .hint("Connect to another member.")
}

impl Session<'_> {
    async fn run(&mut self) -> Result<()> {
        loop {
            self.pin.set(self.sql.status != Status::Idle || !self.temporary_slots.is_empty());
            let status = if self.is_exporting { Status::Idle } else { self.sql.status };
            put_ready_for_query(&mut self.client.out, status);
            let message = self.client.next_message().await?;
            let text = match consumer::decode(&message)? {
                Request::Query { text } => text,
                Request::Terminate => return Ok(()),
                _ => {
                    let message = "only simple queries are supported in a replication connection";
                    return Err(Failure::Fatal(Diagnostic::new("08P01", message)));
                }
            };
            match self.serve_query(text).await {
                Err(Failure::Error(error)) => error.put(&mut self.client.out, Severity::Error),
                served => served?,
            }
        }
    }

    async fn serve_query(&mut self, text: &[u8]) -> Result<()> {
        if std::mem::take(&mut self.is_exporting) {
            self.sql.row::<0>("ROLLBACK").await?;
        }
        let synchronized = self.attachment.replicator.synchronize().await;
        synchronized.map_err(|Unavailable(standing)| Failure::Fatal(offline(standing)))?;
        match Command::parse(&String::from_utf8_lossy(text))? {
            Some(command) => self.obey(command).await,
            None => self.sql.relay(text, self.client).await,
        }
    }
}
