//! What stands in for PostgreSQL: a few counters, raised by transactions that the real certifier
//! judges.

use std::collections::BTreeMap;

use bytes::Bytes;
use interlock_certifier::{Certifier, WindowSize};
use interlock_consensus::{Committed, Index, Repeats};
use interlock_writeset::{Claim, Key, MemberId, Verdict, WriteSet, codec};

pub const ROWS: usize = 6;

/// Small, so that history is forgotten and checkpointed many times in a run.
const WINDOW: WindowSize = WindowSize { generation_records: 4, generations: 8 };

/// A transaction's changes: its incarnation, its number in that, its row, and the value it read.
type Raise = (u64, u64, usize, u64);

#[derive(Clone)]
pub struct Ledger {
    pub index: Index,
    /// Covers every command and verdict so far.
    pub digest: u32,
    pub commits: u64,
    /// The commands of the simulation of locks, each with its proposer. They only travel here.
    pub lock_commands: Vec<(MemberId, Bytes)>,
    repeats: Repeats,
    certifier: Certifier,
    rows: [u64; ROWS],
    /// How many transactions of each incarnation have had their verdict.
    decided: BTreeMap<u64, u64>,
}

impl Default for Ledger {
    fn default() -> Self {
        let (repeats, certifier) = (Repeats::default(), Certifier::new(WINDOW));
        let (rows, decided) = ([0; ROWS], BTreeMap::new());
        Self {
            index: 0,
            digest: 0,
            commits: 0,
            lock_commands: Vec::new(),
            repeats,
            certifier,
            rows,
            decided,
        }
    }
}

impl Ledger {
    /// The write set of a transaction that raises `row` by one, from this ledger's snapshot.
    pub fn raise(&self, incarnation: u64, number: u64, row: usize, padding_bytes: usize) -> Bytes {
        let raise: Raise = (incarnation, number, row, self.rows[row]);
        let set = WriteSet {
            snapshot: self.certifier.position(),
            claims: vec![Claim::exclusive(Key::from_hash((row as u64 + 1) << 32))],
            changes: &codec::encode(&(raise, Bytes::from(vec![0; padding_bytes]))),
            ..WriteSet::default()
        };
        codec::encode(&set).into()
    }

    /// Wraps one of the [`lock_commands`](Self::lock_commands), as a write set without claims.
    pub fn wrap(incarnation: u64, number: u64, command: &[u8]) -> Bytes {
        let raise: Raise = (incarnation, number, ROWS, 0);
        let changes = &codec::encode(&(raise, Bytes::copy_from_slice(command)));
        codec::encode(&WriteSet { changes, ..WriteSet::default() }).into()
    }

    pub fn decided(&self, incarnation: u64) -> u64 {
        self.decided.get(&incarnation).copied().unwrap_or(0)
    }

    /// Makes this ledger wrong in a way that shows only once it is used.
    pub fn tear(&mut self) {
        self.digest = self.digest.wrapping_add(1);
    }

    pub fn forget_history(&mut self) {
        let position = self.certifier.position();
        self.certifier = Certifier::new(WINDOW);
        while self.certifier.position() < position {
            self.certifier.advance();
        }
    }

    pub fn apply(&mut self, entry: Committed, check_repeats: bool) {
        assert_eq!(entry.index, self.index + 1, "an entry was skipped");
        self.index = entry.index;
        let admitted = entry.proposal.filter(|it| self.repeats.admit(it) || !check_repeats);
        let Some(proposal) = admitted else { return };
        for command in proposal.commands {
            let set: WriteSet = codec::decode(&command).expect("a command arrives as it was sent");
            let ((incarnation, number, row, seen), rest): (Raise, &[u8]) =
                codec::decode(set.changes).expect("changes arrive as they were sent");
            let decided = self.decided.entry(incarnation).or_default();
            assert_eq!(number, *decided, "a command was lost, repeated or reordered");
            *decided += 1;

            if row == ROWS {
                self.lock_commands.push((proposal.member, command.slice_ref(rest)));
                continue;
            }
            let commits = self.certifier.certify(&set).verdict == Verdict::Commit;
            if commits {
                assert_eq!(self.rows[row], seen, "an update was lost");
                self.rows[row] += 1;
                self.commits += 1;
            }
            self.digest = crc32c::crc32c_append(self.digest ^ u32::from(commits), &command);
        }
    }
}
