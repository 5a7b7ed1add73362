//! Takes the extension's reports, which come among a backend's replies and are not for the client.

use std::rc::Rc;

use interlock_link::Report;
use interlock_wire::Violation;
use interlock_writeset::codec;

use super::backend::SLOT_PREFIX;
use super::replies::Reply;
use super::transaction::RolledBack;
use super::{Begin, Conversation, Phase, Transaction};
use crate::errors;

impl Conversation {
    pub(super) fn on_report(&mut self, body: &[u8]) -> Result<(), Violation> {
        match codec::decode(body).map_err(|_| Violation::Format)? {
            Report::HandOff(_) if self.refuse_pin() => {}
            Report::HandOff(hand_off) => self.on_hand_off(body, &hand_off)?,
            Report::Session(session) => {
                // A procedure has committed a SET, which a second run would find in force.
                let has_committed = session.values() != self.session.values()
                    && self.expected.front().is_some_and(|it| it.reply.is_for_client());
                let is_newly_pinned = session.pinned && !self.session.pinned;
                self.session = Rc::new(session);
                self.backend().session = Some(self.session.clone());
                if is_newly_pinned || self.session.forbids_reruns() || has_committed {
                    self.show();
                }
            }
            // The gateway has sent that itself, for statements that it has long forgotten.
            Report::Deallocate(_)
                if self.expected.front().is_some_and(|it| matches!(it.reply, Reply::Adopt)) => {}
            Report::Deallocate(name) => {
                let name = name.map(str::as_bytes);
                if name.is_none_or(|name| name.starts_with(SLOT_PREFIX)) {
                    self.backend().discard_slots();
                }
                let at = self.expected.front().ok_or(Violation::Format)?.at;
                if let Some(name) = name {
                    self.expect_bind_to_fail(at, name);
                }
                self.statements.deallocate(at, name);
                self.show();
            }
            Report::IsPrepared { name, socket } => {
                let at = self.expected.front().ok_or(Violation::Format)?.at;
                self.answer_if_prepared(at, name, socket);
            }
            Report::SqlStatement { name, exists: true } => _ = self.statements.of_sql.insert(name),
            Report::SqlStatement { name, .. } => _ = self.statements.of_sql.remove(&name),
            Report::Reading(reading) => self.backend().reading = reading,
            Report::Contended(row) => self.contended = Some(row),
            Report::Queued(row) => self.queued = Some(row),
            Report::Abandoned(tables) => self.abandoned = Some(tables),
            Report::BatchRows(rows) => self.batch_rows = Some(rows.into()),
            Report::IndexLogged => {
                self.running().reported.index_logged = true;
                self.show();
            }
            Report::AwaitsTable(awaits) => {
                if let Transaction::Running(running) = &mut self.transaction {
                    running.reported.awaits_table = awaits;
                }
            }
            Report::DeferredChecks => {
                if let Transaction::Running(running) = &mut self.transaction {
                    running.reported.is_checking = true;
                }
            }
            Report::RaisedTimeout(ms) => self.note_raised_timeout(ms),
            Report::Unrepeatable => self.show(),
            Report::Private => self.backend().is_private = true,
            Report::Locked => self.block.has_locked |= self.is_serving(),
            Report::RolledBack { begin, has_own_parsing } => {
                // A deferred BEGIN that was cut short has not set all its modes.
                if !self.is_beginning()
                    && let Transaction::Running(running) = &mut self.transaction
                {
                    let begin = Begin { text: begin.as_bytes().into(), chained: false };
                    running.rolled_back = Some(Box::new(RolledBack { begin, has_own_parsing }));
                }
            }
            Report::OneSnapshot => self.running().snapshots.fix(),
            Report::Synchronized => self.running().reported.is_synchronized = true,
            Report::Pinning(is_pinning) => self.running().reported.is_pinning = is_pinning,
            Report::Terminating(token) => self.termination_token = Some(token),
            Report::Canceled => {
                if let Phase::Certifying(handed_off) = &mut self.phase {
                    handed_off.is_canceled = true;
                }
            }
            Report::SlotsRead { reads, patience_ms, socket } => {
                self.on_slots_read(reads, patience_ms, socket);
            }
            Report::Blocked { .. } | Report::Committed => {}
        }
        Ok(())
    }

    /// A statement is about to succeed. If it needs the backend kept, this either claims that or
    /// ends the session, and returns whether it has ended it.
    pub(super) fn refuse_pin(&mut self) -> bool {
        let Transaction::Running(running) = &mut self.transaction else { return false };
        let is_pinning = std::mem::take(&mut running.reported.is_pinning) && self.is_serving();
        self.pinning.is_promised |= is_pinning;
        let is_refused = is_pinning && !self.pinning.is_allowed;
        if is_refused {
            self.terminate(&errors::too_many_pinned());
        }
        is_refused
    }
}
