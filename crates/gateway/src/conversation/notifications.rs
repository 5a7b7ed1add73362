//! Passes notifications on between transactions, and tells a listener when no more will come.

use super::{Conversation, Phase, Transaction};
use crate::errors;

/// Notifications that wait for the end of a block. Past it they are sent, which the protocol allows.
const WAITING_BYTES_MAX: usize = 1 << 20;

impl Conversation {
    /// The backend is idle, but its client may be in a block that has yet to reach it or has been rolled back.
    pub(super) fn on_notification(&mut self, message: &[u8]) {
        self.notifications.extend_from_slice(message);
        let is_in_block = self.is_in_block || matches!(self.transaction, Transaction::Deferred);
        // A unit's replies are taken back if it is run again.
        if !is_in_block && self.unit.is_none() {
            self.pass_on_notifications();
        } else if self.notifications.len() > WAITING_BYTES_MAX
            && matches!(self.phase, Phase::Serving)
        {
            self.show();
            self.pass_on_notifications();
        }
    }

    pub(super) fn pass_on_notifications(&mut self) {
        self.output.bytes.extend(std::mem::take(&mut self.notifications));
    }

    /// The member has long heard of no commit. A listener would take that for silence, and wait for ever.
    pub fn close_if_listening(&mut self) {
        if self.session.kept.is_listening && matches!(self.phase, Phase::Serving) {
            self.close(Some(&errors::deaf()));
        }
    }
}
