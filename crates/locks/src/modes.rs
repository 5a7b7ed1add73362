//! Which lock modes conflict.

use interlock_link::LockMode::{self, *};

/// A family of modes. Each has a queue of its own on a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LockKind {
    Row,
    Table,
    Advisory,
    Turn,
    Running,
    StrongTable,
}

/// The family that a mode belongs to.
pub fn kind(mode: LockMode) -> LockKind {
    match mode {
        KeyShare | Share | NoKeyUpdate | Update | WriteNoKey | WriteKey | UniqueValue => {
            LockKind::Row
        }
        TableShared | TableExclusive => LockKind::Table,
        AdvisoryShared | AdvisoryExclusive => LockKind::Advisory,
        Turn => LockKind::Turn,
        Running => LockKind::Running,
        StrongTable | WeakTable => LockKind::StrongTable,
    }
}

/// Whether two owners cannot hold these modes on one key. The row modes follow PostgreSQL's table.
pub fn conflicts(one: LockMode, other: LockMode) -> bool {
    if one == UniqueValue || other == UniqueValue {
        return [one, other].iter().all(|mode| matches!(mode, WriteNoKey | WriteKey | UniqueValue));
    }
    let (one, other) = (one.without_write(), other.without_write());
    match (one.min(other), one.max(other)) {
        (KeyShare, Share | NoKeyUpdate) => false,
        (Share, NoKeyUpdate) => true,
        (_, _) if kind(one) != kind(other) => false,
        (_, _) => is_exclusive(one) || is_exclusive(other),
    }
}

/// Whether it conflicts with itself.
fn is_exclusive(mode: LockMode) -> bool {
    matches!(
        mode,
        NoKeyUpdate | Update | TableExclusive | AdvisoryExclusive | Turn | Running | StrongTable
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_row_modes_conflict_as_in_postgres() {
        let modes = [KeyShare, Share, NoKeyUpdate, Update, WriteNoKey, WriteKey, UniqueValue];
        let row = |one| modes.map(|other| if conflicts(one, other) { "X" } else { "." }).concat();
        let expected =
            ["...X.X.", "..XXXX.", ".XXXXX.", "XXXXXX.", ".XXXXXX", "XXXXXXX", "....XXX"];
        assert_eq!(modes.map(row), expected);
        assert!(!conflicts(Update, Turn) && !conflicts(Update, AdvisoryExclusive));
    }
}
