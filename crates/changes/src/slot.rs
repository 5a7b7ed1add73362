//! Replication slots, which belong to the group.

use interlock_writeset::{MemberId, Position};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    pub plugin: String,
    pub stage: Stage,
    /// Its consumer needs no commit up to here.
    pub confirmed: Position,
    /// It ends with its holder.
    pub is_temporary: bool,
    pub holder: Option<Holder>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// Commits are being recorded, but the slot has no starting point yet. It ends with its holder.
    Creating,
    Ready,
    /// It fell too far behind, or another site has taken over. Its commits are no longer kept.
    Lost,
}

/// The session that is using a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub member: MemberId,
    /// The client's, as other clients know it.
    pub pid: i32,
    /// Tells this session from any other, for ever.
    pub token: u64,
}

impl Slot {
    pub fn needs_commits(&self) -> bool {
        self.stage != Stage::Lost
    }

    /// What is left of it once its holder has gone.
    pub fn abandoned(self) -> Option<Self> {
        let lasts = !self.is_temporary && self.stage != Stage::Creating;
        lasts.then_some(Self { holder: None, ..self })
    }
}
