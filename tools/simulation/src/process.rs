//! One life of a member: the real core and log, and the part of the shell that serves them.

use std::collections::VecDeque;
use std::time::Duration;

use interlock_consensus::transfer::Recipient;
use interlock_consensus::{Committed, Index, Node};
use interlock_logstore::{Entry, Log, LogError, Write};

use crate::ledger::Ledger;
use crate::oracle::Oracle;

pub struct Process {
    pub id: u64,
    pub incarnation: u64,
    pub node: Node,
    pub log: Log,
    pub ledger: Ledger,
    pub recipient: Recipient,
    /// Whether the ledger is in use. If not, the member is in search of another.
    pub is_applying: bool,
    /// Numbers the searches, so that the answers to an earlier one are dropped.
    pub search: u64,
    /// When another member last said that it has a database. Only a planted bug looks at it.
    pub hoped_at: Duration,
    /// It is a donor until then.
    pub giving_until: Duration,
    /// Until then it makes no offer, though it says that it would.
    pub stuck_until: Duration,
    /// Until then its requests for a database time out, though the log gets through.
    pub unanswered_until: Duration,
    pub was_suspect: bool,
    pub started_at: Duration,
    pub paused_until: Duration,
    /// When it is next woken if nothing happens.
    pub wake_at: Duration,
    /// Asked for by the core, and not yet begun.
    pub writes: Vec<Write>,
    /// On their way to the disk.
    pub flushing: Vec<Write>,
    pub proposed: u64,
    /// Each read's ticket, and how far commits had been acknowledged when it began.
    pub reads: VecDeque<(u64, Index)>,
}

impl Process {
    /// Whether all that its clients asked for has been answered.
    pub fn is_idle(&self) -> bool {
        self.ledger.decided(self.incarnation) == self.proposed && self.reads.is_empty()
    }

    pub fn finish_reads(&mut self, ticket: u64, index: Index) {
        while let Some((_, needed)) = self.reads.pop_front_if(|read| read.0 <= ticket) {
            assert!(index >= needed, "member {} read at {index}, before commit {needed}", self.id);
        }
    }

    /// Applies all that is readable: from `fresh` where that goes on from the ledger, else from disk.
    pub fn apply(
        &mut self,
        fresh: Vec<Entry>,
        oracle: &mut Oracle,
        check_repeats: bool,
    ) -> Result<(), LogError> {
        let mut entries = fresh;
        let readable = self.node.readable();
        while self.is_applying && self.ledger.index < readable {
            let next = self.ledger.index + 1;
            if entries.first().is_none_or(|first| first.index != next) {
                entries = match self.log.segment_set().read(next, 4096) {
                    Err(LogError::Trimmed(_)) => return Ok(()),
                    other => other?,
                };
                assert!(!entries.is_empty(), "entry {next} is readable, but not on disk");
            }
            for entry in entries.drain(..).take_while(|entry| entry.index <= readable) {
                let committed = Committed::try_from(&entry).expect("a logged entry is well-formed");
                self.ledger.apply(committed, check_repeats);
                oracle.applied(self.id, &entry, self.ledger.digest);
            }
        }
        Ok(())
    }
}
