//! What a commit leaves to its session, saved across the rollback of a commit in place.

use super::pins::{self, Channels, HeldCursors};
use super::settings::SessionSettings;
use super::{BACKEND, consistency, temporary};
use crate::sequences::currval::{self, CurrentValues};

/// The session's part of a transaction that commits in place.
pub struct SavedSession {
    settings: Option<SessionSettings>,
    sequences: Option<CurrentValues>,
    temporary: Option<temporary::TemporaryChanges>,
    cursors: HeldCursors,
    channels: Channels,
}

impl SavedSession {
    /// Whether the commit leaves something that cannot travel with an ordinary hand-off, or its
    /// loss must release a lock.
    pub fn is_needed() -> bool {
        pins::have_changed() || temporary::have_changed() || super::advisory::depend_on_verdict()
    }

    /// Saves it from the committing transaction.
    pub fn save() -> Self {
        Self {
            settings: BACKEND.with(|backend| backend.pending.take()),
            sequences: currval::with_names(),
            temporary: temporary::TemporaryChanges::save(),
            cursors: HeldCursors::save(),
            channels: Channels::save(),
        }
    }

    /// Keeps the files of new temporary objects. It must come right before the rollback, with no
    /// error in between.
    pub fn before_rollback(&self) {
        self.temporary.iter().for_each(temporary::TemporaryChanges::preserve_files);
    }

    /// Starts listening on new channels. It must come before the write set leaves, while no
    /// transaction is running.
    pub fn after_rollback(&self) {
        self.channels.listen_early();
    }

    /// Starts a transaction, and puts it all back there. That transaction must commit.
    pub fn restore(self) {
        start_transaction();
        self.temporary.into_iter().for_each(temporary::TemporaryChanges::restore);
        self.channels.restore();
        self.sequences.into_iter().for_each(currval::restore);
        if let Some(settings) = self.settings {
            settings.install();
            // The verdict has come after every commit that was acknowledged before.
            consistency::changed_client();
            let settings = SessionSettings::read();
            BACKEND.with(|backend| backend.pending = Some(settings));
        }
    }

    /// Leaves the session as a rollback would have, and starts a transaction.
    pub fn discard(self) {
        self.channels.discard();
        start_transaction();
        self.cursors.close();
        self.temporary.into_iter().for_each(temporary::TemporaryChanges::discard);
    }
}

fn start_transaction() {
    // SAFETY: none is running, since the rollback.
    unsafe { pgrx::pg_sys::StartTransactionCommand() };
}
