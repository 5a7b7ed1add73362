//! Takes a backend's errors: passes each on, replaces it, or has the transaction rolled back.

use interlock_link::OPEN_MIGRATION_MESSAGE;
use interlock_wire::backend::*;
use interlock_wire::frontend::{Request, Target};
use interlock_wire::{Diagnostic, Frame, Severity, diagnostic_field, put_message};

use super::replies::{Expected, Reply};
use super::states::Batch;
use super::{Conversation, Skip, Transaction};
use crate::{Cause, errors};

impl Conversation {
    pub(super) fn on_error(&mut self, frame: Frame) {
        if self.is_serving() {
            self.leave_slots_unmoved();
        }
        let field = |code| diagnostic_field(frame.body(), code);
        let front = self.expected.front();
        if field(b'V') != Some(b"ERROR") || front.is_some_and(|it| matches!(it.reply, Reply::Adopt))
        {
            // What was sent after a failed adoption runs as someone else. None of it is shown,
            // and no hand-off of it is submitted.
            let error = match front.map(|it| &it.reply) {
                // `exit_on_error` has made the stand-in fatal.
                Some(Reply::Refusal(error)) if field(b'C') == Some(b"34000") => *error.clone(),
                _ => Diagnostic::decode(frame.body()),
            };
            return self.terminate(&error);
        }
        let Some(&Expected { at, ref reply }) = front else { return self.on_flush_error(frame) };
        // A timeout that expired within the BEGIN may be served at the Close behind it.
        let was_begin = matches!(reply, Reply::Begin { .. } | Reply::BeginClosed);
        let was_parse = matches!(reply, Reply::Parse { .. });
        let was_sync = matches!(reply, Reply::Sync);
        let was_preparing = matches!(reply, Reply::Prepare(_) | Reply::Refusal(_));
        let refusal = match reply {
            Reply::Refusal(error) => Some(Diagnostic::clone(error)),
            // A type has another OID once its transaction has committed. Drivers heal from this error.
            Reply::Prepare(_) | Reply::Reread(_)
                if field(b'M')
                    .is_some_and(|it| it.starts_with(b"cache lookup failed for type"))
                    && !matches!(reply, Reply::Prepare(it) if it.statement.form.get().is_none()) =>
            {
                Some(errors::result_type_changed())
            }
            _ if self.committed().is_unanswered => Some(errors::interrupted_after_commit()),
            // The member has refused a lease, a fence, a lock or a barrier.
            _ if self.committed().by_procedure
                && matches!(field(b'C'), Some(b"25006" | b"57P03"))
                && field(b'R') == Some(b"interlock") =>
            {
                Some(errors::after_procedure_committed(Diagnostic::decode(frame.body())))
            }
            // A stand-in lacks what the doomed transaction had created, so its errors mislead.
            _ => self.postponed.as_deref().cloned(),
        };
        let begins = (was_begin || self.is_beginning()) && self.running().deferred;
        let shift = self.shift();
        let skipped = self.skip_to_sync();
        if field(b'R') == Some(errors::REVALIDATING_ROUTINE.as_bytes()) {
            self.backend().discard_slots();
        }
        if !self.is_serving() || self.abort_if_doomed(Some(at), begins) {
            return;
        }
        let conflict = field(b'C') == Some(b"40001") && field(b'R') != Some(b"exec_stmt_raise");
        if was_begin && self.is_overtaken_in_lane(field(b'C').unwrap_or_default()) {
            let table = field(b't').map(String::from_utf8_lossy);
            let error = errors::conflict(table.as_deref());
            return self.abort(Some(at), Some(Cause::LocalConflict), error, begins);
        }
        // PostgreSQL itself gives none of these for what drivers send, so they would not hear them.
        let is_unheard = field(b'C').is_some_and(errors::is_of_group)
            && (self.was_keeping_house(at)
                || field(b'R') == Some(b"interlock") && self.was_inquiring(at))
            && self.backend().status != Status::Idle;
        let would_stall = field(b'M') == Some(OPEN_MIGRATION_MESSAGE.as_bytes());
        if was_begin || is_unheard || conflict && !would_stall && self.can_retry() {
            let mut error = Diagnostic::decode(frame.body());
            error.table = field(b't').map(|table| String::from_utf8_lossy(table).into_owned());
            return self.abort(
                Some(at),
                conflict.then_some(Cause::LocalConflict),
                error,
                was_begin && begins,
            );
        }
        if conflict {
            let table = field(b't').map(|table| String::from_utf8_lossy(table).into_owned());
            self.count_loss(Cause::LocalConflict, table, false);
        }
        if was_preparing && field(b'C') != Some(b"25P02") {
            self.describe_parameters(at);
        }
        let is_ours = conflict || field(b'R') == Some(b"interlock");
        // PostgreSQL itself sends the tag before the error of a deferred constraint.
        let may_be_hand_offs = was_sync && field(b'C').is_some_and(may_fail_hand_off);
        match is_ours || may_be_hand_offs || field(b'C') == Some(b"57014") {
            true => self.output.withdraw(),
            false => self.output.release(),
        }
        if is_ours || field(b'C') == Some(b"57014") {
            self.chain.on_error();
        }
        match refusal {
            Some(error) => error.put(&mut self.output.bytes, Severity::Error),
            None => self.pass_on_diagnostic(frame, shift),
        }
        self.show();
        (self.running().errored, self.running().executed) = (true, true);
        if was_sync && self.is_misled_by_failed_sync(is_ours) {
            return self.close(Some(&errors::out_of_step()));
        }
        if skipped {
            self.statements.undo_from(at);
            if was_parse {
                self.statements.forget_unnamed();
            }
            if self.expected.is_empty() {
                self.skip = Skip::UntilSync;
            }
        }
    }

    /// Takes an error that answers no message. PostgreSQL serves a `statement_timeout` that expired
    /// between two messages when it reads the next, and that may be a Flush.
    fn on_flush_error(&mut self, frame: Frame) {
        if !matches!(&self.transaction, Transaction::Running(running) if running.batch != Batch::Synced)
        {
            return self.terminate(&Diagnostic::decode(frame.body()));
        }
        if self.is_serving() && !self.abort_if_doomed(None, false) {
            self.output.release();
            self.output.bytes.extend_from_slice(frame.bytes());
            self.show();
            self.running().errored = true;
            self.running().executed = true;
            self.skip = Skip::UntilSync;
        }
    }

    /// PostgreSQL answers a Describe with the parameters before it finds that the statement no
    /// longer fits the schema.
    fn describe_parameters(&mut self, at: u64) {
        if let Ok(Some((Request::Describe(Target::Statement(name)), _))) =
            Request::first(self.input.from(at), self.message_bytes_max)
            && let Some(form) = self.statements.get(name).and_then(|it| it.form.get())
        {
            put_message(&mut self.output.bytes, PARAMETER_DESCRIPTION, &[&form.types]);
        }
    }
}

/// Whether PostgreSQL may raise this error while a commit encodes its rows or waits for the group: for a
/// wait, a cancel, a limit, a lack of room, or the right to an index's function.
fn may_fail_hand_off(code: &[u8]) -> bool {
    ["40", "42501", "53", "54", "55", "57", "58", "XX"]
        .iter()
        .any(|it| code.starts_with(it.as_bytes()))
}
