//! What a member asks of the backend that manages slots and reads the feed for it.

use interlock_writeset::Position;
use interlock_writeset::codec::as_bytes;
use serde::{Deserialize, Serialize};

use crate::Options;

/// Takes an encoded [`Request`], and returns its encoded answer.
pub const CALL_SQL: &str = "SELECT interlock.feed_request($1)";

/// A backend holds its slots until it gives them up or exits. `pid` is that of the client for whom it does.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answers with PostgreSQL's system identifier, and the last position that the feed holds.
    Identify,
    /// Begins to make a slot. Answers with the earliest position that will do for [`Self::Establish`].
    Create {
        name: String,
        plugin: String,
        is_temporary: bool,
        pid: i32,
    },
    /// Has a new slot begin after a snapshot's position. Answers with an equivalent position.
    Establish {
        name: String,
        snapshot: Position,
    },
    /// Fails unless the slot exists.
    Find {
        name: String,
    },
    Drop {
        name: String,
        waits: bool,
    },
    /// Takes the slot, to read what follows both its confirmed position and this one. Answers with the later.
    Start {
        name: String,
        after: Position,
        options: Options,
        /// The consumer's `lc_monetary`.
        money_locale: String,
        pid: i32,
    },
    /// Answers with a [`Portion`].
    Read,
    Confirm(Position),
    /// Confirms a position, and gives up the slot that is being read.
    Stop(Position),
    /// Ends a command. A slot that it has half made, or not given up, then counts as abandoned.
    Reset,
    /// Frees the slots whose holders have gone, and fails those that hold back more than this.
    Tend {
        retention_bytes: u64,
    },
    /// Answers with a [`Survey`].
    Survey,
    /// Frees only the slots whose holders were on this member, and have gone.
    FreeOwn,
}

#[derive(Serialize, Deserialize)]
pub struct Portion<'a> {
    /// A stream of [`Message`](crate::Message)s.
    #[serde(serialize_with = "as_bytes")]
    pub messages: &'a [u8],
    /// With these, every commit up to here has been read.
    pub position: Position,
    pub has_more: bool,
}

impl<'a> Portion<'a> {
    pub fn messages(&self) -> impl Iterator<Item = crate::Result<crate::Message<'a>>> {
        interlock_changes::stream::read(self.messages).map(|message| Ok(message?))
    }
}

#[derive(Serialize, Deserialize)]
pub struct Survey {
    pub slots: Vec<SlotStatus>,
    /// No slot needs the commits up to here, and no later slot will.
    pub unneeded: Position,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotStatus {
    pub name: String,
    pub is_active: bool,
    /// It fell too far behind, and can only be dropped.
    pub is_lost: bool,
    /// The size of the changes that its consumer has yet to confirm.
    pub retained_bytes: u64,
}
