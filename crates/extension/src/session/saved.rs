//! What a commit leaves to its session, saved across the rollback of a commit in place.

use super::pins::{self, Channels, HeldCursors};
use super::settings::Settings;
use super::{BACKEND, consistency, temporary};
use crate::sequences::currval::{self, Memory};

pub struct Kept {
    settings: Option<Settings>,
    sequences: Option<Memory>,
    temporary: Option<temporary::Changes>,
    cursors: HeldCursors,
    channels: Channels,
}

impl Kept {
    /// Whether the commit leaves something that cannot travel with an ordinary hand-off, or its
    /// loss must release a lock.
    pub fn is_needed() -> bool {
        pins::have_changed()
            || temporary::have_changed()
            || crate::locks::advisory::depend_on_verdict()
    }

    /// Saves it from the committing transaction.
    pub fn save() -> Self {
        Self {
            settings: BACKEND.with(|backend| backend.pending.take()),
            sequences: currval::with_names(),
            temporary: temporary::Changes::save(),
            cursors: HeldCursors::save(),
            channels: Channels::save(),
        }
    }

    /// Must come right before the rollback, with no error in between.
    pub fn before_rollback(&self) {
        super::pins::await_verdict();
        self.temporary.iter().for_each(temporary::Changes::preserve_files);
    }

    /// Must come before the write set leaves, while no transaction is running.
    pub fn after_rollback(&self) {
        self.channels.listen_early();
    }

    /// Starts a transaction, and puts it all back there. That transaction must commit.
    pub fn restore(self) {
        start_transaction();
        self.temporary.into_iter().for_each(temporary::Changes::restore);
        self.channels.restore();
        self.sequences.into_iter().for_each(currval::restore);
        if let Some(settings) = self.settings {
            settings.install();
            // The verdict has come after every commit that was acknowledged before.
            consistency::after_install();
            let settings = settings.read_again();
            BACKEND.with(|backend| backend.pending = Some(settings));
        }
    }

    /// Leaves the session as a rollback would have, and starts a transaction.
    pub fn discard(self) {
        self.channels.discard();
        start_transaction();
        self.cursors.close();
        self.temporary.into_iter().for_each(temporary::Changes::discard);
    }
}

fn start_transaction() {
    // SAFETY: none is running, since the rollback.
    unsafe { pgrx::pg_sys::StartTransactionCommand() };
}
