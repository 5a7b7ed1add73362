//! What stands in for PostgreSQL: a few counters, raised by transactions that the real certifier
//! judges.

use std::collections::BTreeMap;

use bytes::Bytes;
use interlock_certifier::{Certifier, WindowSize};
use interlock_consensus::{Committed, Index, Repeats, Term};
use interlock_writeset::{Claim, Key, MemberId, Verdict, WriteSet, codec};

pub const ROWS: usize = 6;

/// Small, so that history is forgotten and checkpointed many times in a run.
const WINDOW: WindowSize = WindowSize { generation_records: 4, generations: 8 };

/// A transaction's changes: its incarnation, its number in that, its row, and the value it read.
type Raise = (u64, u64, usize, u64);

/// A command of the simulation of locks.
#[derive(Clone)]
pub struct LockCommand {
    pub proposer: MemberId,
    pub bytes: Bytes,
    /// Its place in its entry, and that entry's stamp.
    pub number: u32,
    pub stamp: Option<Bytes>,
}

#[derive(Clone)]
pub struct Ledger {
    pub index: Index,
    pub term: Term,
    /// Covers every command and verdict so far.
    pub digest: u32,
    pub commits: u64,
    /// They only travel here.
    pub lock_commands: Vec<LockCommand>,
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
            term: 0,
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

    /// The command that [`wrap`](Self::wrap) has made these bytes of, if it has.
    pub fn unwrap(bytes: &[u8]) -> Option<&[u8]> {
        let set: WriteSet = codec::decode(bytes).ok()?;
        let ((_, _, row, _), command): (Raise, _) = codec::decode(set.changes).ok()?;
        (row == ROWS).then_some(command)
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
        (self.index, self.term) = (entry.index, entry.term);
        let admitted = entry.proposal.filter(|it| self.repeats.admit(it) || !check_repeats);
        let Some(proposal) = admitted else { return };
        for (place, command) in (0..).zip(proposal.commands) {
            let set: WriteSet = codec::decode(&command).expect("a command arrives as it was sent");
            let ((incarnation, number, row, seen), rest): (Raise, &[u8]) =
                codec::decode(set.changes).expect("changes arrive as they were sent");
            let decided = self.decided.entry(incarnation).or_default();
            assert_eq!(number, *decided, "a command was lost, repeated or reordered");
            *decided += 1;

            if row == ROWS {
                self.lock_commands.push(LockCommand {
                    proposer: proposal.member,
                    bytes: command.slice_ref(rest),
                    number: place,
                    stamp: entry.stamp.clone(),
                });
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
