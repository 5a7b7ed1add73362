//! What a member's process remembers of the PostgreSQLs that it has outlived.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::FileExt;

use interlock_writeset::Position;
use nix::sys::memfd::{MFdFlags, memfd_create};
use parking_lot::Mutex;

use super::VoidCommand;

pub struct Lives {
    /// In memory. An applier writes here the position that it is about to commit.
    note: File,
    chain: Mutex<Chain>,
}

/// The lives that the next replicator can answer for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Chain {
    Broken,
    /// This life has proposed a `Start`.
    Starting(u64),
    /// All since a `Start` that is in the log. This is the highest position noted by those before the last.
    Unbroken(Position),
    /// The same, but a report of this commit may still count when it reaches the log.
    Reporting {
        through: Position,
        commit: Position,
    },
}

impl Lives {
    pub fn new() -> io::Result<Self> {
        let note = File::from(memfd_create(c"interlock-committing", MFdFlags::MFD_CLOEXEC)?);
        note.write_all_at(&0_u64.to_le_bytes(), 0)?;
        Ok(Self { note, chain: Mutex::new(Chain::Broken) })
    }

    /// For PostgreSQL to inherit, as [`interlock_link::COMMITTING_VARIABLE`] says.
    pub fn descriptor(&self) -> RawFd {
        self.note.as_raw_fd()
    }

    /// Makes the next start a plain one. It must precede word of an absence, and a new opening of
    /// the log.
    pub fn forget(&self) {
        *self.chain.lock() = Chain::Broken;
    }

    /// Must precede a report. The next start is a plain one, unless that commit is voided first.
    pub(crate) fn will_report(&self, commit: Position) {
        let mut chain = self.chain.lock();
        *chain = match *chain {
            Chain::Unbroken(through) => Chain::Reporting { through, commit },
            _ => Chain::Broken,
        };
    }

    /// The log has voided this commit for failing, so no report of it counts any more.
    pub(crate) fn void_is_logged(&self, voided: Position) {
        let mut chain = self.chain.lock();
        if let Chain::Reporting { through, commit } = *chain
            && commit == voided
        {
            *chain = Chain::Unbroken(through);
        }
    }

    pub(crate) fn start_is_logged(&self, life: u64) {
        let mut chain = self.chain.lock();
        if *chain == Chain::Starting(life) {
            *chain = Chain::Unbroken(Position::default());
        }
    }

    /// What a replica's new replicator logs. It answers for no earlier life.
    pub(crate) fn follow(&self, life: u64) -> VoidCommand {
        self.forget();
        VoidCommand::Follow(life)
    }

    /// What any other new replicator logs. No earlier PostgreSQL may be running, and this one must not have
    /// applied anything.
    pub(crate) fn start(&self, life: u64) -> VoidCommand {
        let (mut chain, mut noted) = (self.chain.lock(), [0; 8]);
        if let Chain::Unbroken(through) = &mut *chain
            && self.note.read_exact_at(&mut noted, 0).is_ok()
        {
            *through = Position(u64::from_le_bytes(noted)).max(*through);
            return VoidCommand::Resume { life, committed_through: *through };
        }
        *chain = Chain::Starting(life);
        VoidCommand::Start(life)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_life_answers_for_the_furthest_commit_of_any_before_it() {
        let lives = Lives::new().unwrap();
        let after_noting = |position: u64| {
            lives.note.write_all_at(&position.to_le_bytes(), 0).unwrap();
            lives.start(1)
        };
        assert_eq!(after_noting(0), VoidCommand::Start(1));
        lives.start_is_logged(1);
        let resumed = VoidCommand::Resume { life: 1, committed_through: Position(9) };
        assert_eq!([9, 7].map(after_noting), [resumed.clone(), resumed]);
        lives.forget();
        lives.start_is_logged(1);
        assert_eq!(after_noting(9), VoidCommand::Start(1));
    }

    #[test]
    fn a_life_that_has_reported_a_commit_is_resumed_only_once_that_is_voided() {
        for (voided, is_resumed) in [(4, false), (5, true)] {
            let lives = Lives::new().unwrap();
            lives.start(1);
            lives.start_is_logged(1);
            lives.will_report(Position(5));
            lives.void_is_logged(Position(voided));
            assert_eq!(matches!(lives.start(2), VoidCommand::Resume { .. }), is_resumed);
        }
    }
}
