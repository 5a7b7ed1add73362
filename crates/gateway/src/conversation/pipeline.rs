//! The state of the stream of messages to a backend, within one transaction.

/// What the backend still needs before it answers the messages that it has been sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum SyncState {
    /// Nothing: the last message ends in ReadyForQuery.
    #[default]
    Synced,
    /// It will send its replies, but needs a Sync before it will say ReadyForQuery.
    Flushed,
    /// It also may keep its replies to itself until it gets a Flush.
    Unflushed,
}

/// Says whether more may be sent to the backend, and whether it needs a Flush or a Sync.
#[derive(Default)]
pub struct Pipeline {
    sync: SyncState,
    /// Nothing more is sent until all that was sent has been answered.
    is_stalled: bool,
    /// A COPY has been bound, so an Execute may turn out to read from the client.
    pub has_bound_copy: bool,
    /// The backend is reading COPY data.
    pub is_copying: bool,
    /// An Execute of the client's has been sent, and nothing that ends in ReadyForQuery since.
    has_open_execute: bool,
    /// A Query or a FunctionCall has followed such an Execute, with no Sync between them.
    has_mixed_protocols: bool,
}

impl Pipeline {
    /// Records a message that ends in ReadyForQuery. Nothing is sent past it until that has come:
    /// if the transaction is handed off, the next one must not start before the verdict.
    pub fn sent_sync(&mut self) {
        self.sync = SyncState::Synced;
        self.is_stalled = true;
        self.has_open_execute = false;
    }

    /// Records an Execute of the client's.
    pub fn sent_execute(&mut self) {
        self.has_open_execute = true;
    }

    /// Records a Query or a FunctionCall. Call it before [`Self::sent_sync`].
    pub fn sent_simple(&mut self) {
        self.has_mixed_protocols |= self.has_open_execute;
    }

    /// Whether the backend may be in an implicit block that has outlasted a ReadyForQuery.
    pub fn may_be_left_in_implicit_block(&self) -> bool {
        self.has_mixed_protocols
    }

    /// Records any other message that has a reply.
    pub fn sent_extended(&mut self) {
        self.sync = SyncState::Unflushed;
        self.is_stalled = false;
    }

    /// Records the end of a COPY's data, after which the backend may hold replies back again.
    pub fn sent_copy_end(&mut self) {
        self.is_copying = false;
        if self.needs_sync() {
            self.sync = SyncState::Unflushed;
        }
    }

    /// Records that the backend is skipping messages after an error, and has no Sync to stop at.
    pub fn skips_without_sync(&mut self) {
        if self.sync == SyncState::Synced {
            self.sync = SyncState::Flushed;
        }
    }

    /// Returns whether a Flush is needed, in which case the caller must send one.
    pub fn take_flush(&mut self) -> bool {
        let is_needed = self.needs_flush();
        if is_needed {
            self.sync = SyncState::Flushed;
        }
        is_needed
    }

    /// Whether the backend may be keeping replies to itself.
    pub fn needs_flush(&self) -> bool {
        self.sync == SyncState::Unflushed
    }

    /// Whether the backend will say ReadyForQuery only after a Sync.
    pub fn needs_sync(&self) -> bool {
        self.sync != SyncState::Synced
    }

    /// Holds further messages back until [`Self::all_answered`].
    pub fn stall(&mut self) {
        self.is_stalled = true;
    }

    /// Records that the backend owes no more replies, which ends a stall.
    pub fn all_answered(&mut self) {
        self.is_stalled = false;
    }

    /// Whether further messages must wait for the backend's replies.
    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }
}
