//! What a replica does differently: it puts nothing in the log that another member would wait for.
//! `README.md` has the argument.

use std::sync::atomic::Ordering::SeqCst;

use interlock_changes::{Change, keys};
use interlock_writeset::{Claim, WriteSet};

use crate::command::Command;
use crate::state::Shared;
use crate::voiding::VoidCommand;
use crate::{CommitError, Standing, decode};

impl Command<'_> {
    /// Whether a replica may propose it. None of these changes a user's data, or lasts beyond its own position.
    pub fn suits_replica(&self) -> bool {
        match self {
            Self::Write(set) => decode(set).is_ok_and(|set| concerns_only_slots(&set)),
            Self::Settle(_) | Self::Mark(_) | Self::Pulse => true,
            Self::Void(command) => matches!(
                command,
                VoidCommand::Follow(_) | VoidCommand::Start(_) | VoidCommand::Resume { .. }
            ),
            _ => false,
        }
    }
}

/// Slots belong to the group, so a replica that serves the change feed must move them through the log.
/// A write set with no changes and no claims only asks a question.
fn concerns_only_slots(set: &WriteSet) -> bool {
    let has_only_slots = Change::read_all(set.changes).all(|it| matches!(it, Ok(Change::Slot(..))));
    let is_untold = |claim: &Claim| claim.key() == keys::UNTOLD;
    has_only_slots && (!set.changes.is_empty() || set.claims.iter().all(is_untold))
}

impl Shared {
    pub fn is_replica(&self) -> bool {
        self.is_replica.load(SeqCst)
    }

    /// Takes on the role that the membership gives this member.
    pub fn set_role(&self, is_replica: bool) {
        if is_replica == self.is_replica() {
            return;
        }
        // Its departure may be on its way into the log, and only a plain start makes that harmless.
        self.hooks.lives.forget();
        if !is_replica {
            // Proposals keep their order, so no commit of this member's is logged before it counts in voiding.
            self.announce(Command::Void(VoidCommand::Start(rand::random())));
        }
        self.is_replica.store(is_replica, SeqCst);
        self.standings.send_modify(|_| {});
    }

    /// Why this member takes no writes now, if it does not.
    pub fn refusal(&self) -> Option<CommitError> {
        match self.standing() {
            _ if self.is_replica() => Some(CommitError::Replica),
            Standing::Online => None,
            standing => Some(CommitError::Refused(standing)),
        }
    }

    /// Waits until there is a [`refusal`](Self::refusal).
    pub async fn refuses_writes(&self) -> CommitError {
        let mut standings = self.standings.subscribe();
        loop {
            if let Some(refusal) = self.refusal() {
                return refusal;
            }
            standings.changed().await.expect("the sender is a part of this");
        }
    }

    /// Waits until this member holds all of the group's table locks. A replica holds none, and needs none.
    pub async fn await_tables(&self) {
        if self.locks.has_tables() || self.is_replica() {
            return;
        }
        let mut standings = self.standings.subscribe();
        tokio::select! {
            () = self.locks.await_tables() => {}
            _ = standings.wait_for(|_| self.is_replica()) => {}
        }
    }
}
