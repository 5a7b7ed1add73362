//! A log that has no room for more entries. README.md, "A log without room", has the argument.

use std::time::Duration;

use super::Node;

/// How long a member has to make room by applying its log, before it asks for a database.
const FULL_TIME_MAX: Duration = Duration::from_secs(5);

/// What the shell knows of the log's volume.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// For entries that are not yet flushed. It may be exceeded by one append.
    pub bytes: u64,
    /// The log takes so much of the volume that starting it anew would help.
    pub is_log_to_blame: bool,
}

impl Room {
    pub const UNLIMITED: Self = Self { bytes: u64::MAX, is_log_to_blame: false };
}

impl Node {
    pub fn set_room(&mut self, room: Room) {
        // A sole voter has nobody to leave its entries to.
        self.room =
            if self.membership.voters.iter().eq([&self.id]) { Room::UNLIMITED } else { room };
        self.full_since = self.is_full().then(|| self.full_since.unwrap_or(self.now));
    }

    pub(super) fn is_full(&self) -> bool {
        self.room.bytes == 0
    }

    /// Whether the disk is fast enough for more entries, and has room for them.
    pub(super) fn takes_entries(&self) -> bool {
        !self.disk.is_backed_up(self.room.bytes)
    }

    /// Whether this log stays full, and a majority has committed past its end.
    pub(super) fn has_overflowed(&self) -> bool {
        self.full_since.is_some_and(|since| self.now >= since + FULL_TIME_MAX)
            && self.room.is_log_to_blame
            && self.commit_index() > self.last_index()
    }
}
