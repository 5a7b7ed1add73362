//! Handles an ErrorResponse from the backend: passes it on, replaces it, or retries unseen.

use interlock_wire::backend::*;
use interlock_wire::frontend::{Request, Target};
use interlock_wire::{Diagnostic, Frame, Severity, diagnostic_field, put_message};

use super::abort::Abort;
use super::replies::{Expected, ReplyKind};
use super::transaction::Block;
use super::{ClientTransaction, Conversation, Skip};
use crate::stats::Loss;
use crate::{AbortCause, errors};

impl Conversation {
    /// Handles an ErrorResponse. A fatal one ends the conversation. One that stems from an
    /// interrupt, or from a conflict that may be retried, starts an abort. Any other goes to the
    /// client.
    pub(super) fn on_error(&mut self, frame: Frame) {
        let field = |code| diagnostic_field(frame.body(), code);
        let front = self.expected.front();
        if field(b'V') != Some(b"ERROR")
            || front.is_some_and(|it| matches!(it.reply, ReplyKind::Adopt))
        {
            // What was sent after a failed adoption runs as someone else. None of it is shown,
            // and no hand-off of it is submitted.
            return self.terminate(&Diagnostic::decode(frame.body()));
        }
        let Some(&Expected { at, ref reply }) = front else { return self.on_flush_error(frame) };
        let was_begin = matches!(reply, ReplyKind::Begin { .. });
        let was_parse = matches!(reply, ReplyKind::Parse { .. });
        let was_preparing = matches!(reply, ReplyKind::Prepare(_) | ReplyKind::Refusal(_));
        let refusal = match reply {
            ReplyKind::Refusal(error) => Some(Diagnostic::clone(error)),
            _ if self.committed().is_unanswered => Some(errors::interrupted_after_commit()),
            // The member has refused a lease, a fence, a lock or a barrier.
            _ if self.committed().by_procedure
                && matches!(field(b'C'), Some(b"25006" | b"57P03"))
                && field(b'R') == Some(b"interlock") =>
            {
                Some(errors::after_procedure_committed(Diagnostic::decode(frame.body())))
            }
            // The stand-in transaction of `postponing.rs` lacks what the doomed one had created, so
            // its errors mislead.
            _ => self.postponed.as_deref().cloned(),
        };
        let block = self.block_of_pending_begin();
        let skipped = self.skip_to_sync();
        if field(b'R') == Some(errors::REVALIDATING_ROUTINE.as_bytes()) {
            self.backend().discard_slots();
        }
        if !self.is_serving() || self.abort_if_doomed(Some(at), block) {
            return;
        }
        let conflict = field(b'C') == Some(b"40001") && field(b'R') != Some(b"exec_stmt_raise");
        let table = || field(b't').map(|table| String::from_utf8_lossy(table).into_owned());
        if was_begin || conflict && self.can_retry() {
            return self.abort(Abort {
                at: Some(at),
                cause: conflict.then_some(AbortCause::LocalConflict),
                error: Diagnostic { table: table(), ..Diagnostic::decode(frame.body()) },
                block: Block::inside_if(was_begin),
            });
        }
        if conflict {
            self.losses.push(Loss {
                cause: AbortCause::LocalConflict,
                table: table(),
                retried: false,
            });
        }
        if was_preparing && field(b'C') != Some(b"25P02") {
            self.describe_parameters(at);
        }
        match refusal {
            Some(error) => error.put(&mut self.output.bytes, Severity::Error),
            None => self.output.bytes.extend_from_slice(frame.bytes()),
        }
        self.show();
        self.running().note_error_sent();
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
        if !matches!(&self.transaction, ClientTransaction::Running(running) if running.pipeline.needs_sync())
        {
            return self.terminate(&Diagnostic::decode(frame.body()));
        }
        let unanswered = None;
        if self.is_serving() && !self.abort_if_doomed(unanswered, Block::Outside) {
            self.output.bytes.extend_from_slice(frame.bytes());
            self.show();
            self.running().note_error_sent();
            self.skip = Skip::UntilSync;
        }
    }

    /// PostgreSQL answers a Describe with the parameters before it finds that the statement no
    /// longer fits the schema.
    fn describe_parameters(&mut self, at: u64) {
        if let Ok(Some((Request::Describe(Target::Statement(name)), _))) =
            Request::first(self.input.from(at), self.message_bytes_max)
            && let Some(signature) = self.statements.get(name).and_then(|it| it.signature.get())
        {
            put_message(&mut self.output.bytes, PARAMETER_DESCRIPTION, &[&signature.types]);
        }
    }
}
