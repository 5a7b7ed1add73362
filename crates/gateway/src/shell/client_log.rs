//! Logs what the gateway refuses its clients or takes from them, at a bounded rate.
//!
//! No line has the text of a statement, which may hold row data.

use std::net::SocketAddr;
use std::sync::Arc;

use interlock_wire::Diagnostic;
use parking_lot::Mutex;

use super::GatewayShared;
use super::event_loop::ClientSlot;
use crate::AbortCause;
use crate::log_limit::{LOG_PERIOD, LogLimit};

/// A refusal may quote a setting from the startup packet, which the client can make long.
const REASON_BYTES_MAX: usize = 512;

/// Who a client says it is, as far as its login has got. A convoy has none of it.
#[derive(Default)]
pub struct ClientOrigin {
    pub address: Option<SocketAddr>,
    pub is_encrypted: bool,
    pub role: Option<String>,
    pub database: Option<String>,
    pub application: Option<String>,
}

impl ClientOrigin {
    /// Records the names in the startup packet.
    pub fn name(&mut self, role: &str, database: &str, application: Option<String>) {
        self.role = Some(role.to_owned());
        self.database = Some(database.to_owned());
        self.application = application;
    }
}

/// The kinds of line, each of which has its own limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ClientEvent {
    AuthenticationFailed,
    LoginRefused,
    LoginAbandoned,
    Shed,
    Evicted,
    SessionClosed,
    Terminated,
}

impl ClientEvent {
    /// The kind of a login that was refused with this error.
    pub fn refusal(error: &Diagnostic) -> Self {
        match error.sqlstate.starts_with("28") {
            true => Self::AuthenticationFailed,
            false => Self::LoginRefused,
        }
    }

    /// The value of the field `event`, and the message.
    fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::AuthenticationFailed => ("authentication_failed", "refused a login"),
            Self::LoginRefused => ("login_refused", "refused a login"),
            Self::LoginAbandoned => ("login_abandoned", "gave up on a login"),
            Self::Shed => ("shed", "shed a transaction"),
            Self::Evicted => ("evicted", "evicted a transaction"),
            Self::SessionClosed => ("session_closed", "closed a session"),
            Self::Terminated => ("terminated", "closed a session"),
        }
    }
}

/// The limit that all loops share.
#[derive(Default)]
pub struct ClientLog(Mutex<LogLimit<ClientEvent>>);

impl ClientLog {
    /// Logs an event of one client's, or only counts it.
    pub fn write(
        &self,
        origin: &ClientOrigin,
        event: ClientEvent,
        sqlstate: Option<&str>,
        reason: &str,
    ) {
        if !self.0.lock().allows(event) {
            return;
        }
        let (event, message) = event.words();
        let ClientOrigin { address, role, application, .. } = origin;
        tracing::warn!(
            event,
            role,
            address = address.map(|it| display(it.ip().to_canonical())),
            port = address.map(|it| it.port()),
            application,
            sqlstate,
            reason = &reason[..reason.floor_char_boundary(REASON_BYTES_MAX)],
            "{message}"
        );
    }

    /// Says how many lines were left out since the last call, and allows new ones.
    pub fn end_period(&self) {
        let suppressed = self.0.lock().end_period();
        for (event, count) in suppressed {
            tracing::warn!(event = event.words().0, count, "suppressed further lines");
        }
    }
}

/// Ends one period of the limit after another, for ever.
pub async fn report_suppressed(shared: Arc<GatewayShared>) {
    loop {
        tokio::time::sleep(LOG_PERIOD).await;
        shared.client_log.end_period();
    }
}

impl ClientSlot {
    /// Logs an event of this client's.
    pub fn log(&self, event: ClientEvent, reason: &str) {
        self.event_loop.shared.client_log.write(&self.mailbox.origin.borrow(), event, None, reason);
    }

    /// Logs an event, with the error that the client gets.
    pub fn log_error(&self, event: ClientEvent, error: &Diagnostic) {
        self.event_loop.shared.client_log.write(
            &self.mailbox.origin.borrow(),
            event,
            Some(&error.sqlstate),
            &error.message,
        );
    }

    /// Logs a failed attempt at a transaction, if the member chose to fail it. Conflicts are only
    /// counted.
    pub fn log_loss(&self, cause: AbortCause) {
        let (event, reason) = match cause {
            AbortCause::Shed => (ClientEvent::Shed, "too many were waiting"),
            AbortCause::Evicted => (ClientEvent::Evicted, "others needed its backend"),
            AbortCause::Displaced => {
                (ClientEvent::Evicted, "it waited for a table lock, and others needed its backend")
            }
            AbortCause::LocksLost => (ClientEvent::Evicted, "the group took this member's locks"),
            _ => return,
        };
        self.log(event, reason);
    }
}
