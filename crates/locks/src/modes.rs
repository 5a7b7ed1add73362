//! Which lock modes conflict.

use interlock_link::LockMode::{self, *};

/// Modes of different kinds have queues of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Row,
    Table,
    Advisory,
    Turn,
    Completion,
    StrongTable,
}

pub fn kind(mode: LockMode) -> Kind {
    match mode {
        KeyShare | Share | NoKeyUpdate | Update | WriteNoKey | WriteKey | UniqueValue => Kind::Row,
        TableShared | TableExclusive => Kind::Table,
        AdvisoryShared | AdvisoryExclusive => Kind::Advisory,
        Turn => Kind::Turn,
        Running | Completion => Kind::Completion,
        StrongTable => Kind::StrongTable,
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
        let modes = [KeyShare, Share, NoKeyUpdate, Update];
        let row = |one| modes.map(|other| if conflicts(one, other) { "X" } else { "." }).concat();
        assert_eq!(modes.map(row), ["...X", "..XX", ".XXX", "XXXX"]);
        assert!(!conflicts(Update, Turn) && !conflicts(Update, AdvisoryExclusive));
    }

    #[test]
    fn a_unique_value_conflicts_only_with_writers() {
        let modes = [KeyShare, Share, NoKeyUpdate, Update, WriteNoKey, WriteKey, UniqueValue];
        let row = |one| modes.map(|other| if conflicts(one, other) { "X" } else { "." }).concat();
        assert_eq!([WriteNoKey, WriteKey, UniqueValue].map(row), [".XXXXXX", "XXXXXXX", "....XXX"]);
    }
}
