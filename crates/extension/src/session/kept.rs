//! What a commit leaves to its session, saved across the rollback of a commit in place.

use super::settings::Settings;
use super::{BACKEND, advisory, consistency, pins, temporary};

pub struct Kept {
    settings: Option<Settings>,
}

impl Kept {
    /// Saves it from the transaction that is about to be rolled back.
    pub fn save() -> Self {
        pins::before_hand_off();
        temporary::before_hand_off();
        advisory::before_hand_off();
        Self { settings: BACKEND.with(|backend| backend.pending.take()) }
    }

    /// Puts it back, in a new transaction that is about to commit here.
    pub fn restore(self) {
        if let Some(settings) = self.settings {
            settings.install();
            // The verdict has come after every commit that was acknowledged before.
            consistency::changed_client();
            let settings = Settings::read();
            BACKEND.with(|backend| backend.pending = Some(settings));
        }
    }
}
