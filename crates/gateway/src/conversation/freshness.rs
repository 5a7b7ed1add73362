//! Decides when a statement must wait for a read barrier before it takes its snapshot.

use interlock_link::Consistency;
use interlock_replicator::ServiceState;
use interlock_wire::frontend::{Request, Target};

use super::requests::{ClientMessage, ServeStep};
use super::{ClientTransaction, Conversation, MemberConditions, Need};
use crate::sql::{self, SqlKind};
use crate::{AbortCause, errors};

/// Which of the client's messages are covered by a read barrier. Offsets are those of a `Cursor`.
pub struct Barriers {
    /// No transaction has read anything yet, so by default the next one is synchronized.
    needs_first: bool,
    /// Messages that start before this had arrived when the last barrier began.
    passed_before: u64,
    /// Later ones that start before this have their barrier delegated to the backend.
    delegated_before: u64,
}

impl Barriers {
    /// The state of a session that has just logged in.
    pub fn new() -> Self {
        Self { needs_first: true, passed_before: 0, delegated_before: 0 }
    }

    /// Whether the session has yet to read anything here.
    pub fn needs_first(&self) -> bool {
        self.needs_first
    }

    /// Records that the session has read or committed here, and so needs no first barrier.
    pub fn note_snapshot(&mut self) {
        self.needs_first = false;
    }

    /// Has the next read synchronized like a session's first, whenever its message arrived.
    pub fn reset(&mut self) {
        self.needs_first = true;
        self.passed_before = 0;
    }

    /// Stops counting on the last barrier for the messages from `at` on, whose offsets have moved.
    pub fn forget_from(&mut self, at: u64) {
        self.passed_before = self.passed_before.min(at);
    }

    /// Delegates the barrier of the messages before `end` to the backend.
    pub fn delegate_before(&mut self, end: u64) {
        self.delegated_before = end;
    }

    /// Takes a delegated barrier back, so that the gateway passes one itself.
    pub fn take_back(&mut self) {
        self.needs_first = true;
        self.delegated_before = 0;
    }

    /// Whether the backend is to pass the barrier of the message at `at`.
    pub fn is_delegated(&self, at: u64) -> bool {
        (self.passed_before..self.delegated_before).contains(&at)
    }

    fn covers(&self, at: u64) -> bool {
        at < self.passed_before.max(self.delegated_before)
    }
}

impl Conversation {
    /// How many bytes the client has sent. Read it before a barrier begins, for
    /// [`Self::synchronized`].
    pub fn received(&self) -> u64 {
        self.input.end()
    }

    /// Records that a barrier has passed which began after `received` bytes had arrived.
    pub fn synchronized(&mut self, received: u64) {
        self.barriers.passed_before = received;
    }

    /// Stops a message that may take a snapshot staler than its client is promised, as Parse may
    /// too. `None` lets it go ahead.
    pub(super) fn check_freshness(
        &mut self,
        message: ClientMessage,
        conditions: &MemberConditions,
    ) -> Option<ServeStep> {
        use Request::*;
        let kind = message.head.alone();
        let takes_none = matches!(message.request, Execute { .. } | Close(_) | Flush | Sync)
            || matches!(message.request, Describe(Target::Portal(_)))
            || kind.ends_block();
        let has_one = matches!(&self.transaction, ClientTransaction::Running(it) if it.progress.keeps_snapshot());
        let may_take_another = self.session.consistency == Some(Consistency::Synchronized)
            && (self.session.locking
                || matches!(message.request, Query { text } if !sql::is_one_statement(text)));
        if takes_none || has_one && !may_take_another {
            return None;
        }
        let wants_barrier = match self.session.consistency {
            Some(Consistency::Local) => false,
            Some(Consistency::Synchronized) => true,
            None => self.barriers.needs_first() || !conditions.fresh,
        };
        let needs_barrier = wants_barrier && !self.barriers.covers(message.at);
        if !self.expected.is_empty() {
            // Only the replies can tell whether a snapshot has been taken.
            return needs_barrier.then(|| self.stall());
        }
        if conditions.service_state == ServiceState::Online {
            let waits = needs_barrier && !self.delegate_barrier(message, has_one, conditions);
            return waits.then_some(ServeStep::Wait(Need::Barrier));
        }
        let local = self.session.consistency == Some(Consistency::Local) && conditions.readable;
        if local || kind == SqlKind::Setting {
            return None;
        }
        let error = errors::unavailable(conditions.service_state, kind == SqlKind::Select);
        self.fail_unsent(kind, Some(AbortCause::Unavailable), error);
        Some(ServeStep::Again)
    }
}
