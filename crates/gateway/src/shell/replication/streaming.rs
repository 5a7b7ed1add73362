//! `START_REPLICATION`: sends a slot's changes as fast as the client takes them, and logs what it confirms.

use std::time::{Duration, SystemTime};

use interlock_feed::control::{Portion, Request};
use interlock_feed::{Lsn, Options};
use interlock_wire::backend::{
    COPY_BOTH_RESPONSE, COPY_DATA, COPY_DONE, Status, put_command_complete,
};
use interlock_wire::{Diagnostic, Fields, Violation, frontend, put_message};
use interlock_writeset::Position;
use tokio::time::timeout;

use super::consumer::{decode, violation};
use super::{Failure, Result, Session};
use crate::shell::now;

/// How long a stream that has caught up waits before it looks for more. Commits gather meanwhile.
const POLL_PERIOD: Duration = Duration::from_millis(10);

/// A confirmation is a commit, so one is logged at most this often. After a failure, the slot's next
/// reader gets again what was confirmed since.
const CONFIRM_PERIOD: Duration = Duration::from_millis(100);

/// PostgreSQL counts time from the year 2000.
const POSTGRES_EPOCH: Duration = Duration::from_secs(946_684_800);

/// What the client has been told of the stream, and what it has said.
struct Contact {
    /// Every commit up to here has been sent.
    sent: Position,
    /// The position in the last keepalive.
    announced: Option<Position>,
    heard_at: Duration,
    is_pinged: bool,
    /// `wal_sender_timeout`, unless that is off.
    silence_max: Option<Duration>,
}

impl Session<'_> {
    pub(super) async fn stream(&mut self, name: String, from: Lsn, options: Options) -> Result<()> {
        let (silence_max, money_locale) = self.check_session().await?;
        let start =
            Request::Start { name, after: from.position(), options, money_locale, pid: self.pid };
        let sent = self.control.ask(start).await?;
        put_message(&mut self.client.out, COPY_BOTH_RESPONSE, &[&[0; 3]]);
        let mut contact =
            Contact { sent, announced: None, heard_at: now(), is_pinged: false, silence_max };
        let (mut exhausted_at, mut logged, mut logged_at) = (None, self.confirmed, Duration::ZERO);
        while self.listen(&mut contact)? {
            if self.confirmed > logged && now() - logged_at >= CONFIRM_PERIOD {
                logged_at = now();
                // One that an election has swallowed is tried again.
                if self.control.send(Request::Confirm(self.confirmed)).await.is_ok() {
                    logged = self.confirmed;
                }
            }
            let applied = Some(self.attachment.replicator.applied_index());
            if self.client.out.is_empty() && exhausted_at != applied {
                exhausted_at = if self.send_portion(&mut contact).await? { None } else { applied };
            }
            self.mind_silence(&mut contact)?;
            self.exchange(exhausted_at.is_some()).await?;
        }
        put_message(&mut self.client.out, COPY_DONE, &[]);
        put_command_complete(&mut self.client.out, "COPY 0");
        Ok(())
    }

    /// Checks that this session can have a stream, and returns its `wal_sender_timeout` and `lc_monetary`.
    async fn check_session(&mut self) -> Result<(Option<Duration>, String)> {
        let refusal =
            |sqlstate, message: &str| Err(Failure::Error(Diagnostic::new(sqlstate, message)));
        if self.sql.status != Status::Idle {
            return refusal("25001", "START_REPLICATION cannot run inside a transaction block");
        }
        let sql = "SELECT setting, pg_catalog.pg_client_encoding(), pg_catalog.current_setting('lc_monetary')
                   FROM pg_catalog.pg_settings WHERE name OPERATOR(pg_catalog.=) 'wal_sender_timeout'";
        let [milliseconds, encoding, money_locale] = self.sql.row(sql).await?;
        if !["UTF8", "SQL_ASCII"].contains(&&*encoding) {
            return refusal("0A000", &format!("cannot send changes in {encoding}, only in UTF8"));
        }
        let silence_max = milliseconds.parse().ok().filter(|&it| it > 0).map(Duration::from_millis);
        Ok((silence_max, money_locale))
    }

    /// Moves bytes for a while. With more to read, that ends as soon as all are written.
    async fn exchange(&mut self, has_caught_up: bool) -> Result<()> {
        let moving = async {
            while has_caught_up || !self.client.out.is_empty() {
                self.client.exchange().await?;
            }
            // Whatever the client has said is heard, even if nothing was there to write.
            tokio::select! {
                biased;
                heard = self.client.exchange() => heard,
                () = std::future::ready(()) => Ok(()),
            }
        };
        let moved = timeout(POLL_PERIOD, moving).await.unwrap_or(Ok(()));
        // A client's last words may confirm something.
        moved.or_else(|gone| if self.client.has_message() { Ok(()) } else { Err(gone) })
    }

    /// Deals with what the client has said. Returns false once it has ended the stream.
    fn listen(&mut self, contact: &mut Contact) -> Result<bool> {
        while let Some(message) = self.client.take_message()? {
            (contact.heard_at, contact.is_pinged) = (now(), false);
            match decode(&message)? {
                frontend::Request::CopyData([b'r', update @ ..]) => {
                    let (flushed, wants_reply) = read_status_update(update).map_err(violation)?;
                    self.confirmed = self.confirmed.max(flushed.position().min(contact.sent));
                    if wants_reply && self.client.out.is_empty() {
                        self.put_keepalive(contact, false);
                    }
                }
                // A standby's feedback on its snapshots means nothing to a logical slot.
                frontend::Request::CopyData([b'h', ..]) => {}
                frontend::Request::CopyDone => return Ok(false),
                frontend::Request::Terminate => return Err(Failure::ClientGone),
                _ => return Err(violation(Violation::Type(message[0]))),
            }
        }
        Ok(true)
    }

    /// Returns whether there is more to read.
    async fn send_portion(&mut self, contact: &mut Contact) -> Result<bool> {
        let answer = self.control.send(Request::Read).await?;
        let (portion, time): (Portion, _) = (answer.decode(), clock());
        for message in portion.messages() {
            let message = message?;
            let lsn = message.lsn.0.to_be_bytes();
            put_message(&mut self.client.out, COPY_DATA, &[b"w", &lsn, &lsn, &time, message.data]);
        }
        contact.sent = portion.position;
        if contact.announced != Some(contact.sent) {
            self.put_keepalive(contact, false);
        }
        Ok(portion.has_more)
    }

    /// Asks a silent client to speak, and gives it up if it does not. That frees its slot.
    fn mind_silence(&mut self, contact: &mut Contact) -> Result<()> {
        let (silence, max) =
            (now() - contact.heard_at, contact.silence_max.unwrap_or(Duration::MAX));
        if silence > max && contact.is_pinged {
            let message = "terminating connection due to replication timeout";
            return Err(Failure::Fatal(Diagnostic::new("08006", message)));
        }
        if silence > max / 2 && !contact.is_pinged {
            (contact.heard_at, contact.is_pinged) = (now() - max / 2, true);
            self.put_keepalive(contact, true);
        }
        Ok(())
    }

    fn put_keepalive(&mut self, contact: &mut Contact, wants_reply: bool) {
        contact.announced = Some(contact.sent);
        let end = Lsn::end_of(contact.sent).0.to_be_bytes();
        put_message(
            &mut self.client.out,
            COPY_DATA,
            &[b"k", &end, &clock(), &[wants_reply.into()]],
        );
    }
}

/// Returns how far the client has flushed, and whether it wants an answer.
fn read_status_update(update: &[u8]) -> std::result::Result<(Lsn, bool), Violation> {
    let mut fields = Fields(update);
    let (_written, flushed, _applied, _time) =
        (fields.u64()?, fields.u64()?, fields.u64()?, fields.u64()?);
    Ok((Lsn(flushed), fields.byte()? != 0))
}

fn clock() -> [u8; 8] {
    let time = (SystemTime::UNIX_EPOCH + POSTGRES_EPOCH).elapsed().unwrap_or_default();
    (time.as_micros() as u64).to_be_bytes()
}
