//! Stands in for the shell between the consensus core and the real screen.

use bytes::Bytes;
use interlock_consensus::{Index, Proposal, Stamper, Term};
use interlock_locks::{EntryId, Screen, Unlocked};
use interlock_writeset::codec;
use parking_lot::Mutex;

use super::LockBug;
use super::member::Command;
use crate::ledger::Ledger;

pub struct SharedScreen {
    pub screen: Mutex<Screen>,
    pub bug: Option<LockBug>,
}

impl Stamper for SharedScreen {
    fn is_active(&self) -> bool {
        self.screen.lock().is_stamping()
    }

    fn stamp(&self, term: Term, index: Index, proposal: &Proposal) -> Option<Bytes> {
        let unlocked = |(command, bytes): (u32, &Bytes)| {
            let Ok(Command::UnlockedWrite(set)) = codec::decode(Ledger::unwrap(bytes)?) else {
                return None;
            };
            let claims = set.all_claims().map(|(_, claim)| claim).collect();
            Some(Unlocked { command, owner: set.locks.map(|held| held.owner), claims })
        };
        let sets = (0..).zip(&proposal.commands).filter_map(unlocked).collect();
        let mut stamp = self.screen.lock().stamp(EntryId { term, index }, proposal.member, sets)?;
        stamp.marks.retain(|_| self.bug != Some(LockBug::NoMarks));
        Some(codec::encode(&stamp).into())
    }
}
